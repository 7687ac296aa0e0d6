use crate::value::units::*;

section! {
    /// The shuffle's data path: batches, frames, send buffers and spill.
    pub struct ShuffleTuning {
        /// A frame is sent once it is this long, and a batch should have this much input for each
        /// owner (journal 022).
        frame_target_bytes: u64 = MIB, 64 * KIB..=64 * MIB;
        /// The input that a batch should have for each owner in a wide gang, and the target length
        /// of its frames if there is no feedback (journal 028).
        wide_frame_target_bytes: u64 = 3 * MIB, 64 * KIB..=64 * MIB;
        /// A gang with more members than this is wide: its messages cost enough to enlarge batches
        /// and frames on their account (journal 028).
        max_narrow_gang: u64 = 8, 1..=10_000;
        /// The target length of a frame is at most a node's memory divided by this. A guess.
        frame_memory_divisor: u64 = 128, 8..=4096;
        /// The least target length of a frame, however small the memory. A guess.
        min_frame_target_bytes: u64 = 64 * KIB, 4 * KIB..=64 * KIB;
        /// Blocks are compressed only if a frame is at most a node's memory divided by this, since
        /// each reader needs a second one for it (journal 028).
        compression_memory_divisor: u64 = 32, 4..=4096;
        /// The least input that a batch should have for each owner. A message costs as much as
        /// 100 KB of payload, and feedback shrinks this much to three times that (journal 030).
        min_input_per_owner_bytes: u64 = 5 * MIB / 4, 64 * KIB..=64 * MIB;
        /// The size that batches aim for in the narrowest gang. Smaller ones are slower, and larger
        /// ones no faster (journal 019).
        narrow_batch_bytes: u64 = 8 * MIB, 256 * KIB..=512 * MIB;
        /// The size that batches aim for in the widest gang. A guess.
        widest_batch_bytes: u64 = 512 * MIB, 512 * MIB..=64 * GIB;
        /// The size of the first and the last batches, which are kept small (journal 022).
        ramp_batch_bytes: u64 = MIB, 1..=GIB;
        /// A batch may be this large however small the memory. A guess.
        min_batch_bytes: u64 = 256 * KIB, 1..=8 * MIB;
        /// The most input chunks in memory for one batch. A guess.
        max_batch_inputs: u64 = 1024, 1..=65_536;
        /// A batch takes at most a node's memory divided by this, and by its CPU permits up to
        /// `max_batches_sharing_memory`. A guess.
        batch_memory_divisor: u64 = 8, 2..=1024;
        /// More CPU permits than this do not shrink a node's batches further. A guess.
        max_batches_sharing_memory: u64 = 4, 1..=1024;
        /// In a wide gang, a node's batches may take its memory divided by this (journal 030).
        wide_batch_memory_divisor: u64 = 4, 2..=1024;
        /// There are at least this many batches for each CPU permit, so that all readers end
        /// together. Readers with partial results get at most this many. A guess.
        batches_per_permit: u64 = 4, 1..=1024;
        /// Feedback is used only if each reader reads this many of a tile's inputs, since it costs
        /// as much as one or two of them. A guess.
        min_inputs_for_feedback: u64 = 12, 1..=10_000;
        /// A reader tries a tile's feedback on this many pieces before it judges the saving. One
        /// hot hour may pass whole, but so many in a row do not by chance (journal 019).
        feedback_trial_pieces: u64 = 24, 1..=100_000;
        /// A reader stops using feedback that saves less than the input's bytes divided by this
        /// (journal 019).
        feedback_saving_divisor: u64 = 6, 1..=1000;
        /// Once feedback has failed for this many shards, no new ownership of the attempt uses any.
        /// One failure may be chance (journal 064).
        max_feedback_failures: usize = 2, 1..=1_000_000;
        /// Feedback is not renewed once more than this share of a tile has arrived: that would take
        /// nearly as long as finishing it, and save little (journal 038).
        max_share_for_new_feedback: f64 = 0.5, 0.0..=1.0;
        /// Readers keep partial results only if those of all tiles take at most a node's memory
        /// divided by this (journal 049).
        partial_memory_divisor: u64 = 3, 2..=1024;
        /// Readers keep partial results only if one tile's block takes at most a node's memory
        /// divided by this. A guess.
        partial_block_divisor: u64 = 24, 8..=4096;
        /// Readers keep partial results only if sending them takes at most this share of the
        /// input's bytes. A guess.
        max_partial_share_sent: f64 = 0.5, 0.0..=10.0;
        /// A send buffer is flushed once its frames have this share of their target length on
        /// average (journal 038).
        flush_at_share_of_target: f64 = 0.5, 0.0..=1.0;
        /// A send buffer holds frames for at most this share of the time since its first batch
        /// began, so that the first samples and their feedback are not delayed (journal 063).
        linger_share: f64 = 0.25, 0.0..=10.0;
        /// A tile is compacted when its blocks take this many times the compacted size, so that a
        /// compaction frees twice what it keeps (journal 063).
        compaction_multiple: u64 = 3, 2..=100;
        /// The multiple at which a tile is compacted where room is so short that it saves a pass over the inputs
        /// (journal 024).
        eager_compaction_multiple: u64 = 2, 2..=100;
        /// Tiles are compacted only if they then need less than this share of the room. A guess.
        max_compacted_share: f64 = 0.75, 0.0..=1.0;
        /// Unless compaction is eager, it may take at most a node's memory divided by this
        /// (journal 024).
        compaction_memory_divisor: u64 = 2, 1..=1024;
        /// The memory that is set aside for loading a whole tile is at most a node's memory divided
        /// by this. Larger tiles are streamed, unless more can be borrowed. A guess.
        finishing_memory_divisor: u64 = 4, 2..=1024;
        /// An owner buffers a tile's blocks in runs of about the tile's size divided by this.
        /// A guess.
        runs_per_tile: u64 = 8, 1..=4096;
        /// The last, partly filled runs of all tiles take at most a node's memory divided by this.
        /// A guess.
        run_memory_divisor: u64 = 2, 1..=1024;
        /// The longest run in which an owner buffers blocks: one huge page. A guess.
        max_run_bytes: u64 = 2 * MIB, 4 * KIB..=GIB;
        /// A rechunk streams result chunks of this size or more. A stream takes about 10 MiB, so a
        /// smaller chunk saves little by it (journal 056).
        min_streamed_chunk_bytes: u64 = 16 * MIB, MIB..=1024 * GIB;
        /// The shortest band of a streamed chunk, rounded up to a power of two (journal 055).
        min_band_bytes: u64 = MIB, 128 * KIB..=GIB;
        /// A band is this many times as long as the range of the chunk that a block, or a spilled
        /// run, touches. About one in this many is then unpacked twice (journal 055).
        ranges_per_band: u64 = 4, 1..=1024;
        /// The parts of one streamed file that are being filled or written at once (journal 055).
        max_parts_in_flight: u64 = 3, 1..=64;
        /// An owner streams at most this many tiles at once for each of its CPU permits, so that
        /// some compute while others wait for the store. A guess.
        streams_per_permit: u32 = 2, 1..=64;
        /// A scratch disk is taken out of use when an owner has lost spill more often than this.
        /// A guess.
        max_spill_losses: u32 = 2, 0..=1000;
        /// How long a job with higher priority must have lacked memory before a batch that has just
        /// begun gives up its own. By then owners have spilled, which is cheaper (journal 049).
        min_preemption_wait: Duration = millis(250), millis(1)..=secs(600);
        /// A link that has not been used for this long is closed. A guess.
        idle_link_lifetime: Duration = secs(20), secs(1)..=secs(3600);
    }
}
