//! A second, smaller simulation: jobs, deletions and overwrites that all use one DEST (journal 200).
//!
//! Each actor is the commit protocol's own code, with no cluster around it. The seed decides when it
//! starts, whether it is killed, and which of its requests are paused, arrive after their retry, or are
//! repeated. A rerun writes the same bytes. One request withholds its documents. Other programs write
//! at the results' keys, and restore the files of deleted ones.

mod checker;
mod edits;
mod repository;
mod store;
pub(crate) mod sweep;
mod updates;
mod uploads;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use gridshift_storage::{
    Destination, Error, Location, Manifest, ManifestLimits, MetadataFormat, Result, ResultFile,
    ResultMetadata, Slot,
};
use object_store::{ObjectStore, prefix::PrefixStore};
use tokio::time::{sleep, timeout};

use self::store::{LateStore, MAX_DELAY_MS, PLANNED_STALL};
pub use self::{
    edits::edit_dest,
    repository::share_repository,
    store::StallAnswer,
    updates::{restore_during_update, undo_stalled_update, update_dest},
};
use crate::{Promise, Violation};

const DEST: &str = "dest";
/// Where an overwrite's job writes.
const HIDDEN: &str = "hidden";
const ROOT: &str = "zarr.json";
const DOCUMENTS: [&str; 2] = ["x/zarr.json", ROOT];
const WITHHOLDING_REQUEST: u64 = 3;
const ACTORS: u64 = 14;
/// Actors start within this time.
const START_PERIOD_MS: u64 = 60_000;

/// The stores that are simulated.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StoreKind {
    S3,
    /// An S3 server that ignores the condition of a delete.
    S3DeletingByName,
    /// An S3 server that can stall while it publishes a file, and meanwhile hides that upload.
    S3Stalling,
    Azure,
    Gcs,
    /// Like [`Self::S3Stalling`], but a stall can outlast any deletion's wait.
    S3StallingForHours,
    /// The same for a copy or a rename on GCS.
    GcsStallingForHours,
}

impl StoreKind {
    /// What the store's requests are like, whether or not it stalls.
    fn protocol(self) -> Self {
        match self {
            Self::S3Stalling | Self::S3StallingForHours => Self::S3,
            Self::GcsStallingForHours => Self::Gcs,
            kind => kind,
        }
    }

    fn max_stall_ms(self) -> u64 {
        let is_long = matches!(self, Self::S3StallingForHours | Self::GcsStallingForHours);
        if is_long { 3 * 3_600_000 } else { MAX_DELAY_MS }
    }
}

/// What happened in one run of [`reuse_dest`].
#[derive(Clone, Debug, Default)]
pub struct DestReuseReport {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// How many complete results DEST has held.
    pub results: usize,
    /// How many overwrites succeeded.
    pub overwrites: usize,
    /// How many jobs succeeded that kept some sub-shuffles.
    pub partial_updates: usize,
    /// How many actors were refused because a request might still arrive.
    pub refusals: usize,
    /// How many actors failed because another program's file was in their way.
    pub collisions: usize,
    /// How many keys the last deletion left a marker at.
    pub guarded_keys: usize,
    /// Every change to DEST, for people.
    pub log: String,
}

/// Runs the actors of `seed`, which also decides the kind of store.
pub fn reuse_dest(seed: u64) -> DestReuseReport {
    let kinds = [StoreKind::S3, StoreKind::Azure, StoreKind::Gcs, StoreKind::S3DeletingByName];
    reuse_dest_in(kinds[seed as usize % kinds.len()], seed)
}

/// Runs the actors of `seed` on an S3 server that can stall while it publishes a file.
pub fn reuse_stalling_dest(seed: u64) -> DestReuseReport {
    reuse_dest_in(StoreKind::S3Stalling, seed)
}

