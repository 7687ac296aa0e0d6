//! Icechunk's manifests, which say where each chunk of an array lies.
//!
//! A manifest is named by the hash of what it holds. So a snapshot shares with its parent those that have
//! not changed. The name of a coordinate's manifest ends in random bytes,
//! since a garbage collection may be about to delete an earlier one with the same labels. Icechunk has no place for a chunk's checksum, so
//! those lie beside the manifest, in `__gridshift/checksums/`.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::try_join;
use gridshift_storage::{ChunkFile, Error, Result};
use icechunk_format::{
    ChunkId, ChunkIndices, ManifestId, NodeId,
    format_constants::FileTypeBin,
    manifest::{ChunkInfo, ChunkPayload, ChunkRef, Manifest, ManifestExtents, ManifestRef},
    serializers::deserialize_manifest,
    snapshot::ManifestFileInfo,
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Repository,
    file::{decompress, encode},
    record_key,
    tip::ManifestFiles,
};

/// How many bytes of a manifest's name are always those of its hash.
const CONTENTS_BYTES: usize = 8;

/// The chunks of one array, by their indices.
pub(super) type Chunks = BTreeMap<ChunkIndices, Chunk>;

/// Where a chunk lies.
#[derive(Clone, serde::Serialize)]
pub(super) struct Chunk {
    pub payload: ChunkPayload,
    /// The XXH3 of the chunk's file, if Gridshift wrote that.
    pub checksum: Option<u64>,
}

impl Chunk {
    pub fn inline(bytes: Bytes) -> Self {
        Self { payload: ChunkPayload::Inline(bytes), checksum: None }
    }

    pub fn in_file(id: ChunkId, length: u64, checksum: u64) -> Self {
        let payload = ChunkPayload::Ref(ChunkRef { id, offset: 0, length });
        Self { payload, checksum: Some(checksum) }
    }

    /// The chunk's file in the repository, with its checksum if the check is to be `deep`.
    pub fn file(&self, deep: bool) -> Option<ChunkFile> {
        let ChunkPayload::Ref(ChunkRef { id, offset, length }) = &self.payload else { return None };
        let checksum = self.checksum.filter(|_| deep);
        Some(ChunkFile { id: id.0, len: offset.saturating_add(*length), checksum })
    }
}

/// Every index within `extents`, in C order.
pub(super) fn indices_in(extents: &ManifestExtents) -> impl Iterator<Item = ChunkIndices> {
    let count = volume(extents);
    (0..count).map(move |number| {
        let mut stride = count;
        let index = extents.iter().map(|range| {
            stride /= range.len();
            range.start + (number / stride % range.len()) as u32
        });
        ChunkIndices(index.collect())
    })
}

/// How many indices lie within `extents`.
pub(super) fn volume(extents: &ManifestExtents) -> usize {
    extents.iter().map(ExactSizeIterator::len).fold(1, usize::saturating_mul)
}

/// Cuts `chunks` into boxes without a gap. The extents of an array's manifests must not overlap, and those
/// of such boxes cannot.
pub(super) fn full_boxes(mut chunks: Chunks) -> Vec<(ManifestExtents, Chunks)> {
    let Some(ChunkIndices(first)) = chunks.keys().next().cloned() else { return Vec::new() };
    let (mut start, mut end) = (first.clone(), first);
    for (axis, &at) in chunks.keys().flat_map(|index| index.0.iter().enumerate()) {
        (start[axis], end[axis]) = (start[axis].min(at), end[axis].max(at.saturating_add(1)));
    }
    let extents = ManifestExtents::new(&start, &end);
    let long_axis = extents.iter().position(|range| range.len() > 1);
    let Some(axis) = long_axis.filter(|_| volume(&extents) != chunks.len()) else {
        return vec![(extents, chunks)];
    };
    start[axis] = start[axis].midpoint(end[axis]);
    let second_half = chunks.split_off(&ChunkIndices(start));
    [chunks, second_half].into_iter().flat_map(full_boxes).collect()
}

