//! The attributes of a result: which of the source's are kept, and which are added, such as
//! [`cell_methods`](https://cfconventions.org/cf-conventions/cf-conventions.html#cell-methods).

use gridshift_grid::{Dtype, InvalidRequest};
use gridshift_plan::{ResultArray, Stage, quoted};
use gridshift_reduce::{OutputArray, Reduction, ResultType};
use serde_json::Value;

use crate::Attributes;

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

/// Marks an array of cftime dates that may lack some, and holds the number that stands for none.
/// `gridshift.open` reads that as NaN (journal 061).
pub(crate) const CFTIME_FILL: &str = "cftime_fill_value";

/// With a dimension's name after it, the attribute that holds the one label which a variable has in
/// place of that dimension, such as the level of a GRIB variable beside others with several levels.
pub const OWN_LABEL: &str = "label_of_";

/// Says whether a temperature is on its scale or is a difference, or how dates treat leap seconds
/// (CF conventions, section 3.1.2). It is allowed only beside such units.
const UNITS_METADATA: &str = "units_metadata";

/// Attributes that name other arrays.
pub(super) const REFERENCES: [&str; 5] =
    ["ancillary_variables", "bounds", "climatology", "coordinates", "grid_mapping"];

/// The `inherited` attributes of a group, with a line of history for the `request` to `source`. It names
/// no time and no DEST, on which a result's bytes must not depend.
pub(crate) fn of_group(inherited: &Attributes, source: Option<&str>, request: &str) -> Attributes {
    /// A list of files may be far longer, and every group holds a copy.
    const MAX_SOURCE_CHARS: usize = 1000;
    let source = source.map(|name| match name.chars().nth(MAX_SOURCE_CHARS) {
        Some(_) => quoted(format!("{name:.MAX_SOURCE_CHARS$}...")),
        None => quoted(name.into()),
    });
    let version = concat!("# Gridshift ", env!("CARGO_PKG_VERSION"));
    let words = ["gridshift run", source.as_deref().unwrap_or_default(), request, version];
    let line = words.into_iter().filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ");
    let mut attributes = inherited.clone();
    append(&mut attributes, "history", "\n", &line);
    attributes
}

/// The array that a reduction reads.
pub(crate) struct ReducedArray<'a> {
    pub name: &'a str,
    pub attributes: &'a Attributes,
    /// The reduced dimensions.
    pub dims: &'a [String],
    /// The attributes of the coordinate of the first reduced dimension.
    pub coordinate: Option<&'a Attributes>,
}

/// The attributes of a `reduction` of `input`. If it is `written`, they name the arrays beside it.
pub(crate) fn of_reduction(
    input: &ReducedArray,
    reduction: &Reduction,
    written: Option<(&ResultArray, OutputArray)>,
) -> Attributes {
    let ReducedArray { name, attributes: source, dims, coordinate } = *input;
    let mut attributes = derived(source);
    if let Some(count) = written.and_then(|(result, _)| result.count.as_deref()) {
        attributes.insert("ancillary_variables".into(), count.into());
    }
    let description = |what: &str| format!("{what} of {name}");
    let result_type = match reduction.spec().result {
        // A sum of booleans counts them.
        ResultType::Float if written.is_some_and(|(_, output)| output.dtype == Dtype::I64) => {
            ResultType::Integer
        }
        declared => declared,
    };
    match result_type {
        ResultType::Float | ResultType::InputValue => keep_duration_type(&mut attributes, source),
        ResultType::SquaredFloat => square_units(&mut attributes),
        ResultType::Dimensionless | ResultType::Integer => {
            describe_other_quantity(&mut attributes, description(reduction.name()));
            attributes.insert("units".into(), "1".into());
        }
        ResultType::Coordinate => {
            let long_name = format!("{}: {}", dims[0], description(reduction.name()));
            describe_other_quantity(&mut attributes, long_name);
            describe_labels(&mut attributes, coordinate, reduction);
        }
        ResultType::ValidCount => {
            describe_count(&mut attributes, description("number of valid values"));
        }
    }
    if ["std", "var", "cov", "slope"].contains(&reduction.name()) {
        describe_difference(&mut attributes);
    }
    add_coordinates(
        &mut attributes,
        written.into_iter().flat_map(|(result, _)| result.auxiliary()),
    );
    let words: Vec<_> =
        dims.iter().map(|dim| format!("{dim}:")).chain([reduction.cell_method()]).collect();
    append(&mut attributes, "cell_methods", " ", &words.join(" "));
    attributes
}

