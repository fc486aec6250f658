use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A first-come, first-served semaphore over bytes.
///
/// Requests are rounded up to whole units, and take one at least. One for more than
/// [`ByteSemaphore::capacity_bytes`] is never granted, so ask for the capacity to run alone.
pub struct ByteSemaphore {
    units: Arc<Semaphore>,
    unit_bytes: u64,
    capacity_bytes: u64,
}

/// Bytes that go back to their [`ByteSemaphore`] when this is dropped.
#[must_use]
pub struct BytePermit {
    _units: OwnedSemaphorePermit,
}

impl ByteSemaphore {
    /// The capacity is rounded down to whole units, but is one at least.
    pub fn new(capacity_bytes: u64, unit_bytes: u64) -> Self {
        let units = (capacity_bytes / unit_bytes).clamp(1, (u32::MAX - 1).into());
        let capacity_bytes = units * unit_bytes;
        Self { units: Semaphore::new(units as usize).into(), unit_bytes, capacity_bytes }
    }

    /// The most that can be held at once.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// What is neither held nor set aside for a waiter.
    pub fn available_bytes(&self) -> u64 {
        self.units.available_permits() as u64 * self.unit_bytes
    }

    /// Waits until `bytes` are free, and all earlier requests have been granted or dropped.
    pub async fn acquire(&self, bytes: u64) -> BytePermit {
        let units = self.units.clone().acquire_many_owned(self.units_for(bytes)).await;
        BytePermit { _units: units.expect("the semaphore is never closed") }
    }

    /// `None` if [`ByteSemaphore::acquire`] would wait.
    pub fn try_acquire(&self, bytes: u64) -> Option<BytePermit> {
        let units = self.units.clone().try_acquire_many_owned(self.units_for(bytes)).ok()?;
        Some(BytePermit { _units: units })
    }

    fn units_for(&self, bytes: u64) -> u32 {
        bytes.div_ceil(self.unit_bytes).clamp(1, u32::MAX.into()) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn requests_take_whole_units_and_give_them_back() {
        let semaphore = ByteSemaphore::new(450, 100);
        let permits = [0, 101].map(|bytes| semaphore.try_acquire(bytes).unwrap());
        assert_eq!((semaphore.capacity_bytes(), semaphore.available_bytes()), (400, 100));
        drop(permits);
        assert!(semaphore.try_acquire(401).is_none() && semaphore.try_acquire(400).is_some());
    }

    #[test]
    fn a_small_request_does_not_overtake_a_large_one() {
        let semaphore = ByteSemaphore::new(400, 100);
        let first = semaphore.try_acquire(100);
        let mut large = pin!(semaphore.acquire(400));
        assert!(large.as_mut().now_or_never().is_none());
        assert!(semaphore.try_acquire(100).is_none());
        drop(first);
        assert!(large.now_or_never().is_some());
    }
}
