//! Functions of a series: the values of one cell along one axis, in order.
//!
//! To add one, give [`SeriesFunction`] a variant. `docs/extending.md` lists the other steps.

use std::{fmt, ops::Range};

use gridshift_grid::{
    Dtype, Encoding, InvalidRequest, Tile,
    index::{length, product, ravel, total, unravel},
};
use serde::{Deserialize, Serialize};

use super::{
    Operation, TileArray,
    bootstrap::Bootstrap,
    filter::Filter,
    gaps::{Interpolation, repeat_last},
    rolling::{
        Rolling,
        RollingReduction::{Count, Quantile},
    },
    rolling_rows,
};
use crate::{
    Cancellation, Error, OutputArray, Window,
    output::fill,
    simd::LANES,
    values::decode::{ValueDecoder, ValueRange},
};

/// Neighbouring series are decoded together, in a *strip* of about this many values that stays in the
/// cache. One series alone would use a single value of each cache line (journal 1501).
const STRIP_LEN: u64 = 1 << 16;

/// A function that makes a series of another, of the same length. Those that xarray has are named as there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// Like `Ffill`, for only so many values of each gap.
    FfillUpTo(u64),
    /// Like `Bfill`, for only so many values of each gap.
    BfillUpTo(u64),
    /// Fills each gap from the valid values on both sides.
    InterpolateNa(Interpolation),
    /// The sum up to each element, of the elements in its group. The groups' numbers are given as
    /// arithmetic progressions: a start, a step and a count.
    GroupedCumsum(Vec<[u64; 3]>),
    /// A weighted sum of the window around each element.
    Filter(Filter),
}

impl fmt::Display for SeriesFunction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ffill => f.write_str("ffill"),
            Self::Bfill => f.write_str("bfill"),
            Self::Cumsum => f.write_str("cumsum"),
            Self::FfillUpTo(limit) => write!(f, "ffill limit={limit}"),
            Self::BfillUpTo(limit) => write!(f, "bfill limit={limit}"),
            Self::InterpolateNa(how) => write!(f, "interpolate_na method={}", how.method),
            Self::GroupedCumsum(_) => f.write_str("cumsum of each group"),
            Self::Rolling(rolling) => rolling.fmt(f),
            Self::Filter(filter) => write!(f, "filter of {} weights", filter.weights.len()),
            Self::Bootstrap(bootstrap) => {
                write!(f, "bootstrap of percentile {}", bootstrap.percent)
            }
        }
    }
}

