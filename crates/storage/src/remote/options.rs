//! The credentials and endpoints of single stores, from `GRIDSHIFT_STORES`.
//!
//! **Invariant.** Options stay in the process that reads them. They are in no message or record, and
//! have no `Debug`.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{Bucket, Service, canonical_url};

/// Holds a JSON object, or the path of a file with one. Its keys are URLs.
const STORES_VARIABLE: &str = "GRIDSHIFT_STORES";

/// The options for one URL, by name.
pub(super) type Options = BTreeMap<String, String>;

/// The options for a bucket, or those for each URL on a web server, by that URL.
///
/// They are read anew each time, so an operator can replace expiring credentials under running nodes.
pub(super) fn options_of(bucket: Bucket) -> Result<BTreeMap<String, Options>, String> {
    let setting = std::env::var(STORES_VARIABLE).unwrap_or_default();
    let json = match setting.trim_start().chars().next() {
        None => return Ok(BTreeMap::new()),
        Some('{') => Ok(setting),
        Some(_) => std::fs::read_to_string(setting).map_err(|error| error.to_string()),
    };
    let options = json.and_then(|json| parse(&json, bucket));
    options.map_err(|problem| format!("{STORES_VARIABLE} cannot be used: {problem}"))
}

/// Parses into plain values first, since serde's errors of type quote the value.
fn parse(json: &str, wanted: Bucket) -> Result<BTreeMap<String, Options>, String> {
    let shape = "it must map URLs to objects of strings";
    let stores: Value = serde_json::from_str(json.trim_start_matches('\u{feff}'))
        .map_err(|error| error.to_string())?;
    let mut found = BTreeMap::new();
    for (url, options) in stores.as_object().ok_or(shape)? {
        let url = canonical_url(url).map_err(|problem| format!("in one of its URLs, {problem}"))?;
        let Some((bucket, key)) = Bucket::of(&url) else { continue };
        if bucket.service != Service::Web && !key.is_empty() {
            return Err(format!("options are for a whole bucket, so write {url} as {bucket}"));
        }
        let text = |(name, value): (&String, &Value)| match value {
            Value::String(text) => Ok((name.clone(), text.clone())),
            Value::Bool(flag) => Ok((name.clone(), flag.to_string())),
            _ => Err(shape),
        };
        if bucket.to_string() == wanted.to_string() {
            let options = options.as_object().ok_or(shape)?.iter().map(text);
            found.insert(url, options.collect::<Result<_, _>>()?);
        }
    }
    Ok(found)
}
