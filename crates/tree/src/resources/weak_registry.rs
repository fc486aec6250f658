use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// A map of weak references. Each value must call [`WeakRegistry::forget`] as it is dropped. It
/// takes a lock, so reads that hit in memory never use it.
pub struct WeakRegistry<K, V>(Mutex<BTreeMap<K, Weak<V>>>);

impl<K, V> Default for WeakRegistry<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V> WeakRegistry<K, V> {
    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        self.0.lock().get(key)?.upgrade()
    }

    pub fn get_or_insert(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        let mut values = self.0.lock();
        let slot = values.entry(key).or_default();
        slot.upgrade().unwrap_or_else(|| {
            let value = Arc::new(make());
            *slot = Arc::downgrade(&value);
            value
        })
    }

    /// Leaves the key alone if a new value has taken it meanwhile.
    pub fn forget(&self, key: &K) {
        let mut values = self.0.lock();
        if values.get(key).is_some_and(|value| value.strong_count() == 0) {
            values.remove(key);
        }
    }

    pub fn all(&self) -> Vec<Arc<V>> {
        self.range(..)
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> Vec<Arc<V>> {
        self.0.lock().range(keys).filter_map(|(_, value)| value.upgrade()).collect()
    }
}
