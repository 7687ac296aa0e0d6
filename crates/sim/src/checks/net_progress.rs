//! Whether a job that fails for "no net progress" has really made none (journal 3201).
//!
//! This judges by what the job's user saw and by the faults, and shares no state with the engine's deadline.

use std::time::Duration;

/// A job may fail only after so many nodes were stopped, over so long a time.
const MIN_LOSSES: usize = 8;
const MIN_CHURN: Duration = Duration::from_secs(100);
/// The engine remembers a job's progress for 69 s of wasted time, and to the end of a loss.
const MEMORY: Duration = Duration::from_secs(85);
/// One loss wastes at most 15 s, so that memory spans at least so many.
const REMEMBERED_LOSSES: usize = 6;

/// What a user has seen of one job.
#[derive(Default)]
pub(crate) struct SeenProgress {
    /// The bytes that were done, each time that they changed.
    samples: Vec<(Duration, u64)>,
    /// The most sub-shuffles that were committed, and since when.
    commits: (u64, Duration),
}

impl SeenProgress {
    pub fn record(&mut self, now: Duration, bytes_done: u64, committed: u64) {
        if self.samples.last().is_none_or(|&(_, before)| before != bytes_done) {
            self.samples.push((now, bytes_done));
        }
        if committed > self.commits.0 {
            self.commits = (committed, now);
        }
    }

    /// When the job was last further than it had been of late.
    fn last_gain(&self, losses: &[Duration]) -> Duration {
        let is_gain = |&at: &usize| {
            let (time, bytes) = self.samples[at];
            let earlier_losses = losses.iter().rev().filter(|&&loss| loss <= time);
            let since = earlier_losses.copied().nth(REMEMBERED_LOSSES).unwrap_or_default();
            let since = since.min(time.saturating_sub(MEMORY));
            // A sample holds until the next.
            let mut earlier = self.samples[..=at].windows(2).filter(|pair| pair[1].0 >= since);
            earlier.all(|pair| pair[0].1 < bytes)
        };
        (1..self.samples.len()).rfind(is_gain).map_or(Duration::ZERO, |at| self.samples[at].0)
    }

    /// Whether the job, which was accepted at `start`, has got nowhere by `now`. Nodes were stopped at the
    /// times of the `losses`, and its own sub-shuffles began from nothing at those of the `tries`.
    pub fn has_got_nowhere(
        &self,
        (start, now): (Duration, Duration),
        losses: &[Duration],
        tries: &[Duration],
    ) -> bool {
        let count_since =
            |times: &[Duration], since| times.iter().filter(|&&at| at >= since).count();
        let has_kept_losing_nodes =
            count_since(losses, start) >= MIN_LOSSES && losses.last() >= Some(&(start + MIN_CHURN));
        let has_stood_still = now >= self.last_gain(losses) + MIN_CHURN;
        let has_kept_nothing = count_since(tries, self.commits.1) >= MIN_LOSSES;
        has_kept_losing_nodes && (has_stood_still || has_kept_nothing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict on a job that has lost a node every 10 s for 300 s, and began from nothing after so many.
    fn has_got_nowhere(bytes_done: impl Fn(u64) -> u64, tries: usize) -> bool {
        let (mut seen, at) = (SeenProgress::default(), Duration::from_secs);
        (0..300).for_each(|second| seen.record(at(second), bytes_done(second), 0));
        let losses: Vec<_> = (1..30).map(|loss| at(10 * loss)).collect();
        seen.has_got_nowhere((at(0), at(300)), &losses, &losses[..tries])
    }

    #[test]
    fn only_a_job_that_stands_still_or_keeps_nothing_is_excused() {
        assert!(has_got_nowhere(|second| second % 10, 0));
        assert!(has_got_nowhere(|second| second, 9));
        assert!(!has_got_nowhere(|second| second, 7));
    }

    #[test]
    fn a_job_that_regains_lost_work_is_not_excused() {
        assert!(!has_got_nowhere(|second| if second < 50 { 1000 + second } else { second }, 0));
    }
}
