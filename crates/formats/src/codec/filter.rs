//! The [numcodecs filters](https://numcodecs.readthedocs.io/en/stable/filter/index.html) that store
//! one number for each element, perhaps in a narrower type.
//!
//! Each is undone with the roundings that NumPy makes, since answers are compared bit for bit.

use std::io;

use gridshift_grid::Dtype;
use serde_json::Value;

use super::{BytesDecoder, DecodeContext, PartCodec, too_long};
use crate::cf::scalar::StoredNumber;

/// `delta`, `fixedscaleoffset`, `astype`, or a `quantize` that narrows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ElementFilter {
    rule: FilterRule,
    stored: ElementType,
    decoded: ElementType,
}

#[derive(Clone, Copy, Debug)]
enum FilterRule {
    Cast,
    Delta,
    Scale { scale: f64, offset: f64 },
}

#[derive(Clone, Copy, Debug)]
struct ElementType {
    dtype: Dtype,
    is_big_endian: bool,
}

impl ElementFilter {
    /// `None` if the `settings` are incomplete, or name a type that is not a number.
    pub fn new(id: &str, settings: &Value) -> Option<Self> {
        let number = |key| settings[key].as_f64();
        let (rule, decoded, stored) = match id {
            "astype" => (FilterRule::Cast, "decode_dtype", "encode_dtype"),
            "quantize" => (FilterRule::Cast, "dtype", "astype"),
            "delta" => (FilterRule::Delta, "dtype", "astype"),
            "fixedscaleoffset" => {
                let rule = FilterRule::Scale { scale: number("scale")?, offset: number("offset")? };
                (rule, "dtype", "astype")
            }
            _ => return None,
        };
        let decoded = ElementType::parse(settings[decoded].as_str()?)?;
        let stored = settings[stored].as_str().map_or(Some(decoded), ElementType::parse)?;
        Some(Self { rule, stored, decoded })
    }
}

impl BytesDecoder for ElementFilter {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        decoded_bytes.div_ceil(self.decoded.dtype.bytes() as u64) * self.stored.dtype.bytes() as u64
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        0
    }

    fn decoded_bytes(&self, stored: &[u8]) -> Option<u64> {
        Some((stored.len() / self.stored.dtype.bytes() * self.decoded.dtype.bytes()) as u64)
    }

    /// A delta depends on all elements before it.
    fn part_codec(&self) -> Option<PartCodec> {
        (!matches!(self.rule, FilterRule::Delta)).then_some(PartCodec::Filter(*self))
    }

    fn decode(&self, bytes: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        self.undo(bytes, into)
    }
}

impl ElementFilter {
    /// The size of an element before the filter, and after it.
    pub fn widths(&self) -> (usize, usize) {
        (self.decoded.dtype.bytes(), self.stored.dtype.bytes())
    }

    /// Decodes `bytes` into the start of `into`, and returns the length of the output.
    pub fn undo(&self, bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        let Self { rule, stored, decoded } = *self;
        let numbers = bytes.chunks_exact(stored.dtype.bytes()).map(|element| stored.read(element));
        let into = into.get_mut(..numbers.len() * decoded.dtype.bytes()).ok_or_else(too_long)?;
        match rule {
            FilterRule::Cast => decoded.write(into, numbers),
            FilterRule::Delta => {
                // `np.cumsum(stored, out=decoded)` sums in a type that holds both.
                let common = result_type(stored.dtype, decoded.dtype);
                decoded.write(
                    into,
                    numbers.scan(None, |sum: &mut Option<StoredNumber>, step| {
                        let step = step.cast(common);
                        *sum = Some(sum.map_or(step, |sum| sum.plus(step).cast(common)));
                        *sum
                    }),
                );
            }
            FilterRule::Scale { scale, offset } => {
                // NumPy divides integers as float64, and floats in their own precision.
                let precision = if stored.dtype.is_float() { stored.dtype } else { Dtype::F64 };
                let round = |value| StoredNumber::Float(value).cast(precision).float();
                let (scale, offset) = (round(scale), round(offset));
                let unscale = |number: StoredNumber| {
                    StoredNumber::Float(round(round(number.float() / scale) + offset))
                };
                decoded.write(into, numbers.map(unscale));
            }
        }
        Ok(into.len())
    }
}

/// NumPy's `result_type`: the smallest type that holds the values of both, or else `float64`.
fn result_type(a: Dtype, b: Dtype) -> Dtype {
    use Dtype::{F16, F32, F64, I8, I16, I32, I64, U8, U16, U32, U64};
    let is_signed = |dtype: Dtype| dtype.with_unsigned(Some(false)) == dtype;
    let holds = |wide: Dtype, narrow: Dtype| match (wide.is_float(), narrow.is_float()) {
        (false, true) => false,
        (true, true) => wide.bytes() >= narrow.bytes(),
        (false, false) if is_signed(wide) == is_signed(narrow) => wide.bytes() >= narrow.bytes(),
        (_, false) => is_signed(wide) && wide.bytes() > narrow.bytes(),
    };
    let mut smallest_first = [U8, I8, U16, I16, U32, I32, U64, I64, F16, F32].into_iter();
    smallest_first.find(|&dtype| holds(dtype, a) && holds(dtype, b)).unwrap_or(F64)
}

impl ElementType {
    /// Parses any of NumPy's spellings: `<f4`, `f4` or `float32`.
    fn parse(name: &str) -> Option<Self> {
        let bare = name.trim_start_matches(['<', '>', '|', '=']);
        let spelled_out = || {
            let (kind, bytes) = bare.split_at_checked(1)?;
            let kind = ["int", "uint", "float"].into_iter().find(|name| name.starts_with(kind))?;
            format!("{kind}{}", 8 * u32::from(bytes.parse::<u8>().ok()?)).parse().ok()
        };
        let dtype = bare.parse().ok().or_else(spelled_out)?;
        Some(Self { dtype, is_big_endian: name.starts_with('>') })
    }

    fn read(self, bytes: &[u8]) -> StoredNumber {
        let bits = bytes.iter().rev().fold(0, |bits, byte| bits << 8 | u64::from(*byte));
        StoredNumber::of(self.dtype, self.in_order(bits))
    }

    fn write(self, into: &mut [u8], numbers: impl Iterator<Item = StoredNumber>) {
        let width = self.dtype.bytes();
        for (element, number) in into.chunks_exact_mut(width).zip(numbers) {
            let bits = self.in_order(number.to_bits(self.dtype));
            element.copy_from_slice(&bits.to_le_bytes()[..width]);
        }
    }

    /// Converts between little-endian and this type's byte order.
    fn in_order(self, bits: u64) -> u64 {
        if self.is_big_endian { bits.swap_bytes() >> (64 - 8 * self.dtype.bytes()) } else { bits }
    }
}
