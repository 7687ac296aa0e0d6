//! The coordinator's index of the result cache, with least-recently-used (LRU) eviction.
//!
//! Space is reserved before a result is written. The index is only a hint: leaders check what they
//! find, so a wrong entry costs one failed copy or one needless shuffle (journal 013).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridshift_reuse::ResultDescription;
use gridshift_shuffle::Task;
use gridshift_storage::CacheKey;
use tokio::time::Instant;

use super::description_index::DescriptionIndex;
use crate::coordinator::jobs::CacheCandidate;

/// The most results that the cache holds, which bounds the memory of its index.
const MAX_CACHED_RESULTS: u64 = 10_000;
/// One result may take the cache's size divided by this.
const CACHED_RESULT_DIVISOR: u64 = 4;

/// A result that leaders report as unavailable for this long is computed again (journal 075).
const MAX_UNAVAILABLE_TIME: Duration = Duration::from_mins(1);

struct CachedResult {
    bytes: u64,
    /// Its key in [`CacheIndex::by_last_use`].
    last_use: i64,
    /// False while it is being written, and after a copy of it has failed.
    is_valid: bool,
    /// True of a result that only a listing has shown, until its description has been read.
    is_unread: bool,
}

/// The results that are believed to be in the cache, kept within a size limit.
#[derive(Default)]
pub(super) struct CacheIndex {
    limit_bytes: u64,
    used_bytes: u64,
    results: BTreeMap<CacheKey, CachedResult>,
    /// The least recently used comes first.
    by_last_use: BTreeMap<i64, CacheKey>,
    /// Removed from the index, and still to be deleted from the store.
    evicted: Vec<CacheKey>,
    descriptions: DescriptionIndex,
    /// The results that leaders have lately been unable to read, with the first and the last report.
    unavailable: BTreeMap<CacheKey, (Instant, Instant)>,
}

impl CacheIndex {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    /// Larger results are not cached.
    pub fn max_result_bytes(&self) -> u64 {
        self.limit_bytes / CACHED_RESULT_DIVISOR
    }

    /// Whether a result can be copied from the cache.
    pub fn contains(&self, key: CacheKey) -> bool {
        self.results.get(&key).is_some_and(|result| result.is_valid)
    }

    /// Reserves space for a result that is about to be written, by evicting results that are not
    /// `in_use`. Returns whether there was enough.
    pub fn reserve(
        &mut self,
        candidate: CacheCandidate,
        in_use: impl Fn(CacheKey) -> bool,
    ) -> bool {
        let CacheCandidate { key, max_bytes } = candidate;
        let replaced = self.remove(key);
        while self.used_bytes + self.charged_bytes(max_bytes) > self.limit_bytes {
            let Some(oldest) = self.by_last_use.values().copied().find(|&key| !in_use(key)) else {
                self.evicted.extend(replaced.map(|_| key));
                return false;
            };
            self.remove(oldest);
            self.evicted.push(oldest);
        }
        self.insert_as_newest(key, max_bytes, false);
        true
    }

    /// A leader has written a result.
    pub fn on_written(&mut self, key: CacheKey, bytes: u64) {
        self.remove(key);
        self.insert_as_newest(key, bytes, true);
    }

    /// Marks a result as just used.
    pub fn touch(&mut self, key: CacheKey) {
        if let Some(result) = self.remove(key) {
            self.insert(key, CachedResult { last_use: self.next_use(), ..result });
            self.descriptions.touch(key);
        }
    }

    /// A leader found a result missing, damaged or stale. The next to compute it will overwrite it.
    pub fn invalidate(&mut self, key: CacheKey) {
        self.results.entry(key).and_modify(|result| result.is_valid = false);
    }

    /// A leader could not read a result. It stays valid unless that goes on, as it does if the disk
    /// under just that file has failed. A result must never keep its jobs waiting for ever.
    pub fn on_unavailable(&mut self, now: Instant, key: CacheKey) {
        self.unavailable.retain(|_, (_, last)| now - *last < MAX_UNAVAILABLE_TIME);
        let (first, last) = self.unavailable.entry(key).or_insert((now, now));
        *last = now;
        if now - *first >= MAX_UNAVAILABLE_TIME {
            self.unavailable.remove(&key);
            self.invalidate(key);
        }
    }

    /// Adds the `listed` results that the index lacks, as older than all others: those of earlier
    /// coordinators, and those that were written late or not deleted. They are given newest first.
    pub fn add_listed(&mut self, listed: Vec<(CacheKey, u64)>, in_use: impl Fn(CacheKey) -> bool) {
        for (key, bytes) in listed {
            if self.results.contains_key(&key) || in_use(key) {
                continue;
            }
            if self.used_bytes + self.charged_bytes(bytes) > self.limit_bytes {
                self.evicted.push(key);
            } else {
                let last_use = self.by_last_use.first_key_value().map_or(0, |(at, _)| at - 1);
                self.insert(key, CachedResult { bytes, last_use, is_valid: true, is_unread: true });
            }
        }
    }

