//! What the coordinator believes to be in the cache, and keeping that within its limit.
//!
//! Room is set aside before a result is written, by evicting what was used longest ago. A wrong
//! belief costs one failed copy or one needless shuffle, because leaders check what they find.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use gridshift_shuffle::Task;
use gridshift_storage::CacheKey;

/// Each result is charged at least this share of the limit, which bounds their number.
const MOST_RESULTS: u64 = 10_000;
/// One result may take this share of the limit.
const FEWEST_RESULTS: u64 = 4;
/// Writing a result twice is felt unless it is this many times smaller than its input, or small.
const LEAST_SHRINKAGE: u64 = 16;
const SMALL_BYTES: u64 = 16 << 20;

/// A result that is worth keeping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Keepsake {
    pub key: CacheKey,
    pub most_bytes: u64,
}

struct Item {
    bytes: u64,
    /// Its key in `by_use`.
    used: i64,
    is_whole: bool,
}

#[derive(Default)]
pub(super) struct Shelf {
    limit_bytes: u64,
    held_bytes: u64,
    items: BTreeMap<CacheKey, Item>,
    by_use: BTreeMap<i64, CacheKey>,
    /// Those that are off the shelf, and still to be deleted.
    pub evicted: Vec<CacheKey>,
}

impl Shelf {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    /// `None` if the result of `task` is too large to keep.
    pub fn appraise(&self, task: &Task) -> Option<Keepsake> {
        let input_bytes = task.sub_shuffle.elements() * task.encoding.dtype.bytes() as u64;
        let worthwhile_bytes = (input_bytes / LEAST_SHRINKAGE).max(SMALL_BYTES);
        let most_bytes = task.most_result_bytes();
        (most_bytes <= worthwhile_bytes.min(self.limit_bytes / FEWEST_RESULTS)).then(|| {
            // Users choose much of a recipe, so its hash must be one that they cannot make collide.
            let hash = digest(&SHA256, &task.recipe());
            let key = hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
            Keepsake { key: CacheKey(u128::from_be_bytes(*key)), most_bytes }
        })
    }

    pub fn has(&self, key: CacheKey) -> bool {
        self.items.get(&key).is_some_and(|item| item.is_whole)
    }

    /// Makes room for a result that is about to be written, if those not `in_use` can give it.
    pub fn reserve(&mut self, keepsake: Keepsake, in_use: impl Fn(CacheKey) -> bool) -> bool {
        let Keepsake { key, most_bytes } = keepsake;
        let before = self.remove(key);
        while self.held_bytes + self.charge(most_bytes) > self.limit_bytes {
            let Some(oldest) = self.by_use.values().copied().find(|&key| !in_use(key)) else {
                self.evicted.extend(before.map(|_| key));
                return false;
            };
            self.remove(oldest);
            self.evicted.push(oldest);
        }
        self.insert(key, Item { bytes: most_bytes, used: self.now(), is_whole: false });
        true
    }

    /// A leader has written a result.
    pub fn fill(&mut self, key: CacheKey, bytes: u64) {
        self.remove(key);
        self.insert(key, Item { bytes, used: self.now(), is_whole: true });
    }

    /// A leader is about to copy a result.
    pub fn touch(&mut self, key: CacheKey) {
        if let Some(item) = self.remove(key) {
            self.insert(key, Item { used: self.now(), ..item });
        }
    }

    /// A leader found a result missing, damaged or stale. Whoever computes it will overwrite it.
    pub fn doubt(&mut self, key: CacheKey) {
        self.items.entry(key).and_modify(|item| item.is_whole = false);
    }

    /// Takes in what the cache was found to hold, latest first: the results of earlier
    /// coordinators, and whatever was written late or not deleted.
    pub fn adopt(&mut self, stock: Vec<(CacheKey, u64)>, in_use: impl Fn(CacheKey) -> bool) {
        for (key, bytes) in stock {
            if self.items.contains_key(&key) || in_use(key) {
                continue;
            }
            if self.held_bytes + self.charge(bytes) > self.limit_bytes {
                self.evicted.push(key);
            } else {
                let used = self.by_use.first_key_value().map_or(0, |(used, _)| used - 1);
                self.insert(key, Item { bytes, used, is_whole: true });
            }
        }
    }

    fn now(&self) -> i64 {
        self.by_use.last_key_value().map_or(0, |(used, _)| used + 1)
    }

    fn charge(&self, bytes: u64) -> u64 {
        bytes.max(self.limit_bytes / MOST_RESULTS)
    }

    fn insert(&mut self, key: CacheKey, item: Item) {
        self.held_bytes += self.charge(item.bytes);
        self.by_use.insert(item.used, key);
        self.items.insert(key, item);
    }

    fn remove(&mut self, key: CacheKey) -> Option<Item> {
        let item = self.items.remove(&key)?;
        self.by_use.remove(&item.used);
        self.held_bytes -= self.charge(item.bytes);
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keep(shelf: &mut Shelf, key: u128, bytes: u64, in_use: &[u128]) -> bool {
        let keepsake = Keepsake { key: CacheKey(key), most_bytes: bytes };
        let has_room = shelf.reserve(keepsake, |key| in_use.contains(&key.0));
        if has_room {
            shelf.fill(keepsake.key, bytes);
        }
        has_room
    }

    #[test]
    fn what_was_used_longest_ago_goes_first_unless_it_is_in_use() {
        let mut shelf = Shelf::new(40);
        assert!((1..=4).all(|key| keep(&mut shelf, key, 10, &[])));
        shelf.touch(CacheKey(1));
        assert!(keep(&mut shelf, 5, 15, &[2]));
        assert_eq!(shelf.evicted, [CacheKey(3), CacheKey(4)]);
        assert!(!keep(&mut shelf, 6, 10, &[1, 2, 5]));
    }

    #[test]
    fn a_successor_keeps_the_latest_results_that_fit() {
        let mut shelf = Shelf::new(25);
        shelf.adopt([3, 2, 1].map(|key| (CacheKey(key), 10)).into(), |_| false);
        assert!(keep(&mut shelf, 4, 10, &[]) && shelf.has(CacheKey(3)));
        assert_eq!(shelf.evicted, [CacheKey(1), CacheKey(2)]);
    }

    #[test]
    fn tiny_results_are_limited_in_number() {
        let mut shelf = Shelf::new(1 << 40);
        assert!((0..2 * MOST_RESULTS).all(|key| keep(&mut shelf, key.into(), 1, &[])));
        assert_eq!((shelf.items.len() as u64, shelf.by_use.len() as u64), (10_000, 10_000));
    }
}
