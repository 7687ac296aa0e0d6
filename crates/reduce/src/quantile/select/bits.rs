//! Reading the bitmaps of filtered blocks, from any bit offset.

use crate::{block::ElementSpan, layout::cells::Direction, values::key::unaligned};

/// For each cell, the number of its bits that are set (or clear) in a series of bitmaps.
pub(super) struct BitCounts {
    /// 32-bit counts fill a vector better. They are added to `totals` before they can overflow.
    recent: Vec<u32>,
    /// The recent spans in which every bit counts, as a difference array that wraps.
    full_spans: Vec<u32>,
    recent_rows: u32,
    totals: Vec<u64>,
}

impl BitCounts {
    pub const CELL_BYTES: usize = 2 * size_of::<u32>() + size_of::<u64>();
    const STEP: usize = 32;

    pub fn new(cells: usize) -> Self {
        let (recent, full_spans) = (vec![0; cells + Self::STEP], vec![0; cells + 1]);
        BitCounts { recent, full_spans, recent_rows: 0, totals: vec![0; cells] }
    }

    /// Counts the bits of `span` that equal `wanted`.
    #[inline(always)]
    pub fn add(&mut self, bitmap: &[u8], wanted: bool, span: ElementSpan) {
        let ElementSpan { start, len, cell, direction, .. } = span;
        let from = &bitmap[start / 64 * 8..];
        let set = ones(from, start % 64 + len) - ones(from, start % 64);
        let count = if wanted { set } else { len - set };
        // Weather is correlated over large areas, so most spans have only one kind of bit.
        if count == 0 || direction == Direction::Along {
            self.totals[cell] += count as u64;
            return;
        } else if count == len {
            self.full_spans[cell] = self.full_spans[cell].wrapping_add(1);
            self.full_spans[cell + len] = self.full_spans[cell + len].wrapping_sub(1);
        } else {
            for done in (0..len).step_by(Self::STEP) {
                let len = Self::STEP.min(len - done);
                let flip = if wanted { 0 } else { (1 << len) - 1 };
                let bits = (bits_at(bitmap, start + done, len) ^ flip) as u32;
                for (bit, count) in self.recent[cell + done..][..Self::STEP].iter_mut().enumerate()
                {
                    *count += bits >> bit & 1;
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
        let (recent, mut full) = (self.recent.iter_mut().zip(&mut self.full_spans), 0_u32);
        for (total, (recent, more_full)) in self.totals.iter_mut().zip(recent) {
            full = full.wrapping_add(std::mem::take(more_full));
            *total += u64::from(std::mem::take(recent) + full);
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
