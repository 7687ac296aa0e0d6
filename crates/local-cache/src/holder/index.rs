//! What a cache holds, and what it admits: least frequently used (LFU), with ageing.
//!
//! As in [TinyLFU](https://arxiv.org/abs/1512.00727), uses are counted also for chunks that are not
//! held, and a new chunk is admitted only if it is as popular as the ones that it would evict. So the
//! least popular chunks form an LRU window, where the next request of a burst finds them (journal 1982).
//! A use by a large job weighs less, and adds nothing where small jobs have made a chunk more popular
//! than it could. That of a long job, which is larger than the caches, evicts nothing and ages nothing.
//! So one scan of the whole archive fills the free space and changes no more (journal 069).

use std::{collections::BTreeMap, num::NonZeroUsize};

use gridshift_storage::{BLOCK_BYTES, disk_bytes};
use lru::LruCache;

use crate::{
    ChunkKey,
    placement::MAX_WEIGHT,
    wire::{ChunkAccess, RecordLabel},
};

/// The chunks' popularity is halved whenever short jobs have read this many times what a cache
/// holds. TinyLFU has 10 (journal 069).
const AGEING_CAPACITIES: u64 = 10;
/// An upper bound on the memory for one entry, and for one chunk of the history.
pub(super) const ENTRY_BYTES: u64 = 320;
const LONG_JOB_WEIGHT: u8 = 1;
/// The least weight of a job that is not long.
const SHORT_JOB_WEIGHT: u8 = 2;
/// A use raises no score above this many times its weight. So a few halvings make any chunk cold.
const MAX_USES: u8 = 8;

#[derive(Clone, Copy, Default)]
struct Popularity {
    score: u8,
    /// The low bits of the last job that used the chunk.
    job: u32,
    /// The weight of that use. Zero for a chunk that an earlier node left, until it is used.
    weight: u8,
    /// The job that used the chunk before that one, unless it was long.
    previous_job: Option<u32>,
}

impl Popularity {
    fn is_long_job(self) -> bool {
        self.weight <= LONG_JOB_WEIGHT
    }

    /// Whether this chunk may take the place of an `other` that has no higher score. Between equals,
    /// a job keeps what it has read first. What an earlier node left may be popular, and outlasts a first use.
    fn displaces(self, other: Self) -> bool {
        let may_be_popular = other.weight == 0 && self.previous_job.is_none();
        (self.score, self.job) != (other.score, other.job)
            && !may_be_popular
            && !self.is_only_ahead_of(other)
    }

