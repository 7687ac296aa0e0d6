//! Assigning the queued batches to readers.

use std::{collections::BTreeSet, time::Duration};

use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::{Leader, members::MemberState};
use crate::{health::FAR_SLOWER, wire::ReadRequest};

impl Leader {
    /// Whether the owner at `node` has more frames on their way to it than the others. All owners
    /// receive the same amount, so a slow machine can keep up only by leaving the reading to the rest.
    ///
    /// A member always gets its first batches. At the start, every lag grows with each batch that is
    /// handed out, so the member that asks last would seem to be behind (journal 1801).
    fn has_backlog(&mut self, node: NodeId) -> bool {
        let Some(batches) = self.batches_of_every_shard else { return false };
        // Some owners lack the batches that wait to be read again, and others do not.
        let (repeats, unread) = (self.queue.repeats(), self.queue.len() - self.queue.repeats());
        let owned = self.ownerships.owned_elements(node);
        let Some(member) = self.members.get_mut(node).filter(|_| owned > 0) else { return false };
        member.lag = member.report.as_ref().map(|report| {
            let lacking = 1.0 - report.held_elements as f64 / owned as f64;
            batches as f64 * lacking - unread as f64
        });
        let lags = member.lag.zip(self.summary.max_lag);
        let has_read = member.report.as_ref().is_some_and(|report| report.costs.bytes_read > 0);
        (has_read || !member.in_hand.is_empty())
            && lags.is_some_and(|(lag, max_lag)| lag > max_lag + repeats as f64)
    }

    /// How many more batches `member` should get now, when no reader has taken any for the time `unclaimed`.
    ///
    /// A reader that is slower than the mean holds no more than its share, by its speed, of all the
    /// batches that are left, and any other twice its share by its cores. So the last batches of slow
    /// and fast readers end together, and none waits behind another while cores are idle.
    ///
    /// A far slower reader gets no batch that the others would finish sooner (journal 4203). They may
    /// have reasons to take none, so it waits for them only as long as the batch would take it.
    fn batches_due(&self, member: &MemberState, unclaimed: Duration) -> usize {
        // An owner that is behind leaves the reading to the others, if there are any.
        let rests = member.pace.was_behind && self.summary.has_punctual_reader;
        let Some(report) = member.report.as_ref().filter(|_| member.may_read() && !rests) else {
            return 0;
        };
        // What a reader cannot keep for the owners that are about to come would be read twice.
        if self.has_unrouted_shards && !report.keeps_all {
            return 0;
        }
        let wanted = (u64::from(report.wants_reads) * report.throughput.percent()).div_ceil(100);
        let left = (self.queue.len() + self.summary.batches_being_read) as f64;
        let core_share = f64::from(report.threads) / f64::from(self.summary.cores.max(1));
        let slow_rate = core_share * self.summary.read_rate / FAR_SLOWER;
        let rate = member.read_rate().or(member.max_read_rate().filter(|&rate| rate < slow_rate));
        let speed_share = rate.map(|rate| rate / self.summary.read_rate);
        let share = speed_share.filter(|&share| share < core_share).unwrap_or(2.0 * core_share);
        let is_far_slower = rate.is_some_and(|rate| {
            rate < slow_rate && unclaimed.as_secs_f64() * rate < f64::from(report.threads)
        });
        let by_speed = if is_far_slower {
            // The others end after what is left, and the time of one more batch on each core.
            ((left + f64::from(self.summary.cores)) * share) as u64
        } else {
            ((left * share) as u64).max(report.threads.into())
        };
        let fair_share = self.queue.len().div_ceil(self.summary.active.max(1));
        (wanted.min(by_speed) as usize).saturating_sub(report.reading.len()).min(fair_share)
    }

    /// The next batches for the reader at `node`. Readers pull work as they finish, so slow ones
    /// take less. A reader first gets the batches that its own cache holds, if they are near the
    /// head of the queue, and otherwise steals the first. So a slow holder keeps nobody waiting.
    pub(super) fn assign_reads(&mut self, now: Instant, node: NodeId) -> Vec<ReadRequest> {
        if self.queue.is_empty() {
            self.queue.unclaimed_since = None;
            return Vec::new();
        }
        let unclaimed = now - *self.queue.unclaimed_since.get_or_insert(now);
        self.round.idle_since = now;
        let has_backlog = self.has_backlog(node);
        self.members.get_mut(node).into_iter().for_each(|member| member.has_backlog = has_backlog);
        let Some(member) = self.members.get(node).filter(|_| !has_backlog) else {
            return Vec::new();
        };
        let due = self.batches_due(member, unclaimed);
        let wanted = member.report.as_ref().map_or(0, |report| report.wants_reads as usize);
        // All readers together ask for about half of this, so the batches keep roughly their order.
        let near = if self.batch_homes.is_empty() { 0 } else { 2 * self.summary.active * wanted };
        let batches = std::iter::from_fn(|| {
            let is_own = |&batch: &u32| self.batch_homes.get(batch as usize) == Some(&node);
            let queue = self.queue.front();
            let own = queue.iter().copied().take(near).find(is_own);
            self.suspects.pick(queue, own)
        });
        let batches: Vec<_> = batches.take(due).collect();
        if let Some(member) = self.members.get_mut(node) {
            member.in_hand.extend(batches.iter().map(|&batch| (batch, now)));
        }
        self.queue.unclaimed_since.take_if(|_| !batches.is_empty());
        self.summary.batches_being_read += batches.len();
        batches.into_iter().map(|batch| self.read_request(node, batch)).collect()
    }

    /// The request that `reader` read `batch` for the shards that lack it.
    fn read_request(&self, reader: NodeId, batch: u32) -> ReadRequest {
        let (common, lacking_shards) = &self.lacked_by_all;
        let mut complete = BTreeSet::new();
        if !common.contains(batch) || *lacking_shards < self.routed_shards {
            complete = self.routes.ownerships.iter().map(|ownership| ownership.number).collect();
            let groups = self.missing.iter().filter(|group| group.batches.contains(batch));
            let shards = groups.flat_map(|group| &group.shards);
            let mut lacking: Vec<_> =
                shards.filter_map(|&shard| self.ownerships.number_of(shard)).collect();
            lacking.dedup();
            for number in &lacking {
                complete.remove(number);
            }
        }
        let is_for_all =
            complete.is_empty() && self.routed_shards == self.ownerships.shard_sizes.len();
        let groups = self.missing.iter().filter(|group| group.batches.contains(batch));
        let mut first_rounds: BTreeSet<u32> = groups
            .flat_map(|group| group.first_rounds.get(&batch).cloned().unwrap_or_else(|| [0].into()))
            .collect();
        ReadRequest {
            batch,
            first_round: first_rounds.pop_first().unwrap_or(0),
            cuts: first_rounds,
            complete,
            repair: self.is_repairing && !is_for_all,
            is_suspect: self.suspects.contains(reader, batch),
        }
    }
}
