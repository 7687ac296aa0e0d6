//! A job's one deadline for stores that do not answer, counted from its last progress (journal 380).
//!
//! ```text
//!   node A   ░░░░ 35 s ░░░░┤ taken off the job
//!   node B                  ░░░░░░░░░ 65 s ░░░░░░░░░┤ taken off the job
//!   node C                                           ░░┤ 110 s without progress: the job fails
//! ```
//!
//! Only time in which a request waits in vain counts. So a job that waits its turn, computes, or
//! moves bytes however slowly, has no deadline. Nor does the time count that was lost on a node which
//! then fails a probe that others pass (journal 952).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::Job;

/// A job fails once it has waited in vain for this long without progress. The rest of three minutes
/// is for finding the queued jobs whose store is gone too, and for closing a DEST that is silent.
pub(crate) const MAX_SILENCE: Duration = Duration::from_secs(110);
/// A node is taken off a job after this much silence: one timeout of a request, and its retry.
const FIRST_PATIENCE: Duration = Duration::from_secs(35);
/// The same, if the store is the more likely cause: most of a gang waits, or another node did before.
const LONG_PATIENCE: Duration = Duration::from_secs(65);
/// The same, if other nodes have just read what the last one waited for (journal 741).
const SHORT_PATIENCE: Duration = Duration::from_secs(20);
/// A node that has had no answer for this long is no better than one that is being taken off a job.
pub(crate) const SUSPECT_SILENCE: Duration = Duration::from_secs(15);
/// How long a node that was taken off a job gets none of its work, unless no other node fits.
const AVOIDANCE: Duration = Duration::from_mins(10);

/// The time that a job has waited in vain, and the nodes on which it did.
#[derive(Clone)]
pub(crate) struct SilenceClock {
    /// The silences since the last progress that ended without an answer. Overlaps count once.
    lost: Duration,
    /// Silence before this time is in `lost` already, or was followed by progress.
    counted_until: Instant,
    /// The time since then in which some silence grew, and none ended. Attempts may take turns at a
    /// store's request window, so this can be longer than the silence of each.
    combined: Duration,
    /// When `combined` last grew.
    combined_until: Instant,
    /// The furthest that the job has come. Doing lost work again is no progress.
    best_progress: f64,
    has_moved_work: bool,
    /// Whether other nodes have read the awaited object since work was moved, and since any progress.
    do_others_answer: bool,
    /// The nodes that were taken off the job, and when.
    avoided: BTreeMap<NodeId, Instant>,
    /// The nodes that were taken off together since the last progress, and their part of `lost`.
    /// Each node is here only once, so that a job whose nodes are all sick still ends.
    lost_on: Vec<(BTreeSet<NodeId>, Duration)>,
    /// Whether no node that was asked has had an answer from DEST, up to the job's end.
    is_dest_gone: bool,
}

impl Job {
    pub(crate) fn silence(&self) -> &SilenceClock {
        &self.silence
    }

    pub(crate) fn silence_mut(&mut self) -> &mut SilenceClock {
        &mut self.silence
    }

    /// Whether `node` has been taken off the job, because it got no answer from a store.
    pub fn avoids(&self, node: NodeId) -> bool {
        self.silence.avoids(node)
    }

    /// Whether [`Self::skip_avoided`] keeps `node` beside any others.
    pub(crate) fn welcomes(&self, node: NodeId) -> bool {
        !self.avoids(node) && (self.may_use_coordinator || self.isolated_from != Some(node))
    }

    /// The nodes that were last taken off the job, unless it has got further since.
    pub fn last_taken_off(&self) -> impl Iterator<Item = NodeId> {
        self.silence.lost_on.last().into_iter().flat_map(|(nodes, _)| nodes).copied()
    }

    /// The job is about to fail, and several nodes have just asked its DEST in vain.
    pub fn on_dest_gone(&mut self) {
        self.silence.is_dest_gone = true;
    }

    /// Whether [`Self::on_dest_gone`] was called.
    pub fn is_dest_gone(&self) -> bool {
        self.silence.is_dest_gone
    }

    /// Removes from `candidates` the nodes that were taken off the job, and then the coordinator if
    /// the job is isolated from it. Neither is done if it would leave none.
    pub(crate) fn skip_avoided<T>(&self, candidates: &mut Vec<T>, node: impl Fn(&T) -> NodeId) {
        let mut skip = |is_unwelcome: &dyn Fn(NodeId) -> bool| {
            if !candidates.iter().all(|candidate| is_unwelcome(node(candidate))) {
                candidates.retain(|candidate| !is_unwelcome(node(candidate)));
            }
        };
        if !self.silence.avoided.is_empty() {
            skip(&|node| self.silence.avoids(node));
        }
        if let Some(coordinator) = self.isolated_from.filter(|_| !self.may_use_coordinator) {
            skip(&|node| node == coordinator);
        }
    }

