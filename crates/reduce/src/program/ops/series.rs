//! Functions of a whole series: all the values of one cell along one axis, in order.
//!
//! To add one, give [`SeriesFunction`] a keyword, and an arm in `apply`.

use std::ops::Range;

use gridshift_grid::{Dtype, Encoding, Tile, index::length, keyword_enum};

use super::{Operation, TileArray};
use crate::{Error, OutputArray, values::decode::ValueDecoder};

keyword_enum! {
    /// A function that makes a series of another, of the same length. Each is named as in xarray.
    #[serde(rename_all = "snake_case")]
    SeriesFunction as "function of a series" {
        Ffill = "ffill",
        Bfill = "bfill",
    }
}

impl SeriesFunction {
    /// Replaces the values of `series`, in which a missing one is NaN.
    fn apply(self, series: &mut [f64]) {
        match self {
            Self::Ffill => fill_gaps(series.iter_mut()),
            Self::Bfill => fill_gaps(series.iter_mut().rev()),
        }
    }

    /// The array that the function makes of one with this `encoding`.
    pub fn output(self, encoding: &Encoding) -> OutputArray {
        let decoded = if encoding.decoded.is_float() { encoding.decoded } else { Dtype::F64 };
        OutputArray::holding(&Encoding { decoded, ..Encoding::plain(Dtype::F64) })
    }
}

/// Gives each missing value the last valid one before it.
fn fill_gaps<'a>(values: impl Iterator<Item = &'a mut f64>) {
    let mut last_valid = f64::NAN;
    for value in values {
        if !value.is_nan() {
            last_valid = *value;
        }
        *value = last_valid;
    }
}

/// A [`SeriesFunction`] of each series in a tile, which is whole along their axis.
#[derive(Debug)]
pub(super) struct Series {
    function: SeriesFunction,
    axis: usize,
    /// The number of the input among the tile's arrays. It has the tile's own shape.
    input: usize,
    encoding: Encoding,
}

impl Series {
    pub fn new(function: SeriesFunction, axis: usize, input: usize, earlier: &[TileArray]) -> Self {
        Self { function, axis, input, encoding: earlier[input].0.encoding() }
    }
}

impl Operation for Series {
    fn arrays(&self) -> Vec<TileArray> {
        vec![(self.function.output(&self.encoding), 0)]
    }

    fn work_bytes(&self, tile: &Tile) -> Range<u64> {
        let bytes = (tile.chunk_shape.iter().product::<u64>() + tile.chunk_shape[self.axis]) * 8;
        bytes..bytes
    }

    fn run(
        &self,
        tile: &Tile,
        earlier: &[&[u8]],
        _: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let mut values = vec![0.0; tile.chunk_shape.iter().product::<u64>() as usize];
        ValueDecoder::new(&self.encoding, false).values(earlier[self.input], &mut values);
        let step = tile.chunk_shape[self.axis + 1..].iter().product::<u64>() as usize;
        let mut series = vec![0.0; length(&tile.region.0[self.axis]) as usize];
        // The padding of the other axes is taken for series too. It is missing, and is never read.
        for block in values.chunks_mut(tile.chunk_shape[self.axis] as usize * step) {
            for first in 0..step {
                series
                    .iter_mut()
                    .zip(block[first..].iter().step_by(step))
                    .for_each(|(to, from)| *to = *from);
                self.function.apply(&mut series);
                block[first..]
                    .iter_mut()
                    .step_by(step)
                    .zip(&series)
                    .for_each(|(to, from)| *to = *from);
            }
        }
        for (bytes, value) in out[0].as_chunks_mut().0.iter_mut().zip(values) {
            *bytes = if value.is_nan() { f64::NAN } else { value }.to_ne_bytes();
        }
        Ok(())
    }
}
