//! The entries of the log that one ownership has yet to be sent, and when they are worth a frame.

use std::{collections::VecDeque, sync::Arc};

use tokio::time::Instant;

use super::{Entry, EntryKind};
use crate::wire::Ownership;

pub(super) struct Queue {
    pub ownership: Arc<Ownership>,
    /// The shards that the ownership has now, ascending.
    shards: Arc<[u32]>,
    /// Feedback of earlier owners. An owner cannot prove a result from blocks whose feedback it does
    /// not have, so no block leaves until all of this is acknowledged.
    feedback: VecDeque<Arc<Entry>>,
    blocks: VecDeque<Waiting>,
    /// For each frame that is not acknowledged, the round in which its first block was queued. `None`
    /// for a frame of feedback.
    sending: Vec<Option<u32>>,
    /// Whether the owner can use blocks that were filtered for an earlier one.
    inherits_feedback: bool,
}

struct Waiting {
    entry: Arc<Entry>,
    round: u32,
    since: Instant,
}

/// The entries for one frame.
pub(in crate::reader) struct Parcel {
    pub ownership: Arc<Ownership>,
    pub(super) shards: Arc<[u32]>,
    pub(super) entries: Vec<Arc<Entry>>,
    round: Option<u32>,
}

/// When blocks leave.
///
/// A network charges for each frame, so blocks wait for those of later rounds. But the owner's
/// feedback is then late by the same share of the input. So they leave once their bytes, times the share
/// of all rounds so far that they have waited for, reach `delay_bytes` (journal 1301).
///
/// Their bytes are taken to be the usual ones. If large blocks left sooner, an owner's sample would
/// favour the hours that lie between its bounds, and the next bounds would miss.
#[derive(Clone, Copy)]
pub(super) struct SendRule {
    /// The rounds that the reader has written.
    pub rounds: u32,
    /// What a round has lately had for the mean ownership.
    pub round_bytes: u64,
    pub delay_bytes: u64,
    /// A queue of this length is always worth a frame.
    pub enough_bytes: u64,
    /// Blocks that were queued by then leave, however few they are.
    pub overdue: Option<Instant>,
    pub max_frame_bytes: u64,
    pub max_frames: usize,
}

fn sorted_shards(ownership: &Ownership) -> Arc<[u32]> {
    let mut shards = ownership.shards.clone();
    shards.sort_unstable();
    shards.into()
}

/// How many of the entries with these `sizes` go into a frame.
///
/// If a frame ended at the first entry that does not fit, an owner with a backlog would lack a large block
/// of every reader, and its sample would be biased. So it ends once the largest might not fit (journal 1700).
fn entries_in_frame(sizes: impl Iterator<Item = u64> + Clone, max_bytes: u64) -> usize {
    let starts = sizes.clone().scan(0, |end, size| Some(std::mem::replace(end, *end + size)));
    let near = starts.clone().zip(sizes).take_while(|&(start, _)| start <= 2 * max_bytes);
    let (total, largest) = near.fold((0, 0), |(sum, most), (_, size)| (sum + size, size.max(most)));
    let last_start = if total <= max_bytes { total } else { max_bytes.saturating_sub(largest) };
    starts.take_while(|&start| start <= last_start).count()
}

impl Queue {
    pub fn new(ownership: &Ownership) -> Self {
        Self {
            shards: sorted_shards(ownership),
            inherits_feedback: ownership.uses_feedback,
            ownership: Arc::new(ownership.clone()),
            feedback: VecDeque::new(),
            blocks: VecDeque::new(),
            sending: Vec::new(),
        }
    }

    /// Sends blocks of just the shards that `ownership` has now. Returns whether it has regained any, as
    /// happens when a new leader undoes a move.
    pub fn follow(&mut self, ownership: &Ownership) -> bool {
        let has_regained =
            ownership.shards.iter().any(|shard| self.shards.binary_search(shard).is_err());
        if has_regained || ownership.shards.len() != self.shards.len() {
            self.shards = sorted_shards(ownership);
        }
        has_regained
    }

    /// Whether the ownership has any of `shards`, which ascend.
    pub fn has_any(&self, shards: &[u32]) -> bool {
        let (few, many) = if shards.len() < self.shards.len() {
            (shards, &*self.shards)
        } else {
            (&*self.shards, shards)
        };
        few.iter().any(|shard| many.binary_search(shard).is_ok())
    }

