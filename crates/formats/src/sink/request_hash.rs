//! Telling whether one job may resume another.

use gridshift_plan::PhysicalPlan;
use gridshift_storage::{ANSWERS_VERSION, Location};
use xxhash_rust::xxh3::xxh3_128;

use crate::Catalog;

/// Equal for two jobs only if one may resume the other: they write the same files, and number
/// their sub-shuffles alike.
pub fn request_hash(catalog: &dyn Catalog, plan: &PhysicalPlan, source: &Location) -> u128 {
    // The source is hashed as text, which is the same whether or not the job is confined, and so
    // whoever submits it.
    let all = (source.to_string(), catalog.fingerprint(plan.variables()), plan.identity());
    let mut bytes = postcard::to_stdvec(&all).expect("a plan is plain data");
    bytes.extend(ANSWERS_VERSION.to_le_bytes());
    xxh3_128(&bytes)
}
