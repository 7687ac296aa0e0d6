//! A leader's look at its source after the inputs were read.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::try_join, stream};
use gridshift_failure::FailureKind;
use gridshift_storage::Version;

use super::{Inputs, Outcome};
use crate::Attempt;

/// How many earlier sub-shuffles have their inputs looked up at once. Each lookup takes a few hundred
/// kilobytes of the headroom.
const CONCURRENT_UPSTREAM_CHECKS: usize = 4;

impl Inputs<'_> {
    /// Looks again at the inputs that were `listed`, at their labels, and at what earlier stages read.
    /// Returns what [`Inputs::check`] says of an append.
    pub(super) async fn check_unchanged(
        &self,
        attempt: &Attempt,
        listed: &[Version],
    ) -> Result<Option<Outcome>, Outcome> {
        // Between the two looks at the chunks, so that they had this meaning at one time.
        let checked = try_join(self.check_upstream(attempt), self.check_metadata()).await;
        if let Err(Outcome::Failed(_)) = checked {
            // A chunk that has changed too is the better thing to name.
            self.check(listed).await?;
        }
        checked?;
        self.check(listed).await
    }

    /// What becomes of an attempt that has ended with `outcome`, and that first saw its inputs as `listed`.
    /// It starts again if one of them was replaced, and they all still mean the same. A source that loses
    /// chunks may be being deleted, so it is not read again.
    pub(super) async fn retry_if_replaced(&self, outcome: Outcome, listed: &[Version]) -> Outcome {
        let was_replaced = |now: Vec<Version>| {
            let is_lost = |(now, then)| now == &Version::ABSENT && now != then;
            now != listed && !now.iter().zip(listed).any(is_lost)
        };
        match outcome {
            Outcome::Failed(why)
                if why.kind == FailureKind::SourceChanged
                    && self.listed().await.is_ok_and(was_replaced)
                    && self.check_metadata().await.is_ok() =>
            {
                Outcome::Stalled(why)
            }
            outcome => outcome,
        }
    }

    /// Fails if a chunk that an earlier stage read has changed since. This runs between the two looks
    /// at the attempt's own inputs, so a chunk that both read was in the same version for both.
    async fn check_upstream(&self, attempt: &Attempt) -> Result<(), Outcome> {
        let (Attempt { task, dest, claim, .. }, host) = (attempt, self.scope.host());
        let Some(upstream) = task.upstream.clone() else { return Ok(()) };
        let plan = &Arc::new(self.scope.blocking(move || upstream.decode()).await);
        let claim = claim.expect("a job with several stages has a claim");
        let check = |index: u64| async move {
            let (plan, location) = (plan.clone(), dest.clone());
            let make =
                move || plan.task(plan.physical.sub_shuffle(index), Some((&location, claim)));
            let earlier = self.scope.blocking(make).await;
            let dest = host.destination(dest)?;
            let manifest = dest.manifest(claim, index).await?;
            self.of_other(&earlier)?.check_committed(&manifest.summary()).await
        };
        let checks = stream::iter(plan.physical.rechecked_by(&task.sub_shuffle)).map(check);
        checks.buffered(CONCURRENT_UPSTREAM_CHECKS).try_collect().await
    }
}
