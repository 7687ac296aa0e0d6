//! `gridshift precompute`: declares, lists and drops the archives whose usual statistics are kept.

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use gridshift_cluster::{Client, Declaration, JobId, Precomputed, estimate};
use gridshift_grid::Period;
use gridshift_plan::ValidRange;
use gridshift_reduce::Reduction;
use gridshift_storage::{DeclarationId, Location, OsStores};
use serde::Serialize;

use crate::{
    metadata_limit,
    options::ClientArgs,
    output::{
        ExitState, Output, UsageError,
        units::{budget, count, table},
    },
};

/// By default a variable's statistics may take its decoded size divided by this. Those of hourly `float32`
/// need 1.7% before they are compressed.
const DEFAULT_SPACE_DIVISOR: u64 = 50;
/// By default a variable's statistics may take at least this many bytes.
const MIN_DEFAULT_SPACE_BYTES: u64 = 1 << 30;

#[derive(Args)]
pub struct PrecomputeCommand {
    /// The cluster's folder
    cluster: Location,
    /// The archive. Without one, the declarations are listed
    source: Option<Location>,
    /// A variable; repeatable [default with --drop: all]
    #[arg(long = "var", value_name = "NAME", requires = "source")]
    vars: Vec<String>,
    /// The periods that the statistics are of [default: year, and with --drop: all]
    #[arg(long, value_name = "year|month|day", requires = "source")]
    by: Option<Period>,
    /// A statistic, as for `run`; repeatable [default: 23 percentiles from 0.1 to 99.9, median, mean,
    /// sum, var, std, min, max and count]
    #[arg(long, value_name = "OP", requires = "source", conflicts_with_all = ["drop", "list"])]
    reduce: Vec<Reduction>,
    /// The most space that each variable's statistics may take in CLUSTER, beside the result cache
    /// [default: 2% of the variable's decoded size, and at least 1GiB]
    #[arg(long, value_name = "SIZE", requires = "source", conflicts_with_all = ["drop", "list"])]
    space: Option<ByteSize>,
    /// Also start a job that computes the missing periods while no other job reads the store
    #[arg(long, requires = "source", conflicts_with_all = ["drop", "list"])]
    fill: bool,
    /// As for `run`. The statistics that --fill computes serve the requests that have the same
    #[arg(long, value_name = "error|apply|ignore", default_value_t, requires = "fill")]
    valid_range: ValidRange,
    /// Drop the declarations of SOURCE, and delete their statistics
    #[arg(long, requires = "source", conflicts_with = "list")]
    drop: bool,
    /// List the declarations, and the periods that each has
    #[arg(long)]
    list: bool,
    #[command(flatten)]
    client: ClientArgs,
}

/// What `--json` prints.
#[derive(Serialize)]
struct PrecomputeOutput {
    declarations: Vec<DeclarationOutput>,
    /// The job that `--fill` has started.
    #[serde(skip_serializing_if = "Option::is_none")]
    job: Option<JobId>,
}

#[derive(Serialize)]
struct DeclarationOutput {
    source: String,
    variable: String,
    by: Period,
    reduce: Vec<String>,
    space_bytes: u64,
    used_bytes: u64,
    /// The labels of the sub-shuffles that have statistics, such as their years.
    periods: Vec<String>,
}

