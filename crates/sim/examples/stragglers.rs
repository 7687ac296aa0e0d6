//! Measures what a slow node costs, in simulated time and in reads (journal 080).
//!
//! `cargo run -p gridshift-sim --example stragglers -- 20` runs each case with 20 seeds, and prints
//! the median and the worst of each figure. A further argument selects the cases whose names contain it.

use std::time::Duration;

use gridshift_cluster::JobState::Committed;
use gridshift_events::Event::MemberExcluded;
use gridshift_grid::Period;
use gridshift_reduce::Reduction;
use gridshift_runtime::Capacity;
use gridshift_sim::{
    Fault, FaultKind, FaultPhase, FaultTarget, InputStore, RunReport, Scenario, SimEvent, Trigger,
    UserScript, Workload, pattern, run,
};
use rayon::prelude::*;

/// A fault on `target` that begins after so many `reads`.
fn fault(target: FaultTarget, kind: FaultKind, reads: u32, duration_s: u64) -> Fault {
    let trigger = Trigger { phase: FaultPhase::Reading, skip: reads, delay: Duration::ZERO };
    Fault { trigger, target, kind, duration: Duration::from_secs(duration_s) }
}

fn cases(workload: &Workload) -> Vec<(&'static str, Scenario)> {
    use FaultKind::{NoStore, Pause, Slow, SlowDisk, SlowLink};
    use FaultTarget::{Member, Third};
    let healthy = Scenario { work_ms: 80, ..Scenario::fault_free(0, workload.clone()) };
    let with = |faults: &[Fault]| Scenario { faults: faults.to_vec(), ..healthy.clone() };
    let slow = with(&[fault(Member, Slow, 0, 300)]);
    let mut halfway = slow.clone();
    let healthy_s = run(&healthy).times_s(&pattern!(SimEvent::UserTold(Committed)))[0];
    halfway.faults[0].trigger.delay = Duration::from_secs_f64(healthy_s * 0.4);
    let mut spell = halfway.clone();
    spell.faults[0].duration = Duration::from_secs(8);
    let mut hung = with(&[fault(Member, NoStore, 0, 300)]);
    hung.faults[0].trigger.phase = FaultPhase::Staging;
    let pauses = Scenario { sequential_faults: vec![fault(Member, Pause, 4, 3); 4], ..with(&[]) };
    let by_month = Workload { by: Some(Period::Month), hours: 4000, ..workload.clone() };
    let months = Scenario { workloads: vec![by_month], ..slow.clone() };
    let user = |index: u32| UserScript { start: Duration::from_secs(1) * index, ..slow.users[0] };
    let busy = Scenario { users: (1..=3).map(user).collect(), ..healthy.clone() };
    let large = Capacity { threads: 4, memory_bytes: 64 << 20, ..healthy.capacity };
    let saturated = Scenario { input_store: InputStore::SaturatedObjects, ..healthy.clone() };
    vec![
        ("no fault", healthy.clone()),
        ("no fault, 16 nodes", Scenario { nodes: 16, ..healthy.clone() }),
        ("no fault, unequal", Scenario { other_sizes: vec![large; 3], ..healthy.clone() }),
        ("no fault, 3 jobs", busy.clone()),
        ("no fault, slow store", saturated.with_spare_memory(4 << 20)),
        ("slow cores", slow.clone()),
        ("slow cores, 16 nodes", Scenario { nodes: 16, ..slow.clone() }),
        ("slow cores, halfway", halfway),
        ("slow cores, for 8 s", spell),
        ("slow cores, 2 nodes", with(&[fault(Third, Slow, 0, 300)])),
        ("slow cores, 6 months", months),
        ("slow cores, 3 jobs", Scenario { faults: slow.faults.clone(), ..busy }),
        ("slow link", Scenario { work_ms: 20, ..with(&[fault(Member, SlowLink, 0, 300)]) }),
        ("slow disk", Scenario { work_ms: 20, ..with(&[fault(Member, SlowDisk, 0, 300)]) }),
        ("hung writes", hung),
        ("4 pauses of 3 s", pauses),
    ]
}

fn median_and_worst(reports: &[RunReport], figure: impl Fn(&RunReport) -> f64) -> (f64, f64) {
    let mut figures: Vec<_> = reports.iter().map(figure).collect();
    figures.sort_by(f64::total_cmp);
    (figures[figures.len() / 2], figures[figures.len() - 1])
}

fn main() {
    let seeds: u64 = std::env::args().nth(1).map_or(20, |text| text.parse().expect("a count"));
    let filter = std::env::args().nth(2).unwrap_or_default();
    for (job, reduce) in [("rechunk", None), ("p90", Some(Reduction::quantile([0.9])))] {
        for (case, scenario) in cases(&Workload { hours: 8000, ..Workload::of(reduce) }) {
            if !case.contains(&filter) {
                continue;
            }
            let runs = (0..seeds).into_par_iter().map(|seed| Scenario { seed, ..scenario.clone() });
            let reports: Vec<_> = runs.map(|scenario| run(&scenario)).collect();
            let end_s = |report: &RunReport| {
                let commits = report.times_s(&pattern!(SimEvent::UserTold(Committed)));
                commits.last().map_or(f64::INFINITY, |end_s| end_s - 1.0)
            };
            let input = (scenario.workloads[0].hours * scenario.users.len() as u64) as f64;
            let (time_s, worst_s) = median_and_worst(&reports, end_s);
            let (read, most) = median_and_worst(&reports, |report| report.reads as f64 / input);
            let excluded = pattern!(SimEvent::Engine(MemberExcluded { .. }));
            let moved = reports.iter().filter(|report| report.has(&excluded)).count();
            let broken = reports.iter().filter(|report| report.violation.is_some()).count();
            println!(
                "{job:8}{case:22}{time_s:6.1} s ({worst_s:5.1})  read {read:.2} ({most:.2})  \
                 moved in {moved:2}  broken in {broken}"
            );
        }
    }
}
