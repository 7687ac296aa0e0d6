//! Zarr data types that are read as the simpler types in which they are stored.
//!
//! Dates, durations and booleans become integers, with the attributes by which xarray turns them back. So the
//! rest of the engine sees one kind of time, and a boolean mask can be summed.

use serde_json::{Value, json};
use zarrs::{array::DataType, plugin::ExtensionName};

use crate::Attributes;

const BYTE_STRING: &str = "null_terminated_bytes";

/// Rewrites the data type in an array's metadata, of either Zarr format, and returns the attributes
/// to add.
pub(crate) fn as_stored(array: &mut Attributes) -> Attributes {
    let is_v2 = array.contains_key("dtype");
    let field = if is_v2 { "dtype" } else { "data_type" };
    let given = array.get(field).cloned().unwrap_or_default();
    let fill = array.get("fill_value").cloned().unwrap_or_default();
    let retyped =
        [times, booleans, byte_strings].into_iter().find_map(|convert| convert(&given, &fill));
    let Some(RetypedArray { v2, v3, fill, attributes }) = retyped else { return Attributes::new() };
    array.insert(field.into(), if is_v2 { v2 } else { v3 }.into());
    array.insert("fill_value".into(), fill);
    attributes.into_iter().map(|(key, value)| (key.into(), value.into())).collect()
}

struct RetypedArray {
    /// The new type's name in each format.
    v2: String,
    v3: String,
    fill: Value,
    attributes: Vec<(&'static str, String)>,
}

fn times(given: &Value, fill: &Value) -> Option<RetypedArray> {
    let settings = &given["configuration"];
    let (order, is_date, symbol) = if let Some(dtype) = given.as_str() {
        let (kind, symbol) = dtype.strip_suffix(']')?.split_once("8[")?;
        (kind.strip_suffix(['M', 'm'])?, kind.ends_with('M'), symbol)
    } else {
        let is_date = given["name"] == "numpy.datetime64";
        let is_time = is_date || given["name"] == "numpy.timedelta64";
        (
            "",
            is_date,
            settings["unit"].as_str().filter(|_| is_time && settings["scale_factor"] == 1)?,
        )
    };
    let unit = match symbol {
        "D" => "days",
        "h" => "hours",
        "m" => "minutes",
        "s" => "seconds",
        "ms" => "milliseconds",
        "us" => "microseconds",
        "ns" => "nanoseconds",
        _ => return None,
    };
    Some(RetypedArray {
        v2: format!("{order}i8"),
        v3: "int64".into(),
        fill: if fill == "NaT" { i64::MIN.into() } else { fill.clone() },
        attributes: if is_date {
            vec![
                ("units", format!("{unit} since 1970-01-01")),
                ("calendar", "proleptic_gregorian".into()),
            ]
        } else {
            // xarray has no durations that are coarser than seconds.
            let resolution = if symbol.ends_with('s') { symbol } else { "s" };
            vec![("units", unit.into()), ("dtype", format!("timedelta64[{resolution}]"))]
        },
    })
}

fn booleans(given: &Value, fill: &Value) -> Option<RetypedArray> {
    // In Zarr v2 the fill value masks. Booleans cannot be NaN, so those stay the numbers 0 and 1.
    let is_masked = given == "|b1" && fill.is_boolean();
    (given == "|b1" || given == "bool").then(|| RetypedArray {
        v2: "|i1".into(),
        v3: "int8".into(),
        fill: fill.as_bool().map(u8::from).into(),
        attributes: if is_masked { Vec::new() } else { vec![("dtype", "bool".into())] },
    })
}

/// Rewrites NumPy's `|S` strings, which NetCDF's characters become. zarrs knows them only as raw
/// bits.
fn byte_strings(given: &Value, _: &Value) -> Option<RetypedArray> {
    let len: u16 = match given.as_str() {
        Some(dtype) => dtype.strip_prefix("|S")?.parse().ok()?,
        None if given["name"] == BYTE_STRING => {
            given["configuration"]["length_bytes"].as_u64()?.try_into().ok()?
        }
        None => return None,
    };
    let (v2, v3) = (format!("|V{len}"), format!("r{}", 8 * u32::from(len)));
    Some(RetypedArray { v2, v3, fill: json!(vec![0; len.into()]), attributes: Vec::new() })
}

/// The length of the byte strings that the Zarr v3 type `name` stands for, if it does.
pub(crate) fn byte_string_len(name: &str) -> Option<u64> {
    Some(name.strip_prefix('r')?.parse::<u64>().ok()? / 8)
}

/// Whether elements of `data_type`, [as it is stored](as_stored), are text.
pub(crate) fn is_text(data_type: &DataType) -> bool {
    data_type.name_v3().is_some_and(|name| {
        matches!(&*name, "string" | "fixed_length_utf32") || byte_string_len(&name).is_some()
    })
}

/// Turns raw bits back into byte strings, in the metadata of a Zarr v3 array.
pub(crate) fn restore_byte_strings(array: &mut Value) {
    if let Some(len) = array["data_type"].as_str().and_then(byte_string_len) {
        array["data_type"] =
            json!({ "name": BYTE_STRING, "configuration": { "length_bytes": len } });
        array["fill_value"] = "".into();
    }
}
