//! A sub-shuffle's way into its slot: open, stage, commit.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream, try_join};
use object_store::path::Path;

use super::{
    Claim, Destination, Manifest, ManifestLimits, ResultFile, Staged,
    client::{IN_FLIGHT, request_timeout},
    records::layout::{self, SlotId},
};
use crate::{
    Error, Fence, FilePart, Result,
    multipart::{self, Uploaded},
};

/// What is wrong with a manifest that its job's [`ManifestLimits`] do not allow.
const BEYOND_THE_PLAN: &str = "it holds more than the request's plan allows";

/// What a leader finds when it starts on a sub-shuffle.
#[derive(Clone, Debug)]
pub enum Slot {
    /// There is no manifest: compute it.
    Open,
    /// There is one: publish it.
    Committed(Committed),
}

/// Proof that a manifest is in its slot. There is no publishing without it.
#[derive(Clone, Debug)]
pub struct Committed {
    pub(super) slot: SlotId,
    pub(super) manifest: Box<Manifest>,
}

impl Committed {
    /// The manifest that won the slot. Its `write_id` tells whose it is.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }
}

/// What a slot holds.
pub(super) enum Content {
    Nothing,
    Abort,
    Manifest(Committed),
}

impl Content {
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
        if let Some(committed) = self.settle_earlier(slot, limits).await? {
            return Ok(Slot::Committed(committed));
        }
        self.objects.write(&slot.intent(), Bytes::new()).await?;
        let (content, fence, ()) =
            try_join!(self.read_slot(slot, limits), self.fence(claim), self.check_claim(claim.id))?;
        let content = match (content, fence) {
            // The job's sweep may be over, and this intent is then ours to clear away.
            (Content::Nothing, Some(_)) => self.abort(slot, limits).await?,
            (content, _) => content,
        };
        match content {
            Content::Nothing => Ok(Slot::Open),
            Content::Manifest(committed) => Ok(Slot::Committed(committed)),
            Content::Abort => Err(self.withdraw(claim, slot).await),
        }
    }

    /// Whether the job that has `claim` may still commit: it is not fenced, and DEST was not wiped.
    pub async fn is_open_to(&self, claim: Claim) -> Result<bool> {
        let (holder, fence) = try_join!(self.holder(), self.fence(claim))?;
        Ok(holder.is_some_and(|holder| holder.id == claim.id) && fence.is_none())
    }

    /// Writes `file` durably, under a name that no Zarr reader looks at.
    pub async fn stage(
        &self,
        claim: Claim,
        sub_shuffle: u64,
        writer: u64,
        file: ResultFile,
    ) -> Result<Staged> {
        self.stage_in(&SlotId::new(claim, sub_shuffle).staging(), writer, file).await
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
        self.zarr_key(&key)?;
        let (client, folder) = (&self.objects, SlotId::new(claim, sub_shuffle).staging());
        let streamed = layout::streamed(&folder, writer, &key);
        let failed = |cause| Error::store("write", client.name(&streamed), cause);
        // Several parts share the link, and so each may take as long as all of them.
        let timeout = request_timeout(32 << 20);
        let uploading = multipart::upload(&*client.store, &streamed, timeout, parts);
        let Some(Uploaded { len, checksum }) = uploading.await.map_err(failed)? else {
            return Ok(None);
        };
        let staged = Staged { key, writer, len, checksum };
        let name = layout::staged(&folder, &staged);
        // If a move took effect but reported an error, its retry finds nothing to move.
        if client.place(&streamed, &name, len).await?
            || client.durable_len(&name).await? == Some(len)
        {
            return Ok(Some(staged));
        }
        let source = "it was removed while it was written".into();
        Err(failed(object_store::Error::Generic { store: "store", source }))
    }

    /// Clears away what was staged too late. A node writes and *then* calls this; whoever fills
    /// the slot does so and *then* sweeps. So one of the two sees the files.
    pub async fn sweep_if_settled(&self, claim: Claim, sub_shuffle: u64) -> Result<()> {
        let slot = SlotId::new(claim, sub_shuffle);
        match self.read_slot(slot, &claim.limits).await? {
            Content::Nothing => Ok(()),
            Content::Abort => self.objects.remove_tree(&slot.staging()).await,
            Content::Manifest(committed) => self.publish(&committed).await,
        }
    }

    /// Commits the sub-shuffle. If another leader was first, its manifest is returned instead.
    pub async fn commit(&self, claim: Claim, manifest: Manifest) -> Result<Committed> {
        let slot = SlotId::new(claim, manifest.sub_shuffle);
        self.check_claim(claim.id).await?;
        let ours = manifest.encode();
        let (limits, max_bytes) = (&claim.limits, claim.limits.max_manifest_bytes());
        if !limits.allow(&manifest) || ours.len() as u64 > max_bytes {
            // Nobody would read it back, so the sub-shuffle could never be published.
            return Err(self.objects.damaged(&slot.record(), BEYOND_THE_PLAN));
        }
        let held = self.objects.create(&slot.record(), ours.clone(), max_bytes).await?;
        if held == ours {
            return Ok(Committed { slot, manifest: manifest.into() });
        }
        match self.interpret(slot, limits, &held)?.committed() {
            Some(committed) => Ok(committed),
            None => Err(self.withdraw(claim, slot).await),
        }
    }

    pub(super) async fn stage_in(
        &self,
        folder: &Path,
        writer: u64,
        file: ResultFile,
    ) -> Result<Staged> {
        let ResultFile { key, bytes, checksum } = file;
        // A key that cannot be published must fail now, before a manifest names it.
        self.zarr_key(&key)?;
        let staged = Staged { key, writer, len: bytes.len() as u64, checksum };
        self.objects.write(&layout::staged(folder, &staged), bytes).await?;
        Ok(staged)
    }

    pub(super) async fn read_slot(&self, slot: SlotId, limits: &ManifestLimits) -> Result<Content> {
        let held = self.objects.read(&slot.record(), limits.max_manifest_bytes()).await?;
        held.map_or(Ok(Content::Nothing), |held| self.interpret(slot, limits, &held))
    }

    /// Fills `slot` with an abort record unless it is filled, and returns what it holds then.
    pub(super) async fn abort(&self, slot: SlotId, limits: &ManifestLimits) -> Result<Content> {
        let max_bytes = limits.max_manifest_bytes();
        let held = self.objects.create(&slot.record(), Bytes::new(), max_bytes).await?;
        self.interpret(slot, limits, &held)
    }

    fn interpret(&self, slot: SlotId, limits: &ManifestLimits, held: &[u8]) -> Result<Content> {
        if held.is_empty() {
            return Ok(Content::Abort);
        }
        let manifest: Manifest = self.objects.decode(&slot.record(), held)?;
        if manifest.sub_shuffle != slot.sub_shuffle {
            return Err(self.objects.damaged(&slot.record(), "it belongs to another sub-shuffle"));
        }
        if !limits.allow(&manifest) {
            return Err(self.objects.damaged(&slot.record(), BEYOND_THE_PLAN));
        }
        Ok(Content::Manifest(Committed { slot, manifest: manifest.into() }))
    }

    /// An earlier generation's manifest; or none, and then there will never be one.
    async fn settle_earlier(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
    ) -> Result<Option<Committed>> {
        let read = |generation| async move {
            let earlier = SlotId { generation, ..slot };
            Ok::<_, Error>((earlier, self.read_slot(earlier, limits).await?))
        };
        // Both streams end at the first manifest, so no more than one is ever kept.
        let mut contents = stream::iter(0..slot.generation).map(read).buffer_unordered(IN_FLIGHT);
        let mut unfilled = Vec::new();
        while let Some((earlier, content)) = contents.try_next().await? {
            match content {
                Content::Manifest(committed) => return Ok(Some(committed)),
                Content::Nothing => unfilled.push(earlier),
                Content::Abort => {}
            }
        }
        let aborts = stream::iter(unfilled).map(|earlier| self.abort(earlier, limits));
        let mut contents = aborts.buffer_unordered(IN_FLIGHT);
        while let Some(content) = contents.try_next().await? {
            if let Content::Manifest(committed) = content {
                return Ok(Some(committed));
            }
        }
        Ok(None)
    }

    /// What has ended the generation, if anything has.
    async fn fence(&self, claim: Claim) -> Result<Option<Fence>> {
        let closed = layout::closed(claim);
        let next = layout::generation(claim.id, claim.generation.saturating_add(1));
        let (closed, next) = try_join!(self.objects.len(&closed), self.objects.len(&next))?;
        Ok(next.map(|_| Fence::Superseded).or(closed.map(|_| Fence::Closed)))
    }

    /// Removes the staging of a slot that holds an abort record, and says who put that there.
    async fn withdraw(&self, claim: Claim, slot: SlotId) -> Error {
        let staging = slot.staging();
        let (fence, removed) =
            futures::join!(self.fence(claim), self.objects.remove_tree(&staging));
        if let Err(error) = removed {
            tracing::warn!(%error, "staging is left for the next job to sweep");
        }
        self.fenced(fence.ok().flatten().unwrap_or(Fence::Closed))
    }
}
