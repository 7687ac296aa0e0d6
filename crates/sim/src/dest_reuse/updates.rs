//! Updates of one DEST, several at once, beside plain jobs and deletions (journal 1560).
//!
//! Each actor finds the archive in a state of its own. There are few states, so a key often gets bytes
//! back that it had before, and on S3 their `ETag`.

mod checker;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use gridshift_storage::{
    Claim, Destination, Error, Manifest, ManifestLimits, MetadataFormat, RecentSince, Result,
    ResultFile, ResultMetadata, Slot, Version, VersionDigest,
};
use object_store::ObjectStoreExt;
use tokio::time::{sleep, timeout};

pub(super) use self::checker::RevisionChecker;
use super::{
    DEST, DOCUMENTS, DestReuseReport, Folder, Format, PLANNED_STALL, START_PERIOD_MS, StallAnswer,
    StoreKind,
};
use crate::Promise;

const ACTORS: u64 = 12;
/// The most chunks of an archive.
const MAX_LEN: u64 = 3;
/// After this time, a store is taken to carry out no more of a killed process's requests.
pub(super) const QUIET_TIME: Duration = Duration::from_mins(16);

/// Runs the actors of `seed`, which also decides the kind of store.
pub fn update_dest(seed: u64) -> DestReuseReport {
    use StoreKind::{Azure, Gcs, S3, S3DeletingByName};
    let kind = [S3, Azure, Gcs, S3DeletingByName][seed as usize % 4];
    Folder::simulate(kind, seed, async |folder: &Folder| {
        folder.store.checker().revisions = Some(RevisionChecker::default());
        join_all((1..=ACTORS).map(|id| folder.update_or_delete(id))).await;
        folder.store.calm();
        sleep(QUIET_TIME).await;
        let finished = Box::pin(folder.finish_updating()).await;
        let is_done = matches!(finished, Ok(true));
        folder
            .store
            .checker()
            .check(Promise::Liveness, is_done, || format!("at the end: {finished:?}"));
    })
}

/// On S3, an update's write of `key` stalls. A later job would bring back the bytes that it replaces: an
/// update, or a plain job if the result `is_deleted` first.
pub fn undo_stalled_update(key: &str, is_deleted: bool, answer: StallAnswer) -> DestReuseReport {
    Folder::simulate(StoreKind::S3, 0, async |folder: &Folder| {
        folder.store.calm();
        folder.store.checker().revisions = Some(RevisionChecker::default());
        // The update changes the first chunk, and adds a second one.
        let (dest, old, new) = (folder.child(DEST), Archive(0), Archive((2 << MAX_LEN) + 1));
        let steps = async {
            old.run(&dest, 1, false).await?;
            folder.store.plan_stall(key, answer);
            new.run(&dest, 2, true).await?;
            sleep(QUIET_TIME).await;
            if is_deleted {
                dest.delete(u64::MAX, &Growing).await?;
            }
            let undone = old.run(&dest, 3, !is_deleted).await;
            sleep(PLANNED_STALL).await;
            let holds_new =
                |revisions: &RevisionChecker| revisions.was_whole(new, revisions.present());
            let is_kept = is_deleted || folder.with_revisions(holds_new);
            dest.delete_by_force(&Growing).await?;
            Ok(is_refused_for_a_stall(&undone)
                && is_kept
                && old.run(&dest, 4, false).await?.is_some())
        };
        let outcome: Result<bool> = Box::pin(steps).await;
        let is_done = matches!(outcome, Ok(true));
        folder.store.checker().check(Promise::Liveness, is_done, || format!("{outcome:?}"));
    })
}

