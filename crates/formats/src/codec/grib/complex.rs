//! Complex packing, without and with spatial differencing: GRIB 2's templates 5.2 and 5.3.
//!
//! ```text
//!   first values, least difference │ references │ widths │ lengths │ each group's values
//!   (only with differencing)         one of each for every group
//! ```

use super::{BitReader, Field, Octets};

const MISMATCH: &str = "its groups do not add up to its values";

/// Undoes spatial differencing of the first or the second order, over the values that are present.
struct Differencing {
    order: usize,
    /// How many values have been given.
    seen: usize,
    first: [i64; 2],
    least: i64,
    /// The last value, and the one before it.
    previous: [i64; 2],
}

impl Differencing {
    /// Takes what differencing needs off the start of `data`.
    fn new(section: Octets, data: &mut &[u8]) -> Result<Self, &'static str> {
        let mut new = Self { order: 0, seen: 0, first: [0; 2], least: 0, previous: [0; 2] };
        if section.unsigned(10, 11)? == 2 || section.byte(48)? == 0 {
            return Ok(new);
        }
        let (order, width) = (usize::from(section.byte(48)?), usize::from(section.byte(49)?));
        if order > 2 || !(1..=4).contains(&width) {
            return Err("its spatial differencing is not valid");
        }
        for (at, first) in new.first[..order].iter_mut().enumerate() {
            *first = Octets(data).unsigned(at * width + 1, (at + 1) * width)? as i64;
        }
        let end = (order + 1) * width;
        (new.order, new.least) = (order, Octets(data).signed(order * width + 1, end)?);
        *data = &data[end..];
        Ok(new)
    }

    fn next(&mut self, difference: i64) -> i64 {
        let [last, before] = self.previous;
        let value = match self.order {
            order if self.seen < order => self.first[self.seen],
            0 => difference,
            1 => last.wrapping_add(difference + self.least),
            _ => last.wrapping_mul(2).wrapping_sub(before).wrapping_add(difference + self.least),
        };
        (self.seen, self.previous) = (self.seen + 1, [value, last]);
        value
    }
}

/// Fills `values` with what `element` makes of each of `field`'s, given its packing's `section`.
pub(super) fn decode<T: Copy>(
    field: &Field,
    section: Octets,
    mut values: &mut [T],
    element: impl Fn(f64) -> T,
) -> Result<(), &'static str> {
    let (groups, missing_codes) = (section.unsigned(32, 35)?, u64::from(section.byte(23)?));
    if groups == 0 {
        values.fill(element(field.scaling.reference));
        return Ok(());
    }
    if groups > values.len() as u64 || missing_codes > 2 {
        return Err(MISMATCH);
    }
    let mut data = field.data;
    let mut differencing = Differencing::new(section, &mut data)?;
    let (width_bits, length_bits) = (section.byte(37)?.into(), section.byte(47)?.into());
    let mut packed = BitReader::new(data);
    let mut references = packed.split(groups, field.bits)?;
    let mut width_list = packed.split(groups, width_bits)?;
    let mut length_list = packed.split(groups, length_bits)?;
    let (least_width, least_length) = (section.unsigned(36, 36)?, section.unsigned(38, 41)?);
    let (length_step, final_count) = (section.unsigned(42, 42)?, section.unsigned(43, 46)?);
    for group in 1..=groups {
        let reference = u64::from(references.take(field.bits));
        let width = least_width + u64::from(width_list.take(width_bits));
        let length = least_length + length_step * u64::from(length_list.take(length_bits));
        let length = if group == groups { final_count } else { length };
        let members = values.split_off_mut(..length as usize).filter(|_| width <= 32);
        let members = members.ok_or(MISMATCH)?;
        packed.require(length * width)?;
        for member in members {
            let offset = u64::from(packed.take(width as u32));
            // The highest one or two numbers of a width stand for missing values.
            let (code, bits) =
                if width == 0 { (reference, field.bits.into()) } else { (offset, width) };
            *member = element(if code + missing_codes >= 1 << bits {
                f64::NAN
            } else {
                field.scaling.apply(differencing.next((reference + offset) as i64) as f64)
            });
        }
    }
    if values.is_empty() { Ok(()) } else { Err(MISMATCH) }
}
