//! The snapshot of an edit: its parent, with the documents and chunks of a patch.

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{EditBase, Error, Patch, Result};
use icechunk_format::{ChunkId, manifest::ManifestRef, snapshot::NodeData};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Repository,
    node::{Nodes, ZarrKey, add_manifests, manifests_of, new_node},
    references::{Chunk, Chunks},
    result::{ChunksByArray, WrittenManifest},
    spare_links::Folder,
    tip::{Origin, Tip, Tree},
};

const CONCURRENT_WRITES: usize = 64;

impl Repository<'_> {
    /// The snapshot for which a patch is to be prepared.
    pub async fn edit_base(self) -> Result<EditBase> {
        Box::pin(self.restore_displaced(None)).await?;
        let Some(tip) = self.tip().await? else {
            return self.files.check_holds_nothing_else().await.map(|()| EditBase::default());
        };
        self.check_is_writable(&tip)?;
        Ok(EditBase { version: Some(tip.id().to_string()), ..EditBase::default() })
    }

    /// Commits `patch`, and returns the new snapshot's id. `None` if the main branch has moved on since the
    /// patch was begun. Only clients may call this.
    pub async fn apply(self, patch: &Patch) -> Result<Option<String>> {
        let tip = self.tip().await?.filter(|tip| Some(tip.id().to_string()) == patch.base);
        // An empty repository may be one that is being deleted, whose creation has arrived late.
        let Some(tip) = tip.filter(|tip| !tip.tree.nodes.is_empty()) else { return Ok(None) };
        let mut nodes = self.patched_nodes(patch, &tip).await?;
        let mut arrays = self.write_chunks(patch).await?;
        let chunk_files =
            arrays.values().flat_map(Chunks::values).filter_map(|own| own.file(false));
        let mut new_files: Vec<_> = chunk_files.map(|file| (Folder::Chunks, file.id)).collect();
        let mut touched = Vec::new();
        for (path, chunks) in &mut arrays {
            let node = nodes.get_mut(path).map(|node| &mut node.node_data);
            let Some(NodeData::Array { manifests, .. }) = node else {
                return Err(self.not_zarr(path));
            };
            for manifest in std::mem::take(manifests) {
                let within: Chunks =
                    chunks.extract_if(.., |index, _| manifest.extents.contains(&index.0)).collect();
                if within.is_empty() {
                    manifests.push(manifest);
                } else {
                    touched.push((path.clone(), manifest, within));
                }
            }
        }
        let rewrites = stream::iter(touched).map(|own| self.rewrite_manifest(own, &nodes, &tip));
        let (rewritten, added) = futures::try_join!(
            rewrites.buffered(self.concurrency()).try_collect::<Vec<_>>(),
            self.write_manifests(arrays, &nodes, &tip),
        )?;
        let mut tree = Tree { nodes, ..Tree::default() };
        tree.add(rewritten.into_iter().chain(added));
        let id = self.commit_on(&tip, &tree, (&Origin::Edit, &patch.description), None).await?;
        if let Some(id) = &id {
            new_files.extend(tree.manifests.keys().map(|manifest| (Folder::Manifests, manifest.0)));
            // The edit has committed, so it does not fail for these records.
            Box::pin(self.make_spare_links(id, new_files)).await.ok();
            self.files.set_aside(None).await.ok();
            self.remove_copy_of_edit(&tip).await.ok();
        }
        Ok(id.map(|id| id.to_string()))
    }

    /// The nodes of `tip`, with the documents of `patch`.
    async fn patched_nodes(self, patch: &Patch, tip: &Tip) -> Result<Nodes> {
        let (old, seed) = (&tip.tree.nodes, xxh3_64(&ChunkId::random().0));
        let mut nodes = old.clone();
        for key in patch.keys() {
            let Some(ZarrKey::Document { node: name }) = ZarrKey::parse(key) else { continue };
            let document = patch.with_bytes(key, |bytes| async { Ok(bytes) }).await?;
            let mut node =
                new_node(name, &document, old, seed).ok_or_else(|| self.not_zarr(key))?;
            add_manifests(&mut node, old.get(name).map(manifests_of).unwrap_or_default().to_vec());
            nodes.insert(name.into(), node);
        }
        Ok(nodes)
    }

    /// Copies the chunks of `patch` into the repository.
    async fn write_chunks(self, patch: &Patch) -> Result<ChunksByArray> {
        let write = |key| {
            patch.with_bytes(key, move |bytes| async move {
                let id = ChunkId::random();
                let chunk = Chunk::in_file(id.clone(), bytes.len() as u64, xxh3_64(&bytes));
                self.files.write(&format!("chunks/{id}"), bytes).await?;
                Ok::<_, Error>((key, chunk))
            })
        };
        let keys = patch.keys().filter(|key| !patch.is_document(key));
        let mut written = stream::iter(keys).map(write).buffer_unordered(CONCURRENT_WRITES);
        let mut arrays = ChunksByArray::new();
        while let Some((key, chunk)) = written.try_next().await? {
            self.add_chunk(&mut arrays, key, chunk)?;
        }
        Ok(arrays)
    }

    /// Writes the successor of a `manifest` of the array at `path`, in which some chunks are `new`.
    async fn rewrite_manifest(
        self,
        (path, manifest, new): (String, ManifestRef, Chunks),
        nodes: &Nodes,
        tip: &Tip,
    ) -> Result<WrittenManifest> {
        let node = &nodes[&path].id;
        let mut chunks = self.read_manifest(node, &manifest).await?;
        chunks.extend(new);
        let written = self.write_manifest(node, (manifest.extents, chunks), &tip.tree.manifests);
        written.await.map(|(reference, info)| (path, reference, info))
    }
}
