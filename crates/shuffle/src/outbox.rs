//! What a member's reader and owner want the leader to know.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_storage::Costs;
use gridshift_timing::Breakdown;
use gridshift_tuning::tuning;
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::Notify, time::Instant};

use crate::{NodeId, Wait, protocol::Trouble, receipts::Receipt};

#[derive(Default)]
pub(crate) struct Outbox {
    notes: Mutex<Notes>,
    /// Signals that a report should not wait for its time.
    pub news: Notify,
}

#[derive(Default)]
pub(crate) struct Notes {
    /// All of them, since a new leader needs them again.
    pub receipts: Vec<Receipt>,
    /// The batches that are not yet delivered.
    pub reading: BTreeSet<u32>,
    /// Those of them whose blocks were held back, to share frames with later ones.
    pub held_back: BTreeSet<u32>,
    pub cannot_reach: BTreeSet<NodeId>,
    pub needs_audit: bool,
    pub missed: Vec<u32>,
    pub trouble: Option<Trouble>,
    pub costs: Costs,
    /// The core seconds that this member has collected from its timer.
    pub core_s: Breakdown,
    /// When each wait that is going on began, by a number that is never used again.
    waits: BTreeMap<u64, (Wait, Instant)>,
    waits_begun: u64,
}

impl Outbox {
    /// For what can go with the next regular report.
    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    /// For what the leader should hear at once.
    pub fn tell<T>(&self, note: impl FnOnce(&mut Notes) -> T) {
        note(&mut self.notes());
        self.news.notify_one();
    }

    pub fn give_up(&self, trouble: impl Into<Trouble>) {
        self.tell(|notes| {
            notes.trouble.get_or_insert_with(|| trouble.into());
        });
    }

    /// Shows `wait` to the user for as long as the guard lives.
    pub fn waiting(&self, wait: Wait) -> Waiting<'_> {
        let mut notes = self.notes();
        notes.waits_begun += 1;
        let number = notes.waits_begun;
        notes.waits.insert(number, (wait, Instant::now()));
        Waiting { outbox: self, number }
    }

    pub async fn wait<T>(&self, wait: Wait, work: impl Future<Output = T>) -> T {
        let _waiting = self.waiting(wait);
        work.await
    }
}

impl Notes {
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
    outbox: &'a Outbox,
    number: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.outbox.notes().waits.remove(&self.number);
    }
}
