//! `gridshift plan`, `describe` and `verify`: the commands that only read. Only `plan --cluster` needs a node.

mod update_plan;

use std::{
    collections::BTreeMap,
    fs, io,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::Result;
use clap::Args;
use gridshift_cluster::{ClusterEstimate, Estimate, NodeOptions, Wait, estimate};
use gridshift_formats::{Attributes, Catalog, CatalogQuery, open_catalog};
use gridshift_grid::{AxisChunks, Labels, Variable, index::product};
use gridshift_plan::{
    LogicalPlan, is_scalar,
    operator::{ExtraBytes, Irregularity},
};
use gridshift_storage::{Location, OsStores};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::{Map, Value, json};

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
        let (mut estimate, on_cluster) = if let Some(cluster) = &self.cluster {
            let client = self.client.connect_for_query(cluster).await?;
            let (estimate, on_cluster) =
                client.estimate(&self.source, &logical_plan, budgets).await?;
            (estimate, Some(on_cluster))
        } else {
            (estimate(&OsStores, &self.source, &logical_plan, budgets).await?, None)
        };
        estimate.least_memory_bytes =
            estimate.least_memory_bytes.max(NodeOptions::MIN_MEMORY_BYTES);
        if let Some(path) = &self.save {
            save_plan(path, &logical_plan.to_json_lines())
                .map_err(|error| UsageError(format!("cannot write {}: {error}", path.display())))?;
        }
        let explain = estimate.stages.to_string();
        let (mut text, mut update) = (format!("{explain}\n{}", costs(&estimate, on_cluster)), None);
        if let Some(dest) = &self.update {
            let planned = Box::pin(UpdatePlan::of(&self.source, &logical_plan, dest)).await?;
            text = format!("{text}\n{}", update.insert(planned).describe());
        }
        output.answer(&PlanOutput { estimate, on_cluster, update, explain, logical_plan }, text);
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
    estimate: Estimate,
    #[serde(flatten)]
    on_cluster: Option<ClusterEstimate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    update: Option<UpdatePlan>,
    /// The stages, as they are printed without `--json`.
    explain: String,
    logical_plan: LogicalPlan,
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
        let catalog = self.open(&[]).await?;
        let (mut variables, mut rows) = (Map::new(), Vec::new());
        for name in catalog.schema().variables_in_order() {
            let variable = &catalog.dataset().variables[name];
            let (described, row) = describe(name, variable, catalog.variable_attributes(name));
            variables.insert(name.clone(), described);
            rows.push(row);
        }
        let mut dates = Map::new();
        let labels = if self.no_dates { BTreeMap::new() } else { self.labels(&*catalog).await? };
        let mut ranges = Vec::new();
        for (dim, labels) in &labels {
            if let (Labels::Times(times), 1..) = (labels, labels.count()) {
                let (first, last) = (times.label(0), times.label(times.count() - 1));
                ranges.push(format!("{dim}: {first} to {last}"));
                let resolution_ns = times.resolution_nanos();
                let range = json!({ "first": first, "last": last, "resolution_ns": resolution_ns });
                dates.insert(dim.clone(), range);
            }
        }
        let left_out = &catalog.schema().left_out;
        let reasons = left_out.iter().map(|(name, why)| format!("{name} cannot be used: {why}"));
        let of_variable = |(name, _): (&String, _)| catalog.array(name).warnings().to_vec();
        let warnings: Vec<_> = catalog.schema().stored_variables().flat_map(of_variable).collect();
        let notes = reasons.chain(warnings.iter().map(|warning| format!("warning: {warning}")));
        let lines: Vec<_> =
            [self.source.to_string(), table(rows)].into_iter().chain(ranges).chain(notes).collect();
        output.answer(
            &json!({
                "variables": variables, "dates": dates, "left_out": left_out,
                "faulty": left_out.keys().collect::<Vec<_>>(),
                "text_dims": catalog.schema().text_dims, "warnings": warnings,
                "omitted": catalog.dataset().omitted,
            }),
            lines.join("\n"),
        );
        Ok(ExitState::Done)
    }

    /// The source's catalog, with the labels of the variables that have these `names`.
    async fn open(&self, names: &[&str]) -> gridshift_formats::Result<Box<dyn Catalog>> {
        let mut query = CatalogQuery::of_variables(names);
        query.padded_sources.extend((self.extra_bytes == ExtraBytes::Padding).then_some(None));
        query
            .overlapping_sources
            .extend((self.time_overlaps == Irregularity::Allow).then_some(None));
        open_catalog(&OsStores, &self.source, &query).await
    }

    /// The labels of the variables in `outline`. If those disagree, only the first one's are read.
    async fn labels(&self, outline: &dyn Catalog) -> Result<BTreeMap<String, Labels>> {
        let names: Vec<_> = outline
            .dataset()
            .variables
            .keys()
            .map(String::as_str)
            .filter(|name| !name.contains('/'))
            .collect();
        let catalog = match self.open(&names).await {
            Err(error) if error.is_refusal() && names.len() > 1 => self.open(&names[..1]).await,
            catalog => catalog,
        };
        Ok(catalog?.dataset().labels.clone())
    }
}

/// What `describe` says of a variable, as JSON and as a row. Its size is that of its decoded values.
fn describe(name: &str, variable: &Variable, attributes: &Attributes) -> (Value, [String; 6]) {
    let Variable { dims, shape, chunks, encoding, .. } = variable;
    let rank = if is_scalar(variable) { 0 } else { dims.len() };
    let (dims, shape) = (&dims[..rank], if rank == 0 { &[] } else { &shape[..] });
    let (dtype, units) =
        (encoding.dtype.to_string(), attributes.get("units").and_then(Value::as_str));
    let chunks: Vec<_> = chunks.iter().take(rank).map(AxisChunks::longest).collect();
    let bytes = product(shape.iter().copied()).saturating_mul(encoding.decoded.bytes() as u64);
    let axes: Vec<_> = dims.iter().zip(shape).map(|(dim, len)| format!("{dim}: {len}")).collect();
    let row = [
        name.into(),
        dtype.clone(),
        format!("({})", axes.join(", ")),
        units.unwrap_or_default().into(),
        format!("chunks {chunks:?}"),
        size(bytes).to_string(),
    ];
    let mut described = json!({
        "dims": dims, "shape": shape, "dtype": dtype, "units": units, "chunks": chunks, "bytes": bytes,
    });
    if gridshift_formats::has_unpacked_range(encoding, attributes) {
        described["has_unpacked_range"] = true.into();
    }
    for (key, label) in attributes {
        if let Some(dim) = key.strip_prefix(gridshift_formats::OWN_LABEL) {
            described["own_labels"][dim] = label.clone();
        }
    }
    (described, row)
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
        let mut report = dest.verify(!self.quick, gridshift_formats::metadata_format()).await?;
        if let Some(repository) = gridshift_formats::Repository::of(&dest) {
            repository.verify(&mut report, !self.quick).await?;
        }
        output.answer(&report, &report);
        Ok(if report.is_complete() { ExitState::Done } else { ExitState::Failed })
    }
}
