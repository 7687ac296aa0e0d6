//! Editing a store that another program has written (journal 1583).
//!
//! The edit takes a *guest claim*, whose revision 0 is made of just the files that it will replace. It then
//! goes on as in any result, and removes its records when it is done. Deleting such a claim removes no file
//! of the store.

use super::{CONCURRENT_READS, EditBase, Patch, lock::lock_key};
use crate::{
    Claim, Destination, Error, Manifest, ManifestLimits, MetadataFormat, RESULT_FORMAT, Result,
    ResultFile, ResultMetadata, Sha256, Staged,
    commit::{
        claim::ClaimRecord,
        client::each,
        deleter::DeleteOptions,
        records::{
            contents::ResultContents,
            layout::{self, Revision},
            limits::MAX_KEY_BYTES,
        },
    },
};

/// The format of another program's store, whose documents are compared byte for byte, like chunks.
struct AnyFormat;

impl MetadataFormat for AnyFormat {
    fn digest(&self, _: &str, _: &[u8]) -> Option<u64> {
        None
    }
}

impl Destination {
    /// Like [`Self::apply`], in a store that has no claim.
    pub(super) async fn apply_as_guest(&self, patch: &Patch) -> Result<bool> {
        self.check_can_revoke_uploads().await?;
        let ours = ClaimRecord {
            id: rand::random(),
            result_format: RESULT_FORMAT,
            request_hash: patch.request,
            is_guest: true,
            ..ClaimRecord::default()
        };
        match self.create_claim_once(&ours).await {
            Ok(standing) if standing.id == ours.id => {}
            // The claim that was in the way may have ended before it could be read. One that is damaged
            // fails `edit_base`.
            Ok(_) | Err(Error::DamagedResult { .. } | Error::Fenced { .. }) => return Ok(false),
            Err(error) => return Err(error),
        }
        let revised = async {
            let base = Revision::first(ours.id);
            Ok(self.record_replaced_files(base, patch).await?
                && self.is_as_seen(patch, |key| !patch.has(key)).await?
                && Box::pin(self.revise(&self.recorded(base).await?, patch, &AnyFormat)).await?)
        };
        let outcome: Result<bool> = revised.await;
        if !self.is_live(ours.id).await? {
            self.remove_records_of_guest(ours.id).await?;
            return Ok(outcome.unwrap_or(false));
        }
        match (outcome, self.end_guest_claim(ours, None).await) {
            (Ok(true), Err(error)) => Err(self.unfinished_edit(&error)),
            (_, Ok(EditBase { finished: Some(_), .. })) => Ok(true),
            (outcome, _) => outcome,
        }
    }

    /// Makes `base` of the files that `patch` replaces. False if one is not as its maker saw it.
    async fn record_replaced_files(&self, base: Revision, patch: &Patch) -> Result<bool> {
        self.exclude_earlier_removals().await?;
        let keys: Vec<_> = patch.keys().collect();
        let found = each(&keys, CONCURRENT_READS, |&key| async move {
            let bytes = self.client.read(&self.final_key(key)?, u64::MAX).await?;
            let is_as_seen =
                patch.seen.get(key).is_none_or(|seen| *seen == bytes.as_deref().map(Sha256::of));
            let file = bytes.map(|bytes| {
                let ResultFile { key, bytes, checksum } = ResultFile::new(key, bytes);
                let document = patch.is_document(&key).then(|| bytes.clone());
                (Staged { key, writer: 0, len: bytes.len() as u64, checksum }, document)
            });
            Ok(is_as_seen.then_some(file))
        });
        let Some(found) = found.await?.into_iter().collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        let (mut metadata, mut manifest) = (ResultMetadata::default(), Manifest::default());
        for (file, document) in found.into_iter().flatten() {
            match document {
                Some(document) => metadata.objects.push((file.key, document)),
                None => manifest.files.push(file),
            }
        }
        metadata.limits = ManifestLimits {
            sub_shuffles: 1,
            max_files: manifest.files.len() as u64,
            max_key_bytes: MAX_KEY_BYTES as u64,
            ..ManifestLimits::default()
        };
        self.check_contents(base, &ResultContents::of(&metadata, &AnyFormat)).await?;
        let claim = Claim { id: base.claim, limits: metadata.limits, ..Claim::default() };
        self.fill_slot(claim, manifest, Vec::new()).await.map(|_| true)
    }

    /// Finishes the edit of a guest's `claim` if it has committed, and otherwise makes sure that it never
    /// will. Then removes the claim. Returns what is known to have become of the edit.
    pub(super) async fn end_guest_claim(
        &self,
        claim: ClaimRecord,
        unwanted: Option<&str>,
    ) -> Result<EditBase> {
        let (id, mut base) = (claim.id, EditBase::default());
        let ended = async {
            if !claim.is_deleted {
                // A base that is its own successor is an abort record.
                let number = self.create_record(&layout::next(Revision::first(id)), &0).await?;
                let revision = Revision { claim: id, number };
                if number > 0 {
                    base.given_up =
                        self.finish_or_give_up(revision, true, unwanted, &AnyFormat).await?;
                    base.finished =
                        base.given_up.is_none().then(|| format!("{:032x}", claim.request_hash));
                }
            }
            self.remove_as_guest(claim).await
        };
        match ended.await {
            Err(error) if self.is_live(id).await? => Err(error),
            // Another edit may have ended the claim. The next one removes a tombstone that is left.
            _ => self.remove_records_of_guest(id).await.map(|()| base),
        }
    }

    /// Removes `claim` and its records, and no file of the store.
    pub(super) async fn remove_as_guest(&self, claim: ClaimRecord) -> Result<()> {
        let (id, claim) = (claim.id, ClaimRecord { is_guest: true, ..claim });
        let lock = lock_key();
        let options =
            DeleteOptions { spared: Some(&lock), ..DeleteOptions::new(u64::MAX, &AnyFormat) };
        Box::pin(self.delete_claim(Some(claim), options)).await?;
        self.remove_records_of_guest(id).await
    }

    /// Removes what was written under the claim `id` after its end.
    /// A write that may still arrive keeps a [guard](crate::commit::guard).
    async fn remove_records_of_guest(&self, id: u64) -> Result<()> {
        if self.client.records_uploads() {
            self.client.settle_uploads(id, false).await?;
        }
        self.client.remove_tree(&layout::home(id)).await
    }
}
