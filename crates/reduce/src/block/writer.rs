//! Writing the values of a batch of input chunks as a block.

use bytemuck::bytes_of;

use super::{
    BlockBuilder, BlockKind, NUMBER_WORD_BYTES, PREAMBLE_BYTES, PieceEntry, RANK_STEP, RUN, append,
    coverage::Coverage, sparse_bit_set::word_of,
};
use crate::{
    BlockInputs, Chunk, LinearBytes, WrittenBlock,
    layout::{cells::Cells, inputs::TileInputs},
    simd::{LANES, WRITE_AHEAD_BYTES, prefetch},
    values::decode::ValueDecoder,
};

/// The most that a block of values takes, if a filter may add so many `bitmaps` to it.
pub(crate) fn max_values_bytes(decoder: &ValueDecoder, bitmaps: usize) -> LinearBytes {
    // Sections are padded, and a filter always stores whole vectors.
    const PADDING_BYTES: usize = 48 + LANES * 8;
    let bitmap_and_directory_bytes = 8 + 64 * 8 / RANK_STEP;
    LinearBytes {
        fixed_bytes: (PREAMBLE_BYTES + NUMBER_WORD_BYTES + PADDING_BYTES) as u64,
        per_piece_bytes: size_of::<PieceEntry>() as u64,
        per_64_elements_bytes: (64 * decoder.element_bytes() + bitmaps * bitmap_and_directory_bytes)
            as u64,
    }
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

    /// Counts what is new in the elements that were copied `so_far`, in whole steps.
    #[inline]
    pub fn keep_up(&mut self, so_far: &[u8]) {
        const STEP_BYTES: usize = 8192;
        while let Some(step) = so_far.get(self.counted_bytes..self.counted_bytes + STEP_BYTES) {
            self.valid += self.decoder.count_valid(step);
            self.counted_bytes += STEP_BYTES;
        }
    }

    /// Counts the rest of `all` the elements, and returns the total.
    pub fn finish(self, all: &[u8]) -> u64 {
        self.valid + self.decoder.count_valid(&all[self.counted_bytes..])
    }
}

/// Starts a block of `inputs` with its number and its pieces. `None` if `out` is too short.
pub(crate) fn begin<'a>(
    inputs: &TileInputs,
    number: u32,
    out: &'a mut [u8],
) -> Option<(BlockBuilder<'a>, Coverage)> {
    let mut coverage = Coverage::default();
    inputs.add_to(&mut coverage);
    let mut builder = BlockBuilder::new(out, [word_of(number)].into_iter())?;
    let mut rest = builder.rest();
    let len =
        inputs.entries().map(|entry| append(&mut rest, bytes_of(&entry))).sum::<Option<_>>()?;
    builder.close_section(len)?;
    Some((builder, coverage))
}

/// Writes a plain block, which holds every element of `inputs`. `out` must be as long as
/// [`max_values_bytes`] says.
pub(crate) fn write_plain(
    decoder: &ValueDecoder,
    inputs: &TileInputs,
    number: u32,
    out: &mut [u8],
) -> WrittenBlock {
    let (mut builder, coverage) = begin(inputs, number, out).expect(OUTPUT_FITS);
    builder.skip_sections(2);
    let width = decoder.element_bytes();
    let (out, mut len, mut counter) = (builder.rest(), 0, ValidCounter::new(decoder));
    inputs.for_each_run(width, |run| {
        prefetch(out, len + WRITE_AHEAD_BYTES, run.len * width);
        run.copy(width, &mut out[len..len + run.len * width]);
        len += run.len * width;
        counter.keep_up(&out[..len]);
    });
    let valid = counter.finish(&out[..len]);
    builder.close_section(len).expect(OUTPUT_FITS);
    WrittenBlock {
        len: builder.seal(BlockKind::Plain, coverage),
        elements: coverage.elements,
        valid,
    }
}

/// Writes a plain block for chunks of two variables: all elements of the first, and then all of the
/// second. An element is valid where both are.
pub(crate) fn write_pairs(
    decoder: &ValueDecoder,
    cells: &Cells,
    round: &BlockInputs,
    out: &mut [u8],
) -> WrittenBlock {
    let inputs = TileInputs::new(cells, round.chunks);
    let (mut builder, coverage) = begin(&inputs, round.number, out).expect(OUTPUT_FITS);
    builder.skip_sections(2);
    let (width, out, mut len) = (decoder.element_bytes(), builder.rest(), 0);
    for variable in 0..2 {
        let halves = round.chunks.iter().map(|chunk| Chunk {
            bytes: &chunk.bytes[variable * chunk.bytes.len() / 2..],
            ..*chunk
        });
        TileInputs::new(cells, &halves.collect::<Vec<_>>()).for_each_run(width, |run| {
            run.copy(width, &mut out[len..len + run.len * width]);
            len += run.len * width;
        });
    }
    let ((first, second), mut valid) = (out[..len].split_at(len / 2), 0);
    let (mut xs, mut ys) = ([0.0; RUN], [0.0; RUN]);
    for (first, second) in first.chunks(RUN * width).zip(second.chunks(RUN * width)) {
        decoder.values(first, &mut xs[..first.len() / width]);
        decoder.values(second, &mut ys[..first.len() / width]);
        let pairs = xs[..first.len() / width].iter().zip(&ys);
        valid += pairs.filter(|(x, y)| !x.is_nan() && !y.is_nan()).count() as u64;
    }
    builder.close_section(len).expect(OUTPUT_FITS);
    let len = builder.seal(BlockKind::Plain, coverage);
    WrittenBlock { len, elements: coverage.elements, valid }
}

pub(crate) const OUTPUT_FITS: &str = "the output is as long as the exchange's costs ask for";
