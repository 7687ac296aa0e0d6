//! Refusing a complete update that would lose what the result holds (journals 3800, 3801).
//!
//! A subprocess compares the cells of the two revisions. A period that has grown can hide a loss from that, and
//! so can a result without counts. So the manifests' [counts of valid inputs](super::valid_inputs) are compared too.

use std::time::Duration;

use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::{EarlierInputs, UpdateComparison};
use gridshift_runtime::{Rpc, SandboxCall, SandboxError};
use gridshift_scheduler::Job;
use gridshift_storage::{Claim, Location, ManifestSummary, StoreProvider, WriteMode};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{FinalCheck, final_check::OUTAGE_PATIENCE};

/// How long one subprocess compares. It has a minute in all.
const ROUND_TIME: Duration = Duration::from_secs(20);
/// The same for the holder of a token, whose subprocess has five seconds of CPU time.
const CONFINED_ROUND_TIME: Duration = Duration::from_secs(2);

/// The call that takes a comparison further.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompareUpdate {
    dest: Location,
    claim: Claim,
    comparison: UpdateComparison,
}

impl Rpc for CompareUpdate {
    const METHOD: u8 = 29;
    /// The comparison so far, with the result's inputs once it is complete.
    type Response = Result<(UpdateComparison, Option<EarlierInputs>), Failure>;
}

impl SandboxCall for CompareUpdate {
    fn is_confined(&self) -> bool {
        self.dest.is_confined()
    }

    async fn execute(&self, stores: &dyn StoreProvider) -> Self::Response {
        let time = if self.is_confined() { CONFINED_ROUND_TIME } else { ROUND_TIME };
        let mut comparison = self.comparison.clone();
        let earlier = Box::pin(comparison.advance(stores, (&self.dest, self.claim), time)).await;
        earlier.map(|earlier| (comparison, earlier)).map_err(|error| Failure::from(&error))
    }

    fn may_be_out_of_memory(answer: &Self::Response) -> bool {
        answer.as_ref().is_err_and(|failure| failure.kind == FailureKind::CorruptInput)
    }
}

impl FinalCheck {
    /// Describes what `job` would lose of the result that it updates, if it may lose nothing.
    pub(super) async fn loss(
        &self,
        job: &Job,
        manifests: &[ManifestSummary],
    ) -> Result<Option<String>, Failure> {
        let submission = &job.record().submission;
        let is_guarded = submission.mode == WriteMode::Update && !submission.allows_loss;
        let Some(claim) = job.record().claim.filter(|claim| is_guarded && claim.is_update()) else {
            return Ok(None);
        };
        let (comparison, earlier) = self.compare_cells(&submission.dest, claim).await?;
        match comparison.loss() {
            None => Box::pin(self.lost_inputs(job, manifests, earlier)).await,
            loss => Ok(loss),
        }
    }

    async fn compare_cells(
        &self,
        dest: &Location,
        claim: Claim,
    ) -> Result<(UpdateComparison, EarlierInputs), Failure> {
        let mut call =
            CompareUpdate { dest: dest.clone(), claim, comparison: UpdateComparison::default() };
        let mut first_failure = None;
        loop {
            let (mut failure, may_pass) =
                match self.planner.sandbox.run(self.context.scope.host(), &call).await {
                    Ok(Ok((comparison, Some(earlier)))) => return Ok((comparison, earlier)),
                    Ok(Ok((comparison, None))) => {
                        (call.comparison, first_failure) = (comparison, None);
                        continue;
                    }
                    Ok(Err(failure)) if failure.kind != FailureKind::StoreFailed => {
                        return Err(failure);
                    }
                    Ok(Err(failure)) => (failure, true),
                    Err(error) => {
                        let kind = match error {
                            SandboxError::Process(_) => FailureKind::StoreFailed,
                            _ => FailureKind::InsufficientResources,
                        };
                        (
                            Failure::new(kind, error.to_string()),
                            !matches!(error, SandboxError::TooLarge(_)),
                        )
                    }
                };
            if !may_pass
                || first_failure.get_or_insert_with(Instant::now).elapsed() >= OUTAGE_PATIENCE
            {
                let advice = if may_pass {
                    "Run it again"
                } else {
                    "Give the nodes more --memory, or pass --allow-loss"
                };
                failure.message = format!(
                    "the update of {dest} could not be compared with the result: {failure}\n  \
                     The result is unchanged, and what was computed is kept. {advice}."
                )
                .into();
                return Err(failure);
            }
            sleep(self.context.timeouts.store_retry_interval()).await;
        }
    }

    /// Notes in DEST that the update of `job` is refused for this `loss`.
    pub(super) async fn refuse(&self, job: &Job, loss: &str) -> Failure {
        let (dest, claim) = (&job.record().submission.dest, job.record().claim);
        if let Some((dest, claim)) = self.context.destination(dest).ok().zip(claim) {
            // Without the note the update counts as unfinished, which is safe.
            dest.record_refusal(claim).await.ok();
        }
        let problem = format!(
            "{dest} is not updated, because it would lose data: {loss}\n  The result is unchanged. Restore the \
             source, or repeat the update with --allow-loss, which keeps what has been computed."
        );
        Failure::new(FailureKind::DestConflict, problem).about(dest)
    }
}
