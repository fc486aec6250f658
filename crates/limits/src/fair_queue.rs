use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use crate::FairShare;

/// While users compete, each may hold as much as it leaves free. So a newcomer's request for half fits at once.
const HEADROOM: FairShare = FairShare::new(1);
/// The free permits are counted in the [`State`].
const IN_STATE: u64 = u64::MAX;

/// A semaphore that is fair among users, however many waiters each has: start-time fair queueing.
///
/// The next to enter is the first waiter of the user that has been charged least. Entering costs its
/// permits. A user saves nothing up while it is away, but then goes before all that are busy.
///
/// Being next is of little use if the permits are held for long. So once two users have met, and until nobody
/// waits, none gets the last permits while it holds many. One that is alone may have all.
pub struct FairQueue<K> {
    capacity: u64,
    shared: Arc<Shared<K>>,
}

/// While nobody waits, permits come and go without the lock. Every read takes some, and a thread that is
/// preempted with the lock would hold up all others.
struct Shared<K> {
    /// The free permits while there are no users, or else [`IN_STATE`].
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

struct State<K> {
    free: u64,
    /// What the last user to enter had been charged by then. No user's count is lower.
    virtual_time: u64,
    arrivals: u64,
    /// Empty once the queue has been idle.
    users: BTreeMap<Option<K>, User>,
    is_contested: bool,
}

struct User {
    charged: u64,
    held: Arc<AtomicU64>,
    waiters: VecDeque<Waiter>,
}

struct Waiter {
    arrival: u64,
    permits: u64,
    wake: oneshot::Sender<Front>,
}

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
        let capacity = capacity.clamp(1, IN_STATE - 1);
        let state = State {
            free: 0,
            virtual_time: 0,
            arrivals: 0,
            users: BTreeMap::new(),
            is_contested: false,
        };
        let shared = Shared { idle_permits: capacity.into(), state: Mutex::new(state) };
        Self { capacity, shared: Arc::new(shared) }
    }

    /// How many permits it has in all.
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// How many nobody holds or waits for.
    pub fn available(&self) -> u64 {
        match self.shared.idle_permits.load(Relaxed) {
            IN_STATE => self.shared.lock().available(),
            free => free,
        }
    }

    /// Whether two users have met since nobody last waited.
    pub fn is_contested(&self) -> bool {
        self.shared.state.lock().is_contested
    }

    /// Waits for `user`'s turn, and for one permit.
    pub async fn enter(&self, user: &K) -> Front {
        self.enter_many(Some(user.clone()), 1).await
    }

    /// Waits for `user`'s turn, and for `permits`. `None` is for housekeeping, which takes turns as one
    /// more user, but for which no permits are kept free.
    pub async fn enter_many(&self, user: Option<K>, permits: u64) -> Front {
        let (wake, front) = oneshot::channel();
        {
            let mut state = self.shared.lock();
            state.arrivals += 1;
            let (arrival, permits) = (state.arrivals, permits.min(self.capacity));
            let is_rival = |other: &Option<K>| user.is_some() && other.is_some() && *other != user;
            state.is_contested |= state.users.keys().any(is_rival);
            state.user(user).waiters.push_back(Waiter { arrival, permits, wake });
            let_in(&self.shared, state);
        }
        front.await.expect("the queue outlives its waiters")
    }

    /// The permits, if they are free and nobody waits. That is cheap, and charges no user.
    pub fn try_enter(&self, permits: u64) -> Option<Front> {
        let permits = permits.min(self.capacity);
        if self.shared.change_idle_permits(|free| free.checked_sub(permits)).is_none() {
            let mut state = self.shared.lock();
            state.available().checked_sub(permits)?;
            state.free -= permits;
        }
        Some(Front { queue: Some(self.shared.clone()), permits, held: None })
    }

    /// Adds a cost that was not known on entering. Call it before the [`Front`] is dropped.
    pub fn charge(&self, user: &K, cost: u64) {
        self.shared.lock().user(Some(user.clone())).charged += cost;
    }
}

impl<K> Shared<K> {
    /// The state, with all free permits in it.
    fn lock(&self) -> MutexGuard<'_, State<K>> {
        let mut state = self.state.lock();
        state.free += self.change_idle_permits(|_| Some(IN_STATE)).unwrap_or(0);
        state
    }

    /// Gives their former number, unless they are in the state or `change` fails.
    fn change_idle_permits(&self, change: impl Fn(u64) -> Option<u64>) -> Option<u64> {
        let change = |free| if free == IN_STATE { None } else { change(free) };
        self.idle_permits.fetch_update(AcqRel, Relaxed, change).ok()
    }
}

impl<K: Ord + Clone> State<K> {
    fn available(&self) -> u64 {
        if self.users.values().all(|user| user.waiters.is_empty()) { self.free } else { 0 }
    }

    fn user(&mut self, user: Option<K>) -> &mut User {
        let new =
            || User { charged: self.virtual_time, held: Arc::default(), waiters: VecDeque::new() };
        self.users.entry(user).or_insert_with(new)
    }

    /// Gives the waiter whose turn it is its permits, if they are free.
    fn next_waiter(&mut self) -> Option<(Waiter, Arc<AtomicU64>)> {
        self.users.retain(|_, user| {
            while user.waiters.pop_front_if(|waiter| waiter.wake.is_closed()).is_some() {}
            !user.waiters.is_empty()
                || user.charged > self.virtual_time
                || user.held.load(Relaxed) > 0
        });
        let may_have = |held: u64, more: u64| {
            !self.is_contested
                || held == 0
                || held + more <= HEADROOM.limit(self.free.saturating_sub(more))
        };
        let waiting = self.users.values_mut().filter(|user| {
            user.waiters.front().is_some_and(|it| may_have(user.held.load(Relaxed), it.permits))
        });
        let user = waiting.min_by_key(|user| (user.charged, user.waiters[0].arrival))?;
        let waiter = user.waiters.pop_front_if(|waiter| waiter.permits <= self.free)?;
        self.virtual_time = self.virtual_time.max(user.charged);
        user.charged = self.virtual_time + waiter.permits;
        user.held.fetch_add(waiter.permits, Relaxed);
        self.free -= waiter.permits;
        Some((waiter, user.held.clone()))
    }
}

fn let_in<K: Ord + Clone + Send + 'static>(
    queue: &Arc<Shared<K>>,
    mut state: MutexGuard<'_, State<K>>,
) {
    while let Some((Waiter { permits, wake, .. }, held)) = state.next_waiter() {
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
        if state.available() == 0 {
            return let_in(&self, state);
        }
        state.is_contested = false;
        state.users.clear();
        self.idle_permits.swap(std::mem::take(&mut state.free), AcqRel);
    }
}

impl Front {
    /// Gives back what it has beyond `permits`.
    pub fn shrink_to(&mut self, permits: u64) {
        if permits < self.permits {
            self.give_back(self.queue.clone(), self.permits - permits);
        }
    }

    fn give_back(&mut self, queue: Option<Arc<dyn Release>>, permits: u64) {
        self.permits -= permits;
        self.held.iter().for_each(|held| _ = held.fetch_sub(permits, Relaxed));
        queue.expect("it has not been dropped").release(permits);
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
