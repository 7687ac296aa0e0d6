//! What attributes mean: which arrays are coordinates, and how values are masked and scaled.
//! The conventions decide which numbers are data (journal 071). Where they leave the precision of
//! scaling open, this follows xarray (journal 042).
//!
//! See the CF conventions on [missing
//! data](https://cfconventions.org/cf-conventions/cf-conventions.html#missing-data) and on [packed
//! data](https://cfconventions.org/cf-conventions/cf-conventions.html#packed-data).

use gridshift_grid::{Dtype, Encoding, Times};
use serde_json::Value;

use super::{
    attributes::CFTIME_FILL,
    mask::{FILL_VALUE, MISSING_VALUE, Masks},
    scalar::{StoredNumber, numbers},
};
use crate::Attributes;

/// The attributes that say what stored numbers stand for.
pub(crate) const DECODING_ATTRIBUTES: [&str; 8] = [
    FILL_VALUE,
    MISSING_VALUE,
    "scale_factor",
    "add_offset",
    "_Unsigned",
    "dtype",
    "units",
    "calendar",
];

/// The arrays that `attributes` name as coordinates, bounds or grid mappings, and so not as data.
pub(crate) fn coordinate_names(attributes: &Attributes) -> impl Iterator<Item = &str> {
    ["coordinates", "bounds", "climatology", "grid_mapping"]
        .into_iter()
        .filter_map(|key| attributes.get(key)?.as_str())
        .flat_map(str::split_whitespace)
        .map(|name| name.trim_end_matches(':'))
}

/// The encoding of a numeric array whose unwritten elements have the bits `fill`. If `fill_masks`,
/// as in Zarr v2, that value also means missing data. Rewrites `attributes` as xarray would write
/// them in Zarr v3.
pub(crate) fn encoding(
    dtype: Dtype,
    fill: u64,
    fill_masks: bool,
    attributes: &mut Attributes,
) -> Result<Encoding, String> {
    let (scale, offset) = (number(attributes, "scale_factor")?, number(attributes, "add_offset")?);
    let unsigned = unsigned(dtype, attributes);
    let viewed = dtype.with_unsigned(unsigned);
    let masks = Masks::read(dtype, viewed, fill_masks.then_some(fill), attributes)?;
    let is_time = holds_times(attributes);
    let no_date = match dtype {
        // xarray writes NaT as the least integer, and names no fill value for it.
        Dtype::I64 if is_time => Some(i64::MIN as u64),
        // An earlier job's dates in a model's calendar have that number even in floats.
        Dtype::F64 if attributes.contains_key(CFTIME_FILL) => Some((i64::MIN as f64).to_bits()),
        _ => None,
    };
    let missing = masks.bits(no_date)?;
    let is_boolean = attributes.get("dtype").is_some_and(|dtype| dtype == "bool");
    if is_boolean && !missing.is_empty() {
        return Err("it holds booleans and has a mask, which xarray would read as True".into());
    }

    let (masked, is_packed) = (masks.has_number(), scale.or(offset).is_some());
    // Packed floats whose only mask is NaN are scaled in their own precision, unless they are times.
    let keeps_precision =
        masks.is_declared(attributes) && !masked && !is_time && !has_duration_units(attributes);
    let decoded = match (is_packed, dtype.is_float()) {
        (true, true) if keeps_precision && dtype == Dtype::F16 => {
            return Err("it would be scaled in half precision".into());
        }
        (true, true) if keeps_precision => dtype,
        // JSON has no single precision, so xarray sees scale and offset as float64.
        (true, _) => Dtype::F64,
        (false, false) if masked && dtype.bytes() <= 2 => Dtype::F32,
        (false, false) if masked && dtype.bytes() == 4 => Dtype::F64,
        (false, _) => viewed,
    };
    let extreme_type = match decoded {
        // Times have NaT for an empty cell. Other masked integers need NaN.
        Dtype::I64 | Dtype::U64 if is_time => Dtype::I64,
        Dtype::I64 | Dtype::U64 if !masked => decoded,
        _ => Dtype::F64,
    };

    masks.restate(attributes);
    // A NaN masks nothing that is not missing anyway, but it can set the precision of scaling.
    if attributes.get(MISSING_VALUE).is_some_and(Value::is_null) && !is_packed {
        attributes.remove(MISSING_VALUE);
    }
    let text = |key| attributes.get(key).and_then(Value::as_str);
    let calendar = text("calendar").unwrap_or("standard");
    let date_range = text("units").and_then(|units| Times::datetime64_range(units, calendar));
    let plain = Encoding::plain(dtype);
    Ok(Encoding {
        fill,
        missing,
        scale,
        offset,
        decoded,
        unsigned,
        extreme_type,
        is_boolean,
        date_range,
        ..plain
    })
}

/// What `_Unsigned` says, if that changes how `dtype` is read. Rewrites it as xarray spells it.
fn unsigned(dtype: Dtype, attributes: &mut Attributes) -> Option<bool> {
    let value = attributes.get_mut("_Unsigned")?;
    let unsigned = value.as_bool().or_else(|| value.as_str()?.to_lowercase().parse().ok())?;
    *value = unsigned.to_string().into();
    Some(unsigned).filter(|_| dtype.with_unsigned(Some(unsigned)) != dtype)
}

