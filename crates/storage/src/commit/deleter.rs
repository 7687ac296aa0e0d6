//! The steps of a [deletion](super::delete), once it has the right to remove files.

use std::{collections::BTreeSet, sync::Arc};

use object_store::path::Path;

use super::{
    BOOKKEEPING, Destination, MetadataFormat,
    claim::MAX_CLAIM_BYTES,
    client::{DELETE_BATCH, each},
    guard::markers_at,
    is_bookkeeping,
    ownership::{Documents, Expected, Target},
    records::{
        contents::RecordedContents,
        envelope,
        layout::{self, Revision},
    },
    removal::{Deletes, removal_stage},
    replace::is_incoming,
    repository,
};
use crate::{
    Error, Result,
    error::is_full,
    fs::{MAX_KEY_DEPTH, Trash, if_found},
};

/// How many folders of staged files are emptied at once.
const CONCURRENT_FOLDERS: usize = 4;

pub(super) const REPLACED: &str = "was deleted, and holds a new result by now\n  That result is left as it is. Look at it before you run the same command again.";

/// What a deletion is told beside the claim that it is for.
#[derive(Clone, Copy)]
pub(super) struct DeleteOptions<'a> {
    /// No larger record is read.
    pub max_record_bytes: u64,
    /// A folder of bookkeeping that stays.
    pub spared: Option<&'a Path>,
    /// Whether the results that overwrites have [staged](layout::incoming) stay.
    pub spares_incoming: bool,
    pub format: &'a dyn MetadataFormat,
    /// Whether any file at one of the result's keys is taken for the result's.
    pub is_forced: bool,
    /// Whether the deletion waits for a completion that may have stalled. A coordinator does not.
    pub waits: bool,
    /// Files that earlier deletions have [kept](super::kept), and that this one removes.
    pub kept: &'a [Target<'static>],
}

impl<'a> DeleteOptions<'a> {
    pub fn new(max_record_bytes: u64, format: &'a dyn MetadataFormat) -> Self {
        Self {
            max_record_bytes,
            spared: None,
            spares_incoming: false,
            format,
            is_forced: false,
            waits: false,
            kept: &[],
        }
    }
}

impl Destination {
    /// The contents of `revision`, unless their record is absent or damaged.
    pub(super) async fn contents_to_delete(
        &self,
        revision: Revision,
        options: DeleteOptions<'_>,
    ) -> Result<Option<RecordedContents>> {
        let record =
            self.client.read(&layout::contents(revision), options.max_record_bytes).await?;
        Ok(record.and_then(|bytes| envelope::decode(&bytes).ok()))
    }
}

/// What keeps the requests of a deletion from the next result.
#[derive(Clone, Copy)]
pub(super) enum Right<'a> {
    /// On a file system.
    Trash(&'a Arc<Trash>),
    Bucket(Deletes<'a>),
}

/// A deletion that has its right to remove files.
pub(super) struct Deleter<'a> {
    pub dest: &'a Destination,
    pub right: Right<'a>,
    /// The claim that is deleted, if there is one.
    pub id: Option<u64>,
    /// The [nonce](ClaimRecord::nonce) of the tombstone under which this deletion began.
    pub nonce: Option<u64>,
    /// Whether the files are [another program's](ClaimRecord::is_guest), and only the records go.
    pub is_guest: bool,
    /// The keys that [keep a marker](super::guard), unless the deletion is forced.
    pub guarded: &'a BTreeSet<Path>,
    pub options: DeleteOptions<'a>,
}

