//! Runs a range of seeds, or replays one.

use std::{ops::Range, process::ExitCode};

use clap::{Parser, ValueEnum};
use gridshift_sim::{EventPattern, Scenario, run, sweep};

/// Simulates whole clusters under faults, and checks every promise.
#[derive(Parser)]
struct Options {
    /// FIRST..END, or one seed, whose scenario and log are then printed.
    #[arg(value_parser = seeds)]
    seeds: Range<u64>,
    /// Count the runs that have an event with this text in its debug form, such as `term: 2`.
    #[arg(long)]
    count: Vec<String>,
    /// Draw one kind of scenario instead of the usual ones.
    #[arg(long)]
    draw: Option<Draw>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Draw {
    /// Users who read one source.
    SharedSource,
    /// Users whose inputs lie in stores of limited bandwidth.
    SharedStores,
    /// Users who read one source, whose statistics are precomputed.
    Precomputing,
    /// Requests with maps, chains and dependent stages.
    Formulas,
    /// Requests that group by keys, with windows and anomalies.
    Climatologies,
    /// Requests that select with gaps.
    Gaps,
    /// Requests that relabel and concatenate
    Concatenations,
    /// Requests with rolling windows, whose tiles overlap.
    Windows,
    /// Requests that reduce blocks along several axes.
    Blocks,
    /// Requests that split an axis, as `unstack` does.
    Splits,
    /// Requests with windows along several axes, or that fill gaps.
    Neighbourhoods,
    /// Requests that apply sparse weights, some of which are stored with the job.
    Weights,
    /// Losses of owners whose blocks the readers have kept.
    LostOwners,
    /// Nodes that join, and nodes that are replaced in a group or one after the other.
    Churn,
    /// One fault that never ends, of a node or a store.
    LastingFault,
    /// Many short faults, with slow links, hung disks and silent sources.
    ManyFaults,
}

fn seeds(text: &str) -> Result<Range<u64>, std::num::ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed| seed..seed + 1),
    }
}

fn main() -> ExitCode {
    let Options { seeds, count, draw } = Options::parse();
    let draw = match draw {
        None => Scenario::draw,
        Some(Draw::SharedSource) => Scenario::draw_with_shared_source,
        Some(Draw::SharedStores) => Scenario::draw_on_shared_stores,
        Some(Draw::Precomputing) => Scenario::draw_with_precomputing,
        Some(Draw::Formulas) => Scenario::draw_with_formulas,
        Some(Draw::Climatologies) => Scenario::draw_with_climatologies,
        Some(Draw::LastingFault) => Scenario::draw_with_lasting_fault,
        Some(Draw::ManyFaults) => Scenario::draw_with_many_faults,
        Some(Draw::Gaps) => Scenario::draw_with_gaps,
        Some(Draw::Concatenations) => Scenario::draw_with_concatenations,
        Some(Draw::Weights) => Scenario::draw_with_weights,
        Some(Draw::Windows) => Scenario::draw_with_windows,
        Some(Draw::Blocks) => Scenario::draw_with_blocks,
        Some(Draw::Splits) => Scenario::draw_with_splits,
        Some(Draw::Neighbourhoods) => Scenario::draw_with_neighbourhoods,
        Some(Draw::Churn) => Scenario::draw_with_churn,
        Some(Draw::LostOwners) => Scenario::draw_with_lost_owners,
    };
    if seeds.end == seeds.start + 1 {
        let scenario = draw(seeds.start);
        println!("{scenario:?}\n{}", run(&scenario).log);
    }
    let containing = |text: String| {
        EventPattern::new(text.clone(), move |event| format!("{event:?}").contains(&text))
    };
    let patterns: Vec<_> = count.into_iter().map(containing).collect();
    let sweep = sweep(seeds.clone(), draw, &patterns);
    sweep.coverage.iter().for_each(|(words, runs)| println!("{runs:7} runs: {words}"));
    println!("{} of {} seeds broke a promise", sweep.violations.len(), seeds.count());
    if sweep.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