/// The attributes of an expression of `operands`: those on which they all agree, their auxiliary
/// coordinates, and the `given` ones. An expression may give any quantity, so what names that comes
/// from `quantity`, or is left out.
pub(crate) fn of_map(
    operands: &[&Attributes],
    quantity: Option<&Attributes>,
    given: &Attributes,
) -> Attributes {
    const OF_QUANTITY: [&str; 4] = ["long_name", "standard_name", "units", UNITS_METADATA];
    let mut attributes = derived(operands[0]);
    attributes.retain(|key, value| {
        key != "ancillary_variables"
            && !OF_QUANTITY.contains(&key.as_str())
            && operands.iter().all(|operand| operand.get(key) == Some(value))
    });
    add_coordinates(&mut attributes, operands.iter().copied().flat_map(coordinates));
    // A mask or weights without a projection do not dispute that of the field.
    let mut mappings = operands.iter().filter_map(|operand| operand.get("grid_mapping"));
    if let Some(mapping) = mappings.next().filter(|first| mappings.all(|other| other == *first)) {
        attributes.insert("grid_mapping".into(), mapping.clone());
    }
    let of_quantity = |key: &str| Some((key.into(), quantity?.get(key)?.clone()));
    attributes.extend(OF_QUANTITY.into_iter().filter_map(of_quantity));
    attributes.extend(derived(given));
    let methods = attributes.get("cell_methods").and_then(Value::as_str).unwrap_or_default();
    if [": variance", ": standard_deviation"].iter().any(|spread| methods.contains(spread)) {
        describe_difference(&mut attributes);
    }
    attributes
}

/// The attributes of what a user's function returns: the `given` ones, or else as in xarray those of
/// the first of its `arguments`. It has the auxiliary coordinates of all.
pub(crate) fn of_function(
    arguments: &[&Attributes],
    given: Option<&str>,
) -> Result<Attributes, InvalidRequest> {
    if arguments.iter().any(|argument| holds_times(argument)) {
        let problem = "an argument of a function holds dates or durations, which is not supported";
        return Err(InvalidRequest::Plan(problem.into()));
    }
    let given: Option<Attributes> =
        given.map(|text| serde_json::from_str(text).unwrap_or_default());
    let mut attributes = derived(given.as_ref().unwrap_or(arguments[0]));
    if let Some(given) = given.as_ref().filter(|given| holds_times(given)) {
        keep_duration_type(&mut attributes, given);
    }
    attributes.remove("ancillary_variables");
    add_coordinates(&mut attributes, arguments.iter().copied().flat_map(coordinates));
    Ok(attributes)
}

/// Whether xarray decodes an array with these `attributes` as dates.
pub(crate) fn holds_dates(attributes: &Attributes) -> bool {
    attributes.get("units").and_then(Value::as_str).is_some_and(|units| units.contains(" since "))
}

/// Whether xarray decodes an array with these `attributes` as dates or as durations.
pub(crate) fn holds_times(attributes: &Attributes) -> bool {
    let dtype = attributes.get("dtype").and_then(Value::as_str);
    holds_dates(attributes) || dtype.is_some_and(|dtype| dtype.starts_with("timedelta"))
}

/// Makes xarray read a missing integer as NaN, though it has units such as `days`. xarray takes those
/// for a duration, and gives the least `int64` for a missing one, unless the array is packed.
pub(crate) fn make_missing_durations_visible(attributes: &mut Attributes) {
    const DURATIONS: [&str; 7] =
        ["days", "hours", "minutes", "seconds", "milliseconds", "microseconds", "nanoseconds"];
    let units = attributes.get("units").and_then(Value::as_str).unwrap_or_default();
    if DURATIONS.contains(&units)
        && attributes.get("_FillValue").is_some_and(Value::is_number)
        && !holds_times(attributes)
    {
        attributes.entry("scale_factor").or_insert(1.0.into());
    }
}

