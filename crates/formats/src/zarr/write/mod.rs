//! What a result looks like: a Zarr v3 group that xarray opens.
//!
//! ```text
//!   p90.zarr/
//!     zarr.json              attributes, and all metadata consolidated   ┐ the outline, written
//!     time/ lat/ quantile/   coordinates                                 │ when DEST is claimed
//!     t2m/zarr.json                                                      ┘
//!     t2m/c/0/2/5            a tile, or a shard of them                  ┐ from the encoder,
//!     t2m_count/c/0/2/5                                                  ┘ after the manifest
//! ```
//!
//! In the groups layout the same lies in a group for each period. The invariants: every byte is a
//! function of the input and the request, and a chunk that is absent does not read as data.

pub(crate) mod array;
pub(crate) mod coordinates;
pub(crate) mod document;
pub(crate) mod encoder;
#[cfg(test)]
mod fuzz;
pub(crate) mod hierarchy;
pub(crate) mod metadata;
pub(crate) mod periods;
pub(crate) mod shard;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use gridshift_plan::{AbsentChunks, AxisRole, PhysicalPlan, Request};
use gridshift_storage::Location;
use xxhash_rust::xxh3::xxh3_128;

use crate::Archive;

/// The name of the coordinate that holds the Q of `quantile:Q`.
pub(crate) const QUANTILE: &str = "quantile";

/// The root's attribute that names the dimensions along which its groups are joined again.
pub(crate) const SPLIT: &str = "split_into_groups";

/// Equal for two jobs only if one may resume the other: they write the same files, and number
/// their sub-shuffles alike.
pub fn request_hash(archive: &Archive, plan: &PhysicalPlan, source: &Location) -> u128 {
    // The fingerprint has no labels and no shapes, so what the plan has made of them is added.
    let variables: Vec<_> = (plan.stages().iter())
        .map(|it| {
            let parts =
                it.parts.iter().map(|part| (&part.region, &part.chunks, &part.chunks_per_shard));
            (&it.name, &it.period_edges, it.geometry(), parts.collect::<Vec<_>>())
        })
        .collect();
    let fingerprint = archive.fingerprint().to_string();
    let request = canonical_request(plan).to_string();
    // As text, which is the same whether or not the job is confined, and so whoever submits it.
    let source = source.to_string();
    let all = serde_json::json!([source, fingerprint, request, plan.sub_shuffles(), variables]);
    xxh3_128(all.to_string().as_bytes())
}

/// The request, in one spelling for all that give the same result: defaults are written out, and
/// dimensions sorted. `--absent-chunks` is left out, so that a job which failed on a missing chunk
/// can resume with `fill`.
fn canonical_request(plan: &PhysicalPlan) -> Request {
    let axes = plan.stages().iter().flat_map(|it| it.dims.iter().zip(&it.roles));
    let reduced = axes.filter(|(_, role)| **role != AxisRole::Kept).map(|(dim, _)| dim.clone());
    let mut request = Request {
        vars: plan.stages().iter().map(|variable| variable.name.clone()).collect(),
        over: reduced.collect::<BTreeSet<_>>().into_iter().collect(),
        absent_chunks: AbsentChunks::default(),
        ..plan.request().clone()
    };
    if let Some(by) = &mut request.by {
        by.dim = grouped_dim(plan);
    }
    request.sel.sort_by(|a, b| a.dim.cmp(&b.dim));
    request.isel.sort_by(|a, b| a.dim.cmp(&b.dim));
    request.chunks.sort_by(|a, b| a.dim.cmp(&b.dim));
    request
}

/// The dimension that is grouped into periods, if it is the same in all variables.
fn grouped_dim(plan: &PhysicalPlan) -> Option<String> {
    let axes = plan.stages().iter().flat_map(|it| it.dims.iter().zip(&it.roles));
    let mut grouped = axes.filter(|(_, role)| **role == AxisRole::Grouped).map(|(dim, _)| dim);
    let first = grouped.next()?;
    grouped.all(|dim| dim == first).then(|| first.clone())
}