/// The name of the manifest that holds these `chunks` of the array `node`.
pub(super) fn manifest_id(node: &NodeId, chunks: &Chunks) -> ManifestId {
    let hash = xxh3_128(&postcard::to_stdvec(&(node, chunks)).expect("they are plain data"));
    ManifestId::new(std::array::from_fn(|at| hash.to_le_bytes()[at]))
}

/// The part of a manifest's name that is the same for the same chunks.
pub(super) fn contents_of(id: &ManifestId) -> &[u8] {
    &id.0[..CONTENTS_BYTES]
}

/// The name for a coordinate's manifest with this `hash`: a `known` one, or else a new one (journal 3002).
fn coordinate_id(hash: &ManifestId, known: &ManifestFiles) -> ManifestId {
    let ending_in = |mut id: [u8; 12]| {
        id[..CONTENTS_BYTES].copy_from_slice(contents_of(hash));
        ManifestId::new(id)
    };
    let same = known.range(ending_in([0; 12])..=ending_in([u8::MAX; 12])).next();
    same.map_or_else(|| ending_in(ManifestId::random().0), |(id, _)| id.clone())
}

/// The key of the checksums of the manifest `id`: 8 bytes for each of its chunks in order, and 0 for none.
pub(super) fn checksums_key(id: &ManifestId) -> String {
    record_key("checksums", id.0)
}

