//! A guess at which inputs the local caches hold, so that the queue can charge less for them.
//!
//! A job whose input is cached is several times shorter than one that reads the store, but their
//! plans are equally large. Nodes do not report what they hold. So the coordinator assumes that the
//! caches hold the inputs of the short jobs that ended last, as an LRU cache would, until a running
//! sub-shuffle's hits say otherwise. A wrong guess changes only the order of the jobs (journal 070).

use std::collections::BTreeMap;

use gridshift_local_cache::ChunkKey;
use gridshift_shuffle::Progress;

use crate::{Job, JobId};

/// The work of a sub-shuffle whose input is probably in the local caches, as a share of its work if
/// it is not (journal 070).
const CACHED_WORK_SHARE: f64 = 0.2;
/// For how many sub-shuffles' inputs the queue remembers that they are probably cached.
const MAX_RECENT_INPUTS: usize = 1000;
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

/// The input of one sub-shuffle, by its first and its last chunk.
type InputKey = [ChunkKey; 2];

/// The inputs that short jobs have read lately, up to the size of the local caches.
#[derive(Default)]
pub(crate) struct RecentInputs {
    /// The size of all nodes' local caches together.
    budget_bytes: u64,
    /// The inputs of each active, short job, by the indices of their sub-shuffles.
    of_job: BTreeMap<JobId, BTreeMap<u64, InputKey>>,
    /// For each input, its sequence number when it was last read, and its size as stored.
    recent: BTreeMap<InputKey, (u64, u64)>,
    last_sequence: u64,
}

impl RecentInputs {
    pub fn set_budget(&mut self, budget_bytes: u64) {
        self.budget_bytes = budget_bytes;
    }

    /// The work that `job` has left, as a share of that work if nothing were cached. Committed
    /// sub-shuffles earn no discount, since they are no longer part of the work (journal 180).
    pub fn work_share(&mut self, job: &Job, running: &BTreeMap<u64, Progress>) -> f64 {
        let sub_shuffles = job.plan().physical.sub_shuffles();
        if is_long_scan(job, self.budget_bytes) || sub_shuffles > MAX_INPUTS_PER_JOB {
            return 1.0;
        }
        let key = |index| Some((index, job.plan().first_and_last_chunk(index)?));
        let keys = || (0..sub_shuffles).filter_map(key).collect();
        let cached_share = |(index, key): (&u64, &InputKey)| {
            let guess = f64::from(u8::from(self.recent.contains_key(key)));
            hit_share(running.get(index)).unwrap_or(guess)
        };
        let cached: f64 = (self.of_job.entry(job.id()).or_insert_with(keys).iter())
            .filter(|&(&index, _)| !job.is_committed(index))
            .map(cached_share)
            .sum();
        discounted(cached / job.uncommitted().max(1) as f64)
    }

    /// Whether all the input of the job `id` was read lately.
    pub fn holds_all_of(&self, id: JobId) -> bool {
        let is_recent = |key| self.recent.contains_key(key);
        self.of_job.get(&id).is_some_and(|inputs| inputs.values().all(is_recent))
    }

    /// Forgets `job`. If it has read and committed everything, its inputs become the most recent.
    pub fn on_ended(&mut self, job: &Job) {
        let inputs =
            self.of_job.remove(&job.id()).filter(|_| job.uncommitted() == 0 && job.computed() > 0);
        let stored_bytes = job.stored_input_bytes() / job.computed().max(1);
        for key in inputs.into_iter().flat_map(BTreeMap::into_values) {
            self.last_sequence += 1;
            self.recent.insert(key, (self.last_sequence, stored_bytes));
        }
        let mut used_bytes: u64 = self.recent.values().map(|&(_, bytes)| bytes).sum();
        while (used_bytes > self.budget_bytes || self.recent.len() > MAX_RECENT_INPUTS)
            && let Some((&oldest, &(_, bytes))) = self.recent.iter().min_by_key(|entry| entry.1)
        {
            self.recent.remove(&oldest);
            used_bytes -= bytes;
        }
    }
}
