use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

/// A semaphore that is fair among users, however many waiters each has: start-time fair queueing.
///
/// The next to enter is the first waiter of the user that has been charged least. Entering costs its
/// permits. A user saves nothing up while it is away, but then goes before all that are busy.
pub struct FairQueue<K> {
    capacity: u64,
    state: Arc<Mutex<State<K>>>,
}

/// Permits of a [`FairQueue`], until this is dropped.
#[must_use]
pub struct Front {
    queue: Option<Arc<dyn Release>>,
    permits: u64,
}

struct State<K> {
    free: u64,
    /// What the last user to enter had been charged by then. No user's count is lower.
    virtual_time: u64,
    arrivals: u64,
    /// Empty once the queue has been idle.
    users: BTreeMap<K, User>,
}

struct User {
    charged: u64,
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
        let capacity = capacity.max(1);
        let state = State { free: capacity, virtual_time: 0, arrivals: 0, users: BTreeMap::new() };
        Self { capacity, state: Arc::new(Mutex::new(state)) }
    }

    /// How many permits it has in all.
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// How many nobody holds or waits for.
    pub fn available(&self) -> u64 {
        self.state.lock().available()
    }

    /// Waits for `user`'s turn, and for one permit.
    pub async fn enter(&self, user: &K) -> Front {
        self.enter_many(user, 1).await
    }

    /// Waits for `user`'s turn, and for `permits`.
    pub async fn enter_many(&self, user: &K, permits: u64) -> Front {
        let (wake, front) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.arrivals += 1;
            let (arrival, permits) = (state.arrivals, permits.min(self.capacity));
            state.user(user).waiters.push_back(Waiter { arrival, permits, wake });
            let_in(&self.state, state);
        }
        front.await.expect("the queue outlives its waiters")
    }

    /// The permits, if they are free and nobody waits. That is cheap, and charges no user.
    pub fn try_enter(&self, permits: u64) -> Option<Front> {
        let (mut state, permits) = (self.state.lock(), permits.min(self.capacity));
        state.available().checked_sub(permits)?;
        state.free -= permits;
        Some(Front { queue: Some(self.state.clone()), permits })
    }

    /// Adds a cost that was not known on entering. Call it before the [`Front`] is dropped.
    pub fn charge(&self, user: &K, cost: u64) {
        self.state.lock().user(user).charged += cost;
    }
}

impl<K: Ord + Clone> State<K> {
    fn available(&self) -> u64 {
        if self.users.values().all(|user| user.waiters.is_empty()) { self.free } else { 0 }
    }

    fn user(&mut self, user: &K) -> &mut User {
        let new = User { charged: self.virtual_time, waiters: VecDeque::new() };
        self.users.entry(user.clone()).or_insert(new)
    }

    /// Gives the waiter whose turn it is its permits, if they are free.
    fn next_waiter(&mut self) -> Option<Waiter> {
        self.users.retain(|_, user| {
            while user.waiters.pop_front_if(|waiter| waiter.wake.is_closed()).is_some() {}
            !user.waiters.is_empty() || user.charged > self.virtual_time
        });
        let waiting = self.users.values_mut().filter(|user| !user.waiters.is_empty());
        let user = waiting.min_by_key(|user| (user.charged, user.waiters[0].arrival))?;
        let waiter = user.waiters.pop_front_if(|waiter| waiter.permits <= self.free)?;
        self.virtual_time = user.charged;
        user.charged += waiter.permits;
        self.free -= waiter.permits;
        Some(waiter)
    }
}

fn let_in<K: Ord + Clone + Send + 'static>(
    queue: &Arc<Mutex<State<K>>>,
    mut state: MutexGuard<'_, State<K>>,
) {
    while let Some(Waiter { permits, wake, .. }) = state.next_waiter() {
        let front = Front { queue: Some(queue.clone()), permits };
        // If the waiter has just given up, dropping its permits takes the lock.
        MutexGuard::unlocked(&mut state, || drop(wake.send(front)));
    }
}

impl<K: Ord + Clone + Send + 'static> Release for Mutex<State<K>> {
    fn release(self: Arc<Self>, permits: u64) {
        let mut state = self.lock();
        state.free += permits;
        if state.available() > 0 { state.users.clear() } else { let_in(&self, state) }
    }
}

impl Front {
    /// Gives back what it has beyond `permits`.
    pub fn shrink_to(&mut self, permits: u64) {
        if let Some(queue) = self.queue.as_ref().filter(|_| permits < self.permits) {
            queue.clone().release(std::mem::replace(&mut self.permits, permits) - permits);
        }
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        if let Some(queue) = self.queue.take() {
            queue.release(self.permits);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use futures::future::join_all;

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
        let mut held = queue.enter_many(&'a', 4).now_or_never().unwrap();
        let mut flood: Vec<_> = (0..100).map(|_| queue.enter_many(&'a', 2).boxed()).collect();
        assert!(flood.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        let mut newcomer = pin!(queue.enter(&'b'));
        assert!(newcomer.as_mut().now_or_never().is_none());
        held.shrink_to(3);
        assert!(newcomer.now_or_never().is_some());
    }

    #[test]
    fn nobody_slips_past_a_waiter_and_one_that_gives_up_loses_no_permits() {
        let queue = FairQueue::new(4);
        let held = queue.try_enter(1).unwrap();
        let mut waiters = [9, 9].map(|permits| queue.enter_many(&'a', permits).boxed());
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        assert!(queue.try_enter(1).is_none());
        let [early, late] = waiters;
        drop((early, held, late));
        assert_eq!(queue.available(), 4);
    }
}
