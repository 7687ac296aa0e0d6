//! Rewriting the codecs that Python's numcodecs names, so that zarrs can parse them.
//!
//! Most are standard codecs under other names. Those that zarrs lacks, or would not undo to the same
//! bits as NumPy, become our [`plugin`]. A source is only ever decoded, so settings that only steer
//! an encoder may be replaced by anything.

use serde_json::{Value, json};

use super::plugin;
use crate::{Attributes, codec};

/// The codecs with which zarrs decodes coordinates itself. All others go through the plugin.
const KNOWN_TO_ZARRS: [&str; 7] = ["adler32", "blosc", "bz2", "gzip", "shuffle", "zlib", "zstd"];

/// Rewrites the codecs in an array's metadata, of either Zarr format.
pub(crate) fn normalize(array: &mut Attributes) {
    for (field, value) in array {
        match (field.as_str(), value) {
            ("codecs", Value::Array(codecs)) => normalize_v3(codecs),
            ("compressor", codec) => normalize_v2(codec),
            ("filters", Value::Array(filters)) => {
                filters.retain(|filter| !only_rounds(filter["id"].as_str(), filter));
                filters.iter_mut().for_each(normalize_v2_filter);
            }
            _ => {}
        }
    }
}

/// The plugin's description of the codec `id`, if it is one that the plugin decodes.
fn for_plugin(id: &str, settings: &Value) -> Option<Value> {
    (!KNOWN_TO_ZARRS.contains(&id) && codec::find(id, settings).is_ok())
        .then(|| json!({ "name": id, "settings": settings }))
}

/// The Zarr v3 codec that runs the plugin with this description.
fn plugin_v3(description: &Value) -> Value {
    json!({ "name": plugin::NAME, "configuration": { "codec": description } })
}

/// Whether the codec rounded values as they were written, and left nothing to undo.
fn only_rounds(id: Option<&str>, settings: &Value) -> bool {
    let same_type = settings["astype"].is_null() || settings["astype"] == settings["dtype"];
    matches!(id, Some("bitround" | "quantize")) && same_type
}

fn normalize_v2_filter(codec: &mut Value) {
    if codec["id"] == "blosc" {
        // zarrs takes Blosc only as the compressor, but it is a filter if a checksum follows it.
        *codec = json!({ "id": plugin::NAME, plugin::BLOSC: blosc_settings(codec) });
    } else {
        normalize_v2(codec);
    }
}

/// The Zarr v3 settings that decode what numcodecs wrote. Each chunk's header has all the rest.
fn blosc_settings(given: &Value) -> Value {
    let block_bytes = given["blocksize"].as_u64().unwrap_or(0);
    json!({ "cname": "lz4", "clevel": 1, "shuffle": "noshuffle", "blocksize": block_bytes })
}

fn normalize_v2(codec: &mut Value) {
    if let Some(description) = codec["id"].as_str().and_then(|id| for_plugin(id, codec)) {
        *codec = json!({ "id": plugin::NAME, "codec": description });
    }
}

fn normalize_v3(codecs: &mut Vec<Value>) {
    codecs.retain(|codec| !only_rounds(numcodecs_id(codec), &codec["configuration"]));
    // Pcodec stands in the place of `bytes`, but what it holds is those bytes.
    if let Some(at) = codecs.iter().position(|codec| numcodecs_id(codec) == Some("pcodec")) {
        codecs[at] = plugin_v3(&json!({ "name": "pcodec", "settings": {} }));
        codecs.insert(at, json!({ "name": "bytes", "configuration": { "endian": "little" } }));
    }
    put_filters_after_bytes(codecs);
    // The plugin decodes bytes, so it cannot stand in for a codec that works on an array.
    let mut is_serialized = false;
    for codec in codecs {
        if let Some(Value::Array(inner)) = codec.pointer_mut("/configuration/codecs") {
            normalize_v3(inner);
        }
        if codec["name"] == "reshape" && has_huge_integer(&codec["configuration"]["shape"]) {
            // zarrs overflows on that axis, and refuses this name.
            codec["name"] = "reshape of an axis that does not exist".into();
        }
        let name = codec["name"].as_str().or(codec.as_str()).unwrap_or_default();
        let description =
            for_plugin(name.trim_start_matches("numcodecs."), &codec["configuration"]);
        // The standard `crc32c` stays as it is, also where it follows a whole shard.
        let description = description.filter(|_| is_serialized && name != "crc32c");
        is_serialized |= name == "bytes" || name.contains("vlen");
        if let Some(normal) = description.as_ref().map(plugin_v3).or_else(|| standard_v3(codec)) {
            *codec = normal;
        }
    }
}

fn has_huge_integer(value: &Value) -> bool {
    value
        .as_array()
        .map_or(value.as_u64() > Some(1 << 62), |items| items.iter().any(has_huge_integer))
}

/// The codec that zarrs knows for one of numcodecs', if it needs other settings or another name.
fn standard_v3(codec: &Value) -> Option<Value> {
    let given = &codec["configuration"];
    let (name, configuration) = match numcodecs_id(codec)? {
        "zstd" => ("zstd", json!({ "level": 1, "checksum": false })),
        "gzip" => ("gzip", json!({ "level": 1 })),
        "zlib" => ("numcodecs.zlib", json!({ "level": 1 })),
        "bz2" => ("numcodecs.bz2", json!({ "level": 1 })),
        "blosc" => ("blosc", blosc_settings(given)),
        _ => return None,
    };
    Some(json!({ "name": name, "configuration": configuration }))
}

/// Zarr v3 lists filters as working on arrays, and v2 as working on bytes. The two are the same
/// unless elements are transposed or byte-swapped in between. Such a chain is left for zarrs to refuse.
fn put_filters_after_bytes(codecs: &mut [Value]) {
    let describe = |codec: &Value| for_plugin(numcodecs_id(codec)?, &codec["configuration"]);
    let filters: Vec<_> = codecs.iter().map_while(describe).collect();
    let is_plain =
        |next: &Value| next["name"] == "bytes" && next["configuration"]["endian"] != "big";
    if codecs.get(filters.len()).is_some_and(is_plain) {
        codecs[0] = json!({ "name": "bytes", "configuration": { "endian": "little" } });
        for (codec, filter) in codecs[1..].iter_mut().zip(&filters) {
            *codec = plugin_v3(filter);
        }
    }
}

fn numcodecs_id(codec: &Value) -> Option<&str> {
    codec["name"].as_str()?.strip_prefix("numcodecs.")
}
