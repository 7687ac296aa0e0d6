//! The reader's filter, which drops the values outside their cell's bounds. Query engines call this
//! a dynamic or runtime filter.
//!
//! It keeps what lies between the bounds, and what is missing. So every element that the owner does
//! not get is a valid value, and the owner can count them for each cell from the bitmaps alone.
//!
//! Each element is loaded once, straight from its input chunk. A run is filtered in whole vectors:
//! what its last vector yields beyond the run's end is written too, and the next run overwrites it.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use smallvec::SmallVec;

use super::bounds::Bounds;
use crate::{
    BlockInputs, WrittenBlock,
    block::{BlockKind, RUN, filter_section_bytes, write_rank_directory, writer},
    layout::{
        cells::{Cells, Direction},
        inputs::{ElementRun, TileInputs},
    },
    simd::{LANES, Lanes, Simd, WRITE_AHEAD_BYTES, prefetch_near, vectorised},
    values::{
        decode::ValueDecoder,
        dtype::with_type,
        key::{SortKey, Stored, key_of, mask, unaligned},
    },
};

/// The output space for the sections of a filtered block.
struct FilterOutput<'a> {
    pub rank_directory: &'a mut [u8],
    pub kept: &'a mut [u8],
    /// Empty if there are no upper bounds.
    pub above: &'a mut [u8],
    pub elements: &'a mut [u8],
}

/// A run of elements and its bounds, each padded to whole vectors.
struct PaddedRun<'a> {
    len: usize,
    elements: &'a [u8],
    lower_bounds: &'a [u8],
    /// Empty if there are no upper bounds.
    upper_bounds: &'a [u8],
}

struct BoundsFilter<'a, K> {
    flip: K,
    masked: &'a [K],
    out: FilterOutput<'a>,
    seen: usize,
    kept: usize,
}

/// Writes a filtered block of `round`. `None` if `out` is too short.
pub(super) fn write_filtered(
    decoder: &ValueDecoder,
    cells: &Cells,
    round: &BlockInputs,
    bounds: Bounds,
    out: &mut [u8],
) -> Option<WrittenBlock> {
    let inputs = TileInputs::new(cells, round.chunks);
    let (mut builder, mut coverage) = writer::begin(&inputs, round.number, out)?;
    coverage.bounds_version = bounds.version;
    let (directory_bytes, bitmap_bytes) = filter_section_bytes(coverage.elements as usize);
    let above_bytes = if bounds.upper.is_empty() { 0 } else { bitmap_bytes };
    let (rank_directory, rest) = builder.rest().split_at_mut_checked(directory_bytes)?;
    let (kept, rest) = rest.split_at_mut_checked(bitmap_bytes)?;
    let (above, elements) = rest.split_at_mut_checked(above_bytes)?;
    let sections = FilterOutput { rank_directory, kept, above, elements };
    let filter = with_type!(decoder.dtype, T => filter::<T>);
    let (kept_bytes, valid) = filter(decoder, &inputs, bounds, sections);
    for len in [directory_bytes, bitmap_bytes + above_bytes, kept_bytes] {
        builder.close_section(len)?;
    }
    let len = builder.seal(BlockKind::Filtered, coverage);
    Some(WrittenBlock { len, elements: coverage.elements, valid })
}

/// Filters `inputs` into `out`. Returns the bytes of the elements that were kept, and the number of
/// valid elements, kept or not.
fn filter<T: Stored>(
    decoder: &ValueDecoder,
    inputs: &TileInputs,
    bounds: Bounds,
    out: FilterOutput,
) -> (usize, u64) {
    let masked: SmallVec<[T::Key; 4]> = decoder.masked_keys().collect();
    let mut filter = BoundsFilter { flip: decoder.flip(), masked: &masked, out, seen: 0, kept: 0 };
    let mut spare = ([T::zeroed(); RUN], [T::Key::zeroed(); RUN], [T::Key::zeroed(); RUN]);
    let mut widened = (Vec::new(), Vec::new());
    inputs.for_each_plane(size_of::<T>(), |plane| {
        vectorised!(decoder.isa, |simd| plane.for_each_run(
            #[inline(always)]
            |run| {
                let elements = elements_of(&run, &mut spare.0);
                let lower_bounds = bounds_of(&run, bounds.lower, &mut spare.1);
                let lower_bounds =
                    widen(decoder, elements, lower_bounds, T::Key::MISSING, &mut widened.0);
                let padded = PaddedRun { len: run.len, elements, lower_bounds, upper_bounds: &[] };
                if bounds.upper.is_empty() {
                    filter.filter_run::<T, false>(simd, &padded);
                } else {
                    let upper_bounds = bounds_of(&run, bounds.upper, &mut spare.2);
                    let upper_bounds =
                        widen(decoder, elements, upper_bounds, T::Key::MAX, &mut widened.1);
                    filter.filter_run::<T, true>(simd, &PaddedRun { upper_bounds, ..padded });
                }
            },
        ));
    });

    let BoundsFilter { out, seen, kept, .. } = filter;
    for bitmap in [&mut *out.kept, out.above] {
        if let Some([last, rest @ ..]) = bitmap.get_mut(seen / 8..) {
            *last &= (1 << (seen % 8)) - 1;
            rest.fill(0);
        }
    }
    vectorised!(decoder.isa, |_simd| write_rank_directory(out.kept, out.rank_directory));
    let kept_bytes = kept * size_of::<T>();
    (kept_bytes, (seen - kept) as u64 + decoder.count_valid(&out.elements[..kept_bytes]))
}

