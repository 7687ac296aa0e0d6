//! The form of a chunk in the local cache: *pieces* that can be read singly (journal 1462).
//!
//! ```text
//!   decoded chunk                    cached record
//!   ┌───┬───┬───┬───┐
//!   │ 0 │ 1 │ 2 │ 3 │   encode   ┌─┬─┬─┬─┬─┬─┬─┬─┐   a region asks the cache
//!   ├───┼─▒▒┼▒──┼───┤  ───────►  │0│1│2│3│4│5│6│7│   for 1..3 and 5..7,
//!   │ 4 │ 5 │ 6 │ 7 │            └─┴─┴─┴─┴─┴─┴─┴─┘   and decodes only those
//!   └───┴───┴───┴───┘
//! ```
//!
//! An uncompressed chunk is fetched straight to where its elements belong, so nothing could be decoded
//! beside it. Its pieces are plain ranges of its bytes.

mod block;
mod filter;

use std::ops::Range;

use gridshift_grid::{
    Input, Region,
    index::{length, product, ravel, unravel},
};

use self::{
    block::{BLOCK_BYTES, BLOCK_OVERHEAD_BYTES, Block},
    filter::Layout,
};
use crate::{Wanted, chunk_parts::ChunkSelection};

/// A piece of so many elements is not divided further.
const PIECE_ELEMENTS: u64 = 3072;
/// A chunk in so many pieces is not divided further, so it has fewer than twice as many.
const ENOUGH_PIECES: u64 = 1024;
/// A compressed piece begins with its number and the length of its blocks, as two `u32`.
const PIECE_HEADER_BYTES: usize = 8;

/// How one stored chunk is divided into pieces, which are numbered in C order.
#[derive(Clone, Debug)]
pub struct Pieces {
    /// All that decides the chunk's elements, beside its array's identity and its version.
    pub decoding: Option<Vec<u8>>,
    /// Set if a fetch may bring only a [part](crate::ChunkForm::Part) of the chunk, and the rest costs too
    /// much to be fetched for the cache. It tells that part from others.
    pub part: Option<Vec<u8>>,
    element_bytes: usize,
    is_plain: bool,
    /// For each axis, the length of the chunk and that of a piece. A plain chunk has one axis.
    axes: Vec<(u64, u64)>,
    /// The numbers of the pieces that are read, as a range along each axis.
    wanted: Region,
}

impl Pieces {
    /// The pieces of `chunk`, of which those that overlap `wanted` are read.
    pub(crate) fn new(
        chunk: &Input,
        element_bytes: usize,
        is_plain: bool,
        wanted: &Wanted,
    ) -> Self {
        let shape = if is_plain { vec![chunk.region.elements()] } else { chunk.region.shape() };
        let axes = divide(if shape.is_empty() { &[1] } else { &shape });
        let offsets: Vec<_> = if is_plain || shape.is_empty() {
            let elements = ChunkSelection::of_all(&chunk.region, wanted).span();
            std::iter::once(elements.start as u64..elements.end as u64).collect()
        } else {
            let hull = wanted.hull(&chunk.region);
            let within = |(axis, all): (usize, &Range<u64>)| {
                let part = hull.as_ref().map(|hull| &hull.0[axis]);
                part.map_or(0..0, |part| part.start - all.start..part.end - all.start)
            };
            chunk.region.0.iter().enumerate().map(within).collect()
        };
        let numbers = offsets.iter().zip(&axes);
        let wanted = numbers.map(|(part, &(_, len))| part.start / len..part.end.div_ceil(len));
        let wanted = Region(wanted.collect());
        Self { decoding: None, part: None, element_bytes, is_plain, axes, wanted }
    }

    /// The most that the compressed pieces of a chunk of `chunk_bytes` take.
    pub(crate) fn max_bytes(chunk_bytes: u64) -> u64 {
        // Pieces at an edge are smaller. Any two blocks in a row hold more than one full block.
        let pieces = (8 * chunk_bytes / PIECE_ELEMENTS + 1).min(2 * ENOUGH_PIECES);
        let blocks = pieces + 2 * chunk_bytes / BLOCK_BYTES as u64;
        chunk_bytes + pieces * PIECE_HEADER_BYTES as u64 + blocks * BLOCK_OVERHEAD_BYTES as u64
    }

    /// Whether the chunk is fetched straight to where its elements belong.
    pub fn is_plain(&self) -> bool {
        self.is_plain
    }

    /// The number of pieces.
    pub fn count(&self) -> u32 {
        product(self.counts()) as u32
    }

    /// The numbers of the pieces that are read, as ascending runs.
    pub fn wanted(&self) -> Vec<Range<u32>> {
        let counts: Vec<_> = self.counts().collect();
        runs(&self.wanted, &counts).map(|run| run.start as u32..run.end as u32).collect()
    }

