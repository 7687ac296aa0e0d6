//! The steps of one sub-shuffle up to its commit: open, stage, commit.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::OptionFuture, join, stream, try_join};
use object_store::{PutMode, path::Path};

use super::{
    Claim, Destination, Manifest, ManifestLimits, ResultFile, Staged,
    client::{each, place::Move},
    identity::{Identities, Identity, WithIdentities},
    records::{
        envelope,
        layout::{self, SlotId},
    },
};
use crate::{
    Error, Fence, FilePart, Result,
    commit::client::CONCURRENT_COMMIT_REQUESTS,
    error::StoreErrorKind,
    fs::ClaimedFolder,
    multipart::{self, Uploaded},
};

/// The problem that is reported for a manifest which its job's [`ManifestLimits`] do not allow.
const EXCEEDS_PLAN: &str = "it holds more than the request's plan allows";

/// What a leader finds when it starts on a sub-shuffle.
#[derive(Clone, Debug)]
pub enum Slot {
    /// The sub-shuffle must be computed: it has no manifest yet, or has lost an intermediate file.
    Open,
    /// There is a manifest, so the sub-shuffle only needs publishing.
    Committed(Committed),
}

/// Proof that a manifest is in its slot. [`Destination::publish`] requires it.
#[derive(Clone, Debug)]
pub struct Committed {
    pub(super) slot: SlotId,
    pub(super) manifest: Box<Manifest>,
    /// See [`WithIdentities`].
    pub(super) identities: Vec<Identity>,
    /// See [`WithIdentities::filled_by`].
    pub(super) filled_by: Option<u64>,
    /// Whether this process has just written the manifest.
    pub(super) is_new: bool,
}

impl Committed {
    /// The manifest that filled the slot. Its `write_id` tells which leader wrote it.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }
}

/// What a slot holds.
pub(super) enum SlotContent {
    Nothing,
    Abort,
    Manifest(Committed),
}

impl SlotContent {
    pub fn committed(self) -> Option<Committed> {
        match self {
            Self::Manifest(committed) => Some(committed),
            Self::Nothing | Self::Abort => None,
        }
    }
}

impl Destination {
    /// Finds the sub-shuffle's manifest, or else makes sure that only this generation can write
    /// one. Every leader must call this before anything is staged or committed.
    pub async fn open(&self, claim: Claim, sub_shuffle: u64) -> Result<Slot> {
        let (slot, limits) = (SlotId::new(claim, sub_shuffle), &claim.limits);
        // A first job in a bucket has no earlier slots, and its intent creates no folder.
        let announces_early = claim.generation == 0 && !self.client.is_file_system();
        let intent = slot.intent();
        let announce = || self.client.write(&intent, Bytes::new());
        let (is_ours, announced) = join!(
            OptionFuture::from(claim.job.map(|_| self.check_is_ours(claim))),
            OptionFuture::from(announces_early.then(announce)),
        );
        is_ours.transpose()?;
        if let Some(committed) = self.abort_earlier_slots(slot, limits).await?
            && !(self.needs_repair(&committed, limits).await?
                && self.client.len(&slot.record()).await?.is_none())
        {
            return Ok(Slot::Committed(committed));
        }
        match announced {
            Some(announced) => announced?,
            None => announce().await?,
        }
        let (content, fence, ()) =
            try_join!(self.read_slot(slot, limits), self.fence(claim), self.check_claim(claim.id))?;
        let content = match (content, fence) {
            // The job's cleanup may be over already, so this leader must remove its own intent.
            (SlotContent::Nothing, Some(_)) => self.abort(slot, limits).await?,
            (content, _) => content,
        };
        match content {
            SlotContent::Nothing => Ok(Slot::Open),
            SlotContent::Manifest(committed) => Ok(Slot::Committed(committed)),
            SlotContent::Abort => Err(self.discard_staging(claim, slot).await),
        }
    }

