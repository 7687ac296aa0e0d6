//! The leader's membership table and failure detector: who may own, who may read, and who is no
//! longer waited for.
//!
//! Every judgement here may be wrong. That costs time, and never changes a result.

use std::{collections::BTreeMap, time::Duration};

use gridshift_events::{Event, ExclusionCause};
use gridshift_failure::Failure;
use gridshift_runtime::{NodeId, Peer};
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use super::assign::OwnerCandidate;
use crate::{
    health::{Delay, Pace},
    wire::{Inventory, Report},
};

/// A leader with this many members for each of its cores is kept busy by their reports, and is
/// assigned shards last (journal 020).
const BUSY_LEADER_MEMBERS_PER_CORE: u32 = 24;
/// A reader's speed is known once it has read this many batches for each of its cores.
const MIN_BATCHES_FOR_RATE: u32 = 3;

/// Why a member that still reports is given no work.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum ExclusionReason {
    /// Much of the gang cannot send to the member.
    Unreachable,
    /// The member holds all the others up.
    Straggler,
    /// The member reports this error of its own. It is reinstated if it stops doing so.
    Failed(Failure),
}

/// How far the leader counts on a member.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Reliance {
    None,
    Shards,
    ShardsAndBatches,
}

/// What the leader knows of one member.
#[expect(clippy::struct_excessive_bools, reason = "they are independent")]
pub(super) struct MemberState {
    pub peer: Peer,
    /// The member's last report, less the receipts, the inventory and the error.
    pub report: Option<Report>,
    /// The member's last inventory, and the round that it was taken in.
    pub inventory: Option<(u64, Inventory)>,
    /// The batches that the member is reading or delivering, and since when.
    pub in_hand: BTreeMap<u32, Instant>,
    /// How many batches the member has read, and for how long it has had any to read.
    reads: (u32, Duration),
    /// The round in which the member first reported the routing table that it follows.
    routes_round: u64,
    /// How far the leader counted on the member when it last looked for losses.
    reliance: Reliance,
    /// Whether the member has announced a clean exit, so that its going counts as no crash.
    pub is_leaving: bool,
    last_report_at: Instant,
    /// Whether the member has not reported within the peer timeout.
    is_silent: bool,
    pub exclusion: Option<ExclusionReason>,
    /// Whether the member is too small to keep up, and has given up its shards. It keeps its log, and gets new
    /// work only if no other member can take that.
    pub is_relieved: bool,
    /// The member's busy times in this pass.
    pub pace: Pace,
    /// The time that the gang has lost in waiting for the batches in `in_hand`.
    pub read_delay: Delay,
    /// Set if the member takes so long that others repeat its batches.
    pub overdue: Option<Overdue>,
    /// The owners that the member could not reach, and when. It gets no batches while they own shards.
    unreachable_owners: BTreeMap<NodeId, Instant>,
    /// At the member's last report: how many batches were assigned to readers and had not reached it.
    pub lag: Option<f64>,
    /// Whether that lag kept the member from reading when it last asked.
    pub has_backlog: bool,
}

/// Which of a late member's batches others repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Overdue {
    /// The batches that the member has not read. Its others may only wait for an owner that delays
    /// all readers.
    Unread,
    All,
}

impl MemberState {
    pub fn is_overdue(&self) -> bool {
        self.overdue.is_some()
    }

    /// Whether the member still reports, and is not excluded.
    pub fn is_active(&self) -> bool {
        !self.is_silent && self.exclusion.is_none()
    }

    /// Whether the member is active, and has reserved its minimum memory.
    pub fn is_ready(&self) -> bool {
        self.is_active() && self.report.as_ref().is_some_and(|report| report.space.is_some())
    }

    /// Whether the member has batches, and its reads have not stalled.
    pub fn is_fetching(&self) -> bool {
        let is_stalled =
            |report: &Report| !report.reading.is_empty() && !report.store_use.is_fetching;
        !self.in_hand.is_empty() && !self.report.as_ref().is_some_and(is_stalled)
    }

