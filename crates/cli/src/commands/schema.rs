//! `gridshift schema`: the metadata and coordinates that a request would write, without running it.
//!
//! The Python package opens them as a result without data. So a lazy array has the shape, the
//! coordinates and the attributes that its result will have (journal 145).

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use clap::Args;
use gridshift_formats::{
    CatalogQuery, Samples, computed_baselines, contradicted_sample, label_digests, local_files,
    open_catalog, preview, stored_baselines, take_samples,
};
use gridshift_plan::{PhysicalPlan, recipes};
use gridshift_storage::{Location, OsStores};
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
    /// List the recipes and baselines by which a series of NetCDF files is continued, and nothing else
    #[arg(long, conflicts_with = "files")]
    recipes: bool,
    /// List a few values of each variable that the request reads, and nothing else
    #[arg(long, conflicts_with_all = ["files", "recipes"])]
    samples: bool,
    /// Say only for each of the earlier samples in this file whether the source contradicts them
    #[arg(long, value_name = "FILE", conflicts_with_all = ["files", "recipes", "samples"])]
    compare: Option<PathBuf>,
    #[command(flatten)]
    request: RequestArgs,
}

impl SchemaCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        metadata_limit::within(&self.source.to_string(), output, self.answer(output)).await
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
        let mut query = CatalogQuery::from(&request);
        // Nothing is computed, and a later selection may yet avoid the gaps.
        query.sources_with_gaps =
            query.other_sources.keys().cloned().map(Some).chain([None]).collect();
        let catalog = open_catalog(&OsStores, &self.source, &query).await?;
        let plan = PhysicalPlan::new(catalog.dataset(), &request)?;
        if self.samples {
            let read = move || take_samples(&OsStores, &*catalog, &plan);
            let answer = json!({ "samples": tokio::task::spawn_blocking(read).await?? });
            output.answer(&answer, &answer);
            return Ok(ExitState::Done);
        }
        if let Some(file) = &self.compare {
            let all: Vec<Samples> = serde_json::from_slice(&std::fs::read(file)?)?;
            let compare = move || -> gridshift_formats::Result<Vec<_>> {
                all.iter()
                    .map(|samples| contradicted_sample(&OsStores, &*catalog, samples))
                    .collect()
            };
            let answer = json!({ "contradicted": tokio::task::spawn_blocking(compare).await?? });
            output.answer(&answer, &answer);
            return Ok(ExitState::Done);
        }
        if self.recipes {
            let found = recipes(&self.source.to_string(), catalog.dataset(), &request)?;
            let computed = computed_baselines(catalog.dataset(), &plan);
            let others = catalog.schema().other_attributes.clone();
            let read = move || stored_baselines(&OsStores, &*catalog, &plan);
            let stored = tokio::task::spawn_blocking(read).await??;
            let answer = json!({ "recipes": found, "stored": stored, "computed": computed, "others": others });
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

/// The `objects` of a result by their keys, in a form that JSON can hold.
pub fn in_base64(objects: Vec<(String, impl AsRef<[u8]>)>) -> BTreeMap<String, String> {
    objects.into_iter().map(|(key, bytes)| (key, BASE64_STANDARD.encode(bytes))).collect()
}