/// The number that the stored `bits` stand for, once masked and scaled.
pub(crate) fn decode_value(encoding: &Encoding, bits: u64) -> StoredNumber {
    if encoding.missing.contains(&bits) {
        return StoredNumber::Float(f64::NAN);
    }
    let stored = StoredNumber::of(encoding.dtype.with_unsigned(encoding.unsigned), bits);
    if encoding.valid_min.is_some_and(|least| stored.float() < least)
        || encoding.valid_max.is_some_and(|greatest| stored.float() > greatest)
    {
        return StoredNumber::Float(f64::NAN);
    }
    scaled(encoding, stored)
}

/// The value that the number `stored` stands for, if it is not masked.
pub(crate) fn scaled(encoding: &Encoding, stored: StoredNumber) -> StoredNumber {
    match (encoding.scale, encoding.offset) {
        (None, None) => stored,
        (scale, offset) if encoding.decoded == Dtype::F32 => {
            let scaled = stored.float() as f32 * scale.unwrap_or(1.0) as f32;
            StoredNumber::Float((scaled + offset.unwrap_or(0.0) as f32).into())
        }
        (scale, offset) => {
            StoredNumber::Float(stored.float() * scale.unwrap_or(1.0) + offset.unwrap_or(0.0))
        }
    }
}

/// The value of one element in native byte order, NaN if it is missing.
pub(crate) fn masked_value(encoding: &Encoding, element: &[u8]) -> f64 {
    decode_value(encoding, bits_of(element)).float()
}

/// The bits of one element in native byte order, zero-extended.
pub(crate) fn bits_of(element: &[u8]) -> u64 {
    let append = |bits, byte: &u8| bits << 8 | u64::from(*byte);
    if cfg!(target_endian = "little") {
        element.iter().rev().fold(0, append)
    } else {
        element.iter().fold(0, append)
    }
}

fn number(attributes: &Attributes, key: &str) -> Result<Option<f64>, String> {
    match numbers(attributes, key)?[..] {
        [] => Ok(None),
        [number] => Ok(Some(number.float())),
        _ => Err(format!("its {key} is not one number")),
    }
}

/// Whether xarray decodes an array with these attributes to dates or to durations.
fn holds_times(attributes: &Attributes) -> bool {
    let text = |key| attributes.get(key).and_then(Value::as_str).unwrap_or_default();
    text("units").contains(" since ") || text("dtype").starts_with("timedelta64")
}

/// Whether xarray treats the units as those of a duration, even where it does not convert the
/// numbers.
pub(crate) fn has_duration_units(attributes: &Attributes) -> bool {
    const UNITS: [&str; 7] =
        ["days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds"];
    attributes.get("units").and_then(Value::as_str).is_some_and(|units| UNITS.contains(&units))
}

#[cfg(test)]
mod tests {
    use Dtype::{F32, F64, I8, I16, I32, U8};
    use serde_json::json;

    use super::*;

    #[test]
    fn masks_are_compared_as_stored_and_types_are_xarrays() {
        let minus_9999 = u64::from((-9999.0_f32).to_bits());
        for (dtype, attributes, missing, decoded) in [
            (I16, json!({}), vec![], I16),
            (I16, json!({"_FillValue": -1}), vec![0xffff], F32),
            (I32, json!({"missing_value": [1, 2.0, 2.5, 1e20]}), vec![1, 2], F64),
            (I16, json!({"scale_factor": 0.5}), vec![], F64),
            (I8, json!({"_Unsigned": "true"}), vec![], U8),
            (I8, json!({"_Unsigned": "true", "_FillValue": -2}), vec![0xfe], F32),
            (I8, json!({"_Unsigned": "true", "missing_value": -2}), vec![0xfe], F32),
            (I16, json!({"missing_value": ["-2", 1, "none"]}), vec![1, 0xfffe], F32),
            (F32, json!({"missing_value": 1e20}), vec![1e20_f32.to_bits().into()], F32),
            (F32, json!({"missing_value": 3.402_823_5e38}), vec![f32::MAX.to_bits().into()], F32),
            (F32, json!({"missing_value": 1e39}), vec![], F32),
            (F32, json!({"_FillValue": "AAAAAICHw8A="}), vec![minus_9999], F32),
            (F32, json!({"_FillValue": 0}), vec![0, 1 << 31], F32),
            (F32, json!({"_FillValue": "NaN", "scale_factor": 2.0}), vec![], F32),
            (F32, json!({"_FillValue": "NaN", "scale_factor": 2.0, "units": "days"}), vec![], F64),
            (F32, json!({"_FillValue": -9999, "scale_factor": 2.0}), vec![minus_9999], F64),
        ] {
            let found = encoding(dtype, 0, false, &mut attributes.as_object().unwrap().clone());
            let found = found.unwrap();
            assert_eq!((found.missing, found.decoded), (missing, decoded), "{attributes}");
        }
    }
}
