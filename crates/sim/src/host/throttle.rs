//! The limited bandwidth of a slow link or a slow disk.

use std::time::Duration;

use tokio::time::Instant;

/// Simulated inputs are a few megabytes, so at this rate a node takes many seconds for its share.
const BYTES_PER_S: f64 = 200e3;

/// Carries bytes at a fixed rate, first come, first served.
#[derive(Default)]
pub(crate) struct Throttle {
    busy_until: Option<Instant>,
}

impl Throttle {
    /// Queues `bytes`, and returns the time at which they will have passed.
    pub fn enqueue(&mut self, bytes: usize) -> Instant {
        let start = self.busy_until.unwrap_or_else(Instant::now).max(Instant::now());
        *self.busy_until.insert(start + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S))
    }
}
