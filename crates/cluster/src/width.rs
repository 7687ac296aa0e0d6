//! How wide a gang should be.
//!
//! A batch is cut into one frame for each owner, and a network charges for each frame. So narrow
//! gangs side by side beat a wide one, and a gang is widened only for cores that would be idle.
//!
//! ```text
//!   ▲      ┌────┬────┬──┐
//!   cores  ├────┼────┤  │    three abreast; the last sub-shuffle has all the cores
//!   │      ├────┼────┤  │
//!   │      └────┴────┴──┘ time ►
//! ```

use gridshift_runtime::Capacity;
use gridshift_shuffle::{Sizing, Task};

const MIB: u64 = 1 << 20;

/// An all-to-all among this many is cheap, however small its frames are.
pub(crate) const NARROW: u64 = 16;
/// Beyond this width it slows down, however large they are.
const WIDE: u64 = 64;
const WIDEST: u64 = 300;

/// Fetching even an empty chunk takes as long as this many bytes.
const FETCH_BYTES: u64 = 16 << 10;
/// A member should have this much input, and is of no use with less than a portion.
const USUAL_SHARE_BYTES: u64 = 64 * MIB;
const PORTION_BYTES: u64 = 4 * MIB;

/// The nodes that a sub-shuffle can count on, and how many others of its job want them too.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Prospects {
    /// How many nodes have cores to run on at one time.
    pub seats: u64,
    /// The usual node.
    pub node: Capacity,
    pub sub_shuffles: u64,
    pub uncommitted: u64,
}

impl Prospects {
    /// For a sub-shuffle about which nothing more is known.
    pub fn alone(node: Capacity) -> Self {
        Self { seats: 1, node, sub_shuffles: 1, uncommitted: 1 }
    }

    /// How many nodes `task` should have. That may be more than there are: nodes that join later
    /// are then added.
    pub fn gang_width(self, task: &Task) -> u32 {
        let sub_shuffle = &task.sub_shuffle;
        let (inputs, shards) = (u64::from(sub_shuffle.inputs()), u64::from(sub_shuffle.shards()));
        let chunk_bytes = sub_shuffle.largest_input_elements() * task.encoding.dtype.bytes() as u64;
        let bytes = inputs * (chunk_bytes + FETCH_BYTES);
        let portions = bytes.div_ceil(PORTION_BYTES);
        // Each further member takes work from the others, but costs every one of them messages.
        let useful = portions.min(portions.isqrt().max(WIDE)).min(inputs.max(shards));
        // With fewer than two shards each, some owners have twice the work of others.
        let bearable = Sizing::most_owners(inputs, chunk_bytes, self.node).min(shards / 2);
        let usual = bearable.clamp(NARROW, WIDE).min(bytes.div_ceil(USUAL_SHARE_BYTES)).max(1);

        let lanes = self.seats.div_ceil(usual).max(1);
        let left = self.sub_shuffles.saturating_sub(sub_shuffle.index / lanes * lanes);
        let share = self.seats.div_ceil(lanes.min(left).min(self.uncommitted).max(1));
        let width = if self.seats <= usual.max(NARROW) { share.max(usual) } else { share };
        width.min(useful).clamp(1, WIDEST) as u32
    }
}
