//! The coordinator's index of the result cache, with least-recently-used (LRU) eviction.
//!
//! Space is reserved before a result is written. The index is only a hint: leaders check what they
//! find, so a wrong entry costs one failed copy or one needless shuffle (journal 013).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridshift_reuse::ResultDescription;
use gridshift_shuffle::Task;
use gridshift_storage::{CacheKey, DeclarationId};
use tokio::time::Instant;

use crate::{Declarations, description_index::DescriptionIndex, job::CacheCandidate};

/// Why statistics are given up when a write to the cache has failed.
pub(crate) const UNWRITABLE: &str = "they could not be written to CLUSTER and read back";
/// For how long nothing is precomputed after a write to the cache has failed. Each failure makes its
/// job read a period twice.
const PAUSE_AFTER_FAILED_WRITE: Duration = Duration::from_mins(10);
/// The most results that one space holds, which bounds the memory of its index.
const MAX_CACHED_RESULTS: u64 = 10_000;
/// One result may take the cache's size divided by this.
const CACHED_RESULT_DIVISOR: u64 = 4;

/// A result that leaders report as unavailable for this long is computed again (journal 075).
const MAX_UNAVAILABLE_TIME: Duration = Duration::from_mins(1);

#[derive(Default)]
struct CachedResult {
    bytes: u64,
    /// What the result counts for in its space, whose limit may have changed since.
    charged_bytes: u64,
    /// The result's key in [`CacheIndex::by_last_use`].
    last_use: i64,
    /// False while the result is being written, and after a copy of it has failed.
    is_valid: bool,
    /// True of a result that only a listing has shown, until its description has been read.
    is_unread: bool,
    /// True of a result that has been written under this coordinator, until something is copied from it.
    is_unproven: bool,
}

/// A part of the cache with a size limit of its own: that of a declaration's statistics, or else that of
/// all other results. No result is evicted for one of another space.
#[derive(Default)]
struct Space {
    limit_bytes: u64,
    used_bytes: u64,
    /// When statistics last could not be written.
    write_failed_at: Option<Instant>,
}

impl Space {
    /// Each result counts with a minimum size, which bounds their number.
    fn charged_bytes(&self, bytes: u64) -> u64 {
        bytes.max(self.limit_bytes / MAX_CACHED_RESULTS)
    }

    fn has_room(&self, bytes: u64) -> bool {
        self.used_bytes + self.charged_bytes(bytes) <= self.limit_bytes
    }
}

