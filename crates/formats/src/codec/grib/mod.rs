//! The values of one GRIB field, as ecCodes computes them. The formats are in the WMO's
//! [Manual on Codes](https://codes.ecmwf.int/grib/format/), volume I.2.
//!
//! The stored bytes are a message, of which the first field is decoded. For a later field of a GRIB 2
//! message they are its sections up to the field's data, from its packing or its bitmap on.
//! Points without a value become NaN. Nothing is allocated by what the bytes claim (journal 122).

mod complex;
#[cfg(test)]
mod fuzz;
mod parts;

use std::{io, ops::Range};

use grib_aec::{AecFlags, AecParams};
use serde_json::Value;

pub(super) use self::parts::{PackedField, ValueCounter};
use super::{BytesDecoder, DecodeContext, PartCodec, parts::Container};

/// An upper bound on the sections before a field's data.
const MAX_HEADER_BYTES: u64 = 128 << 10;
/// An upper bound on libaec's state, which holds up to 4,096 blocks of 64 samples.
const AEC_STATE_BYTES: u64 = (1 << 20) + (64 << 10);
const CUT_SHORT: &str = "its GRIB sections are cut short";

/// The codec that Kerchunk calls `grib`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grib {
    is_double: bool,
    /// The most stored bytes of any field, where the source knows that some are unusually many.
    longest_bytes: u64,
}

impl Grib {
    /// `None` if the `settings` ask for something other than a field's values as floats.
    pub fn new(settings: &Value) -> Option<Self> {
        let is_double = match settings["dtype"].as_str().unwrap_or("float64") {
            "float32" | "<f4" => false,
            "float64" | "<f8" => true,
            _ => return None,
        };
        let is_grid = matches!(settings["var"].as_str(), Some("latitude" | "longitude"));
        let longest_bytes = settings["longest_bytes"].as_u64().unwrap_or(0).min(u32::MAX.into());
        (!is_grid).then_some(Self { is_double, longest_bytes })
    }
}

/// The most stored bytes of a field, unless many others lie between it and a bitmap that they share.
/// A value takes up to 32 bits.
pub(crate) fn max_field_bytes(decoded_bytes: u64) -> u64 {
    2 * decoded_bytes + MAX_HEADER_BYTES
}

/// The length of a GRIB 1 message that has `stated` one for itself, and `data_bytes` for its data.
/// ECMWF counts that of a message over 8 MiB in units of 120 bytes.
pub(crate) fn edition_1_bytes(stated: u64, data_bytes: u64) -> u64 {
    if stated & 0x80_0000 == 0 || data_bytes >= 120 {
        return stated;
    }
    ((stated & 0x7f_ffff) * 120 + 4).saturating_sub(data_bytes)
}

/// Whether the stored bytes of two fields stand for the same values at so many `points`. If they are
/// scaled differently, each may be off by its own rounding.
pub(crate) fn have_same_values(ours: &[u8], theirs: &[u8], points: usize) -> bool {
    let decode = |stored: &[u8]| {
        let (field, mut values) = (Field::parse(stored, stored.len()).ok()?, vec![[0; 8]; points]);
        field.decode(&mut values, &mut vec![0; 4 * points], f64::to_le_bytes).ok()?;
        let step = if field.bits == 0 { 0.0 } else { field.scaling.binary * field.scaling.decimal };
        Some(((field.scaling, step), values.into_iter().map(f64::from_le_bytes)))
    };
    let Some(((our_packing, ours), (their_packing, theirs))) = decode(ours).zip(decode(theirs))
    else {
        return false;
    };
    let is_scaled_alike = our_packing == their_packing;
    ours.zip(theirs).all(|(a, b)| {
        // A reference value has as few as 21 bits.
        let rounding = f64::midpoint(our_packing.1, their_packing.1) + a.abs() / f64::from(1 << 20);
        a.is_nan() && b.is_nan() || (a - b).abs() <= if is_scaled_alike { 0.0 } else { rounding }
    })
}

impl BytesDecoder for Grib {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        max_field_bytes(decoded_bytes).max(self.longest_bytes)
    }

    fn ignores_trailing_bytes(&self) -> bool {
        true
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        AEC_STATE_BYTES
    }

    fn block_bytes(&self, max_bytes: u64) -> u64 {
        max_bytes
    }

    fn part_codec(&self) -> Option<PartCodec> {
        Some(PartCodec::Container(Container::Grib(*self)))
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize> {
        let decoded = Field::parse(stored, stored.len()).and_then(|field| {
            if self.is_double {
                field.decode(into.as_chunks_mut().0, context.block, f64::to_le_bytes)
            } else {
                field.decode(into.as_chunks_mut().0, context.block, |value| {
                    (value as f32).to_le_bytes()
                })
            }
        });
        decoded.map(|()| into.len()).map_err(io::Error::other)
    }
}

