//! Finding the time of a variable, whatever it is called (journal 1640).
//!
//! By the [CF conventions](https://cfconventions.org/cf-conventions/cf-conventions.html#time-coordinate)
//! a time coordinate is known by its units alone. It may label a dimension, be auxiliary, or be a scalar.

use gridshift_grid::Times;
use serde_json::Value;

use super::attributes;
use crate::{Attributes, Coordinate};

/// The units of dates that a file spells in a way of its own, once they are restated.
pub(crate) const RESTATED_UNITS: &str = "seconds since 1970-01-01";

/// A coordinate that gives a variable its dates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TimeAxis<'a> {
    pub coordinate: &'a str,
    /// The variable's dimension that the dates lie along. `None` if they are one scalar.
    pub dim: Option<&'a str>,
}

/// The time axes of a variable with these `dims` and `attributes`, the likeliest first.
///
/// `dated` has the coordinates that hold dates, and `labels_of` gives a dimension's own. An auxiliary
/// coordinate counts only if no dimension has dates, and a scalar only if there is neither.
pub(crate) fn find<'a>(
    (dims, attributes): (&'a [String], &Attributes),
    dated: impl Iterator<Item = (&'a str, &'a Coordinate)>,
    labels_of: impl Fn(&str) -> Option<&'a Coordinate>,
) -> Vec<TimeAxis<'a>> {
    let rank = |(name, coordinate): (&'a str, &'a Coordinate)| {
        let (kind, dim) = match &coordinate.dims[..] {
            [dim] if dim == name && dims.contains(dim) => (0, Some(dim)),
            // Labels with units, such as a forecast's steps, say what their dimension is.
            [dim] if dims.contains(dim) => {
                let has_units = |own: &Coordinate| own.attributes.contains_key("units");
                (!labels_of(dim).is_some_and(has_units)).then_some((1, Some(dim)))?
            }
            [] => (2, None),
            [dim] if dim == name && coordinate.shape == [1] => (2, None),
            _ => return None,
        };
        let is_listed = attributes::coordinates(attributes).any(|listed| listed == name);
        let axis = TimeAxis { coordinate: name, dim: dim.map(String::as_str) };
        Some((kind, kind > 0 && !is_listed, likelihood(name, &coordinate.attributes), axis))
    };
    let mut ranked: Vec<_> = dated.filter_map(rank).collect();
    ranked.sort_unstable();
    let of_best_kind = ranked.iter().take_while(|other| other.0 == ranked[0].0);
    of_best_kind.map(|&(.., axis)| axis).collect()
}

/// Orders the dates of one variable. Its time comes before, say, the start of its forecast.
fn likelihood(name: &str, attributes: &Attributes) -> u8 {
    match (name, text(attributes, "axis"), text(attributes, "standard_name")) {
        ("time", ..) | (_, Some("T"), _) => 0,
        (.., Some("time")) => 1,
        (.., None) => 2,
        _ => 3,
    }
}

fn text<'a>(attributes: &'a Attributes, key: &str) -> Option<&'a str> {
    attributes.get(key).and_then(Value::as_str)
}

/// Whether `attributes` have the units `UNIT since DATE`.
pub(crate) fn has_date_units(attributes: &Attributes) -> bool {
    text(attributes, "units").is_some_and(|units| units.contains(" since "))
}

/// Whether `attributes` are those of CDO's absolute time axis, on which 20200131.5 is a noon.
pub(crate) fn has_absolute_units(attributes: &Attributes) -> bool {
    matches!(text(attributes, "units"), Some("day as %Y%m%d.%f" | "day as %Y%m%d"))
}

/// The `numbers` of an absolute time axis in [`RESTATED_UNITS`], to the second as in CDO.
pub(crate) fn of_absolute(
    numbers: impl Iterator<Item = f64>,
    attributes: &Attributes,
) -> Result<Vec<i64>, String> {
    let calendar = text(attributes, "calendar").unwrap_or("standard");
    let seconds = |number: f64| {
        let date = (0.0..1e10).contains(&number).then_some(number as i64)?;
        let day = Times::days_since_1970([date / 10_000, date / 100 % 100, date % 100], calendar)?;
        Some(day * 86_400 + (number.fract() * 86_400.0).round() as i64)
    };
    let refuse = |number| format!("{number} is no day of the calendar `{calendar}`");
    numbers.map(|number| seconds(number).ok_or_else(|| refuse(number))).collect()
}

/// A date as WRF and MPAS spell it, `2020-01-31_12:00:00`, or with `T` or a space, in [`RESTATED_UNITS`].
pub(crate) fn of_text(date: &str) -> Option<i64> {
    let numbers = |part: &str, separator| {
        let parsed: Option<Vec<i64>> =
            part.split(separator).map(|field| field.parse::<u16>().ok().map(i64::from)).collect();
        <[i64; 3]>::try_from(parsed?).ok()
    };
    let (day, clock) = date.trim_end().split_once(['_', 'T', ' '])?;
    let [hour, minute, second] = numbers(clock, ':')?;
    let day = Times::days_since_1970(numbers(day, '-')?, "standard")?;
    Some(((day * 24 + hour) * 60 + minute) * 60 + second)
}

/// Gives bounds the units and the calendar of the dates that they bound (CF conventions, section 7.1).
/// `all` has the attributes of the arrays with these `names`.
pub(crate) fn inherit_date_units(names: &[&str], all: &mut [Attributes]) {
    for parent in 0..all.len() {
        let name = text(&all[parent], "bounds").or(text(&all[parent], "climatology"));
        let has_dates = has_date_units(&all[parent]) || has_absolute_units(&all[parent]);
        let Some(name) = name.filter(|_| has_dates) else { continue };
        let Some(bounds) = names.iter().position(|other| *other == name) else { continue };
        for key in ["units", "calendar"] {
            if let Some(value) = all[parent].get(key).cloned() {
                all[bounds].entry(key).or_insert(value);
            }
        }
    }
}
