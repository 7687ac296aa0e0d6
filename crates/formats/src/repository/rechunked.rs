//! Recognising a coordinate that Gridshift 0.7.0 stored as one chunk of its own length, in the longer chunks
//! that it gets now (journal 3011).

use gridshift_storage::Result;
use icechunk_format::{manifest::ChunkPayload, snapshot::NodeSnapshot};
use serde::Deserialize;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_128;

use super::{Repository, file::decompress, node::manifests_of, references::Chunks};
use crate::json;

/// The shape and the chunk shape in the `document` of an array.
fn shapes_in(document: &Value) -> Option<[Vec<usize>; 2]> {
    let chunk_shape = &document["chunk_grid"]["configuration"]["chunk_shape"];
    Some([Vec::deserialize(&document["shape"]).ok()?, Vec::deserialize(chunk_shape).ok()?])
}

/// The decompressed contents that one chunk with all labels would have, if the `chunks` of the array with
/// this `document` follow each other along its first axis.
fn in_one_chunk(document: &Value, chunks: &Chunks, max_bytes: u64) -> Option<Vec<u8>> {
    let [shape, chunk_shape] =
        shapes_in(document).filter(|[all, one]| all.get(1..) == one.get(1..))?;
    let [count, per_chunk] =
        [shape, chunk_shape].map(|shape| shape.into_iter().fold(1, usize::saturating_mul));
    // The codec `vlen-utf8` writes the number of strings, and then each after its length.
    let prefix = if document["data_type"] == "string" { size_of::<u32>() } else { 0 };
    let (mut joined, mut left) =
        (u32::try_from(count).ok()?.to_le_bytes()[..prefix].to_vec(), count);
    for chunk in chunks.values() {
        let ChunkPayload::Inline(frame) = &chunk.payload else { return None };
        let bytes = decompress(frame, max_bytes.checked_sub(joined.len() as u64)?).ok()?;
        let (elements, mut end) = (left.min(per_chunk), prefix);
        for _ in 0..elements {
            end += match prefix {
                0 => bytes.len().checked_div(per_chunk).filter(|len| *len > 0)?,
                _ => prefix + u32::from_le_bytes(*bytes.get(end..)?.first_chunk()?) as usize,
            };
        }
        joined.extend_from_slice(bytes.get(prefix..end)?);
        left -= elements;
    }
    Some(joined)
}

/// Gives `old` the chunk grid and the chunks of `new`.
pub(super) fn take_chunks(old: &mut NodeSnapshot, new: &NodeSnapshot) {
    if let [Ok(mut document @ Value::Object(_)), Ok(model)] =
        [&old.user_data, &new.user_data].map(|text| json::parse::<Value>(text))
    {
        document["chunk_grid"] = model["chunk_grid"].clone();
        (old.user_data, old.node_data) = (json::to_text(&document).into(), new.node_data.clone());
    }
}

impl Repository<'_> {
    /// Whether the coordinate `new` has the labels of `old` in its `chunks`, which have another shape.
    pub(super) async fn is_rechunked_coordinate(
        self,
        old: &NodeSnapshot,
        new: &NodeSnapshot,
        chunks: &Chunks,
    ) -> Result<bool> {
        let [before, now] = [old, new].map(|node| json::parse(&node.user_data).unwrap_or_default());
        let (Some([shape, one_chunk]), Some([new_shape, new_chunk]), [manifest]) =
            (shapes_in(&before), shapes_in(&now), manifests_of(old))
        else {
            return Ok(false);
        };
        if shape != one_chunk || shape != new_shape || one_chunk == new_chunk {
            return Ok(false);
        }
        let digest = in_one_chunk(&now, chunks, self.max_file_bytes()).map(|all| xxh3_128(&all));
        let earlier = self.values_digest(&old.id, manifest).await?;
        Ok(digest.is_some() && digest == earlier)
    }
}
