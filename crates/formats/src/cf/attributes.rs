//! What a result's attributes keep of the source's, and what they add by the CF conventions.

use gridshift_grid::{Method, Op};
use gridshift_plan::{AxisRole, RequestFlags};
use serde_json::Value;

use crate::{
    Attributes,
    zarr::write::{QUANTILE, array::ResultArray},
};

/// Attributes about the stored numbers, which are untrue of numbers derived from them.
const ABOUT_STORED_VALUES: [&str; 10] = [
    "_FillValue",
    "_Unsigned",
    "actual_range",
    "add_offset",
    "dtype",
    "missing_value",
    "scale_factor",
    "valid_max",
    "valid_min",
    "valid_range",
];

/// Attributes that name other arrays.
const REFERENCES: [&str; 5] =
    ["ancillary_variables", "bounds", "climatology", "coordinates", "grid_mapping"];

/// The attributes of a group. The history names no time, place or version, on which a result's
/// bytes must not depend.
pub(crate) fn of_group(source: &Attributes, request: &RequestFlags) -> Attributes {
    let mut attributes = source.clone();
    append(&mut attributes, "history", "\n", format!("gridshift run {request}").trim_end());
    attributes
}

/// The attributes of `array`, given its variable's. `count` names the array of valid counts.
pub(crate) fn of_array(source: &Attributes, array: &ResultArray, count: &str) -> Attributes {
    let branch = array.variable.branch();
    if branch.is_rechunk() {
        return source.clone();
    }
    let op = branch.reduce.iter().find(|op| op.name() == array.field.suffix);
    let op = op.unwrap_or(&Op::Count);
    let mut attributes = derived(source);
    if *op == Op::Count {
        describe_count(&mut attributes, &array.variable.name);
    } else {
        attributes.insert("ancillary_variables".into(), count.into());
    }
    // The mean of durations is a duration, which xarray knows only by this attribute.
    if let Some(dtype) = source.get("dtype").filter(|it| *it != "bool")
        && !matches!(op, Op::Count | Op::Var)
    {
        attributes.insert("dtype".into(), dtype.clone());
    }
    if let (Op::Var, Some(Value::String(units))) = (op, attributes.get_mut("units")) {
        let is_symbol = units.chars().all(char::is_alphabetic);
        *units = if is_symbol { format!("{units}2") } else { format!("({units})2") };
    }
    if matches!(op, Op::Quantile(levels) if levels.len() == 1) {
        add_coordinates(&mut attributes, [QUANTILE]);
    }
    let axes = array.variable.dims.iter().zip(&array.variable.roles);
    let reduced =
        axes.filter(|(_, role)| **role != AxisRole::Kept).map(|(dim, _)| format!("{dim}:"));
    let words: Vec<_> = reduced.chain([cell_method(op, branch.method)]).collect();
    append(&mut attributes, "cell_methods", " ", &words.join(" "));
    attributes
}

/// What is still true of numbers that are computed from an array with these attributes.
pub(crate) fn derived(source: &Attributes) -> Attributes {
    let mut attributes = source.clone();
    attributes.retain(|key, _| !ABOUT_STORED_VALUES.contains(&key.as_str()));
    attributes
}

/// The arrays that these attributes name.
pub(crate) fn references(attributes: &Attributes) -> impl Iterator<Item = &str> {
    let lists = REFERENCES.iter().filter_map(|key| attributes.get(*key)?.as_str());
    lists.flat_map(str::split_whitespace).map(|name| name.trim_end_matches(':'))
}

/// The auxiliary coordinates that these attributes name.
pub(crate) fn coordinates(attributes: &Attributes) -> impl Iterator<Item = &str> {
    attributes.get("coordinates").and_then(Value::as_str).unwrap_or_default().split_whitespace()
}

/// Makes them name these too.
pub(crate) fn add_coordinates<'a>(
    attributes: &mut Attributes,
    names: impl IntoIterator<Item = &'a str>,
) {
    for name in names {
        if !coordinates(attributes).any(|known| known == name) {
            append(attributes, "coordinates", " ", name);
        }
    }
}

/// Takes out the names of arrays that are not there, of which xarray would warn.
pub(crate) fn prune_references(attributes: &mut Attributes, exists: impl Fn(&str) -> bool) {
    attributes.retain(|key, value| {
        let Some(names) = value.as_str().filter(|_| REFERENCES.contains(&key.as_str())) else {
            return true;
        };
        let kept: Vec<_> =
            names.split_whitespace().filter(|name| exists(name.trim_end_matches(':'))).collect();
        *value = kept.join(" ").into();
        value != ""
    });
}

fn describe_count(attributes: &mut Attributes, variable: &str) {
    attributes.insert("standard_name".into(), "number_of_observations".into());
    attributes.insert("long_name".into(), format!("number of valid values of {variable}").into());
    attributes.insert("units".into(), "1".into());
    attributes.remove("calendar");
    attributes.remove("cell_methods");
}

fn cell_method(op: &Op, method: Method) -> String {
    match op {
        Op::Min => "minimum".into(),
        Op::Max => "maximum".into(),
        Op::Var => "variance".into(),
        Op::Std => "standard_deviation".into(),
        // A count is the sum of a one for each valid value.
        Op::Count => "sum".into(),
        Op::Quantile(_) => format!("quantile (comment: {method} method)"),
        Op::Mean | Op::Median | Op::Sum => op.name().into(),
    }
}

fn append(attributes: &mut Attributes, key: &str, separator: &str, text: &str) {
    let joined = match attributes.get(key).and_then(Value::as_str) {
        Some(earlier) if !earlier.is_empty() => format!("{earlier}{separator}{text}"),
        _ => text.to_owned(),
    };
    attributes.insert(key.into(), joined.into());
}
