//! What the stored bits of a variable mean.

use serde::{Deserialize, Serialize};

use crate::keyword_enum;

keyword_enum! {
    /// The type of an element, named as NumPy and Zarr v3 name it.
    Dtype as "data type" {
        I8 = "int8",
        I16 = "int16",
        I32 = "int32",
        I64 = "int64",
        U8 = "uint8",
        U16 = "uint16",
        U32 = "uint32",
        U64 = "uint64",
        F16 = "float16",
        F32 = "float32",
        F64 = "float64",
    }
}

impl Dtype {
    /// The size of one element, in bytes.
    pub fn bytes(self) -> usize {
        match self {
            Self::I8 | Self::U8 => 1,
            Self::I16 | Self::U16 | Self::F16 => 2,
            Self::I32 | Self::U32 | Self::F32 => 4,
            Self::I64 | Self::U64 | Self::F64 => 8,
        }
    }

    /// Whether this is a floating-point type.
    pub fn is_float(self) -> bool {
        matches!(self, Self::F16 | Self::F32 | Self::F64)
    }

    /// Whether this is a 64-bit integer type, whose values `float64` may round.
    pub fn is_wide_integer(self) -> bool {
        matches!(self, Self::I64 | Self::U64)
    }

    /// The type that the bits are read as, given the NetCDF attribute `_Unsigned`.
    #[must_use]
    pub fn with_unsigned(self, unsigned: Option<bool>) -> Self {
        use Dtype::{I8, I16, I32, I64, U8, U16, U32, U64};
        let pairs = [[I8, U8], [I16, U16], [I32, U32], [I64, U64]];
        let pair = pairs.into_iter().find(|pair| pair.contains(&self));
        pair.zip(unsigned).map_or(self, |(pair, unsigned)| pair[usize::from(unsigned)])
    }
}

/// How stored bits become values: the CF conventions' masks and packing.
///
/// Bits are those of one stored element, zero-extended: an `int16` of -1 is `0xffff`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Encoding {
    /// The stored type.
    pub dtype: Dtype,
    /// The bits of the Zarr fill value.
    pub fill: u64,
    /// The bits of `_FillValue` and `missing_value`.
    pub missing: Vec<u64>,
    /// CF `valid_min`: a stored number below this is missing.
    pub valid_min: Option<f64>,
    /// CF `valid_max`: a stored number above this is missing.
    pub valid_max: Option<f64>,
    /// What readers do about a valid range that `valid_min` and `valid_max` do not stand for.
    pub range_rule: Option<RangeRule>,
    /// CF `scale_factor`.
    pub scale: Option<f64>,
    /// CF `add_offset`.
    pub offset: Option<f64>,
    /// The type that xarray decodes to. The scale and the offset are applied in this type.
    pub decoded: Dtype,
    /// CF `_Unsigned`.
    pub unsigned: Option<bool>,
    /// The type in which `min` and `max` are written: `float64`, or for values that it cannot
    /// hold, a 64-bit integer type (journal 042). A plan may narrow it to `float32`.
    pub extreme_type: Dtype,
    /// Whether the values, which are 0 and 1, are booleans in xarray.
    #[serde(default)]
    pub is_boolean: bool,
    /// For dates, the least and the greatest value that NumPy's `datetime64[ns]` holds. Beside a
    /// value beyond these, xarray reads NaN as a date, so a result of floats must have none.
    pub date_range: Option<[f64; 2]>,
}

/// What readers do about a variable's valid range, before its elements are decoded (journal 1120).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RangeRule {
    /// A stored number below the first bound or above the second fails the job, unless it is masked.
    Checked([Option<f64>; 2]),
    /// Readers unpack each file, and a value outside that file's range fails the job.
    CheckedInEachFile,
    /// Readers unpack each file, and a value outside that file's range becomes NaN.
    AppliedInEachFile,
}

impl Encoding {
    /// An encoding with no mask and no packing. The fill value is NaN, or 0 for integers.
    pub fn plain(dtype: Dtype) -> Self {
        let fill = match dtype {
            Dtype::F16 => 0x7e00,
            Dtype::F32 => f32::NAN.to_bits().into(),
            Dtype::F64 => f64::NAN.to_bits(),
            _ => 0,
        };
        let extreme_type = if dtype.is_wide_integer() { dtype } else { Dtype::F64 };
        Self {
            dtype,
            fill,
            missing: Vec::new(),
            valid_min: None,
            valid_max: None,
            range_rule: None,
            scale: None,
            offset: None,
            decoded: dtype,
            unsigned: None,
            extreme_type,
            is_boolean: false,
            date_range: None,
        }
    }

    /// Whether the decoded values are integers, although some may be missing.
    pub fn has_masked_integers(&self) -> bool {
        let has_mask = !self.missing.is_empty() || self.valid_min.or(self.valid_max).is_some();
        has_mask && !self.decoded.is_float()
    }
}
