use std::borrow::Borrow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::task::{Context, Poll};

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use tidemark_env::Class;
use tokio::sync::oneshot;

use crate::order::{Ahead, Claim, Entered, LIGHT_PART, Order, usable};

/// The free permits are counted in the [`Order`].
const IN_ORDER: u64 = u64::MAX;

/// A semaphore whose waiters enter by class, and then fairly among users and among each one's tasks, however
/// many waiters each has. `order.rs` has the rules.
///
/// Being next is of little use if the permits are held for long. So once two users have met, and until nobody
/// waits, none gets the last permits while it holds many. One that is alone may have all.
pub struct FairQueue<K> {
    capacity: u64,
    shared: Arc<Shared<K>>,
}

type State<K> = Order<K, oneshot::Sender<Front>>;

/// While nobody waits, permits come and go without the lock. Every read takes some, and a thread that is
/// preempted with the lock would hold up all others.
struct Shared<K> {
    /// The free permits while there are no users, or else [`IN_ORDER`].
    idle_permits: AtomicU64,
    state: Mutex<State<K>>,
}

/// Permits of a [`FairQueue`], until this is dropped.
#[must_use]
pub struct Front {
    queue: Option<Arc<dyn Release>>,
    permits: u64,
    /// Its user's count, if it has queued.
    held: Option<Arc<AtomicU64>>,
}

/// A claim's place in a [`FairQueue`], until this is dropped.
#[must_use]
pub struct Ticket(oneshot::Receiver<Front>);

trait Release: Send + Sync {
    fn release(self: Arc<Self>, permits: u64);
}

impl<K: Ord + Clone + Send + 'static> Default for FairQueue<K> {
    fn default() -> Self {
        Self::new(1)
    }
}

impl<K: Ord + Clone + Send + 'static> FairQueue<K> {
    /// With this many permits, or one at least. Whoever asks for more gets all.
    pub fn new(capacity: u64) -> Self {
        let capacity = capacity.clamp(1, IN_ORDER - 1);
        let shared = Shared { idle_permits: capacity.into(), state: Order::new(capacity).into() };
        Self { capacity, shared: Arc::new(shared) }
    }

    /// How many permits it has in all.
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// How many of those several claims of [`Class::Backlog`] may hold.
    pub fn capacity_of_backlog(&self) -> u64 {
        self.capacity - self.capacity / LIGHT_PART
    }

    /// How many [`FairQueue::try_enter`] could take.
    pub fn available(&self) -> u64 {
        self.available_to(Class::Upkeep)
    }

    /// How many work of `class` could take at once.
    pub fn available_to(&self, class: Class) -> u64 {
        match self.shared.idle_permits.load(Relaxed) {
            IN_ORDER => self.shared.lock().available(class),
            free => usable(class, free, self.capacity),
        }
    }

    /// Waits for `user`'s turn, and for one permit.
    pub async fn enter(&self, user: &K) -> Front {
        self.enter_many(Some(user.clone()), 1).await
    }

    /// Waits for `user`'s turn, and for `permits`. See [`Claim::user`].
    pub async fn enter_many(&self, user: Option<K>, permits: u64) -> Front {
        self.join(Claim::new(Class::Upkeep, user, permits)).0.await
    }

    /// Queues `claim` at once, and says what waits before it.
    pub fn join(&self, claim: Claim<K>) -> (Ticket, Ahead) {
        let ((wake, front), mut state) = (oneshot::channel(), self.shared.lock());
        let ahead = state.push(claim, wake);
        let_in(&self.shared, state);
        (Ticket(front), ahead)
    }

    /// What would wait before a claim of this `user` and `task`.
    pub fn ahead(&self, user: &Option<K>, task: u32) -> Ahead {
        self.shared.state.lock().ahead(user, task)
    }

    /// The permits, if they are free and nobody waits but backlogs. That is cheap, and charges no user.
    pub fn try_enter(&self, permits: u64) -> Option<Front> {
        self.try_enter_as(Class::Upkeep, permits)
    }

    /// The same for work of `class`, which passes all that is less urgent.
    pub fn try_enter_as(&self, class: Class, permits: u64) -> Option<Front> {
        let permits = permits.min(self.capacity);
        let take = |free| (permits <= usable(class, free, self.capacity)).then(|| free - permits);
        if self.shared.change_idle_permits(take).is_none() {
            let mut state = self.shared.lock();
            state.available(class).checked_sub(permits)?;
            state.free -= permits;
        }
        Some(Front { queue: Some(self.shared.clone()), permits, held: None })
    }

    /// Whether a user's task may do work of `cost` beside the queue, with no permit. It may do as much as each
    /// of that user's waiting tasks does, and `burst` more.
    pub fn try_pass<Q: Eq + ?Sized>(&self, task: (&Q, u32), cost: u64, burst: u64) -> bool
    where
        K: Borrow<Q>,
    {
        self.shared.idle_permits.load(Relaxed) != IN_ORDER
            || self.shared.state.lock().try_pass(task, cost, burst)
    }

    /// Adds a cost that was not known on entering. Call it before the [`Front`] is dropped.
    pub fn charge(&self, user: &K, cost: u64) {
        self.shared.lock().charge(user.clone(), cost);
    }
}

impl<K> Shared<K> {
    /// The state, with all free permits in it.
    fn lock(&self) -> MutexGuard<'_, State<K>> {
        let mut state = self.state.lock();
        state.free += self.change_idle_permits(|_| Some(IN_ORDER)).unwrap_or(0);
        state
    }

    /// Gives their former number, unless they are in the state or `change` fails.
    fn change_idle_permits(&self, change: impl Fn(u64) -> Option<u64>) -> Option<u64> {
        let change = |free| if free == IN_ORDER { None } else { change(free) };
        self.idle_permits.fetch_update(AcqRel, Relaxed, change).ok()
    }
}

