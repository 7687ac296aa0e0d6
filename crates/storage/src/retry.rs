//! Retrying transient errors with exponential backoff, and giving up on a request.
//!
//! An S3 client also retries each request by itself, but a file system does not, and nor does the
//! client retry a body that breaks off or an object that changes between two ranges.

use std::{fmt::Display, future::pending, pin::pin, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use object_store::{ObjectStore, ObjectStoreExt, PutOptions, PutPayload, PutResult, path::Path};
use tokio::time::{Instant, sleep, timeout};

use crate::{BOOKKEEPING, Location, StoreWatch, WatchedRequest, error::is_timeout, watch};

/// How often a read of a source is retried after a transient error.
const MAX_READ_RETRIES: u32 = 4;
/// The delay before the first retry of a read. It doubles with each.
const FIRST_READ_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The delay before the first retry of a request to DEST. It doubles with each.
const FIRST_COMMIT_RETRY_DELAY: Duration = Duration::from_millis(10);
/// The longest delay between two retries.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// No retry of a request to DEST starts later than this after the first attempt.
const COMMIT_RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// The slowest transfer that does not time out, if its progress cannot be seen.
const MIN_UNSEEN_BYTES_PER_S: u64 = 1 << 20;
/// How often a bucket that works on a long request is asked whether it is still there.
const BUCKET_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// How long a bucket has to show that it is still there, after one of its requests has timed out.
const SIGN_OF_LIFE_TIMEOUT: Duration = Duration::from_secs(5);

tokio::task_local! {
    static UNSEEN_WORK_BYTES: u64;
}

/// An error that says whether another attempt may succeed. Implement it for an error type that
/// wraps this crate's, and pass the question on:
///
/// ```
/// #[derive(Debug, thiserror::Error)]
/// #[error("cannot read the index: {0}")]
/// struct IndexError(gridshift_storage::Error);
///
/// impl gridshift_storage::Retryable for IndexError {
///     fn is_transient(&self) -> bool {
///         self.0.is_transient()
///     }
/// }
/// ```
pub trait Retryable: Display {
    /// Whether the same call may succeed later without anyone's help.
    fn is_transient(&self) -> bool;
}

impl Retryable for crate::Error {
    fn is_transient(&self) -> bool {
        self.is_transient()
    }
}

/// The state of the retries of one operation. The delay doubles with each.
pub struct Backoff {
    delay: Duration,
    retries_left: u32,
    /// The time that has been spent in delays, and in the attempts that the caller has added.
    pub(crate) waited: Duration,
    max_wait: Duration,
}

impl Backoff {
    /// For reading a source, or streaming a file: a few retries, however long each attempt takes.
    /// One attempt can take minutes, and another node can take over if this one gives up.
    pub fn for_transfers() -> Self {
        Self::new(FIRST_READ_RETRY_DELAY, MAX_READ_RETRIES, Duration::MAX)
    }

    /// For the commit protocol: any number of retries, for a limited time. Giving up there discards
    /// finished work, so a short outage is waited out.
    pub(crate) fn for_commits() -> Self {
        Self::new(FIRST_COMMIT_RETRY_DELAY, u32::MAX, COMMIT_RETRY_TIMEOUT)
    }

    fn new(delay: Duration, retries_left: u32, max_wait: Duration) -> Self {
        Self { delay, retries_left, waited: Duration::ZERO, max_wait }
    }

    /// Waits until the next attempt is due. Returns `error` if there is to be none.
    pub async fn wait_after<E: Retryable>(&mut self, error: E) -> Result<(), E> {
        let is_exhausted = self.retries_left == 0 || self.waited + self.delay > self.max_wait;
        if is_exhausted || !error.is_transient() {
            return Err(error);
        }
        tracing::debug!("retrying after: {error}");
        drop(error);
        sleep(self.delay).await;
        self.retries_left -= 1;
        self.waited += self.delay;
        self.delay = (2 * self.delay).min(MAX_RETRY_DELAY);
        Ok(())
    }
}

/// Runs `attempt`, which reads from a source, and retries it with [`Backoff::for_transfers`].
pub async fn with_retries<T, E: Retryable, F>(attempt: impl Fn() -> F) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    let mut backoff = Backoff::for_transfers();
    loop {
        match attempt().await {
            Err(error) => backoff.wait_after(error).await?,
            outcome => return outcome,
        }
    }
}

