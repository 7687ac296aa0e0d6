use crate::value::units::*;

section! {
    /// How the coordinator orders jobs and chooses gangs.
    pub struct SchedulerTuning {
        // The queue.
        /// A job begins to move up the queue once others have been served this many times the work
        /// of one of its sub-shuffles. A guess.
        ageing_delay_sub_shuffles: f64 = 16.0, 0.0..=1e6;
        /// How fast an ageing job moves up, in bytes of its remaining work for each byte that
        /// others are served. A guess.
        ageing_rate: f64 = 4.0, 0.0..=1000.0;
        /// Only this many of a user's oldest jobs age, and win ties (journal 065).
        max_ageing_jobs_per_user: usize = 3, 1..=2000;
        /// The share of a sub-shuffle's work that counts as done once it is read. Finishing its
        /// tiles is the rest, so a long job does not pass short ones while it does that. A guess.
        reading_share: f64 = 0.75, 0.0..=1.0;
        /// The work of a sub-shuffle whose input is probably in the local caches, as a share of its
        /// work if it is not (journal 070).
        cached_work_share: f64 = 0.2, 0.0..=1.0;
        /// For how many sub-shuffles' inputs the queue remembers that they are probably cached. A
        /// guess.
        max_recent_inputs: usize = 1000, 0..=100_000;
        /// No gang is sought for a job behind this many that found none, so that a long queue
        /// costs little (journal 014).
        max_blocked_jobs: usize = 8, 1..=2000;

        // Gang width.
        /// An all-to-all among this many nodes is cheap, however small its frames are (journal 020).
        narrow_gang_width: u64 = 16, 1..=1000;
        /// A wider gang is slower however large its frames are, so it is made only for idle nodes
        /// (journal 020).
        wide_gang_width: u64 = 64, 1..=1000;
        /// The widest gang that is made for idle nodes (journal 020).
        max_gang_width: u64 = 300, 1..=1000;
        /// Fetching even an empty chunk takes as long as reading this much. A guess.
        fetch_overhead_bytes: u64 = 16 * KIB, 1..=GIB;
        /// How much input each member of a gang should have. A guess.
        member_input_bytes: u64 = 64 * MIB, KIB..=64 * GIB;
        /// A member with less input than this is of no use. A guess.
        min_member_input_bytes: u64 = 4 * MIB, KIB..=64 * GIB;

        // Placement.
        /// A node takes another sub-shuffle while its load is below this. Just under 2 lets one
        /// finish while the next reads; a third would only hold space. A guess.
        max_node_load: f64 = 1.999, 0.5..=100.0;
        /// A gang starts once this share of its nodes is free. A guess.
        min_gang_share: f64 = 0.75, 0.0..=1.0;
        /// A busy node's space divided by this is kept for short jobs. A guess.
        short_job_space_divisor: u64 = 3, 2..=1024;
        /// A job is short if it has at most this many sub-shuffles left, and none running. A guess.
        short_job_sub_shuffles: u64 = 4, 0..=1_000_000;
        /// In a cluster of this many nodes or more, the coordinator joins no gang (journal 020).
        dedicated_coordinator_nodes: usize = 200, 2..=1_000_000;
        /// The coordinator's whole machine then joins no gang, if it has at most the cluster's
        /// nodes divided by this (journal 020).
        dedicated_machine_divisor: usize = 32, 2..=1_000_000;
        /// At most the cluster's nodes divided by this are in quarantine as stragglers. A guess.
        quarantine_divisor: usize = 4, 2..=1_000_000;
        /// How often a straggler's quarantine may double in length. A guess.
        max_quarantine_doublings: u32 = 4, 0..=10;
        /// How many sub-shuffles are sized at once. Each takes a thread. A guess.
        max_concurrent_sizings: usize = 8, 1..=64;
        /// How long the free nodes are kept for a job whose sizing or cache key is being computed.
        /// Then later jobs may pass it (journal 045).
        max_preparation_wait: Duration = millis(500), secs(0)..=secs(60);

        // The result cache.
        /// How many copies from the cache may run at once, for each node. A guess.
        copies_per_node: usize = 4, 1..=1000;
        /// How many further copies each node may make for jobs that would otherwise wait for the
        /// copies of a job behind them (journal 049).
        extra_copies_per_node: usize = 4, 0..=1000;
        /// The most nodes that one sub-shuffle is copied by. Each gets at least two batches. A guess.
        max_copy_nodes: usize = 64, 1..=1000;
        /// Whether cached results serve the requests that they contain, and not only identical
        /// ones (journal 067).
        serves_contained: bool = true, false..=true;
        /// Whether the sub-shuffles of several jobs are merged into one scan of their input. That
        /// also needs `serves_contained` (journal 068).
        shares_scans: bool = true, false..=true;
        /// The coordinator's memory for the descriptions of cached results. A usual one takes
        /// 3 KiB. A guess.
        description_index_bytes: u64 = 8 * MIB, 0..=GIB;
        /// How many cached results that overlap a sub-shuffle are tried, newest first. A guess.
        max_cover_candidates: usize = 256, 1..=10_000;
        /// A sub-shuffle waits for a running one that will contain it, if that reads at most this
        /// many times as many input chunks. A guess.
        max_awaited_input_factor: u64 = 4, 0..=1_000_000;
        /// The most results that the cache holds, which bounds the memory of its index. A guess.
        max_cached_results: u64 = 10_000, 1..=1_000_000;
        /// One result may take the cache's size divided by this. A guess.
        cached_result_divisor: u64 = 4, 1..=1_000_000;
        /// A result is cached if it is at most its input divided by this, so that writing it twice
        /// costs little (journal 013).
        cached_input_divisor: u64 = 16, 1..=1_000_000;
        /// A result of at most this size is cached however small its input is (journal 013).
        small_result_bytes: u64 = 16 * MIB, 0..=64 * GIB;
        /// For how many sub-shuffles of a running job the cache keys are computed at once. A guess.
        cache_key_lookahead: u64 = 16, 1..=1024;
        /// For how many jobs one thread computes cache keys at once. A guess.
        cache_key_batch_jobs: usize = 64, 1..=2000;
    }
}
