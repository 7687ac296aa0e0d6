//! NetCDF attributes as JSON, and the masks and packing that they give a variable.

use gridshift_grid::{Dtype, Encoding};
use netcdf_reader::{NcArrayValue, NcAttrValue, NcAttribute, NcValue, NcVariable};
use serde_json::Value;

use super::header::default_fill;
use crate::{
    Attributes,
    cf::{decode, scalar::StoredNumber, valid_range},
    join::Values,
    json,
};

/// The attributes that no longer apply once a reader has unpacked the values.
pub(super) const PACKING_ATTRIBUTES: [&str; 8] = [
    "_FillValue",
    "missing_value",
    "scale_factor",
    "add_offset",
    "_Unsigned",
    "valid_range",
    "valid_min",
    "valid_max",
];

/// The `attributes` as xarray would write them in Zarr. A value of a compound type becomes an object.
pub(super) fn to_json(attributes: &[NcAttribute]) -> Attributes {
    fn all<T: Clone + Into<Value>>(values: &[T]) -> Vec<Value> {
        values.iter().cloned().map(Into::into).collect()
    }
    let convert = |NcAttribute { name, value }: &NcAttribute| {
        let float = |number: f64| match number {
            _ if name != "missing_value" || number.is_finite() => float_or_name(number),
            _ if number.is_nan() => Value::Null,
            _ => json::mask(number),
        };
        let values = match value {
            NcAttrValue::Chars(text) => vec![text.trim_end_matches('\0').into()],
            NcAttrValue::Strings(values) => all(values),
            NcAttrValue::Bytes(values) => all(values),
            NcAttrValue::Shorts(values) => all(values),
            NcAttrValue::Ints(values) => all(values),
            NcAttrValue::Int64s(values) => all(values),
            NcAttrValue::UBytes(values) => all(values),
            NcAttrValue::UShorts(values) => all(values),
            NcAttrValue::UInts(values) => all(values),
            NcAttrValue::UInt64s(values) => all(values),
            NcAttrValue::Floats(values) => {
                values.iter().map(|&value| float(value.into())).collect()
            }
            NcAttrValue::Doubles(values) => values.iter().copied().map(float).collect(),
            NcAttrValue::UserDefined { values, .. } => values.iter().map(user_defined).collect(),
        };
        (name.clone(), <[Value; 1]>::try_from(values).map_or_else(Value::Array, |[only]| only))
    };
    attributes.iter().map(convert).collect()
}

/// `number`, or its name if JSON cannot hold it.
fn float_or_name(number: f64) -> Value {
    if number.is_finite() {
        number.into()
    } else {
        number.to_string().replace("inf", "Infinity").into()
    }
}

/// A value of one of NetCDF-4's user-defined types. The elements of an array are listed in C order.
fn user_defined(value: &NcValue) -> Value {
    match value {
        &NcValue::Byte(number) => number.into(),
        &NcValue::Short(number) => number.into(),
        &NcValue::Int(number) => number.into(),
        &NcValue::Int64(number) => number.into(),
        &NcValue::UByte(number) => number.into(),
        &NcValue::UShort(number) => number.into(),
        &NcValue::UInt(number) => number.into(),
        &NcValue::UInt64(number) => number.into(),
        &NcValue::Float(number) => float_or_name(number.into()),
        &NcValue::Double(number) => float_or_name(number),
        &NcValue::Char(letter) => char::from(letter).to_string().into(),
        NcValue::String(text) => text.as_str().into(),
        NcValue::Enum(own) => own.value.as_i128().and_then(serde_json::Number::from_i128).into(),
        NcValue::Opaque(bytes) => bytes.as_slice().into(),
        NcValue::Compound(fields) => {
            fields.iter().map(|own| (own.name.clone(), user_defined(&own.value))).collect()
        }
        NcValue::Array(NcArrayValue { values, .. }) | NcValue::VLen(values) => {
            values.iter().map(user_defined).collect()
        }
    }
}

