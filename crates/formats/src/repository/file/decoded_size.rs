//! Bounds what the values inside a repository's files take once they are decoded (journal 2452).
//!
//! The flatbuffer's verifier sees a commit's metadata and a node's document only as bytes. Icechunk
//! decodes the first by recursion, which a deep or cyclic value turns into a stack overflow, and
//! either can take a hundred times its stored size as JSON values.

use flexbuffers::{FlexBufferType, Reader};
use icechunk_format::{
    flatbuffers::generated::{MetadataItem, Repo, Snapshot},
    snapshot::NodeSnapshot,
};

/// The limit that `serde_json` has for text.
const MAX_DEPTH: u32 = 128;
const VALUE_BYTES: u64 = size_of::<serde_json::Value>() as u64;
const NODE_BYTES: u64 = size_of::<(String, NodeSnapshot)>() as u64;

/// Says why the metadata in `head` cannot be decoded within `max_bytes`, if it cannot.
pub(super) fn check_head(head: Repo, max_bytes: u64) -> Result<(), &'static str> {
    let of_commits = head.snapshots().iter().filter_map(|commit| commit.metadata()).flatten();
    check_metadata(of_commits.chain(head.metadata().unwrap_or_default()), max_bytes)
}

/// The same for the metadata of a `snapshot`, and for the document of each of its nodes.
pub(super) fn check_snapshot(
    snapshot: Snapshot,
    has_flexbuffers: bool,
    max_bytes: u64,
) -> Result<(), &'static str> {
    if snapshot.nodes().len() as u64 * NODE_BYTES > max_bytes {
        return Err("a commit has too many groups and arrays");
    }
    for node in snapshot.nodes() {
        if json_values(node.user_data().bytes()) * VALUE_BYTES > max_bytes {
            return Err("a group or an array has too many values in its attributes");
        }
    }
    if has_flexbuffers {
        return check_metadata(snapshot.metadata().iter(), max_bytes);
    }
    // The first format has MessagePack, in which each byte can be a value.
    let values: u64 = snapshot.metadata().iter().map(|item| item.value().len() as u64).sum();
    (values * VALUE_BYTES <= max_bytes).then_some(()).ok_or("the metadata of a commit is too large")
}

/// About how many keys and values the JSON `document` has: one for each separator outside its strings.
fn json_values(document: &[u8]) -> u64 {
    let (mut bytes, mut is_in_string, mut values) = (document.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b',' | b':' | b'[' if !is_in_string => values += 1,
            _ => {}
        }
    }
    values
}

fn check_metadata<'a>(
    mut items: impl Iterator<Item = MetadataItem<'a>>,
    mut left_bytes: u64,
) -> Result<(), &'static str> {
    items.try_for_each(|item| {
        // Icechunk reports a value that has no root.
        let value = Reader::get_root(item.value().bytes()).unwrap_or_default();
        charge(&value, MAX_DEPTH, &mut left_bytes)
    })
}

/// Takes what `value` needs from `left_bytes`. A part that is shared counts at each of its uses.
fn charge(value: &Reader<&[u8]>, depth: u32, left_bytes: &mut u64) -> Result<(), &'static str> {
    let depth = depth.checked_sub(1).ok_or("the metadata of a commit is nested too deeply")?;
    let (text_bytes, children) = match value.flexbuffer_type() {
        FlexBufferType::String | FlexBufferType::Key => (value.as_str().len(), Vec::new()),
        FlexBufferType::Map => {
            let map = value.as_map();
            (0, vec![map.keys_vector().iter(), map.iter_values()])
        }
        kind if kind.is_vector() => (0, vec![value.as_vector().iter()]),
        _ => (0, Vec::new()),
    };
    *left_bytes = left_bytes
        .checked_sub(VALUE_BYTES + text_bytes as u64)
        .ok_or("the metadata of its commits is too large")?;
    children.into_iter().flatten().try_for_each(|child| charge(&child, depth, left_bytes))
}

#[test]
fn a_list_that_holds_itself_is_too_deep() {
    // A list of one item, whose offset of 0 leads back to the list, and then the root.
    let cyclic: &[u8] = &[1, 0, 40, 2, 40, 1];
    let charged = charge(&Reader::get_root(cyclic).unwrap(), MAX_DEPTH, &mut (1 << 30));
    assert!(charged.unwrap_err().contains("nested too deeply"));
}
