use crate::value::units::*;

section! {
    /// The cache of input chunks on the nodes' disks. `--local-cache 0` turns it off.
    pub struct LocalCacheTuning {
        /// Whether a batch is assigned to the node that holds its chunks, if that is in the gang.
        /// Otherwise most chunks are read from other nodes (journal 069).
        prefers_holders: bool = true, false..=true;
        /// A node's memory divided by this is the most that its cache's index takes, at 320 bytes
        /// a chunk. A guess.
        index_memory_divisor: u64 = 32, 8..=4096;
        /// A node's memory divided by this is for its cache's disk buffers, up to 16 MiB. A guess.
        buffer_memory_divisor: u64 = 64, 8..=4096;
        /// The memory pool divided by this may be borrowed for chunks on the way to a cache. A
        /// guess.
        write_behind_memory_divisor: u64 = 8, 2..=4096;
        /// The chunks' popularity is halved whenever short jobs have read this many times what a
        /// cache holds. TinyLFU has 10 (journal 069).
        ageing_capacities: u64 = 10, 1..=1000;
        /// A cache that moves fewer bytes than this in a second, in one call, is skipped. A guess.
        min_bytes_per_second: u64 = 8 * MIB, KIB..=GIB;
        /// How many gets a node has under way at once, and how many puts. A guess.
        max_calls: usize = 16, 1..=1024;
        /// How many idle links to caches a node keeps. A guess.
        max_idle_links: usize = 96, 0..=4096;
    }
}
