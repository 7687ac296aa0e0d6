//! The time by which every job must have ended, after the last fault (journal 801).
//!
//! For the tests' own seeds, and with the usual settings, the limit is fixed. Random settings can
//! multiply a job's tasks by a thousand, so for other seeds the limit counts only the time without
//! [`Progress`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_tuning::Tuning;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Formula, Scenario};

const MAX_RECOVERY_TIME: Duration = Duration::from_mins(5);
/// Batches of at most this many inputs are so numerous that a job needs longer.
const TINY_BATCH_INPUTS: u64 = 5;
/// Each tiny batch adds the time of this many blocking tasks, packets and store requests.
const TASKS_PER_BATCH: u64 = 10;
const STEP: Duration = Duration::from_secs(1);
/// A job reads each operand once for a result file, and once more if a quantile's proof fails.
const READS_PER_OPERAND: usize = 2;
/// How many crashes on one poison chunk may each cost the reads up to it (guarantee 11).
const SLOW_CRASHES: usize = 3;
/// After the last fault users need a few jobs each, or some dozens while a disk is in quarantine.
const MAX_JOBS: usize = 200;
/// Computing is useful only for this long after the last progress.
const MAX_COMPUTE_TIME: Duration = Duration::from_mins(2);

/// Counts the steps that bring a job nearer to its end. A job has only so many of them, and only
/// [`MAX_JOBS`] count, since an excused failure may recur for ever.
///
/// A step is a file that its job has not staged before, or a read of an object that has not yet
/// been read as often as the next such file can need. The default takes no read for a step.
#[derive(Default)]
pub(crate) struct Progress {
    max_reads: usize,
    /// The files that each job has staged.
    staged: BTreeMap<String, BTreeSet<String>>,
    /// How often each object has been read since the last new file.
    reads: BTreeMap<String, usize>,
    /// How many readers the poison chunk of each source has crashed.
    crashes: BTreeMap<u64, usize>,
    has_new_step: bool,
}

impl Progress {
    /// Each job may read its own source, so a source of several jobs may be read more often.
    fn of(scenario: &Scenario) -> Self {
        let jobs = scenario.users.iter().flat_map(|user| {
            user.interruption.map(|first| first.workload).into_iter().chain([user.workload])
        });
        let mut operands = BTreeMap::<_, usize>::new();
        for index in jobs {
            let workload = &scenario.workloads[index];
            let own: usize = workload.formulas.iter().map(Formula::operands).sum();
            *operands.entry(workload.source(index)).or_default() += own.max(1);
        }
        let max_reads = READS_PER_OPERAND * operands.into_values().max().unwrap_or(0);
        Self { max_reads, ..Self::default() }
    }

    /// Records a read of an input chunk or an intermediate file.
    pub fn add_read(&mut self, object: impl FnOnce() -> String) {
        if self.max_reads > 0 {
            let reads = self.reads.entry(object()).or_default();
            *reads += 1;
            self.has_new_step |= *reads <= self.max_reads;
        }
    }

    /// Records that the poison chunk of `source` has crashed a node. After the first few crashes,
    /// what has been read may be read once more (journal 752).
    pub fn add_crash(&mut self, source: u64) {
        let crashes = self.crashes.entry(source).or_default();
        *crashes += 1;
        if *crashes <= SLOW_CRASHES {
            self.reads.values_mut().for_each(|reads| *reads = reads.saturating_sub(1));
        }
    }

    /// Records a write of `key` in a staging folder, whose name is that of one job's sub-shuffle.
    pub fn add_staged(&mut self, key: &str) {
        let (folder, name) = key.rsplit_once('/').unwrap_or_default();
        // The name is `WRITER.KEY.SUM`, or `intent` for the file that opens the folder.
        let file = name.split('.').nth(1).unwrap_or(name);
        // The folder is `CLAIM/staging/SUB_SHUFFLE.GENERATION`.
        let (claim, slot) = folder.rsplit_once('/').unwrap_or(("", folder));
        let (sub_shuffle, generation) = slot.split_once('.').unwrap_or((slot, ""));
        let job = format!("{claim}/{generation}");
        let counts = self.staged.len() < MAX_JOBS || self.staged.contains_key(&job);
        if self.max_reads > 0
            && counts
            && self.staged.entry(job).or_default().insert(format!("{sub_shuffle}/{file}"))
        {
            self.reads.clear();
            self.has_new_step = true;
        }
    }
}

/// Adds up the time without progress. The sum grows without bound in a deadlock and in a livelock.
#[derive(Default)]
struct WastedTime {
    since_progress: Duration,
    total: Duration,
}

