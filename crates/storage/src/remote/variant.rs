//! Which parameters of a URL's query may select the data (journal 2425).
//!
//! Signatures and credentials are renewed under running jobs, so they must not change an object's version.
//! `python/gridshift/stores.py` tells two queries apart by the same names.

use std::sync::LazyLock;

use regex::Regex;

use super::credentials::Options;

/// The parameters that sign a URL or say who asks.
const CREDENTIALS: &str = "(?i:x-(amz|goog)-.*|awsaccesskeyid|googleaccessid|key-pair-id|expires|sig|\
    signature|(.*[-_])?(auth|authorization|credentials?|password|secret)|.*token|(access|api)[-_]?key)";
/// Parameters that are part of a signature only beside another: Azure's, and `CloudFront`'s.
const SIGNED: [(&str, &str); 2] = [
    ("sig", "s[eiprstv]|s(pr|rt|ip|dd|es|cid|[au]oid)|sk([eotsv]|[ot]id)"),
    ("Key-Pair-Id", "Policy"),
];

/// Names the data that the entry of a web server selects, if its query is more than a signature.
pub(super) fn of_entry(entry: &Options) -> Option<String> {
    entry.get("variant").cloned().or_else(|| of_query(entry.get("query")?.trim_start_matches('?')))
}

/// The sorted parameters of `query` that may select the data, if it has any.
pub(super) fn of_query(query: &str) -> Option<String> {
    static PATTERNS: LazyLock<Vec<(Option<&str>, Regex)>> = LazyLock::new(|| {
        let whole = |names| Regex::new(&format!("^(?:{names})$")).expect("the pattern is valid");
        let signed = SIGNED.map(|(beside, names)| (Some(beside), whole(names)));
        signed.into_iter().chain([(None, whole(CREDENTIALS))]).collect()
    });
    let name_of = |parameter: &str| parameter.split('=').next().unwrap_or_default().to_owned();
    let has = |name: &str| query.split('&').any(|parameter| name_of(parameter) == name);
    let may_select = |parameter: &&str| {
        let mut patterns = PATTERNS.iter().filter(|(beside, _)| beside.is_none_or(has));
        !parameter.is_empty() && !patterns.any(|(_, names)| names.is_match(&name_of(parameter)))
    };
    let mut selecting: Vec<_> = query.split('&').filter(may_select).collect();
    selecting.sort_unstable();
    (!selecting.is_empty()).then(|| selecting.join("&"))
}
