//! Blocks of consecutive elements, and their labels, as xarray's `coarsen` has them (journal 1060).

use std::ops::Add;

use serde::{Deserialize, Serialize};

use super::Labels;
use crate::{
    AxisChunks,
    index::{product, unravel},
};

/// How one axis is cut into blocks of equal length. The first and the last may lack some elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    /// The number of elements on the axis.
    pub elements: u64,
    /// The length of a whole block.
    pub length: u64,
    /// How many elements the first block lacks.
    pub padding: u64,
}

impl Blocks {
    /// The number of blocks.
    pub fn count(self) -> u64 {
        (self.padding + self.elements).div_ceil(self.length)
    }

    /// How many elements each block has.
    pub fn extents(self) -> AxisChunks {
        let start =
            |block: u64| (block * self.length).saturating_sub(self.padding).min(self.elements);
        AxisChunks::from_lengths((0..self.count()).map(|block| start(block + 1) - start(block)))
    }

    /// The element that has this `place` in `block`, unless it is lacking.
    fn element(self, block: u64, place: u64) -> Option<u64> {
        (block * self.length + place).checked_sub(self.padding).filter(|at| *at < self.elements)
    }
}

impl Labels {
    /// The mean of each block of these labels, which are in C order along `axes`. `None` for text.
    ///
    /// Numbers along one axis have the bits of xarray's means, so that the two libraries' results align.
    pub fn block_means(&self, axes: &[Blocks], skips_nan: bool) -> Option<Self> {
        let (counts, lengths) =
            (|| axes.iter().map(|axis| axis.count()), || axes.iter().map(|axis| axis.length));
        let members = |block: u64| -> Vec<Option<u64>> {
            let block = unravel(block, counts());
            // This allocates nothing, since it runs for each of a mesh's millions of cells.
            let element = |mut place: u64| {
                let (mut index, mut stride) = (0, 1);
                for (axis, &block) in axes.iter().zip(&block).rev() {
                    index += stride * axis.element(block, place % axis.length)?;
                    (place, stride) = (place / axis.length, stride * axis.elements);
                }
                Some(index)
            };
            (0..product(lengths())).map(element).collect()
        };
        let blocks = (0..product(counts())).map(members);
        let floats = |value: &dyn Fn(u64) -> f64, single_precision| {
            let mean_of = |block: Vec<Option<u64>>| {
                if !skips_nan && block.iter().flatten().any(|&at| value(at).is_nan()) {
                    return f64::NAN;
                }
                mean(block.into_iter().map(|at| at.map_or(f64::NAN, value)), single_precision)
            };
            Self::Floats { values: blocks.clone().map(mean_of).collect(), single_precision }
        };
        match self {
            Self::Integers(values) => Some(floats(&|at| values.get(at) as f64, false)),
            Self::Floats { values, single_precision } => {
                Some(floats(&|at| values[at as usize], *single_precision))
            }
            Self::Times(times) => {
                times.means(blocks.map(|block| block.into_iter().flatten())).map(Self::Times)
            }
            Self::Text(_) => None,
        }
    }
}

/// The mean of the `values` that are not NaN, as `numpy.nanmean` rounds it.
fn mean(values: impl Iterator<Item = f64>, single_precision: bool) -> f64 {
    let mut valid = 0_u64;
    let or_zero = |value: f64| {
        valid += u64::from(!value.is_nan());
        if value.is_nan() { 0.0 } else { value }
    };
    let values: Vec<_> = values.map(or_zero).collect();
    if single_precision {
        let sum = pairwise_sum(&values.iter().map(|&value| value as f32).collect::<Vec<_>>());
        f64::from((f64::from(sum) / valid as f64) as f32)
    } else {
        pairwise_sum(&values) / valid as f64
    }
}

/// NumPy's pairwise summation, from `numpy/_core/src/umath/loops_utils.h.src`.
fn pairwise_sum<T: Add<Output = T> + Copy + Default>(values: &[T]) -> T {
    const LANES: usize = 8;
    const MAX_LEAF: usize = 128;
    if values.len() > MAX_LEAF {
        let (first, second) = values.split_at(values.len() / 2 / LANES * LANES);
        return pairwise_sum(first) + pairwise_sum(second);
    }
    let (rows, rest) = values.as_chunks::<LANES>();
    let add = |sums: [T; LANES], row: &[T; LANES]| std::array::from_fn(|at| sums[at] + row[at]);
    let sums = rows.iter().fold([T::default(); LANES], add);
    let half = |at: usize| (sums[at] + sums[at + 1]) + (sums[at + 2] + sums[at + 3]);
    rest.iter().fold(half(0) + half(4), |sum, &value| sum + value)
}