/// Bytes whose fields are numbered from 1, as the specification numbers octets. A field that passes
/// the end is an error.
#[derive(Clone, Copy)]
pub(crate) struct Octets<'a>(pub &'a [u8]);

impl<'a> Octets<'a> {
    /// The unsigned number in the octets `first` to `last`, of which there are at most eight.
    pub fn unsigned(self, first: usize, last: usize) -> Result<u64, &'static str> {
        let bytes = self.0.get(first - 1..last).ok_or(CUT_SHORT)?;
        Ok(bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// The number in the octets `first` to `last`, whose first bit is its sign.
    pub fn signed(self, first: usize, last: usize) -> Result<i64, &'static str> {
        let (bits, sign) = (self.unsigned(first, last)?, 1 << (8 * (last - first) + 7));
        Ok(if bits & sign == 0 { bits as i64 } else { -((bits ^ sign) as i64) })
    }

    pub fn byte(self, at: usize) -> Result<u8, &'static str> {
        self.0.get(at - 1).copied().ok_or(CUT_SHORT)
    }

    /// The octets from `first` on.
    pub fn rest(self, first: usize) -> Result<&'a [u8], &'static str> {
        self.0.get(first - 1..).ok_or(CUT_SHORT)
    }

    /// Takes off the section that these bytes begin with, whose length takes so many `octets`.
    pub fn take_section(&mut self, octets: usize) -> Result<Self, &'static str> {
        let len = (self.unsigned(1, octets)? as usize).max(octets);
        self.0.split_off(..len).map(Self).ok_or(CUT_SHORT)
    }
}

/// The sections that a field's values are made from.
struct Field<'a> {
    packing: Packing<'a>,
    scaling: Scaling,
    /// The width of a packed value, or of a group's reference.
    bits: u32,
    /// How many values are packed. GRIB 1 does not say.
    count: Option<u64>,
    bitmap: Option<&'a [u8]>,
    /// The packed values, as far as they were given.
    data: &'a [u8],
    /// Where the packed values lie in the stored bytes.
    data_place: Range<usize>,
}