impl Deleter<'_> {
    pub async fn run(&self) -> Result<()> {
        if let Some(id) = self.id {
            let history = self.dest.history(id).await?;
            let mut staging = vec![layout::incoming(id)];
            for &revision in [Revision::first(id)].iter().chain(&history.recorded) {
                staging.extend([layout::metadata_staging(revision), layout::staging(revision)]);
            }
            each(&staging, CONCURRENT_FOLDERS, |folder| Box::pin(self.delete_bookkeeping(folder)))
                .await?;
            if self.dest.repository().is_some() && !self.is_guest {
                Box::pin(self.delete_repository()).await?;
            }
            if !self.is_guest {
                self.delete_files(&history.visible()).await?;
            }
            // Their folders may be more than a listing of a user's DEST passes over (journal 900).
            self.tidy(layout::intermediates(id).as_ref()).await.ok();
        }
        self.remove(self.options.kept, true).await?;
        let has_result = self.id.is_some() && !self.is_guest;
        // In another program's store an absent chunk is sound, and a marker is not.
        if has_result || self.options.is_forced {
            self.remove(&markers_at(self.guarded), false).await?;
        }
        if !has_result {
            self.delete_targets(vec![(layout::marker(), Expected::Anything)], true).await?;
        }
        self.delete_bookkeeping(&layout::bookkeeping()).await?;
        let had_files = has_result || !self.options.kept.is_empty();
        self.tidy(if had_files { "" } else { BOOKKEEPING }).await?;
        self.delete_targets(
            self.id.iter().map(|_| (layout::claim(), Expected::Anything)).collect(),
            true,
        )
        .await
    }

    /// Deletes an Icechunk repository with all its history. The head goes first, so no reader begins on a
    /// snapshot that has lost files. The other names are never used again.
    async fn delete_repository(&self) -> Result<()> {
        self.delete_bookkeeping(&super::heads::staged_heads()).await?;
        let [head, rest @ ..] = repository::REUSED_KEYS.map(|key| (key.into(), Expected::Anything));
        self.delete_targets(vec![head], true).await?;
        self.delete_targets(rest.into(), true).await?;
        for folder in repository::FOLDERS.map(Path::from) {
            let mut previous = Vec::new();
            loop {
                let is_due = repository::has_unique_name;
                let keys = self.dest.client.first_keys(&folder, DELETE_BATCH, is_due).await?;
                if keys.is_empty() || keys == previous || !self.check_claim().await? {
                    break;
                }
                self.delete_names(keys.clone()).await?;
                previous = keys;
            }
        }
        let Right::Trash(trash) = self.right else { return Ok(()) };
        if !self.check_claim().await? {
            return Ok(());
        }
        let trash = Arc::clone(trash);
        let sweep = move || {
            repository::FOLDERS.into_iter().chain([""]).try_for_each(|folder| {
                if_found(trash.remove_temporaries(folder, repository::is_repository_key)).map(drop)
            })
        };
        self.dest.client.blocking("delete", &Path::default(), sweep).await
    }

    /// On a file system, removes the empty folders below `top`.
    async fn tidy(&self, top: &str) -> Result<()> {
        let Right::Trash(trash) = self.right else { return Ok(()) };
        self.check_claim().await?;
        let (trash, top) = (Arc::clone(trash), top.to_owned());
        let tidy = move || if_found(trash.tidy(&top, MAX_KEY_DEPTH + 1));
        self.dest.client.blocking("delete", &Path::default(), tidy).await.map(drop)
    }

    /// Deletes what the `visible` revisions have published, and their manifests. In each stage the older goes
    /// first, since an update may still be replacing its files.
    async fn delete_files(&self, visible: &[Revision]) -> Result<()> {
        let contents =
            each(visible, 2, |&revision| self.dest.contents_to_delete(revision, self.options));
        let contents: Vec<_> = contents.await?.into_iter().map(Option::unwrap_or_default).collect();
        let documents: Vec<_> =
            contents.iter().map(|own| Documents::new(own, self.options.format)).collect();
        let mut left = Vec::new();
        for own in &documents {
            left.push(own.targets(self.dest)?);
        }
        let newest = visible.len() - 1;
        left[newest].push((layout::marker(), Expected::Anything));
        for stage in left.iter().flatten().map(removal_stage).collect::<BTreeSet<_>>() {
            for (at, targets) in left.iter_mut().enumerate() {
                let due = targets.extract_if(.., |target| removal_stage(target) == stage).collect();
                self.delete_targets(due, at == newest).await?;
            }
        }
        // Coordinates share no batch with chunks. A kill can leave a whole batch guarded, and a guarded
        // coordinate refuses every later result with the same labels.
        for (at, &revision) in visible.iter().enumerate() {
            Box::pin(self.delete_chunks(revision, at == newest)).await?;
        }
        Ok(())
    }

    /// Deletes the chunks of `revision`, in full batches. A manifest goes after its chunks.
    async fn delete_chunks(&self, revision: Revision, is_newest: bool) -> Result<()> {
        let folder = layout::slots(revision);
        let mut slots = self.next_records(&folder, &[]).await?;
        while !slots.is_empty() {
            let mut files = Vec::new();
            for slot in &slots {
                files.extend(self.dest.files_of(slot, self.options.max_record_bytes).await?);
                if files.len() >= DELETE_BATCH {
                    self.delete_targets(std::mem::take(&mut files), is_newest).await?;
                }
            }
            self.delete_targets(files, is_newest).await?;
            self.delete_names(slots.clone()).await?;
            slots = self.next_records(&folder, &slots).await?;
        }
        Ok(())
    }

    /// Deletes the protocol's own files under `folder`.
    async fn delete_bookkeeping(&self, folder: &Path) -> Result<()> {
        let mut keys = self.next_records(folder, &[]).await?;
        while !keys.is_empty() {
            self.delete_names(keys.clone()).await?;
            keys = self.next_records(folder, &keys).await?;
        }
        Ok(())
    }

    /// The batch of records under `folder` that is due after the `previous` one has been deleted.
    async fn next_records(&self, folder: &Path, previous: &[Path]) -> Result<Vec<Path>> {
        let keys = self.list(folder).await?;
        // S3 lists a key that ends in a slash without it, so deleting it has no effect.
        Ok(if keys == previous { Vec::new() } else { keys })
    }

    /// One batch of the protocol's own files under `folder`, without pending records, guards and their
    /// receipts, this deletion's records of kept files, and those whose names the next result uses too.
    pub async fn list(&self, folder: &Path) -> Result<Vec<Path>> {
        let (client, kept) =
            (&self.dest.client, [layout::claim(), layout::marker(), layout::pending_records()]);
        let of_kept_files = self.id.filter(|_| !self.options.is_forced).map(layout::kept);
        let guards = (!self.options.is_forced).then(layout::guards);
        let kept = kept.iter().chain(&of_kept_files).chain(&guards);
        let kept: Vec<_> = kept.chain(self.options.spared).collect();
        let spares_incoming = self.options.spares_incoming && !is_incoming(folder);
        let is_due = |key: &Path| {
            is_bookkeeping(key.as_ref().as_ref())
                && !(spares_incoming && is_incoming(key))
                && !kept.iter().any(|kept| key.prefix_matches(kept))
        };
        let is_receipt = |key: &Path| key.prefix_matches(&layout::receipts());
        let keys = client.first_keys(folder, DELETE_BATCH, is_due).await?;
        if guards.is_none() || !keys.iter().any(is_receipt) || !self.dest.has_guards().await? {
            return Ok(keys);
        }
        client.first_keys(folder, DELETE_BATCH, |key| is_due(key) && !is_receipt(key)).await
    }

    /// Deletes bookkeeping whose names are never used again.
    async fn delete_names(&self, keys: Vec<Path>) -> Result<()> {
        self.check_claim().await?;
        let Right::Trash(trash) = self.right else {
            return self.dest.client.remove(&layout::bookkeeping(), keys).await;
        };
        let targets: Vec<_> = keys.into_iter().map(|key| (key, Expected::Anything)).collect();
        self.dest.remove_files(trash, &targets).await.map(drop)
    }

    /// Deletes the result's files at keys that another program, or the next result, may use too. Other
    /// files there are recorded only if their revision `is_newest`, since they may be its successor's.
    async fn delete_targets(&self, mut targets: Vec<Target<'_>>, is_newest: bool) -> Result<()> {
        if self.options.is_forced {
            for (_, expected) in &mut targets {
                *expected = Expected::Anything;
            }
        }
        self.remove(&targets, is_newest).await
    }

    async fn remove(&self, targets: &[Target<'_>], records_kept: bool) -> Result<()> {
        for batch in targets.chunks(DELETE_BATCH) {
            let kept = match self.right {
                Right::Bucket(deletes) => {
                    let none = BTreeSet::new();
                    let guarded = if self.options.is_forced {
                        (None, &none)
                    } else {
                        (self.id, self.guarded)
                    };
                    self.dest.remove_objects(deletes, batch, guarded, || self.check_claim()).await?
                }
                Right::Trash(trash) if self.check_claim().await? => {
                    self.dest.remove_files(trash, batch).await?
                }
                Right::Trash(_) => break,
            };
            let kept = self.dest.describe_kept(&kept).await?;
            if let Some(id) = self.id.filter(|_| records_kept && !kept.is_empty())
                && self.check_claim().await?
            {
                match self.dest.record_kept(id, kept).await {
                    // A deletion must work on a full volume.
                    Err(Error::Store { cause, .. }) if is_full(&cause) => {}
                    recorded => recorded?,
                }
            }
        }
        Ok(())
    }

    /// Fails unless DEST has no claim, or this deletion's tombstone. Returns false if that tombstone
    /// is gone: another deleter has then finished, and what lies in DEST came later (journal 915).
    async fn check_claim(&self) -> Result<bool> {
        let claim = match self.right {
            // DEST's path may name another folder by now than the one that the trash removes from.
            Right::Trash(trash) => {
                let trash = Arc::clone(trash);
                let read = move || trash.read(layout::claim().as_ref(), MAX_CLAIM_BYTES);
                let bytes = self.dest.client.blocking("read", &layout::claim(), read).await?;
                bytes.map(|bytes| self.dest.decode_claim_record(&bytes)).transpose()?
            }
            Right::Bucket(_) => self.dest.claim_record().await?,
        };
        if claim.as_ref().is_some_and(|claim| !claim.is_deleted || Some(claim.id) != self.id) {
            return Err(self.dest.occupied(REPLACED.into()));
        }
        if claim.as_ref().is_some_and(|tombstone| tombstone.nonce != self.nonce) {
            let problem = "is being deleted by another process\n  Once that has ended, run the same command again.";
            return Err(self.dest.occupied(problem.into()));
        }
        Ok(claim.is_some() || self.id.is_none())
    }
}