    /// Whether the job that has just used this chunk is probably about to use the `other` too, which
    /// would then be as popular. Without this, a repeated job that is larger than the cache evicts
    /// each chunk just before it needs it.
    fn is_only_ahead_of(self, other: Self) -> bool {
        self.previous_job == Some(other.job) && self.score <= other.score + self.weight
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FileState {
    Writing,
    Complete,
    /// The file's writing has failed. It may still take its space.
    Abandoned,
}

#[derive(Clone, Copy)]
struct IndexEntry {
    len: u64,
    state: FileState,
    popularity: Popularity,
    last_use: u64,
}

pub(super) struct ChunkIndex {
    budget_bytes: u64,
    /// The part of the budget that the volume has room for.
    limit_bytes: u64,
    max_entries: usize,
    used_bytes: u64,
    entries: BTreeMap<ChunkKey, IndexEntry>,
    /// The entries by score, and then by last use.
    eviction_order: BTreeMap<(u8, u64), ChunkKey>,
    /// The popularity of chunks that are not held (a ghost list), by half of their keys.
    history: LruCache<u64, Popularity>,
    clock: u64,
    uses_since_ageing: u64,
}

impl ChunkIndex {
    pub fn new(budget_bytes: u64, max_entries: usize) -> Self {
        let mut history = LruCache::unbounded();
        history.resize(NonZeroUsize::new(max_entries).unwrap_or(NonZeroUsize::MIN));
        let (entries, eviction_order) = Default::default();
        let (used_bytes, clock, uses_since_ageing) = (0, 0, 0);
        Self {
            budget_bytes,
            limit_bytes: budget_bytes,
            max_entries,
            used_bytes,
            entries,
            eviction_order,
            history,
            clock,
            uses_since_ageing,
        }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Lets the cache grow by no more than `room_bytes`.
    pub fn set_room(&mut self, room_bytes: i64) {
        self.limit_bytes = self.used_bytes.saturating_add_signed(room_bytes).min(self.budget_bytes);
    }

    /// Forgets the least popular chunks that take `bytes`, and returns them with the space of each.
    pub fn evict(&mut self, bytes: u64) -> Vec<(ChunkKey, u64)> {
        let (mut victims, mut freed_bytes) = (Vec::new(), 0);
        for key in self.eviction_order.values() {
            if freed_bytes >= bytes {
                break;
            }
            let entry = self.entries[key];
            if entry.state != FileState::Writing {
                freed_bytes += disk_bytes(entry.len);
                victims.push((*key, disk_bytes(entry.len)));
            }
        }
        for &(victim, _) in &victims {
            self.move_to_history(victim);
        }
        victims
    }

    /// Adds a file that an earlier node left, as if a short job had used it. False if it does not fit.
    pub fn adopt(&mut self, key: ChunkKey, len: u64) -> bool {
        if self.entries.contains_key(&key) {
            return true;
        }
        let fits = self.entries.len() < self.max_entries
            && disk_bytes(len) <= self.budget_bytes - self.used_bytes;
        if fits {
            self.insert(
                key,
                len,
                FileState::Complete,
                Popularity { score: SHORT_JOB_WEIGHT, ..Popularity::default() },
            );
        }
        fits
    }

    /// Counts a use of the chunk `key`, and returns the length of its record if it is held.
    pub fn use_chunk(&mut self, key: ChunkKey, access: ChunkAccess) -> Option<u64> {
        let entry = self.take(key);
        let known = entry.map(|entry| entry.popularity).or_else(|| self.history.pop(&key.0[1]));
        let (mut popularity, job) = (known.unwrap_or_default(), access.job as u32);
        if known.is_none() || popularity.job != job {
            let weight = access.weight.clamp(LONG_JOB_WEIGHT, MAX_WEIGHT);
            let uses = (popularity.score / weight + 1).min(MAX_USES);
            popularity = Popularity {
                score: popularity.score.max(uses * weight),
                job,
                weight,
                previous_job: known.filter(|known| !known.is_long_job()).map(|known| known.job),
            };
            self.uses_since_ageing += u64::from(!popularity.is_long_job());
        }
        match entry {
            Some(entry) => self.insert(key, entry.len, entry.state, popularity),
            None => drop(self.history.put(key.0[1], popularity)),
        }
        self.age_if_due();
        entry.filter(|entry| entry.state == FileState::Complete).map(|entry| entry.len)
    }

    /// Whether the chunk `key` is held, or is being written.
    pub fn holds(&self, key: ChunkKey) -> bool {
        let mut entries = self.entries.range(key.in_any_decoding());
        entries.any(|(_, entry)| entry.state != FileState::Abandoned)
    }

    /// Whether the chunk `key` would be admitted, if it is of the usual size.
    pub fn wants(&self, key: ChunkKey) -> bool {
        let usual_len = self.used_bytes / self.entries.len().max(1) as u64;
        match self.entries.get(&key) {
            Some(entry) => entry.state == FileState::Abandoned,
            None => self.victims(self.popularity(key), usual_len).is_some(),
        }
    }

    /// Reserves the space for a record, if it is admitted, and returns the files that must be removed
    /// before it is written. [`Self::end_write`] must follow.
    pub fn begin_write(&mut self, label: RecordLabel) -> Option<Vec<ChunkKey>> {
        let RecordLabel { key, len, replaces } = label;
        match self.entries.get(&key).map(|entry| entry.state) {
            Some(FileState::Writing) => return None,
            Some(FileState::Complete) if !replaces => return None,
            _ => {}
        }
        let old = self.take(key);
        let popularity = old.map_or_else(|| self.popularity(key), |entry| entry.popularity);
        let Some(mut victims) = self.victims(popularity, len) else {
            // The old file keeps its space until it is evicted, which is soon.
            if let Some(old) = old {
                self.insert(
                    key,
                    old.len,
                    FileState::Abandoned,
                    Popularity { score: 0, ..popularity },
                );
            }
            return None;
        };
        self.history.pop(&key.0[1]);
        for &victim in &victims {
            self.move_to_history(victim);
        }
        self.insert(key, len, FileState::Writing, popularity);
        victims.extend(old.map(|_| key));
        Some(victims)
    }

    pub fn end_write(&mut self, key: ChunkKey, is_complete: bool) {
        if let Some(entry) = self.entries.get_mut(&key) {
            entry.state = if is_complete { FileState::Complete } else { FileState::Abandoned };
        }
    }

    fn move_to_history(&mut self, key: ChunkKey) {
        self.take(key).map(|entry| self.history.put(key.0[1], entry.popularity));
    }

    fn popularity(&self, key: ChunkKey) -> Popularity {
        self.history.peek(&key.0[1]).copied().unwrap_or_default()
    }

    /// The entries that must go for a record of `len` bytes, if none has more `popularity`.
    fn victims(&self, popularity: Popularity, len: u64) -> Option<Vec<ChunkKey>> {
        if len > self.limit_bytes {
            return None;
        }
        let (mut victims, mut free_bytes) =
            (Vec::new(), self.limit_bytes.saturating_sub(self.used_bytes));
        let below = if popularity.is_long_job() { 0 } else { popularity.score + 1 };
        let less_popular = self.eviction_order.range(..(below, 0)).map(|(_, key)| key);
        let mut candidates = less_popular
            .filter(|key| self.entries[key].state != FileState::Writing)
            .take_while(|key| popularity.displaces(self.entries[key].popularity));
        while free_bytes < disk_bytes(len) || self.entries.len() - victims.len() >= self.max_entries
        {
            let victim = candidates.next()?;
            free_bytes += disk_bytes(self.entries[victim].len);
            victims.push(*victim);
        }
        Some(victims)
    }

    /// Halves every score, once short jobs have used several times what the cache can hold.
    fn age_if_due(&mut self) {
        let usual_len = (self.used_bytes / self.entries.len().max(1) as u64).max(BLOCK_BYTES);
        let capacity = (self.limit_bytes / usual_len).min(self.max_entries as u64);
        if self.uses_since_ageing <= AGEING_CAPACITIES * capacity {
            return;
        }
        self.uses_since_ageing = 0;
        self.eviction_order.clear();
        for (&key, entry) in &mut self.entries {
            entry.popularity.score /= 2;
            self.eviction_order.insert((entry.popularity.score, entry.last_use), key);
        }
        self.history.iter_mut().for_each(|(_, popularity)| popularity.score /= 2);
    }

    fn insert(&mut self, key: ChunkKey, len: u64, state: FileState, popularity: Popularity) {
        self.clock += 1;
        self.used_bytes += disk_bytes(len);
        self.entries.insert(key, IndexEntry { len, state, popularity, last_use: self.clock });
        self.eviction_order.insert((popularity.score, self.clock), key);
    }

    fn take(&mut self, key: ChunkKey) -> Option<IndexEntry> {
        let entry = self.entries.remove(&key)?;
        self.eviction_order.remove(&(entry.popularity.score, entry.last_use));
        self.used_bytes -= disk_bytes(entry.len);
        Some(entry)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const CHUNKS_A_YEAR: u64 = 100;

    /// A cache of so many years, and the number of jobs that it has seen.
    struct Traffic(ChunkIndex, u64);

    impl Traffic {
        fn with_room_for(years: u64) -> Self {
            Self(ChunkIndex::new(years * CHUNKS_A_YEAR * BLOCK_BYTES, 2000), 0)
        }

        /// Runs a job, and returns how many years' worth of chunks it found.
        fn read(&mut self, years: Range<u64>) -> u64 {
            self.read_from(0, years)
        }

        /// The same, but the job begins at this one of its years, and wraps around.
        fn read_from(&mut self, first: u64, years: Range<u64>) -> u64 {
            let weight =
                if years.end - years.start > 4 { LONG_JOB_WEIGHT } else { SHORT_JOB_WEIGHT };
            self.read_weighing(weight, first, years)
        }

        fn read_weighing(&mut self, weight: u8, first: u64, years: Range<u64>) -> u64 {
            let Self(index, jobs) = self;
            *jobs += 1;
            let access = ChunkAccess { job: *jobs, weight };
            let mut hits = 0;
            let mut chunks: Vec<_> =
                (years.start * CHUNKS_A_YEAR..years.end * CHUNKS_A_YEAR).collect();
            chunks.rotate_left((first * CHUNKS_A_YEAR) as usize);
            for chunk in chunks {
                let key = ChunkKey([0, chunk]);
                let label = RecordLabel { key, len: BLOCK_BYTES, replaces: false };
                if index.use_chunk(key, access).is_some() {
                    hits += 1;
                } else if index.wants(key) && index.begin_write(label).is_some() {
                    index.end_write(key, true);
                }
                assert!(index.used_bytes <= index.budget_bytes && index.history.len() <= 2000);
            }
            hits / CHUNKS_A_YEAR
        }
    }

    #[test]
    fn scans_of_the_archive_do_not_flush_years_that_were_read_only_once() {
        let mut traffic = Traffic::with_room_for(3);
        traffic.read(30..32);
        for _ in 0..5 {
            assert!(traffic.read(0..45) >= 2);
        }
        assert_eq!(traffic.read(30..32), 2);
    }

    #[test]
    fn a_short_job_takes_the_space_that_a_scan_has_filled() {
        let mut traffic = Traffic::with_room_for(3);
        traffic.read(0..45);
        assert_eq!([traffic.read(30..32), traffic.read(30..32)], [0, 2]);
    }

    #[test]
    fn a_new_year_takes_the_place_of_the_oldest_that_was_also_read_once() {
        let mut traffic = Traffic::with_room_for(3);
        for year in 0..5 {
            traffic.read(year..year + 1);
        }
        assert_eq!([4, 3, 2, 0].map(|year| traffic.read(year..year + 1)), [1, 1, 1, 0]);
    }

    #[test]
    fn no_number_of_large_jobs_keeps_a_small_one_out_of_the_cache() {
        let mut traffic = Traffic::with_room_for(4);
        for _ in 0..9 {
            traffic.read(0..4);
        }
        assert_eq!([(); 2].map(|()| traffic.read_weighing(MAX_WEIGHT, 0, 30..31)), [0, 1]);
    }

    #[test]
    fn what_an_earlier_node_left_gives_way_only_to_a_second_use() {
        let mut traffic = Traffic::with_room_for(1);
        for chunk in CHUNKS_A_YEAR..2 * CHUNKS_A_YEAR {
            assert!(traffic.0.adopt(ChunkKey([0, chunk]), BLOCK_BYTES));
        }
        assert_eq!([(); 3].map(|()| traffic.read_weighing(MAX_WEIGHT, 0, 5..6)), [0, 0, 1]);
    }

    #[test]
    fn popular_years_outlast_passing_ones_and_give_way_once_they_are_forgotten() {
        let mut traffic = Traffic::with_room_for(2);
        for passing in 10..40 {
            traffic.read(0..2);
            assert_eq!(traffic.read(0..2), 2);
            traffic.read(passing..passing + 1);
        }
        assert!((0..12).any(|_| traffic.read(2..4) == 2));
    }

    #[test]
    fn a_repeated_job_that_is_larger_than_the_cache_finds_all_that_the_cache_holds() {
        let mut traffic = Traffic::with_room_for(1);
        assert_eq!([0, 1, 2, 3].map(|first| traffic.read_from(first, 0..4)), [0, 1, 1, 1]);
    }

    #[test]
    fn the_number_of_entries_is_bounded_too() {
        let mut traffic = Traffic::with_room_for(100);
        traffic.read(0..45);
        traffic.read(50..52);
        assert_eq!((traffic.0.len(), traffic.read(50..52)), (2000, 2));
    }
}