/// How long a request may go without an answer.
#[derive(Clone, Copy)]
pub(crate) struct Patience {
    /// The time for which the store may work without a sign, as when it syncs a file.
    work: Duration,
    /// The time after that in which no byte need move.
    silence: Duration,
}

impl Patience {
    /// For a request that is short, or shows its bytes moving.
    pub const USUAL: Self = Self { work: Duration::ZERO, silence: Duration::from_secs(30) };

    /// For a request that has the store write or copy `len` bytes, of which nothing shows until its end.
    pub fn for_work_on(len: u64) -> Self {
        Self { work: Duration::from_secs(len / MIN_UNSEEN_BYTES_PER_S), ..Self::USUAL }
    }
}

/// A request has moved no byte for this long.
#[derive(Debug, thiserror::Error)]
#[error("no answer in {} s", .0.as_secs())]
pub(crate) struct NoAnswer(pub Duration);

impl From<NoAnswer> for object_store::Error {
    fn from(silent: NoAnswer) -> Self {
        Self::Generic { store: "store", source: silent.into() }
    }
}

/// Awaits `request` until it has been silent for longer than the `patience`, and adds its silence to
/// `waited`. A time in which this process was stopped says nothing about the store, so it counts as
/// one second.
pub(crate) async fn unless_silent<T>(
    patience: Patience,
    waited: &mut Duration,
    request: impl Future<Output = T> + Unpin,
) -> Result<T, NoAnswer> {
    const TICK: Duration = Duration::from_secs(1);
    let watch = StoreWatch::nested();
    let mut request = pin!(StoreWatch::over(Some(watch.clone()), request));
    let (mut work_left, mut silent_s) = (patience.work, 0);
    while silent_s < patience.silence.as_secs() {
        let (start, pulses) = (Instant::now(), watch.pulses());
        let answer = timeout(TICK, &mut request).await;
        if watch.pulses() == pulses {
            *waited += start.elapsed().min(TICK);
        }
        if let Some(left) = work_left.checked_sub(TICK) {
            work_left = left;
            watch.pulse();
        }
        silent_s = if watch.pulses() == pulses { silent_s + 1 } else { 0 };
        if let Ok(answer) = answer {
            return Ok(answer);
        }
    }
    Err(NoAnswer(patience.silence))
}

/// Like [`unless_silent`], for a `request` to a store for `object`, which the current watch measures.
pub(crate) async fn within<T>(
    patience: Patience,
    object: impl Display,
    waited: &mut Duration,
    request: impl Future<Output = object_store::Result<T>> + Unpin,
) -> object_store::Result<T> {
    let watched = WatchedRequest::begin(object);
    let answer = unless_silent(patience, waited, request).await;
    watched.end_with(answer.unwrap_or_else(|silent| Err(silent.into())))
}

/// Awaits `request`, for which a bucket copies or joins `len` bytes and sends nothing meanwhile. For as
/// long as that may take, each answer that it gives about `key` counts as progress (journal 744).
pub(crate) async fn while_bucket_answers<T>(
    bucket: &dyn ObjectStore,
    key: &Path,
    len: u64,
    request: impl Future<Output = object_store::Result<T>>,
) -> object_store::Result<T> {
    let answer = || async {
        sleep(BUCKET_POLL_INTERVAL).await;
        while !answers(bucket, key).await {
            sleep(BUCKET_POLL_INTERVAL).await;
        }
    };
    let signs_of_life = async {
        let end = Instant::now() + Patience::for_work_on(len).work;
        while Instant::now() + BUCKET_POLL_INTERVAL <= end {
            unless_silent(Patience::USUAL, &mut Duration::default(), Box::pin(answer())).await?;
            watch::pulse();
        }
        pending().await
    };
    tokio::select! {
        biased;
        answer = UNSEEN_WORK_BYTES.scope(len, request) => answer,
        silent = signs_of_life => silent,
    }
}

/// The bytes that a bucket copies or joins for the request that is made [`while_bucket_answers`].
pub(crate) fn unseen_work_bytes() -> u64 {
    UNSEEN_WORK_BYTES.try_get().unwrap_or(0)
}

/// Whether `bucket` says what lies at `key`.
async fn answers(bucket: &dyn ObjectStore, key: &Path) -> bool {
    matches!(bucket.head(key).await, Ok(_) | Err(object_store::Error::NotFound { .. }))
}

