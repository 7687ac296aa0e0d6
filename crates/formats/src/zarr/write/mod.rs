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

use gridshift_plan::PhysicalPlan;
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
    let request = plan.canonical();
    // As text, which is the same whether or not the job is confined, and so whoever submits it.
    let source = source.to_string();
    let all = serde_json::json!([source, fingerprint, request, plan.sub_shuffles(), variables]);
    xxh3_128(all.to_string().as_bytes())
}
