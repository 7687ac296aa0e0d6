#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// Partial aggregates.
    pub struct ReduceTuning {
        /// Readers that aggregate take batches long enough to send this many times less than they
        /// read, as long as every reader still gets one (journal 054).
        gain: u64 = 32, 1..=10_000;
        /// Readers that aggregate read at least this many input chunks at once, if memory is ample,
        /// so that one pass over their accumulators serves them all (journal 054).
        round_inputs: u64 = 4, 1..=64;
    }
}
