//! A value whose changes can be waited for. Each replica has a dozen, and Tokio's `watch` takes 350 bytes.

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Watched<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self { value: value.into(), changed: Notify::new() }
    }

    pub fn borrow(&self) -> impl std::ops::Deref<Target = T> + use<'_, T> {
        self.value.lock()
    }

    pub fn modify<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.value.lock());
        self.changed.notify_waiters();
        result
    }

    /// Gives the value before.
    pub fn replace(&self, value: T) -> T {
        self.modify(|old| std::mem::replace(old, value))
    }

    pub async fn wait_for(&self, condition: impl Fn(&T) -> bool) {
        loop {
            let changed = self.changed.notified();
            if condition(&self.value.lock()) {
                return;
            }
            changed.await;
        }
    }
}
