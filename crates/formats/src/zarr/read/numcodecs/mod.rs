//! The codecs of Python's numcodecs, put as zarrs knows them.
//!
//! Most are standard codecs under other names. Those that zarrs lacks, or would not undo to the
//! same bits as NumPy, are added to it by `plugin`. A source is only ever decoded, so settings that
//! steer an encoder may be anything.

pub(crate) mod plugin;

use serde_json::{Value, json};
use zarrs::array::codec::{Crc32cCodec, api::CodecPluginV2};

pub(crate) use self::plugin::{Numcodec, unlz4};
use crate::Attributes;
pub(crate) use crate::codec::fletcher32::verify as verify_fletcher32;

inventory::submit! { CodecPluginV2::new::<Crc32cCodec>() }

/// Rewords the codecs in an array's metadata, of either Zarr format.
pub(crate) fn standardise(array: &mut Attributes) {
    for (field, value) in array {
        match (field.as_str(), value) {
            ("codecs", Value::Array(codecs)) => standardise_v3(codecs),
            ("compressor", codec) => standardise_v2(codec),
            ("filters", Value::Array(filters)) => {
                filters.retain(|filter| !only_rounds(filter["id"].as_str(), filter));
                filters.iter_mut().for_each(standardise_v2_filter);
            }
            _ => {}
        }
    }
}

/// Whether the codec rounded values as they were written, and left nothing to undo.
fn only_rounds(id: Option<&str>, settings: &Value) -> bool {
    let same_type = settings["astype"].is_null() || settings["astype"] == settings["dtype"];
    matches!(id, Some("bitround" | "quantize")) && same_type
}

fn standardise_v2_filter(codec: &mut Value) {
    if codec["id"] == "blosc" {
        // zarrs takes Blosc only as the compressor, but it is a filter if a checksum follows it.
        *codec = json!({ "id": plugin::NAME, plugin::BLOSC: blosc_settings(codec) });
    } else {
        standardise_v2(codec);
    }
}

/// The Zarr v3 settings that decode what numcodecs wrote. Each chunk's header has all the rest.
fn blosc_settings(given: &Value) -> Value {
    let block_bytes = given["blocksize"].as_u64().unwrap_or(0);
    json!({ "cname": "lz4", "clevel": 1, "shuffle": "noshuffle", "blocksize": block_bytes })
}

fn standardise_v2(codec: &mut Value) {
    if codec["id"] == "crc32c" {
        // Another place for the checksum is left to be refused by name.
        let id = if codec["location"] == "start" { "crc32c at the start" } else { "crc32c" };
        *codec = json!({ "id": id, "location": "end" });
    } else if let Some(ours) = codec["id"].as_str().and_then(|id| Numcodec::parse(id, codec)) {
        *codec = json!({ "id": plugin::NAME, "codec": ours });
    }
}

fn standardise_v3(codecs: &mut Vec<Value>) {
    codecs.retain(|codec| !only_rounds(numcodecs_id(codec), &codec["configuration"]));
    put_filters_after_bytes(codecs);
    for codec in codecs {
        if let Some(Value::Array(inner)) = codec.pointer_mut("/configuration/codecs") {
            standardise_v3(inner);
        }
        let given = &codec["configuration"];
        let (name, configuration) = match numcodecs_id(codec).unwrap_or_default() {
            "zstd" => ("zstd", json!({ "level": 1, "checksum": false })),
            "gzip" => ("gzip", json!({ "level": 1 })),
            "zlib" => ("numcodecs.zlib", json!({ "level": 1 })),
            "bz2" => ("numcodecs.bz2", json!({ "level": 1 })),
            "lz4" => (plugin::NAME, json!({ "codec": Numcodec::Lz4 })),
            "fletcher32" => (plugin::NAME, json!({ "codec": Numcodec::Fletcher32 })),
            "crc32c" if given["location"] != "start" => ("crc32c", json!({})),
            "blosc" => ("blosc", blosc_settings(given)),
            _ => continue,
        };
        *codec = json!({ "name": name, "configuration": configuration });
    }
}

/// Zarr v3 lists filters as working on arrays, and v2 as working on bytes. The two are the same
/// unless elements are transposed or swapped on the way, which is left to be refused by name.
fn put_filters_after_bytes(codecs: &mut [Value]) {
    let ours = |codec: &Value| Numcodec::parse(numcodecs_id(codec)?, &codec["configuration"]);
    let filters: Vec<_> = codecs.iter().map_while(ours).collect();
    let is_plain =
        |next: &Value| next["name"] == "bytes" && next["configuration"]["endian"] != "big";
    if codecs.get(filters.len()).is_some_and(is_plain) {
        codecs[0] = json!({ "name": "bytes", "configuration": { "endian": "little" } });
        for (codec, filter) in codecs[1..].iter_mut().zip(filters) {
            *codec = json!({ "name": plugin::NAME, "configuration": { "codec": filter } });
        }
    }
}

fn numcodecs_id(codec: &Value) -> Option<&str> {
    codec["name"].as_str()?.strip_prefix("numcodecs.")
}
