//! The leader's opinion of its gang: who may own, who may read, and who is not waited for.
//!
//! Every judgement here may be wrong. That costs time, and never an answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_events::{Event, ExclusionCause};
use gridshift_runtime::{NodeId, Peer};
use gridshift_tuning::{Timeouts, tuning};
use tokio::time::Instant;

use super::assign::OwnerCandidate;
use crate::wire::{Inventory, Report};

/// Why a member that still reports is given no work.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum ExclusionReason {
    /// Much of the gang cannot send to it.
    Unreachable,
    /// It holds everyone else up.
    Slow,
    /// It says itself that it cannot go on.
    Troubled(String),
}

/// What the leader knows of one member.
pub(super) struct MemberState {
    pub peer: Peer,
    /// Its last report, without what has been taken out of it.
    pub report: Option<Report>,
    /// Its answer to the routes of that edition.
    pub inventory: Option<(u64, Inventory)>,
    /// The batches that it has been given, and when.
    pub reading: BTreeMap<u32, Instant>,
    /// It has said that it is exiting cleanly, so its going is no crash.
    pub is_leaving: bool,
    heard: Instant,
    silent: bool,
    bench: Option<ExclusionReason>,
    /// Its reads take so long that others repeat them.
    overdue: bool,
    /// For how much longer it has held the others up than not.
    blamed_for: Duration,
    /// The owners that it could not reach, and when. It does not read while they own.
    accuses: BTreeMap<NodeId, Instant>,
    /// When it last reported: the batches that were handed out and had not reached its owner.
    lag: Option<f64>,
}

impl MemberState {
    pub fn is_fit(&self) -> bool {
        !self.silent && self.bench.is_none()
    }

    pub fn is_ready(&self) -> bool {
        self.is_fit() && self.report.as_ref().is_some_and(|report| report.space.is_some())
    }

    pub fn may_read(&self) -> bool {
        self.is_ready() && !self.overdue && self.accuses.is_empty()
    }
}

pub(super) struct Members {
    leader: NodeId,
    timeouts: Timeouts,
    /// In the coordinator's order, which breaks ties.
    seats: Vec<MemberState>,
    last_tick: Instant,
    /// A running mean.
    usual_read: Option<Duration>,
    /// The last member that was found to hold the others up.
    pub slow: Option<NodeId>,
    benched_as_slow: usize,
}

impl Members {
    pub fn new(now: Instant, leader: NodeId, timeouts: Timeouts) -> Self {
        Self {
            leader,
            timeouts,
            seats: Vec::new(),
            last_tick: now,
            usual_read: None,
            slow: None,
            benched_as_slow: 0,
        }
    }

    pub fn set_gang(&mut self, now: Instant, gang: &[Peer]) {
        let mut seats: BTreeMap<_, _> = self.seats.drain(..).map(|s| (s.peer.id, s)).collect();
        self.seats.extend(gang.iter().map(|peer| {
            seats.remove(&peer.id).unwrap_or_else(|| MemberState {
                peer: peer.clone(),
                report: None,
                inventory: None,
                reading: BTreeMap::new(),
                is_leaving: false,
                heard: now,
                silent: false,
                bench: None,
                overdue: false,
                blamed_for: Duration::ZERO,
                accuses: BTreeMap::new(),
                lag: None,
            })
        }));
    }

    pub fn seats(&self) -> &[MemberState] {
        &self.seats
    }

    pub fn fit(&self) -> impl Iterator<Item = &MemberState> {
        self.seats.iter().filter(|seat| seat.is_fit())
    }

    pub fn seat(&mut self, node: NodeId) -> Option<&mut MemberState> {
        self.seats.iter_mut().find(|seat| seat.peer.id == node)
    }

    /// The member at `seat` as a taker of shards, once it has reported its room. A busy leader is
    /// spared: as an owner it would hold up every reader, and its loss would cost a second read.
    pub fn player(&self, seat: &MemberState, owned_elements: u64) -> Option<OwnerCandidate> {
        let &Report { space, threads, speed, .. } = seat.report.as_ref()?;
        let is_busy =
            self.seats.len() as u32 >= tuning().gang.busy_leader_members_per_core * threads;
        let is_spared = is_busy && seat.peer.id == self.leader;
        let strength = u64::from(threads) * speed.percent();
        Some(OwnerCandidate { space: space?, strength, owned_elements, is_spared })
    }

