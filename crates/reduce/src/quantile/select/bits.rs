//! Reading the bitmaps of filtered blocks, from any bit offset.

use crate::{block::ElementSpan, layout::cells::Direction, values::key::unaligned};

/// For each cell, the number of its bits that are set (or clear) in a series of bitmaps.
pub(super) struct BitCounts {
    /// 32-bit counts fill a vector better. They are added to `totals` before they can overflow.
    recent: Vec<u32>,
    recent_rows: u32,
    totals: Vec<u64>,
}

impl BitCounts {
    pub const CELL_BYTES: usize = size_of::<u32>() + size_of::<u64>();
    const STEP: usize = 32;

    pub fn new(cells: usize) -> Self {
        BitCounts { recent: vec![0; cells + Self::STEP], recent_rows: 0, totals: vec![0; cells] }
    }

    /// Counts the bits of `span` that equal `wanted`.
    #[inline(always)]
    pub fn add(&mut self, bitmap: &[u8], wanted: bool, span: ElementSpan) {
        let ElementSpan { start, len, cell, direction, .. } = span;
        for done in (0..len).step_by(Self::STEP) {
            let len = Self::STEP.min(len - done);
            let flip = if wanted { 0 } else { (1 << len) - 1 };
            let bits = (bits_at(bitmap, start + done, len) ^ flip) as u32;
            match direction {
                Direction::Along => self.totals[cell] += u64::from(bits.count_ones()),
                Direction::Across => {
                    let counts = &mut self.recent[cell + done..][..Self::STEP];
                    for (bit, count) in counts.iter_mut().enumerate() {
                        *count += bits >> bit & 1;
                    }
                }
            }
        }
        self.recent_rows += 1;
        if self.recent_rows == u32::from(u16::MAX) {
            self.flush();
        }
    }

    /// Adds a `count` that was made elsewhere.
    pub fn add_count(&mut self, cell: usize, count: u64) {
        self.totals[cell] = super::add_untrusted(self.totals[cell], count);
    }

    pub fn finish(mut self) -> Vec<u64> {
        self.flush();
        self.totals
    }

    fn flush(&mut self) {
        for (totals, recent) in self.totals.iter_mut().zip(&mut self.recent) {
            *totals += u64::from(std::mem::take(recent));
        }
        self.recent_rows = 0;
    }
}

/// Returns `len` bits of `bitmap`, at most 56, starting at bit `start`.
#[inline(always)]
pub(super) fn bits_at(bitmap: &[u8], start: usize, len: usize) -> u64 {
    word_at(bitmap, start / 8) >> (start % 8) & ((1 << len) - 1)
}

#[inline(always)]
pub(super) fn word_at(bytes: &[u8], start: usize) -> u64 {
    bytemuck::pod_read_unaligned(&bytes[start..start + 8])
}

/// Counts the set bits among the first `bits` of `bitmap`.
#[inline(always)]
pub(super) fn ones(bitmap: &[u8], bits: usize) -> usize {
    let mut count = (word_at(bitmap, bits / 64 * 8) & ((1 << (bits % 64)) - 1)).count_ones();
    for word in unaligned::<u64>(&bitmap[..bits / 64 * 8]) {
        count += word.count_ones();
    }
    count as usize
}