    /// Some nodes can use the job's stores, and the `sick` ones cannot. If the former even
    /// `have_read` the object that the job has waited for, its next silence is a node's fault too.
    pub fn on_nodes_probed(&mut self, now: Instant, sick: Vec<NodeId>, have_read: bool) {
        self.silence.refund(&sick);
        self.silence.avoided.extend(sick.into_iter().map(|node| (node, now)));
        self.silence.do_others_answer = have_read;
    }
}

impl SilenceClock {
    pub fn new(now: Instant) -> Self {
        let (lost, combined, best_progress, has_moved_work, avoided) = Default::default();
        Self {
            lost,
            counted_until: now,
            combined,
            combined_until: now,
            best_progress,
            has_moved_work,
            do_others_answer: false,
            avoided,
            lost_on: Vec::new(),
            is_dest_gone: false,
        }
    }

    /// The job has come as far as `progress`, in any unit.
    pub fn on_progress(&mut self, now: Instant, progress: f64) {
        if progress > self.best_progress {
            (self.best_progress, self.lost, self.counted_until) = (progress, Duration::ZERO, now);
            (self.combined, self.do_others_answer) = (Duration::ZERO, false);
            self.lost_on.clear();
        }
        self.avoided.retain(|_, since| now - *since < AVOIDANCE);
    }

    /// The silence of one member of one attempt has gone from `before` to `after`.
    pub fn on_report(&mut self, now: Instant, before: Duration, after: Duration) {
        match after.checked_sub(before) {
            None => self.combined = Duration::ZERO,
            Some(Duration::ZERO) => {}
            Some(growth) => {
                self.combined += growth.min(now - self.combined_until);
                self.combined_until = now;
            }
        }
    }

    /// The time in vain since the last progress, including a `silence` that lasts until `now`.
    pub fn total(&self, now: Instant, silence: Duration) -> Duration {
        self.lost + silence.max(self.combined).min(now - self.counted_until)
    }

    /// Some requests have been given up after this `silence`.
    pub fn on_given_up(&mut self, now: Instant, silence: Duration) {
        (self.lost, self.counted_until) = (self.total(now, silence), now);
        self.combined = Duration::ZERO;
    }

    /// The silence after which a node is taken off the job.
    pub fn patience(&self, is_most_of_gang_silent: bool) -> Duration {
        if self.do_others_answer {
            SHORT_PATIENCE
        } else if self.has_moved_work || is_most_of_gang_silent {
            LONG_PATIENCE
        } else {
            FIRST_PATIENCE
        }
    }

    /// Gives up the requests of `nodes` after this `silence`, and keeps the job's work from them for a while.
    pub fn take_off(&mut self, now: Instant, nodes: &BTreeSet<NodeId>, silence: Duration) {
        let lost_before = self.lost;
        self.on_given_up(now, silence);
        if self.lost_on.iter().all(|(earlier, _)| earlier.is_disjoint(nodes)) {
            self.lost_on.push((nodes.clone(), self.lost.saturating_sub(lost_before)));
        }
        (self.has_moved_work, self.do_others_answer) = (true, false);
        self.avoided.extend(nodes.iter().map(|&node| (node, now)));
    }

    /// Takes back the time that was lost on `sick` nodes alone.
    fn refund(&mut self, sick: &[NodeId]) {
        for (nodes, lost) in &mut self.lost_on {
            if nodes.iter().all(|node| sick.contains(node)) {
                self.lost = self.lost.saturating_sub(std::mem::take(lost));
            }
        }
    }

    pub fn avoids(&self, node: NodeId) -> bool {
        self.avoided.contains_key(&node)
    }

    /// Lets every node work for the job again.
    pub fn avoid_none(&mut self) {
        self.avoided.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in vain after 100 s, in each of which two attempts report these silences.
    fn total_s(silences_s: impl Fn(u64) -> [u64; 2]) -> u64 {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut clock = SilenceClock::new(start);
        for second in 1..=100 {
            for (before, after) in silences_s(second - 1).into_iter().zip(silences_s(second)) {
                clock.on_report(start + seconds(second), seconds(before), seconds(after));
            }
        }
        clock.total(start + seconds(100), seconds(silences_s(100)[0])).as_secs()
    }

    #[test]
    fn time_is_given_back_only_for_a_node_that_fails_its_probe_and_only_once() {
        let (mut now, wait) = (Instant::now(), Duration::from_secs(20));
        let mut clock = SilenceClock::new(now);
        let mut lost_s = |node, sick| {
            now += wait;
            clock.take_off(now, &[NodeId(node)].into(), wait);
            clock.refund(&[NodeId(sick)]);
            clock.total(now, Duration::ZERO).as_secs()
        };
        assert_eq!([lost_s(1, 1), lost_s(2, 9), lost_s(3, 3), lost_s(1, 1)], [0, 20, 20, 40]);
    }

    #[test]
    fn silences_add_up_if_they_alternate_and_not_if_they_overlap_or_are_answered() {
        assert_eq!(total_s(|second| [second / 2, second.div_ceil(2)]), 100);
        assert_eq!(total_s(|second| [second.saturating_sub(60); 2]), 40);
        assert_eq!(total_s(|second| [second % 30, 0]), 10);
    }
}
