//! For how long a member's unfinished reads have been arriving (journal 3200).

use std::time::Duration;

use tokio::time::Instant;

/// Times the arrival of input since a member last decoded any.
#[derive(Default)]
pub(crate) struct ReadClock {
    /// The member's decoded bytes and its arrived reads, when it last reported.
    last: (u64, f64),
    /// When input first arrived since the member last decoded any, and when it last did.
    arrivals: Option<(Instant, Instant)>,
}

impl ReadClock {
    /// Takes the member's `decoded_bytes` and `reads` so far, and returns for how long its unfinished reads
    /// have been arriving. That time stands still while the store is silent.
    pub fn update(&mut self, decoded_bytes: u64, reads: f64) -> Duration {
        let (now, before) =
            (Instant::now(), std::mem::replace(&mut self.last, (decoded_bytes, reads)));
        if decoded_bytes > before.0 {
            self.arrivals = None;
        } else if reads > before.1 {
            self.arrivals = Some((self.arrivals.map_or(now, |(first, _)| first), now));
        }
        self.arrivals.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}
