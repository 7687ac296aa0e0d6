//! The reader's side of cut-offs.
//!
//! It keeps what lies between its cell's cut-offs, and what is missing. So whatever the owner does
//! not get is a valid value, and the owner can count them for each cell from the bitmaps alone.
//!
//! Each element is loaded once, straight from its input chunk. A run is sifted in whole vectors:
//! what its last one yields beyond its end is written too, and the next run writes over that.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut, pod_read_unaligned};
use smallvec::SmallVec;

use crate::{
    block::{RANK_STEP, RUN},
    layout::cells::Direction,
    layout::inputs::{ElementRun, TileInputs},
    quantile::Bounds,
    simd::{LANES, Lanes, Simd, WRITE_AHEAD_BYTES, prefetch_near, vectorised},
    values::decode::ValueDecoder,
    values::key::{SortKey, Stored, key_of, mask, unaligned},
};

/// The space for a sieved block's sections.
pub(crate) struct Sections<'a> {
    pub ranks: &'a mut [u8],
    pub kept: &'a mut [u8],
    /// Empty if there are no ceilings.
    pub over: &'a mut [u8],
    pub elements: &'a mut [u8],
}

/// A run and its cut-offs, each made up to whole vectors.
struct Lines<'a> {
    len: usize,
    elements: &'a [u8],
    floors: &'a [u8],
    /// Empty if there are none.
    ceilings: &'a [u8],
}

struct Sieve<'a, K> {
    flip: K,
    masked: &'a [K],
    out: Sections<'a>,
    seen: usize,
    kept: usize,
}

/// Returns the bytes of the elements that were kept, and the number of valid elements.
pub(crate) fn sieve<T: Stored>(
    decoder: &ValueDecoder,
    batch: &TileInputs,
    cutoffs: Bounds,
    out: Sections,
) -> (usize, u64) {
    let masked: SmallVec<[T::Key; 4]> = decoder.masked_keys().collect();
    let mut sieve = Sieve { flip: decoder.flip(), masked: &masked, out, seen: 0, kept: 0 };
    let mut spare = ([T::zeroed(); RUN], [T::Key::zeroed(); RUN], [T::Key::zeroed(); RUN]);
    batch.for_each_plane(size_of::<T>(), |sheet| {
        vectorised!(decoder.isa, |simd| sheet.for_each_run(
            #[inline(always)]
            |run| {
                let elements = elements_of(&run, &mut spare.0);
                let floors = cutoffs_of(&run, cutoffs.floors, &mut spare.1);
                let lines = Lines { len: run.len, elements, floors, ceilings: &[] };
                if cutoffs.ceilings.is_empty() {
                    sieve.sift::<T, false>(simd, &lines);
                } else {
                    let ceilings = cutoffs_of(&run, cutoffs.ceilings, &mut spare.2);
                    sieve.sift::<T, true>(simd, &Lines { ceilings, ..lines });
                }
            },
        ));
    });

    let Sieve { out, seen, kept, .. } = sieve;
    for bitmap in [&mut *out.kept, out.over] {
        if let Some([last, rest @ ..]) = bitmap.get_mut(seen / 8..) {
            *last &= (1 << (seen % 8)) - 1;
            rest.fill(0);
        }
    }
    vectorised!(decoder.isa, |_simd| rank(out.kept, out.ranks));
    let kept_bytes = kept * size_of::<T>();
    (kept_bytes, (seen - kept) as u64 + decoder.count_valid(&out.elements[..kept_bytes]))
}

