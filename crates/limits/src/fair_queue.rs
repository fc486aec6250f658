use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A queue in which users take turns (round robin), however many waiters each has.
pub struct FairQueue<K> {
    /// Lets one waiter of each user into the queue for `front`.
    users: Mutex<BTreeMap<K, Weak<Semaphore>>>,
    front: Arc<Semaphore>,
}

/// The front of a [`FairQueue`], until this is dropped.
#[must_use]
pub struct Front {
    _permits: [OwnedSemaphorePermit; 2],
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self { users: Mutex::default(), front: Semaphore::new(1).into() }
    }
}

impl<K: Ord + Clone> FairQueue<K> {
    /// Waits for `user`'s earlier waiters, and then for at most one of each other user.
    pub async fn enter(&self, user: &K) -> Front {
        let acquire = async |queue: Arc<Semaphore>| {
            queue.acquire_owned().await.expect("the semaphore is never closed")
        };
        let own = acquire(self.queue_of(user)).await;
        Front { _permits: [acquire(self.front.clone()).await, own] }
    }

    fn queue_of(&self, user: &K) -> Arc<Semaphore> {
        let mut users = self.users.lock();
        users.get(user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(1));
            users.retain(|_, queue| queue.strong_count() > 0);
            users.insert(user.clone(), Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn users_take_turns() {
        let (queue, order) = (FairQueue::default(), Mutex::new(String::new()));
        let wait = async |user: char| {
            let _front = queue.enter(&user).await;
            tidemark_env::yield_now().await;
            order.lock().push(user);
        };
        join_all("aaaabbc".chars().map(wait)).await;
        assert_eq!(order.into_inner(), "abcabaa");
    }
}
