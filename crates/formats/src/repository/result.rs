//! The snapshot of a job's result.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use gridshift_plan::PhysicalPlan;
use gridshift_storage::{Claim, Error, Manifest, Result, ResultMetadata, chunks_digest};
use icechunk_format::{
    ChunkId, ChunkIndices, SnapshotId,
    manifest::ManifestRef,
    snapshot::{ManifestFileInfo, NodeSnapshot},
};

use super::{
    Repository,
    commit::MAX_ATTEMPTS,
    file::in_other_bytes,
    merge::merge,
    node::{Nodes, ZarrKey, add_manifests, have_same_values, manifests_of, new_node},
    rechunked::take_chunks,
    references::{Chunk, Chunks, full_boxes, manifest_id},
    tip::{Kept, Origin, Run, Tip, Tree},
};
use crate::{
    metadata_format,
    zarr::write::{document::DOCUMENT_NAME, reproduce::paddings},
};

/// The head holds the message of every snapshot, so each is cut to this length.
const MAX_MESSAGE_CHARS: usize = 400;

/// A job all of whose sub-shuffles have committed.
#[derive(Clone, Copy)]
pub struct RunSnapshot<'a> {
    /// The job's id.
    pub job: u64,
    /// The job's claim on DEST.
    pub claim: Claim,
    /// The message of the commit.
    pub message: &'a str,
    /// Whether the snapshot holds the result alone, whatever others have committed.
    pub overwrites: bool,
    /// The plan that has made the chunks, if one has.
    pub plan: Option<&'a PhysicalPlan>,
}

/// The chunks of several arrays, by the arrays' paths.
pub(super) type ChunksByArray = BTreeMap<String, Chunks>;

/// A manifest that has been written, with the path of its array.
pub(super) type WrittenManifest = (String, ManifestRef, ManifestFileInfo);

impl Tree {
    pub fn add(&mut self, written: impl IntoIterator<Item = WrittenManifest>) {
        for (path, reference, info) in written {
            add_manifests(self.nodes.get_mut(&path).expect("it was written for it"), [reference]);
            self.manifests.insert(info.id.clone(), info);
        }
    }
}

