//! The state that a member's reader and owner want the leader to know.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_runtime::NodeId;
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::Notify, time::Instant};

use super::{StoreWaitMeter, read_clock::ReadClock};
use crate::{
    CacheHits, Wait,
    health::{BusyClock, BusyGuard, LinkClocks, Work},
    receipts::Receipt,
    wire::MemberError,
};

/// How long a member must wait for something before the job's status shows it.
const MIN_SHOWN_WAIT: Duration = Duration::from_millis(100);

/// What goes into a member's next report. The reader and the owner write to it.
#[derive(Default)]
pub(crate) struct ReportState {
    pending: Mutex<PendingReport>,
    /// Signalled when the next report should be sent at once.
    pub changed: Notify,
    /// Runs while the member has any work of this attempt in hand.
    pub busy: BusyClock,
    /// Runs while the member works on its shards.
    pub owning: BusyClock,
    /// Run while the member's blocks are on their way to other owners.
    pub links: LinkClocks,
}

#[derive(Default)]
pub(crate) struct PendingReport {
    /// All receipts so far, including acknowledged ones, because a new leader needs them again.
    pub receipts: Vec<Receipt>,
    /// The batches that were assigned and are not yet in the log or with their owners.
    pub reading: BTreeSet<u32>,
    /// The owners that a frame did not reach, until the leader has acknowledged that.
    pub cannot_reach: BTreeSet<NodeId>,
    /// Whether the owner has lost a shard since its last inventory.
    pub needs_inventory: bool,
    pub feedback_failed: Vec<u32>,
    /// Whether the member is handing over its shards, and takes no more work.
    pub is_leaving: bool,
    /// Whether the member has begun to save a checkpoint.
    pub has_checkpoint: bool,
    /// The first error that stopped the member.
    pub error: Option<MemberError>,
    /// The error of a read that may yet succeed. It stops the member until that read does.
    pub transient_error: Option<MemberError>,
    /// How often such an error has passed.
    pub recoveries: u32,
    pub costs: Costs,
    pub cache_hits: CacheHits,
    /// The core seconds that this member has collected from its timer.
    pub core_s: Breakdown,
    pub store_waits: StoreWaitMeter,
    pub read_clock: ReadClock,
    /// Each current wait and when it began, by a number that is never reused.
    waits: BTreeMap<u64, (Wait, Instant)>,
    waits_begun: u64,
}

impl ReportState {
    /// Locks the state, for a change that can wait for the next regular report.
    pub fn pending(&self) -> MutexGuard<'_, PendingReport> {
        self.pending.lock()
    }

    /// Changes the state, and has a report sent at once.
    pub fn update_now<T>(&self, update: impl FnOnce(&mut PendingReport) -> T) {
        update(&mut self.pending());
        self.changed.notify_one();
    }

    /// Tells the leader that this member cannot go on.
    pub fn fail(&self, error: impl Into<MemberError>) {
        self.update_now(|pending| {
            pending.error.get_or_insert_with(|| error.into());
        });
    }

    /// Counts `work` for the member's shards as in hand, for as long as the guards live.
    pub fn begin_owning(&self, work: Work) -> [BusyGuard<'_>; 2] {
        [self.busy.begin(work), self.owning.begin(work)]
    }

    /// Shows `wait` to the user for as long as the guard lives.
    pub fn waiting(&self, wait: Wait) -> WaitGuard<'_> {
        let mut pending = self.pending();
        pending.waits_begun += 1;
        let number = pending.waits_begun;
        pending.waits.insert(number, (wait, Instant::now()));
        WaitGuard { report_state: self, number }
    }

    /// Awaits `work`, and shows `wait` to the user meanwhile.
    pub async fn wait<T>(&self, wait: Wait, work: impl Future<Output = T>) -> T {
        let _waiting = self.waiting(wait);
        work.await
    }
}

impl PendingReport {
    /// The most significant of the waits that have lasted long enough to show. A wait for the cores
    /// counts only if the member `is_behind_another_job`, since otherwise its own job is at work.
    pub fn waiting_for(&self, is_behind_another_job: bool) -> Option<Wait> {
        let long = self.waits.values().filter(|(_, since)| since.elapsed() > MIN_SHOWN_WAIT);
        let waits = long.map(|&(wait, _)| match wait {
            Wait::Store if is_behind_another_job => Wait::OtherJobs,
            wait => wait,
        });
        waits.filter(|&wait| wait != Wait::OtherJobs || is_behind_another_job).min()
    }
}

/// Ends a shown wait when it is dropped.
pub(crate) struct WaitGuard<'a> {
    report_state: &'a ReportState,
    number: u64,
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.report_state.pending().waits.remove(&self.number);
    }
}
