//! [Kerchunk's references](https://fsspec.github.io/kerchunk/spec.html), which VirtualiZarr writes
//! too: one JSON file, or a folder of Parquet files.

pub(crate) mod json;
pub(crate) mod parquet;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use serde_json::value::RawValue;

/// Whether `key` is that of a metadata document, and not of a chunk.
pub(crate) fn is_document(key: &str) -> bool {
    let name = key.rsplit('/').next().unwrap_or_default();
    matches!(name, ".zarray" | ".zattrs" | ".zgroup" | "zarr.json")
}

/// The text of a metadata document, which is given as a string or as the object itself.
fn document(value: &RawValue) -> Result<Bytes, String> {
    match value.get().as_bytes() {
        text @ [b'{', ..] => Ok(Bytes::copy_from_slice(text)),
        text => match serde_json::from_slice::<String>(text) {
            Ok(text) => inline(text.as_bytes()),
            Err(_) => Err("one of its metadata documents is not inline".into()),
        },
    }
}

/// The bytes that an inline value stands for.
fn inline(value: &[u8]) -> Result<Bytes, String> {
    match value.strip_prefix(b"base64:") {
        Some(text) => {
            BASE64_STANDARD.decode(text).map(Bytes::from).map_err(|error| error.to_string())
        }
        None => Ok(Bytes::copy_from_slice(value)),
    }
}
