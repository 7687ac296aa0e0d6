//! What a result looks like: a Zarr group that xarray opens, by default in format 3.
//!
//! ```text
//!   p90.zarr/
//!     zarr.json              attributes, and all metadata consolidated   ┐ the metadata, written
//!     time/ lat/ quantile/   coordinates                                 │ when DEST is claimed
//!     t2m/zarr.json                                                      ┘
//!     t2m/c/0/2/5            a tile, or a shard of them                  ┐ from the encoder,
//!     t2m_count/c/0/2/5                                                  ┘ after the manifest
//! ```
//!
//! In the groups layout there is such a group for each period, and outputs that disagree about a
//! dimension each have one. Every byte is a function of the
//! source and the plan, and a chunk that is absent does not read as data (journals 007 and 660).

pub(crate) mod array;
mod conversion;
pub(crate) mod coordinates;
mod decode;
pub(crate) mod document;
pub(crate) mod earlier_readers;
pub(crate) mod encoder;
pub(crate) mod format;
#[cfg(test)]
mod fuzz;
mod group_coordinates;
pub(crate) mod groups_above;
pub(crate) mod hierarchy;
pub(crate) mod metadata;
pub(crate) mod read_back;
mod recode;
pub(crate) mod reproduce;
pub(crate) mod shard;
#[cfg(test)]
mod tests;
pub(crate) mod user_attributes;
mod v2;
pub(crate) mod views;
mod withheld;

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_plan::{PhysicalPlan, SubShuffle};
use gridshift_storage::INTERMEDIATES;

use self::encoder::ZarrEncoder;
use crate::{Catalog, Result, ResultEncoder, ResultSink, sink::json_bytes};

/// The root's attribute that names the dimensions along which its groups are joined again.
pub(crate) const SPLIT_ATTRIBUTE: &str = "split_into_groups";

/// The [`ResultSink`] that writes a Zarr group which xarray opens.
pub struct ZarrSink;

#[async_trait]
impl ResultSink for ZarrSink {
    async fn metadata(
        &self,
        catalog: &dyn Catalog,
        plan: &PhysicalPlan,
    ) -> Result<Vec<(String, Bytes)>> {
        metadata::objects(catalog, plan).await
    }

    fn withheld(
        &self,
        plan: &PhysicalPlan,
        metadata: &[(String, Bytes)],
    ) -> BTreeMap<String, Range<u64>> {
        withheld::documents(plan, metadata)
    }

    /// A chunk's key has its array's folder, and a number for each axis.
    fn max_key_bytes(&self, plan: &PhysicalPlan, metadata: &[(String, Bytes)]) -> u64 {
        let axes = plan.stages().iter().flat_map(|stage| {
            stage.outputs.iter().map(|output| stage.dims.len() + output.layer_axes.len().max(1))
        });
        let axes = axes.max().unwrap_or(0) as u64;
        let index_bytes = axes * (plan.result_files().to_string().len() as u64 + 1);
        let intermediate =
            plan.has_intermediates().then(|| format!("{INTERMEDIATES}/{0}.{0}/c", u32::MAX));
        let keys = metadata.iter().map(|(key, _)| key).chain(&intermediate);
        keys.map(|key| json_bytes(key)).max().unwrap_or(0) + index_bytes
    }

    fn encoder(&self, plan: &PhysicalPlan, sub_shuffle: &SubShuffle) -> ResultEncoder {
        ResultEncoder::Zarr(ZarrEncoder::new(plan, sub_shuffle.stage, sub_shuffle.part))
    }
}
