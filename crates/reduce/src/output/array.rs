//! The arrays that a request makes of one variable.

use gridshift_grid::{Dtype, Encoding, NumericLabels, Tile};

use crate::{Reduction, ResultType};

/// One result array of a variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutputArray {
    /// The reduction's name, or empty for a rechunk.
    pub suffix: &'static str,
    /// The type of the array's elements.
    pub dtype: Dtype,
    /// Values for each cell: the number of quantiles, or 1.
    pub layers: u64,
    /// The bits of the array's fill value, which for a reduction is never a plausible result.
    pub fill: u64,
    /// The type that xarray would give the values, which may be narrower than `dtype`. Comparisons
    /// depend on it. `None` for booleans.
    pub numpy_type: Option<Dtype>,
}

impl OutputArray {
    /// The count of valid values, which is the last array of every request that reduces.
    pub const COUNT: Self = OutputArray {
        suffix: "count",
        dtype: Dtype::I64,
        layers: 1,
        fill: -1_i64 as u64,
        numpy_type: Some(Dtype::I64),
    };

    /// The array that `reduction` writes for a variable of this `encoding`.
    pub fn of(reduction: &Reduction, encoding: &Encoding) -> Self {
        if let Some(array) = reduction.merged_array() {
            return array;
        }
        let is_sum = reduction.name() == "sum";
        // The sum of a source's own booleans is `float64`, like that of its integers.
        let is_stored_mask = encoding.dtype == Dtype::I8 && encoding.missing.is_empty();
        let dtype = match reduction.spec().result {
            ResultType::ValidCount => return Self::count_beside(reduction),
            ResultType::Float if is_sum && encoding.is_boolean && !is_stored_mask => Dtype::I64,
            ResultType::Float | ResultType::SquaredFloat | ResultType::Dimensionless => Dtype::F64,
            ResultType::Integer => Dtype::I64,
            ResultType::InputValue => encoding.extreme_type,
            ResultType::Coordinate => reduction.labels().map_or(Dtype::I64, NumericLabels::dtype),
        };
        let (dtype, fill) = match dtype {
            // The least integer is also NumPy's NaT.
            Dtype::I64 => (dtype, i64::MIN as u64),
            Dtype::U64 => (dtype, u64::MAX),
            Dtype::F32 if reduction.labels().is_none() => (dtype, f32::NAN.to_bits().into()),
            // cftime would decode NaN as the reference date. It refuses this number (journal 061).
            _ if reduction.labels().is_some_and(NumericLabels::needs_cftime) => {
                (Dtype::F64, (i64::MIN as f64).to_bits())
            }
            _ => (Dtype::F64, f64::NAN.to_bits()),
        };
        let layers = reduction.layers();
        // NumPy interpolates in `float64`. A method that picks one of the values keeps their type.
        let interpolates = reduction.quantile_levels().is_some() && !reduction.picks_a_value();
        let numpy_type = match reduction.spec().result {
            _ if encoding.is_boolean && reduction.picks_a_value() => None,
            ResultType::InputValue => Some(encoding.decoded),
            ResultType::Float if is_sum && !encoding.decoded.is_float() => Some(Dtype::I64),
            ResultType::Float | ResultType::SquaredFloat
                if encoding.decoded.is_float() && !interpolates =>
            {
                Some(encoding.decoded)
            }
            _ => Some(dtype),
        };
        OutputArray { suffix: reduction.name(), dtype, layers, fill, numpy_type }
    }

    /// The count that goes with `reduction`. It has a layer for each of any groups.
    fn count_beside(reduction: &Reduction) -> Self {
        Self { layers: reduction.groups().unwrap_or(1), ..Self::COUNT }
    }

    /// The array that holds elements of this `encoding` as they are.
    pub fn holding(encoding: &Encoding) -> Self {
        let Encoding { dtype, fill, decoded, is_boolean, .. } = *encoding;
        Self { suffix: "", dtype, layers: 1, fill, numpy_type: (!is_boolean).then_some(decoded) }
    }

    /// How a later operation reads the elements of a computed array.
    pub fn encoding(&self) -> Encoding {
        let decoded = self.numpy_type.unwrap_or(Dtype::I8);
        let is_wide = self.dtype.is_wide_integer() && decoded.is_wide_integer();
        Encoding {
            fill: self.fill,
            missing: if self.dtype.is_float() { Vec::new() } else { vec![self.fill] },
            decoded,
            extreme_type: if is_wide { self.dtype } else { Dtype::F64 },
            is_boolean: self.numpy_type.is_none(),
            ..Encoding::plain(self.dtype)
        }
    }

    /// The size of the array's chunk for `tile`.
    pub fn chunk_bytes(&self, tile: &Tile) -> u64 {
        tile.chunk_shape.iter().product::<u64>() * self.cell_bytes()
    }

    /// The size of one cell, with all its layers.
    pub fn cell_bytes(&self) -> u64 {
        self.layers * self.dtype.bytes() as u64
    }
}

/// The result arrays of a variable. A rechunk has one, of the stored type. Otherwise there is one
/// for each of `reductions` in order, except that the count is always there, and last.
pub fn output_arrays(reductions: &[Reduction], encoding: &Encoding) -> Vec<OutputArray> {
    if reductions.is_empty() {
        return vec![OutputArray::holding(encoding)];
    }
    let others = reductions.iter().filter(|own| own.spec().result != ResultType::ValidCount);
    let count = OutputArray::count_beside(&reductions[0]);
    others.map(|own| OutputArray::of(own, encoding)).chain([count]).collect()
}
