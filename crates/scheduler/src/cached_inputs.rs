//! How much of each job's input the local caches hold, so that the queue can charge less for it.
//!
//! A job whose input is cached is several times shorter than one that reads the store, but their
//! plans are equally large. So the coordinator *surveys* the caches: it asks them for a sample of each
//! input's chunks, as a job arrives and again when they may have changed. A running sub-shuffle's hits
//! take the place of that. A wrong answer changes only the order of the jobs (journal 1981).
//!
//! An input that several jobs want comes from the store only once, so they divide its cost. A read
//! that ends four waits then goes before one that ends a single wait (journal 1821).

use std::{collections::BTreeMap, time::Duration};

use gridshift_local_cache::{CachePlacement, ChunkKey};
use gridshift_shuffle::Progress;
use tokio::time::Instant;

use crate::{Job, JobId, Membership, work::share_left};

/// The work of a sub-shuffle whose input is probably in the local caches, as a share of its work if
/// it is not (journal 070).
const CACHED_WORK_SHARE: f64 = 0.2;
/// How many chunks of each input a survey asks for.
const SAMPLE_CHUNKS: u32 = 24;
/// The most inputs in one survey, since their keys are computed under the lock.
const MAX_SURVEYED_INPUTS: usize = 48;
/// After a survey, only new inputs are asked for during this time, or this many times its duration.
const MIN_SURVEY_PAUSE: Duration = Duration::from_millis(100);
const SURVEY_PAUSE_FACTOR: u32 = 10;
/// Only jobs that read at most the caches' size divided by this divide their costs. Several long jobs
/// of the same years would otherwise pass a short one together.
const SHARING_JOB_DIVISOR: u64 = 4;
/// The most sub-shuffles of one job that are looked up, since that is done under the lock.
const MAX_INPUTS_PER_JOB: u64 = 100;

/// Whether `job` reads so much that it would flush local caches of this total size. They compress
/// their input to about half, so such a job would take half of them or more.
pub(crate) fn is_long_scan(job: &Job, cache_bytes: u64) -> bool {
    job.estimate().input_bytes > cache_bytes
}

