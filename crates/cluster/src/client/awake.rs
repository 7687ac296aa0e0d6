//! A deadline that does not run while this process is stopped.

use std::{pin::pin, time::Duration};

use tokio::time::{Instant, error::Elapsed, timeout};

/// Awaits `work` for up to `limit`, and adds the wait to `waited`. A time in which this process was
/// stopped says nothing about the cluster, so it counts as one second.
pub(super) async fn timeout_while_awake<T>(
    limit: Duration,
    waited: &mut Duration,
    work: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let (mut work, end) = (pin!(work), waited.saturating_add(limit));
    loop {
        let (start, step) =
            (Instant::now(), end.saturating_sub(*waited).min(Duration::from_secs(1)));
        let outcome = timeout(step, &mut work).await;
        *waited += start.elapsed().min(step);
        if outcome.is_ok() || *waited >= end {
            return outcome;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_client_itself_uses_up_none_of_its_patience() {
        let (patience, mut waited) = (Duration::from_mins(1), Duration::ZERO);
        let answer = async {
            sleep(Duration::from_secs(1)).await;
            sleep(Duration::from_secs(2)).await;
        };
        let mut calling = Box::pin(timeout_while_awake(patience, &mut waited, answer));
        assert!(poll!(&mut calling).is_pending());
        tokio::time::advance(10 * patience).await;
        assert!(calling.await.is_ok());
        assert_eq!(waited, Duration::from_secs(3));
    }
}
