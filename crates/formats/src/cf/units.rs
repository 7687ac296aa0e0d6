//! The spellings of units (journal 304).

use crate::Attributes;

/// The spellings of common units, in lower case and without punctuation or a final `s`.
const SPELLINGS: [&[&str]; 27] = [
    &["m", "meter", "metre"],
    &["km", "kilometer", "kilometre"],
    &["cm", "centimeter", "centimetre"],
    &["mm", "millimeter", "millimetre"],
    &["um", "µm", "micrometer", "micrometre", "micron"],
    &["nm", "nanometer", "nanometre"],
    &["pa", "pascal"],
    &["hpa", "hectopascal", "mb", "mbar", "millibar"],
    &["dbar", "decibar"],
    &["s", "sec", "second"],
    &["min", "minute"],
    &["h", "hr", "hour"],
    &["d", "day"],
    &["yr", "year"],
    &["k", "kelvin", "degk", "degreek", "degreesk", "degreeskelvin"],
    &["degc", "c", "celsiu", "degreec", "degreesc", "degreecelsiu", "degreescelsiu"],
    &["degf", "fahrenheit", "degreef", "degreesf"],
    &["rad", "radian"],
    &["degree", "n", "north", "e", "east", "arcdeg", "arcdegree", "decimaldegree"],
    &["west", "w", "degw", "degwest", "degreew", "degreesw", "degreewest", "degreeswest"],
    // Without its last letter, `degrees_S` is `degrees`.
    &["south", "degsouth", "degrees", "degreesouth", "degreessouth"],
    &["ft", "foot", "feet"],
    &["week", "wk"],
    &["month", "mon"],
    &["%", "percent"],
    &["kg/m3", "kgm-3"],
    &["sigma", "sigmalevel"],
];
/// What writers put for no unit.
const NO_UNITS: [&str; 9] =
    ["", "1", "-", "none", "unknown", "dimensionless", "level", "layer", "index"];

/// The units in `attributes` in one spelling, if there are any.
pub(crate) fn spelled_alike(attributes: &Attributes) -> Option<String> {
    let given = attributes.get("units")?.as_str()?.to_lowercase();
    let given =
        given.replace([' ', '_', '^', '*', '[', ']', '(', ')'], "").replace(['°', 'º'], "deg");
    let given = given.trim_end_matches('.');
    let singular = given.strip_suffix('s').filter(|rest| rest.len() > 1).unwrap_or(given);
    if NO_UNITS.contains(&given) || NO_UNITS.contains(&singular) {
        return None;
    }
    let known = SPELLINGS.iter().find(|all| all.contains(&singular)).map(|all| all[0]);
    Some(known.unwrap_or(if given.starts_with("deg") { "degree" } else { singular }).into())
}
