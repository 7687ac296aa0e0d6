//! All that the shuffle knows about an exchange when it sizes batches, frames and reservations.

use std::ops::Range;

/// The sizes of what an exchange sends, keeps and allocates for one tile. All are upper bounds,
/// unless their names say `expected`. At least one of `values` and `partial` is given.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TileCosts {
    /// The size of the block that each round of input chunks yields. `None` if senders write only
    /// their partial results.
    pub values: Option<LinearBytes>,
    /// The partial result that a sender keeps from round to round, if it keeps one.
    pub partial: Option<PartialCosts>,
    /// The feedback that owners can give, if there is any.
    pub feedback: Option<FeedbackCosts>,
    /// The size of the one block that all of the tile's blocks can be compacted into, if they can.
    pub compacted_bytes: Option<u64>,
    /// From the least memory that a receiver needs to the most that it can use, if all blocks are
    /// in memory.
    pub resident_work_bytes: Range<u64>,
    /// From the least memory that a receiver needs to the most that it can use, if blocks are
    /// streamed to it.
    pub streamed_work_bytes: Range<u64>,
    /// Whether a receiver looks at each block only once, and so gains nothing from having all of
    /// them in memory.
    pub is_single_pass: bool,
}

impl TileCosts {
    /// A closer bound than [`Self::compacted_bytes`], for a tile of so many `elements` whose blocks
    /// have numbers below `numbers`.
    pub fn compacted_bytes_below(&self, elements: u64, numbers: u64) -> Option<u64> {
        let bytes = self.compacted_bytes?;
        let Some(partial) = self.partial.filter(|_| self.values.is_none()) else {
            return Some(bytes);
        };
        let word_bytes =
            bytes.div_ceil(elements.clamp(1, crate::block::MAX_COMPACTED_NUMBER_WORDS));
        Some(bytes.min(partial.block_bytes + numbers.div_ceil(64) * word_bytes))
    }

    /// The costs at the owner of `parts` that are worked on one after another, and whose blocks share
    /// a table of `table_bytes`. What their senders cost is left out.
    pub(crate) fn at_owner(parts: &[Self], table_bytes: u64) -> Self {
        let largest = |work: fn(&Self) -> &Range<u64>| {
            parts.iter().map(work).fold(0..0, |a, b| a.start.max(b.start)..a.end.max(b.end))
        };
        let compacted: Option<u64> = parts.iter().map(|costs| costs.compacted_bytes).sum();
        Self {
            compacted_bytes: compacted.map(|bytes| bytes + table_bytes),
            resident_work_bytes: largest(|costs| &costs.resident_work_bytes),
            streamed_work_bytes: largest(|costs| &costs.streamed_work_bytes),
            ..Self::default()
        }
    }
}

/// A size that grows linearly with the pieces and the elements that go into a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinearBytes {
    /// The bytes that even an empty block takes.
    pub fixed_bytes: u64,
    /// The bytes for each input chunk that overlaps the tile.
    pub per_piece_bytes: u64,
    /// The bytes for every 64 elements. The unit is so large that a bitmap's one bit for each
    /// element is a whole number.
    pub per_64_elements_bytes: u64,
}

impl LinearBytes {
    /// A size that does not depend on the inputs.
    pub fn fixed(bytes: u64) -> Self {
        Self { fixed_bytes: bytes, ..Self::default() }
    }

    /// The size for so many `elements`, in so many `pieces`.
    pub fn bytes(self, elements: u64, pieces: u64) -> u64 {
        let element_bytes = u128::from(elements) * u128::from(self.per_64_elements_bytes) / 64;
        self.fixed_bytes + pieces * self.per_piece_bytes + element_bytes as u64
    }

    /// This size with `bytes` added.
    #[must_use]
    pub fn plus(self, bytes: u64) -> Self {
        Self { fixed_bytes: self.fixed_bytes + bytes, ..self }
    }
}

impl std::ops::Add for LinearBytes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            fixed_bytes: self.fixed_bytes + other.fixed_bytes,
            per_piece_bytes: self.per_piece_bytes + other.per_piece_bytes,
            per_64_elements_bytes: self.per_64_elements_bytes + other.per_64_elements_bytes,
        }
    }
}

/// The sizes of a sender's partial result for one tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartialCosts {
    /// The memory that the sender holds until its batch ends.
    pub memory_bytes: u64,
    /// The further memory that the sender needs during a call. A batch makes one call at a time.
    pub work_bytes: u64,
    /// What the partial result adds to the sender's last block, or if it may flush, to any block.
    pub block_bytes: u64,
    /// A guess at what the partial result usually adds, if it has values for all cells.
    pub expected_block_bytes: u64,
    /// Whether `memory_bytes` may be too little, so that the sender must write a block each round.
    pub may_flush: bool,
}

impl PartialCosts {
    /// The memory that a batch needs for the partial results of so many `tiles`.
    pub fn reader_bytes(self, tiles: u64) -> u64 {
        self.memory_bytes.saturating_mul(tiles).saturating_add(self.work_bytes)
    }
}

impl std::ops::Add for PartialCosts {
    type Output = Self;

    /// The costs of two senders that are called in turn, and write parts of one block.
    fn add(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes + other.memory_bytes,
            work_bytes: self.work_bytes.max(other.work_bytes),
            block_bytes: self.block_bytes + other.block_bytes,
            expected_block_bytes: self.expected_block_bytes + other.expected_block_bytes,
            may_flush: self.may_flush || other.may_flush,
        }
    }
}

/// The sizes of one tile's feedback. An exchange with feedback gets its inputs in a random order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FeedbackCosts {
    /// The length of [`Feedback::state`](crate::Feedback::state).
    pub state_bytes: u64,
    /// The length of [`Feedback::message`](crate::Feedback::message).
    pub message_bytes: u64,
    /// The scratch space that a sender needs to use a message.
    pub scratch: LinearBytes,
    /// A guess at the share of the input's bytes that is still sent.
    pub expected_share_sent: f64,
    /// What a pruned block takes however many draws the tile has.
    pub min_pruned_bytes: f64,
    /// What the uncertainty of a sample adds to a pruned block, times the square root of the draws.
    pub margin_bytes: f64,
}

impl FeedbackCosts {
    /// A guess at the longest pruned block of a tile that has so many `draws`. Many equal values can
    /// make it longer.
    pub fn expected_pruned_bytes(&self, draws: u64) -> u64 {
        (self.min_pruned_bytes + self.margin_bytes / (draws.max(1) as f64).sqrt()) as u64
    }
}
