use crate::value::units::*;

section! {
    /// How a leader runs its gang: stragglers, unreachable members and poison inputs.
    pub struct GangTuning {
        /// A leader with this many members for each of its cores is kept busy by their reports, and
        /// is assigned shards last (journal 020).
        busy_leader_members_per_core: u32 = 24, 1..=10_000;
        /// A leader that cannot reach most of its gang resigns, unless the attempt has had this
        /// many leaders before it. Then the gang is more likely at fault. A guess.
        max_leader_resignations: u32 = 2, 0..=10;
        /// An owner is a suspected straggler if a node's readers are blocked on it for this share
        /// of the time. Without it they would be up to four times as fast (journal 022).
        straggler_blocked_share: f64 = 0.75, 0.0..=1.0;
        /// A straggler is cleared only below this share, for hysteresis. Readers must also wait for
        /// nobody but suspects for this share of the time (journal 033).
        straggler_cleared_share: f64 = 0.5, 0.0..=1.0;
        /// A window of straggler detection is at least this many times as long as the median owner
        /// takes to acknowledge a frame (journal 068).
        straggler_window_latencies: u32 = 2, 0..=100;
        /// Idle time is divided by this in straggler detection, so that a pause between
        /// sub-shuffles clears nobody, but a long rest does. A guess.
        straggler_idle_divisor: u32 = 32, 1..=10_000;
        /// A straggler must be reported for the age of its pass divided by this before its shards
        /// move, because it may only be spilling (journal 022).
        straggler_patience_divisor: u32 = 4, 1..=1000;
        /// A straggler's shards move only until this share of the sub-shuffle is done, because
        /// their inputs must be read again (journal 033).
        max_reassigned_progress_share: f64 = 0.75, 0.0..=1.0;
        /// A leader excludes at most its gang's size divided by this as stragglers. Beyond that, the
        /// detector is more likely wrong. A guess.
        max_stragglers_divisor: usize = 4, 1..=1000;
        /// The last owners lose their shards once they have taken this many times as long as half
        /// of the owners did. Healthy owners differ by up to two (journal 033).
        late_owner_factor: u32 = 3, 2..=1000;
        /// Other readers repeat a read that has taken this many times as long as usual, once no
        /// other reads are left: speculative execution. A guess.
        late_read_factor: u32 = 5, 1..=1000;
        /// A member's throughput is estimated only from a pass with this many batches for each
        /// core. With fewer, who read how much is mostly chance (journal 039). A guess.
        min_estimate_batches_per_core: u64 = 6, 0..=1_000_000;
        /// An estimate also needs this many batches for each member, because the first ones are
        /// assigned regardless of speed (journal 039). A guess.
        min_estimate_batches_per_member: u64 = 2, 0..=1_000_000;
        /// The lowest throughput that a node is credited with, in percent of its gang's mean. At 100,
        /// shards are assigned by cores alone. A guess.
        min_throughput_percent: u8 = 33, 1..=100;
        /// How long a node's throughput estimate is used. A guess.
        estimate_lifetime: Duration = secs(600), secs(0)..=secs(86_400);
        /// A batch that this many readers crashed with is taken to hold a poison input
        /// (journal 034).
        poison_crashes: u32 = 6, 2..=100;
        /// Readers write crash markers once a sub-shuffle has spent this much of its retry budget,
        /// or one batch has seen this many crashes. Each costs two requests (journal 034).
        min_failures_for_markers: u32 = 2, 0..=100;
        /// A copy from the cache is given to its nodes in batches of at most this many files. A node
        /// works on two batches at once, as memory allows. A guess.
        copy_batch_files: usize = 64, 1..=10_000;
        /// Such a batch has at most this size before compression, unless one shard is larger. A
        /// guess.
        copy_batch_bytes: u64 = 32 * MIB, 1..=GIB;
        /// Shards that are derived from other cached results are made in groups of this decoded
        /// size, which read each cached file once. A guess.
        derive_group_bytes: u64 = 8 * MIB, 1..=GIB;
        /// The groups of one batch take at most the memory pool's size divided by this, unless one
        /// shard needs more. A guess.
        derive_memory_divisor: u64 = 8, 1..=1024;
        /// A cached file up to this size is checksummed on the async thread, since the compute
        /// threads may all be busy. A guess.
        max_inline_checksum_bytes: u64 = 256 * KIB, 0..=16 * MIB;
        /// How many inputs' versions a leader looks up at once without a reservation. Each takes
        /// about 250 bytes. A guess.
        unreserved_version_lookups: u32 = 1024, 1..=16_384;
        /// How many it looks up at once if the store lists them in bulk and memory is free. A guess.
        max_version_lookups: u32 = 16_384, 1..=1_000_000;
        /// Such a listing takes at most the memory pool's size divided by this. A guess.
        listing_memory_divisor: u64 = 4, 2..=1024;
        /// How long a member must wait for something before the job's status shows it. A guess.
        min_shown_wait: Duration = millis(100), secs(0)..=secs(60);
        /// How long a leader or a coordinator keeps a long poll open. A guess.
        long_poll_duration: Duration = secs(30), secs(1)..=secs(600);
        /// The longest pause before a failed long poll is opened again. A guess.
        max_long_poll_backoff: Duration = millis(200), millis(1)..=secs(60);
    }
}