impl<K: SortKey> Sieve<'_, K> {
    #[inline(always)]
    fn sift<T: Stored, const HAS_CEILINGS: bool>(&mut self, simd: impl Simd, lines: &Lines) {
        let (flip, masked, vectors) = (self.flip, self.masked, lines.len.div_ceil(LANES));
        let mut kept_bits = Bits::at(self.out.kept, self.seen, vectors);
        let mut over_bits = HAS_CEILINGS.then(|| Bits::at(self.out.over, self.seen, vectors));
        let mut out = &mut self.out.elements[self.kept * size_of::<T>()..];
        let (room_bytes, mut is_kept) = (out.len(), 0);
        for vector in 0..vectors {
            let elements = load::<T>(lines.elements, vector);
            let mut keys = K::of_lanes(&elements, flip);
            for &masked in masked {
                mask(&mut keys, masked);
            }
            is_kept = simd.above(&keys, &load(lines.floors, vector));
            if let Some(over_bits) = &mut over_bits {
                let is_over = simd.above(&keys, &load(lines.ceilings, vector));
                over_bits.set(vector, is_over);
                is_kept &= !is_over;
            }
            is_kept |= simd.above(&[K::NO_FLOOR; LANES], &keys);
            kept_bits.set(vector, is_kept);
            prefetch_near(out, WRITE_AHEAD_BYTES);
            simd.compress(is_kept, &elements, out);
            out = &mut out[is_kept.count_ones() as usize * size_of::<T>()..];
        }
        kept_bits.close();
        if let Some(over_bits) = over_bits {
            over_bits.close();
        }
        let surplus = u32::from(is_kept) >> (LANES + lines.len - vectors * LANES);
        self.kept += (room_bytes - out.len()) / size_of::<T>() - surplus.count_ones() as usize;
        self.seen += lines.len;
    }
}

#[inline(always)]
fn load<T: Pod>(bytes: &[u8], vector: usize) -> Lanes<T> {
    pod_read_unaligned(&bytes[vector * size_of::<Lanes<T>>()..][..size_of::<Lanes<T>>()])
}

/// Whole vectors that begin with the elements of `run`: where they lie, or else in `spare`.
#[inline(always)]
fn elements_of<'a, T: Pod>(run: &ElementRun<'a>, spare: &'a mut [T; RUN]) -> &'a [u8] {
    let bytes = run.len.div_ceil(LANES) * size_of::<Lanes<T>>();
    let elements = run.in_place().filter(|all| all.len() >= bytes).unwrap_or_else(|| {
        run.copy(size_of::<T>(), cast_slice_mut(&mut spare[..run.len]));
        cast_slice(spare)
    });
    &elements[..bytes]
}

/// The same for the run's share of `all` the floors or ceilings.
#[inline(always)]
fn cutoffs_of<'a, K: SortKey>(
    run: &ElementRun,
    all: &'a [u8],
    spare: &'a mut [K; RUN],
) -> &'a [u8] {
    let (bytes, own) =
        (run.len.div_ceil(LANES) * size_of::<Lanes<K>>(), &all[run.cell * size_of::<K>()..]);
    let cutoffs = match run.direction {
        Direction::Across if own.len() >= bytes => own,
        Direction::Across => {
            cast_slice_mut(spare)[..own.len()].copy_from_slice(own);
            cast_slice(spare)
        }
        Direction::Along => {
            spare[..run.len].fill(key_of(own, 0).expect("every cell has cut-offs"));
            cast_slice(spare)
        }
    };
    &cutoffs[..bytes]
}

/// Writes the masks of vectors, in order, into a bitmap from any bit on.
struct Bits<'a> {
    words: &'a mut [[u8; 2]],
    end: &'a mut u8,
    shift: usize,
    pending: u32,
}

impl<'a> Bits<'a> {
    #[inline(always)]
    fn at(bitmap: &'a mut [u8], bit: usize, vectors: usize) -> Self {
        let (bytes, shift) = (&mut bitmap[bit / 8..][..=2 * vectors], bit % 8);
        let pending = u32::from(bytes[0]) & ((1 << shift) - 1);
        let (words, end) = bytes.split_at_mut(2 * vectors);
        Bits { words: words.as_chunks_mut().0, end: &mut end[0], shift, pending }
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

/// Writes, for every [`RANK_STEP`] bits of `bitmap`, how many before them are set.
#[inline(always)]
fn rank(bitmap: &[u8], ranks: &mut [u8]) {
    let mut before = 0u64;
    for (rank, step) in ranks.as_chunks_mut().0.iter_mut().zip(bitmap.chunks(RANK_STEP / 8)) {
        *rank = before.to_ne_bytes();
        for word in unaligned::<u64>(step) {
            before += u64::from(word.count_ones());
        }
    }
}