impl WastedTime {
    /// Records one [`STEP`] of time, and takes the steps of `progress` that fell into it.
    fn add_step(&mut self, progress: &mut Progress, is_computing: bool) {
        if std::mem::take(&mut progress.has_new_step) {
            self.since_progress = Duration::ZERO;
        } else {
            self.since_progress += STEP;
            if !is_computing || self.since_progress > MAX_COMPUTE_TIME {
                self.total += STEP;
            }
        }
    }
}

/// The fixed limit, which grows only for tiny batches.
fn recovery_time(scenario: &Scenario) -> Duration {
    let Scenario { tuning, workloads, users, work_ms, network_ms, store_ms, .. } = scenario;
    if tuning.max_batch_inputs > TINY_BATCH_INPUTS {
        return MAX_RECOVERY_TIME;
    }
    let inputs: u64 = users.iter().map(|user| workloads[user.workload].hours).sum();
    let batch_ms = TASKS_PER_BATCH * (work_ms + network_ms + store_ms);
    MAX_RECOVERY_TIME + Duration::from_millis(inputs.div_ceil(tuning.max_batch_inputs) * batch_ms)
}

/// Returns when every job should have ended. Call it after the last fault.
pub(crate) async fn await_deadline(
    scenario: &Scenario,
    progress: &Mutex<Progress>,
    is_computing: impl Fn() -> bool,
) {
    if scenario.seed < Scenario::TESTED_SEEDS_WITH_TUNING.end
        || scenario.tuning == Tuning::default()
    {
        return sleep(recovery_time(scenario)).await;
    }
    *progress.lock() = Progress::of(scenario);
    let mut wasted = WastedTime::default();
    while wasted.total < MAX_RECOVERY_TIME {
        sleep(STEP).await;
        wasted.add_step(&mut progress.lock(), is_computing());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which the limit is reached, if that is within a day, by one job that does
    /// `work` in each second.
    fn deadline_s(is_computing: bool, work: impl Fn(&mut Progress, u64)) -> Option<u64> {
        let mut progress = Progress { max_reads: READS_PER_OPERAND, ..Progress::default() };
        let mut wasted = WastedTime::default();
        (1..86_400).find(|&second| {
            work(&mut progress, second);
            wasted.add_step(&mut progress, is_computing);
            wasted.total >= MAX_RECOVERY_TIME
        })
    }

    /// Reads the next of 100 chunks.
    fn read(progress: &mut Progress, count: u64) {
        progress.add_read(|| (count % 100).to_string());
    }

    #[test]
    fn deadlocks_livelocks_and_progress_by_timeouts_reach_the_limit() {
        assert_eq!(deadline_s(false, |_, _| ()), Some(300));
        assert_eq!(deadline_s(true, |_, _| ()), Some(420));
        assert_eq!(deadline_s(true, read), Some(620));
        assert_eq!(deadline_s(true, |progress, _| read(progress, 0)), Some(422));
        let every_third_second = |progress: &mut Progress, second: u64| {
            if second.is_multiple_of(3) {
                read(progress, second / 3);
            }
        };
        assert_eq!(deadline_s(false, every_third_second), Some(449));
    }

    #[test]
    fn each_of_the_first_crashes_on_a_poison_chunk_allows_one_more_read() {
        let deadline_with_s = |crashes: u64| {
            deadline_s(true, |progress, second| {
                read(progress, second);
                if second.is_multiple_of(100) && second / 100 <= crashes {
                    progress.add_crash(0);
                }
            })
        };
        assert_eq!([0, 1, 3, u64::MAX].map(deadline_with_s), [620, 720, 920, 920].map(Some));
    }

    /// Passes of 100 s, each of which ends by staging the `file` of its number.
    fn deadline_of_passes_s(file: fn(u64) -> String) -> Option<u64> {
        deadline_s(true, |progress, second| {
            read(progress, second);
            if second.is_multiple_of(100) {
                progress.add_staged(&file(second / 100));
            }
        })
    }

    #[test]
    fn a_pass_is_progress_if_it_stages_a_file_that_is_new_to_its_job() {
        assert_eq!(deadline_of_passes_s(|pass| format!("0.0/writer.{pass}.sum")), None);
        assert_eq!(deadline_of_passes_s(|part| format!("{part}.0/writer.key.sum")), None);
        assert_eq!(deadline_of_passes_s(|writer| format!("0.0/{writer}.key.sum")), Some(720));
    }

    #[test]
    fn jobs_that_stage_the_same_file_for_ever_reach_the_limit() {
        let limit_s = Some(100 * MAX_JOBS as u64 + 620);
        assert_eq!(deadline_of_passes_s(|job| format!("0.{job}/writer.key.sum")), limit_s);
        assert_eq!(deadline_of_passes_s(|claim| format!("{claim}/staging/0.0/intent")), limit_s);
    }
}