/// Runs the actors of `seed` on S3 or GCS with writes that stall for hours. Afterwards DEST holds one
/// unfinished result after another, and nothing in between, until all have arrived.
pub fn reuse_dest_during_stalls(seed: u64) -> DestReuseReport {
    let kind = [StoreKind::S3StallingForHours, StoreKind::GcsStallingForHours][seed as usize % 2];
    Folder::simulate(kind, seed, async |folder: &Folder| {
        join_all((1..=ACTORS).map(|id| folder.act(id))).await;
        folder.store.calm();
        sleep(Duration::from_millis(2 * MAX_DELAY_MS)).await;
        let (dest, pause) = (folder.child(DEST), Duration::from_millis(kind.max_stall_ms() / 4));
        let reused = async {
            for request in 1..=2 {
                dest.delete(u64::MAX, &Format).await?;
                sleep(pause).await;
                dest.claim(request.into(), &metadata(request), ACTORS + request, &Format).await?;
                sleep(pause).await;
                run_job(&dest, request, ACTORS + 2 + request).await?;
            }
            dest.delete(u64::MAX, &Format).await?;
            let guarded = folder.store.checker().markers.len();
            dest.delete_by_force(&Format).await?;
            Ok((guarded, dest.objects().await?))
        };
        let reused: Result<_> = reused.await;
        let is_empty = reused.as_ref().is_ok_and(|(_, left)| left.is_empty());
        let mut checker = folder.store.checker();
        checker.check(Promise::Liveness, is_empty, || format!("at the end: {reused:?}"));
        checker.report.guarded_keys = reused.map_or(0, |(guarded, _)| guarded);
    })
}

/// A gateway doubles the write of a chunk, on S3 or GCS. The first of the two stalls until its result has been
/// deleted, and the next one has begun.
pub fn reuse_dest_after_doubled_write(is_s3: bool, answer: StallAnswer) -> DestReuseReport {
    let kind = if is_s3 { StoreKind::S3 } else { StoreKind::Gcs };
    Folder::simulate(kind, 0, async |folder: &Folder| {
        folder.store.calm();
        folder.store.plan_stall("x/c/0", answer);
        let dest = folder.child(DEST);
        let reused = async {
            run_job(&dest, 1, 1).await?;
            dest.delete(u64::MAX, &Format).await?;
            dest.claim(2, &metadata(2), 2, &Format).await?;
            sleep(PLANNED_STALL).await;
            run_job(&dest, 2, 3).await
        };
        let reused = Box::pin(reused).await;
        let is_done = matches!(reused, Ok(true));
        folder.store.checker().check(Promise::Liveness, is_done, || format!("{reused:?}"));
    })
}

/// On S3, a deletion's marker stalls for an hour. Half-way, the same request would bring back the bytes that it
/// replaces. A deleter that `is_killed` leaves the marker to the next one, which begins only then.
pub fn rerun_during_stalled_deletion(is_killed: bool) -> DestReuseReport {
    Folder::simulate(StoreKind::S3, 0, async |folder: &Folder| {
        folder.store.calm();
        let dest = folder.child(DEST);
        let steps = async {
            run_job(&dest, 1, 1).await?;
            folder.store.plan_stall("x/c/0", StallAnswer::Reset);
            let stall_begins = async {
                while folder.store.shared().planned_stall.lock().is_some() {
                    sleep(Duration::from_millis(1)).await;
                }
            };
            tokio::select! {
                biased;
                () = stall_begins, if is_killed => {}
                deleted = dest.delete(u64::MAX, &Format) => { deleted?; }
            }
            sleep(PLANNED_STALL / 2).await;
            dest.delete(u64::MAX, &Format).await?;
            let rerun = run_job(&dest, 1, 2).await;
            sleep(PLANNED_STALL).await;
            dest.delete_by_force(&Format).await?;
            Ok(updates::is_refused_for_a_stall(&rerun) && run_job(&dest, 1, 3).await?)
        };
        let outcome: Result<bool> = Box::pin(steps).await;
        let is_done = matches!(outcome, Ok(true));
        folder.store.checker().check(Promise::Liveness, is_done, || format!("{outcome:?}"));
    })
}