    /// Whether the leader counts on all the batches that it has in hand.
    pub fn is_awaited(&self) -> bool {
        self.is_active() && !self.is_overdue()
    }

    /// The batches in its hand that it has not read yet.
    pub fn reading(&self) -> impl Iterator<Item = u32> {
        self.in_hand.keys().copied().filter(|&batch| !self.is_delivering(batch))
    }

    fn is_delivering(&self, batch: u32) -> bool {
        self.report.as_ref().is_some_and(|report| report.delivering.contains(&batch))
    }

    pub fn batches_being_read(&self) -> usize {
        self.in_hand.len() - self.report.as_ref().map_or(0, |report| report.delivering.len())
    }

    /// The batches a second that it reads, once it has read enough to tell.
    pub fn read_rate(&self) -> Option<f64> {
        let (batches, time) = self.reads;
        (batches >= MIN_BATCHES_FOR_RATE * self.report.as_ref()?.threads && !time.is_zero())
            .then(|| f64::from(batches) / time.as_secs_f64())
    }

    /// The most batches a second that it can be reading: as if those that it has were read by now.
    pub fn max_read_rate(&self) -> Option<f64> {
        let (batches, time) = self.reads;
        let batches = f64::from(batches) + self.batches_being_read() as f64;
        (batches > 0.0 && !time.is_zero()).then(|| batches / time.as_secs_f64())
    }

    /// The bytes a second that each of its cores has read, while it has had batches.
    pub fn bytes_per_core_s(&self) -> Option<f64> {
        let report = self.report.as_ref()?;
        let core_s = f64::from(report.threads) * self.reads.1.as_secs_f64();
        (core_s > 0.0).then(|| report.costs.bytes_read as f64 / core_s)
    }

    /// The round since which it follows the routing table of this `version`, if it does.
    pub fn follows_since(&self, version: u64) -> Option<u64> {
        (self.report.as_ref()?.routes_version == version).then_some(self.routes_round)
    }

    pub fn may_read(&self) -> bool {
        self.is_ready() && !self.is_overdue() && self.unreachable_owners.is_empty()
    }
}

/// The members of a gang, as their leader sees them.
pub(super) struct Members {
    leader: NodeId,
    timeouts: Timeouts,
    /// All members, in the coordinator's order, which breaks ties.
    all: Vec<MemberState>,
    /// Each member's position in `all`.
    positions: BTreeMap<NodeId, usize>,
    /// Whether an awaited member has left the gang since the leader last looked for losses.
    has_departures: bool,
    last_tick: Instant,
    /// An exponentially weighted moving average of the time from assigning a batch to its delivery.
    pub mean_read_time: Option<Duration>,
}

impl Members {
    pub fn new(now: Instant, leader: NodeId, timeouts: Timeouts) -> Self {
        Self {
            leader,
            timeouts,
            all: Vec::new(),
            positions: BTreeMap::new(),
            has_departures: false,
            last_tick: now,
            mean_read_time: None,
        }
    }

    pub fn set_gang(&mut self, now: Instant, gang: &[Peer]) {
        let mut members: BTreeMap<_, _> = self.all.drain(..).map(|s| (s.peer.id, s)).collect();
        self.all.extend(gang.iter().map(|peer| {
            members.remove(&peer.id).unwrap_or_else(|| MemberState {
                peer: peer.clone(),
                report: None,
                inventory: None,
                in_hand: BTreeMap::new(),
                reads: (0, Duration::ZERO),
                routes_round: 0,
                reliance: Reliance::None,
                is_leaving: false,
                last_report_at: now,
                is_silent: false,
                exclusion: None,
                is_relieved: false,
                overdue: None,
                pace: Pace::default(),
                read_delay: Delay::default(),
                unreachable_owners: BTreeMap::new(),
                lag: None,
                has_backlog: false,
            })
        }));
        self.positions = gang.iter().enumerate().map(|(at, peer)| (peer.id, at)).collect();
        self.has_departures |= members.values().any(|member| member.reliance > Reliance::None);
    }