    /// Takes in a report from a seated member.
    pub fn hear(&mut self, now: Instant, mut report: Report) {
        let Some(seat) = self.seats.iter_mut().find(|seat| seat.peer.id == report.node) else {
            return;
        };
        (seat.heard, seat.silent) = (now, false);
        for (_, given) in seat.reading.extract_if(.., |batch, _| !report.reading.contains(batch)) {
            let took = now - given;
            self.usual_read = Some(self.usual_read.map_or(took, |usual| (usual * 7 + took) / 8));
        }
        for &batch in &report.reading {
            seat.reading.entry(batch).or_insert(now);
        }
        seat.overdue &= !seat.reading.is_empty();
        seat.accuses.extend(report.cannot_reach.iter().map(|&owner| (owner, now)));
        if let Some(error) = report.error.take() {
            seat.bench = Some(ExclusionReason::Troubled(error.message));
        }
        if let Some(inventory) = report.inventory.take() {
            seat.inventory = Some((report.routes_version, inventory));
        }
        seat.report = Some(report);
    }

    /// The batches that are being read, by members that are still waited for.
    pub fn in_flight(&self) -> impl Iterator<Item = u32> {
        self.fit().filter(|seat| !seat.overdue).flat_map(|seat| seat.reading.keys().copied())
    }

    /// Notices who has fallen silent.
    pub fn tick(&mut self, now: Instant) {
        // If this process itself was held up, the others' silence proves nothing.
        let was_paused = now - self.last_tick > self.timeouts.own_pause();
        self.last_tick = now;
        for seat in &mut self.seats {
            if was_paused {
                seat.heard = now;
            }
            seat.silent |= now - seat.heard > self.timeouts.peer();
        }
    }

    /// Whether it is more likely that the leader is cut off than that its gang is.
    pub fn is_isolated(&self) -> bool {
        let silent = self.seats.iter().filter(|seat| seat.silent && !seat.is_leaving).count();
        2 * silent > self.seats.len()
    }

    /// The first of the troubles, if every member has one.
    pub fn hopeless(&self) -> Option<&str> {
        let troubles = self.seats.iter().map(|seat| match &seat.bench {
            Some(ExclusionReason::Troubled(message)) => Some(message.as_str()),
            _ => None,
        });
        troubles.collect::<Option<Vec<_>>>()?.first().copied()
    }

    /// Settles broken links. A reader that cannot reach an owner stops reading, which loses
    /// nothing. Only if that would idle half the gang does the owner lose its shards instead.
    pub fn settle_accusations(&mut self, now: Instant, owners: &BTreeSet<NodeId>) {
        let mut accused: BTreeMap<NodeId, usize> = BTreeMap::new();
        for seat in self.seats.iter_mut().filter(|seat| seat.is_fit()) {
            seat.accuses.retain(|owner, at| {
                owners.contains(owner) && now - *at < self.timeouts.unreachable_owner_backoff()
            });
            seat.accuses.keys().for_each(|&owner| *accused.entry(owner).or_default() += 1);
        }
        let idle = self.fit().filter(|seat| !seat.accuses.is_empty()).count();
        if 2 * idle >= self.fit().filter(|seat| seat.is_ready()).count()
            && let Some((owner, _)) = accused.into_iter().max_by_key(|&(_, accusers)| accusers)
        {
            self.bench(owner, ExclusionReason::Unreachable);
        }
        if self.fit().next().is_none() {
            // A poor member is better than none.
            for seat in &mut self.seats {
                seat.bench.take_if(|bench| !matches!(bench, ExclusionReason::Troubled(_)));
            }
        }
    }