fn reuse_dest_in(kind: StoreKind, seed: u64) -> DestReuseReport {
    Folder::simulate(kind, seed, async |folder: &Folder| {
        let store = &folder.store;
        let others = join_all((0..store.draw(8)).map(|_| folder.write_as_another_program()));
        futures::join!(join_all((1..=ACTORS).map(|id| folder.act(id))), others);

        // Once every request has arrived, DEST can be deleted, and is as good as new.
        store.calm();
        sleep(Duration::from_millis(2 * MAX_DELAY_MS)).await;
        let dest = folder.child(DEST);
        let reused = async {
            if kind == StoreKind::S3DeletingByName {
                dest.delete_by_force(&Format).await?;
            } else {
                dest.delete(u64::MAX, &Format).await?;
            }
            run_job(&dest, 1, ACTORS + 1).await
        };
        let reused = reused.await;
        let mut checker = store.checker();
        checker.check(Promise::Liveness, reused.is_ok(), || format!("at the end: {reused:?}"));
    })
}

/// The folder that holds DEST.
struct Folder {
    store: LateStore,
    location: Location,
    /// Whether the actors remember that the server has passed its probe.
    trusts_completions: bool,
}

impl Folder {
    /// Runs `actors` on a simulated clock.
    fn simulate(kind: StoreKind, seed: u64, actors: impl AsyncFnOnce(&Self)) -> DestReuseReport {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().expect("a runtime");
        runtime.block_on(async {
            let location = "s3://bucket".parse().expect("a URL");
            // The lowest bits of a seed choose the kind of store.
            let trusts_completions = seed.count_ones() % 2 == 1;
            let folder = Self { store: LateStore::new(seed, kind), location, trusts_completions };
            actors(&folder).await;
            folder.store.checker().report.clone()
        })
    }

    fn child(&self, name: &str) -> Destination {
        let store = Arc::new(PrefixStore::new(self.store.clone(), name));
        self.destination(store, self.location.join(name))
    }

    fn destination(&self, store: Arc<dyn ObjectStore>, location: Location) -> Destination {
        let dest = Destination::new(store, location).writing_with(Arc::new(self.store.clone()));
        if self.trusts_completions { dest.trusting_completions() } else { dest }
    }

    /// Writes a file at a key that results use, and takes it away again some time later.
    async fn write_as_another_program(&self) {
        let store = &self.store;
        sleep(Duration::from_millis(store.draw(START_PERIOD_MS))).await;
        let key = format!("x/c/{}", store.draw(3));
        // A delete by name spares no file, so no other program may write in such a store.
        if store.store_kind() == StoreKind::S3DeletingByName {
            return;
        }
        // A file with the result's very bytes is the result's, once a job has published its own.
        let is_restored = !store.checker().is_claimed && store.draw(2) == 0;
        let bytes = if is_restored { content(1 + store.draw(3)) } else { "?".into() };
        store.write_foreign(&key, Some(bytes));
        sleep(Duration::from_millis(store.draw(MAX_DELAY_MS / 2))).await;
        if store.checker().foreign.contains_key(&key) {
            store.write_foreign(&key, None);
        }
    }

    /// Waits for its turn, and then runs a job, deletes or overwrites, until it ends or is killed.
    async fn act(&self, id: u64) {
        let draw = |end| self.store.draw(end);
        sleep(Duration::from_millis(draw(START_PERIOD_MS))).await;
        let (dest, kind, request) = (self.child(DEST), draw(3), 1 + draw(3));
        let life = if draw(12) == 0 { Duration::from_millis(draw(600)) } else { Duration::MAX };
        let since = self.store.checker().present();
        let work = async {
            match kind {
                0 => dest.delete(u64::MAX, &Format).await.map(|_| false),
                1 => run_job(&dest, request, id).await,
                _ => self.overwrite(request, id).await,
            }
        };
        // A deposed coordinator claims DEST for the same job, however long after its successor.
        let deposed = async {
            if kind == 1 && draw(4) == 0 {
                sleep(Duration::from_millis(draw(START_PERIOD_MS))).await;
                dest.claim(request.into(), &metadata(request), id, &Format).await.ok();
            }
        };
        let judged = async {
            if let Ok(outcome) = timeout(life, Box::pin(work)).await {
                self.judge(&outcome, request, since, kind == 2);
            }
        };
        futures::join!(judged, Box::pin(deposed));
    }

