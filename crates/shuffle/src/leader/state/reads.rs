//! Finding out which batches the owners lack, and handing those to readers.

use std::{collections::BTreeSet, sync::Arc};

use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::{Leader, LeaderAction, LeaderPhase};
use crate::wire::{MissingBatches, ReadRequest, Report, RoutingTable};

/// Owners mostly lack the same batches, so a lack's equal is sought among the last few only.
const LACKS_COMPARED: usize = 4;

impl Leader {
    pub(super) fn begin_audit(&mut self, now: Instant) {
        self.deal(now);
        let (routes_version, ownerships) =
            (self.routes.routes_version + 1, self.ownerships.clone());
        self.routes = Arc::new(RoutingTable { routes_version, ownerships });
        let is_after_loss = std::mem::take(&mut self.stale);
        self.repairing |= is_after_loss;
        self.phase =
            LeaderPhase::Auditing { in_flight: self.roster.in_flight().collect(), is_after_loss };
        self.actions.push(LeaderAction::Ring);
    }

    /// Once every owner has answered, queues exactly what they lack.
    pub(super) fn conclude_audit(&mut self, now: Instant) {
        let (owners, routes_version) = (self.owners(), self.routes.routes_version);
        let answers = self.roster.seats().iter().filter(|seat| owners.contains(&seat.peer.id));
        let audits =
            answers.map(|seat| seat.inventory.as_ref().filter(|(of, _)| *of == routes_version));
        let Some(audits) = audits.collect::<Option<Vec<_>>>() else { return };

        let holds = audits.iter().flat_map(|(_, inventory)| &inventory.holds);
        let held: BTreeSet<_> =
            holds.flat_map(|t| t.shards.iter().map(|&s| (t.number, s))).collect();
        let mut missing: Vec<MissingBatches> = Vec::new();
        for lack in audits.iter().flat_map(|(_, inventory)| &inventory.missing) {
            match missing
                .iter_mut()
                .rev()
                .take(LACKS_COMPARED)
                .find(|other| other.batches == lack.batches)
            {
                Some(other) => other.shards.extend(&lack.shards),
                None => missing.push(lack.clone()),
            }
        }
        if self.keep_shards(|_, ownership, shard| held.contains(&(ownership, shard))) {
            return self.begin_audit(now);
        }

        let LeaderPhase::Auditing { in_flight, is_after_loss } = &self.phase else { return };
        let lacking = missing.iter().flat_map(|lack| lack.batches.iter());
        let (mut strays, queue): (BTreeSet<u32>, _) =
            lacking.partition(|it| in_flight.contains(it));
        strays.retain(|_| *is_after_loss);
        tracing::debug!(routes_version, batches = queue.len(), "an audit has ended");
        if !queue.is_empty() {
            self.actions.push(LeaderAction::Ring);
        } else if missing.is_empty() && held.len() + self.receipts.len() >= self.weights.len() {
            self.actions.push(LeaderAction::Drained);
        }
        self.phase = LeaderPhase::Reading { settled: missing.is_empty(), queue, missing, strays };
        self.advance(now);
    }

    /// Whether the owner at `node` has fallen behind the others. All owners receive the same, so a
    /// slow machine can keep up only by leaving the reading to the rest.
    pub(super) fn is_behind(&mut self, node: NodeId) -> bool {
        let LeaderPhase::Reading { queue, missing, .. } = &self.phase else { return false };
        // In a repair, owners start from different places.
        let ([lack], false) = (&missing[..], queue.is_empty()) else { return false };
        let owned = self.owned_elements(node);
        let batches = lack.batches.len() as f64;
        let lag = |report: &Report| {
            batches * (1.0 - report.held_elements as f64 / owned as f64) - queue.len() as f64
        };
        owned > 0 && self.roster.is_behind(node, lag)
    }

    /// The next batches for `node`. Readers ask as they finish, so slow ones take fewer.
    pub(super) fn hand_out(&mut self, now: Instant, node: NodeId) -> Vec<ReadRequest> {
        let LeaderPhase::Reading { queue, missing, .. } = &mut self.phase else {
            return Vec::new();
        };
        let fair_share = queue.len().div_ceil(self.roster.fit().count().max(1));
        let Some(seat) = self.roster.seat(node).filter(|seat| seat.may_read()) else {
            return Vec::new();
        };
        let wanted = seat.report.as_ref().map_or(0, |report| report.wants_reads as usize);
        let owned: usize =
            self.routes.ownerships.iter().map(|ownership| ownership.shards.len()).sum();
        let batches = std::iter::from_fn(|| self.poison.pick(queue));
        let reads = batches.take(wanted.saturating_sub(seat.reading.len()).min(fair_share));
        let reads = reads.map(|batch| {
            seat.reading.insert(batch, now);
            let lacking = || missing.iter().filter(move |lack| lack.batches.contains(batch));
            let is_partial = lacking().map(|lack| lack.shards.len()).sum::<usize>() < owned;
            let shards = is_partial.then(|| lacking().flat_map(|l| l.shards.clone()).collect());
            let needs_crash_marker = self.poison.needs_crash_markers;
            ReadRequest { batch, shards, repair: self.repairing, needs_crash_marker }
        });
        reads.collect()
    }
}
