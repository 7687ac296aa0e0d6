//! Telling whether one job may resume another.

use gridshift_plan::PhysicalPlan;
use gridshift_storage::Location;
use xxhash_rust::xxh3::xxh3_128;

use crate::Catalog;

/// Equal for two jobs only if one may resume the other: they write the same files, and number
/// their sub-shuffles alike.
pub fn request_hash(catalog: &dyn Catalog, plan: &PhysicalPlan, source: &Location) -> u128 {
    // The fingerprint has no labels and no shapes, so what the plan has made of them is added.
    let variables: Vec<_> = (plan.stages().iter())
        .map(|it| {
            let parts = it
                .output_groups
                .iter()
                .map(|part| (&part.region, &part.chunks, &part.chunks_per_shard));
            (&it.name, &it.period_edges, it.geometry(), parts.collect::<Vec<_>>())
        })
        .collect();
    let fingerprint =
        catalog.fingerprint(plan.stages().iter().map(|it| it.name.as_str())).to_string();
    let request = plan.canonical();
    // As text, which is the same whether or not the job is confined, and so whoever submits it.
    let source = source.to_string();
    let all = serde_json::json!([source, fingerprint, request, plan.sub_shuffles(), variables]);
    xxh3_128(all.to_string().as_bytes())
}