/// Refuses a `reduction` that would give dates as floats, in units or a calendar that xarray decodes
/// with cftime. That decodes the NaN of a cell without values as the epoch, which is a plausible date.
/// Also refuses a statistic of dates that is no date, but would be read as one.
pub(crate) fn check_empty_dates_are_visible(
    source: &Attributes,
    stage: &Stage,
    reduction: &Reduction,
) -> Result<(), InvalidRequest> {
    let text = |key: &str| source.get(key).and_then(Value::as_str);
    let (units, calendar) =
        (text("units").unwrap_or_default(), text("calendar").unwrap_or("standard"));
    let epoch = units.split_once(" since ").map(|(_, epoch)| epoch.trim_start_matches([' ', '-']));
    let holds_dates =
        epoch.is_some_and(|epoch| epoch.starts_with(|first: char| first.is_ascii_digit()));
    if holds_dates && ["sum", "std", "var"].contains(&reduction.name()) {
        let problem = format!("holds dates, and their {} is no date", reduction.name());
        return Err(InvalidRequest::variable(
            &stage.name,
            problem,
            "leave it out, or store it as a duration",
        ));
    }
    let needs_cftime = holds_dates && stage.pipeline.encoding().date_range.is_none();
    let output = OutputArray::of(reduction, &stage.pipeline.encoding());
    let keeps_units = reduction.spec().result.keeps_units();
    if !(needs_cftime && keeps_units && output.dtype == Dtype::F64) {
        return Ok(());
    }
    let problem = format!(
        "holds dates in the {calendar} calendar, as {units}, and xarray would read a missing {} \
         of those as a date",
        output.suffix
    );
    Err(InvalidRequest::variable(&stage.name, problem, "leave it out, or store it as a duration"))
}

/// The attributes that still apply to values computed from an array with `source`'s.
pub(crate) fn derived(source: &Attributes) -> Attributes {
    let mut attributes = source.clone();
    attributes.retain(|key, _| !ABOUT_STORED_VALUES.contains(&key.as_str()));
    attributes
}

/// The attributes `source` with those that are `added`, which are a JSON object, or else without any. Those
/// that decoding needs stay as they are, but for a new valid range.
pub(crate) fn edited(source: &Attributes, added: Option<&str>) -> Attributes {
    let is_for_decoding = |key: &str| {
        ABOUT_STORED_VALUES.contains(&key) && key != "actual_range"
            || key == CFTIME_FILL
            || holds_times(source) && ["units", "calendar"].contains(&key)
    };
    let mut attributes = source.clone();
    match added {
        Some(added) => {
            let added: Attributes = serde_json::from_str(added).unwrap_or_default();
            let may_be_added = |key: &str| !is_for_decoding(key) || key.starts_with("valid_");
            attributes.extend(added.into_iter().filter(|(key, _)| may_be_added(key)));
            // Null names no array, so it removes what described another grid.
            let names_grid = |key: &str| ["grid_mapping", "cell_measures"].contains(&key);
            attributes.retain(|key, value| !(value.is_null() && names_grid(key)));
            if attributes.get("units") != source.get("units") {
                make_missing_durations_visible(&mut attributes);
            }
        }
        None => attributes.retain(|key, _| is_for_decoding(key)),
    }
    attributes
}

/// The arrays that these attributes name.
pub(crate) fn references(attributes: &Attributes) -> impl Iterator<Item = &str> {
    REFERENCES.iter().flat_map(|key| named_by(attributes, key))
}

/// The arrays that the attribute `key` names.
pub(crate) fn named_by<'a>(
    attributes: &'a Attributes,
    key: &str,
) -> impl Iterator<Item = &'a str> + use<'a> {
    let names = attributes.get(key).and_then(Value::as_str).unwrap_or_default();
    names.split_whitespace().map(|name| name.trim_end_matches(':'))
}

