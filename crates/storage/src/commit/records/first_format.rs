//! Reads the records of Gridshift 0.1.0, so that its results can be verified and deleted (journal 1191).

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::json;

use super::{expected_object::ExpectedObject, limits::MAX_KEY_BYTES};
use crate::{Counts, Manifest, ManifestLimits, Staged};

/// The version of these records.
pub(super) const FORMAT: u32 = 1;
/// Gridshift 0.1.0 recorded no limits. This allows the longest manifest that it read, of 1 GiB.
const MAX_FILES: u64 = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstClaim {
    id: u64,
    #[serde(rename = "request_hash")]
    _request_hash: u128,
    description: String,
}

#[derive(Deserialize)]
struct FirstContents {
    labels: Vec<String>,
    /// The keys of the documents and coordinates.
    metadata: Vec<String>,
}

#[derive(Deserialize)]
struct FirstManifest {
    sub_shuffle: u64,
    label: String,
    counts: Counts,
    files: Vec<Staged>,
    #[serde(rename = "versions")]
    _versions: String,
}

/// The JSON of `record` in today's format, with what verifying and deleting need. `None` if it lacks
/// the first format's shape: no checksum covers the version, so a flipped bit can make any version 1.
pub(super) fn converted(record: &str) -> Option<String> {
    let converted = if let Ok(FirstClaim { id, description, .. }) = serde_json::from_str(record) {
        json!({"id": id, "result_format": 1, "request_hash": 0, "description": description})
    } else if let Ok(FirstContents { labels, metadata }) = serde_json::from_str(record) {
        let limits = ManifestLimits {
            sub_shuffles: labels.len() as u64,
            max_files: MAX_FILES,
            max_periods: 0,
            max_label_bytes: MAX_KEY_BYTES as u64,
            max_key_bytes: MAX_KEY_BYTES as u64,
        };
        let objects: BTreeMap<_, _> =
            metadata.into_iter().map(|key| (key, ExpectedObject::Unrecorded)).collect();
        json!({"labels": labels, "objects": objects, "limits": limits})
    } else {
        let FirstManifest { sub_shuffle, label, counts, files, .. } =
            serde_json::from_str(record).ok()?;
        let manifest = Manifest { sub_shuffle, label, counts, files, ..Manifest::default() };
        return serde_json::to_string(&manifest).ok();
    };
    Some(converted.to_string())
}
