//! Whether an array that another program has written again still reads as it did (journal 3402).

use gridshift_grid::Dtype;
use gridshift_storage::{ChunkFile, Error, Result};
use icechunk_format::{manifest::ChunkPayload, snapshot::NodeSnapshot};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Repository,
    node::manifests_of,
    references::{Chunks, indices_in},
};
use crate::json;

/// Whether the decompressed `chunk` of the array with this `document` holds only the fill value.
fn is_empty(document: &Value, chunk: &[u8]) -> bool {
    let fill = &document["fill_value"];
    let dtype = document["data_type"].as_str().and_then(|name| name.parse::<Dtype>().ok());
    let float = fill.as_f64().or_else(|| fill.as_str()?.parse().ok());
    let integer = fill.as_i64().map(i128::from).or(fill.as_u64().map(i128::from));
    let element = match (dtype, float, integer) {
        (Some(Dtype::F32), Some(fill), _) => (fill as f32).to_le_bytes().into(),
        (Some(Dtype::F64), Some(fill), _) => fill.to_le_bytes().into(),
        (Some(dtype), _, Some(fill)) => fill.to_le_bytes()[..dtype.bytes()].into(),
        _ if fill == "" || fill == false => vec![0],
        _ => return false,
    };
    // The codec `vlen-utf8` begins with the number of strings.
    let start = if document["data_type"] == "string" { size_of::<u32>() } else { 0 };
    chunk.get(start..).is_some_and(|all| all.chunks(element.len()).all(|own| own == element))
}

impl Repository<'_> {
    /// All chunks of `node`.
    pub(super) async fn chunks_of(self, node: &NodeSnapshot) -> Result<Chunks> {
        let mut chunks = Chunks::new();
        for manifest in manifests_of(node) {
            chunks.extend(self.read_manifest(&node.id, manifest).await?);
        }
        Ok(chunks)
    }

    /// Whether nothing that was recorded of the chunks of `old`, whose manifests are gone, differs in `new`.
    pub(super) async fn matches_records(
        self,
        old: &NodeSnapshot,
        new: &NodeSnapshot,
    ) -> Result<bool> {
        let now = match self.chunks_of(new).await {
            // The check of every manifest reports that.
            Err(Error::DamagedResult { .. }) => return Ok(true),
            now => now?,
        };
        for manifest in manifests_of(old).iter().filter(|own| !manifests_of(new).contains(own)) {
            let mut indices = indices_in(&manifest.extents);
            let Some(checksums) =
                self.checksums_of(&manifest.object_id, self.max_file_bytes()).await?
            else {
                let recorded = self.recorded_digest(&manifest.object_id).await?;
                if let Some(chunk) = indices.next().and_then(|only| now.get(&only))
                    && recorded.is_some()
                    && recorded != self.payload_digest(&chunk.payload).await?
                {
                    return Ok(false);
                }
                continue;
            };
            let mut files = Vec::new();
            for (checksum, index) in checksums.into_iter().zip(indices).filter(|own| own.0 != 0) {
                match now.get(&index).map(|chunk| (&chunk.payload, chunk.file(false))) {
                    Some((_, Some(file))) => {
                        files.push(ChunkFile { checksum: Some(checksum), ..file });
                    }
                    Some((ChunkPayload::Inline(bytes), _)) if xxh3_64(bytes) == checksum => {}
                    _ => return Ok(false),
                }
            }
            if !self.files.check_chunks(&files).await?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the `new` chunks of `node` have the values of the `old`, however they are compressed. Zarr
    /// stores no chunk that holds only the fill value.
    pub(super) async fn have_same_chunks(
        self,
        node: &NodeSnapshot,
        old: &Chunks,
        new: &Chunks,
    ) -> Result<bool> {
        if !new.keys().all(|index| old.contains_key(index)) {
            return Ok(false);
        }
        let document = json::parse(&node.user_data).unwrap_or_default();
        for (index, chunk) in old {
            let (before, now) = (&chunk.payload, new.get(index).map(|chunk| &chunk.payload));
            let is_same = match now {
                Some(now) if now == before => true,
                Some(now) => self.payload_digest(before).await? == self.payload_digest(now).await?,
                None => self.values_in(before).await?.is_some_and(|own| is_empty(&document, &own)),
            };
            if !is_same {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