/// The encoding of a data variable whose unwritten elements have the bits `fill`. Rewrites its
/// `attributes` for Zarr.
pub(super) fn encoding(
    variable: &NcVariable,
    dtype: Dtype,
    fill: u64,
    attributes: &mut Attributes,
) -> Result<Encoding, String> {
    // The NetCDF conventions make the default fill value a missing value. For floats, where it is
    // 9.97e36, it can be nothing else. Writers do use it as data in integers (journal 105).
    // Zarr has no such default, so a rechunk must declare it, even beside a `missing_value`.
    if dtype.is_float() && !attributes.contains_key("_FillValue") {
        let default = StoredNumber::of(dtype, default_fill(dtype)).float();
        attributes.insert("_FillValue".into(), default.into());
    }
    // A NetCDF result hides from other readers a range that would mask its values (journal 1202).
    for key in ["valid_range", "valid_min", "valid_max"] {
        if let Some(bounds) = attributes.remove(&format!("source_{key}")) {
            attributes.entry(key).or_insert(bounds);
        }
    }
    let mut encoding = decode::encoding(dtype, fill, false, attributes)?;
    valid_range::add(&mut encoding, attributes);
    if [encoding.scale, encoding.offset].iter().flatten().any(|number| !number.is_finite()) {
        return Err("its scale_factor or add_offset is not finite".into());
    }
    if encoding.scale.or(encoding.offset).is_some() {
        encoding.decoded =
            if is_packed_in_single(variable, dtype) { Dtype::F32 } else { Dtype::F64 };
    }
    Ok(encoding)
}

/// NetCDF's default fill value, if readers disagree whether it is data in a variable of integers:
/// netCDF4 masks it unless there is a `_FillValue`, and xarray does not (journal 317). In bytes, and
/// as the greatest plain unsigned integer, it is an ordinary number.
pub(super) fn doubtful_element(encoding: &Encoding, attributes: &Attributes) -> Option<u64> {
    let (dtype, is_packed) = (encoding.dtype, encoding.scale.or(encoding.offset).is_some());
    let is_signed = matches!(dtype, Dtype::I16 | Dtype::I32 | Dtype::I64);
    let is_unusual = !dtype.is_float()
        && dtype.bytes() > 1
        && (is_packed || is_signed && encoding.unsigned.is_none());
    let bits = default_fill(dtype);
    let is_masked = decode::decode_value(encoding, bits).float().is_nan();
    (is_unusual && !is_masked && !attributes.contains_key("_FillValue")).then_some(bits)
}

/// Values are unpacked in the type of the attributes (CF conventions, section 8.1). As in xarray,
/// an offset without a scale, or a wide integer, is unpacked in double precision.
fn is_packed_in_single(variable: &NcVariable, dtype: Dtype) -> bool {
    let is_single =
        |name| variable.attribute(name).map(|found| matches!(found.value, NcAttrValue::Floats(_)));
    is_single("scale_factor") == Some(true)
        && is_single("add_offset") != Some(false)
        && (dtype.bytes() <= 2 || dtype == Dtype::F32)
}

/// The values of a coordinate with these stored `bytes`. Packing in single precision cannot be
/// described in a Zarr result, so it is undone, and taken out of the `attributes`.
pub(super) fn coordinate_values(
    variable: &NcVariable,
    dtype: Dtype,
    bytes: Vec<u8>,
    attributes: &mut Attributes,
) -> Result<Values, String> {
    if !is_packed_in_single(variable, dtype) {
        return Ok(Values::Numbers(dtype, bytes));
    }
    let packing =
        Encoding { decoded: Dtype::F32, ..decode::encoding(dtype, 0, false, attributes)? };
    attributes.retain(|key, _| !PACKING_ATTRIBUTES.contains(&key.as_str()));
    let unpack = |element| (decode::masked_value(&packing, element) as f32).to_ne_bytes();
    Ok(Values::Numbers(Dtype::F32, bytes.chunks_exact(dtype.bytes()).flat_map(unpack).collect()))
}
