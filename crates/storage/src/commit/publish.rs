//! Moving committed files from staging to their final keys.

use std::collections::{BTreeMap, BTreeSet};

use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, OptionFuture},
    join, try_join,
};
use object_store::{PutMode, path::Path};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Committed, Destination, Manifest, Staged,
    client::{
        each,
        listing::ListedChild,
        place::{self, Move, Publisher},
    },
    ownership::{BLANK, Documents, Expected, Found},
    records::layout::{self, Revision, SlotId},
};
use crate::{Error, Fence, Result, commit::client::CONCURRENT_COMMIT_REQUESTS, fs::UnlessExists};

/// How often a file is moved, if other publishers keep revoking its upload.
const MAX_MOVES: usize = 8;
/// How many files of a new manifest are moved at once in a bucket. The job's end waits for the last manifest.
const CONCURRENT_NEW_MOVES: usize = 4 * CONCURRENT_COMMIT_REQUESTS;
const LOST: &str = "it was committed, and has been lost since";

/// How many more names than its manifest has files a publisher lists in a staging folder. The folder
/// also holds the empty `intent` file, by which a leader announces that it may commit, and any
/// files that were staged and not committed, as by an owner whose receipt was lost.
const MAX_SURPLUS_NAMES: u64 = 1024;

/// What a move may replace, beside a delete marker.
#[derive(Clone, Copy)]
pub(super) enum Replacing<'a> {
    Nothing,
    /// A blank in the place of one of these documents.
    Blanks(&'a Documents<'a>),
    /// What the previous revision has at these keys.
    Files(&'a BTreeMap<Path, Expected<'a>>),
    /// The same, by [markers](super::masking). A key that holds anything else needs none.
    Outdated(&'a BTreeMap<Path, Expected<'a>>),
}

/// A check that can be asked for several times.
pub(super) type Check<'a> = &'a (dyn Fn() -> BoxFuture<'a, Result<()>> + Sync);

/// What the files of one move in a bucket wait for. Their uploads are opened meanwhile.
#[derive(Clone, Copy, Default)]
pub(super) struct MoveOrder<'a> {
    /// Must pass before any upload is completed. It is not asked for if there is none to complete.
    pub after: Option<Check<'a>>,
    /// See [`Publisher::last_waits`].
    pub last_waits: bool,
}

/// What a move has left behind.
pub(super) struct Moved {
    /// The staged names that are known to be gone.
    pub renamed: Vec<Path>,
    /// The record of some uploads that have all arrived.
    pub spent_record: Option<Path>,
}

impl Moved {
    /// The keys that are still to be deleted, if these were `staged`.
    pub fn litter(self, staged: impl IntoIterator<Item = Path>) -> Vec<Path> {
        let renamed = BTreeSet::from_iter(self.renamed);
        let left = staged.into_iter().filter(|name| !renamed.contains(name));
        self.spent_record.into_iter().chain(left).collect()
    }
}

impl Destination {
    /// Makes sure that every file of the manifest is durably at its final key, and then deletes
    /// the slot's staging. Any number of callers may do so, at once or one after another.
    ///
    /// An update's result files stay staged, until [`Self::publish_revision`].
    pub async fn publish(&self, committed: &Committed) -> Result<()> {
        if committed.is_new && committed.slot.revision.number == 0 && !self.client.is_file_system()
        {
            return Box::pin(self.publish_new(committed)).await;
        }
        self.publish_by(committed, 2 * CONCURRENT_COMMIT_REQUESTS).await
    }

    /// Publishes a first run's manifest that this process has just written in a bucket. All its files were staged
    /// then, so their uploads are opened before the staging is listed again.
    async fn publish_new(&self, Committed { slot, manifest, .. }: &Committed) -> Result<()> {
        let (folder, revision) = (&slot.staging(), slot.revision);
        let (files, listing) = (Vec::from_iter(&manifest.files), OnceCell::new());
        let look = || {
            listing.get_or_try_init(|| async {
                let (listed, may_be_cut_short) = self.staging_of_committed(*slot, manifest).await?;
                let is_damaged = |file: &&Staged| {
                    listed.get(&layout::staged(folder, file)).is_some_and(|&len| len != file.len)
                };
                if let Some(file) = manifest.files.iter().find(is_damaged) {
                    let key = self.published_key(revision.claim, file)?;
                    return Err(self.lost(revision, &key, LOST).await);
                }
                Ok((listed, may_be_cut_short))
            })
        };
        let order = MoveOrder { after: Some(&|| look().map_ok(drop).boxed()), last_waits: false };
        let (nothing, concurrency) = (Replacing::Nothing, CONCURRENT_NEW_MOVES);
        let (moved, ()) = join!(
            self.move_in_order(revision, folder, &files, nothing, concurrency, order),
            self.probe_before_publishing(folder, files.len()),
        );
        let (moved, (listed, may_be_cut_short)) = (moved?, look().await?);
        self.client.remove(folder, moved.litter(listed.keys().cloned())).await?;
        if *may_be_cut_short { self.client.remove_tree(folder).await } else { Ok(()) }
    }

