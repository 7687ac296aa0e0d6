//! Storing values in the type and the packing that a request asks for (journal 1541).
//!
//! The arithmetic is xarray's: subtract the offset, divide by the scale, and round halves to even.
//! But a value that would not read back is an error, where NumPy would wrap it.
//!
//! <https://cfconventions.org/cf-conventions/cf-conventions.html#packed-data>

use base64::prelude::{BASE64_STANDARD, Engine};
use gridshift_grid::{Dtype, Encoding, InvalidRequest};
use gridshift_plan::ArrayEncoding;
use serde::{Deserialize, Serialize};

use super::{
    attributes,
    decode::{bits_of, decode_value},
    mask::{FILL_VALUE, MISSING_VALUE, to_json},
    scalar::StoredNumber,
};
use crate::Attributes;

/// The elements that are converted at a time. Their values fit the fastest cache.
const STEP: usize = 2048;
/// Adding this to a number below 2^51 rounds it to an integer, which the sum's low bits then hold.
const ROUNDER: f64 = (3_u64 << 51) as f64;

/// The conversion of an array's elements to the numbers that are stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Packing {
    from: Encoding,
    /// What the stored numbers mean. It has at most one mask.
    pub to: Encoding,
}

impl Packing {
    /// From elements of the encoding `from` to what is `asked`, by default in `dtype`.
    pub fn new(from: Encoding, asked: &ArrayEncoding, dtype: Dtype) -> Self {
        let plain = Encoding::plain(asked.dtype.unwrap_or(dtype));
        let (scale, offset) = (asked.scale_factor, asked.add_offset);
        let fill = mask_of(asked).and_then(|mask| mask.equals_in(plain.dtype).first().copied());
        let decoded = if scale.or(offset).is_some() { Dtype::F64 } else { plain.dtype };
        let (fill, missing) = (fill.unwrap_or(plain.fill), Vec::from_iter(fill));
        Self { from, to: Encoding { fill, missing, scale, offset, decoded, ..plain } }
    }

    /// The attributes of the packed array `name`, given those that it would have `unpacked`.
    pub fn attributes(
        &self,
        name: &str,
        asked: &ArrayEncoding,
        unpacked: &Attributes,
    ) -> Result<Attributes, InvalidRequest> {
        let Encoding { dtype, scale, offset, .. } = self.to;
        let mut packed = attributes::derived(unpacked);
        packed.extend(scale.map(|scale| ("scale_factor".into(), scale.into())));
        packed.extend(offset.map(|offset| ("add_offset".into(), offset.into())));
        if let Some(fill) = self.mask() {
            let as_text = || BASE64_STANDARD.encode(fill.float().to_le_bytes()).into();
            packed.insert(
                FILL_VALUE.into(),
                if dtype.is_float() { as_text() } else { to_json(fill) },
            );
            if asked.missing_value.is_some() {
                packed.insert(MISSING_VALUE.into(), to_json(fill));
            }
        } else if mask_of(asked).is_some_and(|mask| !(dtype.is_float() && mask.float().is_nan())) {
            let fill = asked.mask().unwrap_or_default();
            let problem = format!("is to have the fill value {fill}, which {dtype} cannot hold");
            return Err(InvalidRequest::variable(name, problem, "choose another in its encoding"));
        }
        attributes::make_missing_durations_visible(&mut packed);
        Ok(packed)
    }

    fn mask(&self) -> Option<StoredNumber> {
        self.to.missing.first().map(|&bits| StoredNumber::of(self.to.dtype, bits))
    }

