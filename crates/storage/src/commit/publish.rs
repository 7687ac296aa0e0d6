//! Moving committed files from staging to their final keys.

use std::collections::BTreeMap;

use futures::try_join;
use object_store::path::Path;

use super::{
    Committed, Destination, Manifest, Staged,
    client::{IfTaken, each, listing::ListedChild, multipart::PART_BYTES},
    copies::Publisher,
    pending::PendingKind,
    records::layout::{self, SlotId},
};
use crate::{Error, Fence, Result, commit::client::CONCURRENT_COMMIT_REQUESTS};

/// How many more names than its manifest has files a publisher lists in a staging folder. The folder
/// also holds the empty `intent` file, by which a leader announces that it may commit, and any
/// files that were staged and not committed, as by an owner whose receipt was lost.
const MAX_SURPLUS_NAMES: u64 = 1024;

impl Destination {
    /// Makes sure that every file of the manifest is durably at its final key, and then deletes
    /// the slot's staging. Any number of callers may do so, at once or one after another.
    pub async fn publish(&self, committed: &Committed) -> Result<()> {
        self.publish_by(committed, 2 * CONCURRENT_COMMIT_REQUESTS).await
    }

    /// Whether DEST may stay closed if the publishing of `committed` is given up halfway.
    pub fn must_finish_publishing(&self, committed: &Committed) -> bool {
        let is_unfenced = |file| self.is_unfenced(committed.slot.claim, file);
        committed.manifest.files.iter().any(is_unfenced)
    }

    /// Whether a request that publishes `file` under the claim `id` could strike a later result.
    /// Removing the staged file stops neither a copy that has begun, nor an upload of what was read.
    fn is_unfenced(&self, id: u64, file: &Staged) -> bool {
        !self.client.is_file_system() && !is_under_claim(id, file)
    }

    /// Reads the published files of `committed`, and fails if one lacks its checksum. The stages
    /// that read an intermediate file compare that themselves.
    pub async fn check_published(&self, committed: &Committed) -> Result<()> {
        let checks = each(&committed.manifest.files, CONCURRENT_COMMIT_REQUESTS, |file| async {
            let key = self.final_key(&file.key)?;
            if file.is_intermediate()
                || self.client.checksum_within_budget(&key, file.len).await? == file.checksum
            {
                return Ok(());
            }
            Err(self.client.damaged(&key, "its checksum is not the one that was committed"))
        });
        checks.await.map(drop)
    }

    /// Like [`Self::publish`], with `concurrency` requests in flight.
    pub(super) async fn publish_by(&self, committed: &Committed, concurrency: usize) -> Result<()> {
        let Committed { slot, manifest, first } = committed;
        let (folder, record) = (slot.staging(), slot.record());
        let ((mut left, may_be_cut_short), durable, ()) = try_join!(
            self.list_staging(*slot, manifest),
            self.client.durable_len(&record),
            self.check_claim(slot.claim),
        )?;
        if durable.is_none() {
            return Err(self.client.damaged(&record, "it was removed while a job ran"));
        }

        let (mut waiting, mut moved) = (Vec::new(), Vec::new());
        for file in &manifest.files {
            let name = layout::staged(&folder, file);
            if left.get(&name) != Some(&file.len) {
                moved.push(file);
                continue;
            }
            if self.client.is_file_system() {
                left.remove(&name);
            }
            waiting.push(file);
        }
        let publisher = Publisher { claim: slot.claim, folder: &folder, is_first: first.take() };
        self.move_into_place(publisher, &waiting, concurrency).await?;
        self.confirm_all(*slot, moved, concurrency).await?;
        if may_be_cut_short {
            return self.client.remove_tree(&folder).await;
        }
        self.client.remove(&folder, left.into_keys().collect()).await
    }

    /// The length of each file in the staging of `slot`, and whether the listing may have been cut
    /// short.
    pub(super) async fn list_staging(
        &self,
        slot: SlotId,
        manifest: &Manifest,
    ) -> Result<(BTreeMap<Path, u64>, bool)> {
        let max_names = manifest.files.len() as u64 + MAX_SURPLUS_NAMES;
        let object = |child| match child {
            ListedChild::Object { key, len } => Some((key, len)),
            ListedChild::Folder(_) => None,
        };
        let listing = self.client.list(&slot.staging(), max_names, object).await?;
        let may_be_cut_short = listing.len() as u64 == max_names;
        Ok((listing.into_iter().collect(), may_be_cut_short))
    }

