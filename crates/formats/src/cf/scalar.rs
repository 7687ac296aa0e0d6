//! One number of any stored type, and what NumPy makes of it in another.

use base64::prelude::{BASE64_STANDARD, Engine};
use gridshift_grid::Dtype;
use half::f16;
use serde_json::Value;

use crate::json;

/// A value of any stored type, exactly.
#[derive(Clone, Copy)]
pub(crate) enum StoredNumber {
    Integer(i128),
    Float(f64),
}

impl StoredNumber {
    pub fn of(dtype: Dtype, bits: u64) -> Self {
        let spare = 64 - 8 * dtype.bytes();
        match dtype {
            Dtype::F16 => Self::Float(f16::from_bits(bits as u16).into()),
            Dtype::F32 => Self::Float(f32::from_bits(bits as u32).into()),
            Dtype::F64 => Self::Float(f64::from_bits(bits)),
            Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64 => Self::Integer(bits.into()),
            _ => Self::Integer(((bits << spare) as i64 >> spare).into()),
        }
    }

    pub fn float(self) -> f64 {
        match self {
            Self::Integer(value) => value as f64,
            Self::Float(value) => value,
        }
    }

    /// The bits of this number as `dtype`, converted as NumPy's `astype` does: floats are rounded,
    /// and integers wrap.
    pub fn to_bits(self, dtype: Dtype) -> u64 {
        let integer = match (self, dtype) {
            (_, Dtype::F16) => return nearest_f16(self.float()).to_bits().into(),
            // Converting by way of `f64` would round twice.
            (Self::Integer(value), Dtype::F32) => return (value as f32).to_bits().into(),
            (Self::Float(value), Dtype::F32) => return (value as f32).to_bits().into(),
            (_, Dtype::F64) => return self.float().to_bits(),
            (Self::Integer(value), _) => value,
            (Self::Float(value), _) => value as i128,
        };
        integer as u64 & u64::MAX >> (64 - 8 * dtype.bytes())
    }

    pub fn cast(self, dtype: Dtype) -> Self {
        Self::of(dtype, self.to_bits(dtype))
    }

    pub fn plus(self, other: Self) -> Self {
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => Self::Integer(a + b),
            _ => Self::Float(self.float() + other.float()),
        }
    }

    /// The elements of `dtype` that compare equal to this: none for NaN, two for a float's zero.
    /// xarray compares them as `float64`, so 1e20 does not equal the `float32` that is nearest.
    #[expect(clippy::float_cmp, reason = "a mask is an exact value")]
    pub fn equals_in(self, dtype: Dtype) -> Vec<u64> {
        if dtype.is_float() && self.float() == 0.0 {
            return vec![0, 1 << (8 * dtype.bytes() - 1)];
        }
        // As a float, the greatest 64-bit integer is one more than its type holds.
        let one_less = Self::Integer((self.float() as i128).saturating_sub(1));
        let nearest = [self, one_less].map(|it| it.to_bits(dtype)).into_iter();
        nearest.filter(|&bits| Self::of(dtype, bits).float() == self.float()).take(1).collect()
    }

    /// Parses a JSON number or boolean.
    pub fn parse(value: &Value) -> Option<Self> {
        match value {
            Value::Number(number) => {
                number.as_i128().map(Self::Integer).or(number.as_f64().map(Self::Float))
            }
            Value::Bool(truth) => Some(Self::Integer((*truth).into())),
            _ => json::infinity(value).map(Self::Float),
        }
    }

    /// Parses a float in a string: in base64, as xarray writes `_FillValue`, or in decimal.
    pub fn parse_text(text: &str) -> Option<Self> {
        let packed = || BASE64_STANDARD.decode(text).ok()?.try_into().ok();
        packed().map(f64::from_le_bytes).or(text.parse().ok()).map(Self::Float)
    }
}

/// Rounds to the nearest `f16`. The `half` crate ignores the low 32 bits of a `f64`, and would see
/// ties where there are none, so those bits are first gathered in a sticky bit.
fn nearest_f16(value: f64) -> f16 {
    let bits = value.to_bits();
    f16::from_f64_const(f64::from_bits(bits | u64::from(bits as u32 != 0) << 32))
}
