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
use crate::{
    Wait,
    health::{Delay, FAR_SLOWER, Pace, RelativeThroughput, lower_median},
    wire::Report,
};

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
        let owners = || self.members.active().filter(|member| member.pace.load > 0);
        let median_load = lower_median(owners().map(|owner| owner.pace.load));
        let attempts =
            |member: &MemberState| member.report.as_ref().map_or(1, |report| report.attempts);
        let median_attempts = lower_median(owners().map(attempts)).max(1);
        let usual = lower_median(owners().map(|owner| owner.pace.busy));
        let worked = usual.saturating_sub(std::mem::replace(&mut self.baseline.usual, usual));
        let report_interval = self.timeouts.report_interval();
        if let Some((owner, waited)) = self.slowest_owner()
            && let Some(member) = self.members.get_mut(owner)
        {
            let gives_way =
                member.report.as_ref().is_some_and(|report| report.is_behind_another_job);
            member.pace.record_waits(waited, gives_way);
        }
        let busiest_owner =
            self.members.active().map(|owner| (owner.pace.owning_since_tick, owner.peer.id)).max();
        for member in self.members.all_mut() {
            let crowding = f64::from(attempts(member)) / f64::from(median_attempts);
            member.pace.tick(median_load, worked, crowding);
            let is_behind = member.is_relieved || member.pace.is_behind(usual, report_interval);
            if is_behind && !member.pace.was_behind {
                Event::OwnerBehind { owner: member.peer.address.to_string() }.emit();
            }
            member.pace.was_behind = is_behind;
        }
        let passed = passed.min(self.timeouts.own_pause());
        self.compare_inputs(passed);
        self.move_late_shards();
        self.repeat_late_reads(passed, worked, busiest_owner);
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
        let usual_cores = lower_median(self.members.active().map(cores));
        for member in self.members.all_mut() {
            let counts = has_logs
                && member.report.as_ref().is_some_and(|report| !report.is_behind_another_job);
            let own = received(member, member.pace.first_elements.min(usual_elements))
                .filter(|own| counts && own + under_way < usual);
            // A small node only gives up its shards, which costs little, so less slowness is tolerated of it.
            let own = own.map(|own| if cores(member) < usual_cores { own * 3 / 4 } else { own });
            member.pace.compare_input(passed, own.unwrap_or(usual), usual);
        }
    }

    /// The owner that most other readers have waited for longest, if there is one, and the median of
    /// their waits. One reader's word is not enough, since the fault may lie between just those two.
    fn slowest_owner(&self) -> Option<(NodeId, Duration)> {
        // Times under an earlier routing table are from before the shards were assigned.
        let slowest = |member: &MemberState| {
            member.follows_since(self.routes.version).filter(|_| !self.has_unrouted_shards)?;
            member.report.as_ref()?.slowest_owner
        };
        let mut totals: BTreeMap<NodeId, Duration> = BTreeMap::new();
        for (owner, waited) in self.members.active().filter_map(slowest) {
            *totals.entry(owner).or_default() += waited;
        }
        let (suspect, _) = totals.into_iter().max_by_key(|&(_, total)| total)?;
        let others = self.members.active().filter(|member| member.peer.id != suspect);
        let waits = others.map(|reader| {
            slowest(reader).filter(|&(owner, _)| owner == suspect).map(|(_, waited)| waited)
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
        let Some(late) = late else { return };
        // Every owner takes a frame from every reader, so a small node can be left behind without a fault.
        let is_small = cores(late) < lower_median(self.members.active().map(cores));
        let (node, may_stay) =
            (late.peer.id, is_small && !late.is_relieved && late.pace.is_left_behind(min_delay));
        if let Some(member) = self.members.get_mut(node).filter(|_| may_stay) {
            (member.is_relieved, member.pace) = (true, Pace::default());
            self.lose_shards(&self.ownerships.shards_of(node));
        } else {
            self.straggler = Some(node);
            self.members.exclude(node, ExclusionReason::Straggler);
        }
    }

    /// Speculative execution: stops waiting for late batches, so that other readers repeat them. In
    /// the time that has `passed`, the median owner has `worked` for so long, and the `busiest_owner` for
    /// so long on its shards.
    fn repeat_late_reads(
        &mut self,
        passed: Duration,
        worked: Duration,
        busiest_owner: Option<(Duration, NodeId)>,
    ) {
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
        let (min_delay, report_interval) = (self.timeouts.peer(), self.timeouts.report_interval());
        let idle = self.members.active().filter(|member| member.batches_being_read() == 0);
        let idle_rate = median_rate(idle.clone().filter_map(MemberState::read_rate));
        // What is left of batches that were cut differs in length, so only bytes show who is slow (journal 4321).
        let are_cut = self.missing.iter().any(|group| !group.first_rounds.is_empty());
        let idle_speed =
            are_cut.then(|| median_rate(idle.filter_map(MemberState::bytes_per_core_s)));
        for member in self.members.all_mut() {
            // While most readers still deliver, a second one would wait for the same owners (journal 2121).
            let awaits_owners = member
                .report
                .as_ref()
                .is_some_and(|report| report.waiting_for == Some(Wait::Network));
            let is_reading = member.batches_being_read() > 0 && !awaits_owners;
            let speeds = member.bytes_per_core_s().zip(idle_speed);
            let keeps_pace = is_reading
                && member.is_fetching()
                && speeds.is_some_and(|(speed, idle_speed)| FAR_SLOWER * speed > idle_speed);
            if member.in_hand.is_empty() || keeps_pace {
                member.read_delay = Delay::default();
            } else if have_most_delivered || have_most_read && is_reading {
                // So it would for an owner that is busy, however idle the others are (journal 3203).
                let awaited =
                    busiest_owner.filter(|&(_, id)| awaits_owners && id != member.peer.id);
                member.read_delay.add(passed, awaited.map_or(worked, |(busy, _)| busy.max(worked)));
                if have_most_read && has_slow_link(member, idle_rate, report_interval) {
                    member.overdue = member.overdue.max(Some(Overdue::Unread));
                }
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
        if member.is_relieved || member.exclusion == Some(ExclusionReason::Straggler) {
            return Some(RelativeThroughput::MIN);
        }
        member.pace.estimate(self.baseline.usual, self.timeouts.report_interval())
    }
}

/// Whether `member` waits for the store, and gets its batches so slowly that a reader with the `idle_rate`
/// would have them sooner, although handing them over may take a `report_interval` (journal 4203).
fn has_slow_link(member: &MemberState, idle_rate: f64, report_interval: Duration) -> bool {
    let awaits_store = |report: &Report| report.waiting_for == Some(Wait::Store);
    let rate = member.max_read_rate().filter(|_| member.report.as_ref().is_some_and(awaits_store));
    let batches = member.batches_being_read() as f64;
    rate.is_some_and(|rate| {
        FAR_SLOWER * rate < idle_rate
            && batches / rate > batches / idle_rate + report_interval.as_secs_f64()
    })
}

fn median_rate(rates: impl Iterator<Item = f64>) -> f64 {
    // The bits of positive floats sort as the floats do.
    f64::from_bits(lower_median(rates.map(f64::to_bits)))
}

fn cores(member: &MemberState) -> Option<u32> {
    member.report.as_ref().map(|report| report.threads)
}