impl SeriesFunction {
    /// Refuses parameters that have no meaning for a series of `len` values.
    pub fn check(&self, len: u64) -> Result<(), InvalidRequest> {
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
            Self::Rolling(rolling) if !rolling.has_valid_level() => Err(InvalidRequest::Plan(
                "a rolling quantile, and no other reduction, needs a level from 0 to 1".into(),
            )),
            Self::Filter(filter) if !filter.is_valid() => Err(InvalidRequest::Plan(
                "a filter needs from 1 to 65,536 weights, and fewer than those `after` an element"
                    .into(),
            )),
            Self::InterpolateNa(how) if !how.is_valid(len) => Err(InvalidRequest::Plan(
                "an interpolation needs a positive step from each element to the next".into(),
            )),
            Self::GroupedCumsum(runs)
                if total(runs.iter().map(|run| run[2])) != len || group_count(runs) > len =>
            {
                Err(InvalidRequest::Plan(format!(
                    "each of {len} elements needs a group below that"
                )))
            }
            _ => Ok(()),
        }
    }

    /// The neighbours that the result at an element depends on. `None` if it needs the whole series.
    pub fn reach(&self) -> Option<Window> {
        match self {
            Self::Ffill
            | Self::Bfill
            | Self::Cumsum
            | Self::GroupedCumsum(_)
            | Self::Bootstrap(_) => None,
            Self::FfillUpTo(limit) => Some(Window { before: *limit, after: 0 }),
            Self::BfillUpTo(limit) => Some(Window { before: 0, after: *limit }),
            Self::InterpolateNa(how) => how.reach(),
            Self::Rolling(rolling) => Some(rolling.reach()),
            Self::Filter(filter) => Some(filter.reach()),
        }
    }

    /// The most that [`apply`](Self::apply) allocates for a series of `len` values.
    fn work_bytes(&self, len: u64) -> u64 {
        match self {
            Self::Ffill
            | Self::Bfill
            | Self::FfillUpTo(_)
            | Self::BfillUpTo(_)
            | Self::Cumsum
            | Self::Filter(_) => 0,
            Self::InterpolateNa(_) => Interpolation::work_bytes(len),
            Self::GroupedCumsum(runs) => 8 * group_count(runs),
            Self::Rolling(rolling) => rolling.work_bytes(len, 1),
            Self::Bootstrap(bootstrap) => bootstrap.work_bytes(len),
        }
    }

    /// Replaces the values of `series`, in which a missing one is NaN. The others lie in `range`.
    fn apply(&self, series: &mut [f64], range: ValueRange) {
        match self {
            Self::Ffill => repeat_last(series.iter_mut(), u64::MAX),
            Self::Bfill => repeat_last(series.iter_mut().rev(), u64::MAX),
            Self::FfillUpTo(limit) => repeat_last(series.iter_mut(), *limit),
            Self::BfillUpTo(limit) => repeat_last(series.iter_mut().rev(), *limit),
            Self::InterpolateNa(how) => how.apply(series),
            Self::Cumsum => accumulate(series, &[[0, 0, u64::MAX]], &mut [EMPTY_SUM]),
            Self::GroupedCumsum(runs) => {
                accumulate(series, runs, &mut vec![EMPTY_SUM; group_count(runs) as usize]);
            }
            Self::Rolling(rolling) => rolling.apply(series, 1, range),
            Self::Bootstrap(bootstrap) => bootstrap.apply(series),
            Self::Filter(filter) => filter.apply(series, 1),
        }
    }

    /// Like [`apply`](Self::apply), for each column of a table. `series` has room for one.
    fn apply_to_columns(
        &self,
        table: &mut [f64],
        series: &mut [f64],
        range: ValueRange,
    ) -> Result<(), Error> {
        let width = table.len() / series.len();
        Cancellation::check()?;
        if let Self::Filter(filter) = self {
            filter.apply(table, width);
            return Ok(());
        }
        if matches!(self, Self::Rolling(rolling) if rolling_rows::apply(*rolling, table, width, range))
        {
            return Ok(());
        }
        for column in 0..width {
            Cancellation::check()?;
            for (value, row) in series.iter_mut().zip(table.chunks_exact(width)) {
                *value = row[column];
            }
            self.apply(series, range);
            for (value, row) in series.iter().zip(table.chunks_exact_mut(width)) {
                row[column] = *value;
            }
        }
        Ok(())
    }

    /// The array that the function makes of one with this `encoding`. Its elements take 8 bytes,
    /// though later maps compute in the type that xarray would give them, which may be narrower.
    pub fn output(&self, encoding: &Encoding) -> OutputArray {
        let floats = |decoded| Encoding { decoded, ..Encoding::plain(Dtype::F64) };
        let integers = |dtype, fill| Encoding { fill, ..Encoding::plain(dtype) };
        OutputArray::holding(&match (self, encoding.decoded) {
            (
                Self::Bootstrap(_)
                | Self::Filter(_)
                | Self::Rolling(Rolling { reduction: Count | Quantile, .. }),
                _,
            ) => floats(Dtype::F64),
            (_, float) if float.is_float() => floats(float),
            (
                Self::Cumsum | Self::GroupedCumsum(_),
                Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64,
            ) if !encoding.is_boolean => integers(Dtype::U64, u64::MAX),
            (Self::Cumsum | Self::GroupedCumsum(_), _) => {
                integers(Dtype::I64, i64::MIN.cast_unsigned())
            }
            _ => floats(Dtype::F64),
        })
    }
}

