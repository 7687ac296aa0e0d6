//! A snapshot as JSON, by which the Python package reads a result without Icechunk's own package.

use std::{collections::BTreeMap, ops::Range};

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{Error, Result};
use icechunk_format::{
    ChunkIndices, NodeId, SnapshotId,
    manifest::{ChunkPayload, ChunkRef, ManifestRef},
};
use serde::Serialize;

use super::{Repository, node::manifests_of, references::Chunk};

/// The most chunks that are listed unasked.
const MAX_LISTED_CHUNKS: u32 = 20_000;

/// The documents of one snapshot, and where its chunks lie.
#[derive(Debug, Default, Serialize)]
pub struct SnapshotListing {
    /// The snapshot's id. `None` if there is no repository.
    pub id: Option<String>,
    /// The snapshots of the main branch, newest first, unless a snapshot was named by its id.
    pub history: Vec<String>,
    /// The `zarr.json` of each node, by the node's path.
    pub documents: BTreeMap<String, String>,
    /// The manifests of all arrays.
    pub manifests: Vec<ListedManifest>,
}

/// The chunks of one array that lie in a box.
#[derive(Debug, Serialize)]
pub struct ListedManifest {
    /// The array's path.
    pub array: String,
    /// The manifest's id.
    pub id: String,
    /// The box, in chunks.
    pub extents: Vec<Range<u32>>,
    /// By their keys in the array, such as `c/0/1`. `None` if they were not asked for.
    pub chunks: Option<BTreeMap<String, ListedChunk>>,
}

/// Where a chunk lies.
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum ListedChunk {
    /// The chunk's bytes, in Base64.
    Inline(String),
    /// A key in the repository, an offset and a length.
    File(String, u64, u64),
    /// Outside the repository.
    Virtual,
}

impl Repository<'_> {
    /// Lists the snapshot `at`: its id, or that of the job that made it. Otherwise it is the main branch's.
    /// With the id of a `manifest` only that is listed. Without, small ones are listed with their chunks.
    pub async fn list(self, at: Option<&str>, manifest: Option<&str>) -> Result<SnapshotListing> {
        let mut history = Vec::new();
        let (id, tree) = if let Some(id) = at.and_then(|id| SnapshotId::try_from(id).ok()) {
            (id.clone(), self.tree(&id).await?)
        } else {
            let Some(tip) = self.tip().await? else { return Ok(SnapshotListing::default()) };
            history.extend(tip.history.iter().map(|snapshot| snapshot.id.to_string()));
            match at.and_then(|job| tip.snapshot_of(job)).filter(|&id| id != tip.id()) {
                Some(id) => (id.clone(), self.tree(id).await?),
                None => (tip.id().clone(), tip.tree),
            }
        };
        let (mut lists, mut documents, mut room) = (Vec::new(), BTreeMap::new(), MAX_LISTED_CHUNKS);
        for (path, node) in &tree.nodes {
            if manifest.is_none() {
                documents.insert(path.clone(), String::from_utf8_lossy(&node.user_data).into());
            }
            for own in manifests_of(node) {
                let count = tree.manifests.get(&own.object_id).map_or(0, |own| own.num_chunk_refs);
                // A coordinate is one chunk, and is always read.
                let left = room.checked_sub(count.saturating_sub(1));
                room = left.unwrap_or(room);
                if manifest.is_none_or(|wanted| wanted == own.object_id.to_string()) {
                    let with_chunks = manifest.is_some() || left.is_some();
                    lists.push(self.list_manifest((path, &node.id), own, with_chunks));
                }
            }
        }
        let manifests = stream::iter(lists).buffered(self.concurrency()).try_collect().await?;
        Ok(SnapshotListing { id: Some(id.to_string()), history, documents, manifests })
    }

    async fn list_manifest(
        self,
        (array, node): (&str, &NodeId),
        manifest: &ManifestRef,
        with_chunks: bool,
    ) -> Result<ListedManifest, Error> {
        let mut chunks = None;
        if with_chunks {
            chunks = Some(self.read_manifest(node, manifest).await?.iter().map(listed).collect());
        }
        let extents = manifest.extents.iter().cloned().collect();
        Ok(ListedManifest {
            array: array.into(),
            id: manifest.object_id.to_string(),
            extents,
            chunks,
        })
    }
}

fn listed((index, chunk): (&ChunkIndices, &Chunk)) -> (String, ListedChunk) {
    let place = match &chunk.payload {
        ChunkPayload::Inline(bytes) => ListedChunk::Inline(BASE64_STANDARD.encode(bytes)),
        ChunkPayload::Ref(ChunkRef { id, offset, length }) => {
            ListedChunk::File(format!("chunks/{id}"), *offset, *length)
        }
        _ => ListedChunk::Virtual,
    };
    (index.0.iter().fold("c".into(), |key, at| format!("{key}/{at}")), place)
}