    /// Whether the job that has `claim` may still commit: it is not fenced off, and DEST has not
    /// been deleted.
    pub async fn is_open_to(&self, claim: Claim) -> Result<bool> {
        match try_join!(self.claim_record(), self.fence(claim)) {
            Ok((record, fence)) => {
                Ok(record.is_some_and(|record| record.is_live(claim.id)) && fence.is_none())
            }
            Err(Error::Store { cause, .. })
                if StoreErrorKind::of(&cause) == StoreErrorKind::NotAFolder =>
            {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// Writes `file` durably, under a name that readers of the result do not look at.
    pub async fn stage(
        &self,
        claim: Claim,
        sub_shuffle: u64,
        writer: u64,
        file: ResultFile,
    ) -> Result<Staged> {
        let slot = SlotId::new(claim, sub_shuffle);
        let (own_writer, chunk) = self.new_chunk(slot, &file.key).unzip();
        let (staged, bytes) = self.to_stage(own_writer.unwrap_or(writer), file)?;
        let name = chunk.unwrap_or_else(|| layout::staged(&slot.staging(), &staged));
        let client = self.only_in_folder_of(claim).client.staging(staged.checksum);
        let written = client.write_making_room(&name, bytes, || self.evict_checkpoints(claim));
        written.await.map(|()| staged)
    }

    /// The same, but it writes nothing if another folder has taken the place of the one with `claim`.
    pub(super) fn only_in_folder_of(&self, claim: Claim) -> Self {
        let record = layout::generation(claim.id, claim.generation).into();
        let mut dest = self.clone();
        dest.client.extensions.insert(ClaimedFolder { record, inode: claim.inode });
        dest
    }

    /// Like [`stage`](Self::stage), for the file of `key` as it is produced. Returns `None` if the
    /// `parts` stop early. A failed part is not retried here: the caller must start again.
    ///
    /// A staged file's name holds its checksum, which is known only at the end. So the file is
    /// written under another name and then moved, which on S3 is a copy (journal 056).
    pub async fn stage_in_parts(
        &self,
        claim: Claim,
        sub_shuffle: u64,
        writer: u64,
        key: String,
        parts: impl Stream<Item = FilePart>,
    ) -> Result<Option<Staged>> {
        self.final_key(&key)?;
        let client = &self.only_in_folder_of(claim).client;
        let slot = SlotId::new(claim, sub_shuffle);
        let (folder, chunk) = (slot.staging(), self.new_chunk(slot, &key));
        let stays = chunk.is_some();
        let (writer, streamed) =
            chunk.unwrap_or_else(|| (writer, layout::streamed(&folder, writer, &key)));
        let address = client.name(&streamed);
        let failed = |cause| Error::store("write", &address, cause);
        let uploading = multipart::upload(
            &*client.store,
            &streamed,
            &address,
            client.extensions.clone(),
            parts,
        );
        let Some(Uploaded { len, checksum }) = uploading.await.map_err(failed)? else {
            return Ok(None);
        };
        let staged = Staged { key, writer, len, checksum };
        if stays {
            return Ok(Some(staged));
        }
        let (from, to) = (streamed, layout::staged(&folder, &staged));
        // A copy that arrived late would bring whatever lies at its source by then.
        let rename = [Move { from, to, len, checksum, mode: PutMode::Create, replaced: None }];
        // If a move took effect but reported an error, its retry finds nothing to move.
        if client.place(&rename, 1, || async { Ok(()) }).await? == [true]
            || client.durable_len(&rename[0].to).await? == Some(len)
        {
            return Ok(Some(staged));
        }
        let source = "it was removed while it was written".into();
        Err(failed(object_store::Error::Generic { store: "store", source }))
    }

    /// Removes files that were staged after their slot was filled. A node stages and *then* calls
    /// this, and whoever fills the slot does so and *then* cleans up. So at least one of the two
    /// sees the files. It also removes them if DEST has been deleted, with the record in the slot.
    pub async fn sweep_if_settled(&self, claim: Claim, sub_shuffle: u64) -> Result<()> {
        let slot = SlotId::new(claim, sub_shuffle);
        match self.read_slot(slot, &claim.limits).await? {
            SlotContent::Nothing if !self.was_deleted(claim).await? => Ok(()),
            SlotContent::Nothing | SlotContent::Abort => {
                self.client.remove_tree(&slot.staging()).await
            }
            SlotContent::Manifest(committed) => self.sweep_committed(&committed).await,
        }
    }

    /// Removes what is staged beside the files of `committed`. While the slot's intent stands, those
    /// are left to their publisher: in a bucket a second one would copy them all again.
    async fn sweep_committed(&self, committed: &Committed) -> Result<()> {
        let (slot, folder) = (committed.slot, committed.slot.staging());
        if !self.client.is_file_system() {
            let (mut surplus, _) = self.list_staging(slot, &committed.manifest).await?;
            let names = committed.manifest.files.iter().map(|file| layout::staged(&folder, file));
            let still_staged = names.filter_map(|name| surplus.remove(&name)).count();
            // An intent without those files is a late one, which no publisher will remove.
            if still_staged > 0 && surplus.remove(&slot.intent()).is_some() {
                return self.client.remove(&folder, surplus.into_keys().collect()).await;
            }
        }
        self.publish(committed).await
    }

    /// Whether DEST has been deleted since `claim` was made, so that nothing can commit under it.
    /// Two records must say so, because a wrong answer would cost a running job its files.
    async fn was_deleted(&self, claim: Claim) -> Result<bool> {
        let generation = layout::generation(claim.id, claim.generation);
        Ok(self.client.len(&generation).await?.is_none() && !self.is_live(claim.id).await?)
    }

    /// Commits the sub-shuffle. If another leader was first, its manifest is returned instead.
    pub async fn commit(&self, claim: Claim, mut manifest: Manifest) -> Result<Committed> {
        self.set_references_apart(&mut manifest);
        let slot = SlotId::new(claim, manifest.sub_shuffle);
        let ((), unseen) =
            try_join!(self.check_claim(claim.id), self.first_unseen(slot, &manifest))?;
        // Whoever has filled the slot may have swept its staging.
        if let Some(name) = unseen
            && self.client.len(&slot.record()).await?.is_none()
        {
            self.check_claim(claim.id).await?;
            let source = "another node has staged it, and it is not there. Every node must see the same DEST".into();
            let cause = object_store::Error::Generic { store: "store", source };
            return Err(Error::store("commit", self.client.name(&name), cause));
        }
        if manifest.files.iter().any(Staged::is_intermediate)
            && let Some(earlier) = self.abort_earlier_slots(slot, &claim.limits).await?
        {
            return self.repair(slot, &manifest, &earlier).await.map(|()| earlier);
        }
        let identities = self.identities(slot, &manifest).await?;
        self.fill_slot(claim, manifest, identities).await
    }

    /// Puts `manifest` in its slot, unless that is filled.
    pub(super) async fn fill_slot(
        &self,
        claim: Claim,
        manifest: Manifest,
        mut identities: Vec<Identity>,
    ) -> Result<Committed> {
        let slot = SlotId::new(claim, manifest.sub_shuffle);
        let filled_by = claim.job.filter(|_| claim.is_update());
        let ours = envelope::encode(&WithIdentities {
            manifest: &manifest,
            identities: &identities,
            filled_by,
        });
        let (limits, max_bytes) = (&claim.limits, claim.limits.max_manifest_bytes());
        if !limits.allow(&manifest) || ours.len() as u64 > max_bytes {
            // Nobody would read it back, so the sub-shuffle could never be published.
            return Err(self.client.damaged(&slot.record(), EXCEEDS_PLAN));
        }
        let theirs = self.client.create_or_read(&slot.record(), &ours, max_bytes).await?;
        let Some(held) = theirs.filter(|held| *held != ours) else {
            self.date(&slot.record(), &mut identities).await?;
            return Ok(Committed {
                slot,
                manifest: manifest.into(),
                identities,
                filled_by,
                is_new: true,
            });
        };
        match self.interpret(slot, limits, &held)?.committed() {
            Some(committed) => Ok(committed),
            None => Err(self.discard_staging(claim, slot).await),
        }
    }

    /// The [identities](WithIdentities) of the files of `manifest`, which are staged in `slot`.
    async fn identities(&self, slot: SlotId, manifest: &Manifest) -> Result<Vec<Identity>> {
        let mut files = manifest.files.iter().chain(&manifest.references);
        if !self.client.is_file_system() || files.all(Staged::is_intermediate) {
            return Ok(Vec::new());
        }
        let staged = manifest.files.iter().map(|file| layout::staged(&slot.staging(), file));
        let names: Vec<_> =
            staged.chain(manifest.references.iter().map(Staged::chunk_key)).collect();
        each(&names, CONCURRENT_COMMIT_REQUESTS, |name| async {
            let staged = self.client.describe(name).await?;
            Ok(staged.map(|(staged, _)| Identity::of(&staged)).unwrap_or_default())
        })
        .await
    }

    /// The name of a file of `manifest` that is not in the staging of `slot`, if there is one.
    async fn first_unseen(&self, slot: SlotId, manifest: &Manifest) -> Result<Option<Path>> {
        let (folder, (listed, _)) = (slot.staging(), self.list_staging(slot, manifest).await?);
        for name in manifest.files.iter().map(|file| layout::staged(&folder, file)) {
            // The listing may have been cut short or, on a network file system, out of date.
            if !listed.contains_key(&name) && self.client.len(&name).await?.is_none() {
                return Ok(Some(name));
            }
        }
        Box::pin(self.first_lost_reference(manifest)).await
    }

    pub(super) async fn stage_in(
        &self,
        folder: &Path,
        writer: u64,
        file: ResultFile,
    ) -> Result<Staged> {
        let (staged, bytes) = self.to_stage(writer, file)?;
        let client = self.client.clone().staging(staged.checksum);
        client.write(&layout::staged(folder, &staged), bytes).await?;
        Ok(staged)
    }

    fn to_stage(&self, writer: u64, file: ResultFile) -> Result<(Staged, Bytes)> {
        let ResultFile { key, bytes, checksum } = file;
        // A key that cannot be published must fail now, before a manifest names it.
        self.final_key(&key)?;
        let staged = Staged { key, writer, len: bytes.len() as u64, checksum };
        Ok((staged, bytes))
    }

    pub(super) async fn read_slot(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
    ) -> Result<SlotContent> {
        let held = self.client.read(&slot.record(), limits.max_manifest_bytes()).await?;
        let Some(held) = held else { return Ok(SlotContent::Nothing) };
        let mut content = self.interpret(slot, limits, &held)?;
        if let SlotContent::Manifest(committed) = &mut content {
            self.date(&slot.record(), &mut committed.identities).await?;
            if !committed.manifest.references.is_empty() {
                Box::pin(self.follow_renames(&mut committed.manifest)).await?;
            }
        }
        Ok(content)
    }

    /// The manifest in `slot`, if it holds one.
    pub(super) async fn committed_in(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
    ) -> Result<Option<Committed>> {
        Ok(self.read_slot(slot, limits).await?.committed())
    }

    /// Fills `slot` with an abort record unless it is filled, and returns what it holds then.
    pub(super) async fn abort(&self, slot: SlotId, limits: &ManifestLimits) -> Result<SlotContent> {
        let max_bytes = limits.max_manifest_bytes();
        let held = self.client.create(&slot.record(), Bytes::new(), max_bytes).await?;
        self.interpret(slot, limits, &held)
    }

    /// Parses and validates the bytes that `slot` holds.
    fn interpret(&self, slot: SlotId, limits: &ManifestLimits, held: &[u8]) -> Result<SlotContent> {
        if held.is_empty() {
            return Ok(SlotContent::Abort);
        }
        let manifest: Manifest = self.client.decode(&slot.record(), held)?;
        if manifest.sub_shuffle != slot.sub_shuffle {
            return Err(self.client.damaged(&slot.record(), "it belongs to another sub-shuffle"));
        }
        if !limits.allow(&manifest) {
            return Err(self.client.damaged(&slot.record(), EXCEEDS_PLAN));
        }
        if !manifest.references.is_empty() && self.repository().is_none() {
            return Err(self.occupied("is a repository, whose name must end in .icechunk".into()));
        }
        let Identities { identities, filled_by } = self.client.decode(&slot.record(), held)?;
        Ok(SlotContent::Manifest(Committed {
            slot,
            manifest: manifest.into(),
            identities,
            filled_by,
            is_new: false,
        }))
    }

    /// Returns an earlier generation's manifest. If there is none, aborts all earlier slots, so
    /// that there never will be.
    async fn abort_earlier_slots(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
    ) -> Result<Option<Committed>> {
        let read = |generation| async move {
            let earlier = SlotId { generation, ..slot };
            Ok::<_, Error>((earlier, self.read_slot(earlier, limits).await?))
        };
        // Both streams end at the first manifest, so no more than one is ever kept.
        let first = slot.revision.number.saturating_sub(1);
        let mut contents = stream::iter(first..slot.generation)
            .map(read)
            .buffer_unordered(CONCURRENT_COMMIT_REQUESTS);
        let mut unfilled = Vec::new();
        while let Some((earlier, content)) = contents.try_next().await? {
            match content {
                SlotContent::Manifest(committed) => return Ok(Some(committed)),
                SlotContent::Nothing => unfilled.push(earlier),
                SlotContent::Abort => {}
            }
        }
        let aborts = stream::iter(unfilled).map(|earlier| self.abort(earlier, limits));
        let mut contents = aborts.buffer_unordered(CONCURRENT_COMMIT_REQUESTS);
        while let Some(content) = contents.try_next().await? {
            if let SlotContent::Manifest(committed) = content {
                return Ok(Some(committed));
            }
        }
        Ok(None)
    }

    /// The fence that has ended the generation of `claim`, if there is one.
    async fn fence(&self, claim: Claim) -> Result<Option<Fence>> {
        let closed = layout::closed(claim);
        let next = layout::generation(claim.id, claim.generation.saturating_add(1));
        let (closed, next) = try_join!(self.client.len(&closed), self.client.len(&next))?;
        Ok(next.map(|_| Fence::Superseded).or(closed.map(|_| Fence::Closed)))
    }

    /// Deletes the staging of a slot that holds an abort record, and returns the error that says
    /// why it was aborted.
    async fn discard_staging(&self, claim: Claim, slot: SlotId) -> Error {
        let staging = slot.staging();
        let (fence, removed) = futures::join!(self.fence(claim), self.client.remove_tree(&staging));
        if let Err(error) = removed {
            tracing::warn!(%error, "staging is left for the next job to sweep");
        }
        self.fenced(fence.ok().flatten().unwrap_or(Fence::Closed))
    }
}
