//! Moving committed files from staging to their final keys.

use std::collections::BTreeMap;

use futures::try_join;
use object_store::path::Path;

use super::{
    Committed, Destination, Staged,
    client::{each, listing::ListedChild},
    records::layout,
};
use crate::{Error, Result, commit::client::CONCURRENT_COMMIT_REQUESTS};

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

    /// Like [`Self::publish`], with `concurrency` requests in flight.
    pub(super) async fn publish_by(&self, committed: &Committed, concurrency: usize) -> Result<()> {
        let Committed { slot, manifest } = committed;
        let (folder, record) = (slot.staging(), slot.record());
        let max_names = manifest.files.len() as u64 + MAX_SURPLUS_NAMES;
        let object = |child| match child {
            ListedChild::Object { key, len } => Some((key, len)),
            ListedChild::Folder(_) => None,
        };
        let (listing, durable, ()) = try_join!(
            self.client.list(&folder, max_names, object),
            self.client.durable_len(&record),
            self.check_claim(slot.claim),
        )?;
        if durable.is_none() {
            return Err(self.client.damaged(&record, "it was removed while a job ran"));
        }

        let may_be_cut_short = listing.len() as u64 == max_names;
        let mut left: BTreeMap<_, _> = listing.into_iter().collect();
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
        each(&waiting, concurrency, |file| self.move_into_place(&folder, file)).await?;
        self.confirm_all(&folder, moved, concurrency).await?;
        if may_be_cut_short {
            return self.client.remove_tree(&folder).await;
        }
        self.client.remove(&folder, left.into_keys().collect()).await
    }

    /// Moves `file` from the staging `folder` to its final key, unless another publisher already
    /// has.
    pub(super) async fn move_into_place(&self, folder: &Path, file: &Staged) -> Result<()> {
        let key = self.final_key(&file.key)?;
        if self.client.place(&layout::staged(folder, file), &key, file.len).await? {
            return Ok(());
        }
        self.expect_arrived(&key, file).await
    }

    /// Fails unless `file` is durably at `key`, with its committed length.
    async fn expect_arrived(&self, key: &Path, file: &Staged) -> Result<()> {
        let problem = match self.client.durable_len(key).await? {
            Some(len) if len == file.len => return Ok(()),
            Some(len) => format!("it has {len} bytes, and {} were committed", file.len),
            // If a stage still needs the file, its readers report it.
            None if file.is_intermediate() => return Ok(()),
            None => "it was committed, and has been lost since".to_owned(),
        };
        Err(self.client.damaged(key, problem))
    }

    /// Checks that `files`, which seem to have left the staging `folder`, have arrived.
    pub(super) async fn confirm_all(
        &self,
        folder: &Path,
        files: Vec<&Staged>,
        concurrency: usize,
    ) -> Result<()> {
        let keys =
            files.iter().map(|file| self.final_key(&file.key)).collect::<Result<Vec<_>>>()?;
        let lens = self.client.bulk_stat(&keys, concurrency).await?;
        let mut unconfirmed: Vec<_> = files.into_iter().zip(lens).collect();
        unconfirmed.retain(|(file, len)| *len != Some(file.len));
        each(&unconfirmed, concurrency, |(file, _)| self.confirm(folder, file)).await.map(drop)
    }

    /// Checks one file that a listing did not show at its key, and publishes it if it is still
    /// staged.
    async fn confirm(&self, folder: &Path, file: &Staged) -> Result<()> {
        let key = self.final_key(&file.key)?;
        if self.client.durable_len(&key).await? == Some(file.len) {
            return Ok(());
        }
        // The listing may have been cut short or, on a network file system, out of date.
        if self.client.len(&layout::staged(folder, file)).await? == Some(file.len) {
            return self.move_into_place(folder, file).await;
        }
        self.expect_arrived(&key, file).await
    }

    /// Parses a key inside DEST without escaping it, so that it is exactly what readers will ask
    /// for.
    pub(super) fn final_key(&self, key: &str) -> Result<Path> {
        Path::parse(key)
            .map_err(|cause| Error::store("use", self.location().join(key), cause.into()))
    }
}
