//! What a member's reader and owner want the leader to know.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_runtime::NodeId;
use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use gridshift_tuning::tuning;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::Notify, time::Instant};

use crate::{Wait, receipts::Receipt, wire::MemberError};

#[derive(Default)]
pub(crate) struct ReportState {
    pending: Mutex<PendingReport>,
    /// Signals that a report should not wait for its time.
    pub news: Notify,
}

#[derive(Default)]
pub(crate) struct PendingReport {
    /// All of them, since a new leader needs them again.
    pub receipts: Vec<Receipt>,
    /// The batches that are not yet delivered.
    pub reading: BTreeSet<u32>,
    /// Those of them whose blocks were held back, to share frames with later ones.
    pub held_back: BTreeSet<u32>,
    pub cannot_reach: BTreeSet<NodeId>,
    pub needs_inventory: bool,
    pub missed: Vec<u32>,
    pub error: Option<MemberError>,
    pub costs: Costs,
    /// The core seconds that this member has collected from its timer.
    pub core_s: Breakdown,
    /// When each wait that is going on began, by a number that is never used again.
    waits: BTreeMap<u64, (Wait, Instant)>,
    waits_begun: u64,
}

impl ReportState {
    /// For what can go with the next regular report.
    pub fn pending(&self) -> MutexGuard<'_, PendingReport> {
        self.pending.lock()
    }

    /// For what the leader should hear at once.
    pub fn update_now<T>(&self, note: impl FnOnce(&mut PendingReport) -> T) {
        note(&mut self.pending());
        self.news.notify_one();
    }

    pub fn fail(&self, error: impl Into<MemberError>) {
        self.update_now(|pending| {
            pending.error.get_or_insert_with(|| error.into());
        });
    }

    /// Shows `wait` to the user for as long as the guard lives.
    pub fn waiting(&self, wait: Wait) -> Waiting<'_> {
        let mut pending = self.pending();
        pending.waits_begun += 1;
        let number = pending.waits_begun;
        pending.waits.insert(number, (wait, Instant::now()));
        Waiting { report_state: self, number }
    }

    pub async fn wait<T>(&self, wait: Wait, work: impl Future<Output = T>) -> T {
        let _waiting = self.waiting(wait);
        work.await
    }
}

impl PendingReport {
    /// A wait for the cores is shown only if the member `is_behind_another_job`. Otherwise it waits
    /// for its own job, which is at work.
    pub fn waiting_for(&self, is_behind_another_job: bool) -> Option<Wait> {
        let long =
            self.waits.values().filter(|(_, since)| since.elapsed() > tuning().gang.min_shown_wait);
        let waits = long.map(|&(wait, _)| wait);
        waits.filter(|&wait| wait != Wait::OtherJobs || is_behind_another_job).min()
    }
}

pub(crate) struct Waiting<'a> {
    report_state: &'a ReportState,
    number: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.report_state.pending().waits.remove(&self.number);
    }
}
