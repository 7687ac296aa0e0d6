//! Which stored numbers are not data: `_FillValue` and `missing_value`.
//!
//! This follows the [CF
//! conventions](https://cfconventions.org/cf-conventions/cf-conventions.html#missing-data), also
//! where xarray does not, and refuses attributes whose meaning is unclear (journal 071).

use base64::prelude::{BASE64_STANDARD, Engine};
use gridshift_grid::Dtype;
use serde_json::Value;

use super::scalar::{StoredNumber, numbers, values};
use crate::{Attributes, json};

pub(super) const FILL_VALUE: &str = "_FillValue";
pub(super) const MISSING_VALUE: &str = "missing_value";

/// Every element is compared with every masked value, so their number is limited.
const MAX_MASKED_VALUES: usize = 256;

/// The numbers that an array's `_FillValue` and `missing_value` name.
pub(super) struct Masks {
    /// The stored type.
    dtype: Dtype,
    /// The stored type after `_Unsigned`.
    viewed: Dtype,
    fill_values: Vec<StoredNumber>,
    missing_values: Vec<StoredNumber>,
    /// Whether `fill_values` is the fill value of a Zarr v2 array, and not an attribute.
    is_zarr_fill: bool,
}

impl Masks {
    /// Reads the masks. `zarr_fill` has the bits of the array's fill value, if that masks too.
    pub fn read(
        dtype: Dtype,
        viewed: Dtype,
        zarr_fill: Option<u64>,
        attributes: &Attributes,
    ) -> Result<Self, String> {
        let mut fill_values = numbers(attributes, FILL_VALUE)?;
        if !dtype.is_float() && fill_values.iter().any(|fill| fill.float().fract().abs() > 0.0) {
            // xarray truncates it in Zarr v3, and ignores it in v2.
            return Err(format!("it holds integers, but its {FILL_VALUE} has a fraction"));
        }
        let mut missing_values = missing_values(attributes)?;
        if let Some(bits) = zarr_fill {
            let is_other = |fill: &StoredNumber| {
                !fill.float().is_nan() && !fill.equals_in(dtype).contains(&bits)
            };
            missing_values.extend(fill_values.into_iter().filter(is_other));
            fill_values = vec![StoredNumber::of(dtype, bits)];
        }
        let masks =
            Self { dtype, viewed, fill_values, missing_values, is_zarr_fill: zarr_fill.is_some() };
        let vanishes = |mask: &StoredNumber| mask.float() != 0.0 && mask.cast(dtype).float() == 0.0;
        if dtype.is_float() && masks.all().any(vanishes) {
            return Err(format!("it has a mask that {dtype} cannot tell from zero"));
        }
        Ok(masks)
    }

    fn all(&self) -> impl Iterator<Item = &StoredNumber> {
        self.fill_values.iter().chain(&self.missing_values)
    }

    /// Whether the array has a mask, even if that is only NaN.
    pub fn is_declared(&self, attributes: &Attributes) -> bool {
        !self.fill_values.is_empty() || attributes.contains_key(MISSING_VALUE)
    }

    /// Whether a mask is other than NaN.
    pub fn has_number(&self) -> bool {
        self.all().any(|mask| !mask.float().is_nan())
    }

    /// The bits of the masked elements and of `extra`, sorted.
    pub fn bits(&self, extra: Option<u64>) -> Result<Vec<u64>, String> {
        let mut bits: Vec<_> = self.all().flat_map(|&mask| self.elements(mask)).collect();
        bits.extend(extra);
        bits.sort_unstable();
        bits.dedup();
        if bits.len() > MAX_MASKED_VALUES {
            return Err(format!("its {MISSING_VALUE} lists more than {MAX_MASKED_VALUES} values"));
        }
        Ok(bits)
    }

    /// The elements that `mask` stands for. Under `_Unsigned` it may be written with either sign.
    fn elements(&self, mask: StoredNumber) -> Vec<u64> {
        let as_viewed = mask.equals_in(self.viewed);
        if as_viewed.is_empty() { mask.equals_in(self.dtype) } else { as_viewed }
    }

    /// `mask` as the exact value of the element that it stands for, if there is one.
    fn exactly(&self, mask: StoredNumber) -> StoredNumber {
        let element = self.elements(mask).first().map(|&bits| StoredNumber::of(self.viewed, bits));
        element.filter(|element| !element.equals(mask)).unwrap_or(mask)
    }

    /// Rewrites the masks in `attributes` so that every version of xarray reads them as they are
    /// meant, in Zarr v3.
    pub fn restate(&self, attributes: &mut Attributes) {
        let (fill, others) = match &self.fill_values[..] {
            // xarray cannot open integers whose `_FillValue` is NaN, and writers cast one of 1e20 to 0.
            [fill] if !self.dtype.is_float() && self.elements(*fill).is_empty() => (None, &[][..]),
            [fill] => (Some(*fill), &[][..]),
            list => (None, list),
        };
        match fill {
            Some(fill) if self.dtype.is_float() => {
                let text = BASE64_STANDARD.encode(self.exactly(fill).float().to_le_bytes());
                attributes.insert(FILL_VALUE.into(), text.into());
            }
            // Under `_Unsigned: false`, xarray takes only a signed `_FillValue` from an attribute.
            Some(fill)
                if self.is_zarr_fill && self.viewed.with_unsigned(Some(true)) != self.viewed =>
            {
                attributes.insert(FILL_VALUE.into(), to_json(self.exactly(fill)));
            }
            Some(fill) => _ = attributes.insert(FILL_VALUE.into(), to_json(fill)),
            None => _ = attributes.remove(FILL_VALUE),
        }
        let others = others.iter().filter(|mask| !mask.float().is_nan());
        let missing = self.missing_values.iter().chain(others);
        let exact: Vec<_> = missing.map(|&mask| to_json(self.exactly(mask))).collect();
        if !values(attributes, MISSING_VALUE).eq(&exact) {
            let value = <[Value; 1]>::try_from(exact).map_or_else(Value::Array, |[only]| only);
            attributes.insert(MISSING_VALUE.into(), value);
        }
    }
}

/// The numbers in `missing_value`, but for NaN. A word such as `"none"` names no number.
fn missing_values(attributes: &Attributes) -> Result<Vec<StoredNumber>, String> {
    let mut masks = Vec::new();
    for value in values(attributes, MISSING_VALUE) {
        let is_word = |text: &str| !text.contains(|letter: char| letter.is_ascii_digit());
        match StoredNumber::parse(value) {
            Some(mask) => masks.extend(Some(mask).filter(|mask| !mask.float().is_nan())),
            None if value.as_str().is_some_and(is_word) => {}
            None => return Err(format!("its {MISSING_VALUE} {value} is not a number")),
        }
    }
    Ok(masks)
}

pub(super) fn to_json(number: StoredNumber) -> Value {
    match number {
        StoredNumber::Integer(value) => {
            serde_json::Number::from_i128(value).map_or(number.float().into(), Value::Number)
        }
        StoredNumber::Float(value) => json::mask(value),
    }
}
