section! {
    /// Quantiles: when bounds pay, and how selection uses memory.
    pub struct QuantileTuning {
        /// Quantiles whose levels differ by at most this share their bounds. Bounds of their own
        /// cost about as much as sending the values in between (journal 064).
        max_shared_gap: f64 = 0.12, 0.0..=1.0;
        /// An upper bound costs every block a second bitmap, so it is used only if at least this
        /// share of the values lies above the quantile (journal 038).
        min_share_above_upper_bound: f64 = 0.075, 0.0..=1.0;
        /// Bounds are not used if they would still send more than this share of the bytes
        /// (journal 004).
        max_worthwhile_share: f64 = 0.7, 0.0..=1.0;
        /// The cost of sending lower or upper bounds to all readers once, as a share of the
        /// tile's bytes (journal 038).
        message_cost: f64 = 0.004, 0.0..=1.0;
        /// The cost of selecting bounds from a sample, as a share of the sample's bytes
        /// (journal 038).
        sample_cost: f64 = 0.05, 0.0..=10.0;
        /// The cost of selecting bounds from a sample if all nodes share a machine (journal 063).
        local_sample_cost: f64 = 0.25, 0.0..=10.0;
        /// The share of the input's bytes that plans and sizing expect to be sent for each pair of
        /// bounds (journal 004).
        expected_share_sent: f64 = 0.3, 0.01..=1.0;
        /// The cells that are transposed at a time. More push the columns out of the cache, and
        /// fewer read too little of each row (journal 004).
        slab_cells: usize = 192, 16..=65_536;
        /// Short columns are transposed in greater numbers, up to this much memory. A guess.
        slab_bytes: usize = 1 << 20, 0..=1 << 30;
        /// The least memory that an owner works on a tile in, unless the tile needs less. With less
        /// it would take a pass over the blocks for every few cells. A guess.
        min_work_bytes: usize = 2 << 20, 1 << 20..=1 << 30;
        /// A pass of radix selection is taken to cost as much as this many passes that fill columns
        /// from spill. A guess.
        radix_pass_cost: usize = 3, 1..=1000;
    }
}