    /// Moves staged `files` to their final keys, unless another publisher already has.
    pub(super) async fn move_into_place(
        &self,
        publisher: Publisher<'_>,
        files: &[&Staged],
        concurrency: usize,
    ) -> Result<()> {
        let id = publisher.claim;
        let is_copied =
            |file: &&Staged| self.is_unfenced(id, file) && !self.client.needs_client_copy(file.len);
        let (copies, files): (Vec<_>, Vec<_>) = files.iter().copied().partition(is_copied);
        Box::pin(self.copy_into_place(publisher, copies, concurrency)).await?;

        let files = &files;
        let move_all = |dest: Self| async move {
            each(files, concurrency, |file| dest.move_one(publisher, file)).await.map(drop)
        };
        let uploads: Vec<_> = files.iter().filter(|file| self.is_unfenced(id, file)).collect();
        let kind = match uploads.iter().map(|file| file.len).max() {
            None => return move_all(self.clone()).await,
            Some(..=PART_BYTES) => PendingKind::Create,
            Some(_) => PendingKind::Upload,
        };
        let keys = uploads.iter().map(|file| file.key.as_str()).collect();
        self.announced(id, kind, keys, |dest| async move {
            dest.check_claim(id).await?;
            move_all(dest).await
        })
        .await
    }

    pub(super) async fn move_one(&self, publisher: Publisher<'_>, file: &Staged) -> Result<()> {
        let Publisher { claim: id, folder, .. } = publisher;
        let if_taken = if is_under_claim(id, file) {
            IfTaken::Replace
        } else if *folder == layout::metadata_staging(id) {
            // The documents of racing jobs may differ in their attributes.
            IfTaken::Keep
        } else {
            IfTaken::Compare
        };
        let key = self.published_key(id, file)?;
        if self.client.place(&layout::staged(folder, file), &key, file.len, if_taken).await? {
            return Ok(());
        }
        self.expect_arrived(id, &key, file).await
    }

    /// Fails unless `file` of the claim `id` is durably at `key`, with its committed length.
    pub(super) async fn expect_arrived(&self, id: u64, key: &Path, file: &Staged) -> Result<()> {
        let problem = match self.client.durable_len(key).await? {
            Some(len) if len == file.len => return Ok(()),
            Some(len) => format!("it has {len} bytes, and {} were committed", file.len),
            // If a stage still needs the file, its readers report it.
            None if file.is_intermediate() => return Ok(()),
            None => "it was committed, and has been lost since".to_owned(),
        };
        // The advice for damage is to delete the result, which may be a later one by now.
        if matches!(self.is_live(id).await, Ok(false)) {
            return Err(self.fenced(Fence::Wiped));
        }
        Err(self.client.damaged(key, problem))
    }

    /// Checks that `files`, which seem to have left the staging of `slot`, have arrived.
    pub(super) async fn confirm_all(
        &self,
        slot: SlotId,
        files: Vec<&Staged>,
        concurrency: usize,
    ) -> Result<()> {
        let keys = files
            .iter()
            .map(|file| self.published_key(slot.claim, file))
            .collect::<Result<Vec<_>>>()?;
        let lens = self.client.bulk_stat(&keys, concurrency).await?;
        let mut unconfirmed: Vec<_> = files.into_iter().zip(lens).collect();
        unconfirmed.retain(|(file, len)| *len != Some(file.len));
        each(&unconfirmed, concurrency, |(file, _)| self.confirm(slot, file)).await.map(drop)
    }

    /// Checks one file that a listing did not show at its key, and publishes it if it is still
    /// staged.
    async fn confirm(&self, slot: SlotId, file: &Staged) -> Result<()> {
        let (key, folder) = (self.published_key(slot.claim, file)?, &slot.staging());
        if self.client.durable_len(&key).await? == Some(file.len) {
            return Ok(());
        }
        // The listing may have been cut short or, on a network file system, out of date.
        if self.client.len(&layout::staged(folder, file)).await? == Some(file.len) {
            let publisher = Publisher { claim: slot.claim, folder, is_first: false };
            return self.move_into_place(publisher, &[file], 1).await;
        }
        self.expect_arrived(slot.claim, &key, file).await
    }

    /// Where `file` of the claim `id` is published.
    pub(super) fn published_key(&self, id: u64, file: &Staged) -> Result<Path> {
        self.final_key(&layout::published(id, &file.key))
    }

    /// Parses a key inside DEST without escaping it, so that it is exactly what readers will ask
    /// for.
    pub(super) fn final_key(&self, key: &str) -> Result<Path> {
        Path::parse(key)
            .map_err(|cause| Error::store("use", self.location().join(key), cause.into()))
    }
}

/// Whether the key of `file` holds the claim's id, so that no later result can use it.
fn is_under_claim(id: u64, file: &Staged) -> bool {
    file.is_intermediate() || file.key.starts_with(&format!("{}/", layout::home(id)))
}
