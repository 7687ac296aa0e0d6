//! The state machine with a model of a gang at full size, which the simulation is too slow for.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use gridshift_runtime::{AttemptId, NodeId, Peer};
use gridshift_tuning::Timeouts;
use tokio::time::Instant;

use super::{Leader, LeaderAction, ShardSize};
use crate::{
    ShardSpace, Wait,
    health::{RelativeThroughput, Suspects},
    receipts::Receipt,
    wire::{BatchSet, Inventory, MissingBatches, PollLeader, Report},
};

const MEMBERS: u64 = 600;
const SHARDS: usize = 45_000;
const BATCHES: u32 = 8_760;
const STEP: Duration = Duration::from_millis(125);
/// The fastest reader takes this many steps for a batch, and the slowest twice as many.
const FASTEST_STEPS: u64 = 16;

/// A member that reads one batch at a time, delivers at once, and keeps all that it has read.
struct ModelMember {
    report: Report,
    is_report_due: bool,
    steps_per_batch: u64,
    steps_into_batch: u64,
    /// If set, it reports that this share of all that was read has reached its shards.
    received_share: Option<f64>,
    assigned: VecDeque<u32>,
    kept: Vec<u32>,
    routed_ownerships: BTreeSet<u64>,
}

struct ModelGang {
    leader: Leader,
    now: Instant,
    members: Vec<ModelMember>,
    /// The batches that each adopted ownership lacks.
    lacking: BTreeMap<u64, BatchSet>,
    reads: u32,
    steps: u64,
    have_reads_ended: bool,
}

impl ModelMember {
    fn new(index: u64) -> Self {
        // After a report's names, zeros stand for an empty rest.
        let names = PollLeader { attempt: AttemptId(1), node: NodeId(index) };
        let bytes = [postcard::to_stdvec(&names).unwrap(), vec![0; 1024]].concat();
        let report = Report {
            term: 1,
            member: index,
            space: Some(ShardSpace { scratch_bytes: u64::MAX, memory_bytes: 0 }),
            threads: 1,
            throughput: RelativeThroughput::AVERAGE,
            wants_reads: 4,
            keeps_all: true,
            ..postcard::from_bytes(&bytes).unwrap()
        };
        Self {
            report,
            is_report_due: true,
            steps_per_batch: FASTEST_STEPS + index % (FASTEST_STEPS + 1),
            steps_into_batch: 0,
            received_share: None,
            assigned: VecDeque::new(),
            kept: Vec::new(),
            routed_ownerships: BTreeSet::new(),
        }
    }
}

impl ModelGang {
    fn new() -> Self {
        let (now, timeouts) = (Instant::now(), Timeouts::new(32 * STEP));
        let sizes =
            vec![ShardSize { elements: 1000, need_bytes: 1, unfiltered_need_bytes: 1 }; SHARDS];
        let leader = Leader::new(now, NodeId(0), 1, timeouts, 0, sizes, Suspects::default());
        let members = (0..MEMBERS).map(ModelMember::new).collect();
        let lacking = BTreeMap::new();
        let mut gang =
            Self { leader, now, members, lacking, reads: 0, steps: 0, have_reads_ended: false };
        gang.announce_members();
        gang
    }

    fn announce_members(&mut self) {
        let peer = |member: &ModelMember| Peer {
            id: member.report.node,
            address: "10.0.100.100:40000".into(),
        };
        self.leader.on_gang(self.now, &self.members.iter().map(peer).collect::<Vec<_>>());
    }

