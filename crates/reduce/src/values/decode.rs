//! From stored bits to values and sort keys, masked and scaled.
//!
//! Scaling never changes the order of two elements, except that a negative scale reverses it. So
//! quantiles are selected among keys of the *stored* elements, and only the results are scaled.

use gridshift_grid::{Dtype, Encoding};
use num_traits::AsPrimitive;

use crate::{
    simd::{InstructionSet, LANES, Lanes, vectorised},
    values::{
        dtype::with_type,
        exclusion::Exclusion,
        key::{SortKey, Stored, mask, unaligned},
    },
};

/// The bits that finite values of a variable can have. It decides how wide an exact sum must be.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ValueRange {
    /// Every value is a multiple of 2 to this power.
    pub lowest_bit: i32,
    /// No value's magnitude exceeds 2 to this power.
    pub highest_bit: i32,
    /// The most significant bits that one value has.
    pub precision_bits: usize,
}

impl ValueRange {
    const F32: Self = ValueRange { lowest_bit: -149, highest_bit: 128, precision_bits: 24 };
    pub const F64: Self = ValueRange { lowest_bit: -1074, highest_bit: 1024, precision_bits: 53 };

    /// The range of the exact products of a value of this range and one of `other`.
    pub fn times(self, other: Self) -> Self {
        ValueRange {
            lowest_bit: self.lowest_bit + other.lowest_bit,
            highest_bit: self.highest_bit + other.highest_bit,
            precision_bits: self.precision_bits + other.precision_bits,
        }
    }
}

/// Writes the value of each element in `stored` to `into`, as a float of type `to`. Masked elements
/// become NaN. `to` is `float64`, or `float32` if that holds every value exactly.
pub fn unpack(encoding: &Encoding, stored: &[u8], to: Dtype, into: &mut [u8]) {
    const STEP: usize = 1024;
    let (decoder, mut values) = (ValueDecoder::new(encoding, false), [0.0; STEP]);
    let steps = stored.chunks(STEP * decoder.element_bytes());
    for (stored, into) in steps.zip(into.chunks_mut(STEP * to.bytes())) {
        let values = &mut values[..stored.len() / decoder.element_bytes()];
        decoder.values(stored, values);
        if to == Dtype::F32 {
            for (element, value) in into.as_chunks_mut().0.iter_mut().zip(values) {
                *element = (*value as f32).to_ne_bytes();
            }
        } else {
            into.copy_from_slice(bytemuck::cast_slice(values));
        }
    }
}

/// Applies the CF mask, scale and offset of one variable.
#[derive(Clone, Debug)]
pub(crate) struct ValueDecoder {
    pub isa: InstructionSet,
    /// The stored type, after CF's `_Unsigned`.
    pub dtype: Dtype,
    /// The type that xarray decodes to, and so scales in.
    pub decoded: Dtype,
    /// Masked elements that are compared as floats. A zero is here with both signs.
    pub missing: Vec<f64>,
    /// The other masks, if there are any.
    pub exclusion: Option<Exclusion>,
    pub scale: Option<f64>,
    pub offset: Option<f64>,
    /// Whether greater keys stand for smaller stored elements.
    flipped: bool,
}

impl ValueDecoder {
    /// A decoder for `encoding`. With `descending`, greater keys stand for smaller values.
    pub fn new(encoding: &Encoding, descending: bool) -> Self {
        let dtype = encoding.dtype.with_unsigned(encoding.unsigned);
        let mut missing = Vec::new();
        for &bits in encoding.missing.iter().filter(|_| !dtype.is_wide_integer()) {
            let element = element_of(dtype, bits);
            if !element.is_nan() && !missing.contains(&element) {
                missing.push(element);
                missing.extend((element == 0.0).then_some(-element));
            }
        }
        ValueDecoder {
            isa: InstructionSet::best(),
            dtype,
            decoded: encoding.decoded,
            missing,
            exclusion: Exclusion::new(encoding),
            scale: encoding.scale,
            offset: encoding.offset,
            flipped: descending != encoding.scale.is_some_and(|scale| scale < 0.0),
        }
    }