/// Whether `bucket` answers a request of its own about `key` in time.
async fn shows_life(bucket: &dyn ObjectStore, key: &Path) -> bool {
    // The root of a store may be the bucket itself, which is no object.
    let key = if key.is_root() { &Path::from(BOOKKEEPING) } else { key };
    timeout(SIGN_OF_LIFE_TIMEOUT, answers(bucket, key)).await == Ok(true)
}

/// Whether the request about `key` that has ended with `error` has timed out, although `bucket` answers
/// others. Its wait has used up the time for retries, but another try will probably succeed (journal 3922).
async fn was_lost_alone(bucket: &dyn ObjectStore, key: &Path, error: &object_store::Error) -> bool {
    is_timeout(error) && shows_life(bucket, key).await
}

/// Awaits `request`, and also returns whether it [`was_lost_alone`]. The bucket is asked during the last
/// seconds of the usual wait, so that a silent one is given up no later than it would be without the question.
pub(crate) async fn noting_lone_loss<T>(
    bucket: &dyn ObjectStore,
    key: &Path,
    mut request: impl Future<Output = object_store::Result<T>> + Unpin,
) -> (object_store::Result<T>, bool) {
    let ask_after = Patience::USUAL.silence.saturating_sub(SIGN_OF_LIFE_TIMEOUT);
    match timeout(ask_after, &mut request).await {
        Ok(Ok(answer)) => (Ok(answer), false),
        Ok(Err(error)) => {
            let is_alone = was_lost_alone(bucket, key, &error).boxed().await;
            (Err(error), is_alone)
        }
        Err(_) => {
            let (outcome, is_alive) =
                tokio::join!(biased; request, shows_life(bucket, key).boxed());
            let is_alone = is_alive && outcome.as_ref().is_err_and(is_timeout);
            (outcome, is_alone)
        }
    }
}

/// Writes a small object outside the commit protocol, and once more if the request alone got no answer.
/// As after any retry, a condition may then fail because of the first request.
pub fn put_record<'a>(
    store: &'a dyn ObjectStore,
    key: &'a Path,
    payload: PutPayload,
    options: PutOptions,
) -> BoxFuture<'a, object_store::Result<PutResult>> {
    Box::pin(async move {
        match store.put_opts(key, payload.clone(), options.clone()).await {
            Err(error) if was_lost_alone(store, key, &error).await => {
                store.put_opts(key, payload, options).await
            }
            outcome => outcome,
        }
    })
}

/// Runs `write`, which opens and completes an upload, and again after an [`UploadConflict`](crate::UploadConflict).
pub(crate) async fn with_new_uploads<T, F>(write: impl Fn() -> F) -> crate::Result<T>
where
    F: Future<Output = crate::Result<T>> + Send,
{
    let mut backoff = Backoff::for_commits();
    loop {
        match write().boxed().await {
            Err(error) if error.needs_new_upload() => backoff.wait_after(error).await?,
            outcome => return outcome,
        }
    }
}

/// Like [`within`], for a request that is not repeated.
pub(crate) async fn with_deadline<T>(
    patience: Patience,
    object: impl Display,
    request: impl Future<Output = object_store::Result<T>> + Unpin,
) -> object_store::Result<T> {
    within(patience, object, &mut Duration::default(), request).await
}

/// Awaits `look`, which looks at `location` and has no timeout of its own, as on a file system.
pub(crate) async fn look_at<T>(
    location: &Location,
    look: impl Future<Output = T>,
) -> crate::Result<T> {
    let answer = with_deadline(Patience::USUAL, location, Box::pin(look.map(Ok))).await;
    answer.map_err(|cause| crate::Error::store("look for", location, cause))
}

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    /// Whether a copy of 100 MiB that takes `copy_s` succeeds, if other requests take `answer_s`, and
    /// after how many seconds that is known.
    async fn copy(copy_s: u64, answer_s: u64) -> (bool, u64) {
        let wait_get_per_call = Duration::from_secs(answer_s);
        let config = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let (bucket, key) = (ThrottledStore::new(InMemory::new(), config), Path::from("staged"));
        let (copying, start) = (sleep(Duration::from_secs(copy_s)).map(Ok), Instant::now());
        let copying = Box::pin(while_bucket_answers(&bucket, &key, 100 << 20, copying));
        (with_deadline(Patience::USUAL, "copy", copying).await.is_ok(), start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_may_take_as_long_as_its_size_explains_while_its_bucket_answers() {
        assert_eq!(copy(110, 0).await, (true, 110));
        assert!(matches!(copy(3600, 0).await, (false, 125..=135)));
        assert_eq!(copy(3600, 3600).await, (false, 30));
    }
}
