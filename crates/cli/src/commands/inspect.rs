//! `gridshift plan`, `describe` and `verify`: the commands that only read. Only `plan --cluster` needs a node.

mod update_plan;

use std::{
    fs, io,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::Result;
use clap::Args;
use gridshift_cluster::{
    Estimate, Wait, estimate,
    reports::{self, ClusterEstimate, DescribeOptions, DescribedVariable, PlanReport, Reporter},
};
use gridshift_plan::operator::{ExtraBytes, Irregularity};
use gridshift_storage::{Location, OsStores};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use self::update_plan::UpdatePlan;
use crate::{
    metadata_limit,
    options::{ClientArgs, NodeArgs, RequestArgs},
    output::{
        ExitState, Output, UsageError,
        units::{budget, count, size, table, time},
    },
};

#[derive(Args)]
pub struct PlanCommand {
    /// Zarr, Icechunk, Kerchunk, NetCDF or GRIB (a file, a folder or a quoted glob), or a synth:// URL
    source: Location,
    /// Plan for this many nodes. With this or a node option, spill and passes are worked out for
    /// those budgets, and budgets in which no plan fits are refused
    #[arg(long, value_name = "N")]
    nodes: Option<NonZeroUsize>,
    /// Also say what `run --update` would compute for the result at DEST, and why
    #[arg(long, value_name = "DEST")]
    update: Option<Location>,
    /// Also write the logical plan to this file, for `run --plan`
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Plan for this cluster's nodes, and say how long the request would take there, and which
    /// precomputed statistics it would use or make
    #[arg(long, value_name = "CLUSTER")]
    cluster: Option<Location>,
    #[command(flatten)]
    request: RequestArgs,
    #[command(flatten)]
    node: NodeArgs,
    #[command(flatten)]
    client: ClientArgs,
}

impl PlanCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        metadata_limit::within(&self.source.to_string(), output, self.plan(output)).await
    }

    async fn plan(self, output: Output) -> Result<ExitState> {
        let logical_plan = self.request.into_plan(&self.source)?;
        let nodes = self.nodes.map_or(1, usize::from);
        let options = self.node.resolve(nodes);
        let limited = self.nodes.is_some() || self.node != NodeArgs::default();
        let budgets = limited.then_some((nodes, &options));
        let report = if let Some(cluster) = &self.cluster {
            let client = self.client.connect_for_query(cluster).await?;
            client.estimate(&self.source, &logical_plan, budgets).await?
        } else {
            let estimate = estimate(&OsStores, &self.source, &logical_plan, budgets).await?;
            PlanReport::new(&logical_plan, estimate)
        };
        if let Some(path) = &self.save {
            save_plan(path, &logical_plan.to_json_lines())
                .map_err(|error| UsageError(format!("cannot write {}: {error}", path.display())))?;
        }
        let costs = costs(&report.estimate, report.on_cluster);
        let (mut text, mut update) = (format!("{}\n{costs}", report.explain), None);
        if let Some(dest) = &self.update {
            let planned = Box::pin(UpdatePlan::of(&self.source, &logical_plan, dest)).await?;
            text = format!("{text}\n{}", update.insert(planned).describe());
        }
        output.answer(&PlanOutput { report, update }, text);
        Ok(ExitState::Done)
    }
}

/// A saved plan of any version.
#[derive(Deserialize)]
struct AnyPlan {
    #[serde(rename = "operators")]
    _operators: Vec<IgnoredAny>,
}

/// Replaces only an earlier plan, so that a mistaken name costs no data.
fn save_plan(path: &Path, json: &str) -> io::Result<()> {
    if path.is_file() && path.metadata()?.len() > 0 {
        let file = io::BufReader::new(fs::File::open(path)?);
        if serde_json::from_reader::<_, AnyPlan>(file).is_err() {
            return Err(io::Error::other("it holds something other than a plan"));
        }
    }
    fs::write(path, json)
}

/// What `plan --json` prints.
#[derive(Serialize)]
struct PlanOutput {
    #[serde(flatten)]
    report: PlanReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    update: Option<UpdatePlan>,
}

fn describe_wait(wait: Wait) -> String {
    match (wait.wait_s, wait.queue_s) {
        (Some(0.0), _) => "only for a copy: the cluster has the result".into(),
        (Some(wait_s), Some(queue_s)) if wait.jobs_ahead > 0 => {
            let jobs = count(wait.jobs_ahead, "job");
            format!("about {}, of which {} for {jobs} ahead", time(wait_s), time(queue_s))
        }
        (Some(wait_s), _) => format!("about {}", time(wait_s)),
        (None, _) => "unknown until the cluster has finished a job".into(),
    }
}