/// The auxiliary coordinates that these attributes name.
pub(crate) fn coordinates(attributes: &Attributes) -> impl Iterator<Item = &str> {
    attributes.get("coordinates").and_then(Value::as_str).unwrap_or_default().split_whitespace()
}

/// Adds `names` to the `coordinates` attribute, but for those with spaces, which it cannot hold.
pub(crate) fn add_coordinates<'a>(
    attributes: &mut Attributes,
    names: impl IntoIterator<Item = &'a str>,
) {
    for name in names {
        if !name.contains(char::is_whitespace)
            && !coordinates(attributes).any(|known| known == name)
        {
            append(attributes, "coordinates", " ", name);
        }
    }
}

/// `attributes` without the names in `coordinates` for which `goes` holds. xarray takes every array
/// that is listed there for a coordinate.
pub(crate) fn without_coordinates(
    attributes: &Attributes,
    goes: impl Fn(&str) -> bool,
) -> Attributes {
    let mut others = attributes.clone();
    if coordinates(attributes).any(&goes) {
        others.remove("coordinates");
        add_coordinates(&mut others, coordinates(attributes).filter(|name| !goes(name)));
    }
    others
}

/// Removes references to arrays that do not exist, about which xarray would warn.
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

/// The mean of durations is a duration, which xarray knows only by the attribute `dtype`.
pub(crate) fn keep_duration_type(attributes: &mut Attributes, source: &Attributes) {
    if let Some(dtype) = source.get("dtype").filter(|dtype| *dtype != "bool") {
        attributes.insert("dtype".into(), dtype.clone());
    }
}

fn square_units(attributes: &mut Attributes) {
    if let Some(Value::String(units)) = attributes.get_mut("units") {
        let is_symbol = units.chars().all(char::is_alphabetic);
        *units = if is_symbol { format!("{units}2") } else { format!("({units})2") };
    }
}

/// Marks a temperature as a difference, which converts to other units without an offset.
fn describe_difference(attributes: &mut Attributes) {
    if let Some(Value::String(text)) = attributes.get_mut(UNITS_METADATA)
        && text.starts_with("temperature:")
    {
        *text = "temperature: difference".into();
    }
}

/// Takes out what describes the input's quantity, for a result that is another quantity.
fn describe_other_quantity(attributes: &mut Attributes, long_name: String) {
    let of_input = ["standard_name", "units", UNITS_METADATA, "calendar", CFTIME_FILL];
    attributes.retain(|key, _| !of_input.contains(&key.as_str()));
    attributes.insert("long_name".into(), long_name.into());
}

/// Makes the labels that `reduction` gives decode as their `coordinate` does, and names the number
/// that stands for no label.
fn describe_labels(
    attributes: &mut Attributes,
    coordinate: Option<&Attributes>,
    reduction: &Reduction,
) {
    if let Some(coordinate) = coordinate {
        let entry = |key: &str| Some((key.into(), coordinate.get(key)?.clone()));
        attributes.extend(["units", UNITS_METADATA, "calendar"].into_iter().filter_map(entry));
        keep_duration_type(attributes, coordinate);
    }
    let fill_key = match reduction.labels() {
        // Masked dates would reach cftime as NaN, which it decodes as the reference date.
        Some(labels) if labels.needs_cftime() => CFTIME_FILL,
        Some(labels) if !labels.dtype().is_float() => "_FillValue",
        _ => return,
    };
    attributes.insert(fill_key.into(), i64::MIN.into());
}

fn describe_count(attributes: &mut Attributes, long_name: String) {
    attributes.insert("standard_name".into(), "number_of_observations".into());
    attributes.insert("long_name".into(), long_name.into());
    attributes.insert("units".into(), "1".into());
    attributes.remove(UNITS_METADATA);
    attributes.remove("calendar");
    attributes.remove(CFTIME_FILL);
    attributes.remove("cell_methods");
}

fn append(attributes: &mut Attributes, key: &str, separator: &str, text: &str) {
    let joined = match attributes.get(key).and_then(Value::as_str) {
        Some(earlier) if !earlier.is_empty() => format!("{earlier}{separator}{text}"),
        _ => text.to_owned(),
    };
    attributes.insert(key.into(), joined.into());
}