/// The results that are believed to be in the cache, kept within the limits of their spaces.
#[derive(Default)]
pub(crate) struct CacheIndex {
    spaces: BTreeMap<Option<DeclarationId>, Space>,
    declarations: Declarations,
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
        Self {
            spaces: [(None, Space { limit_bytes, ..Space::default() })].into(),
            ..Self::default()
        }
    }

    /// Larger results of jobs are not cached.
    pub fn max_result_bytes(&self) -> u64 {
        self.spaces[&None].limit_bytes / CACHED_RESULT_DIVISOR
    }

    pub fn declarations(&self) -> &Declarations {
        &self.declarations
    }

    /// Gives each declaration its space. Evicts the statistics that no longer fit or are no longer
    /// declared, unless they are `in_use`.
    pub fn declare(&mut self, declarations: Declarations, in_use: impl Fn(CacheKey) -> bool) {
        self.spaces
            .range_mut(Some(DeclarationId(0))..)
            .for_each(|(_, space)| space.limit_bytes = 0);
        for declaration in declarations.iter() {
            self.spaces.entry(Some(declaration.id)).or_default().limit_bytes =
                declaration.space_bytes;
        }
        self.declarations = declarations;
        for key in self.by_last_use.values().copied().collect::<Vec<_>>() {
            let space = self.space(key);
            if space.used_bytes > space.limit_bytes && !in_use(key) {
                self.remove(key);
                self.evicted.push(key);
            }
        }
    }

    /// The usable statistics of the declaration `id`, each with its size.
    pub fn statistics(&self, id: DeclarationId) -> impl Iterator<Item = (CacheKey, u64)> {
        let keys = CacheKey::new(0, Some(id))..=CacheKey::new(u128::MAX, Some(id));
        let valid = self.results.range(keys).filter(|(_, result)| result.is_valid);
        valid.map(|(&key, result)| (key, result.bytes))
    }

    /// Why the statistics of `candidate` should not be computed now, if there is a reason.
    pub fn refusal(&self, now: Instant, candidate: CacheCandidate) -> Option<&'static str> {
        let id = candidate.key.declaration();
        if id.is_some_and(|id| self.declarations.iter().all(|declared| declared.id != id)) {
            return Some("their declaration has been dropped");
        }
        let space = &self.spaces[&id];
        let has_failed =
            space.write_failed_at.is_some_and(|at| now - at < PAUSE_AFTER_FAILED_WRITE);
        has_failed.then_some(UNWRITABLE)
    }

    /// The statistics under `key` could not be written, perhaps because the cache's volume is full.
    pub fn on_write_failed(&mut self, now: Instant, key: CacheKey) {
        self.space(key).write_failed_at = Some(now);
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
        while !self.space(key).has_room(max_bytes) {
            let can_fit = max_bytes <= self.space(key).limit_bytes;
            let may_evict =
                |old: &CacheKey| can_fit && old.declaration() == key.declaration() && !in_use(*old);
            let Some(oldest) = self.by_last_use.values().copied().find(may_evict) else {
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
        self.results.entry(key).and_modify(|result| result.is_unproven = true);
    }

    /// A result has been copied or derived from.
    pub fn on_served(&mut self, key: CacheKey) {
        self.results.entry(key).and_modify(|result| result.is_unproven = false);
    }

    /// Marks a result as just used.
    pub fn touch(&mut self, key: CacheKey) {
        if let Some(result) = self.remove(key) {
            self.insert(key, CachedResult { last_use: self.next_use(), ..result });
            self.descriptions.touch(key);
        }
    }

    /// A leader found a result missing, damaged or stale. The next to compute it will overwrite it.
    ///
    /// Statistics that have never served count as not written. Otherwise, on a store that damages what it is
    /// given, each waiting job in turn would compute them in vain.
    pub fn invalidate(&mut self, now: Instant, key: CacheKey) {
        if self.results.get(&key).is_some_and(|result| result.is_unproven) {
            self.on_write_failed(now, key);
        }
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
            self.invalidate(now, key);
        }
    }

    /// Adds the `listed` results that the index lacks, as older than all others: those of earlier
    /// coordinators, and those that were written late or not deleted. They are given newest first.
    pub fn add_listed(&mut self, listed: Vec<(CacheKey, u64)>, in_use: impl Fn(CacheKey) -> bool) {
        for (key, bytes) in listed {
            if self.results.contains_key(&key) || in_use(key) {
                continue;
            }
            if !self.space(key).has_room(bytes) {
                self.evicted.push(key);
                continue;
            }
            let last_use = self.by_last_use.first_key_value().map_or(0, |(at, _)| at - 1);
            let listed =
                CachedResult { is_valid: true, is_unread: true, ..CachedResult::default() };
            self.insert(key, CachedResult { bytes, last_use, ..listed });
        }
    }

    /// What the results hold. It also has some that are being written, or are not valid.
    pub fn descriptions(&self) -> &DescriptionIndex {
        &self.descriptions
    }

    /// Notes that the result under `key` is that of `task`.
    pub fn describe(&mut self, key: CacheKey, task: &Task) {
        if let Some(description) = ResultDescription::under(key, task) {
            self.descriptions.insert(key, Arc::new(description));
        }
    }

    /// The listed results whose descriptions are worth reading from the store, newest first.
    pub fn unread_descriptions(&self) -> Vec<CacheKey> {
        let is_wanted =
            |key: &&CacheKey| key.declaration().is_some() || self.descriptions.has_room();
        let newest = self.by_last_use.values().rev().filter(is_wanted);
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

    fn space(&mut self, key: CacheKey) -> &mut Space {
        self.spaces.entry(key.declaration()).or_default()
    }

    fn insert_as_newest(&mut self, key: CacheKey, bytes: u64, is_valid: bool) {
        let last_use = self.next_use();
        self.insert(key, CachedResult { bytes, last_use, is_valid, ..CachedResult::default() });
    }

    fn next_use(&self) -> i64 {
        self.by_last_use.last_key_value().map_or(0, |(at, _)| at + 1)
    }

    fn insert(&mut self, key: CacheKey, mut result: CachedResult) {
        let space = self.space(key);
        result.charged_bytes = space.charged_bytes(result.bytes);
        space.used_bytes += result.charged_bytes;
        self.by_last_use.insert(result.last_use, key);
        self.results.insert(key, result);
    }

    fn remove(&mut self, key: CacheKey) -> Option<CachedResult> {
        let result = self.results.remove(&key)?;
        self.by_last_use.remove(&result.last_use);
        self.space(key).used_bytes -= result.charged_bytes;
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
    fn statistics_and_other_results_never_evict_each_other() {
        let (mut index, id) = (CacheIndex::new(20), Some(DeclarationId(7)));
        index.spaces.insert(id, Space { limit_bytes: 100, ..Space::default() });
        let year = |number: u128| CacheKey::new(number << 64, id);
        assert!(write(&mut index, 1, 20, &[]));
        assert!((1..=3).all(|number| write(&mut index, year(number).0, 50, &[])));
        assert!(!write(&mut index, year(4).0, 101, &[]) && write(&mut index, 2, 20, &[]));
        assert_eq!(index.take_evicted(), [year(1), CacheKey(1)]);
        index.declare(Declarations::default(), |key| key == year(3));
        assert_eq!(index.take_evicted(), [year(2)]);
    }

    #[test]
    fn tiny_results_are_limited_in_number() {
        let mut index = CacheIndex::new(1 << 40);
        assert!((0..20_000).all(|key| write(&mut index, key, 1, &[])));
        assert_eq!((index.results.len(), index.by_last_use.len()), (10_000, 10_000));
    }
}
