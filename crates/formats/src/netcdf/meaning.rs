//! Whether the same numbers in two files' coordinates mean the same (journal 304).

use serde_json::Value;

use crate::{
    Attributes,
    cf::{decode::DECODING_ATTRIBUTES, units::spelled_alike},
};

/// The attributes that give a whole projection as text, which differs between versions of GDAL.
const PROJECTION_TEXTS: [&str; 5] = ["crs_wkt", "spatial_ref", "epsg_code", "proj4", "proj4text"];

/// Whether both state units, and not the same.
pub(super) fn units_differ(ours: &Attributes, theirs: &Attributes) -> bool {
    spelled_alike(ours).zip(spelled_alike(theirs)).is_some_and(|(ours, theirs)| ours != theirs)
}

/// Whether both are grid mappings, and disagree about the projection or one of its parameters.
pub(super) fn projections_differ(ours: &Attributes, theirs: &Attributes) -> bool {
    let both = |key: &str| ours.get(key).zip(theirs.get(key));
    // Neither case nor spacing counts in WKT or in the code of an authority.
    let plain = |text: &Value| text.to_string().to_lowercase().replace("\\n", "").replace(' ', "");
    let differs = |key: &str| both(key).is_some_and(|(ours, theirs)| plain(ours) != plain(theirs));
    let parameters: Vec<_> = (ours.keys())
        .filter(|key| both("grid_mapping_name").is_some() && !is_about_storage(key))
        .filter_map(|key| parameter(ours, key).zip(parameter(theirs, key)))
        .collect();
    // One file may have a parameter in single precision.
    let is_near = |(a, b): (&f64, &f64)| (a - b).abs() <= a.abs() * f64::from(f32::EPSILON);
    differs("grid_mapping_name")
        || parameters.iter().any(|(ours, theirs)| !ours.iter().zip(theirs).all(is_near))
        || parameters.is_empty() && PROJECTION_TEXTS.into_iter().any(differs)
}

fn is_about_storage(key: &str) -> bool {
    key.starts_with('_') || DECODING_ATTRIBUTES.contains(&key)
}

/// The numbers of a projection's parameter. Longitudes are from 0 to 360.
fn parameter(attributes: &Attributes, key: &str) -> Option<Vec<f64>> {
    let value = attributes.get(key)?;
    let items = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
    let wrap =
        |number: f64| if key.contains("longitude") { number.rem_euclid(360.0) } else { number };
    items.iter().map(|item| item.as_f64().map(wrap)).collect()
}