impl Repository<'_> {
    /// Writes the manifest of some `chunks` of the array `node`, once their files have been seen. Does
    /// neither if that manifest is `known`, and is sound.
    pub(super) async fn write_manifest(
        self,
        node: &NodeId,
        (extents, chunks): (ManifestExtents, Chunks),
        known: &ManifestFiles,
    ) -> Result<(ManifestRef, ManifestFileInfo)> {
        let hash = manifest_id(node, &chunks);
        let has_files = chunks.values().any(|chunk| chunk.file(false).is_some());
        let id = if has_files { hash } else { coordinate_id(&hash, known) };
        let reference = ManifestRef { object_id: id.clone(), extents };
        let key = format!("manifests/{id}");
        if let Some(info) = known.get(&id)
            && self.files.len(&key).await? == Some(info.size_bytes)
            && Box::pin(self.is_sound(node, &reference, &chunks)).await?
        {
            return Ok((reference, info.clone()));
        }
        // Icechunk's garbage collection removes old chunks that no snapshot names yet.
        let files: Vec<_> = chunks.values().filter_map(|chunk| chunk.file(false)).collect();
        if let Some(problem) = self.files.check_chunks(&files).await?.first() {
            return Err(self.damaged(&problem.key, "it was written, and has been lost since"));
        }
        let checksums = chunks.values().flat_map(|own| own.checksum.unwrap_or(0).to_le_bytes());
        let checksums: Bytes = checksums.collect();
        let chunks = chunks.into_iter().map(|(coord, Chunk { payload, .. })| ChunkInfo {
            node: node.clone(),
            coord,
            payload,
        });
        let manifest =
            self.interpret(&key, || Manifest::from_sorted_vec(&id, chunks.collect(), None))?;
        let manifest = manifest.expect("no manifest is written for no chunks");
        let bytes = encode(FileTypeBin::Manifest, manifest.bytes());
        let info = ManifestFileInfo::new(&manifest, bytes.len() as u64);
        drop(manifest);
        let write_checksums = async {
            if files.is_empty() {
                return Ok(());
            }
            self.files.write(&checksums_key(&id), checksums).await
        };
        try_join!(self.files.write(&key, bytes), write_checksums)?;
        Ok((reference, info))
    }

    /// The checksums that were recorded for the manifest `id`, in up to `max_bytes`.
    pub(super) async fn checksums_of(
        self,
        id: &ManifestId,
        max_bytes: u64,
    ) -> Result<Option<Vec<u64>>> {
        let record = self.files.read(&checksums_key(id), max_bytes).await?;
        Ok(record.map(|own| own.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()))
    }

    /// The XXH3 of the [contents](Self::values_in) of `chunk`.
    pub(super) async fn payload_digest(self, chunk: &ChunkPayload) -> Result<Option<u128>> {
        Ok(self.values_in(chunk).await?.map(|values| xxh3_128(&values)))
    }

    /// The contents of `chunk`, decompressed if they are a zstd frame. `None` if they cannot be read.
    pub(super) async fn values_in(self, chunk: &ChunkPayload) -> Result<Option<Bytes>> {
        let bytes = self.stored_bytes(chunk).await?;
        Ok(bytes.map(|bytes| decompress(&bytes, self.max_file_bytes()).map_or(bytes, Bytes::from)))
    }

    /// The bytes of `chunk`. `None` if they are lost, or lie outside the repository.
    pub(super) async fn stored_bytes(self, chunk: &ChunkPayload) -> Result<Option<Bytes>> {
        Ok(match chunk {
            ChunkPayload::Inline(bytes) => Some(bytes.clone()),
            ChunkPayload::Ref(ChunkRef { id, offset, length }) => {
                let max_bytes = if self.dest.location().is_confined() {
                    self.max_file_bytes()
                } else {
                    u64::MAX
                };
                let file = self.files.read(&format!("chunks/{id}"), max_bytes).await?;
                let range = *offset as usize..offset.saturating_add(*length) as usize;
                file.filter(|file| range.end <= file.len()).map(|file| file.slice(range))
            }
            _ => None,
        })
    }

    /// Whether the file of `manifest` can be read, and holds these `chunks` of the array `node`.
    async fn is_sound(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
        chunks: &Chunks,
    ) -> Result<bool> {
        fn place<'a>(own: (&'a ChunkIndices, &'a Chunk)) -> (&'a ChunkIndices, &'a ChunkPayload) {
            (own.0, &own.1.payload)
        }
        match self.read_manifest(node, manifest).await {
            Err(Error::DamagedResult { .. }) => Ok(false),
            read => Ok(read?.iter().map(place).eq(chunks.iter().map(place))),
        }
    }

    /// The chunks of the array `node` that `manifest` holds.
    pub(super) async fn read_manifest(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
    ) -> Result<Chunks> {
        // Only those within the extents are kept, since the file may hold a million more.
        let parse = |version, buffer| {
            let (mut within, mut count) = (Vec::new(), 0);
            for reference in Arc::new(deserialize_manifest(version, buffer)?).iter(node.clone())? {
                let (index, payload) = reference?;
                within
                    .extend(manifest.extents.contains(&index.0).then_some((count, index, payload)));
                count += 1;
            }
            Ok((within, count))
        };
        let key = format!("manifests/{}", manifest.object_id);
        let (within, count): (_, usize) = self.read((&key, FileTypeBin::Manifest), parse).await?;
        let checksums =
            self.checksums_of(&manifest.object_id, 8 * count as u64).await?.unwrap_or_default();
        let with_checksum = |(position, index, payload): (usize, _, _)| {
            let checksum = checksums.get(position).copied();
            (index, Chunk { payload, checksum: checksum.filter(|&checksum| checksum != 0) })
        };
        Ok(within.into_iter().map(with_checksum).collect())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_set, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn boxes_hold_each_chunk_once_and_have_no_gap(
            indices in btree_set([0..4_u32, 0..3_u32, 0..3_u32], 0..36),
        ) {
            let indices: Vec<_> = indices.into_iter().map(|at| ChunkIndices(at.into())).collect();
            let chunks = indices.iter().map(|index| (index.clone(), Chunk::inline(Bytes::new())));
            let mut covered = Vec::new();
            for (extents, chunks) in full_boxes(chunks.collect()) {
                prop_assert!(indices_in(&extents).eq(chunks.into_keys()));
                covered.extend(indices_in(&extents));
            }
            covered.sort();
            prop_assert_eq!(covered, indices);
        }
    }
}
