//! Telling whether a result's `zarr.json` still describes the same data (journal 043).
//!
//! People may add attributes to a result, and Zarr libraries then write the whole document anew in
//! their own spelling. So documents are compared by a digest of what decides how chunks are read,
//! and not byte by byte. The digest is made while parsing, with no tree of values in memory,
//! because the coordinator also does this to documents that a user has put in DEST.

use std::{collections::BTreeMap, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, SeqAccess, Visitor},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::SPLIT_ATTRIBUTE;
use crate::{
    cf::{attributes::CFTIME_FILL, decode::DECODING_ATTRIBUTES},
    json,
};

/// The name of every array's and group's metadata.
pub(crate) const DOCUMENT_NAME: &str = "zarr.json";

/// Beside [`DECODING_ATTRIBUTES`], those that decide which values are valid, and what dates mean.
const RANGE_ATTRIBUTES: [&str; 7] = [
    "valid_range",
    "valid_min",
    "valid_max",
    "month_lengths",
    "leap_year",
    "leap_month",
    CFTIME_FILL,
];

/// What is compared of one `zarr.json`.
pub(crate) struct DocumentDigest<const HAS_RANGES: bool> {
    /// A hash of the document's structure, and of the attributes that xarray decodes values by.
    pub digest: u64,
    pub is_group: bool,
    /// The digest of each node in a group's consolidated metadata, if it has that, by relative path.
    pub consolidated: Option<BTreeMap<String, NodeDigest<HAS_RANGES>>>,
}

impl<const HAS_RANGES: bool> DocumentDigest<HAS_RANGES> {
    /// `None` if `bytes` are not the metadata of a Zarr v3 array or group.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut node: NodeMetadata<Option<Consolidated<HAS_RANGES>>, HAS_RANGES> =
            json::parse(bytes).ok()?;
        let consolidated = node.consolidated_metadata.take().map(|copies| copies.metadata);
        Some(Self {
            digest: node.digest(),
            is_group: node.node_type == NodeType::Group,
            consolidated,
        })
    }
}

/// The digest of one node in a group's consolidated metadata.
#[derive(Deserialize)]
#[serde(from = "NodeMetadata<IgnoredAny, HAS_RANGES>")]
pub(crate) struct NodeDigest<const HAS_RANGES: bool>(pub u64);

impl<const HAS_RANGES: bool> From<NodeMetadata<IgnoredAny, HAS_RANGES>> for NodeDigest<HAS_RANGES> {
    fn from(node: NodeMetadata<IgnoredAny, HAS_RANGES>) -> Self {
        Self(node.digest())
    }
}

#[derive(Deserialize)]
struct Consolidated<const HAS_RANGES: bool> {
    metadata: BTreeMap<String, NodeDigest<HAS_RANGES>>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum NodeType {
    Array,
    Group,
}

/// The fields of <https://zarr-specs.readthedocs.io/en/latest/v3/core/index.html#metadata>.
#[derive(Deserialize)]
#[allow(clippy::struct_field_names, reason = "Zarr names them")]
pub(super) struct NodeMetadata<Below, const HAS_RANGES: bool> {
    zarr_format: JsonDigest,
    node_type: NodeType,
    #[serde(default)]
    shape: JsonDigest,
    #[serde(default)]
    data_type: JsonDigest,
    #[serde(default)]
    chunk_grid: JsonDigest,
    #[serde(default)]
    chunk_key_encoding: JsonDigest,
    #[serde(default)]
    fill_value: JsonDigest,
    #[serde(default)]
    codecs: JsonDigest,
    #[serde(default)]
    storage_transformers: JsonDigest,
    #[serde(default)]
    dimension_names: JsonDigest,
    #[serde(default, deserialize_with = "decoding_attributes::<_, HAS_RANGES>")]
    attributes: JsonDigest,
    #[serde(default)]
    consolidated_metadata: Below,
}

impl<Below, const HAS_RANGES: bool> NodeMetadata<Below, HAS_RANGES> {
    /// The digest without what changes when an array grows: its shape, and a coordinate's one chunk.
    pub fn digest_without_extent(self, is_coordinate: bool) -> u64 {
        let chunk_grid = if is_coordinate { JsonDigest::default() } else { self.chunk_grid };
        Self { shape: JsonDigest::default(), chunk_grid, ..self }.digest()
    }

