//! The descriptions of cached results, in which the coordinator looks for those that contain a
//! sub-shuffle (journal 067). Like the rest of the index it is only a hint, which leaders check.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_grid::Region;
use gridshift_reuse::ResultDescription;
use gridshift_storage::CacheKey;

/// The coordinator's memory for the descriptions of cached results. A usual one takes 3 KiB.
pub const DESCRIPTION_INDEX_BYTES: u64 = 8 << 20;
/// How many cached results that overlap a sub-shuffle are tried, newest first.
const MAX_COVER_CANDIDATES: usize = 256;

/// The most recently used descriptions, within a limit on their memory.
#[derive(Default)]
pub(crate) struct DescriptionIndex {
    /// By sequence number, which a description gets anew whenever it is written or used.
    described: BTreeMap<u64, DescribedResult>,
    sequence_of: BTreeMap<CacheKey, u64>,
    next_sequence: u64,
    used_bytes: u64,
}

struct DescribedResult {
    key: CacheKey,
    description: Arc<ResultDescription>,
    bytes: u64,
}

impl DescriptionIndex {
    /// Whether it is worth reading more descriptions of old results from the store.
    pub fn has_room(&self) -> bool {
        self.used_bytes < DESCRIPTION_INDEX_BYTES / 8 * 7
    }

    /// The sequence number that the next description will get.
    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get(&self, key: CacheKey) -> Option<&ResultDescription> {
        Some(&self.described[self.sequence_of.get(&key)?].description)
    }

    /// Adds a description as the newest, and forgets the oldest that no longer fit.
    pub fn insert(&mut self, key: CacheKey, description: Arc<ResultDescription>) {
        self.remove(key);
        let bytes = description.memory_bytes();
        self.described.insert(self.next_sequence, DescribedResult { key, description, bytes });
        self.sequence_of.insert(key, self.next_sequence);
        (self.next_sequence, self.used_bytes) = (self.next_sequence + 1, self.used_bytes + bytes);
        while self.used_bytes > DESCRIPTION_INDEX_BYTES
            && let Some(least_useful) = self.least_useful()
        {
            self.remove(least_useful);
        }
    }

    /// The oldest result, but precomputed statistics only if there is nothing else.
    fn least_useful(&self) -> Option<CacheKey> {
        let keys = || self.described.values().map(|result| result.key);
        keys().find(|key| key.declaration().is_none()).or_else(|| keys().next())
    }

    /// Makes the description of `key` the newest.
    pub fn touch(&mut self, key: CacheKey) {
        if let Some(description) = self.remove(key) {
            self.insert(key, description);
        }
    }

    pub fn remove(&mut self, key: CacheKey) -> Option<Arc<ResultDescription>> {
        let removed = self.described.remove(&self.sequence_of.remove(&key)?)?;
        self.used_bytes -= removed.bytes;
        Some(removed.description)
    }

    /// The results from `sequence` on that may have values of `wanted`, newest first.
    pub fn overlapping<'a>(
        &'a self,
        wanted: &'a ResultDescription,
        sequence: u64,
    ) -> impl Iterator<Item = (CacheKey, &'a ResultDescription)> {
        let all = self
            .described
            .range(sequence..)
            .rev()
            .map(|(_, entry)| (entry.key, &*entry.description));
        all.filter(|(_, description)| wanted.may_overlap(description))
    }

    /// Results that are `usable`, and together contain `wanted`.
    pub fn cover(
        &self,
        wanted: &ResultDescription,
        usable: impl Fn(CacheKey, &ResultDescription) -> bool,
    ) -> Option<Vec<CacheKey>> {
        let (keys, candidates) = self.candidates(wanted, usable);
        Some(wanted.cover(&candidates)?.into_iter().map(|at| keys[at]).collect())
    }

    /// The regions in which `usable` results lack some value of `wanted`, unless they are too many.
    pub fn missing(
        &self,
        wanted: &ResultDescription,
        usable: impl Fn(CacheKey, &ResultDescription) -> bool,
    ) -> Option<Vec<Region>> {
        wanted.regions_missing_from(&self.candidates(wanted, usable).1)
    }

    fn candidates<'a>(
        &'a self,
        wanted: &'a ResultDescription,
        usable: impl Fn(CacheKey, &ResultDescription) -> bool,
    ) -> (Vec<CacheKey>, Vec<&'a ResultDescription>) {
        let overlapping = self.overlapping(wanted, 0);
        let candidates = overlapping.filter(|&(key, description)| usable(key, description));
        candidates.take(MAX_COVER_CANDIDATES).unzip()
    }
}
