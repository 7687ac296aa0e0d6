//! Measures how long a job waits for stores that do not answer, for its [deadline](super::deadline)
//! (journal 380).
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

use super::{Job, deadline::Extent};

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
    /// The time since the last progress in which some silence grew, and none ended. Attempts may take turns at a
    /// store's request window, so this can be longer than the silence of each.
    combined: Duration,
    /// When `combined` last grew.
    combined_until: Instant,
    has_moved_work: bool,
    /// Whether other nodes have read the awaited object since work was moved, and since any progress.
    do_others_answer: bool,
    /// The nodes that were taken off the job, and when.
    avoided: BTreeMap<NodeId, Instant>,
    /// The nodes that report the store of the job's source as silent (journal 1800).
    cut_off: BTreeSet<NodeId>,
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

    /// Whether `node` is kept from the job, because it gets no answer from a store.
    pub fn avoids(&self, node: NodeId) -> bool {
        self.silence.avoids(node)
    }

    /// Whether [`Self::skip_avoided`] keeps `node` beside any others.
    pub(crate) fn welcomes(&self, node: NodeId) -> bool {
        !self.avoids(node)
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

    /// Removes from `candidates` the nodes that were taken off the job, unless that would leave none.
    pub(crate) fn skip_avoided<T>(&self, candidates: &mut Vec<T>, node: impl Fn(&T) -> NodeId) {
        if !candidates.iter().all(|candidate| self.avoids(node(candidate))) {
            candidates.retain(|candidate| !self.avoids(node(candidate)));
        }
    }

    /// The job has come as far as `progress`. Returns whether its record should be saved.
    pub(crate) fn on_progress(&mut self, now: Instant, progress: Extent) -> bool {
        let (age, silence) = (self.age(now), &mut self.silence);
        if self.record.deadline.is_gain(progress) {
            (silence.combined, silence.do_others_answer) = (Duration::ZERO, false);
            silence.lost_on.clear();
        }
        silence.avoided.retain(|_, since| now - *since < AVOIDANCE);
        self.record.deadline.on_progress(age, progress)
    }

    /// The time wasted since the last progress, including a `silence` that lasts until `now`.
    pub(crate) fn wasted_with(&self, now: Instant, silence: Duration) -> Duration {
        self.record.deadline.wasted_with(self.age(now), silence.max(self.silence.combined))
    }

    /// Some requests have been given up after this `silence`.
    pub(crate) fn on_silence_ended(&mut self, now: Instant, silence: Duration) {
        let (age, combined) = (self.age(now), std::mem::take(&mut self.silence.combined));
        self.record.deadline.on_silence_ended(age, silence.max(combined));
    }

    /// Gives up the requests of `nodes` after this `silence`, and keeps the job's work from them for a while.
    pub(crate) fn take_off(&mut self, now: Instant, nodes: &BTreeSet<NodeId>, silence: Duration) {
        let before = self.record.deadline.wasted();
        self.on_silence_ended(now, silence);
        let (lost, clock) =
            (self.record.deadline.wasted().saturating_sub(before), &mut self.silence);
        if clock.lost_on.iter().all(|(earlier, _)| earlier.is_disjoint(nodes)) {
            clock.lost_on.push((nodes.clone(), lost));
        }
        (clock.has_moved_work, clock.do_others_answer) = (true, false);
        clock.avoided.extend(nodes.iter().map(|&node| (node, now)));
    }

    /// Some nodes can use the job's stores, and the `sick` ones cannot. If the former even
    /// `have_read` the object that the job has waited for, its next silence is a node's fault too.
    pub fn on_nodes_probed(&mut self, now: Instant, sick: Vec<NodeId>, have_read: bool) {
        for (nodes, lost) in &mut self.silence.lost_on {
            if nodes.iter().all(|node| sick.contains(node)) {
                self.record.deadline.refund(std::mem::take(lost));
            }
        }
        self.silence.avoided.extend(sick.into_iter().map(|node| (node, now)));
        self.silence.do_others_answer = have_read;
    }
}

impl SilenceClock {
    pub fn new(now: Instant) -> Self {
        let (combined, has_moved_work, avoided) = Default::default();
        Self {
            combined,
            combined_until: now,
            has_moved_work,
            do_others_answer: false,
            avoided,
            cut_off: BTreeSet::new(),
            lost_on: Vec::new(),
            is_dest_gone: false,
        }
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

    /// Records whether `node` reports the store of the job's source as silent.
    pub fn set_cut_off(&mut self, node: NodeId, is_cut_off: bool) {
        if is_cut_off {
            self.cut_off.insert(node);
        } else {
            self.cut_off.remove(&node);
        }
    }

    /// The silence after which `node` is taken off the job.
    pub fn patience(&self, node: NodeId, is_most_of_gang_silent: bool) -> Duration {
        if self.do_others_answer || self.cut_off.contains(&node) {
            SHORT_PATIENCE
        } else if self.has_moved_work || is_most_of_gang_silent {
            LONG_PATIENCE
        } else {
            FIRST_PATIENCE
        }
    }

    pub fn avoids(&self, node: NodeId) -> bool {
        self.avoided.contains_key(&node) || self.cut_off.contains(&node)
    }

    /// Lets every node work for the job again.
    pub fn avoid_none(&mut self) {
        self.avoided.clear();
        self.cut_off.clear();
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
        clock.combined.as_secs().max(silences_s(100)[0])
    }

    #[test]
    fn silences_add_up_if_they_alternate_and_not_if_they_overlap_or_are_answered() {
        assert_eq!(total_s(|second| [second / 2, second.div_ceil(2)]), 100);
        assert_eq!(total_s(|second| [second.saturating_sub(60); 2]), 40);
        assert_eq!(total_s(|second| [second % 30, 0]), 10);
    }
}
