//! Moving committed files from staging to their final keys.

use std::collections::BTreeMap;

use futures::try_join;
use object_store::{PutMode, path::Path};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Committed, Destination, Manifest, Staged,
    client::{
        each,
        listing::ListedChild,
        place::{Move, replacing},
    },
    ownership::{BLANK, Documents, Expected, Found},
    records::layout::{self, SlotId},
};
use crate::{Error, Fence, Result, commit::client::CONCURRENT_COMMIT_REQUESTS};

/// How often a file is moved, if other publishers keep revoking its upload.
const MAX_MOVES: usize = 8;
const LOST: &str = "it was committed, and has been lost since";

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

    /// Reads the published files of `committed`, and fails if one lacks its checksum. The stages
    /// that read an intermediate file compare that themselves.
    pub async fn check_published(&self, committed: &Committed) -> Result<()> {
        let checks = each(&committed.manifest.files, CONCURRENT_COMMIT_REQUESTS, |file| async {
            let key = self.final_key(&file.key)?;
            if file.is_intermediate()
                || self.client.checksum(&key, file.len).await? == Some(file.checksum)
            {
                return Ok(());
            }
            Err(self.client.damaged(&key, "its checksum is not the one that was committed"))
        });
        checks.await.map(drop)
    }

    /// Like [`Self::publish`], with `concurrency` requests in flight.
    pub(super) async fn publish_by(&self, committed: &Committed, concurrency: usize) -> Result<()> {
        let Committed { slot, manifest } = committed;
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
            waiting.push(file);
        }
        let renamed =
            self.move_into_place(slot.claim, &folder, &waiting, None, concurrency).await?;
        for name in renamed {
            left.remove(&name);
        }
        if may_be_cut_short {
            // A file of the right length is not known to be this one while it is still staged.
            self.move_into_place(slot.claim, &folder, &moved, None, concurrency).await?;
        }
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

    /// Moves `files` from the staging `folder` of the claim `id` to their final keys, unless another
    /// publisher already has. Those that are `documents` replace a blank, and any file replaces a delete
    /// marker. Nothing else that a reader sees is replaced. Returns the staged names that are known to be gone.
    pub(super) async fn move_into_place(
        &self,
        id: u64,
        folder: &Path,
        files: &[&Staged],
        documents: Option<&Documents<'_>>,
        concurrency: usize,
    ) -> Result<Vec<Path>> {
        let first_move = |file: &Staged| {
            let (from, to) = (layout::staged(folder, file), self.published_key(id, file)?);
            // No other program writes under the claim's id, and a repair replaces a damaged file there.
            let is_private = to.prefix_matches(&layout::home(id));
            let mode = if is_private { PutMode::Overwrite } else { PutMode::Create };
            Ok(Move { from, to, len: file.len, checksum: file.checksum, mode })
        };
        let mut moves = files.iter().copied().map(first_move).collect::<Result<Vec<_>>>()?;
        let (mut files, mut renamed) = (files.to_vec(), Vec::new());
        for _ in 0..MAX_MOVES {
            let placing =
                self.client.place_under(Some(id), &moves, concurrency, || self.check_claim(id));
            let (placed, mut unplaced) = (Box::pin(placing).await?, Vec::new());
            for ((file, tried), is_placed) in files.into_iter().zip(moves).zip(placed) {
                if !is_placed {
                    unplaced.push((file, tried));
                } else if self.client.is_file_system() {
                    renamed.push(tried.from);
                }
            }
            let again = each(&unplaced, concurrency, |(file, tried)| async move {
                let mode = Box::pin(self.next_mode(id, file, tried, documents)).await?;
                Ok(mode.map(|mode| (*file, Move { mode, ..tried.clone() })))
            });
            (files, moves) = again.await?.into_iter().flatten().unzip();
            if moves.is_empty() {
                return Ok(renamed);
            }
        }
        let source = "other requests keep getting in its way".into();
        let cause = object_store::Error::Generic { store: "store", source };
        Err(Error::store("publish", self.client.name(&moves[0].to), cause))
    }

    /// Finds out why the move of `file` that was `tried` has not succeeded, and returns the mode in which
    /// to try again. `None` if the file is in place.
    async fn next_mode(
        &self,
        id: u64,
        file: &Staged,
        tried: &Move,
        documents: Option<&Documents<'_>>,
    ) -> Result<Option<PutMode>> {
        let &Move { ref from, ref to, len, checksum, .. } = tried;
        // A publisher that is done removes the staged file, so the key is looked at last.
        let is_staged = self.client.len(from).await?.is_some();
        let expected = match documents.and_then(|documents| documents.expected(&file.key)) {
            Some(expected) => expected,
            None if *to == layout::marker() => Expected::Anything,
            None => Expected::File { len, checksum, identity: None },
        };
        let is_private = to.prefix_matches(&layout::home(id));
        let mode = match self.look(to, expected).await? {
            Found::Own(_) => None,
            Found::Blank(_) if checksum == xxh3_64(BLANK.as_bytes()) => None,
            Found::Blank(seen) | Found::Marker(seen) => Some(replacing(&seen)),
            _ if is_private => Some(PutMode::Overwrite),
            Found::Nothing => Some(PutMode::Create),
            Found::Foreign => return Err(self.collision(id, to).await),
        };
        match mode {
            None => self.client.durable_len(to).await.map(|_| None),
            Some(_) if is_staged => Ok(mode),
            // If a stage still needs the file, its readers report it.
            Some(_) if file.is_intermediate() => Ok(None),
            Some(_) => Err(self.lost(id, to, LOST).await),
        }
    }

    /// Fails unless `file` of the claim `id` is durably at `key`, with its committed length.
    async fn expect_arrived(&self, id: u64, key: &Path, file: &Staged) -> Result<()> {
        let problem = match self.client.durable_len(key).await? {
            Some(len) if len == file.len => return Ok(()),
            Some(len) => format!("it has {len} bytes, and {} were committed", file.len),
            // If a stage still needs the file, its readers report it.
            None if file.is_intermediate() => return Ok(()),
            None => LOST.to_owned(),
        };
        Err(self.lost(id, key, &problem).await)
    }

    /// The error for a committed file of the claim `id` that is not at its `key`.
    pub(super) async fn lost(&self, id: u64, key: &Path, problem: &str) -> Error {
        // The advice for damage is to delete the result, which may be a later one by now.
        if matches!(self.is_live(id).await, Ok(false)) {
            return self.fenced(Fence::Wiped);
        }
        self.client.damaged(key, problem)
    }

    /// The error for another file at a `key` of the claim `id`. It may be a later result's.
    pub(super) async fn collision(&self, id: u64, key: &Path) -> Error {
        let object = self.client.name(key);
        self.check_claim(id).await.err().unwrap_or(Error::Collision { object })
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
            return self.move_into_place(slot.claim, folder, &[file], None, 1).await.map(drop);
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
