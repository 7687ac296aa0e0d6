//! A guess at which inputs the local caches hold, so that the queue can charge less for them.
//!
//! A job whose input is cached is several times shorter than one that reads the store, but their
//! plans are equally large. Nodes do not report what they hold. So the coordinator assumes that the
//! caches hold the inputs that were last found there, and then those that were read last (a segmented
//! LRU), until a running sub-shuffle's hits say otherwise. A wrong guess changes only the order of the
//! jobs (journal 070).
//!
//! An input that several jobs want comes from the store only once, so they divide its cost. A read
//! that ends four waits then goes before one that ends a single wait (journal 1821).

use std::collections::BTreeMap;

use gridshift_local_cache::ChunkKey;
use gridshift_shuffle::Progress;

use crate::{Job, JobId, work::share_left};

/// The work of a sub-shuffle whose input is probably in the local caches, as a share of its work if
/// it is not (journal 070).
const CACHED_WORK_SHARE: f64 = 0.2;
/// How many chunks the queue remembers as probably cached: two for each sub-shuffle.
const MAX_RECENT_CHUNKS: usize = 2000;
/// Only jobs that read at most the caches' size divided by this divide their costs. Several long jobs
/// of the same years would otherwise pass a short one together.
const SHARING_JOB_DIVISOR: u64 = 4;
/// The most sub-shuffles of one job that are looked up, since that is done under the lock.
const MAX_INPUTS_PER_JOB: u64 = 100;

/// Whether `job` reads so much that it would flush local caches of this total size. Decoded input
/// is about twice as large as stored input, so such a job would take half of them or more.
pub(crate) fn is_long_scan(job: &Job, cache_bytes: u64) -> bool {
    job.estimate().input_bytes > cache_bytes
}

/// The work that these `running` sub-shuffles are doing, as a share of that work if nothing were cached.
pub(crate) fn running_work_share(running: &BTreeMap<u64, Progress>) -> f64 {
    discounted(hit_share(running.values()).unwrap_or(0.0))
}

fn discounted(cached_share: f64) -> f64 {
    1.0 - (1.0 - CACHED_WORK_SHARE) * cached_share
}

/// The share of their input that `running` sub-shuffles have found in the caches, if they have looked.
fn hit_share<'a>(running: impl IntoIterator<Item = &'a Progress>) -> Option<f64> {
    let (hit_bytes, all_bytes) = running.into_iter().fold((0, 0), |(hit, all), progress| {
        let hits = progress.cache_hits;
        (hit + hits.bytes, all + hits.bytes + hits.missed_bytes)
    });
    (all_bytes > 0).then(|| hit_bytes as f64 / all_bytes as f64)
}

/// The input of one sub-shuffle.
struct InputSpan {
    /// Its first and its last chunk. A part of a year shares one of them with the whole year.
    ends: [ChunkKey; 2],
    chunks: u32,
}

impl InputSpan {
    fn of(job: &Job, index: u64) -> Option<Self> {
        let ends = job.plan().first_and_last_chunk(index)?;
        Some(Self { ends, chunks: job.plan().physical.sub_shuffle(index).inputs() })
    }
}

/// One end of an input that was read lately.
struct RecentEnd {
    /// Whether its last read was mostly hits, and that read's sequence number. The lowest goes first.
    rank: (bool, u64),
    /// This end's half of the input's size as stored.
    bytes: u64,
    /// The chunks of the whole input.
    chunks: u32,
}

/// The inputs that jobs have read lately, up to the size of the local caches.
#[derive(Default)]
pub(crate) struct RecentInputs {
    /// The size of all nodes' local caches together.
    budget_bytes: u64,
    /// The inputs of each active, short job, by the indices of its uncommitted sub-shuffles. Committed
    /// ones earn no discount, since they are no longer part of the work (journal 180).
    of_job: BTreeMap<JobId, BTreeMap<u64, InputSpan>>,
    /// For each of those inputs, the sum of the [`weight`]s of the jobs that want it.
    demand: BTreeMap<[ChunkKey; 2], f64>,
    recent: BTreeMap<ChunkKey, RecentEnd>,
    last_sequence: u64,
}

