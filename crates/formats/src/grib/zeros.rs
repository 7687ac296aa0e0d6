//! Telling padding from messages that were overwritten by zeros (journal 770).
//!
//! A message does not count its neighbours, so there are only two signs of a lost one: a run of
//! zeros that the padding of the other messages does not explain, and a hole in the labels beside it.

use std::{collections::BTreeSet, ops::Range};

use gridshift_grid::index::gcd;
use serde::{Deserialize, Serialize};

/// The steps of even labels differ by at most this factor.
const MAX_STEP_RATIO: f64 = 1.4;
/// A lost message may be this many times shorter than the shortest that is left.
const MAX_LENGTH_RATIO: u64 = 4;
/// Messages that all start at multiples of this are padded one by one, and not as a whole file.
const MIN_BLOCK_BYTES: u64 = 64;
/// The blocks of tar and of IBM's tapes. Other writers fill a power of two.
const ODD_BLOCK_BYTES: [u64; 2] = [10_240, 32_760];

/// A run of zeros that is longer than the padding of its file's other messages.
#[derive(Serialize, Deserialize)]
pub(super) struct ZeroRun {
    pub start: u64,
    /// The most messages that the run could have held. At least one.
    room: u64,
    /// Whether messages of the file, with their padding, would fill the run exactly.
    fits_messages: bool,
    ends_the_file: bool,
}

/// The runs of zeros among the `messages` of a file that may be more than padding.
pub(super) fn long_runs(messages: &[Range<u64>], file_bytes: u64) -> Vec<ZeroRun> {
    let next_starts = || messages.iter().map(|message| message.start).chain([file_bytes]);
    let gaps = messages.iter().zip(next_starts().skip(1)).map(|(message, next)| next - message.end);
    // The last message need not be padded, but it takes two gaps to show a rule without it.
    let compared = if messages.len() > 2 { messages.len() - 1 } else { messages.len() };
    let (least_gap, block) = match messages {
        [] | [_] => (0, 1),
        _ => {
            (gaps.take(compared).min().unwrap_or(0), next_starts().take(compared + 1).fold(0, gcd))
        }
    };
    let padded =
        |message: &Range<u64>| (message.end - message.start + least_gap).next_multiple_of(block);
    let lengths: BTreeSet<_> = messages.iter().map(padded).collect();
    let shortest = messages.iter().map(|message| message.end - message.start).min().unwrap_or(1);
    // Among many lengths, one may equal that of the padding by chance.
    let lengths_recur = lengths.len() <= messages.len().div_ceil(2);

    let starts = messages.iter().map(|message| message.start + padded(message));
    let runs = [0].into_iter().chain(starts).zip(next_starts()).filter_map(|(start, end)| {
        let len = end.checked_sub(start)?;
        // Files that were each padded to whole blocks may have been concatenated.
        let ends_the_file = end == file_bytes;
        let is_filled = |bytes: u64| len < bytes && end.is_multiple_of(bytes);
        let power_of_two = len.saturating_add(1).checked_next_power_of_two();
        let fills_a_block = (ends_the_file || !block.is_multiple_of(MIN_BLOCK_BYTES))
            && power_of_two.into_iter().chain(ODD_BLOCK_BYTES).any(is_filled);
        let room = len.saturating_mul(MAX_LENGTH_RATIO) / shortest;
        let fits_messages = match lengths.first() {
            Some(&only) if lengths.len() == 1 => len.is_multiple_of(only),
            _ => lengths_recur && lengths.contains(&len),
        };
        (room > 0 && !fills_a_block).then_some(ZeroRun {
            start,
            room,
            fits_messages,
            ends_the_file,
        })
    });
    runs.collect()
}

/// A field of a variable that is the last before a run of zeros, or the first after it.
pub(super) struct Neighbour<'a> {
    /// The field's member, time, step and level.
    pub labels: [Option<f64>; 4],
    pub is_in_the_same_file: bool,
    /// The long runs in the field's file.
    pub runs: &'a [ZeroRun],
}

impl ZeroRun {
    /// Whether the run has taken the place of fields of a variable with these ascending `axes`.
    pub fn hides_fields(&self, axes: &[Vec<f64>; 4], neighbours: &[Neighbour]) -> bool {
        let fits = self.fits_messages && neighbours.iter().any(|field| field.is_in_the_same_file);
        let [before, after] = neighbours else { return fits };
        let steps = |nth: usize| steps_between(&axes[nth], before.labels[nth]?, after.labels[nth]?);
        // Levels are seldom even. With a second axis, a lost one is an absent chunk.
        if axes[..3].iter().all(|axis| axis.len() < 2) {
            return fits || steps(3).is_some_and(|steps| self.fills_a_hole(steps, after));
        }
        match (0..3).filter_map(steps).reduce(f64::max) {
            Some(steps) if steps <= MAX_STEP_RATIO => false,
            Some(steps) => fits || self.fills_a_hole(steps, after),
            None => fits,
        }
    }

    /// Whether the run could have held all that is missing among so many `steps`. If the file
    /// `after` it ends in zeros too, both are what its writer pads files with.
    fn fills_a_hole(&self, steps: f64, after: &Neighbour) -> bool {
        let is_padded = after.runs.last().is_some_and(|last| last.ends_the_file);
        steps > MAX_STEP_RATIO && steps - 1.0 <= self.room as f64 && !is_padded
    }
}

/// The distance between two labels of `axis`, in units of the shortest step nearby. `None` if other
/// labels lie between them, or there is no other step.
fn steps_between(axis: &[f64], one: f64, other: f64) -> Option<f64> {
    let place = |label: f64| axis.partition_point(|&own| own < label);
    let (low, high) = (place(one.min(other)), place(one.max(other)));
    let nearby = &axis[low.saturating_sub(2)..axis.len().min(high + 3)];
    let shortest = nearby.windows(2).map(|pair| pair[1] - pair[0]).fold(f64::INFINITY, f64::min);
    (high - low < 2 && nearby.len() > 2).then(|| (one - other).abs() / shortest)
}
