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

use super::{array::ZarrOutput, document::DOCUMENT_NAME, v2};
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
            let arrays = ZarrOutput::all(plan, index, part);
            // An intermediate array has no document.
            let judged = arrays.iter().filter_map(|array| {
                Some((array, shows_absence(array, &document_of(array, &objects)?)))
            });
            let (showing, hiding): (Vec<_>, Vec<_>) = judged.partition(|&(_, shows)| shows);
            for (array, _) in hiding {
                // A count of -1 only explains the missing value beside it. In format 2 it would be 0.
                let is_count = array.field == OutputArray::COUNT && !array.is_rechunk;
                if !is_count || array.is_v2 || showing.is_empty() {
                    of_parts.entry((index, part)).or_default().extend(
                        leading_to(array).into_iter().filter(|key| objects.contains_key(key)),
                    );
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

/// The keys of the documents by which a reader finds `array`.
///
/// A group of format 2 lists nothing. It opens meanwhile with its other arrays, unless they are periods.
fn leading_to(array: &ZarrOutput<'_>) -> Vec<String> {
    let (own, of_groups): (_, &[_]) = match (array.is_v2, array.part.period.is_empty()) {
        (false, _) => (DOCUMENT_NAME, &[DOCUMENT_NAME]),
        (true, true) => (v2::ARRAY, &[v2::CONSOLIDATED]),
        (true, false) => (v2::ARRAY, &[v2::CONSOLIDATED, v2::GROUP]),
    };
    let above = of_groups.iter().flat_map(|name| [key_in(&array.group, name), key_in("", name)]);
    above.chain([key_in(&array.path(), own)]).collect()
}

/// The fill value and the attributes of `array` among `objects`, as format 3 has them.
fn document_of(array: &ZarrOutput<'_>, objects: &BTreeMap<&String, &Bytes>) -> Option<Value> {
    let read = |name| {
        let bytes = objects.get(&key_in(&array.path(), name))?;
        Some(json::parse::<Value>(bytes).unwrap_or_default())
    };
    if !array.is_v2 {
        return read(DOCUMENT_NAME);
    }
    let (fill, mut attributes) = (read(v2::ARRAY)?["fill_value"].take(), read(v2::ATTRIBUTES)?);
    attributes["_FillValue"] = fill.clone();
    Some(serde_json::json!({ "fill_value": fill, "attributes": attributes }))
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

/// Whether xarray reads an absent chunk of `array`, which has this `document`, as missing.
///
/// No number will do, however unlikely: twice the least int64 is 0 (journal 1920).
fn shows_absence(array: &ZarrOutput<'_>, document: &Value) -> bool {
    let (Some(fill), Some(Value::Object(attributes))) =
        (document.get("fill_value").filter(|fill| !fill.is_null()), document.get("attributes"))
    else {
        return false;
    };
    // cftime decodes a missing date as the epoch. A reduction that could meet that is refused.
    if (array.is_rechunk || array.is_v2) && holds_dates(attributes) {
        return *fill == i64::MIN;
    }
    array.stored_type().is_float() || masks_fill_value(fill, attributes)
}

/// Whether xarray takes the number `fill` for missing in an array with these `attributes`.
pub(super) fn masks_fill_value(fill: &Value, attributes: &Attributes) -> bool {
    let masks = |key: &str| match attributes.get(key) {
        Some(Value::Array(masks)) => masks.iter().any(|mask| mask.as_f64() == fill.as_f64()),
        mask => mask.is_some_and(|mask| mask.as_f64() == fill.as_f64()),
    };
    // As a date, the least int64 is NaT. xarray applies `_Unsigned` to the values, and not to a `missing_value`.
    *fill == i64::MIN && holds_dates(attributes)
        || masks("_FillValue")
        || (masks("missing_value") && !attributes.contains_key("_Unsigned"))
}