    /// Whether `entry` may have blocks that this ownership can use.
    pub fn can_use(&self, entry: &Entry) -> bool {
        let shards = &self.shards;
        let first = shards.partition_point(|shard| shard < entry.shards.start());
        shards.get(first).is_some_and(|shard| entry.shards.contains(shard))
            && (self.inherits_feedback || !entry.needs_inheriting_by(self.ownership.number))
    }

    pub fn push(&mut self, entry: Arc<Entry>, round: u32) {
        if entry.kind == EntryKind::Feedback {
            return self.feedback.push_back(entry);
        }
        self.blocks.push_back(Waiting { entry, round, since: Instant::now() });
    }

    pub fn is_due(&self, rule: SendRule) -> bool {
        self.blocks.front().zip(self.blocks.back()).is_some_and(|(oldest, newest)| {
            let bytes = u64::from(newest.round - oldest.round + 1) * rule.round_bytes;
            let waited = u64::from(rule.rounds.max(newest.round + 1) - oldest.round);
            bytes >= rule.enough_bytes
                || bytes * waited > rule.delay_bytes * u64::from(rule.rounds)
                || Some(oldest.since) <= rule.overdue
                || oldest.entry.ownership != self.ownership.number
        })
    }

    /// Whether blocks from before `round` should have been delivered, and have not.
    pub fn is_behind(&self, round: u32, rule: SendRule) -> bool {
        let waiting = self.blocks.front().filter(|_| self.is_due(rule)).map(|oldest| oldest.round);
        self.sending.iter().copied().flatten().chain(waiting).any(|queued| queued < round)
    }

    /// Removes the entries for the next frame, if one should leave now.
    pub fn take(&mut self, rule: SendRule) -> Option<Parcel> {
        if self.sending.len() >= rule.max_frames {
            return None;
        }
        let (mut entries, mut bytes) = (Vec::new(), 0);
        let mut fits = |entry: &Entry| {
            bytes += entry.bytes();
            bytes <= rule.max_frame_bytes
        };
        while let Some(entry) = self.feedback.pop_front_if(|entry| fits(entry)) {
            entries.push(entry);
        }
        let mut round = None;
        if entries.is_empty() && !self.sending.contains(&None) && self.is_due(rule) {
            let sizes = self.blocks.iter().map(|waiting| waiting.entry.bytes());
            let count = entries_in_frame(sizes, rule.max_frame_bytes);
            for waiting in self.blocks.drain(..count) {
                round.get_or_insert(waiting.round);
                entries.push(waiting.entry);
            }
        }
        (!entries.is_empty()).then(|| {
            self.sending.push(round);
            Parcel {
                ownership: self.ownership.clone(),
                shards: self.shards.clone(),
                entries,
                round,
            }
        })
    }

    pub fn into_entries(self) -> Vec<Arc<Entry>> {
        self.blocks.into_iter().map(|waiting| waiting.entry).collect()
    }

    /// Ends the sending of `parcel`. Returns the entries that are given up with it: all if the owner
    /// was not reached, and those that need its feedback if that was not intact.
    pub fn end(&mut self, parcel: &Parcel, is_intact: bool, has_arrived: bool) -> Vec<Arc<Entry>> {
        if let Some(at) = self.sending.iter().position(|&round| round == parcel.round) {
            self.sending.swap_remove(at);
        }
        if has_arrived && (is_intact || parcel.round.is_some()) {
            return Vec::new();
        }
        self.inherits_feedback = false;
        self.feedback.clear();
        let number = self.ownership.number;
        let (kept, lost): (VecDeque<_>, _) = std::mem::take(&mut self.blocks)
            .into_iter()
            .partition(|waiting| has_arrived && !waiting.entry.needs_inheriting_by(number));
        self.blocks = kept;
        lost.into_iter().map(|waiting| waiting.entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_frame_favours_neither_large_nor_small_entries() {
        let (mut large, mut all) = (0, 0);
        // Every order of large and small entries, so half of all are large.
        for order in 0..1_u32 << 14 {
            let sizes = (0..14).map(|bit| if order >> bit & 1 == 1 { 40 } else { 4 });
            let taken = sizes.clone().take(entries_in_frame(sizes, 100));
            assert!(taken.clone().sum::<u64>() <= 100);
            all += taken.clone().count();
            large += taken.filter(|&size| size == 40).count();
        }
        assert!(all.abs_diff(2 * large) < all / 50, "{large} of {all} are large");
    }
}