/// A data representation template, with its section if it has further settings.
enum Packing<'a> {
    Simple,
    Complex(Octets<'a>),
    Ccsds(Octets<'a>),
}

#[derive(Clone, Copy, PartialEq)]
struct Scaling {
    reference: f64,
    binary: f64,
    decimal: f64,
}

impl Scaling {
    fn new(reference: f64, binary_scale: i64, decimal_scale: i64) -> Self {
        Self { reference, binary: power(2.0, binary_scale), decimal: power(10.0, -decimal_scale) }
    }

    fn apply(self, packed: f64) -> f64 {
        (packed * self.binary + self.reference) * self.decimal
    }
}

/// A power by repeated division or multiplication, which rounds as ecCodes does.
fn power(base: f64, exponent: i64) -> f64 {
    let step = |power: f64, _| if exponent < 0 { power / base } else { power * base };
    (0..exponent.unsigned_abs().min(1100)).fold(1.0, step)
}

impl<'a> Field<'a> {
    /// The field of `stored_bytes` that begin with `start`, which may end anywhere in the packed values.
    fn parse(start: &'a [u8], stored_bytes: usize) -> Result<Self, &'static str> {
        let Some(indicator) = start.strip_prefix(b"GRIB") else {
            return Self::of_edition_2(Octets(start), 0..stored_bytes, false);
        };
        match indicator.get(3) {
            Some(1) => Self::of_edition_1(Octets(start), stored_bytes),
            Some(2) => Self::of_edition_2(Octets(Octets(start).rest(17)?), 16..stored_bytes, true),
            _ => Err("it is not of GRIB 1 or 2"),
        }
    }

    /// The field of the message that `stored` begins with.
    fn of_edition_1(stored: Octets<'a>, stored_bytes: usize) -> Result<Self, &'static str> {
        let mut sections = Octets(stored.rest(9)?);
        let product = sections.take_section(3)?;
        let mut optional =
            |bit: u8| (product.byte(8)? & bit != 0).then(|| sections.take_section(3)).transpose();
        let (_grid, bitmap) = (optional(0x80)?, optional(0x40)?);
        let length = edition_1_bytes(stored.unsigned(5, 7)?, sections.unsigned(1, 3)?) as usize;
        let data_place = stored.0.len() - sections.0.len() + 11..length.saturating_sub(4);
        let end = stored.0.get(data_place.end..length);
        if length > stored_bytes
            || data_place.start > data_place.end
            || end.is_some_and(|end| end != b"7777")
        {
            return Err(CUT_SHORT);
        }
        if sections.byte(4)? & 0xd0 != 0
            || bitmap.is_some_and(|bitmap| bitmap.unsigned(5, 6) != Ok(0))
        {
            return Err("its GRIB 1 packing is not simple, or its bitmap lies elsewhere");
        }
        // The reference value is an IBM float.
        let (first, mantissa) = (sections.byte(7)?, sections.unsigned(8, 10)? as f64);
        let magnitude = mantissa * power(2.0, 4 * i64::from(first & 0x7f) - 280);
        let reference = if first & 0x80 == 0 { magnitude } else { -magnitude };
        let data = sections.rest(12)?;
        Ok(Self {
            packing: Packing::Simple,
            scaling: Scaling::new(reference, sections.signed(5, 6)?, product.signed(27, 28)?),
            bits: sections.byte(11)?.into(),
            count: None,
            bitmap: bitmap.map(|section| section.rest(7)).transpose()?,
            data: &data[..data.len().min(data_place.len())],
            data_place,
        })
    }

    /// The first field in `sections` if they follow an indicator, and otherwise the last. They lie at
    /// `place` in the stored bytes.
    fn of_edition_2(
        mut sections: Octets<'a>,
        mut place: Range<usize>,
        is_first: bool,
    ) -> Result<Self, &'static str> {
        let (mut packing, mut last_bitmap, mut bitmap) = (None, None, None);
        let data_place = loop {
            let len = sections.unsigned(1, 4)? as usize;
            if !(5..=place.len()).contains(&len) {
                return Err(CUT_SHORT);
            }
            if sections.byte(5)? == 7 && (is_first || len == place.len()) {
                break place.start + 5..place.start + len;
            }
            let section = sections.take_section(4)?;
            place.start += len;
            match section.byte(5)? {
                5 => packing = Some(section),
                6 => match section.byte(6)? {
                    0 => bitmap = Some(*last_bitmap.insert(section.rest(7)?)),
                    254 => bitmap = Some(last_bitmap.ok_or("its bitmap lies elsewhere")?),
                    255 => bitmap = None,
                    _ => return Err("its bitmap lies elsewhere"),
                },
                1..=4 | 7 => {}
                _ => return Err("it has no valid GRIB sections"),
            }
        };
        let section = packing.ok_or(CUT_SHORT)?;
        let packing = match section.unsigned(10, 11)? {
            0 => Packing::Simple,
            2 | 3 => Packing::Complex(section),
            42 => Packing::Ccsds(section),
            _ => return Err("its GRIB 2 packing is not simple, complex or CCSDS"),
        };
        let reference = f32::from_bits(section.unsigned(12, 15)? as u32).into();
        let scaling = Scaling::new(reference, section.signed(16, 17)?, section.signed(18, 19)?);
        let (bits, count) = (section.byte(20)?.into(), Some(section.unsigned(6, 9)?));
        let data = sections.rest(6)?;
        let data = &data[..data.len().min(data_place.len())];
        Ok(Self { packing, scaling, bits, count, bitmap, data, data_place })
    }

    /// The number of values on a grid of so many `points`. Fails unless the field fits that grid.
    fn checked_count(&self, points: usize) -> Result<usize, &'static str> {
        if self.bitmap.is_some_and(|bitmap| bitmap.len() < points.div_ceil(8)) {
            return Err(CUT_SHORT);
        }
        let count = ValueCounter::new(self.bitmap).before(points as u64);
        if self.bits > 32 || self.count.is_some_and(|packed| packed != count) {
            return Err("it has another number of values than its grid, or they are over 32 bits");
        }
        Ok(count as usize)
    }

    /// Fills `points` with what `element` makes of each value.
    fn decode<const N: usize>(
        &self,
        points: &mut [[u8; N]],
        scratch: &mut [u8],
        element: impl Fn(f64) -> [u8; N] + Copy,
    ) -> Result<(), &'static str> {
        let count = self.checked_count(points.len())?;
        let (values, scaling) = (&mut points[..count], self.scaling);
        let scaled = |packed: u32| element(scaling.apply(packed.into()));
        match self.packing {
            _ if count == 0 => {}
            Packing::Complex(section) => complex::decode(self, section, values, element)?,
            // Encoders store a constant field's value as it is, without the decimal scale.
            _ if self.bits == 0 => values.fill(element(scaling.reference)),
            Packing::Simple => self.unpack_simple(values, scaled)?,
            Packing::Ccsds(section) => self.unpack_ccsds(section, values, scratch, scaled)?,
        }
        if let Some(bitmap) = self.bitmap {
            let mut left = count;
            for at in (0..points.len()).rev() {
                left -= usize::from(is_set(bitmap, at));
                points[at] = if is_set(bitmap, at) { points[left] } else { element(f64::NAN) };
            }
        }
        Ok(())
    }

    fn unpack_simple<T>(
        &self,
        values: &mut [T],
        scaled: impl Fn(u32) -> T,
    ) -> Result<(), &'static str> {
        let mut packed = BitReader::new(self.data);
        packed.require(values.len() as u64 * u64::from(self.bits))?;
        if self.bits == 16 {
            convert(self.data, values, |bytes| scaled(u16::from_be_bytes(bytes).into()));
        } else {
            values.fill_with(|| scaled(packed.take(self.bits)));
        }
        Ok(())
    }

    fn unpack_ccsds<T>(
        &self,
        section: Octets,
        values: &mut [T],
        scratch: &mut [u8],
        scaled: impl Fn(u32) -> T,
    ) -> Result<(), &'static str> {
        const INVALID: &str = "its CCSDS settings or data are not valid";
        // The other options only say how samples lie in memory, which here is little-endian.
        let coding = AecFlags::DATA_PREPROCESS | AecFlags::RESTRICTED | AecFlags::PAD_RSI;
        let given = u32::from(section.byte(22)?);
        let flags = AecFlags::from_bits(given & coding.bits());
        let flags = flags.filter(|_| given & AecFlags::DATA_SIGNED.bits() == 0).ok_or(INVALID)?;
        let (block, interval) = (section.byte(23)?, section.unsigned(24, 25)? as u16);
        let settings = AecParams::new(self.bits as u8, block, interval, flags).or(Err(INVALID))?;
        let samples = &mut scratch[..values.len() * settings.bytes_per_sample()];
        grib_aec::decode_into(self.data, values.len(), settings, samples).or(Err(INVALID))?;
        match settings.bytes_per_sample() {
            1 => convert(samples, values, |[byte]| scaled(byte.into())),
            2 => convert(samples, values, |bytes| scaled(u16::from_le_bytes(bytes).into())),
            _ => convert(samples, values, |bytes| scaled(u32::from_le_bytes(bytes))),
        }
        Ok(())
    }
}