    /// Whether the leader has stopped counting on some member since the last call.
    pub fn take_losses(&mut self) -> bool {
        let mut has_losses = std::mem::take(&mut self.has_departures);
        for member in &mut self.all {
            let reliance = match (member.is_ready(), member.is_overdue()) {
                (false, _) => Reliance::None,
                (true, true) => Reliance::Shards,
                (true, false) => Reliance::ShardsAndBatches,
            };
            has_losses |= reliance < std::mem::replace(&mut member.reliance, reliance);
        }
        has_losses
    }

    pub fn all(&self) -> &[MemberState] {
        &self.all
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut MemberState> {
        self.all.iter_mut()
    }

    pub fn active(&self) -> impl Iterator<Item = &MemberState> + Clone {
        self.all.iter().filter(|member| member.is_active())
    }

    /// The `vote` of most of the active members' reports. `None` if all abstain.
    pub fn majority(&self, vote: impl Fn(&Report) -> Option<bool>) -> Option<bool> {
        let votes = self.active().filter_map(|member| vote(member.report.as_ref()?));
        votes.map(|is_for| if is_for { 1 } else { -1 }).reduce(|a, b| a + b).map(|lead| lead >= 0)
    }

    pub fn get(&self, node: NodeId) -> Option<&MemberState> {
        self.all.get(*self.positions.get(&node)?)
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut MemberState> {
        self.all.get_mut(*self.positions.get(&node)?)
    }

    /// `member` as a candidate owner, once it has reported its free space. A busy leader is a last
    /// resort: as an owner it would hold up every reader, and its loss would cost a second read.
    pub fn candidate(&self, member: &MemberState, owned_elements: u64) -> Option<OwnerCandidate> {
        let &Report { space, threads, throughput, .. } = member.report.as_ref()?;
        let is_busy = self.all.len() as u32 >= BUSY_LEADER_MEMBERS_PER_CORE * threads;
        let is_last_resort = member.is_relieved || is_busy && member.peer.id == self.leader;
        let throughput = u64::from(threads) * throughput.percent();
        Some(OwnerCandidate { space: space?, throughput, owned_elements, is_last_resort })
    }

    /// Records a report that has come in this `round`. Returns the batches that its member is done with.
    pub fn on_report(&mut self, now: Instant, round: u64, mut report: Report) -> Vec<u32> {
        let Some(&position) = self.positions.get(&report.node) else { return Vec::new() };
        let member = &mut self.all[position];
        if member.batches_being_read() > 0 {
            let read = member.reading().filter(|batch| !report.reading.contains(batch)).count();
            member.reads.0 += read as u32;
            member.reads.1 += now - member.last_report_at;
        }
        (member.last_report_at, member.is_silent) = (now, false);
        if member.follows_since(report.routes_version).is_none() {
            member.routes_round = round;
        }
        let is_done = |batch: &u32, _: &mut Instant| {
            !report.reading.contains(batch) && !report.delivering.contains(batch)
        };
        let mut done = Vec::new();
        for (batch, assigned_at) in member.in_hand.extract_if(.., is_done) {
            let took = now - assigned_at;
            self.mean_read_time =
                Some(self.mean_read_time.map_or(took, |mean| (mean * 7 + took) / 8));
            done.push(batch);
        }
        for &batch in report.reading.iter().chain(&report.delivering) {
            member.in_hand.entry(batch).or_insert(now);
        }
        if let Some(last) = &member.report {
            // A long gap between reports is a pause, which is the failure detector's concern.
            let since =
                |now: Duration, last| now.saturating_sub(last).min(self.timeouts.own_pause());
            member.pace.busy += since(report.busy, last.busy);
            // An owner that gives its cores to a job of higher priority is not slow.
            if !report.is_behind_another_job && !last.is_behind_another_job {
                member.pace.owning_since_tick += since(report.owning, last.owning);
            }
        }
        member.overdue.take_if(|_| member.in_hand.is_empty());
        member.unreachable_owners.extend(report.cannot_reach.iter().map(|&owner| (owner, now)));
        if let Some(error) = report.error.take() {
            if member.exclusion.is_none() {
                tracing::debug!(node = %report.node, "a member has stopped after an error");
            }
            member.exclusion = Some(ExclusionReason::Failed(error.failure));
        } else {
            member.exclusion.take_if(|why| matches!(why, ExclusionReason::Failed(_)));
        }
        member.report = Some(report);
        done
    }

    /// The batches that members are reading or delivering, and that the leader still counts on.
    pub fn in_hand(&self) -> impl Iterator<Item = u32> {
        self.active().filter(|member| member.overdue != Some(Overdue::All)).flat_map(|member| {
            let in_hand = member.in_hand.keys().copied();
            in_hand.filter(|&batch| !member.is_overdue() || member.is_delivering(batch))
        })
    }

    /// Marks the members that have timed out.
    pub fn tick(&mut self, now: Instant) {
        // If this process was paused itself, the missing reports prove nothing.
        let was_paused = now - self.last_tick > self.timeouts.own_pause();
        self.last_tick = now;
        for member in &mut self.all {
            if was_paused {
                member.last_report_at = now;
            }
            if !member.is_silent && now - member.last_report_at > self.timeouts.peer() {
                member.is_silent = true;
                let Peer { id, address } = &member.peer;
                Event::MemberSilent { node: id.to_string(), address: address.to_string() }.emit();
            }
        }
    }

    /// Whether most members have timed out, so that it is probably the leader that is cut off.
    pub fn is_isolated(&self) -> bool {
        let silent =
            self.all.iter().filter(|member| member.is_silent && !member.is_leaving).count();
        2 * silent > self.all.len()
    }

    /// Whether no member reports, not even the one on the leader's own node.
    pub fn are_all_silent(&self) -> bool {
        self.all.iter().all(|member| member.is_silent)
    }

    /// The first member's error, if every member has reported one.
    pub fn error_if_all_failed(&self) -> Option<&Failure> {
        let errors = self.all.iter().map(|member| match &member.exclusion {
            Some(ExclusionReason::Failed(failure)) => Some(failure),
            _ => None,
        });
        errors.collect::<Option<Vec<_>>>()?.first().copied()
    }

    /// Works around broken links. A reader that cannot reach an owner stops reading, which loses
    /// nothing. Only if that would idle half of the gang is the owner excluded, and loses its
    /// shards.
    pub fn resolve_unreachable(&mut self, now: Instant, is_owner: impl Fn(NodeId) -> bool) {
        let mut reports: BTreeMap<NodeId, usize> = BTreeMap::new();
        for member in self.all.iter_mut().filter(|member| member.is_active()) {
            member.unreachable_owners.retain(|owner, at| {
                is_owner(*owner) && now - *at < self.timeouts.unreachable_owner_backoff()
            });
            member
                .unreachable_owners
                .keys()
                .for_each(|&owner| *reports.entry(owner).or_default() += 1);
        }
        let idle = self.active().filter(|member| !member.unreachable_owners.is_empty()).count();
        if 2 * idle >= self.active().filter(|member| member.is_ready()).count()
            && let Some((owner, _)) = reports.into_iter().max_by_key(|&(_, readers)| readers)
        {
            self.exclude(owner, ExclusionReason::Unreachable);
        }
        if self.active().next().is_none() {
            // Nobody is left, so reinstate those that were only slow or hard to reach.
            for member in &mut self.all {
                member
                    .exclusion
                    .take_if(|exclusion| !matches!(exclusion, ExclusionReason::Failed(_)));
            }
        }
    }

    /// Gives the member `node` no more work in this term.
    pub fn exclude(&mut self, node: NodeId, why: ExclusionReason) {
        if let Some(member) = self.get_mut(node).filter(|member| member.exclusion.is_none()) {
            let (cause, error) = match &why {
                ExclusionReason::Unreachable => (ExclusionCause::Unreachable, None),
                ExclusionReason::Straggler => (ExclusionCause::Straggler, None),
                ExclusionReason::Failed(error) => {
                    (ExclusionCause::MemberFailed, Some(error.to_string()))
                }
            };
            Event::MemberExcluded { node: node.to_string(), cause, error }.emit();
            member.exclusion = Some(why);
        }
    }
}
