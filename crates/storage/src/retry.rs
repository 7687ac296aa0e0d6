//! Retrying transient errors with exponential backoff.

use std::{fmt::Display, time::Duration};

/// An error that says whether another attempt may succeed.
pub trait Retryable: Display {
    /// Whether the same call may succeed later without anyone's help.
    fn is_transient(&self) -> bool;
}

impl Retryable for crate::Error {
    fn is_transient(&self) -> bool {
        self.is_transient()
    }
}

/// Patience with errors that may pass. An S3 client retries by itself too; a file system does not.
#[derive(Default)]
pub struct Retries {
    made: u32,
}

impl Retries {
    const MOST: u32 = 4;
    const FIRST_PAUSE: Duration = Duration::from_millis(50);

    /// Waits until another try is due, or gives `error` back if there is to be none.
    pub async fn after<E: Retryable>(&mut self, error: E) -> Result<(), E> {
        if self.made == Self::MOST || !error.is_transient() {
            return Err(error);
        }
        tracing::debug!("trying again after: {error}");
        tokio::time::sleep(Self::FIRST_PAUSE * 2_u32.pow(self.made)).await;
        self.made += 1;
        Ok(())
    }
}

/// The outcome of `attempt`, once it is not an error that may pass.
pub async fn with_retries<T, E: Retryable, F>(attempt: impl Fn() -> F) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    let mut retries = Retries::default();
    loop {
        match attempt().await {
            Err(error) => retries.after(error).await?,
            outcome => return outcome,
        }
    }
}
