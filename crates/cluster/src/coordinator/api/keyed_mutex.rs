//! A lock for each key.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// An async mutex for each key, which exists for as long as somebody holds or awaits it.
pub(crate) struct KeyedMutex<Key>(Mutex<BTreeMap<Key, Weak<tokio::sync::Mutex<()>>>>);

impl<Key: Ord + Clone> KeyedMutex<Key> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn lock(&self, key: &Key) -> impl Future<Output = OwnedMutexGuard<()>> + use<Key> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key.clone(), Arc::downgrade(&lock));
        lock.lock_owned()
    }
}
