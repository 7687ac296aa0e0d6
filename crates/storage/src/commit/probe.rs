//! Testing that a store does what commits and leases rest on, and that a DEST lies in no other.

use std::{
    future::ready,
    os::unix::fs::MetadataExt,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::try_join_all, join, stream, try_join};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};
use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BOOKKEEPING, Destination,
    client::{
        listing::ListedChild,
        place::{Move, NO_REPEATS_ADVICE, Publisher},
    },
    records::layout::{self, Revision},
};
use crate::{
    Error, Location, Result, Upload, error::StoreErrorKind, location::bad, panics,
    retry::with_new_uploads,
};

/// How many writers race for one key in [`Destination::probe`].
const RACING_WRITERS: usize = 16;
/// How many of the folders above a DEST are looked into at once.
const CONCURRENT_LOOKUPS: usize = 16;
/// A probe takes seven requests and five round trips, and then saves one request for each file.
const MIN_FILES_TO_PROBE: usize = 64;
/// How long a probe that has passed counts. Another server may take over the same endpoint at any time.
const MAX_PASS_AGE: Duration = Duration::from_mins(5);
const STICKY: u32 = 0o1000;
const CONTENT: Bytes = Bytes::from_static(b"probe");

/// When a probe was last passed.
#[derive(Debug, Default)]
struct Pass(Mutex<Option<Instant>>);

impl Pass {
    fn record(&self, has_passed: bool) {
        *self.0.lock() = has_passed.then(Instant::now);
    }

    fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|passed| passed.elapsed() < MAX_PASS_AGE)
    }
}

/// The probes that one client of a bucket has passed. A failure is not remembered, since an operator may mend
/// its cause.
#[derive(Debug, Default)]
pub(crate) struct PassedProbes {
    put_if_absent: Pass,
    /// An upload that needed a free key has replaced no object.
    completion: Pass,
    /// The server has also said so, and has kept that upload open.
    clean_refusal: Pass,
}

impl PassedProbes {
    /// The record of `client`. Other settings or credentials make another client, which is probed anew.
    pub fn of(client: &Arc<dyn ObjectStore>) -> Arc<Self> {
        type Entry = (Weak<dyn ObjectStore>, Arc<PassedProbes>);
        static ALL: Mutex<Vec<Entry>> = Mutex::new(Vec::new());
        let (client, mut all) = (Arc::downgrade(client), ALL.lock());
        if let Some((_, passed)) = all.iter().find(|(known, _)| known.ptr_eq(&client)) {
            return passed.clone();
        }
        all.retain(|(known, _)| known.strong_count() > 0);
        let passed = Arc::<Self>::default();
        all.push((client, passed.clone()));
        passed
    }

    /// Whether a completion that needs a free key can be sent without a look at that key.
    pub fn trusts_completions(&self) -> bool {
        self.clean_refusal.is_recent()
    }
}

impl Destination {
    /// Makes the destination act as if its server had just passed the probe of completions. A simulation
    /// needs this, since its stores ask for no probe.
    #[must_use]
    pub fn trusting_completions(self) -> Self {
        self.client.probes.completion.record(true);
        self.client.probes.clean_refusal.record(true);
        self
    }

    /// Like [`Self::probe_put_if_absent`], unless the bucket has just passed that.
    pub(crate) async fn check_has_put_if_absent(&self) -> Result<()> {
        if !self.is_known_to_have_put_if_absent() {
            self.probe_put_if_absent().await?;
            self.client.probes.put_if_absent.record(true);
        }
        Ok(())
    }

    pub(crate) fn is_known_to_have_put_if_absent(&self) -> bool {
        self.client.probes.put_if_absent.is_recent()
    }

    /// Creates one object twice, and refuses the store unless the second attempt fails. The object
    /// is deleted again.
    pub async fn probe_put_if_absent(&self) -> Result<()> {
        // A deletion of the result may have removed the first object between the two attempts.
        if self.ignores_put_if_absent().await? && self.ignores_put_if_absent().await? {
            return Err(self.unfit(NO_PUT_IF_ABSENT));
        }
        Ok(())
    }