    pub fn element_bytes(&self) -> usize {
        self.dtype.bytes()
    }

    pub fn has_wide_keys(&self) -> bool {
        self.key_bytes() == 8
    }

    pub fn key_bytes(&self) -> usize {
        with_type!(self.dtype, T => size_of::<<T as Stored>::Key>())
    }

    /// Writes one key for each element in `stored`, for as many as `keys` holds.
    pub fn keys<K: SortKey>(&self, stored: &[u8], keys: &mut [K]) {
        let flip = self.flip();
        with_type!(self.dtype, T => vectorised!(self.isa, |_simd| {
            // Written vector by vector, since the compiler's own loop is slow on a few dozen
            // elements. Masking must stay inside this loop: on its own, the compiler vectorises
            // it across the wrong dimension, with gathers.
            let (vectors, mut done) = (stored.chunks_exact(size_of::<Lanes<T>>()), 0);
            for (keys, elements) in keys.as_chunks_mut().0.iter_mut().zip(vectors) {
                *keys = K::of_lanes::<T, LANES>(&bytemuck::pod_read_unaligned(elements), flip);
                for masked in self.masked_keys() {
                    mask(keys, masked);
                }
                done += LANES;
            }
            let rest = unaligned::<T>(&stored[done * size_of::<T>()..]);
            for (key, element) in keys[done..].iter_mut().zip(rest) {
                *key = K::of(element, flip);
            }
            for masked in self.masked_keys() {
                mask(&mut keys[done..], masked);
            }
        }));
        if let Some(exclusion) = &self.exclusion {
            exclusion.mark(stored, keys, K::MISSING);
        }
    }

    /// The scaled value that a sort key stands for.
    pub fn value_of<K: SortKey>(&self, key: K) -> f64 {
        let mut value = [(key ^ self.flip()).element()];
        self.scale(&mut value);
        value[0]
    }

    /// Writes the value of each element in `stored`, or NaN where it is masked.
    pub fn values(&self, stored: &[u8], values: &mut [f64]) {
        with_type!(self.dtype, T => vectorised!(self.isa, |_simd| {
            for (value, element) in values.iter_mut().zip(unaligned::<T>(stored)) {
                *value = element.as_();
            }
            for missing in &self.missing {
                for value in values.iter_mut() {
                    *value = if value.to_bits() == missing.to_bits() { f64::NAN } else { *value };
                }
            }
            self.scale(values);
        }));
        if let Some(exclusion) = &self.exclusion {
            exclusion.mark(stored, values, f64::NAN);
        }
    }

    /// Whether values are 64-bit integers, and so have [`residues`](Self::residues).
    pub fn is_wide_integer(&self) -> bool {
        self.dtype.is_wide_integer() && self.decoded.is_wide_integer()
    }

