//! Runs a range of seeds, or replays one. With `dest`, sweeps the operations that change DEST.

use std::{ops::Range, process::ExitCode};

use clap::{Args, Parser, Subcommand, ValueEnum};
use gridshift_sim::{Case, Cost, DestSweep, EventPattern, Extent, Scenario, Subject, run, sweep};

/// Simulates whole clusters under faults, and checks every promise.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Options {
    #[command(subcommand)]
    other: Option<Other>,
    /// FIRST..END, or one seed, whose scenario and log are then printed.
    #[arg(value_parser = seeds, required = true)]
    seeds: Option<Range<u64>>,
    /// Count the runs that have an event with this text in its debug form, such as `term: 2`.
    #[arg(long)]
    count: Vec<String>,
    /// Draw one kind of scenario instead of the usual ones.
    #[arg(long)]
    draw: Option<Draw>,
}

#[derive(Subcommand)]
enum Other {
    /// Kills, delays and repeats every request of every operation that changes DEST.
    Dest(DestOptions),
}

#[derive(Args)]
struct DestOptions {
    /// Sweep only what has all of these words in its OPERATION/LAYOUT/BUCKET, such as `update s3`.
    words: Vec<String>,
    /// Only print what each operation costs without a fault.
    #[arg(long)]
    costs: bool,
    /// Also let the command that follows each fault meet each fault.
    #[arg(long)]
    pairs: bool,
    /// Run only one case in N.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    one_in: u64,
    /// Run one case, and print its commands and requests.
    #[arg(long, value_name = "CASE", exclusive = true)]
    replay: Option<Case>,
}

impl DestOptions {
    /// Returns whether every promise was kept.
    fn execute(self) -> bool {
        if let Some(case) = self.replay {
            let (log, violation) = case.replay();
            println!("{log}");
            return violation.inspect(|violation| println!("{violation}")).is_none();
        }
        let is_chosen = |subject: &Subject| {
            self.words.iter().all(|word| subject.to_string().split('/').any(|own| own == word))
        };
        let (mut subjects, mut cases, mut failures) = (0, 0, 0);
        println!("{:40} requests writes round-trips    cases forced  known broken", "");
        for subject in Subject::all().filter(is_chosen) {
            let Cost { requests, writes, round_trips } = subject.cost();
            let extent =
                Extent { one_in: self.one_in, has_pairs: self.pairs, delays_every_write: false };
            let sweep = if self.costs { DestSweep::default() } else { subject.sweep(extent) };
            let (run, forced, broken) = (sweep.cases, sweep.forced, sweep.failures.len());
            println!(
                "{subject:40} {requests:8} {writes:6} {round_trips:11} {run:8} {forced:6} {:6} {broken:6}",
                sweep.known
            );
            (subjects, cases, failures) = (subjects + 1, cases + run, failures + broken);
        }
        println!("{failures} of {cases} cases of {subjects} subjects broke a promise");
        failures == 0 && subjects > 0
    }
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
    /// Inputs that are read in stripes.
    Stripes,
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
    let Options { other, seeds, count, draw } = Options::parse();
    if let Some(Other::Dest(options)) = other {
        return if options.execute() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let seeds = seeds.expect("they are required");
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
        Some(Draw::Stripes) => Scenario::draw_with_stripes,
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
