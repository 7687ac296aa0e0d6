//! The files of the main branch that an update would replace (journal 3800).

use std::collections::BTreeSet;

use gridshift_storage::{Claim, Result, RevisionFiles, StoredFile, key_in};
use icechunk_format::{ChunkIndices, manifest::ChunkPayload};

use super::{
    Repository,
    node::manifests_of,
    references::{Chunk, Chunks, full_boxes, manifest_id},
};
use crate::zarr::write::document::DOCUMENT_NAME;

/// The key and the place of each of the `chunks` of the array at `path`, but for those outside the repository.
fn stored(path: &str, chunks: Chunks) -> impl Iterator<Item = (String, StoredFile)> {
    chunks.into_iter().filter_map(move |(ChunkIndices(index), Chunk { payload, checksum })| {
        let file = match payload {
            ChunkPayload::Inline(bytes) => StoredFile::Inline(bytes),
            ChunkPayload::Ref(file) => StoredFile::At(format!("chunks/{}", file.id), checksum),
            _ => return None,
        };
        Some((index.iter().fold(key_in(path, "c"), |key, at| format!("{key}/{at}")), file))
    })
}

impl Repository<'_> {
    /// Adds the documents of the main branch to `old`. Adds to `old` and `new` the chunks that the branch and
    /// the complete update of `claim` do not share.
    pub(crate) async fn add_replaced_files(
        self,
        claim: Claim,
        old: &mut RevisionFiles,
        new: &mut RevisionFiles,
    ) -> Result<()> {
        let Some(tip) = self.tip().await? else { return Ok(()) };
        let mut shared = BTreeSet::new();
        for index in 0..claim.limits.sub_shuffles {
            for (path, chunks) in self.chunks_in(&self.dest.manifest(claim, index).await?)? {
                for (_, chunks) in full_boxes(chunks) {
                    let id = tip.tree.nodes.get(&path).map(|node| manifest_id(&node.id, &chunks));
                    match id.filter(|id| tip.tree.manifests.contains_key(id)) {
                        Some(id) => _ = shared.insert(id),
                        None => new.chunks.extend(stored(&path, chunks)),
                    }
                }
            }
        }
        for (path, node) in &tip.tree.nodes {
            old.metadata
                .insert(key_in(path, DOCUMENT_NAME), StoredFile::Inline(node.user_data.clone()));
            for manifest in manifests_of(node).iter().filter(|own| !shared.contains(&own.object_id))
            {
                match self.read_manifest(&node.id, manifest).await {
                    // An update repairs a manifest that is lost.
                    Err(gridshift_storage::Error::DamagedResult { .. }) => {}
                    chunks => old.chunks.extend(stored(path, chunks?)),
                }
            }
        }
        Ok(())
    }
}
