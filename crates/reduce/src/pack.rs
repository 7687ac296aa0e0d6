//! The reader's side: from a batch of input chunks to a plain or a sieved parcel.

use bytemuck::bytes_of;

use crate::{
    account::Account,
    batch::TileInputs,
    cover::word_of,
    decode::{ValueDecoder, with_type},
    parcel::{
        COVER_WORD_BYTES, Draft, HEADER_BYTES, Kind, PieceEntry, RANK_STEP, append, sieve_bytes,
    },
    select::Cutoffs,
    sieve::{Sections, sieve},
    simd::{LANES, WRITE_AHEAD_BYTES, prefetch},
};

/// What went into a parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packed {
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
pub(crate) struct Tally<'a> {
    decoder: &'a ValueDecoder,
    counted_bytes: usize,
    valid: u64,
}

impl<'a> Tally<'a> {
    pub fn new(decoder: &'a ValueDecoder) -> Self {
        Tally { decoder, counted_bytes: 0, valid: 0 }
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
    pub fn pack(&self, number: u32, cutoffs: Option<Cutoffs>, out: &mut [u8]) -> Option<Packed> {
        let mut account = Account::default();
        self.batch.add_to(&mut account);
        let mut draft = Draft::new(out, [word_of(number)].into_iter())?;
        let mut rest = draft.rest();
        let len = self
            .batch
            .entries()
            .map(|entry| append(&mut rest, bytes_of(&entry)))
            .sum::<Option<_>>()?;
        draft.close_section(len)?;
        let elements = account.elements;
        let (kind, valid) = if let Some(cutoffs) = cutoffs {
            account.sieves = cutoffs.lineage;
            (Kind::Sieved, self.sieve(cutoffs, elements as usize, &mut draft)?)
        } else {
            (Kind::Plain, self.copy(&mut draft)?)
        };
        Some(Packed { len: draft.seal(kind, account), elements, valid })
    }

    fn copy(&self, draft: &mut Draft) -> Option<u64> {
        draft.skip_sections(2);
        let width = self.decoder.element_bytes();
        let (out, mut len, mut tally) = (draft.rest(), 0, Tally::new(self.decoder));
        self.batch.for_each_run(width, |run| {
            prefetch(out, len + WRITE_AHEAD_BYTES, run.len * width);
            run.copy(width, &mut out[len..len + run.len * width]);
            len += run.len * width;
            tally.keep_up(&out[..len]);
        });
        let valid = tally.finish(&out[..len]);
        draft.close_section(len)?;
        Some(valid)
    }

    fn sieve(&self, cutoffs: Cutoffs, elements: usize, draft: &mut Draft) -> Option<u64> {
        let (ranks_bytes, bitmap_bytes) = sieve_bytes(elements);
        let (ranks, rest) = draft.rest().split_at_mut_checked(ranks_bytes)?;
        let over_bytes = if cutoffs.ceilings.is_empty() { 0 } else { bitmap_bytes };
        let (kept, rest) = rest.split_at_mut_checked(bitmap_bytes)?;
        let (over, elements) = rest.split_at_mut_checked(over_bytes)?;
        let out = Sections { ranks, kept, over, elements };
        let sieve = with_type!(self.decoder.dtype, T => sieve::<T>);
        let (kept_bytes, valid) = sieve(self.decoder, &self.batch, cutoffs, out);
        for len in [ranks_bytes, bitmap_bytes + over_bytes, kept_bytes] {
            draft.close_section(len)?;
        }
        Some(valid)
    }
}