    async fn ignores_put_if_absent(&self) -> Result<bool> {
        let key = probe_key();
        match self.client.put_if_absent(&key, &CONTENT).await {
            Err(error) if is_unsupported(&error) => return Err(self.unfit(NO_PUT_IF_ABSENT)),
            first => first?,
        };
        let was_overwritten = self.client.put_if_absent(&key, &CONTENT).await;
        let removed = self.client.remove(&BOOKKEEPING.into(), vec![key]).await;
        if was_overwritten? { Ok(true) } else { removed.map(|()| false) }
    }

    /// Refuses plain Zarr where publishing could replace a file that another program has just written.
    pub(super) async fn check_publishing_is_conditional(&self) -> Result<()> {
        if !self.client.records_uploads()
            || self.repository().is_some()
            || !self.may_repeat_deletes()
        {
            return Ok(());
        }
        Box::pin(self.probe_completion(&format!(
            "a job could replace another program's file there\n  Use a DEST that ends in .icechunk. \
             {NO_REPEATS_ADVICE} Then let no other program write in DEST while a job does."
        )))
        .await
    }

    /// Refuses the store, for this `consequence`, if an upload that needs a free key replaces an object.
    pub(super) async fn probe_completion(&self, consequence: &str) -> Result<()> {
        // A deletion of the result may have removed the object before the completion.
        let ignores = || self.ignores_completion_condition(probe_key());
        if ignores().await? && ignores().await? {
            let problem =
                format!("its server ignores the condition of a multipart upload, so {consequence}");
            return Err(bad(&self.location().to_string(), problem));
        }
        Ok(())
    }

    /// Probes the server in `folder`, if that can save a request for each of so many `files`. The process that
    /// publishes may not be the one that has claimed DEST.
    pub(super) async fn probe_before_publishing(&self, folder: &Path, files: usize) {
        if self.client.records_uploads() && self.may_repeat_deletes() && files >= MIN_FILES_TO_PROBE
        {
            let key = folder.clone().join(format!("probe-{:016x}", rand::random::<u64>()));
            Box::pin(self.ignores_completion_condition(key)).await.ok();
        }
    }

    /// Completes an upload that needs a free key over an object at `key`, unless the server has just passed that.
    async fn ignores_completion_condition(&self, key: Path) -> Result<bool> {
        let (client, passed) = (&self.client, &self.client.probes);
        if passed.completion.is_recent() {
            return Ok(false);
        }
        let complete = || async {
            let (written, upload) =
                join!(client.write(&key, Bytes::new()), client.open_upload(&key, CONTENT));
            let Some(upload) = upload? else { return written.map(|()| false) };
            let upload = Upload { trusts_condition: true, ..upload };
            let answer = match written {
                Ok(()) => {
                    client.send_completion(&key, &upload, &PutMode::Create, 0).await.flatten()
                }
                Err(error) => Err(error),
            };
            if answer.is_err() {
                client.give_up([&upload]).await;
            }
            let answer = match answer {
                Err(error) if is_unsupported(&error) => return Ok(true),
                answer => answer?,
            };
            // A job may lack the permission to abort.
            let abort = async { Ok(client.abort_one(&key, &upload.id).await.unwrap_or(false)) };
            let (len, was_open) = try_join!(client.len(&key), abort)?;
            if len == Some(0) && answer.is_none() {
                passed.completion.record(true);
                passed.clean_refusal.record(was_open);
            }
            Ok(len != Some(0))
        };
        let ignores = with_new_uploads(complete).await?;
        client.remove(&BOOKKEEPING.into(), vec![key]).await.map(|()| ignores)
    }

    /// Tries each kind of request that a commit makes, in a folder that is deleted again.
    pub async fn probe(&self) -> Result<()> {
        self.probe_put_if_absent().await?;
        let folder = probe_key();
        let outcome = self.probe_in(&folder).await;
        let removed = self.client.remove_tree(&folder).await;
        outcome.and(removed).and(self.client.remove(&BOOKKEEPING.into(), Vec::new()).await)
    }