/// DEST is restored from a backup at any moment of an update, and a second update gets the same generation.
pub fn restore_during_update(seed: u64) -> DestReuseReport {
    Folder::simulate(StoreKind::Gcs, seed, async |folder: &Folder| {
        folder.store.calm();
        // Each update changes all three chunks.
        let dest = folder.child(DEST);
        let [old, first, second] =
            [0b0000, 0b1111, 0b0111].map(|own| Archive((4 << MAX_LEN) + own));
        let update = async |archive: Archive, job, pauses: [u64; 3]| {
            let (metadata, may_take_over) = (archive.metadata(), || async { Ok::<_, Error>(()) });
            let claim =
                dest.claim_update(archive.0.into(), &metadata, job, &Growing, may_take_over);
            let (claim, dest) = (Claim { job: Some(job), ..claim.await? }, &dest);
            let leaders = (0..).zip(pauses).map(|(index, pause_s)| {
                archive.lead(dest, (claim, job), index, Duration::from_secs(pause_s))
            });
            // A leader does not learn at once that another has failed.
            join_all(leaders).await.into_iter().collect::<Result<()>>()?;
            dest.close(claim, &Growing).await?;
            dest.publish_revision(claim, &Growing).await
        };
        let pauses = |least| [0; 3].map(|_| least + folder.store.draw(100));
        let steps = async {
            old.run(&dest, 1, false).await?;
            let backup = dest.objects().await?;
            let restored = async {
                sleep(Duration::from_secs(10)).await;
                for added in dest.objects().await?.iter().filter(|own| !backup.contains(own)) {
                    folder.store.delete(&format!("{DEST}/{}", added.0).into()).await.ok();
                }
                update(second, 3, pauses(0)).await
            };
            let (_, outcome) =
                futures::join!(Box::pin(update(first, 2, pauses(20))), Box::pin(restored));
            if outcome.is_err() {
                folder.store.checker().report.refusals += 1;
                update(second, 4, [0; 3]).await?;
            }
            for (key, bytes) in second.result() {
                if dest.document(&key).await? != Some(bytes) {
                    return Ok(false);
                }
            }
            Ok(dest.verify(true, &Growing).await?.complete)
        };
        // The checker of plain results would take each replaced file for a fault.
        folder.store.checker().revisions = Some(RevisionChecker::default());
        let outcome: Result<bool> = Box::pin(steps).await;
        let is_whole = matches!(outcome, Ok(true));
        folder.store.checker().check(Promise::HonestSuccess, is_whole, || format!("{outcome:?}"));
    })
}

pub(super) fn is_refused_for_a_stall<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(Error::Occupied { problem, .. }) if problem.contains("earlier bytes"))
}

/// One state of the archive, and so of its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Archive(u64);

impl Archive {
    /// The number of chunks, each of which is a sub-shuffle.
    fn len(self) -> u64 {
        1 + (self.0 >> (MAX_LEN + 1))
    }

    /// Stands for the shape and the codec of chunks. A chunk means nothing under a document of another.
    fn layout(self) -> u64 {
        self.value(MAX_LEN)
    }

    fn value(self, index: u64) -> u64 {
        (self.0 >> index) & 1
    }

    fn chunk(self, index: u64) -> (String, Bytes) {
        (format!("x/c/{index}"), format!("{}:{}", self.layout(), self.value(index)).into())
    }

    fn documents(self) -> [(String, Bytes); 2] {
        DOCUMENTS.map(|key| (key.to_owned(), format!("{}:{}", self.layout(), self.len()).into()))
    }

    /// All that a reader finds in its result.
    fn result(self) -> BTreeMap<String, Bytes> {
        (0..self.len()).map(|index| self.chunk(index)).chain(self.documents()).collect()
    }

    fn recipe(self, index: u64) -> u128 {
        (1 + 2 * index + self.layout()).into()
    }

    fn metadata(self) -> ResultMetadata {
        let limits = ManifestLimits { sub_shuffles: self.len(), ..super::metadata(1).limits };
        let withheld = DOCUMENTS.iter().filter(|_| self.layout() == 1);
        ResultMetadata {
            objects: self.documents().into(),
            withheld: withheld.map(|&key| (key.to_owned(), 0..self.len())).collect(),
            labels: (0..self.len()).map(|index| index.to_string()).collect(),
            recipes: (0..self.len()).map(|index| self.recipe(index)).collect(),
            limits,
            ..ResultMetadata::default()
        }
    }

    /// Runs a job, as an update or not. Returns how many sub-shuffles it has computed, if it succeeds.
    async fn run(self, dest: &Destination, job: u64, updates: bool) -> Result<Option<usize>> {
        let (hash, metadata) = (self.0.into(), self.metadata());
        let claim = if updates {
            let may_take_over = || async { Ok::<_, Error>(()) };
            dest.claim_update(hash, &metadata, job, &Growing, may_take_over).await?
        } else {
            dest.claim(hash, &metadata, job, &Growing).await?
        };
        let lead = |index| self.lead(dest, (claim, job), index, Duration::ZERO);
        try_join_all((0..self.len()).map(lead)).await?;
        let manifests = dest.close(claim, &Growing).await?;
        if manifests.len() as u64 != self.len() {
            return Ok(None);
        }
        dest.publish_revision(claim, &Growing).await?;
        Ok(Some(manifests.iter().filter(|manifest| manifest.job == job).count()))
    }

