//! JSON as Python writes it, with bare `NaN` and `Infinity`, which the standard does not have.
//!
//! They are read as the strings by which Zarr spells them. `missing_value` is the exception: to
//! xarray a number there masks and a string does not, so the two are kept apart.

use std::io::{self, Read};

use serde::de::DeserializeOwned;
use serde_json::Value;

/// Stand-ins for the infinities in a `missing_value`, which a [`Value`] cannot hold as numbers.
const INFINITY: &str = r#"{"float":"Infinity"}"#;
const NEGATIVE_INFINITY: &str = r#"{"float":"-Infinity"}"#;

/// Each bare word, what it is read as, and what it is read as in a `missing_value`.
const WORDS: [(&str, &str, &str); 5] = [
    ("NaN", r#""NaN""#, "null"),
    ("Infinity", r#""Infinity""#, INFINITY),
    ("1e999", r#""Infinity""#, INFINITY),
    ("-Infinity", r#""-Infinity""#, NEGATIVE_INFINITY),
    ("-1e999", r#""-Infinity""#, NEGATIVE_INFINITY),
];

/// Parses `text`, without holding a copy of it.
pub(crate) fn parse<T: DeserializeOwned>(text: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(text).or_else(|_| {
        let standard = StandardJson { text, ..StandardJson::default() };
        serde_json::from_reader(standard)
    })
}

/// A reader that turns Python's JSON into standard JSON, by rewriting its bare words.
#[derive(Default)]
struct StandardJson<'a> {
    text: &'a [u8],
    /// What has been taken from `text`, and not yet read.
    pending: &'a [u8],
    in_string: bool,
    in_missing_value: bool,
}

impl<'a> StandardJson<'a> {
    /// Consumes the next word, escape sequence or byte, and returns its replacement.
    fn next_piece(&mut self) -> Option<&'a [u8]> {
        let (text, byte) = (self.text, *self.text.first()?);
        let word = WORDS.iter().find(|word| !self.in_string && text.starts_with(word.0.as_bytes()));
        if let Some((word, usual, as_mask)) = word {
            self.text = &text[word.len()..];
            return Some(if self.in_missing_value { as_mask } else { usual }.as_bytes());
        }
        if byte == b'"' {
            if !self.in_string {
                self.in_missing_value = text.starts_with(br#""missing_value""#);
            }
            self.in_string = !self.in_string;
        }
        self.text.split_off(..if byte == b'\\' { text.len().min(2) } else { 1 })
    }
}

impl Read for StandardJson<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.pending.is_empty() {
            self.pending = self.next_piece().unwrap_or_default();
        }
        self.pending.read(out)
    }
}

/// The infinity that `value` stands in for, if it does.
pub(crate) fn infinity(value: &Value) -> Option<f64> {
    value["float"].as_str()?.parse().ok().filter(|number: &f64| number.is_infinite())
}

/// The value that stands for `number` in a `missing_value`.
pub(crate) fn mask(number: f64) -> Value {
    if number.is_finite() {
        return number.into();
    }
    serde_json::json!({ "float": if number > 0.0 { "Infinity" } else { "-Infinity" } })
}

/// The text of a document. An infinite `missing_value` is written as `1e999`, which is valid JSON,
/// and which Python and JavaScript read as infinity.
pub(crate) fn to_text(document: &Value) -> String {
    document.to_string().replace(INFINITY, "1e999").replace(NEGATIVE_INFINITY, "-1e999")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse(text: &str) -> Value {
        super::parse(text.as_bytes()).unwrap()
    }

    #[test]
    fn only_bare_words_are_quoted() {
        let parsed = parse(r#"{"a": [NaN, -Infinity], "NaN \" Infinity \\": Infinity}"#);
        assert_eq!(parsed, json!({"a": ["NaN", "-Infinity"], "NaN \" Infinity \\": "Infinity"}));
    }

    #[test]
    fn an_infinite_missing_value_is_written_back_as_a_number() {
        let parsed = parse(r#"{"missing_value": [1, -Infinity, Infinity], "z": Infinity}"#);
        let written = to_text(&parsed);
        assert_eq!(written, r#"{"missing_value":[1,-1e999,1e999],"z":"Infinity"}"#);
        assert_eq!(parse(&written), parsed);
    }
}