    /// The stored numbers of `elements`, or why one has none. An element whose index `is_padding` need
    /// not have one.
    pub fn pack(
        &self,
        elements: &[u8],
        is_padding: impl Fn(usize) -> bool,
    ) -> Result<Vec<u8>, String> {
        let (from_bytes, to_bytes) = (self.from.dtype.bytes(), self.to.dtype.bytes());
        let mut packed = vec![0; elements.len() / from_bytes * to_bytes];
        let mut values = [0.0_f64; STEP];
        let steps = elements.chunks(STEP * from_bytes).zip(packed.chunks_mut(STEP * to_bytes));
        for (step, (elements, into)) in steps.enumerate() {
            let values = &mut values[..elements.len() / from_bytes];
            let floats = bytemuck::cast_slice_mut(values);
            gridshift_reduce::unpack(&self.from, elements, Dtype::F64, floats);
            if self.pack_all(values, into) {
                continue;
            }
            let pairs = elements.chunks_exact(from_bytes).zip(into.chunks_exact_mut(to_bytes));
            for (at, (element, into)) in pairs.enumerate() {
                let value = decode_value(&self.from, bits_of(element));
                let padding = || is_padding(step * STEP + at).then_some(self.to.fill);
                let bits =
                    self.pack_one(value).or_else(padding).ok_or_else(|| self.problem(value))?;
                into.copy_from_slice(&bits.to_le_bytes()[..to_bytes]);
            }
        }
        Ok(packed)
    }

    /// The bits that stand for `value`, if any do.
    fn pack_one(&self, value: StoredNumber) -> Option<u64> {
        let Encoding { dtype, fill, scale, offset, .. } = self.to;
        if value.float().is_nan() {
            return (dtype.is_float() || self.mask().is_some()).then_some(fill);
        }
        let scaled = (value.float() - offset.unwrap_or(0.0)) / scale.unwrap_or(1.0);
        let number = match value {
            StoredNumber::Integer(_) if scale.or(offset).is_none() && !dtype.is_float() => value,
            _ if dtype.is_float() => StoredNumber::Float(scaled),
            _ => StoredNumber::Float(scaled.round_ties_even()),
        };
        let stored = number.cast(dtype);
        let fits = if dtype.is_float() {
            stored.float().is_finite() == value.float().is_finite()
        } else {
            stored.equals(number)
        };
        (fits && self.mask().is_none_or(|mask| !mask.equals(stored))).then(|| number.to_bits(dtype))
    }

    /// Does what [`Self::pack_one`] does, with vector instructions. Returns false if a value or the type
    /// needs that method.
    fn pack_all(&self, values: &mut [f64], into: &mut [u8]) -> bool {
        use Dtype::{F16, F32, F64, I8, I16, I32, I64, U8, U16, U32, U64};
        let Encoding { dtype, scale, offset, .. } = self.to;
        if scale.or(offset).is_some() {
            let (scale, offset) = (scale.unwrap_or(1.0), offset.unwrap_or(0.0));
            for value in &mut *values {
                *value = (*value - offset) / scale;
            }
        }
        let whole = |value: f64| ((value + ROUNDER) - ROUNDER, (value + ROUNDER).to_bits());
        let single = |value: f64| ((value as f32).into(), (value as f32).to_bits().into());
        match dtype {
            I8 => self.store::<1>(values, into, [i8::MIN, i8::MAX].map(f64::from), whole),
            U8 => self.store::<1>(values, into, [u8::MIN, u8::MAX].map(f64::from), whole),
            I16 => self.store::<2>(values, into, [i16::MIN, i16::MAX].map(f64::from), whole),
            U16 => self.store::<2>(values, into, [u16::MIN, u16::MAX].map(f64::from), whole),
            I32 => self.store::<4>(values, into, [i32::MIN, i32::MAX].map(f64::from), whole),
            U32 => self.store::<4>(values, into, [u32::MIN, u32::MAX].map(f64::from), whole),
            F32 => self.store::<4>(values, into, [f32::MIN, f32::MAX].map(f64::from), single),
            F64 => self.store::<8>(values, into, [f64::MIN, f64::MAX], |x| (x, x.to_bits())),
            I64 | U64 | F16 => false,
        }
    }

