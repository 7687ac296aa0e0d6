//! One number of any stored type, and what NumPy makes of it in another.

use base64::prelude::{BASE64_STANDARD, Engine};
use gridshift_grid::Dtype;
use half::f16;
use serde_json::Value;

use crate::{Attributes, json};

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

    /// Whether both are exactly the same number.
    #[expect(clippy::float_cmp, reason = "a mask is an exact value")]
    pub fn equals(self, other: Self) -> bool {
        let whole = |number| match number {
            Self::Integer(value) => value,
            Self::Float(value) => value as i128,
        };
        self.float() == other.float() && whole(self) == whole(other)
    }

    /// The elements of `dtype` that a writer stores for this number: none for NaN or for a number
    /// out of range, and two for a float's zero. Floats are rounded, so 1e20 finds a `float32`.
    pub fn equals_in(self, dtype: Dtype) -> Vec<u64> {
        let (value, stored) = (self.float(), self.cast(dtype));
        if dtype.is_float() && value == 0.0 {
            return vec![0, 1 << (8 * dtype.bytes() - 1)];
        }
        if dtype.is_float() {
            let fits = !value.is_nan() && stored.float().is_finite() == value.is_finite();
            return Vec::from_iter(fits.then(|| self.to_bits(dtype)));
        }
        if stored.equals(self) {
            return vec![self.to_bits(dtype)];
        }
        // As a float, the greatest 64-bit integer is one more than its type holds.
        let one_less = Self::Integer((value as i128).saturating_sub(1)).cast(dtype);
        let is_greatest =
            matches!(self, Self::Float(_)) && Self::Float(one_less.float()).equals(self);
        Vec::from_iter(is_greatest.then(|| one_less.to_bits(dtype)))
    }

    /// Parses a JSON number or boolean, or a number in a string.
    pub fn parse(value: &Value) -> Option<Self> {
        match value {
            Value::Number(number) => {
                number.as_i128().map(Self::Integer).or(number.as_f64().map(Self::Float))
            }
            Value::Bool(truth) => Some(Self::Integer((*truth).into())),
            Value::String(text) => Self::parse_text(text.trim()),
            _ => json::infinity(value).map(Self::Float),
        }
    }

    /// Parses a number in decimal, or a float in base64, as xarray writes `_FillValue`.
    fn parse_text(text: &str) -> Option<Self> {
        let packed = || BASE64_STANDARD.decode(text).ok()?.try_into().ok();
        let float = || packed().map(f64::from_le_bytes).or(text.parse().ok());
        text.parse().ok().map(Self::Integer).or_else(|| float().map(Self::Float))
    }
}

/// Rounds to the nearest `f16`. The `half` crate ignores the low 32 bits of a `f64`, and would see
/// ties where there are none, so those bits are first gathered in a sticky bit.
fn nearest_f16(value: f64) -> f16 {
    let bits = value.to_bits();
    f16::from_f64_const(f64::from_bits(bits | u64::from(bits as u32 != 0) << 32))
}

/// The values of the attribute `key`, which may be absent, one value or a list.
pub(super) fn values<'a>(attributes: &'a Attributes, key: &str) -> impl Iterator<Item = &'a Value> {
    let values = match attributes.get(key) {
        None => &[],
        Some(Value::Array(values)) => values.as_slice(),
        Some(value) => std::slice::from_ref(value),
    };
    values.iter().filter(|value| !value.is_null())
}

pub(crate) fn numbers(attributes: &Attributes, key: &str) -> Result<Vec<StoredNumber>, String> {
    let parse = |value| {
        StoredNumber::parse(value).ok_or_else(|| format!("its {key} {value} is not a number"))
    };
    values(attributes, key).map(parse).collect()
}
