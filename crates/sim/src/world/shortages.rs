//! The times when only small nodes were to be had, which alone excuse "no node is large enough".

use std::time::Duration;

/// The engine waits two minutes for a large node. One that is back just in time needs a few
/// seconds to be heard.
const MIN_EXCUSING_SHORTAGE: Duration = Duration::from_secs(110);
/// A node that goes before this time may never have been heard, so nobody knows to wait for it.
const MAX_TIME_TO_BE_KNOWN: Duration = Duration::from_secs(3);

/// What is known of the shortages of large nodes so far.
#[derive(Default)]
pub(crate) struct Shortages {
    /// When the present one began.
    since: Option<Duration>,
    longest: Duration,
    came_early: bool,
}

impl Shortages {
    /// Notes whether there is a shortage from `now` on.
    pub fn note(&mut self, now: Duration, is_short: bool) {
        self.longest = self.longest(now);
        self.since = is_short.then(|| self.since.unwrap_or(now));
        // At time zero the nodes are only being started.
        self.came_early |= is_short && !now.is_zero() && now < MAX_TIME_TO_BE_KNOWN;
    }

    /// Whether an accepted job may have failed by `now` for want of a large node.
    pub fn excuse_failure(&self, now: Duration) -> bool {
        self.longest(now) >= MIN_EXCUSING_SHORTAGE
    }

    /// Whether a job may have been refused by `now` for want of a large node.
    pub fn excuse_refusal(&self, now: Duration) -> bool {
        self.came_early || self.excuse_failure(now)
    }

    fn longest(&self, now: Duration) -> Duration {
        self.longest.max(self.since.map_or(Duration::ZERO, |since| now.saturating_sub(since)))
    }
}