    /// Stores the low `N` bytes of each value's `cast`, which also gives the number that those stand for.
    /// Returns whether all such numbers are within `range`, and none is the mask.
    #[expect(clippy::float_cmp, reason = "a mask is an exact value")]
    #[expect(clippy::needless_bitwise_bool, reason = "a loop with branches is not vectorised")]
    fn store<const N: usize>(
        &self,
        values: &[f64],
        into: &mut [u8],
        [least, greatest]: [f64; 2],
        cast: impl Fn(f64) -> (f64, u64),
    ) -> bool {
        let (mask, fill) = (self.mask().map_or(f64::NAN, StoredNumber::float), self.to.fill);
        let (may_be_missing, mut all_fit) = (self.to.dtype.is_float() || !mask.is_nan(), true);
        for (&value, into) in values.iter().zip(into.as_chunks_mut::<N>().0) {
            let ((number, bits), is_missing) = (cast(value), value.is_nan());
            let fits = (number >= least) & (number <= greatest) & (number != mask);
            all_fit &= fits | (is_missing & may_be_missing);
            into.copy_from_slice(&if is_missing { fill } else { bits }.to_le_bytes()[..N]);
        }
        all_fit
    }

    /// Why `value` cannot be stored, and what to change.
    fn problem(&self, value: StoredNumber) -> String {
        let (Encoding { dtype, scale, offset, .. }, value) = (&self.to, value.float());
        if value.is_nan() {
            return format!("a value is missing, and {dtype} needs a _FillValue for that");
        }
        let number = (value - offset.unwrap_or(0.0)) / scale.unwrap_or(1.0);
        let number = if dtype.is_float() { number } else { number.round_ties_even() };
        let is_mask = self.mask().is_some()
            && StoredNumber::Float(number).equals_in(*dtype).contains(&self.to.fill);
        let why = if is_mask { "is the _FillValue".into() } else { format!("{dtype} cannot hold") };
        format!("the value {value:?} would be stored as {number:?}, which {why}")
    }
}

fn mask_of(asked: &ArrayEncoding) -> Option<StoredNumber> {
    let text = asked.mask()?;
    let float = || text.parse().ok().map(StoredNumber::Float);
    text.parse().ok().map(StoredNumber::Integer).or_else(float)
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::select};

    use super::*;

    fn packing(from: Dtype, asked: &str) -> Packing {
        Packing::new(Encoding::plain(from), &asked.parse().unwrap(), from)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn vectors_and_single_values_are_packed_alike(
            dtype in select(Dtype::ALL),
            scaling in select(&["", "scale_factor=0.5,", "scale_factor=-3,add_offset=1,"][..]),
            fill in select(&["none", "0", "127"][..]),
            value in prop_oneof![
                proptest::num::f64::ANY,
                (0..66, -6..6, select(&[1.0, -1.0][..]))
                    .prop_map(|(bits, near, sign)| sign * 2_f64.powi(bits) + f64::from(near) / 4.0),
            ],
        ) {
            let packing = packing(Dtype::F64, &format!("{scaling}dtype={dtype},_FillValue={fill}"));
            let packed = packing.pack(&value.to_ne_bytes(), |_| false).ok();
            let alone = packing.pack_one(StoredNumber::Float(value));
            prop_assert_eq!(packed.map(|bytes| bits_of(&bytes)), alone);
        }
    }

    #[test]
    fn wide_integers_are_exact_and_never_wrap() {
        let pack =
            |value: i64, asked| packing(Dtype::I64, asked).pack(&value.to_ne_bytes(), |_| false);
        assert_eq!(pack(i64::MAX - 1, "dtype=uint64").unwrap(), (i64::MAX - 1).to_le_bytes());
        assert!(pack(-1, "dtype=uint64").unwrap_err().contains("uint64 cannot hold"));
        assert!(pack(1 << 32, "dtype=int32").is_err());
        assert!(pack(7, "dtype=int8,_FillValue=7").unwrap_err().contains("is the _FillValue"));
    }
}
