//! Measures, in simulated time, what each way of sharing input gives on a saturated store (journal 088).
//!
//! Waits are multiples of a cold request's time alone. Every answer is checked.

use std::time::Duration;

use gridshift_grid::Period;
use gridshift_reduce::Reduction;
use gridshift_sim::{CacheSetup, InputStore, Precomputing, Scenario, UserScript, Workload, run};
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;

const SEEDS: u64 = 12;
/// January and February, which stand for two years.
const HOURS: u64 = 24 * (31 + 28);
const SOURCE_BYTES: u64 = HOURS * 24 * 36 * 4;
const SOURCES: usize = 8;
const REQUESTS_PER_DAY: usize = 40;
/// The share of the day for which the store would be busy if nothing were shared.
const LOAD: f64 = 0.7;
/// The likeliest is first.
const STATISTICS: [&str; 6] =
    ["quantile:0.9", "mean", "quantile:0.95", "quantile:0.99", "median", "quantile:0.1"];

/// When each user asks, in seconds, and for what.
type Traffic = Vec<(f64, Workload)>;

fn request(source: usize, reduction: &str) -> Workload {
    let plain = Workload::of(Some(Reduction::of(reduction)));
    Workload { hours: HOURS, by: Some(Period::Month), input_of: Some(source), reuse: true, ..plain }
}

fn six_quantiles(_: u64, alone_s: f64) -> Traffic {
    let levels = [0.9, 0.1, 0.5, 0.99, 0.25, 0.75].into_iter().zip(0..);
    let ask = |(level, turn)| {
        (f64::from(turn) * alone_s / 10.0, request(0, &format!("quantile:{level}")))
    };
    levels.map(ask).collect()
}

/// An index below `len`, from a Zipf distribution with exponent 1.
fn zipf(rng: &mut impl Rng, len: usize) -> usize {
    let weights = || (1..=len).map(|rank| 1.0 / rank as f64);
    let mut left = rng.random::<f64>() * weights().sum::<f64>();
    let is_drawn = |weight| {
        left -= weight;
        left < 0.0
    };
    weights().position(is_drawn).unwrap_or(0)
}

/// Requests in bursts of two on average, for popular and unpopular sources, statistics and regions.
fn day(seed: u64, alone_s: f64) -> Traffic {
    let (rng, mut at_s) = (&mut Xoshiro256PlusPlus::seed_from_u64(seed), 0.0);
    let ask = |_| {
        at_s = if rng.random() {
            rng.random::<f64>() * REQUESTS_PER_DAY as f64 * alone_s / LOAD
        } else {
            at_s + rng.random::<f64>() * alone_s / 2.0
        };
        let rows = [None, Some(0..12), Some(3..9), Some(8..24)][zipf(rng, 4)].clone();
        let statistic = STATISTICS[zipf(rng, STATISTICS.len())];
        (at_s, Workload { rows, ..request(zipf(rng, SOURCES), statistic) })
    };
    (0..REQUESTS_PER_DAY).map(ask).collect()
}

/// The p95 of the waits in seconds, and how many requests' worth of input was read.
fn measure(seed: u64, traffic: Traffic, setting: Setting) -> (f64, f64) {
    let (starts_s, workloads): (Vec<_>, Vec<_>) = traffic.into_iter().unzip();
    let script = |(workload, start_s): (usize, f64)| UserScript {
        start: Duration::from_secs_f64(3.0 + start_s),
        workload,
        interruption: None,
    };
    let users = starts_s.into_iter().enumerate().map(script).collect();
    let (input_store, one) =
        (InputStore::SaturatedObjects, Scenario::fault_free(seed, request(0, "mean")));
    let report = run(&setting(
        Scenario { workloads, users, input_store, ..one }.with_spare_memory(48 << 20),
    ));
    assert_eq!(report.violation, None, "seed {seed}");
    let mut waits_s = report.waits_s();
    waits_s.sort_by(f64::total_cmp);
    (waits_s[(waits_s.len() * 95).div_ceil(100) - 1], report.reads as f64 / HOURS as f64)
}

/// The median and the range.
fn spread(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    format!("{:.2} ({:.2} to {:.2})", values[values.len() / 2], values[0], values[values.len() - 1])
}

/// Local caches that together hold a quarter of the sources, with room for their overheads.
fn with_local_cache(scenario: Scenario) -> Scenario {
    let bytes = SOURCE_BYTES * SOURCES as u64 / 4 / scenario.nodes as u64;
    Scenario { local_cache: Some(CacheSetup { bytes: bytes * 3 / 2, decays: false }), ..scenario }
}

fn declared(scenario: Scenario) -> Scenario {
    Scenario { precomputing: Some(Precomputing::monthly()), ..scenario }
}

type Setting = fn(Scenario) -> Scenario;
type DrawTraffic = fn(u64, f64) -> Traffic;

fn main() {
    let settings: [(&str, Setting); _] = [
        ("nothing", |scenario| scenario),
        ("local cache", with_local_cache),
        ("declared", declared),
        ("both", |scenario| declared(with_local_cache(scenario))),
    ];
    let (alone_s, _) = measure(0, vec![(0.0, request(0, STATISTICS[0]))], settings[0].1);
    println!("| Traffic | Setting | p95 of the waits | Input read |\n|---|---|---|---|");
    let traffics: [(&str, DrawTraffic); _] = [("six quantiles", six_quantiles), ("day", day)];
    for (traffic_name, traffic) in traffics {
        for (setting_name, setting) in settings {
            let one = |seed| measure(seed, traffic(seed, alone_s), setting);
            let (waits_s, reads): (Vec<_>, Vec<_>) = (0..SEEDS).into_par_iter().map(one).unzip();
            let waits = spread(waits_s.iter().map(|wait_s| wait_s / alone_s).collect());
            println!("| {traffic_name} | {setting_name} | {waits} | {} |", spread(reads));
        }
    }
}
