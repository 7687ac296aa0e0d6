//! Reductions of groups in which each element stands for a window of its neighbours, such as the
//! five days around each day of the year (journal 130).
//!
//! ```text
//!   elements    . . a b c . . | . . a b c . .      a, b, c: groups     .: the halo
//!   group b       ─────────       ─────────
//! ```
//!
//! Each element is sent once. The owner sees the tile as a table, whose rows stay in their blocks if they
//! came whole. Quantiles are selected there. Other reductions get a copy of one group's windows after another.

use std::{ops::Range, sync::Arc};

use gridshift_grid::{Tile, index::product};
use serde::{Deserialize, Serialize};

use super::local::{self, unreduced};
use crate::{
    BlockCodec, BlockReceiver, BlockSender, BlockSet, Chunk, Computation, Error, Exchange,
    ExchangeOptions, OutputArray, Received, TileCosts, TileCounts,
    block::check::{CHECK_BYTES, CheckedBlocks},
    gather::{assemble, find_rows},
    layout::cells::Cells,
    output::fill,
    output_arrays,
    values::decode::ValueDecoder,
};

/// The size of the windows that are reduced at once. With their copies they fit a second-level cache.
const STRIP_BYTES: u64 = 256 << 10;

/// The elements around one element. A window is cut short at the ends of its tile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// The number of neighbours before the element.
    pub before: u64,
    /// The number of neighbours after the element.
    pub after: u64,
}

impl Window {
    /// The number of elements in a whole window.
    pub fn elements(self) -> u64 {
        self.before + 1 + self.after
    }

    /// The window around the element `at`, on an axis of `len`.
    pub fn around(self, at: u64, len: u64) -> Range<u64> {
        self.widen(&(at..at + 1), &(0..len))
    }

    /// The windows around all of `indices`, as far as they lie within `bounds`. No indices have none.
    pub fn widen(self, indices: &Range<u64>, bounds: &Range<u64>) -> Range<u64> {
        if indices.is_empty() {
            return indices.clone();
        }
        let start = indices.start.saturating_sub(self.before).max(bounds.start);
        start..indices.end.saturating_add(self.after).min(bounds.end)
    }
}

/// A gathered tile that is reduced only along its keyed axis, and the elements of each of its groups.
#[derive(Clone, Copy)]
pub struct WindowTable<'a> {
    /// The elements of the axes after the keyed one, for each index of the others in C order.
    pub rows: &'a [&'a [u8]],
    /// The length of the keyed axis.
    pub len: usize,
    /// The neighbours that each member stands for.
    pub window: Window,
    /// The rows of each group, without their neighbours.
    pub members: &'a [Vec<u64>],
}

#[derive(Debug)]
pub(super) struct Windowed {
    window: Window,
    gather: Arc<dyn Exchange>,
    /// Reduces the windows of one group.
    reduce: Arc<dyn Exchange>,
    arrays: Vec<OutputArray>,
    decoder: ValueDecoder,
    element_bytes: u64,
}

impl Windowed {
    pub fn new(window: Window, computation: &Computation) -> Self {
        let Computation { encoding, reductions, .. } = computation;
        Self {
            window,
            gather: Computation::new(encoding, &[]).exchange(ExchangeOptions::default()),
            reduce: computation.exchange(ExchangeOptions::default()),
            arrays: output_arrays(reductions, encoding),
            decoder: ValueDecoder::new(encoding, false),
            element_bytes: encoding.dtype.bytes() as u64,
        }
    }

    /// The tile of one group that has as many rows as any group of `tile` may have.
    fn largest_group(&self, tile: &Tile) -> Tile {
        let axis = keyed_axis(tile);
        let longest = tile.groups[axis].iter().flatten().max().copied().unwrap_or(0);
        one_group(tile, axis, longest.saturating_mul(self.window.elements()))
    }

