//! What a result records of its origin, so that an update loses nothing (journal 1740).
//!
//! **Invariant.** An update drops only what its sources could give again, and no attribute that a user has set.

mod coverage;

use std::collections::BTreeSet;

use gridshift_grid::Dataset;
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use gridshift_storage::{Destination, Error, Result, ResultMetadata};
use serde::{Deserialize, Serialize};

use self::coverage::Coverage;
use crate::{
    metadata_format,
    zarr::write::user_attributes::{UserAttributes, attribute_hashes},
};

/// The record that [`ResultMetadata::provenance`] holds.
#[derive(Serialize, Deserialize)]
struct Provenance {
    coverage: Coverage,
    /// The hash of each attribute that the job itself has given the result.
    attributes: BTreeSet<u32>,
}

/// Notes in `metadata` what its `plan` of `request` reads of `dataset`, and which attributes it writes.
pub fn record_provenance(
    metadata: &mut ResultMetadata,
    dataset: &Dataset,
    request: &LogicalPlan,
    plan: &PhysicalPlan,
) {
    let provenance = Provenance {
        coverage: Coverage::of(dataset, request, plan),
        attributes: attribute_hashes(&metadata.objects),
    };
    metadata.provenance = serde_json::json!(provenance).to_string();
}

/// Refuses to update `dest` from a `dataset` that lacks a part of what the result there was computed from.
/// Returns the attributes that the update must keep. Writes nothing.
pub async fn check_update(dest: &Destination, dataset: &Dataset) -> Result<UserAttributes> {
    let Some(base) = dest.update_base(metadata_format()).await? else {
        return Ok(UserAttributes::default());
    };
    let refusal = |problem| Error::Occupied { dest: dest.location().clone(), problem };
    let Provenance { coverage, attributes } =
        serde_json::from_str(&base.provenance).map_err(|_| {
            refusal("has a damaged record of its sources, so it needs --overwrite".into())
        })?;
    if let Some(loss) = coverage.first_loss(dataset) {
        return Err(refusal(format!(
            "is not updated, because it would lose data: {loss:.1200}\n  Nothing was changed. Restore \
             the source, or use --overwrite to replace the result with what the source has now."
        )));
    }
    Ok(UserAttributes::among(&base.documents, &attributes))
}
