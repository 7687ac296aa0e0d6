//! A small cache of the parts of an index that a reader has read last.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// An LRU cache in which concurrent lookups wait for one read of an entry (single flight). It is
/// searched linearly.
pub(crate) struct SingleFlightLru<K, V> {
    capacity: usize,
    /// Oldest first.
    entries: Mutex<VecDeque<(K, Arc<OnceCell<V>>)>>,
}

impl<K: PartialEq, V> SingleFlightLru<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity: capacity.max(1), entries: Mutex::default() }
    }

    /// The place of the entry `key`, which becomes the most recently used.
    pub fn cell(&self, key: K) -> Arc<OnceCell<V>> {
        let mut entries = self.entries.lock();
        let known = entries.iter().rposition(|(other, _)| *other == key);
        let cell = known.and_then(|at| entries.remove(at)).unwrap_or((key, Arc::default()));
        if entries.len() == self.capacity {
            entries.pop_front();
        }
        entries.push_back(cell);
        Arc::clone(&entries[entries.len() - 1].1)
    }

    /// Drops the entries whose keys match.
    pub fn forget(&self, matches: impl Fn(&K) -> bool) {
        self.entries.lock().retain(|(key, _)| !matches(key));
    }
}
