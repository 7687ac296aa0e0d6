//! A rolling window along several axes. It moves along one of them, and at each step takes in a whole
//! cross-section of the others (journal 1522).

use std::ops::Range;

use gridshift_grid::{
    Encoding, Tile,
    index::{length, product, ravel, unravel},
};

use super::{Operation, SeriesFunction, TileArray, rolling::Rolling, series::check_exact};
use crate::{Cancellation, Error, Window, output::fill, values::decode::ValueDecoder};

#[derive(Debug)]
pub(super) struct RollingAcross {
    /// The reduction, and the window along `axis`.
    pub rolling: Rolling,
    pub axis: usize,
    /// The window along each further axis.
    pub across: Vec<(usize, Window)>,
    /// The number of the input among the tile's arrays. It has the tile's own shape.
    pub input: usize,
    pub encoding: Encoding,
}

impl RollingAcross {
    /// Where the series start, among the gathered elements of `tile`, that the windows of the series
    /// at this `position` in its core take in.
    fn neighbours(&self, tile: &Tile, position: &[u64]) -> Vec<usize> {
        let mut taken: Vec<_> = position.iter().map(|&at| at..at + 1).collect();
        for &(axis, window) in &self.across {
            let (footprint, core) = (&tile.region.0[axis], &tile.grouping(0).region.0[axis]);
            let at = core.start - footprint.start + position[axis];
            taken[axis] = window.around(at, length(footprint));
        }
        taken.iter().zip(&tile.chunk_shape).fold(vec![0], |starts, (taken, &len)| {
            let row =
                |start: usize| taken.clone().map(move |at| start * len as usize + at as usize);
            starts.into_iter().flat_map(row).collect()
        })
    }
}

impl Operation for RollingAcross {
    fn arrays(&self) -> Vec<TileArray> {
        vec![(SeriesFunction::Rolling(self.rolling).output(&self.encoding), 0)]
    }

    fn work_bytes(&self, Tile { chunk_shape, .. }: &Tile) -> Range<u64> {
        let width = |&(axis, window): &(usize, Window)| window.elements().min(chunk_shape[axis]);
        let (len, width) = (chunk_shape[self.axis], product(self.across.iter().map(width)));
        let values = product(chunk_shape.iter().copied()) + (len + 4) * width;
        let bytes = 8 * values + self.rolling.work_bytes(len, width);
        bytes..bytes
    }

    fn run(
        &self,
        tile: &Tile,
        earlier: &[&[u8]],
        _: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let (decoder, missing) =
            (ValueDecoder::new(&self.encoding, false), self.arrays()[0].0.fill);
        let mut values = vec![0.0; product(tile.chunk_shape.iter().copied()) as usize];
        decoder.values(earlier[self.input], &mut values);
        fill(out[0], size_of::<f64>(), missing);
        let results: &mut [[u8; 8]] = out[0].as_chunks_mut().0;

        let core = tile.grouping(0);
        let [step, result_step] = [tile, core]
            .map(|own| product(own.chunk_shape[self.axis + 1..].iter().copied()) as usize);
        let (footprint, kept) = (&tile.region.0[self.axis], &core.region.0[self.axis]);
        let kept = (kept.start - footprint.start) as usize..(kept.end - footprint.start) as usize;
        let (mut lengths, mut table) = (core.region.shape(), Vec::new());
        lengths[self.axis] = 1;
        for number in 0..product(lengths.iter().copied()) {
            Cancellation::check()?;
            let position = unravel(number, lengths.iter().copied());
            let starts = self.neighbours(tile, &position);
            table.clear();
            table.reserve_exact(length(footprint) as usize * starts.len());
            for offset in (0..length(footprint) as usize).map(|at| at * step) {
                table.extend(starts.iter().map(|start| values[start + offset]));
            }
            if decoder.is_wide_integer() {
                check_exact(&table)?;
            }
            self.rolling.apply(&mut table, starts.len(), decoder.range());
            let first = ravel(position.into_iter().zip(core.chunk_shape.iter().copied()));
            let own = results[first as usize..].iter_mut().step_by(result_step);
            for (result, value) in own.zip(&table[kept.clone()]) {
                *result = if value.is_nan() { missing } else { value.to_bits() }.to_ne_bytes();
            }
        }
        Ok(())
    }
}
