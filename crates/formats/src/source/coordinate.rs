//! Coordinates, in the same terms for every format.

use gridshift_grid::Encoding;
use zarrs::array::{ArrayBytes, DataType, FillValue, data_type};

use crate::Attributes;

/// An array that describes the data: a dimension, scalar or auxiliary coordinate, its bounds, or a
/// grid mapping (CF conventions, sections 5 and 7.1).
#[derive(Clone, Debug)]
pub struct Coordinate {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// Its attributes as xarray would write them in Zarr v3, whatever the source's format. Dates
    /// that were stored as `datetime64` have CF `units` here.
    pub attributes: Attributes,
    /// How its stored values are masked and scaled. `None` if they are not numbers.
    pub encoding: Option<Encoding>,
}

/// The stored values of all or part of a [`Coordinate`], in C order and native byte order.
///
/// A result copies coordinates unchanged, and they may hold strings or any other NumPy type. So
/// this uses zarrs' in-memory model of element types, whichever format the values came from.
#[derive(Clone, Debug)]
pub struct CoordinateValues {
    pub(crate) data_type: DataType,
    pub(crate) fill_value: FillValue,
    pub(crate) bytes: ArrayBytes<'static>,
}

impl CoordinateValues {
    /// 64-bit integers, in an array whose unwritten elements read as `fill_value`.
    pub fn integers(values: &[i64], fill_value: i64) -> Self {
        let bytes = bytemuck::cast_slice::<_, u8>(values).to_vec().into();
        Self { data_type: data_type::int64(), fill_value: fill_value.into(), bytes }
    }

    /// 64-bit floats, in an array whose unwritten elements read as NaN.
    pub fn floats(values: &[f64]) -> Self {
        let bytes = bytemuck::cast_slice::<_, u8>(values).to_vec().into();
        Self { data_type: data_type::float64(), fill_value: f64::NAN.into(), bytes }
    }
}
