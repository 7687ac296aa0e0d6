//! The documents that must wait for their chunks, because an absent chunk would read as data.
//!
//! Those are the document of such an array, and of each group above it. A group that merely left the
//! array out would open, and give a mean of fewer years without a word (journal 660).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use gridshift_plan::PhysicalPlan;
use gridshift_reduce::OutputArray;
use gridshift_storage::{ResultMetadata, key_in};
use serde_json::Value;

use super::{array::ZarrOutput, document::DOCUMENT_NAME};
use crate::{Attributes, cf::attributes::holds_dates, json};

/// The keys of those documents in `metadata`, each with the sub-shuffles that it waits for.
pub(super) fn documents(
    plan: &PhysicalPlan,
    metadata: &[(String, Bytes)],
) -> BTreeMap<String, Range<u64>> {
    let objects: BTreeMap<_, _> = metadata.iter().map(|(key, bytes)| (key, bytes)).collect();
    let mut of_parts = BTreeMap::<_, Vec<_>>::new();
    for (index, stage) in plan.stages().iter().enumerate() {
        for part in 0..stage.outputs[0].parts.len() {
            for array in ZarrOutput::all(plan, index, part) {
                let nodes = [array.path(), array.group.clone(), String::new()];
                let keys = nodes.map(|node| key_in(&node, DOCUMENT_NAME));
                // An intermediate array has no document.
                if objects.get(&keys[0]).is_some_and(|document| !shows_absence(&array, document)) {
                    of_parts.entry((index, part)).or_default().extend(keys);
                }
            }
        }
    }
    let mut withheld = BTreeMap::<_, Range<u64>>::new();
    for index in (0..plan.sub_shuffles()).take_while(|_| !of_parts.is_empty()) {
        let sub_shuffle = plan.sub_shuffle(index);
        for key in of_parts.get(&(sub_shuffle.stage, sub_shuffle.part)).into_iter().flatten() {
            withheld.entry(key.clone()).or_insert(index..index).end = index + 1;
        }
    }
    withheld
}

/// The keys of the withheld groups that directly hold an array of the job's which is not withheld.
pub(crate) fn readable_groups(metadata: &ResultMetadata) -> Vec<&str> {
    let ResultMetadata { objects, withheld, .. } = metadata;
    let published = objects.iter().filter(|(key, _)| !withheld.contains_key(key));
    let groups = published.filter_map(|(key, document)| {
        let array = key.strip_suffix(DOCUMENT_NAME)?.strip_suffix('/')?;
        let group = array.rsplit_once('/').map_or("", |(group, _)| group);
        let (key, _) = withheld.get_key_value(&key_in(group, DOCUMENT_NAME))?;
        // Only coordinates have another separator.
        let document = json::parse::<Attributes>(document).ok()?;
        let separator = document.get("chunk_key_encoding")?.pointer("/configuration/separator")?;
        (separator == "/").then_some(key.as_str())
    });
    groups.collect::<BTreeSet<_>>().into_iter().collect()
}

/// Whether xarray reads an absent chunk of `array`, which has this `document`, as missing or as a
/// number that is never data: a count of -1, or the end of the range of 64 bits.
fn shows_absence(array: &ZarrOutput<'_>, document: &[u8]) -> bool {
    let Ok(document) = json::parse::<Attributes>(document) else { return false };
    let (Some(fill), Some(Value::Object(attributes))) =
        (document.get("fill_value"), document.get("attributes"))
    else {
        return false;
    };
    if *fill == i64::MIN || *fill == u64::MAX || array.field == OutputArray::COUNT {
        return true;
    }
    // cftime decodes a missing date as the epoch. A reduction that could meet that is refused.
    if array.is_rechunk && holds_dates(attributes) {
        return false;
    }
    let masks = |key: &str| match attributes.get(key) {
        Some(Value::Array(masks)) => masks.iter().any(|mask| mask.as_f64() == fill.as_f64()),
        mask => mask.is_some_and(|mask| mask.as_f64() == fill.as_f64()),
    };
    // xarray applies `_Unsigned` to the values, and not to a `missing_value`.
    array.field.dtype.is_float()
        || masks("_FillValue")
        || (masks("missing_value") && !attributes.contains_key("_Unsigned"))
}
