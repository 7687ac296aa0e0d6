//! Taking back a job whose record could not be saved in CLUSTER.

use gridshift_failure::{Failure, FailureKind};
use gridshift_scheduler::JobRecord;
use gridshift_storage::panics;
use tokio::time::{sleep, timeout};

use super::records::ClaimedDest;
use crate::{Error, JobId, coordinator::context::CoordinatorContext};

/// Fails if the open job `id` was taken back, which its recovery misses if DEST is slow. Such a job can
/// only fail, so its repeated submission is not acknowledged. Otherwise no taking back can follow.
pub(crate) async fn check_not_taken_back(
    context: &CoordinatorContext,
    id: JobId,
) -> Result<(), Error> {
    let claimed =
        context.scheduler.read(|scheduler| ClaimedDest::of(scheduler.jobs().get(id)?.record()));
    let Some(ClaimedDest { dest, claim, .. }) = claimed.flatten() else { return Ok(()) };
    let dest = context.destination(&dest)?;
    let look = async {
        loop {
            match dest.keep(claim).await {
                Err(error) if error.is_transient() => {
                    sleep(context.timeouts.store_retry_interval()).await;
                }
                is_kept => return !is_kept.unwrap_or(true),
            }
        }
    };
    if timeout(context.timeouts.job_recovery(), look).await == Ok(true) {
        // Whoever began to take it back may have died.
        if dest.is_taken_back(claim).await.is_ok_and(|is_closed| !is_closed) {
            Box::pin(dest.take_back(claim, gridshift_formats::metadata_format())).await.ok();
        }
        let problem = format!(
            "job {id} could not be saved in CLUSTER, and will not run\n  Run the same command again."
        );
        return Err(Error::failed(FailureKind::StoreFailed, problem));
    }
    Ok(())
}

/// Makes sure that a job never runs whose save has failed with `error`, by closing its claim. Returns
/// what its client is told.
///
/// The record may be there all the same, and stays: a removal that arrives late would strike the record
/// of the repeated submission. The next coordinator sees in DEST that the job was taken back.
pub(crate) async fn take_back(
    context: &CoordinatorContext,
    record: &JobRecord,
    error: Error,
) -> Error {
    let (id, dest) = (record.id, &record.submission.dest);
    let mut unclosed = String::new();
    if let Some(claim) = record.claim {
        let close = async {
            context.destination(dest)?.take_back(claim, gridshift_formats::metadata_format()).await
        };
        match panics::as_error(Box::pin(close), || "closing DEST".into()).await {
            Ok(true) => return error,
            Ok(false) => {}
            Err(cause) => unclosed = format!("\n  DEST could not be closed either: {cause}"),
        }
    }
    let message = format!(
        "{error}{unclosed}\n  \
         So job {id} may still run. Cancel it if it appears, or run the same command again."
    );
    Error::failed(Failure::from(&error).kind, message)
}
