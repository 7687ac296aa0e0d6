//! Telling a corrupt chunk from one that was read while it was being replaced (journal 3565).

use std::time::Duration;

use gridshift_failure::{Failure, FailureKind};
use gridshift_storage::Version;
use tokio::time::{sleep, timeout};

use super::{Inputs, Outcome};

/// How long a leader looks at its source, and waits for an update of it, before the job fails.
const MAX_WAIT: Duration = Duration::from_secs(30);
/// An update is taken to have ended once no input has changed for this long.
const QUIET_TIME: Duration = Duration::from_secs(1);

impl Inputs<'_> {
    /// What becomes of an attempt that could not decode a chunk, and that first saw its inputs as `listed`.
    pub(super) async fn after_undecodable(
        &self,
        corrupt: Failure,
        listed: Option<&Vec<Version>>,
    ) -> Outcome {
        let chunk = corrupt.objects.first().cloned().unwrap_or_default();
        let why = format!(
            "input chunk {chunk} is being replaced or deleted\n  Run the same command again once the \
             source is at rest. If an update of it was killed, run that again first."
        );
        let replaced = Failure::new(FailureKind::SourceChanged, why).about(&chunk);
        let mut is_masked = false;
        let look = async {
            is_masked = self.is_marker(&chunk).await;
            if !is_masked {
                let now = self.listed().await.ok()?;
                let differs = |&input: &usize| {
                    listed.is_some_and(|then| then.get(input) != Some(&now[input]))
                };
                let Some((input, listed)) = (0..now.len()).find(differs).zip(listed) else {
                    // The marker may have come and gone before the first listing.
                    self.decode_again(&chunk).await?;
                    self.check_metadata().await.ok()?;
                    return Some(Outcome::Stalled(replaced.clone()));
                };
                let advice = "Run the same command again once the source is at rest.";
                let changed = self.changed(Some(input), "the job began", advice);
                return Some(self.retry_if_replaced(changed, listed).await);
            }
            tracing::info!("input chunk {chunk} is being replaced, so its job waits");
            self.await_successor(&chunk).await?;
            self.check_metadata().await.ok()?;
            Some(Outcome::Stalled(replaced.clone()))
        };
        let outcome = timeout(MAX_WAIT, look).await.ok().flatten();
        outcome.unwrap_or(Outcome::Failed(if is_masked { replaced } else { corrupt }))
    }

    /// `None` unless the chunk at `address` is behind one input, and a child process can decode that now.
    async fn decode_again(&self, address: &str) -> Option<()> {
        let sub_shuffle = &self.task.sub_shuffle;
        let has_chunk = |&number: &u32| {
            self.source.address(&sub_shuffle.input(number)).split(" or ").any(|own| own == address)
        };
        let mut inputs = (0..sub_shuffle.inputs()).filter(has_chunk);
        let only = inputs.next().filter(|_| inputs.next().is_none())?;
        self.read_again(only, None, false, |_, _, _| ()).await.ok().map(drop)
    }

    /// Whether the object at `address` is a marker that an update or a deletion has put in a chunk's place.
    async fn is_marker(&self, address: &str) -> bool {
        for array in &self.task.arrays {
            let location = array.location();
            if let Some(key) = address.strip_prefix(&format!("{location}/"))
                && let Ok(objects) = self.scope.host().stores().reader(location)
                && objects.is_marker(key).await.unwrap_or(false)
            {
                return true;
            }
        }
        false
    }

    /// Waits until the marker at `address` is gone, and the inputs are at rest. `None` if some are
    /// lost meanwhile, since the source may then be being deleted.
    async fn await_successor(&self, address: &str) -> Option<()> {
        let first = self.listed().await.ok()?;
        let mut last = first.clone();
        loop {
            sleep(QUIET_TIME).await;
            if self.is_marker(address).await {
                continue;
            }
            let now = self.listed().await.ok()?;
            if now == last {
                let is_kept = |(now, then)| now != &Version::ABSENT || now == then;
                return now.iter().zip(&first).all(is_kept).then_some(());
            }
            last = now;
        }
    }
}
