//! The interfaces that a format implements in order to be written.
//!
//! ```text
//!   once for each job, in a subprocess              at each tile's owner
//!   plan ──► ResultSink ─┬─► metadata ──► claim
//!                        └─► TileEncoder ═══════► tiles ──► files ──► stage ► commit ► publish
//!                            sent as ResultEncoder
//! ```
//!
//! A sink makes keys and bytes, and never touches DEST. The commit protocol in `gridshift-storage`
//! writes them.

pub(crate) mod cache_encoder;
mod encoder;
mod request_hash;

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_plan::{PhysicalPlan, SubShuffle};
use gridshift_storage::{Location, ManifestLimits, ResultMetadata};

pub use self::{encoder::TileEncoder, request_hash::request_hash};
use crate::{Catalog, Result, ResultEncoder, registry::sink_for};

/// Decides the layout and the metadata of a result, and how its tiles become files.
///
/// # Notes for implementers
///
/// - Every byte must be a function of the source and the plan alone: no time, host or version.
/// - A file that has not been published yet must not read as plausible data, such as zeros. Where it
///   would, [withhold](Self::withheld) the metadata that leads to it.
/// - If users can edit the format's metadata, teach [`metadata_format`](crate::metadata_format) to
///   compare it by meaning. Otherwise it is compared byte for byte.
///
/// # Example
///
/// ```
/// use std::{collections::BTreeMap, ops::Range};
///
/// use bytes::Bytes;
/// use gridshift_formats::{Catalog, Result, ResultEncoder, ResultSink, ZarrSink};
/// use gridshift_plan::{PhysicalPlan, SubShuffle};
///
/// /// Zarr, with a licence beside it.
/// struct Licensed;
///
/// #[async_trait::async_trait]
/// impl ResultSink for Licensed {
///     async fn metadata(
///         &self,
///         catalog: &dyn Catalog,
///         plan: &PhysicalPlan,
///     ) -> Result<Vec<(String, Bytes)>> {
///         let mut objects = ZarrSink.metadata(catalog, plan).await?;
///         objects.insert(0, ("LICENSE".into(), "CC BY 4.0".into()));
///         Ok(objects)
///     }
///     fn withheld(
///         &self,
///         plan: &PhysicalPlan,
///         metadata: &[(String, Bytes)],
///     ) -> BTreeMap<String, Range<u64>> {
///         ZarrSink.withheld(plan, metadata)
///     }
///     fn max_key_bytes(&self, plan: &PhysicalPlan, metadata: &[(String, Bytes)]) -> u64 {
///         ZarrSink.max_key_bytes(plan, metadata)
///     }
///     fn encoder(&self, plan: &PhysicalPlan, sub_shuffle: &SubShuffle) -> ResultEncoder {
///         ZarrSink.encoder(plan, sub_shuffle)
///     }
/// }
/// ```
#[async_trait]
pub trait ResultSink: Sync {
    /// The key and bytes of every object that no tile contributes to: metadata and coordinates.
    /// The last is written after all others, so it should be the one that makes the result open.
    async fn metadata(
        &self,
        catalog: &dyn Catalog,
        plan: &PhysicalPlan,
    ) -> Result<Vec<(String, Bytes)>>;

    /// Which objects of `metadata` readers must not find yet: see [`ResultMetadata::withheld`].
    fn withheld(
        &self,
        plan: &PhysicalPlan,
        metadata: &[(String, Bytes)],
    ) -> BTreeMap<String, Range<u64>>;

    /// An upper bound on the length of any [`TileEncoder::key`] as a JSON string, given the result's
    /// `metadata`. It limits how much of a manifest a node will read.
    fn max_key_bytes(&self, plan: &PhysicalPlan, metadata: &[(String, Bytes)]) -> u64;

    /// The encoder for one of the plan's sub-shuffles.
    fn encoder(&self, plan: &PhysicalPlan, sub_shuffle: &SubShuffle) -> ResultEncoder;
}

/// All that is written to DEST when a job with `plan` claims it. This reads coordinates from
/// `catalog`, so call [`Catalog::array`] afterwards for descriptors that also watch those.
pub async fn result_metadata(
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
    source: &Location,
) -> Result<ResultMetadata> {
    let sink = sink_for(plan);
    let objects = sink.metadata(catalog, plan).await?;
    let (labels, limits) = labels_and_limits(plan, sink.max_key_bytes(plan, &objects));
    let description = format!("{source} {}", plan.history());
    let withheld = sink.withheld(plan, &objects);
    Ok(ResultMetadata {
        objects,
        withheld,
        labels,
        limits,
        description,
        ..ResultMetadata::default()
    })
}

/// The length of `text` as a JSON string, which is how a manifest stores it.
pub(crate) fn json_bytes(text: &str) -> u64 {
    serde_json::json!(text).to_string().len() as u64
}

/// The label of each sub-shuffle, and the limits of their manifests, in one pass over the plan.
fn labels_and_limits(plan: &PhysicalPlan, max_key_bytes: u64) -> (Vec<String>, ManifestLimits) {
    let mut limits = ManifestLimits {
        sub_shuffles: plan.sub_shuffles(),
        max_key_bytes,
        ..ManifestLimits::default()
    };
    let mut labels = Vec::new();
    for sub_shuffle in (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index)) {
        let arrays = plan.stage_of(&sub_shuffle).outputs.len() as u64;
        let periods = sub_shuffle.period_of(sub_shuffle.tiles() - 1) as u64 + 1;
        limits.max_files = limits.max_files.max(u64::from(sub_shuffle.shards()) * arrays);
        limits.max_periods = limits.max_periods.max(periods);
        limits.max_label_bytes = limits.max_label_bytes.max(json_bytes(&sub_shuffle.label));
        labels.push(sub_shuffle.label);
    }
    (labels, limits)
}
