//! The snapshot of an edit: its parent, with the documents and chunks of a patch.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use gridshift_storage::{EditBase, Error, Patch, Result};
use icechunk_format::{ChunkId, ChunkIndices, manifest::ManifestRef, snapshot::NodeData};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Repository,
    audit::Audit,
    comparison::{Change, Purpose},
    digests::{Fingerprint, Fingerprints},
    node::{Nodes, ZarrKey, add_manifests, manifests_of, new_node},
    references::{Chunk, Chunks},
    result::{ChunksByArray, WrittenManifest},
    spare_links::Folder,
    tip::{Origin, Tip, Tree},
};
use crate::zarr::ChunkDecoder;

const CONCURRENT_WRITES: usize = 64;

type FingerprintsByArray = BTreeMap<String, Fingerprints>;

/// The array and the index of the chunk with this `key`.
fn chunk_at(key: &str) -> Option<(&str, ChunkIndices)> {
    let ZarrKey::Chunk { array, index } = ZarrKey::parse(key)? else { return None };
    Some((array, ChunkIndices(index)))
}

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
        let mut audit = self.audit(&tip, Purpose::Edit).await?;
        for path in nodes.keys().filter(|path| !tip.tree.nodes.contains_key(*path)) {
            audit.nodes.insert(path.clone(), Change::default());
        }
        let (mut arrays, fingerprints) = self.write_chunks(patch, &nodes, &audit).await?;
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
        let earlier = touched.iter().map(|(path, manifest, _)| (path, manifest));
        let known =
            Box::pin(self.carry_over(&mut audit, (patch, fingerprints), earlier, &nodes)).await?;
        let rewrites = stream::iter(touched).map(|own| self.rewrite_manifest(own, &nodes, &tip));
        let (rewritten, added) = futures::try_join!(
            rewrites.buffered(self.concurrency()).try_collect::<Vec<_>>(),
            self.write_manifests(arrays, &nodes, &tip),
        )?;
        let records = rewritten.iter().chain(&added).filter_map(|(path, manifest, _)| {
            Some(self.record_fingerprints(&nodes[path].id, manifest, known.get(path)?))
        });
        stream::iter(records).buffered(self.concurrency()).try_collect::<()>().await?;
        let mut tree = Tree { nodes, ..Tree::default() };
        tree.add(rewritten.into_iter().chain(added));
        let id = self
            .commit_on(&tip, &tree, (&Origin::Edit, &patch.description, Some(&audit)), None)
            .await?;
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

    /// Copies the chunks of `patch` into the repository. Also returns the fingerprints of those whose arrays
    /// are in the `audit`.
    async fn write_chunks(
        self,
        patch: &Patch,
        nodes: &Nodes,
        audit: &Audit,
    ) -> Result<(ChunksByArray, FingerprintsByArray)> {
        let own = nodes.iter().filter(|(path, _)| audit.nodes.contains_key(*path));
        let decoders: &BTreeMap<_, _> =
            &own.map(|(path, node)| (path.as_str(), ChunkDecoder::new(&node.user_data))).collect();
        let write = |key| {
            patch.with_bytes(key, move |bytes| async move {
                let (id, checksum) = (ChunkId::random(), xxh3_64(&bytes));
                let chunk = Chunk::in_file(id.clone(), bytes.len() as u64, checksum);
                let fingerprint = chunk_at(key).and_then(|(array, index)| {
                    let decoder = decoders.get(array)?.as_ref();
                    let digest =
                        decoder.and_then(|own| own.decode(&index.0, Some(&bytes))?.digest());
                    Some((
                        array,
                        index,
                        Fingerprint { payload: None, checksum: Some(checksum), digest },
                    ))
                });
                self.files.write(&format!("chunks/{id}"), bytes).await?;
                Ok::<_, Error>((key, chunk, fingerprint))
            })
        };
        let keys = patch.keys().filter(|key| !patch.is_document(key));
        let mut written = stream::iter(keys).map(write).buffer_unordered(CONCURRENT_WRITES);
        let (mut arrays, mut fingerprints) = (ChunksByArray::new(), FingerprintsByArray::new());
        while let Some((key, chunk, fingerprint)) = written.try_next().await? {
            self.add_chunk(&mut arrays, key, chunk)?;
            if let Some((array, index, fingerprint)) = fingerprint {
                fingerprints.entry(array.into()).or_default().insert(index, fingerprint);
            }
        }
        Ok((arrays, fingerprints))
    }

    /// Brings the `audit` up to date with `patch`, whose chunks have the `new` fingerprints. Returns those, with
    /// the others of the `touched` manifests. A chunk that is merged is only as sound as the one before it.
    async fn carry_over<'a>(
        self,
        audit: &mut Audit,
        (patch, new): (&Patch, FingerprintsByArray),
        touched: impl Iterator<Item = (&'a String, &'a ManifestRef)>,
        nodes: &Nodes,
    ) -> Result<FingerprintsByArray> {
        let reads = touched.filter(|(path, _)| new.contains_key(*path)).map(|(path, manifest)| {
            self.fingerprints(&nodes[path].id, manifest).map_ok(move |earlier| (path, earlier))
        });
        let mut reads = stream::iter(reads).buffered(self.concurrency());
        let mut known = FingerprintsByArray::new();
        while let Some((path, earlier)) = reads.try_next().await? {
            known.entry(path.clone()).or_default().extend(earlier.unwrap_or_default());
        }
        drop(reads);
        let merged: BTreeSet<_> = patch.merged.iter().filter_map(|key| chunk_at(key)).collect();
        for (path, chunks) in new {
            let changed = &mut audit.nodes.entry(path.clone()).or_default().chunks;
            let (known, mut checks) = (known.entry(path.clone()).or_default(), Vec::new());
            for (index, fingerprint) in chunks {
                let earlier = known.insert(index.clone(), fingerprint);
                if !merged.contains(&(path.as_str(), index.clone())) {
                    changed.remove(&index);
                } else if let Some(earlier) = earlier {
                    checks.push(
                        async move { Ok((!self.is_intact(&earlier).await?).then_some(index)) },
                    );
                }
            }
            let damaged = stream::iter(checks).buffered(self.concurrency());
            let damaged: Result<Vec<_>> = damaged.try_collect().await;
            changed.extend(damaged?.into_iter().flatten());
        }
        Ok(known)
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