    /// Each piece at the start of `encoded`. `None` unless they are all there.
    pub fn split<'a>(&self, mut encoded: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        if self.is_plain {
            let elements = encoded.get(..self.axes[0].0 as usize * self.element_bytes)?;
            return Some(elements.chunks(self.plain_piece_bytes()).collect());
        }
        let next = |_| {
            let start = encoded;
            take_piece(&mut encoded).map(|(_, blocks)| &start[..PIECE_HEADER_BYTES + blocks.len()])
        };
        (0..self.count()).map(next).collect()
    }

    /// Compresses the chunk's `elements` into `out`. `None` if they do not fit.
    pub(crate) fn encode(&self, elements: &[u8], mut out: &mut [u8]) -> Option<()> {
        let mut block = Block::new();
        for number in 0..self.count() {
            let (header, body) = out.split_first_chunk_mut::<PIECE_HEADER_BYTES>()?;
            let (piece, mut len) = (self.piece(number), 0);
            let layout = self.layout(&piece);
            for span in self.spans(&piece) {
                if span.len() > block.room() {
                    len += block.compress(&layout, &mut body[len..])?;
                }
                block.push(&elements[span]);
            }
            len += block.compress(&layout, &mut body[len..])?;
            *header = (u64::from(number) | (len as u64) << 32).to_le_bytes();
            out = &mut body[len..];
        }
        Some(())
    }

    /// Decodes the wanted pieces from `encoded`, which may hold others too. `None` if one is absent or
    /// damaged.
    pub(crate) fn decode(&self, mut encoded: &[u8], into: &mut [u8]) -> Option<()> {
        let mut block = Block::new();
        for number in self.wanted().into_iter().flatten() {
            let mut pieces = std::iter::from_fn(|| take_piece(&mut encoded));
            let (_, mut blocks) = pieces.find(|&(found, _)| found == number)?;
            let (piece, mut decoded) = (self.piece(number), &[][..]);
            let layout = self.layout(&piece);
            for span in self.spans(&piece) {
                if decoded.is_empty() {
                    decoded = block.decompress(&layout, &mut blocks)?;
                }
                let bytes = decoded.split_off(..span.len())?;
                into[span].copy_from_slice(bytes);
            }
        }
        Some(())
    }

    /// Moves `len` bytes of plain pieces, from the number `first` on, from the start of `elements` to
    /// their places. `None` if a wanted one is not among them.
    pub(crate) fn spread(&self, first: u32, len: usize, elements: &mut [u8]) -> Option<()> {
        let offset = |number: u64| elements.len().min(number as usize * self.plain_piece_bytes());
        let (start, wanted) = (offset(first.into()), &self.wanted.0[0]);
        let is_whole = start <= offset(wanted.start)
            && (offset(wanted.end)..=elements.len()).contains(&(start + len));
        is_whole.then(|| elements.copy_within(..len, start))
    }

    fn plain_piece_bytes(&self) -> usize {
        self.axes[0].1 as usize * self.element_bytes
    }

    fn counts(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.axes.iter().map(|&(all, len)| all.div_ceil(len))
    }

    /// The elements of the piece `number`, counted from the chunk's first.
    fn piece(&self, number: u32) -> Region {
        let index = unravel(number.into(), self.counts());
        let along = |(at, &(all, len)): (u64, &(u64, u64))| at * len..all.min((at + 1) * len);
        Region(index.into_iter().zip(&self.axes).map(along).collect())
    }

    fn layout(&self, piece: &Region) -> Layout {
        let lengths = piece.0.iter().rev().map(length).filter(|&len| len > 1);
        let strides = lengths.scan(1, |stride, len| Some(std::mem::replace(stride, *stride * len)));
        let strides = strides.skip(1).map(|stride| stride as usize).collect();
        Layout { element_bytes: self.element_bytes, strides }
    }

    /// Where `piece` lies among the chunk's bytes, in spans that each fit a block.
    fn spans(&self, piece: &Region) -> impl Iterator<Item = Range<usize>> {
        let (shape, width): (Vec<_>, _) =
            (self.axes.iter().map(|axis| axis.0).collect(), self.element_bytes);
        runs(piece, &shape).flat_map(move |run| {
            let (start, end) = (run.start as usize * width, run.end as usize * width);
            (start..end).step_by(BLOCK_BYTES).map(move |at| at..end.min(at + BLOCK_BYTES))
        })
    }
}

/// Pairs each length of `shape` with that of a piece. The longest axis is halved again and again. The
/// last counts half, since longer rows are copied faster.
fn divide(shape: &[u64]) -> Vec<(u64, u64)> {
    let mut axes: Vec<_> = shape.iter().map(|&len| (len, len.max(1))).collect();
    while product(axes.iter().map(|axis| axis.1)) > PIECE_ELEMENTS
        && product(axes.iter().map(|&(all, len)| all.div_ceil(len))) < ENOUGH_PIECES
    {
        let weight = |&axis: &usize| (axes[axis].1 - 1) << u32::from(axis + 1 < axes.len());
        let longest = (0..axes.len()).max_by_key(weight).unwrap_or(0);
        axes[longest].1 = axes[longest].1.div_ceil(2);
    }
    axes
}

