//! The reader's side: from a batch of input chunks to a plain or a sieved block.

use bytemuck::bytes_of;

use crate::{
    block::batch_set::word_of,
    block::coverage::Coverage,
    block::{
        BlockBuilder, COVER_WORD_BYTES, HEADER_BYTES, Kind, PieceEntry, RANK_STEP, append,
        sieve_bytes,
    },
    layout::inputs::TileInputs,
    quantile::Bounds,
    quantile::filter::{Sections, sieve},
    simd::{LANES, WRITE_AHEAD_BYTES, prefetch},
    values::decode::{ValueDecoder, with_type},
};

/// What went into a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WrittenBlock {
    /// Its length in bytes: a multiple of 8.
    pub len: usize,
    /// The elements that it stands for, sent or not.
    pub elements: u64,
    /// Those of them that are neither NaN nor masked.
    pub valid: u64,
}

/// `bitmaps` is 0 for requests that are never sieved.
pub(crate) fn bound(decoder: &ValueDecoder, bitmaps: usize, elements: u64, pieces: u64) -> u64 {
    // Sections are rounded up, and the sieve always stores whole vectors.
    const SLACK_BYTES: usize = 48 + LANES * 8;
    let fixed = (HEADER_BYTES + COVER_WORD_BYTES + SLACK_BYTES) as u64;
    let sieve = bitmaps as u64 * (elements / 8 + elements / (RANK_STEP as u64 / 8));
    let entries = pieces * size_of::<PieceEntry>() as u64;
    fixed + entries + sieve + elements * decoder.element_bytes() as u64
}

/// Counts valid elements as they are copied, while they are still in the cache.
pub(crate) struct ValidCounter<'a> {
    decoder: &'a ValueDecoder,
    counted_bytes: usize,
    valid: u64,
}

impl<'a> ValidCounter<'a> {
    pub fn new(decoder: &'a ValueDecoder) -> Self {
        ValidCounter { decoder, counted_bytes: 0, valid: 0 }
    }

    #[inline]
    pub fn keep_up(&mut self, so_far: &[u8]) {
        const STEP_BYTES: usize = 8192;
        while let Some(step) = so_far.get(self.counted_bytes..self.counted_bytes + STEP_BYTES) {
            self.valid += self.decoder.count_valid(step);
            self.counted_bytes += STEP_BYTES;
        }
    }

    pub fn finish(self, all: &[u8]) -> u64 {
        self.valid + self.decoder.count_valid(&all[self.counted_bytes..])
    }
}

pub(crate) struct Packer<'a> {
    pub decoder: &'a ValueDecoder,
    pub batch: TileInputs<'a>,
}

impl Packer<'_> {
    /// `None` if `out` is too short.
    pub fn pack(
        &self,
        number: u32,
        cutoffs: Option<Bounds>,
        out: &mut [u8],
    ) -> Option<WrittenBlock> {
        let mut coverage = Coverage::default();
        self.batch.add_to(&mut coverage);
        let mut builder = BlockBuilder::new(out, [word_of(number)].into_iter())?;
        let mut rest = builder.rest();
        let len = self
            .batch
            .entries()
            .map(|entry| append(&mut rest, bytes_of(&entry)))
            .sum::<Option<_>>()?;
        builder.close_section(len)?;
        let elements = coverage.elements;
        let (kind, valid) = if let Some(cutoffs) = cutoffs {
            coverage.sieves = cutoffs.history;
            (Kind::Filtered, self.sieve(cutoffs, elements as usize, &mut builder)?)
        } else {
            (Kind::Plain, self.copy(&mut builder)?)
        };
        Some(WrittenBlock { len: builder.seal(kind, coverage), elements, valid })
    }

    fn copy(&self, builder: &mut BlockBuilder) -> Option<u64> {
        builder.skip_sections(2);
        let width = self.decoder.element_bytes();
        let (out, mut len, mut counter) = (builder.rest(), 0, ValidCounter::new(self.decoder));
        self.batch.for_each_run(width, |run| {
            prefetch(out, len + WRITE_AHEAD_BYTES, run.len * width);
            run.copy(width, &mut out[len..len + run.len * width]);
            len += run.len * width;
            counter.keep_up(&out[..len]);
        });
        let valid = counter.finish(&out[..len]);
        builder.close_section(len)?;
        Some(valid)
    }

    fn sieve(&self, cutoffs: Bounds, elements: usize, builder: &mut BlockBuilder) -> Option<u64> {
        let (ranks_bytes, bitmap_bytes) = sieve_bytes(elements);
        let (ranks, rest) = builder.rest().split_at_mut_checked(ranks_bytes)?;
        let over_bytes = if cutoffs.ceilings.is_empty() { 0 } else { bitmap_bytes };
        let (kept, rest) = rest.split_at_mut_checked(bitmap_bytes)?;
        let (over, elements) = rest.split_at_mut_checked(over_bytes)?;
        let out = Sections { ranks, kept, over, elements };
        let sieve = with_type!(self.decoder.dtype, T => sieve::<T>);
        let (kept_bytes, valid) = sieve(self.decoder, &self.batch, cutoffs, out);
        for len in [ranks_bytes, bitmap_bytes + over_bytes, kept_bytes] {
            builder.close_section(len)?;
        }
        Some(valid)
    }
}
