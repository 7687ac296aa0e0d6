//! Functions of a series: the values of one cell along one axis, in order.
//!
//! To add one, give [`SeriesFunction`] a variant. `docs/extending.md` lists the other steps.

use std::{fmt, ops::Range};

use gridshift_grid::{
    Dtype, Encoding, InvalidRequest, Tile,
    index::{length, ravel, unravel},
};
use serde::{Deserialize, Serialize};

use super::{Operation, TileArray, bootstrap::Bootstrap, rolling::Rolling};
use crate::{
    Cancellation, Error, OutputArray, Window,
    output::fill,
    values::decode::{ValueDecoder, ValueRange},
};

/// A function that makes a series of another, of the same length. Those that xarray has are named as there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeriesFunction {
    /// Fills each gap with the valid value before it.
    Ffill,
    /// Fills each gap with the valid value after it.
    Bfill,
    /// The sum up to each element.
    Cumsum,
    /// A reduction of the window around each element.
    Rolling(Rolling),
    /// How often each day exceeds the bootstrapped percentile of its day of the year.
    Bootstrap(Bootstrap),
}

impl fmt::Display for SeriesFunction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ffill => f.write_str("ffill"),
            Self::Bfill => f.write_str("bfill"),
            Self::Cumsum => f.write_str("cumsum"),
            Self::Rolling(rolling) => rolling.fmt(f),
            Self::Bootstrap(bootstrap) => {
                write!(f, "bootstrap of percentile {}", bootstrap.percent)
            }
        }
    }
}

impl SeriesFunction {
    /// Refuses parameters that have no meaning.
    pub fn check(self) -> Result<(), InvalidRequest> {
        match self {
            Self::Rolling(Rolling { window: 0, .. } | Rolling { min_periods: 0, .. }) => {
                Err(InvalidRequest::Plan(
                    "a rolling `window` and `min_periods` must be at least 1".into(),
                ))
            }
            Self::Bootstrap(bootstrap) if !bootstrap.is_valid() => Err(InvalidRequest::Plan(
                "a bootstrap needs a percentage, an odd window of up to 61 days, and real years"
                    .into(),
            )),
            _ => Ok(()),
        }
    }

    /// The neighbours that the result at an element depends on. `None` if it needs the whole series.
    pub fn reach(self) -> Option<Window> {
        match self {
            Self::Ffill | Self::Bfill | Self::Cumsum | Self::Bootstrap(_) => None,
            Self::Rolling(rolling) => Some(rolling.reach()),
        }
    }

    /// The most that [`apply`](Self::apply) allocates for a series of `len` values.
    fn work_bytes(self, len: u64) -> u64 {
        match self {
            Self::Ffill | Self::Bfill | Self::Cumsum => 0,
            Self::Rolling(rolling) => rolling.work_bytes(len),
            Self::Bootstrap(bootstrap) => bootstrap.work_bytes(len),
        }
    }

    /// Replaces the values of `series`, in which a missing one is NaN. The others lie in `range`.
    fn apply(self, series: &mut [f64], range: ValueRange) {
        match self {
            Self::Ffill => fill_gaps(series.iter_mut()),
            Self::Bfill => fill_gaps(series.iter_mut().rev()),
            Self::Cumsum => accumulate(series),
            Self::Rolling(rolling) => rolling.apply(series, range),
            Self::Bootstrap(bootstrap) => bootstrap.apply(series),
        }
    }