impl<K: SortKey> BoundsFilter<'_, K> {
    #[inline(always)]
    fn filter_run<T: Stored, const HAS_UPPER: bool>(
        &mut self,
        simd: impl Simd,
        padded: &PaddedRun,
    ) {
        let (flip, masked, vectors) = (self.flip, self.masked, padded.len.div_ceil(LANES));
        let mut kept_bits = BitmapWriter::at(self.out.kept, self.seen, vectors);
        let mut above_bits =
            HAS_UPPER.then(|| BitmapWriter::at(self.out.above, self.seen, vectors));
        let mut out = &mut self.out.elements[self.kept * size_of::<T>()..];
        let (work_bytes, mut is_kept) = (out.len(), 0);
        // All slices are cut to one length here, so that the loop needs no bounds checks.
        let (all_elements, lower_bounds) = (
            vectors_of::<T>(padded.elements, vectors),
            vectors_of::<K>(padded.lower_bounds, vectors),
        );
        let upper_bounds =
            if HAS_UPPER { vectors_of::<K>(padded.upper_bounds, vectors) } else { lower_bounds };
        for vector in 0..vectors {
            let elements = all_elements[vector].0;
            let mut keys = K::of_lanes(&elements, flip);
            for &masked in masked {
                mask(&mut keys, masked);
            }
            is_kept = simd.above(&keys, &{ lower_bounds[vector].0 });
            if let Some(above_bits) = &mut above_bits {
                let is_above = simd.above(&keys, &{ upper_bounds[vector].0 });
                above_bits.set(vector, is_above);
                is_kept &= !is_above;
            }
            is_kept |= simd.above(&[K::NO_LOWER_BOUND; LANES], &keys);
            kept_bits.set(vector, is_kept);
            prefetch_near(out, WRITE_AHEAD_BYTES);
            simd.compress(is_kept, &elements, out);
            out = &mut out[is_kept.count_ones() as usize * size_of::<T>()..];
        }
        kept_bits.close();
        if let Some(above_bits) = above_bits {
            above_bits.close();
        }
        let surplus = u32::from(is_kept) >> (LANES + padded.len - vectors * LANES);
        self.kept += (work_bytes - out.len()) / size_of::<T>() - surplus.count_ones() as usize;
        self.seen += padded.len;
    }
}

/// `bounds`, but with `no_bound` for each of `elements` that the decoder's exclusion masks. So the
/// filter keeps those elements, as it keeps all that are missing.
#[inline(always)]
fn widen<'a, K: SortKey>(
    decoder: &ValueDecoder,
    elements: &[u8],
    bounds: &'a [u8],
    no_bound: K,
    widened: &'a mut Vec<K>,
) -> &'a [u8] {
    let Some(exclusion) = &decoder.exclusion else { return bounds };
    widened.clear();
    widened.extend(unaligned::<K>(bounds));
    exclusion.mark(elements, widened, no_bound);
    cast_slice(widened)
}

/// A vector at any address.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Unaligned<T>(Lanes<T>);

#[inline(always)]
fn vectors_of<T: Pod>(bytes: &[u8], count: usize) -> &[Unaligned<T>] {
    &cast_slice(&bytes[..count * size_of::<Lanes<T>>()])[..count]
}

/// Returns whole vectors that begin with the elements of `run`: in place if possible, and otherwise
/// copied to `spare`.
#[inline(always)]
fn elements_of<'a, T: Pod>(run: &ElementRun<'a>, spare: &'a mut [T; RUN]) -> &'a [u8] {
    let bytes = run.len.div_ceil(LANES) * size_of::<Lanes<T>>();
    let elements = run.in_place().filter(|all| all.len() >= bytes).unwrap_or_else(|| {
        run.copy(size_of::<T>(), cast_slice_mut(&mut spare[..run.len]));
        cast_slice(spare)
    });
    &elements[..bytes]
}

/// Returns whole vectors that begin with the bounds of the cells of `run`, out of `all` the lower
/// or upper bounds of the tile.
#[inline(always)]
fn bounds_of<'a, K: SortKey>(run: &ElementRun, all: &'a [u8], spare: &'a mut [K; RUN]) -> &'a [u8] {
    let (bytes, own) =
        (run.len.div_ceil(LANES) * size_of::<Lanes<K>>(), &all[run.cell * size_of::<K>()..]);
    let bounds = match run.direction {
        Direction::Across if own.len() >= bytes => own,
        Direction::Across => {
            cast_slice_mut(spare)[..own.len()].copy_from_slice(own);
            cast_slice(spare)
        }
        Direction::Along => {
            spare[..run.len].fill(key_of(own, 0).expect("every cell has bounds"));
            cast_slice(spare)
        }
    };
    &bounds[..bytes]
}

/// Appends the masks of successive vectors to a bitmap, from any bit offset.
struct BitmapWriter<'a> {
    words: &'a mut [[u8; 2]],
    end: &'a mut u8,
    shift: usize,
    pending: u32,
}

impl<'a> BitmapWriter<'a> {
    #[inline(always)]
    fn at(bitmap: &'a mut [u8], bit: usize, vectors: usize) -> Self {
        let (bytes, shift) = (&mut bitmap[bit / 8..][..=2 * vectors], bit % 8);
        let pending = u32::from(bytes[0]) & ((1 << shift) - 1);
        let (words, end) = bytes.split_at_mut(2 * vectors);
        BitmapWriter {
            words: &mut words.as_chunks_mut().0[..vectors],
            end: &mut end[0],
            shift,
            pending,
        }
    }

    #[inline(always)]
    fn set(&mut self, vector: usize, mask: u16) {
        let bits = self.pending | u32::from(mask) << self.shift;
        self.words[vector] = (bits as u16).to_le_bytes();
        self.pending = bits >> 16;
    }

    #[inline(always)]
    fn close(self) {
        *self.end = self.pending as u8;
    }
}
