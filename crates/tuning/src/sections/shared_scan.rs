use crate::value::units::*;

section! {
    /// When the coordinator merges the sub-shuffles of several jobs into one scan.
    pub struct SharedScanTuning {
        /// The most jobs that share one scan. A guess.
        max_consumers: usize = 16, 2..=256;
        /// How many of the jobs that read the same source are searched for one scan. A guess.
        max_searched_jobs: usize = 32, 1..=2000;
        /// How many of each job's waiting sub-shuffles are searched. A guess.
        max_searched_sub_shuffles: usize = 128, 1..=100_000;
        /// How long a new attempt may wait for its search to begin, and then again for it to end, if
        /// other jobs read its source (journal 068).
        max_hold: Duration = secs(2), secs(0)..=secs(60);
        /// After this many of an attempt's merges were out of date, only a new job brings another
        /// search. A guess.
        max_rejected_plans: u32 = 8, 1..=1000;
        /// An attempt is restarted for more jobs only while it has read at most this share of its
        /// input, over all its restarts (journal 068).
        max_discarded_share: f64 = 0.05, 0.0..=1.0;
        /// Nor is it restarted once it has been free to read for this long, over all its restarts
        /// (journal 068).
        max_discarded_time: Duration = millis(100), secs(0)..=secs(60);
        /// A shared scan may take this many times the work of its first job's sub-shuffle
        /// (journal 068).
        max_work_factor: f64 = 3.0, 1.0..=100.0;
        /// The work of each further statistic, as a share of the work of shuffling the first. A guess.
        statistic_work_share: f64 = 0.25, 0.0..=10.0;
        /// A shared scan's result may take the cache's size divided by this (journal 068).
        result_divisor: u64 = 2, 1..=1_000_000;
        /// A shared scan fails if it needs a leader after this many. A guess.
        max_leaders: u32 = 3, 1..=100;
        /// A sub-shuffle that has spent more of its retry budget than this runs alone, so that a
        /// job which crashes nodes cannot use up the budgets of others (journal 068).
        max_retries_spent: u32 = 2, 0..=7;
        /// A job runs alone once this many of its shared scans have come to nothing. A guess.
        max_failures_per_job: u32 = 2, 1..=1000;
    }
}