/// Whether the point with the number `at` has a value.
fn is_set(bitmap: &[u8], at: usize) -> bool {
    bitmap[at / 8] << (at % 8) & 0x80 != 0
}

fn convert<const N: usize, T>(samples: &[u8], values: &mut [T], value: impl Fn([u8; N]) -> T) {
    values.iter_mut().zip(samples.as_chunks().0).for_each(|(into, sample)| *into = value(*sample));
}

/// Reads numbers of up to 32 bits, the highest bit first.
#[derive(Clone)]
struct BitReader<'a> {
    bytes: &'a [u8],
    position: u64,
}

impl<'a> BitReader<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// Fails unless so many `bits` are left.
    fn require(&self, bits: u64) -> Result<(), &'static str> {
        if self.position + bits <= 8 * self.bytes.len() as u64 { Ok(()) } else { Err(CUT_SHORT) }
    }

    /// The next number. The caller has [required](Self::require) its `bits`.
    fn take(&mut self, bits: u32) -> u32 {
        let rest = &self.bytes[(self.position / 8) as usize..];
        let word = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 8];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        let word = u64::from_be_bytes(word) << (self.position % 8);
        self.position += u64::from(bits);
        word.unbounded_shr(64 - bits) as u32
    }

    /// Splits off a reader of `count` numbers of so many `bits`, which are padded to whole bytes.
    fn split(&mut self, count: u64, bits: u32) -> Result<Self, &'static str> {
        let (list, len) = (self.clone(), (count * u64::from(bits)).next_multiple_of(8));
        self.require(len)?;
        self.position += len;
        if bits <= 32 { Ok(list) } else { Err("it has numbers of over 32 bits") }
    }
}
