//! Applies the [rule for stragglers](crate::health::Delay) to a gang's shards and batches.

use std::{cell::LazyCell, collections::BTreeMap, time::Duration};

use gridshift_events::Event;
use gridshift_runtime::NodeId;
use tokio::time::Instant;

use super::{
    Leader,
    assign::OWNERS_PER_LOSS,
    members::{ExclusionReason, MemberState, Overdue},
};
use crate::health::{Delay, Pace, RelativeThroughput, lower_median};

/// One of only two owners keeps its shards through a delay of this many peer timeouts.
const PAIR_PATIENCE: u32 = 4;

/// The gang's usual pace, which each member is compared with.
pub(super) struct Baseline {
    /// The median owner's busy time since shards were last assigned.
    usual: Duration,
    /// The median owner's busy time before shards were last assigned, on shards that the owners
    /// still hold.
    earlier: Duration,
    last_tick: Instant,
}

impl Baseline {
    pub fn new(now: Instant) -> Self {
        Self { usual: Duration::ZERO, earlier: Duration::ZERO, last_tick: now }
    }
}

impl Leader {
    /// Starts to compare the members afresh, because they have been given shards. Unless that
    /// `begins_pass`, the owners keep what they have received.
    pub(super) fn reset_paces(&mut self, begins_pass: bool) {
        let Baseline { usual, earlier, .. } = &mut self.baseline;
        let worked = *earlier + std::mem::take(usual);
        *earlier = if begins_pass { Duration::ZERO } else { worked };
        let paces = self.members.all().iter().map(|member| {
            let Some(report) = &member.report else { return Pace::default() };
            let owned = self.ownerships.owned_elements(member.peer.id);
            let load = owned + owned.saturating_sub(report.held_elements);
            let load = load.div_ceil(report.threads.max(1).into());
            let mut pace = member.pace.restarted(load, report.throughput, !begins_pass);
            pace.first_elements = if begins_pass { owned } else { pace.first_elements };
            pace
        });
        let paces: Vec<_> = paces.collect();
        self.members.all_mut().zip(paces).for_each(|(member, pace)| member.pace = pace);
    }

    /// Brings the delays up to date, and takes away the work that has caused too long a one.
    pub(super) fn mitigate_stragglers(&mut self, now: Instant) {
        let passed = now - std::mem::replace(&mut self.baseline.last_tick, now);
        let paces =
            || self.members.active().map(|member| &member.pace).filter(|pace| pace.load > 0);
        let median_load = lower_median(paces().map(|pace| pace.load));
        let usual = lower_median(paces().map(|pace| pace.busy));
        let worked = usual.saturating_sub(std::mem::replace(&mut self.baseline.usual, usual));
        let report_interval = self.timeouts.report_interval();
        if let Some((reader, waited)) = self.slow_reader()
            && let Some(member) = self.members.get_mut(reader)
        {
            member.pace.sending = waited;
        }
        for member in self.members.all_mut() {
            member.pace.tick(median_load, worked);
            let is_behind = member.pace.is_behind(usual, report_interval);
            if is_behind && !member.pace.was_behind {
                Event::OwnerBehind { owner: member.peer.address.to_string() }.emit();
            }
            member.pace.was_behind = is_behind;
        }
        let passed = passed.min(self.timeouts.own_pause());
        self.compare_inputs(passed);
        self.move_late_shards();
        self.repeat_late_reads(passed, worked);
    }

    /// Compares how many batches each owner has received with the median owner.
    fn compare_inputs(&mut self, passed: Duration) {
        let Some(batches) = self.batches_of_every_shard else { return };
        let received = |member: &MemberState, most_elements: u64| {
            let elements = self.ownerships.owned_elements(member.peer.id).min(most_elements);
            let report = member.report.as_ref().filter(|_| elements > 0)?;
            Some((report.held_elements as f64 / elements as f64 * batches as f64) as u64)
        };
        let usual =
            lower_median(self.members.active().filter_map(|owner| received(owner, u64::MAX)));
        // An owner with more shards than usual is not slow for that.
        let owned = self.ownerships.owners().map(|owner| self.ownerships.owned_elements(owner));
        let usual_elements = lower_median(owned);
        // A batch for every other core may just be on its way, unless that is much of the input.
        let under_way = u64::from(self.summary.cores / 2).min(batches as u64 / 20);
        // Without logs its shards would cost a second read, and an owner that gives way to another job is not slow.
        let has_logs = self.members.majority(|report| Some(report.keeps_all)) == Some(true);
        for member in self.members.all_mut() {
            let counts = has_logs
                && member.report.as_ref().is_some_and(|report| !report.is_behind_another_job);
            let own = received(member, member.pace.first_elements.min(usual_elements))
                .filter(|own| counts && own + under_way < usual);
            member.pace.compare_input(passed, own.unwrap_or(usual), usual);
        }
    }