    fn report(&mut self, position: usize) {
        let member = &mut self.members[position];
        member.report.reading = member.assigned.iter().copied().collect();
        member.report.costs.bytes_read = member.kept.len() as u64;
        if let Some(share) = member.received_share {
            let owned = self.leader.ownerships.owned_elements(member.report.node) as f64;
            let read = f64::from(self.reads.min(BATCHES)) / f64::from(BATCHES);
            member.report.held_elements = (owned * read * share) as u64;
        }
        let report = Report { inventory: member.report.inventory.take(), ..member.report.clone() };
        let response = self.leader.on_report(self.now, report).unwrap();
        member.is_report_due = response.routes.is_some() || response.owned.is_some();
        member.assigned.extend(response.reads.iter().map(|read| read.batch));
        if let Some(routes) = response.routes {
            member.report.routes_version = routes.version;
            let numbers: BTreeSet<_> =
                routes.ownerships.iter().map(|ownership| ownership.number).collect();
            for number in numbers.difference(&member.routed_ownerships) {
                let lacking =
                    self.lacking.get_mut(number).expect("it is routed before it is adopted");
                member.kept.iter().for_each(|&batch| lacking.remove(batch));
            }
            member.routed_ownerships = numbers;
        }
        if let Some(owned) = response.owned {
            let missing = owned.ownerships.iter().filter_map(|ownership| {
                let batches =
                    self.lacking.entry(ownership.number).or_insert_with(|| (0..BATCHES).collect());
                (!batches.is_empty()).then(|| MissingBatches {
                    shards: ownership.shards.clone(),
                    batches: batches.clone(),
                    first_rounds: BTreeMap::new(),
                })
            });
            let (missing, holds) = (missing.collect(), owned.ownerships);
            member.report.inventory = Some(Inventory { holds, missing, ..Inventory::default() });
            member.report.inventory_round = owned.version;
        }
    }

    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);
        assert!(self.steps < 2_000, "the reads do not end");
        for member in &mut self.members {
            member.is_report_due |= self.steps.is_multiple_of(5);
            member.steps_into_batch += u64::from(!member.assigned.is_empty());
            if member.steps_into_batch == member.steps_per_batch {
                let batch = member.assigned.pop_front().unwrap();
                for number in &member.routed_ownerships {
                    self.lacking.get_mut(number).unwrap().remove(batch);
                }
                member.kept.push(batch);
                (member.steps_into_batch, member.is_report_due) = (0, true);
                self.reads += 1;
            }
        }
        self.leader.on_tick(self.now);
        for action in std::mem::take(&mut self.leader.actions) {
            self.have_reads_ended |= action == LeaderAction::ReadsEnded;
            self.members.iter_mut().for_each(|member| member.is_report_due = true);
        }
        for position in 0..self.members.len() {
            if self.members[position].is_report_due {
                self.report(position);
            }
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            self.step();
        }
    }
}

#[test]
fn unequal_readers_end_within_one_slow_batch_of_the_ideal() {
    let mut gang = ModelGang::new();
    gang.run_until(|gang| gang.reads == BATCHES);
    let rate: f64 = gang.members.iter().map(|member| 1.0 / member.steps_per_batch as f64).sum();
    let (steps, ideal) = (gang.steps, (f64::from(BATCHES) / rate) as u64);
    assert!(steps <= ideal + 2 * FASTEST_STEPS, "{steps} steps, and ideally {ideal}");
    gang.run_until(|gang| gang.have_reads_ended);
    assert_eq!(gang.reads, BATCHES);
}

/// A member that asked late seemed to have a backlog, and in a short job read nothing (journal 1801).
#[test]
fn every_member_gets_batches_the_first_time_that_it_asks() {
    let mut gang = ModelGang::new();
    gang.run_until(|gang| gang.members.iter().any(|member| !member.assigned.is_empty()));
    gang.step();
    let idle = gang.members.iter().filter(|member| member.assigned.is_empty()).count();
    assert_eq!(idle, 0, "members got no batch");
}

#[test]
fn most_batches_of_one_job_go_to_the_members_whose_caches_hold_them() {
    let mut gang = ModelGang::new();
    let home = |batch: u32| NodeId((u64::from(batch).wrapping_mul(0x9e37_79b9) >> 8) % MEMBERS);
    gang.leader.batch_homes = (0..BATCHES).map(home).collect();
    gang.run_until(|gang| gang.have_reads_ended);
    let at_home = |member: &ModelMember| {
        member.kept.iter().filter(|&&batch| home(batch) == member.report.node).count() as u32
    };
    let own_hits: u32 = gang.members.iter().map(at_home).sum();
    assert!(gang.reads == BATCHES && own_hits > BATCHES / 2, "{own_hits} of {}", gang.reads);
}

/// The leader hears of each loss late, so it gives shards to members that are dead already.
#[test]
fn a_quarter_lost_over_two_seconds_costs_just_what_it_had_read() {
    for reads_before in [BATCHES / 10, BATCHES / 2, BATCHES * 19 / 20] {
        let (mut gang, mut lost_reads) = (ModelGang::new(), 0);
        gang.run_until(|gang| gang.reads >= reads_before);
        for _ in 0..15 {
            gang.announce_members();
            let lost = gang.members.split_off(gang.members.len() - 10);
            lost_reads += lost.iter().map(|member| member.kept.len() as u32).sum::<u32>();
            gang.step();
        }
        gang.announce_members();
        gang.run_until(|gang| gang.have_reads_ended);
        assert_eq!(gang.reads, BATCHES + lost_reads);
    }
}

#[test]
fn a_stalled_readers_batches_are_repeated_side_by_side_after_one_batchs_time() {
    let steps = |stalls: bool| {
        let mut gang = ModelGang::new();
        gang.run_until(|gang| gang.reads >= BATCHES / 2);
        if stalls {
            gang.members[1].steps_per_batch = u64::MAX;
        }
        gang.run_until(|gang| gang.have_reads_ended);
        assert!(gang.reads <= BATCHES + BATCHES / 200, "{} reads", gang.reads);
        gang.steps
    };
    let (stalled, quiet) = (steps(true), steps(false));
    assert!(stalled <= quiet + 3 * FASTEST_STEPS, "{stalled} steps, and {quiet} without the stall");
}