    async fn probe_in(&self, folder: &Path) -> Result<()> {
        let (client, len) = (&self.client, CONTENT.len() as u64);
        let (staged, published) = (folder.clone().join("staged"), folder.clone().join("published"));
        let content = CONTENT;
        let racing = (0..RACING_WRITERS).map(|_| client.put_if_absent(&staged, &content));
        if try_join_all(racing).await?.into_iter().filter(|&won| won).count() > 1 {
            return Err(self.unfit("its store lets several racing writers win a put-if-absent"));
        }
        let is_staged = |child| matches!(child, ListedChild::Object { key, .. } if key == staged);
        if !client.list(folder, u64::MAX, |child| Some(is_staged(child))).await?.contains(&true) {
            return Err(self.unfit("its store does not list an object as soon as it is written"));
        }
        let (checksum, mode) = (xxh3_64(&content), PutMode::Create);
        let publish =
            [Move { from: staged, to: published.clone(), len, checksum, mode, replaced: None }];
        // Under a claim, a store that can rename an object is asked to.
        let claim = client.takes_source(&publish[0]).then_some(0);
        let job = claim.map(|id| Publisher {
            revision: Revision::first(id),
            masks: false,
            last_waits: false,
        });
        client.place_under(job, &publish, 1, || ready(Ok(()))).await?;
        if !client.is_file_system() {
            client.open_uploads(&published).await?;
        }
        if client.read(&published, len).await? != Some(CONTENT) {
            return Err(self.unfit("its store does not show an object as soon as it is moved"));
        }
        Ok(())
    }

    fn unfit(&self, problem: &str) -> Error {
        let advice = "For DEST and CLUSTER use a file system, S3, GCS or Azure.";
        bad(&self.location().to_string(), format_args!("{problem}\n  {advice}"))
    }
}

const NO_PUT_IF_ABSENT: &str = "its store has no put-if-absent (conditional writes), so two \
                                writers could overwrite each other";

fn is_unsupported(error: &Error) -> bool {
    matches!(error, Error::Store { cause, .. } if StoreErrorKind::of(cause) == StoreErrorKind::Unsupported)
}

pub(super) fn probe_key() -> Path {
    Path::from(format!("{BOOKKEEPING}/probe-{:016x}", rand::random::<u64>()))
}

/// Refuses a `location` that lies inside a result, where it could take the place of a chunk. A folder
/// that may not be read is taken for no result.
pub(crate) async fn check_outside_results(location: &Location) -> Result<()> {
    let parent = |inner: &Location| Some(inner.split_name()?.0);
    let if_result = |folder: Location| async { is_result(&folder).await.then_some(folder) };
    let folders = stream::iter(std::iter::successors(parent(location), parent));
    let results = folders.map(if_result).buffered(CONCURRENT_LOOKUPS).filter_map(ready);
    match pin!(results).next().await {
        Some(result) => Err(Error::inside(location, format_args!("the result {result}"))),
        None => Ok(()),
    }
}

/// Whether `folder` has a claim. No file is opened, since it could be a pipe.
async fn is_result(folder: &Location) -> bool {
    if folder.as_path().is_none() {
        return async { folder.open().ok()?.head(&layout::claim()).await.ok() }.await.is_some();
    }
    let folder = folder.clone();
    let look = move || {
        let claim = folder.join(layout::claim().as_ref()).file_metadata()?;
        let found = folder.file_metadata()?;
        // Anybody can leave a file in a folder like /tmp, and nobody else can remove it.
        let is_public = found.mode() & STICKY != 0;
        Some(claim.is_file() && (!is_public || claim.uid() == found.uid()))
    };
    matches!(panics::spawn_blocking(look).await, Ok(Some(true)))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_passed_probe_counts_for_five_minutes() {
        let dest = Destination::new(Arc::new(InMemory::new()), "s3://bucket/out".parse().unwrap());
        dest.check_has_put_if_absent().await.unwrap();
        let dest = dest.trusting_completions();
        for (seconds, counts) in [(299, true), (2, false)] {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            assert_eq!(dest.is_known_to_have_put_if_absent(), counts);
            assert_eq!(dest.client.probes.completion.is_recent(), counts);
            assert_eq!(dest.client.probes.trusts_completions(), counts);
        }
    }
}