    /// What the results hold. It also has some that are being written, or are not valid.
    pub fn descriptions(&self) -> &DescriptionIndex {
        &self.descriptions
    }

    /// Notes that the result under `key` is that of `task`.
    pub fn describe(&mut self, key: CacheKey, task: &Task) {
        if let Some(description) = ResultDescription::of(task) {
            self.descriptions.insert(key, Arc::new(description));
        }
    }

    /// The listed results whose descriptions are worth reading from the store, newest first.
    pub fn unread_descriptions(&self) -> Vec<CacheKey> {
        let newest = self.by_last_use.values().rev().take_while(|_| self.descriptions.has_room());
        newest.filter(|key| self.results[key].is_unread).copied().collect()
    }

    /// Takes in descriptions from the store, newest first. A result may have none.
    pub fn on_descriptions_read(&mut self, read: Vec<(CacheKey, Option<ResultDescription>)>) {
        for (key, description) in read.into_iter().rev() {
            let Some(result) = self.results.get_mut(&key) else { continue };
            result.is_unread = false;
            if let Some(description) = description {
                self.descriptions.insert(key, Arc::new(description));
            }
        }
    }

    /// The results that must now be deleted from the store.
    pub fn take_evicted(&mut self) -> Vec<CacheKey> {
        for &key in &self.evicted {
            self.descriptions.remove(key);
        }
        std::mem::take(&mut self.evicted)
    }

    /// Each result counts with a minimum size, which bounds their number.
    fn charged_bytes(&self, bytes: u64) -> u64 {
        bytes.max(self.limit_bytes / MAX_CACHED_RESULTS)
    }

    fn insert_as_newest(&mut self, key: CacheKey, bytes: u64, is_valid: bool) {
        let last_use = self.next_use();
        self.insert(key, CachedResult { bytes, last_use, is_valid, is_unread: false });
    }

    fn next_use(&self) -> i64 {
        self.by_last_use.last_key_value().map_or(0, |(at, _)| at + 1)
    }

    fn insert(&mut self, key: CacheKey, result: CachedResult) {
        self.used_bytes += self.charged_bytes(result.bytes);
        self.by_last_use.insert(result.last_use, key);
        self.results.insert(key, result);
    }

    fn remove(&mut self, key: CacheKey) -> Option<CachedResult> {
        let result = self.results.remove(&key)?;
        self.by_last_use.remove(&result.last_use);
        self.used_bytes -= self.charged_bytes(result.bytes);
        Some(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(index: &mut CacheIndex, key: u128, bytes: u64, in_use: &[u128]) -> bool {
        let candidate = CacheCandidate { key: CacheKey(key), max_bytes: bytes };
        let fits = index.reserve(candidate, |key| in_use.contains(&key.0));
        if fits {
            index.on_written(candidate.key, bytes);
        }
        fits
    }

    #[test]
    fn the_least_recently_used_result_is_evicted_first_unless_it_is_in_use() {
        let mut index = CacheIndex::new(40);
        assert!((1..=4).all(|key| write(&mut index, key, 10, &[])));
        index.touch(CacheKey(1));
        assert!(write(&mut index, 5, 15, &[2]));
        assert_eq!(index.evicted, [CacheKey(3), CacheKey(4)]);
        assert!(!write(&mut index, 6, 10, &[1, 2, 5]));
    }

    #[test]
    fn a_new_coordinator_keeps_the_newest_results_that_fit() {
        let mut index = CacheIndex::new(25);
        index.add_listed([3, 2, 1].map(|key| (CacheKey(key), 10)).into(), |_| false);
        assert!(write(&mut index, 4, 10, &[]) && index.contains(CacheKey(3)));
        assert_eq!(index.evicted, [CacheKey(1), CacheKey(2)]);
    }

    #[test]
    fn a_result_is_given_up_only_if_it_stays_unavailable() {
        let (mut index, start) = (CacheIndex::new(40), Instant::now());
        assert!(write(&mut index, 1, 10, &[]));
        for (after_s, is_kept) in [(0, true), (25, true), (500, true), (530, true), (560, false)] {
            index.on_unavailable(start + Duration::from_secs(after_s), CacheKey(1));
            assert_eq!(index.contains(CacheKey(1)), is_kept, "after {after_s} s");
        }
    }

    #[test]
    fn tiny_results_are_limited_in_number() {
        let mut index = CacheIndex::new(1 << 40);
        assert!((0..20_000).all(|key| write(&mut index, key, 1, &[])));
        assert_eq!((index.results.len(), index.by_last_use.len()), (10_000, 10_000));
    }
}