impl Repository<'_> {
    /// Refuses a job with this `metadata` if its snapshot could not be committed. Writes nothing.
    pub async fn check_takes(self, metadata: &ResultMetadata, overwrites: bool) -> Result<()> {
        if !metadata.objects.iter().any(|(key, _)| key == DOCUMENT_NAME) {
            let problem = "an Icechunk repository holds only Zarr format 3".into();
            return Err(Error::BadLocation { location: self.dest.location().to_string(), problem });
        }
        // The claim says better why a repository that is being deleted is refused.
        if self.dest.is_claimed().await? && !self.dest.holds_result().await? {
            return Ok(());
        }
        let Some(tip) = self.tip().await? else {
            return self.files.check_holds_nothing_else().await;
        };
        self.check_is_writable(&tip)?;
        if overwrites {
            return Ok(());
        }
        if !tip.tree.nodes.is_empty() && !self.dest.is_claimed().await? {
            return Err(self.conflict(&tip, "there is other data"));
        }
        let (mut nodes, coordinates) = self.outline(&metadata.objects, &tip, 0)?;
        for (path, chunks) in coordinates.clone() {
            let Some(node) = nodes.get_mut(&path) else { continue };
            for (extents, chunks) in full_boxes(chunks) {
                let object_id = manifest_id(&node.id, &chunks);
                add_manifests(node, [ManifestRef { object_id, extents }]);
            }
        }
        self.keep_work_of_others(&mut nodes, &coordinates, &tip).await.map(drop)
    }

    /// Commits the result of `run`, unless the main branch has had it already, and returns the id of its
    /// snapshot. Any number of callers may do so, at once or one after another.
    pub async fn commit_run(self, run: RunSnapshot<'_>) -> Result<String> {
        for _ in 0..MAX_ATTEMPTS {
            match Box::pin(self.try_commit_run(run)).await {
                Ok(Some(id)) => {
                    self.files.record_snapshot(run.claim, id.0).await?;
                    return Ok(id.to_string());
                }
                Ok(None) => {}
                // What seems damaged may have been replaced by a later job.
                Err(error) => {
                    self.files.check_is_latest(Some(run.claim)).await?;
                    if let Error::Occupied { .. } = error {
                        self.files.set_aside(Some(run.claim)).await?;
                    }
                    return Err(error);
                }
            }
        }
        Err(self.refusal("keeps getting the commits of others"))
    }

    async fn try_commit_run(self, run: RunSnapshot<'_>) -> Result<Option<SnapshotId>> {
        let (tip, job) =
            (self.tip_to_commit_on(Some(run.claim)).await?, format!("{:016x}", run.job));
        if let Some(id) = Box::pin(self.earlier_snapshot(&job, run.claim, &tip)).await? {
            return self.files.sync_head().await.map(|()| Some(id));
        }
        let objects = self.files.outline(run.claim, metadata_format()).await?;
        let (nodes, coordinates) = self.outline(&objects, &tip, run.claim.id)?;
        let (mut tree, digest) = self.write_result(run, nodes, coordinates.clone(), &tip).await?;
        let mut kept = Kept::default();
        if !run.overwrites {
            kept = self.keep_work_of_others(&mut tree.nodes, &coordinates, &tip).await?;
        }
        if tree.nodes == tip.tree.nodes {
            // An earlier job's swap may still be on its way (journal 2858).
            let stands =
                self.files.revoke_swaps(&tip.head, in_other_bytes(&tip.head.bytes), run.claim);
            return Ok(Box::pin(stands).await?.then(|| tip.id().clone()));
        }
        self.files.keep_provenance(run.job, run.claim).await?;
        let paddings = run.plan.map(paddings).unwrap_or_default();
        let origin = Origin::Run(Run { job, chunks: format!("{digest:016x}"), paddings, kept });
        let message = format!("{:.MAX_MESSAGE_CHARS$}", run.message);
        self.commit_on(&tip, &tree, (&origin, &message, None), Some(run.claim)).await
    }

    /// The snapshot of the `job` that has `claim`, if it has made one, even if that has since expired or been
    /// taken back (journal 3016). If only its expiry tells of it, the tip stands for it.
    async fn earlier_snapshot(
        self,
        job: &str,
        claim: Claim,
        tip: &Tip,
    ) -> Result<Option<SnapshotId>> {
        if let Some(id) = tip.snapshot_of(job) {
            return Ok(Some(id.clone()));
        }
        if let Some(id) = self.files.recorded_snapshot(claim).await? {
            return Ok(Some(SnapshotId::new(id)));
        }
        let has_run = tip.history.iter().any(|own| matches!(Origin::of(own), Some(Origin::Run(_))));
        let expired = if has_run { None } else { self.last_run(tip).await? };
        Ok(expired.filter(|last| last.run.job == job).map(|_| tip.id().clone()))
    }

    /// Writes those manifests of the result of `run` that `tip` lacks. Returns the result, and its
    /// [`chunks_digest`]. Only a few sub-shuffles' chunks are in memory at once.
    async fn write_result(
        self,
        run: RunSnapshot<'_>,
        nodes: Nodes,
        coordinates: ChunksByArray,
        tip: &Tip,
    ) -> Result<(Tree, u64)> {
        let claim = run.claim;
        let of_sub_shuffle = |index| {
            let nodes = &nodes;
            async move {
                let (arrays, digest) =
                    self.committed_chunks(run, index, nodes, tip).boxed().await?;
                Ok::<_, Error>((self.write_manifests(arrays, nodes, tip).await?, digest))
            }
        };
        let sub_shuffles = stream::iter(0..claim.limits.sub_shuffles).map(of_sub_shuffle);
        let (of_coordinates, of_sub_shuffles) = futures::try_join!(
            self.write_coordinates(coordinates, &nodes, tip).boxed(),
            sub_shuffles.buffered(self.concurrency()).try_collect::<Vec<_>>(),
        )?;
        let (mut tree, mut digest) = (Tree { nodes, ..Tree::default() }, 0_u64);
        tree.add(of_coordinates);
        for (written, own_digest) in of_sub_shuffles {
            tree.add(written);
            digest = digest.wrapping_add(own_digest);
        }
        Ok((tree, digest))
    }

    /// Like [`Self::write_manifests`], and records the digests of the labels.
    async fn write_coordinates(
        self,
        coordinates: ChunksByArray,
        nodes: &Nodes,
        tip: &Tip,
    ) -> Result<Vec<WrittenManifest>> {
        let written = self.write_manifests(coordinates.clone(), nodes, tip).await?;
        let (mut records, coordinates) = (Vec::new(), &coordinates);
        for (path, manifest, _) in &written {
            records.push(async move {
                let known = self.fingerprints_of_labels(&coordinates[path]).await?;
                self.record_fingerprints(&nodes[path].id, manifest, &known).await
            });
        }
        stream::iter(records).buffered(self.concurrency()).try_collect::<()>().await?;
        Ok(written)
    }

    /// The chunks of the sub-shuffle `index`, and their [`chunks_digest`]. Those of an earlier job are
    /// [renamed](gridshift_storage::Destination::rename_references) first, unless `tip` names them.
    async fn committed_chunks(
        self,
        run: RunSnapshot<'_>,
        index: u64,
        nodes: &Nodes,
        tip: &Tip,
    ) -> Result<(ChunksByArray, u64)> {
        let is_named = |(path, chunks): (&String, &Chunks)| {
            full_boxes(chunks.clone()).iter().all(|(_, chunks)| {
                let id = nodes.get(path).map(|node| manifest_id(&node.id, chunks));
                id.is_some_and(|id| tip.tree.manifests.contains_key(&id))
            })
        };
        for _ in 0..MAX_ATTEMPTS {
            let manifest = self.dest.manifest(run.claim, index).await?;
            let arrays = self.chunks_in(&manifest)?;
            if manifest.renamed_by.unwrap_or(manifest.job) == run.job || arrays.iter().all(is_named)
            {
                return Ok((arrays, chunks_digest(&manifest.references)));
            }
            self.dest.rename_references(&manifest, run.job, run.claim).await?;
        }
        Err(self.refusal("has chunks that other jobs keep renaming"))
    }

    /// The chunks that a sub-shuffle's `manifest` refers to.
    pub(super) fn chunks_in(self, manifest: &Manifest) -> Result<ChunksByArray> {
        let mut arrays = ChunksByArray::new();
        for file in &manifest.references {
            let chunk = Chunk::in_file(ChunkId::new(file.chunk_id()), file.len, file.checksum);
            self.add_chunk(&mut arrays, &file.key, chunk)?;
        }
        Ok(arrays)
    }

    /// The nodes that the documents among `objects` describe, and the chunks of their coordinates.
    fn outline(
        self,
        objects: &[(String, Bytes)],
        tip: &Tip,
        seed: u64,
    ) -> Result<(Nodes, ChunksByArray)> {
        let (mut nodes, mut coordinates) = (Nodes::new(), ChunksByArray::new());
        for (key, bytes) in objects {
            if let Some(ZarrKey::Document { node: path }) = ZarrKey::parse(key) {
                let node = new_node(path, bytes, &tip.tree.nodes, seed);
                nodes.insert(path.into(), node.ok_or_else(|| self.not_zarr(key))?);
            } else {
                self.add_chunk(&mut coordinates, key, Chunk::inline(bytes.clone()))?;
            }
        }
        Ok((nodes, coordinates))
    }

    pub(super) fn add_chunk(self, to: &mut ChunksByArray, key: &str, chunk: Chunk) -> Result<()> {
        let Some(ZarrKey::Chunk { array, index }) = ZarrKey::parse(key) else {
            return Err(self.not_zarr(key));
        };
        to.entry(array.into()).or_default().insert(ChunkIndices(index), chunk);
        Ok(())
    }

    pub(super) fn not_zarr(self, key: &str) -> Error {
        self.damaged(key, "it is no part of a Zarr v3 group")
    }

    /// Writes the manifests for the chunks of some `arrays` among `nodes`, but for those that `tip` has.
    pub(super) async fn write_manifests(
        self,
        arrays: ChunksByArray,
        nodes: &Nodes,
        tip: &Tip,
    ) -> Result<Vec<WrittenManifest>> {
        let mut writes = Vec::new();
        for (path, chunks) in arrays {
            let (path, node) = nodes.get_key_value(&path).ok_or_else(|| self.not_zarr(&path))?;
            for part in full_boxes(chunks) {
                writes.push(async move {
                    let written = self.write_manifest(&node.id, part, &tip.tree.manifests).await;
                    written.map(|(reference, info)| (path.clone(), reference, info))
                });
            }
        }
        stream::iter(writes).buffered(self.concurrency()).try_collect().await
    }

    /// Adds to `nodes`, which have these `coordinates`, what others have committed since the last run.
    async fn keep_work_of_others(
        self,
        nodes: &mut Nodes,
        coordinates: &ChunksByArray,
        tip: &Tip,
    ) -> Result<Kept> {
        let last = self.last_run(tip).await?.unwrap_or_default();
        let (mut base, kept) = (last.tree.nodes, last.run.kept);
        let mut theirs = tip.tree.nodes.clone();
        for (path, node) in &mut theirs {
            let planned = nodes.get(path).zip(coordinates.get(path));
            if let Some(written) = base.get(path).filter(|_| !kept.nodes.contains(path))
                && Box::pin(self.is_rewritten_coordinate(written, node, planned)).await?
            {
                node.node_data = written.node_data.clone();
            }
        }
        for (path, chunks) in coordinates.iter().filter(|(path, _)| !kept.nodes.contains(*path)) {
            if let (Some(written), Some(standing), Some(new)) =
                (base.get_mut(path), theirs.get_mut(path), nodes.get(path))
                && have_same_values(written, standing)
                && Box::pin(self.is_rechunked_coordinate(written, new, chunks)).await?
            {
                take_chunks(written, new);
                take_chunks(standing, new);
            }
        }
        merge(nodes, (&base, &kept), &theirs).map_err(|why| self.conflict(tip, &why))
    }

    /// Whether the coordinate that was `written` has `now` the same values in another manifest. xarray
    /// writes all coordinates again when it adds an array. The old manifest may have been collected, so the
    /// comparison is with the coordinate that is `planned` if that is the same, or else with a recorded digest.
    async fn is_rewritten_coordinate(
        self,
        written: &NodeSnapshot,
        now: &NodeSnapshot,
        planned: Option<(&NodeSnapshot, &Chunks)>,
    ) -> Result<bool> {
        if let Some((_, chunks)) = planned.filter(|(node, _)| have_same_values(written, node)) {
            return Ok(manifests_of(written) != manifests_of(now)
                && self.have_same_chunks(written, chunks, &self.chunks_of(now).await?).await?);
        }
        let ([old], [new]) = (manifests_of(written), manifests_of(now)) else { return Ok(false) };
        if old == new || old.extents != new.extents {
            return Ok(false);
        }
        let old = self.values_digest(&written.id, old).await?;
        Ok(old.is_some() && old == self.values_digest(&now.id, new).await?)
    }

    fn conflict(self, tip: &Tip, why: &str) -> Error {
        self.refusal(format!(
            "has the snapshot {}, in which {why:.1200}\n  --overwrite replaces that, and keeps it in \
             the repository's history.",
            tip.id()
        ))
    }
}
