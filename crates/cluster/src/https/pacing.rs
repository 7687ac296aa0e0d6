//! Keeps queries to a small share of the processor while the node works on jobs (journal 4501).
//!
//! This is a token bucket for each user, kept as the time at which it is full again (the *generic cell
//! rate algorithm*). The users who have asked lately divide the rate, so one user's costly queries delay
//! only their own next ones.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The share of a node's threads that queries may take beside jobs.
const SHARE_OF_THREADS: f64 = 0.06;
/// A user may be this far ahead of their rate without waiting.
const BURST: Duration = Duration::from_secs(5);
/// However costly a user's queries were, they can ask again after this long.
const MAX_DEBT: Duration = Duration::from_mins(2);

/// The accounts of one node.
pub(super) struct QueryPacing {
    /// The processor seconds that all queries together may take each second.
    rate: f64,
    /// When each user's queries so far will have been paid for.
    paid_at: Mutex<BTreeMap<String, Instant>>,
}

impl QueryPacing {
    pub fn new(threads: u32) -> Self {
        Self { rate: SHARE_OF_THREADS * f64::from(threads), paid_at: Mutex::default() }
    }

    /// How long the next query of `user` must wait.
    pub fn delay(&self, user: &str) -> Duration {
        let debt = self.paid_at.lock().get(user).map(|&paid_at| paid_at - Instant::now());
        debt.unwrap_or_default().saturating_sub(BURST)
    }

    /// Records that a query of `user` has taken this much processor time.
    pub fn charge(&self, user: &str, cpu: Duration) {
        let (mut all, now) = (self.paid_at.lock(), Instant::now());
        all.retain(|_, paid_at| *paid_at > now);
        let paid_at = all.remove(user).unwrap_or(now);
        let cost = cpu.mul_f64((all.len() + 1) as f64 / self.rate);
        all.insert(user.to_owned(), (paid_at + cost).min(now + MAX_DEBT));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const QUERY: Duration = Duration::from_millis(20);

    #[tokio::test(start_paused = true)]
    async fn any_number_of_users_take_the_share_together() {
        for users in [1, 10, 100] {
            let (pacing, used) = (&QueryPacing::new(4), &Mutex::new(Duration::ZERO));
            let ask_for_ever = async |user: u32| {
                loop {
                    sleep(pacing.delay(&user.to_string()) + QUERY).await;
                    pacing.charge(&user.to_string(), QUERY);
                    *used.lock() += QUERY;
                }
            };
            let time = Duration::from_mins(5);
            timeout(time, join_all((0..users).map(ask_for_ever))).await.ok();
            let share = used.lock().div_duration_f64(4 * time);
            assert!((0.055..0.07).contains(&share), "{users} users take {share}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn costly_queries_delay_only_their_own_user() {
        let pacing = QueryPacing::new(2);
        (0..100).for_each(|_| pacing.charge("ada", Duration::from_secs(5)));
        (0..10).for_each(|_| pacing.charge("bo", QUERY));
        assert!(pacing.delay("ada") > Duration::from_mins(1) && pacing.delay("bo").is_zero());
        sleep(MAX_DEBT).await;
        assert!(pacing.delay("ada").is_zero());
    }
}
