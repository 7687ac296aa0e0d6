//! The time by which every job must have ended, after the last fault (journal 176).
//!
//! For the tests' own seeds, and with the usual settings, the limit is fixed. Random settings can
//! multiply a job's tasks by a thousand, so for other seeds the limit counts only the time in which
//! the cluster does no useful work.

use std::time::Duration;

use gridshift_tuning::Tuning;
use tokio::time::sleep;

use crate::{Scenario, host::process::SimCluster};

const MAX_RECOVERY_TIME: Duration = Duration::from_mins(5);
/// Batches of at most this many inputs are so numerous that a job needs longer.
const TINY_BATCH_INPUTS: u64 = 5;
/// Each tiny batch adds the time of this many blocking tasks, packets and store requests.
const TASKS_PER_BATCH: u64 = 10;
const STEP: Duration = Duration::from_secs(1);
/// Reading is progress only until the input has been read this often without a new result file.
/// Each operand of a formula counts, and a failed proof reads all of them again.
const MAX_PASSES_PER_FILE: u64 = 8;
/// Computing is useful only for this long after the last progress.
const MAX_COMPUTE_TIME: Duration = Duration::from_mins(2);

/// The work that a cluster has done so far.
#[derive(Clone, Copy, Default)]
struct Work {
    reads: u64,
    /// The distinct result files that have been staged. Staging one again is no progress.
    files: usize,
    is_computing: bool,
}

/// Adds up the time without useful work. A job has only so many files, so the sum grows without
/// bound both in a deadlock and in a livelock.
#[derive(Default)]
struct WastedTime {
    max_reads_per_file: u64,
    last: Work,
    reads_at_last_file: u64,
    since_progress: Duration,
    total: Duration,
}

impl WastedTime {
    /// Records one [`STEP`], after which the cluster has done `work`.
    fn add_step(&mut self, work: Work) {
        let has_new_file = work.files > self.last.files;
        if has_new_file {
            self.reads_at_last_file = work.reads;
        }
        let has_read = work.reads > self.last.reads
            && work.reads - self.reads_at_last_file <= self.max_reads_per_file;
        if has_new_file || has_read {
            self.since_progress = Duration::ZERO;
        } else {
            self.since_progress += STEP;
            if !work.is_computing || self.since_progress > MAX_COMPUTE_TIME {
                self.total += STEP;
            }
        }
        self.last = work;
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
pub(crate) async fn await_deadline(sim: &SimCluster) {
    let scenario = &sim.world.scenario;
    if scenario.seed < Scenario::TESTED_SEEDS_WITH_TUNING.end
        || scenario.tuning == Tuning::default()
    {
        return sleep(recovery_time(scenario)).await;
    }
    sim.bucket.auditor.lock().staged_files.clear();
    let work = || {
        let auditor = sim.bucket.auditor.lock();
        Work {
            reads: auditor.intermediate_reads
                + sim.data.iter().map(|data| data.reads()).sum::<u64>(),
            files: auditor.staged_files.len(),
            is_computing: sim.nodes().iter().any(|node| node.is_computing()),
        }
    };
    let inputs: u64 = scenario.users.iter().map(|it| scenario.workloads[it.workload].hours).sum();
    let mut wasted = WastedTime {
        max_reads_per_file: MAX_PASSES_PER_FILE * inputs,
        last: work(),
        reads_at_last_file: work().reads,
        ..WastedTime::default()
    };
    while wasted.total < MAX_RECOVERY_TIME {
        sleep(STEP).await;
        wasted.add_step(work());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which the limit is reached, if that is within a day.
    fn deadline_s(work_at: impl Fn(u64) -> Work) -> Option<u64> {
        let mut wasted = WastedTime { max_reads_per_file: 400, ..WastedTime::default() };
        (1..86_400).find(|&second| {
            wasted.add_step(work_at(second));
            wasted.total >= MAX_RECOVERY_TIME
        })
    }

    #[test]
    fn deadlocks_livelocks_and_progress_by_timeouts_reach_the_limit() {
        let (idle, busy) = (Work::default(), Work { is_computing: true, ..Work::default() });
        assert_eq!(deadline_s(|_| idle), Some(300));
        assert_eq!(deadline_s(|_| busy), Some(420));
        assert_eq!(deadline_s(|second| Work { reads: second, ..busy }), Some(820));
        assert_eq!(deadline_s(|second| Work { reads: second / 3, ..idle }), Some(449));
    }

    #[test]
    fn many_slow_passes_that_each_stage_a_file_do_not() {
        let work_at =
            |second| Work { reads: second / 3, files: second as usize / 900, is_computing: true };
        assert_eq!(deadline_s(work_at), None);
    }
}