    fn digest(&self) -> u64 {
        let fields = [
            self.zarr_format,
            self.shape,
            self.data_type,
            self.chunk_grid,
            self.chunk_key_encoding,
            self.fill_value,
            self.codecs,
            self.storage_transformers,
            self.dimension_names,
            self.attributes,
        ];
        fields.into_iter().fold(JsonDigest(self.node_type as u64), JsonDigest::followed_by).0
    }
}

/// A hash of a JSON value that does not depend on how a Zarr library spells it: not on the order
/// of keys, on `1` against `1.0`, or on members that are null or empty.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct JsonDigest(pub u64);

impl JsonDigest {
    fn of(kind: u8, bytes: &[u8]) -> Self {
        Self(xxh3_64_with_seed(bytes, kind.into()))
    }

    fn of_text(text: &str) -> Self {
        Self::of(b's', text.as_bytes())
    }

    pub fn followed_by(self, next: Self) -> Self {
        Self(xxh3_64_with_seed(&next.0.to_le_bytes(), self.0))
    }
}

impl<'de> Deserialize<'de> for JsonDigest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(JsonDigester { includes_key: |_| true })
    }
}

pub(super) fn decoding_attributes<'de, D: Deserializer<'de>, const HAS_RANGES: bool>(
    from: D,
) -> Result<JsonDigest, D::Error> {
    from.deserialize_any(JsonDigester { includes_key: changes_values::<HAS_RANGES> })
}

/// Whether the attribute `name` decides which values a reader gets.
pub(super) fn changes_values<const HAS_RANGES: bool>(name: &str) -> bool {
    DECODING_ATTRIBUTES.contains(&name)
        || name == SPLIT_ATTRIBUTE
        || (HAS_RANGES && RANGE_ATTRIBUTES.contains(&name))
}

struct JsonDigester {
    /// Which members count, if the value is an object.
    includes_key: fn(&str) -> bool,
}

impl<'de> Visitor<'de> for JsonDigester {
    type Value = JsonDigest;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_unit<E>(self) -> Result<JsonDigest, E> {
        Ok(JsonDigest::default())
    }

    fn visit_bool<E>(self, value: bool) -> Result<JsonDigest, E> {
        Ok(JsonDigest::of(b'b', &[value.into()]))
    }

    fn visit_i64<E>(self, value: i64) -> Result<JsonDigest, E> {
        Ok(JsonDigest::of(b'i', &i128::from(value).to_le_bytes()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<JsonDigest, E> {
        Ok(JsonDigest::of(b'i', &i128::from(value).to_le_bytes()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<JsonDigest, E> {
        Ok(if value.fract() == 0.0 && value.abs() <= u64::MAX as f64 {
            JsonDigest::of(b'i', &(value as i128).to_le_bytes())
        } else {
            JsonDigest::of(b'f', &value.to_le_bytes())
        })
    }

    fn visit_str<E>(self, value: &str) -> Result<JsonDigest, E> {
        Ok(JsonDigest::of_text(value))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<JsonDigest, A::Error> {
        let mut digest = JsonDigest::default();
        while let Some(item) = items.next_element()? {
            digest = digest.followed_by(item);
        }
        Ok(digest)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<JsonDigest, A::Error> {
        let mut sum = 0_u64;
        while let Some((key, value)) = members.next_entry::<String, JsonDigest>()? {
            // zarr-python leaves out the byte order of one-byte types.
            let is_default = value == JsonDigest::default()
                || (key == "endian" && value == JsonDigest::of_text("little"));
            if (self.includes_key)(&key) && !is_default {
                sum = sum.wrapping_add(JsonDigest::of_text(&key).followed_by(value).0);
            }
        }
        Ok(JsonDigest(sum))
    }
}
