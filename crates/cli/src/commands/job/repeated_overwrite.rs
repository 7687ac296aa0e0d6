//! An overwrite in a bucket that begins while an earlier one is still ending (journal 3923).

use std::time::Duration;

use anyhow::Result;
use gridshift_cluster::JobStatus;
use gridshift_failure::FailureKind;
use gridshift_storage::{Location, OverwriteClaims};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::overwrite::hidden_folder;
use crate::commands::results::destination;

/// How often an overwrite in a bucket starts again because an earlier one was still ending.
const MAX_RESTARTS: usize = 3;
/// The time that the earlier overwrite gets before each of those.
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Runs `overwrite` of `dest`, and again if it has collided with an earlier one.
///
/// A command that is told to stop in its last step still finishes that step, and its user may repeat it
/// at once. In a folder the repeat waits for the lock. A bucket has none.
pub async fn after_earlier_overwrite<F: Future<Output = Result<JobStatus>>>(
    dest: &Location,
    stop: &CancellationToken,
    overwrite: impl Fn() -> F,
) -> Result<JobStatus> {
    let claims = async || {
        let (parent, name) = dest.split_name().filter(|_| dest.as_path().is_none())?;
        let hidden = destination(&hidden_folder(&parent, name)).ok()?;
        OverwriteClaims::read(&destination(dest).ok()?, &hidden).await.ok()
    };
    let start = claims().await.filter(OverwriteClaims::is_unfinished);
    let Some(start) = start else { return overwrite().await };
    let mut previous = None;
    for _ in 0..MAX_RESTARTS {
        let ending = overwrite().await;
        let may_have_collided = ending.as_ref().map_or(true, |status| {
            status.failure.as_ref().is_some_and(|failure| {
                [FailureKind::DestConflict, FailureKind::DamagedResult].contains(&failure.kind)
            })
        });
        if !may_have_collided || stop.run_until_cancelled(sleep(RESTART_DELAY)).await.is_none() {
            return ending;
        }
        let before = previous.as_ref().unwrap_or(&start);
        previous = claims().await.filter(|now| now.differ_from(before) && now.follow_from(&start));
        if previous.is_none() {
            return ending;
        }
    }
    overwrite().await
}
