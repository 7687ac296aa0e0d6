//! What the commit protocol needs to know about a Zarr result's documents, in format 3 and 2.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridshift_storage::{BOOKKEEPING, MetadataFormat, ResultMetadata};
use serde::{Deserialize, de::IgnoredAny};

use super::{
    document::{DOCUMENT_NAME, DocumentDigest, JsonDigest, NodeMetadata},
    user_attributes, v2, withheld,
};
use crate::json;

/// The `zarr.json` of an empty group, whose consolidated metadata says that there is nothing to
/// list in it.
const EMPTY_GROUP: &str = r#"{"zarr_format":3,"node_type":"group","consolidated_metadata":{"kind":"inline","must_understand":false,"metadata":{}}}"#;

/// The bits in which the digest of a group differs if it was written without consolidated metadata.
const UNCONSOLIDATED: u64 = 1;

/// The [`MetadataFormat`] of Zarr.
///
/// Without `HAS_RANGES` it leaves out the attributes of valid ranges and calendars, as Gridshift 0.5.0 and older did.
pub(crate) struct ZarrDocuments<const HAS_RANGES: bool = true>;

impl<const HAS_RANGES: bool> MetadataFormat for ZarrDocuments<HAS_RANGES> {
    fn with_first_digests(&self) -> Option<&'static dyn MetadataFormat> {
        Some(&ZarrDocuments::<false>)
    }

    fn digest(&self, key: &str, bytes: &[u8]) -> Option<u64> {
        if !key.ends_with(DOCUMENT_NAME) {
            return v2::digest(key, bytes);
        }
        let DocumentDigest { digest, is_group, consolidated } =
            DocumentDigest::<HAS_RANGES>::parse(bytes)?;
        Some(if is_group && consolidated.is_none() { digest ^ UNCONSOLIDATED } else { digest })
    }

    /// A group must also hold true copies of all documents below it. xarray and `gridshift.open`
    /// read that consolidated metadata, and not the documents themselves. A group that was written
    /// without copies may still lack them, unless it is the empty one that stands in for it.
    fn is_intact(&self, key: &str, bytes: &[u8], written: &BTreeMap<&str, u64>) -> bool {
        if !key.ends_with(DOCUMENT_NAME) {
            return v2::is_intact(key, bytes, written);
        }
        let (Some(document), Some(expected)) =
            (DocumentDigest::<HAS_RANGES>::parse(bytes), written.get(key))
        else {
            return false;
        };
        let copies = match (document.is_group, expected ^ document.digest, document.consolidated) {
            (false, difference, _) => return difference == 0,
            (true, UNCONSOLIDATED, None) => return has_attributes(bytes),
            (true, 0 | UNCONSOLIDATED, Some(copies)) => copies,
            _ => return false,
        };
        let folder = key.strip_suffix(DOCUMENT_NAME).unwrap_or(key);
        let after = written.range(folder..);
        let mut below = after.map_while(|(key, &hash)| Some((key.strip_prefix(folder)?, hash)));
        below.all(|(key, hash)| {
            let node = key.strip_suffix(DOCUMENT_NAME).and_then(|node| node.strip_suffix('/'));
            node.is_none_or(|node| {
                copies.get(node).is_some_and(|copy| matches!(copy.0 ^ hash, 0 | UNCONSOLIDATED))
            })
        })
    }

    /// An array may grow. So may a coordinate's one chunk, at whose length a reader with the old document fails.
    fn extends(&self, key: &str, old: &[u8], new: &[u8]) -> bool {
        if key.ends_with(".zarray") {
            let split = |bytes| {
                let mut fields = json::parse::<crate::Attributes>(bytes).ok()?;
                Some((Vec::<u64>::deserialize(fields.remove("shape")?).ok()?, fields))
            };
            return split(old).zip(split(new)).is_some_and(|((old, before), (new, after))| {
                before == after && old.iter().zip(&new).all(|(old, new)| old <= new)
            });
        }
        let (Ok(old_array), Ok(new_array)) =
            (json::parse::<ArrayExtent>(old), json::parse::<ArrayExtent>(new))
        else {
            return self.digest(key, old) == self.digest(key, new);
        };
        let without_shape = |bytes| {
            let node: NodeMetadata<IgnoredAny, HAS_RANGES> = json::parse(bytes).ok()?;
            let is_coordinate = old_array.chunk_key_encoding.configuration.separator == '.';
            Some(node.digest_without_extent(is_coordinate))
        };
        old_array.shape.iter().zip(&new_array.shape).all(|(old, new)| old <= new)
            && without_shape(old) == without_shape(new)
    }

    fn merge(&self, key: &str, base: &Bytes, edited: &Bytes, new: &Bytes) -> Bytes {
        let [Ok(before), Ok(after), Ok(mut merged)] =
            [base, edited, new].map(|text| json::parse(text))
        else {
            return new.clone();
        };
        user_attributes::repeat_changes(key, &before, &after, &mut merged);
        if merged == after { edited.clone() } else { json::to_text(&merged).into() }
    }

    fn lists_nodes(&self, key: &str) -> bool {
        [DOCUMENT_NAME, v2::CONSOLIDATED].contains(&key)
    }

    fn hides(&self, key: &str, old: &[u8], new: &[u8]) -> bool {
        let nodes = |bytes| -> Option<BTreeSet<String>> {
            if key == v2::CONSOLIDATED {
                return v2::listed_nodes(bytes);
            }
            Some(DocumentDigest::<HAS_RANGES>::parse(bytes)?.consolidated?.into_keys().collect())
        };
        let is_data = |node: &String| node.split('/').next() != Some(BOOKKEEPING);
        nodes(old).zip(nodes(new)).is_some_and(|(old, new)| old.difference(&new).any(is_data))
    }

    fn copies_beside(&self, key: &str) -> Option<String> {
        key.strip_suffix(v2::GROUP).map(|folder| format!("{folder}{}", v2::CONSOLIDATED))
    }

    fn readable_groups<'a>(&self, metadata: &'a ResultMetadata) -> Vec<&'a str> {
        withheld::readable_groups(metadata)
    }

    /// zarr-python warns about any folder that is not a Zarr node. So the bookkeeping folder is
    /// marked as an empty group, which xarray ignores beside arrays. In the groups layout it is
    /// not, because it would be taken for a period.
    fn bookkeeping_marker(&self, metadata: &ResultMetadata) -> Option<(&'static str, Bytes)> {
        let is_v3 = metadata.objects.iter().any(|(key, _)| key == DOCUMENT_NAME);
        let mut nodes =
            metadata.objects.iter().filter_map(|object| object.0.strip_suffix("/zarr.json"));
        let has_groups = nodes.any(|node| node.contains('/'));
        (is_v3 && !has_groups).then(|| (DOCUMENT_NAME, EMPTY_GROUP.into()))
    }
}

fn has_attributes(document: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Node {
        attributes: JsonDigest,
    }
    json::parse::<Node>(document).is_ok_and(|node| node.attributes != JsonDigest::default())
}

/// As much of an array's document as tells whether it has grown, and whether it is a coordinate.
#[derive(Deserialize)]
struct ArrayExtent {
    shape: Vec<u64>,
    chunk_key_encoding: KeyEncoding,
}

#[derive(Deserialize)]
struct KeyEncoding {
    configuration: KeySeparator,
}

#[derive(Deserialize)]
struct KeySeparator {
    separator: char,
}