    /// PendingReport the `lag` of `node`, and says whether it exceeds the usual by half a batch a core.
    pub fn is_behind(&mut self, node: NodeId, lag: impl Fn(&Report) -> f64) -> bool {
        let Some(seat) = self.seat(node) else { return false };
        seat.lag = seat.report.as_ref().map(lag);
        let own = seat.lag.unwrap_or(0.0);
        let cores: u32 = self.fit().filter_map(|seat| Some(seat.report.as_ref()?.threads)).sum();
        let readers =
            || self.seats.iter().filter(|seat| seat.may_read()).filter_map(|seat| seat.lag);
        let far_ahead = readers().filter(|lag| own - lag > f64::from(cores) / 2.0).count();
        3 * far_ahead >= 2 * readers().count().max(1)
    }

    /// Stops waiting for reads that take far longer than usual. For when no others are left.
    pub fn give_up_on_late_reads(&mut self, now: Instant) {
        let Some(usual) = self.usual_read else { return };
        let patience = self.timeouts.peer().max(tuning().gang.late_read_factor * usual);
        let is_late =
            |seat: &MemberState| seat.reading.values().any(|&given| now - given > patience);
        let prompt = self.seats.iter().filter(|seat| seat.may_read() && !is_late(seat)).count();
        if 2 * prompt >= self.fit().count() {
            for seat in self.seats.iter_mut().filter(|seat| !seat.overdue && is_late(seat)) {
                tracing::debug!(node = %seat.peer.id, ?usual, "a member's reads are late");
                seat.overdue = true;
            }
        }
    }

    /// The member that most of the other readers, and at least two, are held up by.
    pub fn bottleneck(&self) -> Option<NodeId> {
        let mut blame: BTreeMap<NodeId, usize> = BTreeMap::new();
        for seat in self.fit() {
            let culprits = seat.report.iter().flat_map(|report| &report.held_up_by);
            for &culprit in culprits.filter(|&&culprit| culprit != seat.peer.id) {
                *blame.entry(culprit).or_default() += 1;
            }
        }
        let enough = (self.fit().count() / 2).max(2);
        self.fit().map(|seat| seat.peer.id).find(|node| blame.get(node) >= Some(&enough))
    }

    /// The `node` that is blamed at this tick, if it has been for `patience` longer than not. So
    /// spells of spilling do not add up, and nor does a flicker of blame acquit.
    pub fn lasting(&mut self, node: Option<NodeId>, patience: Duration) -> Option<NodeId> {
        let tick = self.timeouts.leader_tick();
        for seat in self.seats.iter_mut().filter(|seat| Some(seat.peer.id) != node) {
            seat.blamed_for = seat.blamed_for.saturating_sub(tick);
        }
        let seat = self.seat(node?)?;
        seat.blamed_for += tick;
        node.filter(|_| seat.blamed_for >= patience)
    }

    /// Benches a slow owner, unless so many were that the judgement itself is in doubt.
    pub fn bench_as_slow(&mut self, node: NodeId) {
        if self.benched_as_slow < self.seats.len().div_ceil(4) {
            self.benched_as_slow += 1;
            self.bench(node, ExclusionReason::Slow);
        }
    }

    fn bench(&mut self, node: NodeId, why: ExclusionReason) {
        if let Some(seat) = self.seat(node).filter(|seat| seat.bench.is_none()) {
            let (cause, error) = match &why {
                ExclusionReason::Unreachable => (ExclusionCause::Unreachable, None),
                ExclusionReason::Slow => (ExclusionCause::Straggler, None),
                ExclusionReason::Troubled(error) => {
                    (ExclusionCause::MemberFailed, Some(error.clone()))
                }
            };
            Event::MemberExcluded { node: node.to_string(), cause, error }.emit();
            seat.bench = Some(why);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blame_lasts_only_if_it_is_there_most_of_the_time() {
        for (ticks_in_ten, lasts) in [(4, false), (8, true)] {
            let (now, id, silence) = (Instant::now(), NodeId(1), Duration::from_secs(4));
            let mut roster = Members::new(now, id, Timeouts::new(silence));
            roster.set_gang(now, &[Peer { id, address: "".into() }]);
            let mut blame = (0..1000).map(|tick| (tick % 10 < ticks_in_ten).then_some(id));
            assert_eq!(blame.any(|node| roster.lasting(node, silence).is_some()), lasts);
        }
    }
}
