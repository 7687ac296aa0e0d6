//! `gridshift schema`: the metadata and coordinates that a request would write, without running it.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use gridshift_cluster::reports::Reporter;
use gridshift_formats::{InputRecord, ValuesRead, changed_inputs, record_inputs};
use gridshift_plan::operator::Selector;
use gridshift_storage::{Location, OsStores};
use serde::Deserialize;
use serde_json::json;

use crate::{
    metadata_limit,
    options::RequestArgs,
    output::{ExitState, Output},
};

#[derive(Args)]
pub struct SchemaCommand {
    source: Location,
    /// List the local files that the request reads, and nothing else
    #[arg(long)]
    files: bool,
    /// List the recipes by which a series of NetCDF files is continued, and nothing else
    #[arg(long, conflicts_with = "files")]
    recipes: bool,
    /// Answer only the question in this file about what a series of NetCDF files is computed from
    #[arg(long, value_name = "FILE", conflicts_with_all = ["files", "recipes"])]
    inputs: Option<PathBuf>,
    #[command(flatten)]
    request: RequestArgs,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum InputQuestion {
    /// What is each of these periods of the result computed from?
    Record { dim: String, periods: Vec<Selector>, values: String },
    /// Which of these records no longer describe the source?
    Compare(Vec<InputRecord>),
}

impl SchemaCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let source = self.source.to_string();
        let Some(file) = &self.inputs else {
            return metadata_limit::within(&source, output, self.answer(output)).await;
        };
        let question = serde_json::from_slice(&std::fs::read(file)?)?;
        let request = self.request.into_plan(&self.source)?;
        let reporter = Reporter::unrestricted();
        let opening = reporter.open_with_gaps(&self.source, &request);
        let (catalog, _) = metadata_limit::within(&source, output, opening).await?;
        // A chunk may be larger than the limit on metadata.
        let reading = tokio::task::spawn_blocking(move || -> Result<_> {
            Ok(match question {
                InputQuestion::Record { dim, periods, values } => {
                    let values: ValuesRead = values.parse()?;
                    json!({ "records": record_inputs(&OsStores, &*catalog, &request, (&dim, &periods), values)? })
                }
                InputQuestion::Compare(records) => {
                    json!({ "changed": changed_inputs(&OsStores, &*catalog, &request, &records)? })
                }
            })
        });
        let answer = metadata_limit::unless_stalled(&source, output, reading).await??;
        output.answer(&answer, &answer);
        Ok(ExitState::Done)
    }

    async fn answer(self, output: Output) -> Result<ExitState> {
        let request = self.request.into_plan(&self.source)?;
        let (reporter, source) = (Reporter::unrestricted(), &self.source);
        let report = if self.files {
            reporter.files(source, &request).await?
        } else if self.recipes {
            reporter.recipes(source, &request).await?
        } else {
            reporter.schema(source, &request).await?
        };
        output.answer(&report, "the schema is printed only with --json");
        Ok(ExitState::Done)
    }
}