#[test]
fn readers_with_slow_links_do_not_hold_the_last_batches() {
    for slow_steps in [5 * FASTEST_STEPS, 12 * FASTEST_STEPS, 60 * FASTEST_STEPS] {
        let mut gang = ModelGang::new();
        for member in gang.members.iter_mut().step_by(4) {
            (member.steps_per_batch, member.report.waiting_for) = (slow_steps, Some(Wait::Store));
            member.report.wants_reads = 2;
        }
        gang.run_until(|gang| gang.have_reads_ended);
        let rate: f64 = gang.members.iter().map(|member| 1.0 / member.steps_per_batch as f64).sum();
        let (steps, ideal) = (gang.steps, (f64::from(BATCHES) / rate) as u64);
        // A last batch and its repeat may each fall to the slowest of the others, and reports take time.
        assert!(steps <= ideal + 5 * FASTEST_STEPS, "{steps} steps, and ideally {ideal}");
        assert!(gang.reads <= BATCHES + BATCHES / 50, "{} reads", gang.reads);
    }
}

#[test]
fn a_slow_reader_gets_the_last_batches_if_no_other_takes_them() {
    let mut gang = ModelGang::new();
    gang.members[1].steps_per_batch = 8 * FASTEST_STEPS;
    gang.run_until(|gang| gang.leader.queue.len() < 600 && gang.reads > 0);
    gang.members.iter_mut().for_each(|member| member.report.wants_reads = 0);
    gang.members[1].report.wants_reads = 4;
    let last: BatchSet = gang.leader.queue.front().iter().copied().take(1).collect();
    gang.leader.queue.retain(&last);
    gang.run_until(|gang| gang.members[1].assigned.iter().any(|&batch| last.contains(batch)));
}

#[test]
fn an_owner_that_is_left_behind_loses_its_shards_to_fast_readers() {
    let mut gang = ModelGang::new();
    gang.members.iter_mut().for_each(|member| member.received_share = Some(1.0));
    let (very_slow, slow, briefly_slow) = (1, 2, 3);
    gang.members[slow].received_share = Some(0.6);
    gang.run_until(|gang| gang.reads >= BATCHES / 3);
    let owned = |gang: &ModelGang, at| gang.leader.ownerships.owned_elements(NodeId(at as u64));
    let before: Vec<_> = (0..gang.members.len()).map(|at| owned(&gang, at)).collect();

    gang.members[very_slow].received_share = Some(0.3);
    gang.members[briefly_slow].received_share = Some(0.3);
    (0..64).for_each(|_| gang.step());
    gang.members[briefly_slow].received_share = Some(1.0);
    gang.run_until(|gang| gang.reads >= BATCHES * 9 / 10);

    assert_eq!(owned(&gang, very_slow), 0);
    for (at, member) in gang.members.iter().enumerate().filter(|&(at, _)| at != very_slow) {
        let is_fast = member.steps_per_batch < FASTEST_STEPS * 3 / 2;
        assert!(owned(&gang, at) == before[at] || is_fast && owned(&gang, at) > before[at], "{at}");
    }
}

#[test]
fn owners_that_are_behind_read_if_the_only_other_one_has_a_backlog() {
    let mut gang = ModelGang::new();
    gang.run_until(|gang| gang.reads > 0);
    let mut is_reading_left_to_the_first = |has_backlog| {
        for member in gang.leader.members.all_mut() {
            let is_first = member.peer.id == NodeId(0);
            (member.pace.was_behind, member.has_backlog) = (!is_first, is_first && has_backlog);
        }
        super::summary::GangSummary::of(&gang.leader.members).has_punctual_reader
    };
    assert!(is_reading_left_to_the_first(false) && !is_reading_left_to_the_first(true));
}

/// Every member has room for one shard. Former owners stage those, of which the members know nothing.
#[test]
fn the_next_pass_gets_the_space_of_shards_that_former_owners_have_staged() {
    let mut gang = ModelGang::new();
    let step = |gang: &mut ModelGang| {
        for member in &mut gang.members {
            let inventory = &gang.leader.members.get(member.report.node).unwrap().inventory;
            let is_free = inventory.as_ref().is_none_or(|(_, last)| last.holds.is_empty());
            member.report.space =
                Some(ShardSpace { scratch_bytes: is_free.into(), memory_bytes: 0 });
        }
        gang.step();
    };
    while gang.reads == 0 {
        step(&mut gang);
    }
    let owned = gang.leader.ownerships.all().flat_map(|ownership| &ownership.shards);
    let receipts = owned.map(|&shard| Receipt { shard, ..Receipt::default() }).collect();
    gang.leader.take_receipts(receipts);
    assert_eq!(gang.leader.ownerships.owned_shards(), 0);
    (0..20).for_each(|_| step(&mut gang));
    assert!(gang.leader.ownerships.owned_shards() > 0, "the next pass does not begin");
}