impl RecentInputs {
    /// Notes what the `active` jobs have yet to read, and the total size of the local caches.
    pub fn update<'a>(&mut self, active: impl Iterator<Item = &'a Job>, budget_bytes: u64) {
        let mut known = std::mem::take(&mut self.of_job);
        self.budget_bytes = budget_bytes;
        self.demand.clear();
        for job in active {
            let sub_shuffles = job.plan().physical.sub_shuffles();
            if is_long_scan(job, budget_bytes) || sub_shuffles > MAX_INPUTS_PER_JOB {
                continue;
            }
            let span = |index| Some((index, InputSpan::of(job, index)?));
            let all = || (0..sub_shuffles).filter_map(span).collect();
            let mut inputs = known.remove(&job.id()).unwrap_or_else(all);
            inputs.retain(|&index, _| !job.is_committed(index));
            for input in inputs.values().filter(|_| shares_reads(job, budget_bytes)) {
                *self.demand.entry(input.ends).or_default() += weight(job);
            }
            self.of_job.insert(job.id(), inputs);
        }
    }

    /// The work that `job` has left, as a share of that work if nothing were cached or shared.
    pub fn work_share(&self, job: &Job, running: &BTreeMap<u64, Progress>) -> f64 {
        let (mut charged, mut all) = (0.0, 0.0);
        for (index, input) in self.of_job.get(&job.id()).into_iter().flatten() {
            let cached = hit_share(running.get(index)).unwrap_or_else(|| self.cached_share(input));
            let demand =
                self.demand.get(&input.ends).filter(|_| shares_reads(job, self.budget_bytes));
            let own_reads = (1.0 - cached) * demand.map_or(1.0, |demand| weight(job) / demand);
            let left = share_left(running.get(index).map_or(0.0, |progress| progress.done));
            charged += left * discounted(1.0 - own_reads);
            all += left;
        }
        if all > 0.0 { charged / all } else { 1.0 }
    }

    fn cached_share(&self, input: &InputSpan) -> f64 {
        let read = input.ends.iter().filter_map(|end| Some(self.recent.get(end)?.chunks)).max();
        f64::from(read.unwrap_or(0).min(input.chunks)) / f64::from(input.chunks)
    }

    /// Whether all the input that the job `id` has left was read lately.
    pub fn holds_all_of(&self, id: JobId) -> bool {
        let is_recent = |input| self.cached_share(input) >= 1.0;
        self.of_job.get(&id).is_some_and(|inputs| inputs.values().all(is_recent))
    }

    /// `job` has read the input of its sub-shuffle `index`, which ended with this `progress`. As in the
    /// caches, a long job's misses take only space that is free.
    pub fn on_read(&mut self, job: &Job, index: u64, progress: &Progress) {
        let bytes = progress.cache_hits.bytes + progress.cache_hits.missed_bytes;
        let was_found = hit_share([progress]) > Some(0.5);
        let fits = self.used_bytes() + bytes < self.budget_bytes;
        if is_long_scan(job, self.budget_bytes) && !was_found && !fits {
            return;
        }
        let Some(InputSpan { ends, chunks }) = InputSpan::of(job, index) else { return };
        self.last_sequence += 1;
        let rank = (was_found, self.last_sequence);
        let bytes = if ends[0] == ends[1] { bytes } else { bytes / 2 };
        for key in ends {
            let end = self.recent.entry(key).or_insert(RecentEnd { rank, bytes, chunks });
            *end = RecentEnd { rank, bytes: bytes.max(end.bytes), chunks: chunks.max(end.chunks) };
        }
        while (self.used_bytes() > self.budget_bytes || self.recent.len() > MAX_RECENT_CHUNKS)
            && let Some(lowest) = self.recent.values().map(|end| end.rank).min()
        {
            self.recent.retain(|_, end| end.rank > lowest);
        }
    }

    fn used_bytes(&self) -> u64 {
        self.recent.values().map(|end| end.bytes).sum()
    }
}

/// Whether `job` divides the cost of its reads with others, given local caches of this total size.
fn shares_reads(job: &Job, cache_bytes: u64) -> bool {
    job.estimate().input_bytes <= cache_bytes / SHARING_JOB_DIVISOR
}

/// How much of the wait of `job` ends with each of its sub-shuffles.
fn weight(job: &Job) -> f64 {
    (job.uncommitted() as f64).recip()
}
