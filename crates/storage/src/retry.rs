//! Retrying transient errors with exponential backoff.
//!
//! An S3 client also retries each request by itself, but a file system does not, and nor does the
//! client retry a body that breaks off or an object that changes between two ranges.

use std::{fmt::Display, time::Duration};

use gridshift_tuning::tuning;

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
        let store = &tuning().store;
        Self::new(store.first_read_retry_delay, store.max_read_retries, Duration::MAX)
    }

    /// For the commit protocol: any number of retries, for a limited time. Giving up there discards
    /// finished work, so a short outage is waited out.
    pub(crate) fn for_commits() -> Self {
        let store = &tuning().store;
        Self::new(store.first_commit_retry_delay, u32::MAX, store.commit_retry_timeout)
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
        tokio::time::sleep(self.delay).await;
        self.retries_left -= 1;
        self.waited += self.delay;
        self.delay = (2 * self.delay).min(tuning().store.max_retry_delay);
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
