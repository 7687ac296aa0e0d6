use crate::value::units::*;

section! {
    /// A node's memory and scratch budgets, its buffer pool and its subprocesses.
    pub struct MemoryTuning {
        /// The fixed part of the headroom: the memory that is not handed out in reservations,
        /// because sockets, stacks and libraries use it untracked (journal 021).
        base_headroom_bytes: u64 = 24 * MIB, 12 * MIB..=GIB;
        /// The headroom also grows by the memory budget divided by this (journal 021).
        headroom_divisor: u64 = 10, 2..=1000;
        /// The most headroom that a node keeps, however large its budget. A guess.
        max_headroom_bytes: u64 = 512 * MIB, 12 * MIB..=64 * GIB;
        /// Long-lived reservations leave the pool's size divided by this free if they can, so that
        /// a short job can start beside them (journal 049).
        short_job_divisor: u64 = 16, 2..=1024;
        /// The most memory that is left free for a short job (journal 049).
        max_short_job_bytes: u64 = 128 * MIB, 0..=64 * GIB;
        /// Optional buffers leave the pool's size divided by this free, so that reading and
        /// finishing stay parallel. A guess.
        free_after_optional_divisor: u64 = 10, 2..=1024;
        /// Optional buffers leave at least this much free, or a quarter of a small pool. A guess.
        min_free_after_optional_bytes: u64 = 64 * MIB, 0..=64 * GIB;
        /// The fixed part of a node's send window: the frames that it may have sent and not had
        /// acknowledged. A longer window gained nothing (journal 039).
        base_send_window_frames: usize = 32, 1..=100_000;
        /// The send window grows by this many frames for each thread. A guess.
        send_window_frames_per_thread: usize = 2, 0..=1000;
        /// How often a waiting reservation checks whether it is first. Priorities change without
        /// notice. A guess.
        queue_poll_interval: Duration = millis(20), millis(1)..=secs(10);
        /// How long a batch that has given its memory back waits for a job ahead of it to start. If
        /// that job still lacks memory, the batch goes on (journal 068).
        max_yield_time: Duration = secs(5), millis(1)..=secs(3600);
        /// How often a member checks for memory pressure, under which it spills. A guess.
        pressure_poll_interval: Duration = millis(50), millis(1)..=secs(10);
        /// How often the resident set size (RSS) is sampled while it is over half of the budget.
        /// A guess.
        fast_rss_interval: Duration = millis(50), millis(1)..=secs(10);
        /// How often the resident set size is sampled otherwise. A guess.
        slow_rss_interval: Duration = millis(500), millis(1)..=secs(10);
        /// A large pooled buffer is reused for a size that differs by up to that size divided by
        /// this, so that a leap year's chunks fit the buffers of the year before (journal 019).
        buffer_resize_divisor: u64 = 16, 2..=1024;
        /// How long the buffer pool keeps a free buffer. A guess.
        idle_buffer_lifetime: Duration = secs(60), secs(0)..=secs(3600);
        /// How far freed small buffers may take the heap over budget before `malloc_trim` is
        /// called. A guess.
        max_heap_fragmentation_bytes: u64 = 2 * MIB, 0..=GIB;
        /// How often idle buffers, links and timelines are released. A guess.
        trim_interval: Duration = secs(5), millis(10)..=secs(600);
        /// The memory limit of a subprocess at its first try, which doubles whenever it runs out.
        /// Planning 45 hourly years takes up to 13.6 MiB (journal 032).
        initial_subprocess_bytes: u64 = 16 * MIB, 16 * MIB..=256 * MIB;
        /// How long a subprocess waits for the headroom before it reserves from the pool, which
        /// makes owners spill. A guess.
        subprocess_headroom_wait: Duration = secs(1), secs(0)..=secs(60);
        /// How long a subprocess waits for more than its initial memory. Running attempts may hold
        /// theirs for hours, and a leader's attempt waits for the subprocess. A guess.
        subprocess_memory_wait: Duration = secs(10), millis(1)..=secs(600);
        /// A node sweeps its scratch disk for dead nodes' folders after about one second for each
        /// node on that disk, and at least this long. A guess.
        min_scratch_sweep_interval: Duration = secs(4), secs(1)..=secs(300);
        /// The longest time between two such sweeps. A guess.
        max_scratch_sweep_interval: Duration = secs(300), secs(300)..=secs(86_400);
        /// How long a scratch disk that has failed is left unused. A guess.
        scratch_quarantine: Duration = secs(60), secs(1)..=secs(3600);
    }
}