    /// The steps of the leader of one sub-shuffle, which takes `computing` for its chunk.
    async fn lead(
        self,
        dest: &Destination,
        (claim, job): (Claim, u64),
        index: u64,
        computing: Duration,
    ) -> Result<()> {
        if let Slot::Committed(committed) = dest.open(claim, index).await? {
            return dest.publish(&committed).await;
        }
        let recipe = self.recipe(index);
        let versions = VersionDigest::of(&[Version(self.value(index))], RecentSince::NEVER);
        if claim.is_update()
            && let Some(earlier) =
                dest.earlier(&dest.earlier_slots(claim).await?, index, recipe).await?
            && earlier.is_intact
            && earlier.manifest.versions == versions
        {
            return dest.publish(&dest.commit_earlier(claim, earlier).await?).await;
        }
        if !computing.is_zero() {
            sleep(computing).await;
        }
        let (key, bytes) = self.chunk(index);
        let files = vec![dest.stage(claim, index, job, ResultFile::new(key, bytes)).await?];
        let (sub_shuffle, recipe) = (index, Some(recipe));
        let manifest =
            Manifest { sub_shuffle, job, versions, recipe, files, ..Manifest::default() };
        dest.publish(&dest.commit(claim, manifest).await?).await
    }
}

/// A document is `LAYOUT:LENGTH`, and may grow in place.
struct Growing;

impl MetadataFormat for Growing {
    fn digest(&self, key: &str, bytes: &[u8]) -> Option<u64> {
        Format.digest(key, bytes)
    }

    fn extends(&self, _: &str, old: &[u8], new: &[u8]) -> bool {
        old[0] == new[0] && old <= new
    }
}

impl Folder {
    fn draw_archive(&self) -> Archive {
        let draw = |end| self.store.draw(end);
        let (last, layout) = (draw(2 * MAX_LEN).min(MAX_LEN - 1), u64::from(draw(5) == 0));
        Archive(((2 * last + layout) << MAX_LEN) + draw(1 << MAX_LEN))
    }

    /// Waits for its turn, and then acts until it ends or is killed.
    async fn update_or_delete(&self, id: u64) {
        let draw = |end| self.store.draw(end);
        sleep(Duration::from_millis(draw(10 * START_PERIOD_MS))).await;
        let (dest, kind, archive) = (self.child(DEST), draw(12), self.draw_archive());
        let life = if draw(4) == 0 { Duration::from_millis(draw(3000)) } else { Duration::MAX };
        let since = self.with_revisions(RevisionChecker::present);
        let work = async {
            match kind {
                0 => dest.delete(u64::MAX, &Growing).await.map(|_| None),
                _ => archive.run(&dest, id, kind > 1).await,
            }
        };
        if let Ok(Ok(Some(computed))) = timeout(life, Box::pin(work)).await {
            let was_whole = self.with_revisions(|revisions| revisions.was_whole(archive, since));
            let mut checker = self.store.checker();
            checker.check(Promise::HonestSuccess, was_whole, || {
                format!("{archive:?} was never whole")
            });
            checker.report.partial_updates += usize::from((computed as u64) < archive.len());
        }
    }

    fn with_revisions<T>(&self, look: impl FnOnce(&RevisionChecker) -> T) -> T {
        look(self.store.checker().revisions.as_ref().expect("it is set before any actor starts"))
    }

    /// Whether one update makes DEST whole, a second computes nothing, and a deletion leaves nothing.
    async fn finish_updating(&self) -> Result<bool> {
        let (dest, archive) = (self.child(DEST), self.draw_archive());
        let checked = dest.check_can_update().await.and(dest.check_is_not_closed().await);
        let is_updated = self.with_revisions(RevisionChecker::is_updated);
        match checked {
            Err(Error::PartlyDeleted { .. } | Error::RequestsPending { .. }) if !is_updated => {
                dest.delete_by_force(&Growing).await?;
            }
            _ => {}
        }
        let mut updated = archive.run(&dest, ACTORS + 1, true).await;
        if is_refused_for_a_stall(&updated) {
            dest.delete_by_force(&Growing).await?;
            updated = archive.run(&dest, ACTORS + 1, true).await;
        }
        Ok(updated?.is_some()
            && self.with_revisions(|revisions| revisions.was_whole(archive, revisions.present()))
            && dest.verify(true, &Growing).await?.complete
            && archive.run(&dest, ACTORS + 2, true).await? == Some(0)
            && !dest.delete(u64::MAX, &Growing).await?.other_files_kept)
    }
}
