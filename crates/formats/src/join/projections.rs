//! Whether two grid mappings describe one projection (CF conventions, appendix F).

use serde_json::Value;

use crate::{Attributes, cf::decode::DECODING_ATTRIBUTES};

/// The attributes that give a whole projection as text, which differs between versions of GDAL.
const PROJECTION_TEXTS: [&str; 5] = ["crs_wkt", "spatial_ref", "epsg_code", "proj4", "proj4text"];
/// The parameters that are no numbers.
const TEXT_PARAMETERS: [&str; 3] = ["grid_mapping_name", "sweep_angle_axis", "fixed_angle_axis"];
/// The parameters that are 0 unless they are stated.
const ZERO_BY_DEFAULT: [&str; 4] =
    ["false_easting", "false_northing", "longitude_of_prime_meridian", "north_pole_grid_longitude"];

/// Whether both are grid mappings, and disagree about the projection or one of its parameters.
pub(super) fn differ(ours: &Attributes, theirs: &Attributes) -> bool {
    let texts = |key: &str| plain_text(ours, key).zip(plain_text(theirs, key));
    let differs = |key: &str| texts(key).is_some_and(|(ours, theirs)| ours != theirs);
    let codes_differ = |key: &str| {
        texts(key).is_some_and(|(ours, theirs)| {
            epsg_code(&ours).zip(epsg_code(&theirs)).is_some_and(|(a, b)| a != b)
        })
    };
    let parameters: Vec<_> = (ours.keys().chain(theirs.keys()))
        .filter(|key| !key.starts_with('_') && !DECODING_ATTRIBUTES.contains(&key.as_str()))
        .filter_map(|key| parameter(ours, key).zip(parameter(theirs, key)))
        .collect();
    // One file may have a parameter in single precision.
    let is_near = |(a, b): (&f64, &f64)| (a - b).abs() <= a.abs() * f64::from(f32::EPSILON);
    TEXT_PARAMETERS.into_iter().any(differs)
        || parameters.iter().any(|(ours, theirs)| {
            ours.len() != theirs.len() || !ours.iter().zip(theirs).all(is_near)
        })
        || PROJECTION_TEXTS.into_iter().any(codes_differ)
        || parameters.is_empty() && PROJECTION_TEXTS.into_iter().any(differs)
}

/// Whether a grid mapping says no more than that the coordinates are latitudes and longitudes.
pub(super) fn is_geographic(attributes: &Attributes) -> bool {
    attributes.get("grid_mapping_name").is_some_and(|name| name == "latitude_longitude")
        || PROJECTION_TEXTS
            .iter()
            .filter_map(|key| plain_text(attributes, key))
            .any(|text| text.starts_with("geogc") || epsg_code(&text) == Some(4326))
}

/// Neither case nor spacing counts in WKT or in the code of an authority.
fn plain_text(attributes: &Attributes, key: &str) -> Option<String> {
    Some(
        attributes
            .get(key)?
            .to_string()
            .to_lowercase()
            .replace("\\n", "")
            .replace([' ', '"', '\\'], ""),
    )
}

/// The code that a [plain](plain_text) `text` gives the whole system, as in `epsg:3006`, or at the end of WKT.
fn epsg_code(text: &str) -> Option<u32> {
    let (_, code) = text.strip_suffix("]]").unwrap_or(text).rsplit_once("epsg")?;
    code.trim_start_matches([':', ',']).parse().ok()
}

/// The numbers of a projection's parameter, which may be given as text. Longitudes are from 0 to 360.
fn parameter(attributes: &Attributes, key: &str) -> Option<Vec<f64>> {
    // GDAL's `GeoTransform` says where one tile lies.
    attributes.get("grid_mapping_name").filter(|_| key != "GeoTransform")?;
    let mut numbers: Vec<f64> = match attributes.get(key) {
        None => ZERO_BY_DEFAULT.contains(&key).then(|| vec![0.0])?,
        Some(Value::String(text)) => {
            let words = text.split([' ', ',']).filter(|word| !word.is_empty());
            words.map(|word| word.parse().ok()).collect::<Option<_>>()?
        }
        Some(Value::Array(items)) => items.iter().map(Value::as_f64).collect::<Option<_>>()?,
        Some(number) => vec![number.as_f64()?],
    };
    for number in numbers.iter_mut().filter(|_| key.contains("longitude")) {
        *number = number.rem_euclid(360.0);
    }
    // Two equal standard parallels are one.
    numbers.dedup();
    Some(numbers)
}
