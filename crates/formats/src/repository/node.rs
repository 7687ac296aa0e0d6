//! The groups and arrays of a snapshot, and how Zarr's keys and documents become those.

use std::collections::BTreeMap;

use bytes::Bytes;
use icechunk_format::{
    NodeId, Path,
    manifest::ManifestRef,
    snapshot::{ArrayShape, NodeData, NodeSnapshot},
};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::references::contents_of;
use crate::{
    Attributes, json,
    zarr::write::document::{DOCUMENT_NAME, DocumentDigest},
};

/// The nodes of a snapshot, by their paths without the leading slash. That is also Icechunk's order.
pub(super) type Nodes = BTreeMap<String, NodeSnapshot>;

/// What a key of a Zarr v3 store stands for.
pub(super) enum ZarrKey<'a> {
    Document { node: &'a str },
    Chunk { array: &'a str, index: Vec<u32> },
}

impl<'a> ZarrKey<'a> {
    pub fn parse(key: &'a str) -> Option<Self> {
        if let Some(node) = key.strip_suffix(DOCUMENT_NAME) {
            return Some(Self::Document { node: node.trim_end_matches('/') });
        }
        let (array, index) = key.rsplit_once("/c")?;
        let index = index.split(['/', '.']).skip(1).map(|number| number.parse().ok());
        Some(Self::Chunk { array, index: index.collect::<Option<_>>()? })
    }
}

/// The node at `path` that `document` describes, without any chunk. It has the id of the `earlier` node
/// there, or else one that follows from `seed`.
pub(super) fn new_node(
    path: &str,
    document: &Bytes,
    earlier: &Nodes,
    seed: u64,
) -> Option<NodeSnapshot> {
    let mut fields = json::parse::<Attributes>(document).ok()?;
    // A snapshot lists its nodes itself, and Icechunk would not keep their copies current.
    let mut is_changed = fields.shift_remove("consolidated_metadata").is_some();
    // Icechunk knows only chunk keys with slashes, which are the default.
    if let Some(encoding) = fields.get_mut("chunk_key_encoding")
        && encoding["configuration"]["separator"] == "."
    {
        (*encoding, is_changed) = (json!({ "name": "default" }), true);
    }
    let fields = Value::Object(fields);
    let mut node = NodeSnapshot {
        id: NodeId::new(xxh3_64_with_seed(path.as_bytes(), seed).to_be_bytes()),
        path: Path::new(&format!("/{path}")).ok()?,
        user_data: if is_changed { json::to_text(&fields).into() } else { document.clone() },
        node_data: match fields["node_type"].as_str()? {
            "array" => empty_array(&fields)?,
            _ => NodeData::Group,
        },
    };
    if let Some(earlier) = earlier.get(path).filter(|old| old.node_type() == node.node_type()) {
        node.id = earlier.id.clone();
    }
    Some(node)
}

fn empty_array(document: &Value) -> Option<NodeData> {
    let grid = &document["chunk_grid"]["configuration"];
    let edges = grid["chunk_shape"].as_array().or(grid["chunk_shapes"].as_array())?;
    let extent = |(len, edges): (&Value, &Value)| {
        let len = len.as_u64()?;
        let chunks = match edges.as_array() {
            // An edge of a rectilinear grid is a length, or a length and how often it is repeated.
            Some(edges) => edges.iter().map(|edge| edge[1].as_u64().unwrap_or(1)).sum(),
            None => len.div_ceil(edges.as_u64()?.max(1)),
        };
        Some((len, u32::try_from(chunks).ok()?))
    };
    let axes: Option<Vec<_>> =
        document["shape"].as_array()?.iter().zip(edges).map(extent).collect();
    let names = document["dimension_names"].as_array();
    Some(NodeData::Array {
        shape: ArrayShape::new(axes?)?,
        dimension_names: names.map(|names| names.iter().map(|dim| dim.as_str().into()).collect()),
        manifests: Vec::new(),
    })
}

/// The manifests that hold the chunks of `node`.
pub(super) fn manifests_of(node: &NodeSnapshot) -> &[ManifestRef] {
    match &node.node_data {
        NodeData::Array { manifests, .. } => manifests,
        NodeData::Group => &[],
    }
}

/// Adds `more` manifests to `node`, if it is an array.
pub(super) fn add_manifests(node: &mut NodeSnapshot, more: impl IntoIterator<Item = ManifestRef>) {
    if let NodeData::Array { manifests, .. } = &mut node.node_data {
        manifests.extend(more);
    }
}

/// The name and the length of each named dimension of `node`.
pub(super) fn dims_of(node: &NodeSnapshot) -> Vec<(String, u64)> {
    let NodeData::Array { shape, dimension_names, .. } = &node.node_data else { return Vec::new() };
    let names = dimension_names.iter().flatten().map(|name| Option::from(name.clone()));
    names.zip(shape.iter()).filter_map(|(name, axis)| Some((name?, axis.array_length()))).collect()
}

/// Whether both nodes read as the same values. Attributes that only describe those may differ.
pub(super) fn have_same_values(one: &NodeSnapshot, other: &NodeSnapshot) -> bool {
    let meaning = |node: &NodeSnapshot| {
        DocumentDigest::<true>::parse(&node.user_data).map(|document| document.digest)
    };
    let ids = |node| {
        let mut ids: Vec<_> =
            manifests_of(node).iter().map(|own| contents_of(&own.object_id)).collect();
        ids.sort_unstable();
        ids
    };
    ids(one) == ids(other) && (one.user_data == other.user_data || meaning(one) == meaning(other))
}