/// Adding to -0.0 changes nothing, not even the sign of a zero.
const EMPTY_SUM: f64 = -0.0;

/// One more than the greatest number in `runs`.
fn group_count(runs: &[[u64; 3]]) -> u64 {
    let end =
        |&[start, step, count]: &[u64; 3]| total([start, product([step, count.max(1) - 1]), 1]);
    runs.iter().map(end).max().unwrap_or(0)
}

/// Replaces each value by the sum of its group up to it, as `numpy.nancumsum` does: in order, with 0
/// for NaN. `runs` has the index of each value's group in `sums`.
fn accumulate(series: &mut [f64], runs: &[[u64; 3]], sums: &mut [f64]) {
    let mut values = series.iter_mut();
    for &[start, step, count] in runs {
        for (at, value) in (0..count).zip(&mut values) {
            let sum = &mut sums[(start + at * step) as usize];
            *sum += if value.is_nan() { 0.0 } else { *value };
            *value = *sum;
        }
    }
}

/// Fails if one of these integers is so large that `f64` may have rounded it.
pub(super) fn check_exact(integers: &[f64]) -> Result<(), Error> {
    const LIMIT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
    let may_be_rounded =
        integers.iter().fold(false, |is_large, integer| is_large | (integer.abs() >= LIMIT));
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
        let (len, elements) =
            (tile.chunk_shape[self.axis], tile.chunk_shape.iter().product::<u64>());
        let strip_len = STRIP_LEN.max(len * LANES as u64).min(elements);
        let bytes = (strip_len + len) * 8
            + self.function.work_bytes(len)
            + rolling_rows::work_bytes(strip_len);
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
        let [step, result_step] = [tile, tile.grouping(0)].map(|Tile { chunk_shape, .. }| {
            chunk_shape[self.axis + 1..].iter().product::<u64>() as usize
        });
        let Tile { region, chunk_shape, .. } = tile.grouping(0);
        if region.shape() != *chunk_shape {
            fill(out[0], result.dtype.bytes(), result.fill);
        }
        let (footprint, core) = (&tile.region.0[self.axis], &region.0[self.axis]);
        let core = (core.start - footprint.start) as usize..(core.end - footprint.start) as usize;
        let len = length(footprint) as usize;
        let max_width =
            (STRIP_LEN as usize / len.max(1)).clamp(LANES, rolling_rows::MAX_WIDTH).min(step);
        let (mut values, mut series) = (vec![0.0; len * max_width], vec![0.0; len]);
        let elements: &mut [[u8; 8]] = out[0].as_chunks_mut().0;
        let mut starts = self.starts(tile).filter(|_| len > 0).peekable();
        while let Some([start, result_start]) = starts.next() {
            let is_next = |&index: &usize| {
                starts.next_if_eq(&[start + index, result_start + index]).is_some()
            };
            let width = 1 + (1..max_width).take_while(is_next).count();
            let strip = &mut values[..len * width];
            let run_len = if width == step { strip.len() } else { width };
            for (run, first) in strip.chunks_exact_mut(run_len).zip((start..).step_by(step)) {
                decoder.values(&earlier[self.input][first * decoder.element_bytes()..], run);
            }
            if decoder.is_wide_integer() {
                check_exact(strip)?;
            }
            self.function.apply_to_columns(strip, &mut series, decoder.range())?;
            if !result.dtype.is_float() {
                check_exact(strip)?;
            }
            let rows = strip[core.start * width..core.end * width].chunks_exact(width);
            for (row, first) in rows.zip((result_start..).step_by(result_step)) {
                for (element, &value) in elements[first..first + width].iter_mut().zip(row) {
                    *element = match result.dtype {
                        _ if value.is_nan() => result.fill.to_ne_bytes(),
                        Dtype::F64 => value.to_ne_bytes(),
                        _ => (value as i64).to_ne_bytes(),
                    };
                }
            }
        }
        Ok(())
    }
}
