//! Putting a node's times on this machine's clock, by Cristian's algorithm.

/// What to add to a node's clock to get this machine's. No time of day is used.
#[derive(Default)]
pub struct ClockOffset(Option<i64>);

impl ClockOffset {
    /// Updates and returns the offset, given that the node's clock read `theirs_us` between our
    /// `asked_us` and `answered_us`.
    ///
    /// The estimate moves only when a round trip proves it wrong. So it is right to within the
    /// fastest round trip, a slow one does no harm, and it follows a clock that drifts.
    pub fn update(&mut self, asked_us: i64, theirs_us: u64, answered_us: i64) -> i64 {
        let [least, most] = [asked_us, answered_us].map(|ours| ours - theirs_us as i64);
        *self.0.insert(self.0.unwrap_or(most).clamp(least, most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offset_ignores_slow_round_trips_and_follows_drift() {
        let mut offset = ClockOffset::default();
        assert_eq!(offset.update(0, 5_000, 900), -4_100);
        assert_eq!(offset.update(1_000, 6_001, 1_002), -4_999);
        assert_eq!(offset.update(2_000, 7_001, 9_000), -4_999);
        assert_eq!(offset.update(10_000, 15_501, 10_002), -5_499);
    }
}