    /// Like [`Self::list_staging`], and fails unless `manifest` is durably in `slot`, under a live claim.
    async fn staging_of_committed(
        &self,
        slot: SlotId,
        manifest: &Manifest,
    ) -> Result<(BTreeMap<Path, u64>, bool)> {
        let record = slot.record();
        let (listing, durable, ()) = try_join!(
            self.list_staging(slot, manifest),
            self.client.durable_len(&record),
            self.check_claim(slot.revision.claim),
        )?;
        // In a bucket, each batch of moves makes this check.
        if self.client.is_file_system() {
            self.check_has_no_successor(slot.revision).await?;
        }
        if durable.is_none() {
            return Err(self.removed(slot.revision, &record).await);
        }
        Ok(listing)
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
        let Committed { slot, manifest, .. } = committed;
        let folder = slot.staging();
        let (mut left, may_be_cut_short) = self.staging_of_committed(*slot, manifest).await?;
        let (mut waiting, mut moved) = (Vec::new(), Vec::new());
        for file in &manifest.files {
            let name = layout::staged(&folder, file);
            if slot.defers(file) {
                left.remove(&name);
            } else if left.get(&name) == Some(&file.len) {
                waiting.push(file);
            } else {
                moved.push(file);
            }
        }
        if !waiting.is_empty() {
            Box::pin(self.check_staged(committed, &folder)).await?;
        }
        let (revision, nothing) = (slot.revision, Replacing::Nothing);
        let renamed =
            self.move_into_place(revision, &folder, &waiting, nothing, concurrency).await?;
        // Owners help to move the files of a new manifest. Those of an older one may have been moved long ago.
        let has_moved_all = moved.is_empty() && !renamed.is_empty();
        if committed.is_new || has_moved_all {
            self.touch_manifest(*slot).await;
        }
        for name in renamed {
            left.remove(&name);
        }
        if may_be_cut_short {
            // A file of the right length is not known to be this one while it is still staged.
            self.move_into_place(revision, &folder, &moved, nothing, concurrency).await?;
        }
        self.confirm_all(*slot, moved, concurrency).await?;
        if may_be_cut_short && revision.number == 0 {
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

    /// Moves `files` from the staging `folder` of `revision` to their final keys, unless another publisher
    /// already has. Returns the staged names that are known to be gone.
    pub(super) async fn move_into_place(
        &self,
        revision: Revision,
        folder: &Path,
        files: &[&Staged],
        replacing: Replacing<'_>,
        concurrency: usize,
    ) -> Result<Vec<Path>> {
        let order = MoveOrder::default();
        let moved = self.move_in_order(revision, folder, files, replacing, concurrency, order);
        let Moved { renamed, spent_record } = moved.await?;
        self.client.forget_uploads(spent_record).await.map(|()| renamed)
    }

    /// Like [`Self::move_into_place`], but it keeps an `order`, and leaves a record for the caller to delete.
    pub(super) async fn move_in_order(
        &self,
        revision: Revision,
        folder: &Path,
        files: &[&Staged],
        replacing: Replacing<'_>,
        concurrency: usize,
        MoveOrder { after, last_waits }: MoveOrder<'_>,
    ) -> Result<Moved> {
        let first = each(files, concurrency, |&file| async move {
            let first = Box::pin(self.first_move(revision, folder, file, replacing)).await?;
            Ok(first.map(|first| (file, first)))
        });
        let (mut files, mut moves): (Vec<_>, Vec<_>) = first.await?.into_iter().flatten().unzip();
        let check = || async {
            let also = OptionFuture::from(after.map(|after| after()));
            let (checked, also) = join!(self.check_revision(revision), also);
            also.unwrap_or(Ok(())).and(checked)
        };
        let mut renamed = Vec::new();
        let mut client = self.client.clone();
        if client.is_file_system()
            && matches!(replacing, Replacing::Files(_) | Replacing::Outdated(_))
        {
            client.extensions.insert(UnlessExists(layout::next(revision).into()));
        }
        let masks = matches!(replacing, Replacing::Outdated(_));
        let publisher = Publisher { revision, masks, last_waits };
        for _ in 0..MAX_MOVES {
            // A guarded key is never free.
            let replacements = moves.iter().filter(|file| file.mode != PutMode::Create);
            let visible =
                replacements.filter(|file| !file.to.prefix_matches(&layout::bookkeeping()));
            let visible = visible.map(|file| (file.to.as_ref(), file.checksum)).collect();
            Box::pin(self.check_revives_no_write(&visible, None)).await?;
            let placing = client.place_under(Some(publisher), &moves, concurrency, check);
            let ((placed, spent_record), mut unplaced) = (Box::pin(placing).await?, Vec::new());
            for ((file, tried), is_placed) in files.into_iter().zip(moves).zip(placed) {
                if !is_placed {
                    unplaced.push((file, tried));
                } else if self.client.takes_source(&tried) {
                    renamed.push(tried.from);
                }
            }
            let again = each(&unplaced, concurrency, |(file, tried)| async move {
                let next = Box::pin(self.next_move(revision, file, tried, replacing)).await?;
                Ok(next.map(|next| (*file, next)))
            });
            (files, moves) = again.await?.into_iter().flatten().unzip();
            if moves.is_empty() {
                return Ok(Moved { renamed, spent_record });
            }
        }
        let source = "other requests keep getting in its way".into();
        let cause = object_store::Error::Generic { store: "store", source };
        Err(Error::store("publish", self.client.name(&moves[0].to), cause))
    }

    /// Fails if one of `files` is lost, or another program's file is in its way. Writes nothing.
    pub(super) async fn check_can_move(
        &self,
        revision: Revision,
        folder: &Path,
        files: &[Staged],
        replacing: Replacing<'_>,
    ) -> Result<()> {
        let check = |file| async move {
            Box::pin(self.first_move(revision, folder, file, replacing)).await.map(drop)
        };
        each(files, CONCURRENT_COMMIT_REQUESTS / 4, check).await.map(drop)
    }

    /// The move of `file` that is tried first. `None` if the file is known to be in place.
    async fn first_move(
        &self,
        revision: Revision,
        folder: &Path,
        file: &Staged,
        replacing: Replacing<'_>,
    ) -> Result<Option<Move>> {
        let (from, to) = (layout::staged(folder, file), self.published_key(revision.claim, file)?);
        // No other program writes the claim's records. Any other file needs its checksum in its metadata.
        let is_private =
            to.prefix_matches(&layout::home(revision.claim)) && !file.is_intermediate();
        let mode = if is_private { PutMode::Overwrite } else { PutMode::Create };
        let first = Move { from, to, len: file.len, checksum: file.checksum, mode, replaced: None };
        if matches!(replacing, Replacing::Nothing | Replacing::Blanks(_)) {
            return Ok(Some(first));
        }
        self.next_move(revision, file, &first, replacing).await
    }

    /// Finds out what is in the way of the move of `file` that was `tried`, and returns the one to
    /// try next. `None` if the file is in place.
    async fn next_move(
        &self,
        revision: Revision,
        file: &Staged,
        tried: &Move,
        replacing: Replacing<'_>,
    ) -> Result<Option<Move>> {
        let &Move { ref from, ref to, checksum, .. } = tried;
        // A publisher that is done removes the staged file, so the key is looked at last.
        let is_staged = self.client.len(from).await?.is_some();
        let (own, old) = match replacing {
            _ if *to == layout::marker() => (Some(Expected::Anything), None),
            Replacing::Nothing => (None, None),
            Replacing::Blanks(documents) => (documents.expected(&file.key), None),
            Replacing::Files(files) | Replacing::Outdated(files) => (None, files.get(to).copied()),
        };
        let own = own.unwrap_or(Expected::of(file, None));
        let (mut replaced, masks) = (None, matches!(replacing, Replacing::Outdated(_)));
        let mode = match self.look_for_either(to, old, own).await? {
            (Found::Own(_), false) => None,
            (Found::Marker(_) | Found::Foreign, _) if masks => None,
            (Found::Blank(_), _) if checksum == xxh3_64(BLANK.as_bytes()) => None,
            (Found::Own(seen) | Found::Blank(seen), _) => {
                replaced = match old {
                    _ if !self.client.records_uploads() => None,
                    Some(Expected::File { checksum, .. }) => Some(checksum),
                    _ => {
                        let read = self.client.checksum_of_version(to, &seen).await?;
                        // It has just been replaced. This move finds the key taken, and looks again.
                        if read.is_none() {
                            return Ok(Some(Move {
                                mode: PutMode::Create,
                                replaced,
                                ..tried.clone()
                            }));
                        }
                        read.filter(|&read| read != checksum)
                    }
                };
                Some(place::replacing(&seen))
            }
            (Found::Marker(seen), _) => Some(place::replacing(&seen)),
            (Found::Nothing, _) => Some(PutMode::Create),
            // No other program writes under the claim's id. That file is damaged, or another revision's.
            (Found::Foreign, _) if to.prefix_matches(&layout::home(revision.claim)) => {
                let seen = self.client.describe(to).await?;
                Some(seen.map_or(PutMode::Create, |(seen, _)| place::replacing(&seen)))
            }
            (Found::Foreign, _) => return Err(self.collision(revision, to).await),
        };
        match mode {
            None => self.client.durable_len(to).await.map(|_| None),
            Some(mode) if is_staged => Ok(Some(Move { mode, replaced, ..tried.clone() })),
            // If a stage still needs the file, its readers report it.
            Some(_) if file.is_intermediate() || masks => Ok(None),
            Some(_) => Err(self.lost(revision, to, LOST).await),
        }
    }

    /// What lies at `key`, and whether it is the `old` file. Another publisher may replace that by the `new`
    /// one at any moment, so the new one is looked for last.
    async fn look_for_either(
        &self,
        key: &Path,
        old: Option<Expected<'_>>,
        new: Expected<'_>,
    ) -> Result<(Found, bool)> {
        if let Some(old) = old {
            // A new document may mean the same as the old one, and a new chunk may have the same bytes.
            let differs = matches!((old, new), (Expected::File { checksum: one, .. }, Expected::File { checksum: other, .. }) if one != other);
            if !differs && let own @ Found::Own(_) = self.look(key, new).await? {
                return Ok((own, false));
            }
            match self.look(key, old).await? {
                Found::Foreign => {}
                found => return Ok((found, true)),
            }
        }
        Ok((self.look(key, new).await?, false))
    }

    /// Fails unless `file` of `revision` is durably at `key`, with its committed length.
    async fn expect_arrived(&self, revision: Revision, key: &Path, file: &Staged) -> Result<()> {
        let problem = match self.client.durable_len(key).await? {
            Some(len) if len == file.len => return Ok(()),
            Some(len) => format!("it has {len} bytes, and {} were committed", file.len),
            // If a stage still needs the file, its readers report it.
            None if file.is_intermediate() => return Ok(()),
            None => LOST.to_owned(),
        };
        Err(self.lost(revision, key, &problem).await)
    }

    /// The error for a committed file or a record of `revision` that is not at its `key`.
    pub(super) async fn lost(&self, revision: Revision, key: &Path, problem: &str) -> Error {
        // The advice for damage is to delete the result, which may be a later one by now.
        if let Err(fenced @ Error::Fenced { .. }) = self.check_revision(revision).await {
            return fenced;
        }
        if self.history(revision.claim).await.is_ok_and(|history| history.current > revision) {
            return self.fenced(Fence::Updated);
        }
        self.client.damaged(key, problem)
    }

    /// The error for another file at a `key` of `revision`. It may be a later result's.
    pub(super) async fn collision(&self, revision: Revision, key: &Path) -> Error {
        let object = self.client.name(key);
        self.check_revision(revision).await.err().unwrap_or(Error::Collision { object })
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
            .map(|file| self.published_key(slot.revision.claim, file))
            .collect::<Result<Vec<_>>>()?;
        let lens = self.client.bulk_stat(&keys, concurrency).await?;
        let mut unconfirmed: Vec<_> = files.into_iter().zip(lens).collect();
        unconfirmed.retain(|(file, len)| *len != Some(file.len));
        each(&unconfirmed, concurrency, |(file, _)| self.confirm(slot, file)).await.map(drop)
    }

    /// Checks one file that a listing did not show at its key, and publishes it if it is still
    /// staged.
    async fn confirm(&self, slot: SlotId, file: &Staged) -> Result<()> {
        let (key, folder) = (self.published_key(slot.revision.claim, file)?, &slot.staging());
        if self.client.durable_len(&key).await? == Some(file.len) {
            return Ok(());
        }
        // The listing may have been cut short or, on a network file system, out of date.
        if self.client.len(&layout::staged(folder, file)).await? == Some(file.len) {
            return self
                .move_into_place(slot.revision, folder, &[file], Replacing::Nothing, 1)
                .await
                .map(drop);
        }
        self.expect_arrived(slot.revision, &key, file).await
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
