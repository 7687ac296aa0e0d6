//! The attributes of an array that lies in several files (journal 2410).
//!
//! Each is equal in all files, or says how one file stores its values, or is left out. One that says
//! what the values mean must not differ.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::format::SINCE_WITH_GAPS;
use crate::{
    Attributes,
    cf::{attributes::OWN_LABEL, decode::DECODING_ATTRIBUTES, units, valid_range},
};

/// The attributes that say what quantity an array holds, apart from its units.
const MEANING: [&str; 9] = [
    "standard_name",
    "cell_methods",
    "positive",
    "flag_values",
    "flag_masks",
    "flag_meanings",
    "units_metadata",
    "GRIB_stepType",
    "GRIB_typeOfLevel",
];
/// The attributes that name coordinates, which are compared themselves.
const REFERENCES: [&str; 4] = ["coordinates", "bounds", "climatology", "grid_mapping"];

/// How the units of two data variables with these attributes differ, if they do.
pub(super) fn difference_in_units(ours: &Attributes, theirs: &Attributes) -> Option<String> {
    ["units", "calendar"].into_iter().find_map(|key| {
        // An absent attribute differs from any other: the files could mean different things by it.
        let values = Some([ours.get(key), theirs.get(key)]).filter(|[a, b]| a != b)?;
        let texts = values.map(|value| Some(value?.as_str()?.replace(SINCE_WITH_GAPS, " since ")));
        if matches!(&texts, [Some(ours), Some(theirs)] if units::are_same(ours, theirs)) {
            return None;
        }
        let [ours, theirs] = values.map(|value| value.map_or("absent".into(), Value::to_string));
        Some(format!("its attribute {key} is {ours} and {theirs}"))
    })
}

/// Fails with the numbers of two of `all` that state different meanings, and with the difference.
pub(super) fn check_meaning<'a>(
    all: impl Iterator<Item = (usize, &'a Attributes)>,
) -> Result<(), ([usize; 2], String)> {
    let (mut known, mut seen) = (BTreeMap::new(), BTreeSet::new());
    // Files share one copy of attributes that they store alike.
    for (number, attributes) in all.filter(|(_, own)| seen.insert(std::ptr::from_ref(*own))) {
        for (key, value) in attributes.iter().filter(|(key, _)| is_meaning(key)) {
            for (subject, statement) in statements(key, value) {
                let (first, spelled, stated) = known
                    .entry((key, subject))
                    .or_insert_with(|| (number, value, statement.clone()));
                if *stated != statement {
                    return Err((
                        [*first, number],
                        format!("attribute {key} is {spelled} and {value}"),
                    ));
                }
            }
        }
    }
    Ok(())
}

/// The attributes of the first of `all` that do not hold for another. One that the other lacks holds
/// for it only if it `may_be_absent`.
pub(super) fn disputed<'a>(
    mut all: impl Iterator<Item = &'a Attributes>,
    may_be_absent: impl Fn(&str) -> bool,
) -> BTreeSet<&'a String> {
    let (Some(first), mut disputed) = (all.next(), BTreeSet::new()) else { return BTreeSet::new() };
    let is_handled = |key: &str| {
        [&DECODING_ATTRIBUTES[..], &valid_range::ATTRIBUTES, &REFERENCES]
            .iter()
            .any(|keys| keys.contains(&key))
    };
    for other in all.filter(|other| !std::ptr::eq(*other, first)) {
        let is_disputed = |(key, value): &(&String, &Value)| match other.get(*key) {
            Some(own) => own != *value && !is_meaning(key),
            None => !may_be_absent(key),
        };
        disputed.extend(
            first.iter().filter(is_disputed).map(|(key, _)| key).filter(|key| !is_handled(key)),
        );
    }
    disputed
}

fn is_meaning(key: &str) -> bool {
    MEANING.contains(&key) || key.starts_with(OWN_LABEL)
}

/// What the attribute `key` states, however it is spelled. `cell_methods` state something of each dimension.
fn statements(key: &str, value: &Value) -> BTreeMap<String, Vec<String>> {
    if let ("cell_methods", Some(text)) = (key, value.as_str()) {
        return cell_methods(text);
    }
    let text = value.as_str().map_or_else(|| value.to_string(), String::from).to_lowercase();
    let words = text.split(|letter: char| letter.is_whitespace() || "[],\"".contains(letter));
    // Writers put `unknown` for what they do not know.
    let words: Vec<_> = (words.filter(|word| !word.is_empty() && !text.ends_with("unknown")))
        .map(|word| word.parse::<f64>().map_or_else(|_| word.into(), |number| number.to_string()))
        .collect();
    (!words.is_empty()).then(|| (String::new(), words)).into_iter().collect()
}

/// The methods that this `text` names for each dimension, without comments (CF conventions, section 7.3).
pub(super) fn cell_methods(text: &str) -> BTreeMap<String, Vec<String>> {
    let outside: Vec<_> = text.split(['(', ')']).step_by(2).collect();
    let text = outside.join(" ").replace(':', ": ").replace(',', " ");
    let (mut methods, mut names, mut has_method) =
        (BTreeMap::<_, Vec<String>>::new(), Vec::new(), false);
    let mut words = text.split_whitespace().peekable();
    while let Some(word) = words.next() {
        // CMIP5 has `time: maximum within days` for the daily maxima that CMIP6 calls `time: maximum`.
        if matches!(word, "within" | "over") && words.next_if_eq(&"days").is_some() {
            continue;
        }
        if let Some(name) = word.strip_suffix(':') {
            if std::mem::take(&mut has_method) {
                names.clear();
            }
            names.push(if name == "valid_time" { "time" } else { name });
            continue;
        }
        has_method = true;
        for &name in &names {
            let own = methods.entry(name.to_owned()).or_default();
            own.push(word.to_lowercase());
            // A mean of means is a mean.
            own.dedup();
        }
    }
    methods
}