fn costs(plan: &Estimate, on_cluster: Option<ClusterEstimate>) -> String {
    let within = |bytes, number, noun| format!("{} in {}", size(bytes), count(number, noun));
    let roughly = |bytes| format!("{}, as a rough guess", size(bytes));
    let (memory, nodes) = (budget(plan.least_memory_bytes), count(plan.nodes as u64, "node"));
    let mut rows = vec![
        ("read", within(plan.bytes_read, plan.input_chunks, "input chunk")),
        ("send", roughly(plan.bytes_sent)),
        ("spill", roughly(plan.bytes_spilled)),
        ("write", within(plan.bytes_written, plan.result_files, "file") + ", before compression"),
        ("memory", format!("at least {memory} a node, on {nodes}")),
    ];
    if let Some(ClusterEstimate { statistics, wait }) = on_cluster {
        let made = statistics.sub_shuffles_to_precompute;
        let served = format!(
            "{} from precomputed statistics, with no input read",
            count(statistics.sub_shuffles_from_statistics, "sub-shuffle")
        );
        rows.push(("statistics", format!("{served}; {made} will precompute them")));
        rows.push(("wait", describe_wait(wait)));
    }
    if let Some(copy) = &plan.series_copy {
        let (bytes, chunks) = (size(copy.bytes_read), &copy.chunks);
        let advice = format!(
            "about {bytes} from a copy in series: gridshift run SOURCE COPY --chunks {chunks}"
        );
        rows.push(("or read", advice));
    }
    if plan.passes > 1 {
        rows.push(("passes", format!("{}; larger budgets would read less", plan.passes)));
    }
    format!(
        "{}, {}, {}\n{}",
        count(plan.elements, "element"),
        count(plan.sub_shuffles, "sub-shuffle"),
        count(plan.tiles, "tile"),
        table(rows.into_iter().map(|(name, value)| [name.to_owned(), value]))
    )
}

#[derive(Args)]
pub struct DescribeCommand {
    /// Zarr, Icechunk, Kerchunk, NetCDF or GRIB (a file, a folder or a quoted glob), or a synth:// URL
    source: Location,
    /// Read no coordinates, and so show no dates
    #[arg(long)]
    no_dates: bool,
    /// Show dates, which is the default
    #[arg(long, hide = true, conflicts_with = "no_dates")]
    dates: bool,
    /// As for `run`
    #[arg(long, value_name = "error|padding", default_value_t)]
    extra_bytes: ExtraBytes,
    /// As for `run`
    #[arg(long, value_name = "error|allow", default_value_t)]
    time_overlaps: Irregularity,
}

impl DescribeCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        metadata_limit::within(&self.source, output, self.describe(output)).await
    }

    async fn describe(&self, output: Output) -> Result<ExitState> {
        let &Self { no_dates, extra_bytes, time_overlaps, .. } = self;
        let options = DescribeOptions { no_dates, extra_bytes, time_overlaps };
        let described = Reporter::unrestricted().describe(&self.source, options).await?;
        let rows = described.variables.iter().map(|(name, variable)| row_of(name, variable));
        let ranges = (described.dates.iter())
            .map(|(dim, dates)| format!("{dim}: {} to {}", dates.first, dates.last));
        let reasons =
            described.left_out.iter().map(|(name, why)| format!("{name} cannot be used: {why}"));
        let warnings = described.warnings.iter().map(|warning| format!("warning: {warning}"));
        let head = [self.source.to_string(), table(rows)];
        let lines: Vec<_> = head.into_iter().chain(ranges).chain(reasons).chain(warnings).collect();
        output.answer(&described, lines.join("\n"));
        Ok(ExitState::Done)
    }
}

fn row_of(name: &str, variable: &DescribedVariable) -> [String; 6] {
    let DescribedVariable { dims, shape, dtype, units, chunks, bytes, .. } = variable;
    let axes: Vec<_> = dims.iter().zip(shape).map(|(dim, len)| format!("{dim}: {len}")).collect();
    [
        name.into(),
        dtype.clone(),
        format!("({})", axes.join(", ")),
        units.clone().unwrap_or_default(),
        format!("chunks {chunks:?}"),
        size(*bytes).to_string(),
    ]
}

#[derive(Args)]
pub struct VerifyCommand {
    /// A result, complete or not
    dest: Location,
    /// Check only the metadata, and that every chunk is there with its length; read no chunk
    #[arg(long)]
    quick: bool,
}

impl VerifyCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let dest = crate::commands::results::destination(&self.dest)?;
        let report = reports::verify(&dest, self.quick).await?;
        output.answer(&report, &report);
        Ok(if report.is_complete() { ExitState::Done } else { ExitState::Failed })
    }
}
