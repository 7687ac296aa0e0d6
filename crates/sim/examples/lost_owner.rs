//! Measures what one lost node of 16 costs where the store is the limit (journal 102).
//!
//! `cargo run -p gridshift-sim --example lost_owner -- 10` runs each case with 10 seeds. It prints the
//! median time without a fault, and then the median and the worst of each ratio to that run. Further
//! arguments select the jobs whose names contain a text, and give each node only so many spare bytes.

use std::time::Duration;

use gridshift_reduce::Reduction;
use gridshift_sim::{
    Fault, FaultKind, FaultTarget, RunReport, Scenario, SharedStore, Workload, run,
};
use rayon::prelude::*;

/// How long the store takes to serve the input.
const READ_TIME: Duration = Duration::from_secs(20);

fn jobs() -> Vec<(&'static str, Workload)> {
    let store = SharedStore { chunk_time: READ_TIME / 8760, ..SharedStore::ARCHIVE };
    let p90 = Workload { store: Some(store), reuse: false, ..Workload::yearly_p90(1) };
    let with = |reduce| Workload { reduce, ..p90.clone() };
    let mean = vec![Reduction::of("mean")];
    vec![
        ("p90", p90.clone()),
        ("median", with(Some(Reduction::of("median")))),
        ("mean", with(Some(Reduction::of("mean")))),
        ("p90, mean", Workload { more_reductions: mean, ..p90.clone() }),
        ("rechunk", with(None)),
    ]
}

fn losses() -> Vec<(&'static str, Vec<Fault>)> {
    use FaultKind::{Destroy, Kill};
    use FaultTarget::{GangLeader, Member};
    let at = |share, target, kind| Fault::after_reading_for(READ_TIME.mul_f64(share), target, kind);
    vec![
        ("killed halfway", vec![at(0.5, Member, Kill)]),
        ("killed at 85%", vec![at(0.85, Member, Kill)]),
        ("leader killed", vec![at(0.5, GangLeader, Kill)]),
        ("destroyed", vec![at(0.5, Member, Destroy)]),
        ("two killed", vec![at(0.4, Member, Kill), at(0.7, Member, Kill)]),
    ]
}

fn main() {
    let seeds: u64 = std::env::args().nth(1).map_or(10, |text| text.parse().expect("a count"));
    let filter = std::env::args().nth(2).unwrap_or_default();
    let spare_bytes = std::env::args().nth(3).map(|text| text.parse().expect("a number of bytes"));
    for (job, workload) in jobs().into_iter().filter(|(job, _)| job.contains(&filter)) {
        let ample = Scenario::in_short_batches(workload);
        let scenario = spare_bytes.map_or(ample.clone(), |bytes| ample.with_spare_memory(bytes));
        let runs = |faults: &[Fault]| -> Vec<RunReport> {
            let faulty =
                |seed| run(&Scenario { seed, faults: faults.to_vec(), ..scenario.clone() });
            (0..seeds).into_par_iter().map(faulty).collect()
        };
        let (healthy_s, _) = median_and_worst(&runs(&[]), |report| report.waits_s()[0]);
        println!("{job:10}{:16}{healthy_s:.2} s", "no fault");
        for (loss, faults) in losses() {
            let reports = runs(&faults);
            let (time, longest) = median_and_worst(&reports, |run| run.waits_s()[0] / healthy_s);
            let (read, most) = median_and_worst(&reports, |run| run.reads as f64 / 8760.0);
            let broken = reports.iter().filter(|report| report.violation.is_some()).count();
            println!(
                "{job:10}{loss:16}time {time:.2} ({longest:.2})  read {read:.2} ({most:.2})  \
                 broken in {broken}"
            );
        }
    }
}

fn median_and_worst(reports: &[RunReport], figure: impl Fn(&RunReport) -> f64) -> (f64, f64) {
    let mut figures: Vec<_> = reports.iter().map(figure).collect();
    figures.sort_by(f64::total_cmp);
    (figures[figures.len() / 2], figures[figures.len() - 1])
}