    /// The reader whose frames are the slowest at most other owners, if there is one, and how long
    /// the median of those owners has waited for them. One owner's word is not enough, since its own
    /// link may be the slow one.
    fn slow_reader(&self) -> Option<(NodeId, Duration)> {
        let owners = || self.members.active().filter(|member| member.pace.load > 0);
        let slowest = |member: &MemberState| member.report.as_ref()?.slowest_reader;
        let mut votes: BTreeMap<NodeId, usize> = BTreeMap::new();
        owners().filter_map(slowest).for_each(|(reader, _)| *votes.entry(reader).or_default() += 1);
        let (suspect, _) = votes.into_iter().max_by_key(|&(_, votes)| votes)?;
        let waits = owners().filter(|owner| owner.peer.id != suspect).map(|owner| {
            slowest(owner).filter(|&(reader, _)| reader == suspect).map(|(_, waited)| waited)
        });
        Some((suspect, lower_median(waits)?))
    }

    /// Excludes the owner of late shards, so that they are recovered like those of a lost owner.
    fn move_late_shards(&mut self) {
        let worked = self.baseline.earlier + self.baseline.usual;
        let is_all_kept = LazyCell::new(|| self.do_readers_keep_all());
        // Of two owners, the other is no median: it may just have more cores, or fewer other jobs.
        let owners = self.members.active().filter(|member| member.pace.load > 0).count();
        let min_delay = self.timeouts.peer() * if owners < 3 { PAIR_PATIENCE } else { 1 };
        let late = self.members.active().find(|member| {
            let owned = self.ownerships.owned_elements(member.peer.id);
            let held = member.report.as_ref().map_or(0, |report| report.held_elements);
            let received = held as f64 / owned as f64;
            let is_late =
                |share: f64| member.pace.is_late(received, worked.mul_f64(share), min_delay);
            // From the logs, the others repeat only this member's reads, and its shards are sent and received again.
            let share_from_logs = || {
                let heirs =
                    self.ownerships.shards_of(member.peer.id).len().min(owners.saturating_sub(1));
                (1.0 / owners as f64 + 2.0 / heirs.clamp(1, OWNERS_PER_LOSS as usize) as f64)
                    .min(1.0)
            };
            owned > 0
                && (member.pace.is_left_behind(min_delay)
                    || is_late(0.0) && is_late(if *is_all_kept { share_from_logs() } else { 1.0 }))
        });
        if let Some(node) = late.map(|member| member.peer.id) {
            self.straggler = Some(node);
            self.members.exclude(node, ExclusionReason::Straggler);
        }
    }

    /// Speculative execution: stops waiting for late batches, so that other readers repeat them. In
    /// the time that has `passed`, the median owner has `worked` for so long.
    fn repeat_late_reads(&mut self, passed: Duration, worked: Duration) {
        // While most readers are at the same step, they wait for something that they have in common.
        let are_most = |is_idle: fn(&MemberState) -> bool| {
            let idle = self.members.active().filter(|member| member.may_read() && is_idle(member));
            2 * idle.count() >= self.members.active().count()
                && self.round.number > 0
                && self.queue.is_empty()
        };
        let have_most_read = are_most(|member| member.batches_being_read() == 0);
        let have_most_delivered = are_most(|member| member.in_hand.is_empty());
        let Some(repeat_time) = self.summary.service_time().or(self.members.mean_read_time) else {
            return;
        };
        let min_delay = self.timeouts.peer();
        for member in self.members.all_mut() {
            if member.in_hand.is_empty() {
                member.read_delay = Delay::default();
            } else if have_most_delivered || have_most_read && member.batches_being_read() > 0 {
                member.read_delay.add(passed, worked);
                if member.is_overdue() || member.read_delay.justifies_repeat(repeat_time, min_delay)
                {
                    let overdue = if have_most_delivered { Overdue::All } else { Overdue::Unread };
                    member.overdue = member.overdue.max(Some(overdue));
                }
            }
        }
    }

    /// A new estimate of the throughput of the member `node`, if the pass has shown one.
    pub(super) fn throughput_of(&self, node: NodeId) -> Option<RelativeThroughput> {
        let member = self.members.get(node)?;
        if member.exclusion == Some(ExclusionReason::Straggler) {
            return Some(RelativeThroughput::MIN);
        }
        member.pace.estimate(self.baseline.usual, self.timeouts.report_interval())
    }
}