/// The positions of `part` in a C-ordered array of this `shape`, as runs of consecutive ones.
fn runs(part: &Region, shape: &[u64]) -> impl Iterator<Item = Range<u64>> + use<> {
    let cut = part.0.iter().zip(shape).rposition(|(range, &all)| length(range) < all).unwrap_or(0);
    let stride = |axis: usize| product(shape[axis + 1..].iter().copied());
    let first = ravel(part.0.iter().map(|range| range.start).zip(shape.iter().copied()));
    let len = length(&part.0[cut]) * stride(cut);
    let outer = (0..cut).rev().map(|axis| (length(&part.0[axis]), stride(axis)));
    let outer: Vec<_> = outer.filter(|&(count, _)| count != 1).collect();
    (0..part.elements().checked_div(len).unwrap_or(0)).map(move |mut run| {
        let mut start = first;
        for &(count, stride) in &outer {
            start += run % count * stride;
            run /= count;
        }
        start..start + len
    })
}

/// Takes the first compressed piece off `encoded`, and returns its number and its blocks.
fn take_piece<'a>(encoded: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    let header = u64::from_le_bytes(encoded.split_off(..PIECE_HEADER_BYTES)?.try_into().ok()?);
    let blocks = encoded.split_off(..(header >> 32) as usize)?;
    (!blocks.is_empty()).then_some((header as u32, blocks))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_smooth_field_on_quantised_levels_takes_under_a_third_of_its_size() {
        let kelvin = |at: u32| {
            let (row, column) = ((at / 400) as f32, (at % 400) as f32);
            let noise = (xxh3_64(&at.to_le_bytes()) % 16) as f32;
            290.0 + ((5000.0 * (row / 17.0).sin() * (column / 23.0).cos()).round() + noise) / 512.0
        };
        let elements: Vec<_> = (0..200 * 400).flat_map(|at| kelvin(at).to_ne_bytes()).collect();
        let chunk = Input { index: Vec::new(), region: Region(vec![0..1, 0..200, 0..400]) };
        let pieces = Pieces::new(&chunk, 4, false, &Wanted::ALL);
        let mut encoded = vec![0; Pieces::max_bytes(elements.len() as u64) as usize];
        pieces.encode(&elements, &mut encoded).unwrap();
        let len = pieces.split(&encoded).unwrap().concat().len();
        assert!(3 * len < elements.len(), "{len} of {}", elements.len());
    }

    proptest! {
        #[test]
        fn the_wanted_pieces_alone_give_every_wanted_element(
            axes in vec((any::<u64>(), any::<u64>(), any::<u64>()), 0..5),
            width in prop::sample::select(vec![1_usize, 2, 4, 8]),
            mask in prop::sample::select(vec![0_u8, 1, 255]),
            is_plain: bool,
        ) {
            let max_len = [1, 50_000, 400, 50, 20][axes.len()];
            let (all, part) = axes.iter().map(|&(len, start, end)| {
                let len = 1 + len % max_len;
                let start = start % len;
                (7..7 + len, 7 + start..8 + start + end % (len - start))
            }).unzip();
            let (chunk, part) = (Input { index: Vec::new(), region: Region(all) }, Region(part));
            let len = chunk.region.elements() as usize * width;
            let elements: Vec<_> = (0..len).map(|at| xxh3_64(&at.to_le_bytes()) as u8 & mask).collect();
            let pieces = Pieces::new(&chunk, width, is_plain, &(&part).into());

            let mut encoded = elements.clone();
            if !is_plain {
                encoded.resize(Pieces::max_bytes(len as u64) as usize, 1);
                pieces.encode(&elements, &mut encoded).unwrap();
            }
            let each = pieces.split(&encoded).unwrap();
            prop_assert_eq!(each.len(), pieces.count() as usize);
            let wanted = pieces.wanted();
            let fetched: Vec<u8> =
                wanted.iter().flat_map(|run| each[run.start as usize..run.end as usize].concat()).collect();

            let mut into = vec![7; len];
            if is_plain {
                into[..fetched.len()].copy_from_slice(&fetched);
                prop_assert!(pieces.spread(wanted[0].start, fetched.len() - 1, &mut into).is_none());
                pieces.spread(wanted[0].start, fetched.len(), &mut into).unwrap();
            } else {
                prop_assert!(pieces.decode(&fetched[..fetched.len() - 1], &mut into).is_none());
                pieces.decode(&fetched, &mut into).unwrap();
            }
            for (at, (found, expected)) in into.chunks(width).zip(elements.chunks(width)).enumerate() {
                let index = unravel(at as u64, chunk.region.shape().into_iter());
                let is_wanted = index.iter().zip(&part.0).all(|(at, range)| range.contains(&(7 + at)));
                prop_assert!(!is_wanted || found == expected);
            }
        }
    }
}
