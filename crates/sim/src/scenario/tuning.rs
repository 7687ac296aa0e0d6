//! Random settings. No setting may change a result, or break any other promise.

use gridshift_tuning::Tuning;
use rand::Rng;

use super::{KIB, MIB, random::pick};

/// Draws each setting by itself: its default, or a value that makes the simulation's small jobs take
/// the paths of much larger or much smaller ones.
pub(super) fn draw(rng: &mut impl Rng) -> Tuning {
    let usual = Tuning::default();
    Tuning {
        member_input_bytes: pick(rng, [usual.member_input_bytes, 64 * KIB, 1024 * MIB]),
        narrow_gang_width: pick(rng, [usual.narrow_gang_width, 1, 3]),
        wide_gang_width: pick(rng, [usual.wide_gang_width, 2, 5]),
        narrow_batch_bytes: pick(rng, [usual.narrow_batch_bytes, 256 * KIB, 64 * MIB]),
        max_batch_inputs: pick(rng, [usual.max_batch_inputs, 1, 5, 100, 4096]),
        frame_target_bytes: pick(rng, [usual.frame_target_bytes, 64 * KIB, 8 * MIB]),
        min_inputs_for_feedback: pick(rng, [usual.min_inputs_for_feedback, 1, 1000]),
        min_streamed_chunk_bytes: pick(rng, [usual.min_streamed_chunk_bytes, MIB]),
        small_result_bytes: pick(rng, [usual.small_result_bytes, 0]),
        ..usual
    }
}
