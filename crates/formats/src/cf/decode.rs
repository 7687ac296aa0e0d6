//! What attributes mean to xarray: which arrays are coordinates, and how values are masked and
//! scaled. Where xarray departs from the conventions in a way that changes a value, this follows
//! xarray (journal 042).
//!
//! See the CF conventions on [missing
//! data](https://cfconventions.org/cf-conventions/cf-conventions.html#missing-data) and on [packed
//! data](https://cfconventions.org/cf-conventions/cf-conventions.html#packed-data).

use base64::prelude::{BASE64_STANDARD, Engine};
use gridshift_grid::{Dtype, Encoding};
use serde_json::Value;

use super::scalar::StoredNumber;
use crate::Attributes;

const FILL_VALUE: &str = "_FillValue";
const MISSING_VALUE: &str = "missing_value";

/// Every element is compared with every masked value, so their number is limited.
const MAX_MASKED_VALUES: usize = 256;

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
    let fill_values = if fill_masks {
        vec![StoredNumber::of(dtype, fill)]
    } else {
        numbers(attributes, FILL_VALUE)?
    };
    if !dtype.is_float() && fill_values.iter().any(|it| it.float().fract().abs() > 0.0) {
        // xarray truncates it in Zarr v3, and ignores it in v2.
        return Err(format!("it holds integers, but its {FILL_VALUE} has a fraction"));
    }
    let missing_values = missing_values(attributes)?;
    let scale = numbers(attributes, "scale_factor")?.first().map(|number| number.float());
    let offset = numbers(attributes, "add_offset")?.first().map(|number| number.float());
    let unsigned = match attributes.get("_Unsigned").and_then(Value::as_str) {
        Some("true") if dtype.with_unsigned(Some(true)) != dtype => Some(true),
        Some("false") if dtype.with_unsigned(Some(false)) != dtype => Some(false),
        _ => None,
    };
    let viewed = dtype.with_unsigned(unsigned);

    let mut missing: Vec<u64> = fill_values.iter().flat_map(|it| it.equals_in(dtype)).collect();
    missing.extend(fill_values.iter().chain(&missing_values).flat_map(|it| it.equals_in(viewed)));
    let is_time = holds_times(attributes);
    // xarray writes NaT as the least integer, and names no fill value for it.
    missing.extend((dtype == Dtype::I64 && is_time).then_some(i64::MIN as u64));
    missing.sort_unstable();
    missing.dedup();
    if missing.len() > MAX_MASKED_VALUES {
        return Err(format!("its {MISSING_VALUE} lists more than {MAX_MASKED_VALUES} values"));
    }
    if !missing.is_empty() && attributes.get("dtype").is_some_and(|it| it == "bool") {
        return Err("it holds booleans and has a mask, which xarray would read as True".into());
    }

    let declared = !fill_values.is_empty() || attributes.contains_key(MISSING_VALUE);
    let masked = fill_values.iter().chain(&missing_values).any(|number| !number.float().is_nan())
        || has_text(attributes, MISSING_VALUE);
    let is_packed = scale.or(offset).is_some();
    // Packed floats whose only mask is NaN are scaled in their own precision, unless they are times.
    let keeps_precision = declared && !masked && !is_time && !has_duration_units(attributes);
    let decoded = match (is_packed, dtype.is_float()) {
        (true, true) if keeps_precision && dtype == Dtype::F16 => {
            return Err("it would be scaled in half precision".into());
        }
        (true, true) if keeps_precision => dtype,
        // JSON has no single precision, so xarray sees scale and offset as float64.
        (true, _) => Dtype::F64,
        (false, false) if masked && dtype.bytes() <= 2 => Dtype::F32,
        // Masked times stay 64-bit integers, since they have NaT for what is missing.
        (false, false) if masked && !(is_time && dtype.bytes() == 8) => Dtype::F64,
        (false, _) => viewed,
    };
    let extreme_type = match decoded {
        Dtype::U64 if is_time => Dtype::I64,
        Dtype::I64 | Dtype::U64 => decoded,
        _ => Dtype::F64,
    };

    // Under `_Unsigned: false`, xarray takes only a signed `_FillValue` from an attribute.
    let as_signed =
        (fill_masks && unsigned == Some(false)).then(|| vec![StoredNumber::of(viewed, fill)]);
    restate_fill_value(attributes, dtype, &as_signed.unwrap_or(fill_values));
    // A NaN masks nothing that is not missing anyway, but it can set the precision of scaling.
    if attributes.get(MISSING_VALUE).is_some_and(Value::is_null) && !is_packed {
        attributes.remove(MISSING_VALUE);
    }
    Ok(Encoding {
        dtype,
        fill,
        missing,
        scale,
        offset,
        decoded,
        unsigned,
        extreme_type,
        is_boolean: false,
    })
}

