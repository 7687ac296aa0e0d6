//! The number in a block's header, which says what part of its batch the block stands for.
//!
//! A reader that must leave *cuts* a long batch: it sends its partial results so far, and a later reader
//! begins at the next round. For a periodic checkpoint the same reader does. The blocks of a batch that was never cut keep their plain numbers.

use super::Batches;

/// Which block of which reading of a batch this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BlockLabel {
    pub batch: u32,
    /// The round that the block was written after. For a cut, the first round that was not read.
    pub round: u32,
    /// The round at which the reading began.
    pub first_round: u32,
    pub is_cut: bool,
}

impl Batches {
    /// One more than the highest plain number of a block, at least.
    fn slots(&self) -> u64 {
        u64::from(self.count()) * u64::from(self.max_rounds)
    }

    /// Whether batches are long, and all their labels have a number.
    pub fn can_be_cut(&self) -> bool {
        self.max_rounds > 1 && self.slots() * (2 * u64::from(self.max_rounds)) < u32::MAX.into()
    }

    pub fn number_in_header(&self, label: BlockLabel) -> u32 {
        match 2 * label.first_round + u32::from(label.is_cut) {
            0 => self.block_of(label.batch, label.round),
            reading => reading * self.slots() as u32 + label.batch * self.max_rounds + label.round,
        }
    }

    /// The inverse of [`Self::number_in_header`].
    pub fn label(&self, number: u32) -> BlockLabel {
        let slots = self.slots().clamp(1, u32::MAX.into()) as u32;
        let (reading, slot) = (number / slots, number % slots);
        let rounds = if reading == 0 { self.blocks_of(0).end } else { self.max_rounds };
        BlockLabel {
            batch: slot / rounds,
            round: slot % rounds,
            first_round: reading / 2,
            is_cut: reading % 2 == 1,
        }
    }

    /// Every [`Self::number_in_exchange`] is below this.
    pub fn exchange_numbers(&self) -> u64 {
        2 * self.slots()
    }

    /// The number by which an exchange counts the block. No two blocks that a tile takes have the same.
    pub fn number_in_exchange(&self, label: BlockLabel) -> u32 {
        if label.is_cut {
            self.slots() as u32 + label.batch * self.max_rounds + label.round
        } else {
            self.block_of(label.batch, label.round)
        }
    }
}
