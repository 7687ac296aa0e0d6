//! A result in Zarr format 2, whose documents are translated from those of format 3 (journal 1542).
//!
//! <https://zarr-specs.readthedocs.io/en/latest/v2/v2.0.html>

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::Dtype;
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};

use super::document::{JsonDigest, decoding_attributes};
use crate::{cf::scalar::StoredNumber, json};

pub(super) const ARRAY: &str = ".zarray";
pub(super) const ATTRIBUTES: &str = ".zattrs";
pub(super) const GROUP: &str = ".zgroup";
/// The document that holds copies of all others in its folder and below.
pub(super) const CONSOLIDATED: &str = ".zmetadata";

/// The `.zarray` and the `.zattrs` of the unsharded `array`. `None` if format 2 lacks its type.
pub(super) fn documents_of(array: &Value) -> Option<[Value; 2]> {
    let dtype = numpy_type(&array["data_type"])?;
    let mut attributes = array["attributes"].as_object().cloned().unwrap_or_default();
    let dims = array.get("dimension_names").cloned().unwrap_or(json!([]));
    attributes.insert("_ARRAY_DIMENSIONS".into(), dims);
    // xarray masks the fill value in this format. So an array without a mask has none.
    let mask = attributes.shift_remove("_FillValue");
    let fill_value = if dtype.starts_with("<f") {
        match mask.as_ref().and_then(StoredNumber::parse).map_or(f64::NAN, StoredNumber::float) {
            f64::INFINITY => "Infinity".into(),
            f64::NEG_INFINITY => "-Infinity".into(),
            number if number.is_nan() => "NaN".into(),
            number => number.into(),
        }
    } else {
        mask.filter(Value::is_number).unwrap_or_default()
    };
    let mut filters: Vec<_> = array["codecs"].as_array()?.iter().filter_map(numcodec).collect();
    let compressor = filters.pop();
    let zarray = json!({
        "zarr_format": 2,
        "shape": array["shape"],
        "chunks": array["chunk_grid"]["configuration"]["chunk_shape"],
        "dtype": dtype,
        "fill_value": fill_value,
        "order": "C",
        "filters": Some(filters).filter(|filters| !filters.is_empty()),
        "compressor": compressor,
        "dimension_separator": array["chunk_key_encoding"]["configuration"]["separator"],
    });
    Some([zarray, attributes.into()])
}

/// The key in format 2 of the chunk that has this `key`, such as `c/1/2` or `c.0`, in format 3.
pub(super) fn chunk_key(key: &str) -> &str {
    key.get(2..).unwrap_or("0")
}

/// Makes the document of `array` in format 3 describe the chunks that it has in format 2.
pub(super) fn describe_chunks(array: &mut Value) {
    array["chunk_key_encoding"]["name"] = "v2".into();
    if let Some(codecs) = array["codecs"].as_array_mut() {
        codecs.retain(|codec| codec["name"] != "transpose");
    }
}

fn numpy_type(data_type: &Value) -> Option<String> {
    let name = data_type.as_str().or(data_type["name"].as_str())?;
    let length_bytes = data_type["configuration"]["length_bytes"].as_u64();
    Some(match name {
        "bool" => "|b1".into(),
        "string" => "|O".into(),
        "fixed_length_utf32" => format!("<U{}", length_bytes? / 4),
        "null_terminated_bytes" => format!("|S{}", length_bytes?),
        _ => match name.parse::<Dtype>().ok()?.bytes() {
            1 => format!("|{}1", &name[..1]),
            bytes => format!("<{}{bytes}", &name[..1]),
        },
    })
}

/// The configuration that numcodecs has for `codec`, unless it only lays out the elements.
fn numcodec(codec: &Value) -> Option<Value> {
    let name = codec.as_str().or(codec["name"].as_str())?.trim_start_matches("numcodecs.");
    let mut settings = codec["configuration"].as_object().cloned().unwrap_or_default();
    settings.retain(|key, _| key != "checksum" && key != "typesize");
    if let Some(shuffle) = settings.get_mut("shuffle") {
        *shuffle =
            ["noshuffle", "shuffle", "bitshuffle"].iter().position(|way| shuffle == way).into();
    }
    settings.insert("id".into(), name.into());
    (name != "bytes" && name != "transpose").then(|| settings.into())
}

/// See [`MetadataFormat::digest`](gridshift_storage::MetadataFormat::digest).
pub(super) fn digest(key: &str, bytes: &[u8]) -> Option<u64> {
    #[derive(Deserialize)]
    struct AttributesDigest(
        #[serde(deserialize_with = "decoding_attributes::<_, true>")] JsonDigest,
    );

    match key.rsplit('/').next()? {
        ARRAY | GROUP => Some(json::parse::<Structure>(bytes).ok()?.digest()),
        ATTRIBUTES => Some(json::parse::<AttributesDigest>(bytes).ok()?.0.0),
        CONSOLIDATED => Some(json::parse::<Consolidated>(bytes).ok()?.zarr_consolidated_format),
        _ => None,
    }
}

/// See [`MetadataFormat::is_intact`](gridshift_storage::MetadataFormat::is_intact).
pub(super) fn is_intact(key: &str, bytes: &[u8], written: &BTreeMap<&str, u64>) -> bool {
    let Some(folder) = key.strip_suffix(CONSOLIDATED) else {
        return digest(key, bytes).is_some_and(|digest| written.get(key) == Some(&digest));
    };
    let Ok(Consolidated { metadata: copies, .. }) = json::parse(bytes) else { return false };
    let after = written.range(folder..);
    let mut below = after.map_while(|(key, &hash)| Some((key.strip_prefix(folder)?, hash)));
    below.all(|(key, hash)| {
        ![ARRAY, ATTRIBUTES, GROUP].iter().any(|name| key.ends_with(name))
            || copies.get(key).and_then(|copy| digest(key, copy.get().as_bytes())) == Some(hash)
    })
}

/// The paths of the arrays and groups below the root that the `consolidated` metadata lists.
pub(super) fn listed_nodes(consolidated: &[u8]) -> Option<BTreeSet<String>> {
    let keys = json::parse::<Consolidated>(consolidated).ok()?.metadata.into_keys();
    Some(keys.filter_map(|key| Some(key.rsplit_once('/')?.0.to_owned())).collect())
}

#[derive(Deserialize)]
struct Consolidated {
    zarr_consolidated_format: u64,
    metadata: BTreeMap<String, Box<RawValue>>,
}

/// The fields of a `.zarray`, of which a `.zgroup` has only the first.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Structure {
    zarr_format: JsonDigest,
    shape: JsonDigest,
    chunks: JsonDigest,
    dtype: JsonDigest,
    fill_value: JsonDigest,
    order: JsonDigest,
    filters: JsonDigest,
    compressor: JsonDigest,
    dimension_separator: JsonDigest,
}

impl Structure {
    fn digest(&self) -> u64 {
        let of_elements = [self.dtype, self.fill_value, self.filters, self.compressor];
        let of_layout = [self.shape, self.chunks, self.order, self.dimension_separator];
        of_elements.into_iter().chain(of_layout).fold(self.zarr_format, JsonDigest::followed_by).0
    }
}