/// The numbers in `missing_value`. Text masks nothing in xarray, not even `"-9999"`, and it turns
/// the numbers that are listed with it into text.
fn missing_values(attributes: &Attributes) -> Result<Vec<StoredNumber>, String> {
    if has_text(attributes, MISSING_VALUE) {
        return Ok(Vec::new());
    }
    numbers(attributes, MISSING_VALUE)
}

/// Writes `_FillValue` as xarray would in Zarr v3.
fn restate_fill_value(attributes: &mut Attributes, dtype: Dtype, fill_values: &[StoredNumber]) {
    match fill_values[..] {
        [value] if dtype.is_float() => {
            let text = BASE64_STANDARD.encode(value.float().to_le_bytes());
            attributes.insert(FILL_VALUE.into(), text.into());
        }
        [StoredNumber::Integer(value)] => {
            attributes.insert(FILL_VALUE.into(), serde_json::Number::from_i128(value).into());
        }
        _ => {}
    }
}

/// The number that the stored `bits` stand for, once masked and scaled.
pub(crate) fn decode_value(encoding: &Encoding, bits: u64) -> StoredNumber {
    if encoding.missing.contains(&bits) {
        return StoredNumber::Float(f64::NAN);
    }
    let stored = StoredNumber::of(encoding.dtype.with_unsigned(encoding.unsigned), bits);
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

/// The values of the attribute `key`, which may be absent, one value or a list.
fn values<'a>(attributes: &'a Attributes, key: &str) -> impl Iterator<Item = &'a Value> {
    let values = match attributes.get(key) {
        None => &[],
        Some(Value::Array(values)) => values.as_slice(),
        Some(value) => std::slice::from_ref(value),
    };
    values.iter().filter(|value| !value.is_null())
}

fn has_text(attributes: &Attributes, key: &str) -> bool {
    values(attributes, key).any(Value::is_string)
}

fn numbers(attributes: &Attributes, key: &str) -> Result<Vec<StoredNumber>, String> {
    let parse = |value: &Value| {
        let number =
            value.as_str().map_or_else(|| StoredNumber::parse(value), StoredNumber::parse_text);
        number.ok_or_else(|| format!("its {key} {value} is not a number"))
    };
    values(attributes, key).map(parse).collect()
}

/// Whether xarray decodes an array with these attributes to dates or to durations.
fn holds_times(attributes: &Attributes) -> bool {
    let text = |key| attributes.get(key).and_then(Value::as_str).unwrap_or_default();
    text("units").contains(" since ") || text("dtype").starts_with("timedelta64")
}

/// Whether xarray treats the units as those of a duration, even where it does not convert the
/// numbers.
fn has_duration_units(attributes: &Attributes) -> bool {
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
    fn masks_and_decoded_types_are_xarrays() {
        let minus_9999 = u64::from((-9999.0_f32).to_bits());
        for (dtype, attributes, missing, decoded) in [
            (I16, json!({}), vec![], I16),
            (I16, json!({"_FillValue": -1}), vec![0xffff], F32),
            (I32, json!({"missing_value": [1, 2.0, 2.5, 1e20]}), vec![1, 2], F64),
            (I16, json!({"scale_factor": 0.5}), vec![], F64),
            (I8, json!({"_Unsigned": "true"}), vec![], U8),
            (I8, json!({"_Unsigned": "true", "_FillValue": -2}), vec![0xfe], F32),
            (I8, json!({"_Unsigned": "true", "missing_value": -2}), vec![], F32),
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
