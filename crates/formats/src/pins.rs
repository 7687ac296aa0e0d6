//! Digests of coordinates, by which a plan says what its client has read of them (journal 2360).
//!
//! A client gets them with the coordinates' values, and they work as an `ETag` does in a conditional
//! request. The planner itself does the same for the labels of dimensions.

use std::collections::BTreeMap;

use gridshift_grid::{InvalidRequest, Labels};
use gridshift_plan::{Coordinate, LogicalPlan, output_labels, pinned_coordinates};
use serde_json::json;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Attributes, Catalog, Result,
    cf::{labels, units},
    zarr::write::{coordinates::CoordinateArray, views},
};

/// For each output of `plan`, the digest of each dimension's labels by the dimension's name, and of each
/// coordinate of each variable by `VARIABLE/COORDINATE`.
///
/// An index without bounds is left out, since the digest of its dimension covers it.
pub async fn label_digests(
    catalog: &dyn Catalog,
    plan: &LogicalPlan,
) -> Result<Vec<BTreeMap<String, String>>> {
    let (mut known, mut outputs) = (Digests::new(catalog), Vec::new());
    for mut output in output_labels(catalog.dataset(), plan)? {
        for (variable, coordinates) in &output.coordinates {
            for coordinate in coordinates {
                if !coordinate.is_index() || !coordinate.bounds.is_empty() {
                    let digest = known.of(coordinate).await?;
                    output.digests.insert(format!("{variable}/{}", coordinate.name), digest);
                }
            }
        }
        outputs.push(output.digests);
    }
    Ok(outputs)
}

/// Refuses `plan` if a coordinate that it pins has other values in `catalog`.
pub(crate) async fn check(catalog: &dyn Catalog, plan: &LogicalPlan) -> Result<()> {
    let mut known = Digests::new(catalog);
    for (coordinate, expected) in pinned_coordinates(catalog.dataset(), plan)? {
        if known.of(&coordinate).await? != expected {
            return Err(InvalidRequest::ChangedLabels(coordinate.name).into());
        }
    }
    Ok(())
}

/// Reads each coordinate once, however many variables have it.
struct Digests<'a> {
    catalog: &'a dyn Catalog,
    by_description: BTreeMap<String, String>,
}

impl<'a> Digests<'a> {
    fn new(catalog: &'a dyn Catalog) -> Self {
        Self { catalog, by_description: BTreeMap::new() }
    }

    /// A hash of the values of `coordinate` and of its bounds.
    async fn of(&mut self, coordinate: &Coordinate) -> Result<String> {
        let description = json!(coordinate).to_string();
        if let Some(digest) = self.by_description.get(&description) {
            return Ok(digest.clone());
        }
        let (mut hasher, mut attributes) = (Box::new(Xxh3::new()), Attributes::new());
        for Coordinate { name, view, .. } in [coordinate].into_iter().chain(&coordinate.bounds) {
            if let Some(array) = views::read(self.catalog, name, view).await? {
                // Bounds have the units of their coordinate (CF conventions, section 7.1).
                attributes.extend(array.attributes.clone());
                hash(&mut hasher, &array, &attributes);
            }
        }
        let digest = format!("{:016x}", hasher.digest());
        self.by_description.insert(description, digest.clone());
        Ok(digest)
    }
}

/// Adds what the values of `array` mean by these `attributes`. Dates count as instants.
fn hash(hasher: &mut Xxh3, array: &CoordinateArray, attributes: &Attributes) {
    let decoded = labels::of_values(array.values.clone(), array.encoding.as_ref(), attributes);
    let are_dates = matches!(decoded, Ok(Some(Labels::Times(_))));
    let units = units::spelled_alike(attributes).filter(|_| !are_dates);
    hasher.update(json!([array.shape, units]).to_string().as_bytes());
    let Ok(Some(decoded)) = decoded else {
        return hasher.update(format!("{:?}", array.values.bytes).as_bytes());
    };
    for index in 0..decoded.count() {
        match &decoded {
            Labels::Times(times) => hasher.update(&times.nanos_since_1970(index).to_le_bytes()),
            Labels::Integers(values) => hasher.update(&values.get(index).to_le_bytes()),
            Labels::Floats { values, .. } => hasher.update(&values[index as usize].to_le_bytes()),
            Labels::Text(texts) => {
                hasher.update(json!(texts[index as usize]).to_string().as_bytes());
            }
        }
    }
}