    /// For 64-bit integers, what [`values`](Self::values) lost by rounding each to `rounded`, and 0
    /// where it is masked. For other types it is empty.
    pub fn residues<'a>(&self, stored: &[u8], rounded: &[f64], out: &'a mut [f64]) -> &'a [f64] {
        fn fill<T: Stored + AsPrimitive<i128>>(stored: &[u8], rounded: &[f64], out: &mut [f64]) {
            for ((residue, element), &rounded) in
                out.iter_mut().zip(unaligned::<T>(stored)).zip(rounded)
            {
                let exact: i128 = element.as_();
                *residue = if rounded.is_nan() { 0.0 } else { (exact - rounded as i128) as f64 };
            }
        }
        match self.dtype {
            _ if !self.is_wide_integer() => return &[],
            Dtype::I64 => fill::<i64>(stored, rounded, out),
            _ => fill::<u64>(stored, rounded, out),
        }
        out
    }

    /// The number of elements in `stored` that are neither NaN nor masked.
    pub fn count_valid(&self, stored: &[u8]) -> u64 {
        if self.has_wide_keys() { self.count::<i64>(stored) } else { self.count::<i32>(stored) }
    }

    fn count<K: SortKey>(&self, stored: &[u8]) -> u64 {
        // A vector holds twice as many 32-bit counters, and a step this long cannot overflow one.
        const STEP_BYTES: usize = 1 << 16;
        if self.exclusion.is_some() {
            let mut keys = [K::MISSING; 512];
            let count_step = |step: &[u8]| {
                let keys = &mut keys[..step.len() / self.element_bytes()];
                self.keys(step, keys);
                keys.iter().filter(|&&key| key != K::MISSING).count() as u64
            };
            return stored.chunks(512 * self.element_bytes()).map(count_step).sum();
        }
        let mut invalid = 0;
        with_type!(self.dtype, T => vectorised!(self.isa, |_simd| {
            for step in stored.chunks(STEP_BYTES) {
                let mut count = 0;
                for element in unaligned::<T>(step) {
                    count += u32::from(K::of(element, K::zeroed()) == K::MISSING);
                }
                for &missing in &self.missing {
                    let masked = K::of(missing, K::zeroed());
                    for element in unaligned::<T>(step) {
                        count += u32::from(K::of(element, K::zeroed()) == masked);
                    }
                }
                invalid += u64::from(count);
            }
        }));
        (stored.len() / self.element_bytes()) as u64 - invalid
    }

    /// The range and the precision of the decoded values.
    pub fn range(&self) -> ValueRange {
        let decoded = if self.decoded == Dtype::F32 { ValueRange::F32 } else { ValueRange::F64 };
        let (is_scaled, stored_bits) = (self.is_scaled(), 8 * self.element_bytes());
        match self.dtype {
            Dtype::F16 | Dtype::F32 if !is_scaled => ValueRange::F32,
            Dtype::F64 if !is_scaled => ValueRange::F64,
            Dtype::F16 | Dtype::F32 | Dtype::F64 => decoded,
            _ if !is_scaled => ValueRange {
                lowest_bit: 0,
                highest_bit: stored_bits as i32,
                precision_bits: stored_bits,
            },
            _ => {
                // Every value is a multiple of the last bit of the scale or of the offset.
                let exponent = |x: f64| (x.to_bits() >> 52 & 0x7ff) as i32 - 1023;
                let scale = exponent(self.scale.unwrap_or(1.0));
                let offset = self.offset.filter(|&offset| offset != 0.0).map_or(scale, exponent);
                let within = |bit: i32| bit.clamp(decoded.lowest_bit, decoded.highest_bit);
                ValueRange {
                    lowest_bit: within(scale.min(offset) - 52),
                    highest_bit: within(offset.max(scale + stored_bits as i32) + 3),
                    ..decoded
                }
            }
        }
    }

    /// Whether the variable has a `scale_factor` or an `add_offset`.
    #[inline(always)]
    pub fn is_scaled(&self) -> bool {
        self.scale.is_some() || self.offset.is_some()
    }

    /// The keys that masked elements would have, if they were values.
    #[inline(always)]
    pub fn masked_keys<K: SortKey>(&self) -> impl Iterator<Item = K> {
        self.missing.iter().map(|&missing| K::of(missing, self.flip()))
    }

    /// All ones if keys are flipped, and otherwise zero.
    pub fn flip<K: SortKey>(&self) -> K {
        if self.flipped { !K::zeroed() } else { K::zeroed() }
    }

    /// Multiplies by the scale and adds the offset, in the precision that xarray uses.
    #[inline(always)]
    fn scale(&self, values: &mut [f64]) {
        if !self.is_scaled() {
            return;
        }
        // Adding -0.0 changes nothing, not even the sign of a zero.
        let (scale, offset) = (self.scale.unwrap_or(1.0), self.offset.unwrap_or(-0.0));
        if self.decoded == Dtype::F32 {
            for value in values {
                *value = f64::from(*value as f32 * scale as f32 + offset as f32);
            }
        } else {
            for value in values {
                *value = *value * scale + offset;
            }
        }
    }
}

/// The stored element that has these `bits`, as a float.
fn element_of(dtype: Dtype, bits: u64) -> f64 {
    let bytes = bits.to_le_bytes();
    with_type!(dtype, T => T::from_le_bytes(std::array::from_fn(|i| bytes[i])).as_())
}