fn let_in<K: Ord + Clone + Send + 'static>(
    queue: &Arc<Shared<K>>,
    mut state: MutexGuard<'_, State<K>>,
) {
    while let Some(Entered { wake, permits, held }) = state.pop(oneshot::Sender::is_closed) {
        let front = Front { queue: Some(queue.clone()), permits, held: Some(held) };
        // If the waiter has just given up, dropping its permits takes the lock.
        MutexGuard::unlocked(&mut state, || drop(wake.send(front)));
    }
}

impl<K: Ord + Clone + Send + 'static> Release for Shared<K> {
    fn release(self: Arc<Self>, permits: u64) {
        if self.change_idle_permits(|free| Some(free + permits)).is_some() {
            return;
        }
        let mut state = self.lock();
        state.free += permits;
        if !state.is_idle() {
            return let_in(&self, state);
        }
        state.reset();
        self.idle_permits.swap(std::mem::take(&mut state.free), AcqRel);
    }
}

impl Future for Ticket {
    type Output = Front;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Front> {
        self.0.poll_unpin(cx).map(|front| front.expect("the queue outlives its waiters"))
    }
}

impl Front {
    /// How many it has.
    pub fn permits(&self) -> u64 {
        self.permits
    }

    /// These permits, which did not queue, together with `earlier` ones of the same queue.
    pub fn with(mut self, earlier: Option<Self>) -> Self {
        let Some(mut all) = earlier else { return self };
        all.permits += self.permits;
        all.held.iter().for_each(|held| _ = held.fetch_add(self.permits, Relaxed));
        self.queue = None;
        all
    }

    /// Gives back what it has beyond `permits`.
    pub fn shrink_to(&mut self, permits: u64) {
        if permits < self.permits {
            self.give_back(self.queue.clone(), self.permits - permits);
        }
    }

    fn give_back(&mut self, queue: Option<Arc<dyn Release>>, permits: u64) {
        self.permits -= permits;
        self.held.iter().for_each(|held| _ = held.fetch_sub(permits, Relaxed));
        queue.into_iter().for_each(|queue| queue.release(permits));
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        let queue = self.queue.take();
        self.give_back(queue, self.permits);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::join_all;
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    /// The order in which `users` enter, if each stay of theirs costs that much more.
    async fn order(users: &str, cost: impl Fn(char) -> u64) -> String {
        let (queue, order) = (FairQueue::default(), Mutex::new(String::new()));
        let wait = async |user: char| {
            let _front = queue.enter(&user).await;
            tidemark_env::yield_now().await;
            order.lock().push(user);
            queue.charge(&user, cost(user));
        };
        join_all(users.chars().map(wait)).await;
        order.into_inner()
    }

    #[tokio::test]
    async fn users_take_turns() {
        assert_eq!(order("aaaabbc", |_| 0).await, "abcabaa");
    }

    #[tokio::test]
    async fn a_user_whose_turns_cost_three_times_as_much_gets_a_third_as_many() {
        assert_eq!(order("aaabbbbbbb", |user| if user == 'a' { 2 } else { 0 }).await, "abbbabbbab");
    }

    #[test]
    fn permits_go_to_a_newcomer_although_the_waiters_before_it_are_not_polled() {
        let queue = FairQueue::new(4);
        let mut held = queue.enter_many(Some('a'), 4).now_or_never().unwrap();
        let mut flood: Vec<_> = (0..100).map(|_| queue.enter_many(Some('a'), 2).boxed()).collect();
        assert!(flood.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        let mut newcomer = pin!(queue.enter(&'b'));
        assert!(newcomer.as_mut().now_or_never().is_none());
        held.shrink_to(3);
        assert!(newcomer.now_or_never().is_some());
    }

    #[test]
    fn a_flood_leaves_permits_free_once_it_has_met_another_user_and_only_then() {
        for (other, most) in [(None, 90), (Some('b'), 45)] {
            let queue = FairQueue::new(90);
            let mut flood: FuturesUnordered<_> = (0..1000).map(|_| queue.enter(&'a')).collect();
            let mut take_all =
                || Vec::from_iter(std::iter::from_fn(|| flood.next().now_or_never()?));
            let held = take_all();
            let mut visit = pin!(queue.enter_many(other, 1));
            assert!(held.len() == 90 && visit.as_mut().now_or_never().is_none());
            drop(held);
            assert!(visit.now_or_never().is_some());
            assert_eq!(take_all().len(), most);
        }
    }

    #[test]
    fn permits_that_are_added_to_a_front_go_back_with_it() {
        let queue = FairQueue::new(4);
        let first = queue.enter(&'a').now_or_never();
        let all = queue.try_enter(2).unwrap().with(first);
        assert_eq!((all.permits(), queue.available()), (3, 1));
        drop(all);
        assert_eq!(queue.available(), 4);
    }

    #[test]
    fn nobody_slips_past_a_waiter_and_one_that_gives_up_loses_no_permits() {
        let queue = FairQueue::new(4);
        let held = queue.try_enter(1).unwrap();
        let mut waiters = [9, 9].map(|permits| queue.enter_many(Some('a'), permits).boxed());
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        assert!(queue.try_enter(1).is_none());
        let [early, late] = waiters;
        drop((early, held, late));
        assert_eq!(queue.available(), 4);
    }
}
