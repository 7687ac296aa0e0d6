//! `gridshift schema`: the metadata and coordinates that a request would write, without running it.
//!
//! The Python package opens them as a result without data. So a lazy array has the shape, the
//! coordinates and the attributes that its result will have (journal 145).

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::Result;
use base64::{Engine, prelude::BASE64_STANDARD};
use clap::Args;
use gridshift_formats::{
    Catalog, CatalogQuery, InputDigests, changed_input, computed_baselines, digest_inputs,
    label_digests, local_files, open_catalog, preview, stored_baselines,
};
use gridshift_plan::{LogicalPlan, PhysicalPlan, recipes};
use gridshift_storage::{Location, OsStores};
use serde_json::json;

use crate::{
    metadata_limit,
    options::RequestArgs,
    output::{ExitState, Output},
};

#[derive(Args)]
#[expect(clippy::struct_excessive_bools, reason = "they are flags")]
pub struct SchemaCommand {
    source: Location,
    /// List the local files that the request reads, and nothing else
    #[arg(long)]
    files: bool,
    /// List the recipes and baselines by which a series of NetCDF files is continued, and nothing else
    #[arg(long, conflicts_with = "files")]
    recipes: bool,
    /// List digests of the values that the request reads along time, and nothing else
    #[arg(long, conflicts_with_all = ["files", "recipes"])]
    digests: bool,
    /// Digest only evenly spread chunks of a large input
    #[arg(long, requires = "digests")]
    sample: bool,
    /// Name only the first of the earlier digests in this file for which the source has other values
    #[arg(long, value_name = "FILE", conflicts_with_all = ["files", "recipes", "digests"])]
    compare: Option<PathBuf>,
    #[command(flatten)]
    request: RequestArgs,
}

impl SchemaCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let source = self.source.to_string();
        if !self.digests && self.compare.is_none() {
            return metadata_limit::within(&source, output, self.answer(output)).await;
        }
        let opening = async { open(&self.source, &self.request.into_plan(&self.source)?).await };
        let (catalog, plan) = metadata_limit::within(&source, output, opening).await?;
        // A chunk may be larger than the limit on metadata.
        let reading = tokio::task::spawn_blocking(move || -> Result<_> {
            let Some(file) = self.compare else {
                return Ok(json!(digest_inputs(&OsStores, &*catalog, &plan, !self.sample)?));
            };
            let earlier: Vec<InputDigests> = serde_json::from_slice(&std::fs::read(file)?)?;
            Ok(json!({ "changed": changed_input(&OsStores, &*catalog, earlier)? }))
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