    /// The memory for the gathered tile, for the elements of each group, and for one group's rows
    /// and results.
    fn held_bytes(&self, tile: &Tile) -> u64 {
        let group = self.largest_group(tile);
        let elements = tile.region.elements().saturating_add(group.region.elements());
        let lists =
            (tile.region.shape()[keyed_axis(tile)] + tile.chunk_shape[keyed_axis(tile)]) * 32;
        let rows = product(tile.region.shape()[..=keyed_axis(tile)].iter().copied().chain([16]));
        let results: u64 = self.arrays.iter().map(|array| array.chunk_bytes(&group)).sum();
        elements.saturating_mul(self.element_bytes).saturating_add(lists + rows + results)
    }

    /// Writes the results of each group of `tile`, from the `rows` of its table.
    fn reduce_groups(
        &self,
        tile: &Tile,
        rows: &[&[u8]],
        work_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let (axis, keys) = tile.keys.as_ref().expect("a window comes with keys");
        let mut members = vec![Vec::new(); keys.lengths.len() + 1];
        (0..).zip(keys.groups.iter()).for_each(|(at, group)| members[group as usize].push(at));
        members.pop();

        let (shape, window) = (tile.region.shape(), self.window);
        let is_reduced = |at: usize| at != *axis && tile.groups[at].is_some() && shape[at] > 1;
        let table = WindowTable { rows, len: shape[*axis] as usize, window, members: &members };
        if !(0..shape.len()).any(is_reduced)
            && let Some(reduced) = self.reduce.reduce_windows(tile, &table, work_bytes, out)
        {
            return reduced.map(drop);
        }
        self.reduce_through_blocks(tile, &table, work_bytes, out)
    }

    /// Copies the windows of one group after another, and runs the ordinary exchange on them.
    fn reduce_through_blocks(
        &self,
        tile: &Tile,
        &WindowTable { rows: table, members, .. }: &WindowTable,
        work_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let (axis, keys) = tile.keys.as_ref().expect("a window comes with keys");
        let largest = self.largest_group(tile);
        let mut rows =
            Vec::with_capacity((largest.region.elements() * self.element_bytes) as usize);
        let mut results: Vec<_> =
            self.arrays.iter().map(|array| vec![0; array.chunk_bytes(&largest) as usize]).collect();
        for (array, chunk) in self.arrays.iter().zip(&mut *out) {
            fill(chunk, array.dtype.bytes(), array.fill);
        }
        let (len, shape) = (keys.groups.len(), tile.region.shape());
        let inner = |shape: &[u64]| product(shape[axis + 1..].iter().copied()) as usize;
        let (row_bytes, cells) =
            (inner(&shape) * self.element_bytes as usize, inner(&tile.chunk_shape));
        for (part, whole) in self.strips(&largest, *axis) {
            let portion = |all: usize| all / whole * part.start..all / whole * part.end;
            let mut strip = tile.clone();
            if whole > 1 {
                strip.region.0[axis + 1] = part.start as u64..part.end as u64;
                strip.chunk_shape[axis + 1] = part.len() as u64;
            }
            let strip_cells = inner(&strip.chunk_shape);
            let first_cell = part.start * strip_cells / part.len();
            for (number, members) in members.iter().enumerate() {
                let windows = || members.iter().flat_map(|&at| self.window.around(at, len));
                let pieces = || {
                    table.chunks(len as usize).flat_map(|series| {
                        windows().map(|at| &series[at as usize][portion(row_bytes)])
                    })
                };
                let group = one_group(&strip, *axis, windows().count() as u64);
                let own = results.iter_mut().zip(&self.arrays);
                let mut own: Vec<_> = own
                    .map(|(all, array)| &mut all[..array.chunk_bytes(&group) as usize])
                    .collect();
                rows.clear();
                pieces().for_each(|piece| rows.extend(piece));
                let chunk = Chunk { region: &group.region, bytes: &rows };
                local::run(&self.reduce, &group, chunk, work_bytes, &mut own)?;
                for ((array, from), to) in self.arrays.iter().zip(own).zip(&mut *out) {
                    let width = array.dtype.bytes();
                    let all_groups =
                        to.chunks_mut(cells * width * tile.chunk_shape[*axis] as usize);
                    for (from, to) in from.chunks(strip_cells * width).zip(all_groups) {
                        to[(number * cells + first_cell) * width..][..from.len()]
                            .copy_from_slice(from);
                    }
                }
            }
        }
        Ok(())
    }