    /// The array that the function makes of one with this `encoding`. Its elements take 8 bytes,
    /// though later maps compute in the type that xarray would give them, which may be narrower.
    pub fn output(self, encoding: &Encoding) -> OutputArray {
        let floats = |decoded| Encoding { decoded, ..Encoding::plain(Dtype::F64) };
        let integers = |dtype, fill| Encoding { fill, ..Encoding::plain(dtype) };
        OutputArray::holding(&match (self, encoding.decoded) {
            (Self::Bootstrap(_), _) => floats(Dtype::F64),
            (_, float) if float.is_float() => floats(float),
            (Self::Cumsum, Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64)
                if !encoding.is_boolean =>
            {
                integers(Dtype::U64, u64::MAX)
            }
            (Self::Cumsum, _) => integers(Dtype::I64, i64::MIN.cast_unsigned()),
            _ => floats(Dtype::F64),
        })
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

/// Replaces each value by the sum up to it, as `numpy.nancumsum` does: in order, with 0 for NaN.
fn accumulate(series: &mut [f64]) {
    // Adding to -0.0 changes nothing, not even the sign of a zero.
    let mut sum = -0.0;
    for value in series {
        sum += if value.is_nan() { 0.0 } else { *value };
        *value = sum;
    }
}

/// Fails if one of these integers is so large that `f64` may have rounded it.
fn check_exact(integers: &[f64]) -> Result<(), Error> {
    const LIMIT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
    let may_be_rounded = integers.iter().any(|integer| integer.abs() >= LIMIT);
    if may_be_rounded { Err(Error::IntegerRange) } else { Ok(()) }
}

/// A [`SeriesFunction`] of each series in a tile's footprint. The results in its halo are dropped.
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

    /// Where each series of `tile` starts among its gathered elements, and in its result chunk. None
    /// lies in the padding.
    fn starts(&self, tile: &Tile) -> impl Iterator<Item = [usize; 2]> {
        let mut lengths = tile.region.shape();
        lengths[self.axis] = 1;
        (0..lengths.iter().product()).map(move |number| {
            let position = unravel(number, lengths.iter().copied());
            [tile, tile.grouping(0)].map(|Tile { chunk_shape, .. }| {
                ravel(position.iter().copied().zip(chunk_shape.iter().copied())) as usize
            })
        })
    }
}

impl Operation for Series {
    fn arrays(&self) -> Vec<TileArray> {
        vec![(self.function.output(&self.encoding), 0)]
    }

    fn work_bytes(&self, tile: &Tile) -> Range<u64> {
        let len = tile.chunk_shape[self.axis];
        let bytes =
            (tile.chunk_shape.iter().product::<u64>() + len) * 8 + self.function.work_bytes(len);
        bytes..bytes
    }

    fn run(
        &self,
        tile: &Tile,
        earlier: &[&[u8]],
        _: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let (decoder, result) =
            (ValueDecoder::new(&self.encoding, false), self.function.output(&self.encoding));
        let mut values = vec![0.0; tile.chunk_shape.iter().product::<u64>() as usize];
        decoder.values(earlier[self.input], &mut values);
        let [step, result_step] = [tile, tile.grouping(0)].map(|Tile { chunk_shape, .. }| {
            chunk_shape[self.axis + 1..].iter().product::<u64>() as usize
        });
        let (footprint, core) = (&tile.region.0[self.axis], &tile.grouping(0).region.0[self.axis]);
        let core = (core.start - footprint.start) as usize..(core.end - footprint.start) as usize;
        let mut series = vec![0.0; length(footprint) as usize];
        fill(out[0], result.dtype.bytes(), result.fill);
        let elements: &mut [[u8; 8]] = out[0].as_chunks_mut().0;
        for [start, result_start] in self.starts(tile) {
            for (value, decoded) in series.iter_mut().zip(values[start..].iter().step_by(step)) {
                *value = *decoded;
            }
            if decoder.is_wide_integer() {
                check_exact(&series)?;
            }
            Cancellation::check()?;
            self.function.apply(&mut series, decoder.range());
            if !result.dtype.is_float() {
                check_exact(&series)?;
            }
            let results = elements[result_start..].iter_mut().step_by(result_step);
            for (element, &value) in results.zip(&series[core.clone()]) {
                *element = match result.dtype {
                    _ if value.is_nan() => result.fill.to_ne_bytes(),
                    Dtype::F64 => value.to_ne_bytes(),
                    _ => (value as i64).to_ne_bytes(),
                };
            }
        }
        Ok(())
    }
}