/// The work that these `running` sub-shuffles are doing, as a share of that work if nothing were cached.
pub(crate) fn running_work_share<'a>(running: impl IntoIterator<Item = &'a Progress>) -> f64 {
    discounted(hit_share(running).unwrap_or(0.0))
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
type InputEnds = [ChunkKey; 2];

/// A question to the local caches: which of these chunks do they hold?
pub struct CacheSurvey {
    /// The caches.
    pub placement: CachePlacement,
    /// The chunks.
    pub keys: Vec<ChunkKey>,
}

/// An input that some job has yet to read.
#[derive(Default)]
struct WantedInput {
    /// The sum of the [`weight`]s of the jobs that share its cost.
    demand: f64,
    /// The share of its sample that the caches held, once they have answered.
    cached_share: Option<f64>,
    /// [`CachedInputs::changes`] when they were last asked.
    asked_after: Option<u64>,
}

/// The inputs that jobs have yet to read, and what the local caches have said of them.
#[derive(Default)]
pub(crate) struct CachedInputs {
    /// The size of all nodes' local caches together.
    budget_bytes: u64,
    /// The inputs of each active, short job, by the indices of its uncommitted sub-shuffles. Committed
    /// ones earn no discount, since they are no longer part of the work (journal 180).
    of_job: BTreeMap<JobId, BTreeMap<u64, InputEnds>>,
    wanted: BTreeMap<InputEnds, WantedInput>,
    /// How often a sub-shuffle has ended, or a cache has come or gone.
    changes: u64,
    /// When the open survey began, and its inputs, each with its number of keys.
    survey: Option<(Instant, Vec<(InputEnds, usize)>)>,
    paused_until: Option<Instant>,
}

impl CachedInputs {
    /// Notes what the `active` jobs have yet to read, and the total size of the local caches.
    pub fn update<'a>(&mut self, active: impl Iterator<Item = &'a Job>, budget_bytes: u64) {
        let mut known = std::mem::take(&mut self.of_job);
        let mut wanted_before = std::mem::take(&mut self.wanted);
        self.changes += u64::from(self.budget_bytes != budget_bytes);
        self.budget_bytes = budget_bytes;
        for job in active {
            let sub_shuffles = job.plan().physical.sub_shuffles();
            if is_long_scan(job, budget_bytes) || sub_shuffles > MAX_INPUTS_PER_JOB {
                continue;
            }
            let span = |index| Some((index, job.plan().first_and_last_chunk(index)?));
            let all = || (0..sub_shuffles).filter_map(span).collect();
            let mut inputs = known.remove(&job.id()).unwrap_or_else(all);
            inputs.retain(|&index, _| !job.is_committed(index));
            for ends in inputs.values() {
                let input = self.wanted.entry(*ends).or_insert_with(|| WantedInput {
                    demand: 0.0,
                    ..wanted_before.remove(ends).unwrap_or_default()
                });
                input.demand += if shares_reads(job, budget_bytes) { weight(job) } else { 0.0 };
            }
            self.of_job.insert(job.id(), inputs);
        }
    }

    /// The work that `job` has left, as a share of that work if nothing were cached or shared.
    pub fn work_share(&self, job: &Job, running: &BTreeMap<u64, Progress>) -> f64 {
        let (mut charged, mut all) = (0.0, 0.0);
        let shares_reads = shares_reads(job, self.budget_bytes);
        for (index, ends) in self.of_job.get(&job.id()).into_iter().flatten() {
            let input = &self.wanted[ends];
            let cached = hit_share(running.get(index)).or(input.cached_share).unwrap_or(0.0);
            let own_reads =
                (1.0 - cached) * if shares_reads { weight(job) / input.demand } else { 1.0 };
            let left = share_left(running.get(index).map_or(0.0, |progress| progress.done));
            charged += left * discounted(1.0 - own_reads);
            all += left;
        }
        if all > 0.0 { charged / all } else { 1.0 }
    }

    /// Whether the caches hold all the input that the job `id` has left.
    pub fn holds_all_of(&self, id: JobId) -> bool {
        let is_held = |ends| self.wanted[ends].cached_share >= Some(1.0);
        self.of_job
            .get(&id)
            .is_some_and(|inputs| !inputs.is_empty() && inputs.values().all(is_held))
    }

    /// A sub-shuffle has read its input, and the caches may have taken that in place of others.
    pub fn on_caches_changed(&mut self) {
        self.changes += 1;
    }

    /// The next survey, if one is due and none is open. It has the inputs of the first of the `jobs`
    /// that were never asked for, and then those that were asked for longest ago.
    pub fn begin_survey<'a>(
        &mut self,
        now: Instant,
        jobs: impl Iterator<Item = &'a Job>,
        members: &Membership,
    ) -> Option<CacheSurvey> {
        let may_repeat = self.paused_until <= Some(now);
        let is_due = |input: &WantedInput| {
            input.asked_after.is_none_or(|changes| may_repeat && changes < self.changes)
        };
        if self.survey.is_some() || !self.wanted.values().any(is_due) {
            return None;
        }
        let placement = CachePlacement::new(members.cache_nodes(), 0, 0)?;
        let inputs_of = |job: &'a Job| {
            let inputs = self.of_job.get(&job.id()).into_iter().flatten();
            inputs.map(move |(&index, &ends)| (ends, job, index))
        };
        let mut due: Vec<_> =
            jobs.flat_map(inputs_of).filter(|(ends, ..)| is_due(&self.wanted[ends])).collect();
        due.sort_by_cached_key(|(ends, ..)| self.wanted[ends].asked_after);
        let (mut keys, mut asked) = (Vec::new(), Vec::new());
        for (ends, job, index) in due {
            if asked.len() == MAX_SURVEYED_INPUTS {
                break;
            }
            if self.wanted.get_mut(&ends)?.asked_after.replace(self.changes) != Some(self.changes) {
                let sample = job.plan().task_at(index).sample_of_chunk_keys(SAMPLE_CHUNKS);
                asked.push((ends, sample.len()));
                keys.extend(sample);
            }
        }
        self.survey = Some((now, asked));
        Some(CacheSurvey { placement, keys })
    }

    /// Takes the answers to the open survey. Returns whether they are news, or another survey is due.
    pub fn end_survey(&mut self, now: Instant, mut are_held: &[bool]) -> bool {
        let Some((began, asked)) = self.survey.take() else { return false };
        self.paused_until = Some(now + MIN_SURVEY_PAUSE.max((now - began) * SURVEY_PAUSE_FACTOR));
        let mut is_news = false;
        for (ends, len) in asked {
            let held = are_held.split_off(..len).unwrap_or_default().iter().filter(|&&held| held);
            let share = held.count() as f64 / len as f64;
            if let Some(input) = self.wanted.get_mut(&ends) {
                is_news |= input.cached_share.replace(share) != Some(share);
            }
        }
        is_news || self.wanted.values().any(|input| input.asked_after.is_none())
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
