//! A cache of the parts of an index that a reader has read last.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// An LRU cache in which concurrent lookups wait for one read of an entry (single flight).
pub(crate) struct SingleFlightLru<K, V> {
    capacity: usize,
    state: Mutex<LruState<K, V>>,
}

struct LruState<K, V> {
    /// Each entry with the number of its last use.
    entries: BTreeMap<K, (u64, Arc<OnceCell<V>>)>,
    by_last_use: BTreeMap<u64, K>,
}

impl<K: Ord + Clone, V> SingleFlightLru<K, V> {
    pub fn new(capacity: usize) -> Self {
        let state = LruState { entries: BTreeMap::new(), by_last_use: BTreeMap::new() };
        Self { capacity: capacity.max(1), state: Mutex::new(state) }
    }

    /// The place of the entry `key`, which becomes the most recently used.
    pub fn cell(&self, key: K) -> Arc<OnceCell<V>> {
        let LruState { entries, by_last_use } = &mut *self.state.lock();
        let now = by_last_use.last_key_value().map_or(0, |(last, _)| last + 1);
        let (last_use, cell) = entries.entry(key.clone()).or_insert((now, Arc::default()));
        by_last_use.remove(&std::mem::replace(last_use, now));
        by_last_use.insert(now, key);
        let cell = Arc::clone(cell);
        if entries.len() > self.capacity
            && let Some((_, oldest)) = by_last_use.pop_first()
        {
            entries.remove(&oldest);
        }
        cell
    }

    /// Drops the entries whose keys match.
    pub fn forget(&self, matches: impl Fn(&K) -> bool) {
        let LruState { entries, by_last_use } = &mut *self.state.lock();
        entries.retain(|key, _| !matches(key));
        by_last_use.retain(|_, key| !matches(key));
    }

    /// Drops the entry `key`, unless it has got another place than `cell` meanwhile.
    pub fn forget_cell(&self, key: &K, cell: &Arc<OnceCell<V>>) {
        let LruState { entries, by_last_use } = &mut *self.state.lock();
        if entries.get(key).is_some_and(|(_, present)| Arc::ptr_eq(present, cell))
            && let Some((last_use, _)) = entries.remove(key)
        {
            by_last_use.remove(&last_use);
        }
    }
}
