//! Measures waits in simulated time, to compare two builds of the scheduler (journals 083 and 085).
//!
//! `cargo run -p gridshift-sim --example waits -- pair` times the main job beside a 30-year job.
//! `day` gives the percentiles of a day's traffic in which a node is killed. Every answer is checked.

use std::time::Duration;

use clap::{Parser, ValueEnum};
use gridshift_reduce::Reduction;
use gridshift_sim::{
    CacheSetup, Fault, FaultKind, FaultPhase, FaultTarget, InputStore, RunReport, Scenario,
    SharedStore, Trigger, Workload, run,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use rayon::prelude::*;

/// The requests of a day, the variables that they are spread over, and the share that are long.
const REQUESTS: usize = 40;
const VARIABLES: usize = 16;
const LONG_SHARE: f64 = 0.08;

#[derive(Clone, Copy, ValueEnum)]
enum Experiment {
    Pair,
    Day,
}

#[derive(Parser)]
struct Options {
    experiment: Experiment,
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    #[arg(long, default_value_t = 16)]
    nodes: usize,
    /// The input's rows and columns.
    #[arg(long, default_value_t = 24)]
    grid: u64,
    /// Read files that cost no time, on slow cores, so that the cores are the limit.
    #[arg(long)]
    core_bound: bool,
    /// The store's latency.
    #[arg(long, default_value_t = 5)]
    latency_ms: u64,
    /// The time in which the store serves two years.
    #[arg(long, default_value_t = 6.0)]
    read_s: f64,
    /// How many years the local caches hold together.
    #[arg(long, default_value_t = 0)]
    cache_years: u64,
}

impl Options {
    fn years(&self, years: u64) -> Workload {
        let store = SharedStore {
            latency: Duration::from_millis(self.latency_ms),
            chunk_time: Duration::from_secs_f64(self.read_s / 17_544.0),
            ..SharedStore::ARCHIVE
        };
        let (grid, side) = ((self.grid, self.grid), self.grid / 6);
        Workload { grid, tile: (side, side), store: Some(store), ..Workload::yearly_p90(years) }
    }

    fn scenario(&self, seed: u64, jobs: Vec<(f64, Workload)>) -> Scenario {
        let mut scenario = Scenario { nodes: self.nodes, ..Scenario::of_jobs(seed, jobs) };
        if self.core_bound {
            (scenario.input_store, scenario.work_ms) = (InputStore::Files, 60);
        }
        if self.cache_years > 0 {
            let bytes = self.cache_years * 8784 * 4096 / self.nodes as u64;
            scenario.local_cache = Some(CacheSetup { bytes, decays: false });
        }
        scenario
    }

    fn alone_s(&self, seed: u64) -> f64 {
        wait_s(&checked(&self.scenario(seed, vec![(3.0, self.years(2))])), 0)
    }

    /// The main job alone, and beside each kind of 30-year job.
    fn pair(&self, seed: u64) -> String {
        let (short, long, alone_s) = (self.years(2), self.years(30), self.alone_s(seed));
        let cases = [
            ("by year", long.clone(), short.clone()),
            ("whole", Workload { by: None, ..long.clone() }, short.clone()),
            ("within", long, Workload { input_of: Some(0), ..short }),
        ];
        let cases = cases.map(|(name, long, short)| {
            let jobs = vec![(3.0, long), (3.0 + alone_s / 4.0, short)];
            let after = Duration::from_secs_f64(5.0 * alone_s);
            let report = checked(&self.scenario(seed, jobs).cancelling(0, after));
            let busy = report.busy_share(0, &report.waits(1)[0]);
            format!("{name} {:.2} (busy {busy:.3})", wait_s(&report, 1) / alone_s)
        });
        format!("alone {alone_s:.2} s; {}", cases.join(", "))
    }

    /// Requests arrive at random, and would keep the store 70% busy if nothing were shared.
    fn day(&self, seed: u64) -> String {
        let (rng, alone_s) = (&mut Xoshiro256PlusPlus::seed_from_u64(seed), self.alone_s(seed));
        let variables: Vec<_> = (0..VARIABLES).collect();
        let statistics = ["quantile:0.9", "quantile:0.95", "quantile:0.1", "mean", "median"];
        let (mut jobs, mut start_s) = (Vec::new(), 3.0);
        for _ in 0..REQUESTS {
            start_s -= rng.random::<f64>().ln() * alone_s * (1.0 + 3.0 * LONG_SHARE) / 0.7;
            let zipf = |&rank: &usize| 1.0 / (rank + 1) as f64;
            let input_of = variables.choose_weighted(rng, zipf).ok().copied();
            let reduce = statistics.choose(rng).map(|name| Reduction::of(name));
            let years = if rng.random_bool(LONG_SHARE) { 8 } else { 2 };
            jobs.push((start_s, Workload { input_of, reduce, ..self.years(years) }));
        }
        let delay = Duration::from_secs_f64(rng.random_range(0.0..start_s));
        let kill = Fault {
            trigger: Trigger { phase: FaultPhase::Reading, skip: 0, delay },
            target: if seed.is_multiple_of(2) {
                FaultTarget::Coordinator
            } else {
                FaultTarget::Member
            },
            kind: FaultKind::Kill,
            duration: Duration::from_secs(20),
        };
        let scenario = Scenario { faults: vec![kill], ..self.scenario(seed, jobs) };
        let (report, hours) = (checked(&scenario), self.years(2).hours);
        let short = (0..REQUESTS).filter(|&index| scenario.workloads[index].hours == hours);
        let mut waits: Vec<_> = short.map(|index| wait_s(&report, index) / alone_s).collect();
        waits.sort_by(f64::total_cmp);
        let [p50, p95] = [50, 95].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        let mean = waits.iter().sum::<f64>() / waits.len() as f64;
        format!("alone {alone_s:.2} s; p50 {p50:.2}, p95 {p95:.2}, mean {mean:.3}")
    }
}

fn checked(scenario: &Scenario) -> RunReport {
    let report = run(scenario);
    assert_eq!(report.violation, None);
    report
}

fn wait_s(report: &RunReport, workload: usize) -> f64 {
    let wait = &report.waits(workload)[0];
    wait.end.as_secs_f64() - wait.start.as_secs_f64()
}

fn main() {
    let options = Options::parse();
    let measure = |seed| match options.experiment {
        Experiment::Pair => options.pair(seed),
        Experiment::Day => options.day(seed),
    };
    let lines: Vec<_> = (0..options.seeds).into_par_iter().map(measure).collect();
    for (seed, line) in lines.iter().enumerate() {
        println!("seed {seed}: {line}");
    }
}