    /// Checks the `outcome` of an actor that began at the result `since`.
    fn judge(&self, outcome: &Result<bool>, request: u64, since: usize, is_overwrite: bool) {
        let mut checker = self.store.checker();
        match outcome {
            Ok(true) => {
                checker.report.overwrites += usize::from(is_overwrite);
                checker.check_success(request, since);
            }
            Err(Error::RequestsPending { .. }) => {
                let may_close = self.store.store_kind() == StoreKind::S3DeletingByName;
                checker.check(Promise::Liveness, may_close, || "DEST is closed".into());
                checker.report.refusals += 1;
            }
            Err(Error::Collision { .. }) => checker.report.collisions += 1,
            _ => {}
        }
    }

    /// The steps of `run --overwrite`. Returns whether it reports success.
    async fn overwrite(&self, request: u64, job: u64) -> Result<bool> {
        let hidden = self.child(HIDDEN);
        if hidden.check(request.into()).await.is_err() {
            hidden.delete(u64::MAX, &Format).await?;
        }
        let is_complete = run_job(&hidden, request, job).await?;
        let Some(id) = hidden.claim_of(job).await?.filter(|_| is_complete) else {
            return Ok(false);
        };
        let folder = self.destination(Arc::new(self.store.clone()), self.location.clone());
        folder.replace_result(DEST, HIDDEN, id, &Format).await?;
        hidden.delete_if_claimed_by(id, &Format).await.ok();
        Ok(true)
    }
}

/// The keys of a request's chunks. Requests share some, and not all.
fn chunk_keys(request: u64) -> impl Iterator<Item = String> {
    (0..=request.min(2)).map(|index| format!("x/c/{index}"))
}

/// What every object of a request's result holds.
fn content(request: u64) -> Bytes {
    request.to_string().into()
}

struct Format;

impl MetadataFormat for Format {
    fn digest(&self, key: &str, bytes: &[u8]) -> Option<u64> {
        key.ends_with(ROOT).then(|| xxhash_rust::xxh3::xxh3_64(bytes))
    }
}

fn metadata(request: u64) -> ResultMetadata {
    let limits = ManifestLimits {
        sub_shuffles: 1,
        max_files: 3,
        max_periods: 0,
        max_label_bytes: 8,
        max_key_bytes: 20,
    };
    let objects = DOCUMENTS.map(|key| (key.to_owned(), content(request))).into();
    let withheld = DOCUMENTS.iter().filter(|_| request == WITHHOLDING_REQUEST);
    let withheld = withheld.map(|&key| (key.to_owned(), 0..1)).collect();
    let labels = vec!["all".into()];
    ResultMetadata { objects, withheld, labels, limits, ..ResultMetadata::default() }
}

/// Runs a job of one sub-shuffle. Returns whether it reports success.
async fn run_job(dest: &Destination, request: u64, job: u64) -> Result<bool> {
    let claim = dest.claim(request.into(), &metadata(request), job, &Format).await?;
    let committed = match dest.open(claim, 0).await? {
        Slot::Committed(committed) => committed,
        Slot::Open => {
            let mut files = Vec::new();
            for key in chunk_keys(request) {
                files
                    .push(dest.stage(claim, 0, job, ResultFile::new(key, content(request))).await?);
            }
            dest.commit(claim, Manifest { job, files, ..Manifest::default() }).await?
        }
    };
    dest.publish(&committed).await?;
    Ok(dest.close(claim, &Format).await?.len() == 1)
}
