//! `gridshift schema`: the metadata and coordinates that a request would write, without running it.
//!
//! The Python package opens them as a result without data. So a lazy array has the shape, the
//! coordinates and the attributes that its result will have (journal 145).

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use clap::Args;
use gridshift_formats::{
    Catalog, CatalogQuery, InputRecord, ValuesRead, changed_inputs, label_digests, local_files,
    open_catalog, preview, record_inputs,
};
use gridshift_plan::{LogicalPlan, PhysicalPlan, operator::Selector, recipes};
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
        let (catalog, _) =
            metadata_limit::within(&source, output, open(&self.source, &request)).await?;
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
        if self.files {
            let mut files = local_files(&OsStores, &self.source).await?;
            for other in request.other_sources() {
                files.extend(local_files(&OsStores, &other.parse()?).await?);
            }
            output.answer(&json!({ "files": files }), files.join("\n"));
            return Ok(ExitState::Done);
        }
        let (catalog, plan) = open(&self.source, &request).await?;
        if self.recipes {
            let found = recipes(&self.source.to_string(), catalog.dataset(), &request)?;
            let answer = json!({ "recipes": found, "others": catalog.schema().other_attributes });
            output.answer(&answer, Vec::from_iter(found).join("\n"));
            return Ok(ExitState::Done);
        }
        // The digests come first, so that a coordinate which changes meanwhile fails its pin.
        let digests = label_digests(&*catalog, &request).await?;
        let objects = in_base64(preview(&*catalog, &plan).await?);
        let schema = json!({ "objects": objects, "label_digests": digests });
        output.answer(&schema, "the schema is printed only with --json");
        Ok(ExitState::Done)
    }
}

async fn open(
    source: &Location,
    request: &LogicalPlan,
) -> Result<(Box<dyn Catalog>, PhysicalPlan)> {
    let mut query = CatalogQuery::from(request);
    // Nothing is computed, and a later selection may yet avoid the gaps.
    query.sources_with_gaps = query.other_sources.keys().cloned().map(Some).chain([None]).collect();
    let catalog = open_catalog(&OsStores, source, &query).await?;
    let plan = PhysicalPlan::new(catalog.dataset(), request)?;
    Ok((catalog, plan))
}

/// The `objects` of a result by their keys, in a form that JSON can hold.
pub fn in_base64(objects: Vec<(String, impl AsRef<[u8]>)>) -> BTreeMap<String, String> {
    objects.into_iter().map(|(key, bytes)| (key, BASE64_STANDARD.encode(bytes))).collect()
}