impl PrecomputeCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let client = self.client.connect_for_query(&self.cluster).await?;
        let (precomputed, job) = match &self.source {
            Some(source) if !self.drop && !self.list => {
                let declarations =
                    metadata_limit::within(source, output, self.declarations(source));
                let (precomputed, fill) =
                    client.declare(declarations.await?, self.valid_range).await?;
                (precomputed, if self.fill { Some(client.submit(fill).await?.job) } else { None })
            }
            _ => {
                let mut chosen = client.precomputed().await?;
                chosen.retain(|precomputed| self.chooses(&precomputed.declaration));
                (if self.drop { drop_all(&client, &chosen).await? } else { chosen }, None)
            }
        };
        let declarations: Vec<_> = precomputed.into_iter().map(DeclarationOutput::from).collect();
        let filling = job.map(|job| {
            format!(
                "Job {job} fills in the rest. Follow it with `gridshift wait {} {job}`.\n",
                self.cluster
            )
        });
        let text = overview(&declarations) + &filling.unwrap_or_default();
        output.answer(&PrecomputeOutput { declarations, job }, text);
        Ok(ExitState::Done)
    }

    /// A declaration for each variable. Planning a request of it checks that it exists and has dates.
    async fn declarations(&self, source: &Location) -> Result<Vec<Declaration>> {
        if self.vars.is_empty() {
            let advice = format!("`gridshift describe {source}` lists them");
            return Err(UsageError(format!("name the variables with --var\n  {advice}.")).into());
        }
        let mut declarations = Vec::new();
        for variable in &self.vars {
            let mut declaration = Declaration {
                id: DeclarationId(0),
                source: source.clone(),
                real_source: source.clone(),
                variable: variable.clone(),
                period: self.by.unwrap_or(Period::Year),
                reductions: if self.reduce.is_empty() {
                    Declaration::usual_reductions()
                } else {
                    self.reduce.clone()
                },
                space_bytes: 0,
            };
            let request =
                Client::fill_request(std::slice::from_ref(&declaration), self.valid_range)?;
            let decoded_bytes = estimate(&OsStores, source, &request, None).await?.bytes_read;
            let default_bytes =
                (decoded_bytes / DEFAULT_SPACE_DIVISOR).max(MIN_DEFAULT_SPACE_BYTES);
            declaration.space_bytes = self.space.map_or(default_bytes, |size| size.0);
            declarations.push(declaration);
        }
        Ok(declarations)
    }

    /// Whether the options name `declaration`.
    fn chooses(&self, declaration: &Declaration) -> bool {
        self.source.as_ref().is_none_or(|source| declaration.is_of(source))
            && (self.vars.is_empty() || self.vars.contains(&declaration.variable))
            && self.by.is_none_or(|period| period == declaration.period)
    }
}

/// Drops the `chosen` declarations, and returns the others.
async fn drop_all(client: &Client, chosen: &[Precomputed]) -> Result<Vec<Precomputed>> {
    if chosen.is_empty() {
        return Err(UsageError("there is no such declaration\n  --list shows them.".into()).into());
    }
    let ids = chosen.iter().map(|precomputed| precomputed.declaration.id).collect();
    Ok(client.drop_declarations(ids).await?)
}

impl From<Precomputed> for DeclarationOutput {
    fn from(Precomputed { declaration, used_bytes, statistics }: Precomputed) -> Self {
        let mut periods: Vec<_> = statistics.iter().map(|held| held.label().to_owned()).collect();
        periods.sort();
        periods.dedup();
        Self {
            source: declaration.source.to_string(),
            variable: declaration.variable,
            by: declaration.period,
            reduce: declaration.reductions.iter().map(Reduction::to_string).collect(),
            space_bytes: declaration.space_bytes,
            used_bytes,
            periods,
        }
    }
}

fn overview(declarations: &[DeclarationOutput]) -> String {
    let section = |declaration: &DeclarationOutput| {
        let DeclarationOutput { source, variable, by, reduce, periods, .. } = declaration;
        let periods = match &periods[..] {
            [] => "none yet".to_owned(),
            [first, _, _, _, _, _, _, .., last] => {
                format!("{}, from {first} to {last}", periods.len())
            }
            few => few.join(", "),
        };
        let space =
            format!("{} of {}", budget(declaration.used_bytes), budget(declaration.space_bytes));
        let rows = [("statistics", reduce.join(" ")), ("kept", periods), ("space", space)];
        format!(
            "{variable} of {source}, by {by}\n{}",
            table(rows.map(|(name, value)| [name.to_owned(), value]))
        )
    };
    let sections: String = declarations.iter().map(section).collect();
    format!("{}\n{sections}", count(declarations.len() as u64, "declaration"))
}