    /// Cuts the axis after the keyed `axis` of a `group` into strips whose windows stay in the cache, if
    /// that axis is kept. Each is a range, with the length that it is a part of.
    fn strips(
        &self,
        group: &Tile,
        axis: usize,
    ) -> impl Iterator<Item = (Range<usize>, usize)> + use<> {
        let is_kept = group.groups.get(axis + 1).is_some_and(Option::is_none);
        let whole = if is_kept { group.region.shape()[axis + 1] } else { 1 };
        let group_bytes = (group.region.elements() * self.element_bytes).max(1);
        let (step, whole) = ((STRIP_BYTES * whole / group_bytes).max(1) as usize, whole as usize);
        (0..whole).step_by(step).map(move |start| (start..whole.min(start + step), whole))
    }
}

fn keyed_axis(tile: &Tile) -> usize {
    tile.keys.as_ref().expect("a window comes with keys").0
}

/// `tile` with one group of so many `rows` along `axis`.
fn one_group(tile: &Tile, axis: usize, rows: u64) -> Tile {
    let mut own = Tile::new(tile.region.clone(), tile.groups.clone(), tile.chunk_shape.clone());
    (own.region.0[axis], own.groups[axis], own.chunk_shape[axis]) = (0..rows, Some(vec![rows]), 1);
    own
}

impl Exchange for Windowed {
    fn name(&self) -> String {
        format!("gather, then {} of each window at the owners", self.reduce.name())
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        let held_bytes = self.held_bytes(tile);
        let group = local::work_bytes(&*self.reduce, &self.largest_group(tile));
        let work_bytes = held_bytes.saturating_add(group.start.max(CHECK_BYTES))
            ..held_bytes.saturating_add(group.end.max(CHECK_BYTES));
        TileCosts {
            values: self.gather.costs(tile).values,
            resident_work_bytes: work_bytes.clone(),
            streamed_work_bytes: work_bytes,
            ..TileCosts::default()
        }
    }

    fn codec(&self) -> &dyn BlockCodec {
        self.gather.codec()
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        self.gather.clone().sender(&unreduced(tile))
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        Box::new(Receiver { exchange: self, tile: tile.clone() })
    }
}

struct Receiver<'a> {
    exchange: &'a Windowed,
    tile: Tile,
}

impl BlockReceiver for Receiver<'_> {
    fn finish(
        &self,
        received: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let Self { exchange, tile } = self;
        let work_bytes = received.work_bytes.saturating_sub(exchange.held_bytes(tile));
        let (decoder, cells) = (&exchange.decoder, &Cells::new(&unreduced(tile)));
        let expected = Some(expected);
        let checked =
            &mut CheckedBlocks::new(received.blocks, cells, decoder.element_bytes(), expected);
        let row_len = product(tile.region.shape()[keyed_axis(tile) + 1..].iter().copied()) as usize;
        let mut gathered;
        let (rows, valid) = if let Some(found) = find_rows(decoder, cells, checked, row_len)? {
            found
        } else {
            gathered = local::zeroed(tile.region.elements() * exchange.element_bytes);
            let valid = assemble(decoder, cells, checked, &mut gathered)?;
            (gathered.chunks(row_len * decoder.element_bytes()).collect(), valid)
        };
        exchange.reduce_groups(tile, &rows, work_bytes, out)?;
        Ok(TileCounts { elements: checked.totals()?.1.elements, valid })
    }
}
