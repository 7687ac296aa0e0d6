//! Single values of a simply packed field. Each takes the same number of bits, so its place follows
//! from its number among the points that the bitmap has.

use std::ops::Range;

use super::{BitReader, CUT_SHORT, Field, Grib, Packing, convert, is_set};
use crate::codec::{Head, PartError, PartTable};

/// Enough for the sections before the data of most fields.
const SHORT_HEAD_BYTES: usize = 512;
/// Enough also for the coefficients of model levels, and the rows of a reduced grid.
const LONG_HEAD_BYTES: usize = 16 << 10;

/// The sections before the data of a field. They have been checked against its grid and its length.
pub(crate) struct PackedField<'a> {
    field: Field<'a>,
    is_double: bool,
}

/// Counts the points that have a value. It is fastest if points are asked for in ascending order.
pub(crate) struct ValueCounter<'a> {
    bitmap: Option<&'a [u8]>,
    /// A number of the bitmap's bytes, and how many bits are set in them.
    counted: (usize, u64),
}

impl Grib {
    /// The size of a decoded element.
    pub(in crate::codec) fn width(self) -> usize {
        if self.is_double { 8 } else { 4 }
    }

    /// The lengths that are tried in turn for the head of a field of so many `points`.
    pub(in crate::codec) fn head_lengths(points: u64) -> [usize; 3] {
        [SHORT_HEAD_BYTES, LONG_HEAD_BYTES, LONG_HEAD_BYTES + points.div_ceil(8) as usize]
    }

    /// Reads the `start` of a field of so many `points` that takes `stored_bytes`. A damaged field has no
    /// parts, so that decoding it whole says what is wrong.
    pub(in crate::codec) fn read_head(
        self,
        start: &[u8],
        stored_bytes: usize,
        points: u64,
    ) -> Head<'_> {
        let lengths = Self::head_lengths(points).map(|len| len.min(stored_bytes));
        match Field::parse(start, stored_bytes) {
            Ok(field) if field.data_place.start <= lengths[2] && field.is_addressable(points) => {
                Head::Table(PartTable::Grib(PackedField { field, is_double: self.is_double }))
            }
            Err(CUT_SHORT) => lengths
                .into_iter()
                .find(|&len| len > start.len())
                .map_or(Head::NoParts, Head::Longer),
            _ => Head::NoParts,
        }
    }
}

impl Field<'_> {
    /// Whether the field is simply packed, and has a value for each of so many `points` that needs one.
    fn is_addressable(&self, points: u64) -> bool {
        let fits = |count: usize| count * self.bits as usize <= 8 * self.data_place.len();
        matches!(self.packing, Packing::Simple)
            && self.checked_count(points as usize).is_ok_and(fits)
    }
}

impl<'a> ValueCounter<'a> {
    pub(super) fn new(bitmap: Option<&'a [u8]>) -> Self {
        Self { bitmap, counted: (0, 0) }
    }

    /// The number of values at the points before `point`.
    pub(super) fn before(&mut self, point: u64) -> u64 {
        let Some(bitmap) = self.bitmap else { return point };
        let (bytes, bits) = ((point / 8) as usize, (point % 8) as u32);
        let (start, count) = if self.counted.0 <= bytes { self.counted } else { (0, 0) };
        let (words, rest) = bitmap[start..bytes].as_chunks();
        let ones = words.iter().map(|&word| u64::from_ne_bytes(word).count_ones());
        let ones = ones.chain(rest.iter().map(|byte| byte.count_ones()));
        self.counted = (bytes, count + ones.map(u64::from).sum::<u64>());
        let last = bitmap.get(bytes).map_or(0, |byte| byte.unbounded_shr(8 - bits).count_ones());
        self.counted.1 + u64::from(last)
    }
}

impl<'a> PackedField<'a> {
    pub(in crate::codec) fn head_bytes(&self) -> usize {
        self.field.data_place.start
    }

    pub(in crate::codec) fn counter(&self) -> ValueCounter<'a> {
        ValueCounter::new(self.field.bitmap)
    }

    /// The points behind these `decoded` bytes, and where their values lie in the stored bits.
    fn bits_of(&self, decoded: Range<u64>, counter: &mut ValueCounter) -> (u64, Range<u64>) {
        let points = [decoded.start, decoded.end].map(|at| at / if self.is_double { 8 } else { 4 });
        let bit = |point| {
            8 * self.head_bytes() as u64 + counter.before(point) * u64::from(self.field.bits)
        };
        let [start, end] = points.map(bit);
        (points[0], start..end)
    }

    /// The stored bytes that hold these `decoded` ones, unless those have no packed value.
    pub(in crate::codec) fn stored_range(
        &self,
        decoded: Range<u64>,
        counter: &mut ValueCounter,
    ) -> Option<Range<u64>> {
        let (_, bits) = self.bits_of(decoded, counter);
        (!bits.is_empty()).then(|| bits.start / 8..bits.end.div_ceil(8))
    }

    /// See [`PartReader::read`](crate::codec::PartReader::read).
    pub(in crate::codec) fn read<'s>(
        &self,
        (offset, counter): (u64, &mut ValueCounter),
        into: &mut [u8],
        stored: impl Fn(u64) -> &'s [u8],
    ) -> Result<(), PartError> {
        let (first, bits) = self.bits_of(offset..offset + into.len() as u64, counter);
        let packed = BitReader { bytes: stored(bits.start / 8), position: bits.start % 8 };
        if !bits.is_empty() {
            packed.require(bits.end - bits.start).or(Err(PartError::NotFetched))?;
        }
        if self.is_double {
            self.unpack(packed, first, into.as_chunks_mut().0, f64::to_le_bytes);
        } else {
            self.unpack(packed, first, into.as_chunks_mut().0, |value| {
                (value as f32).to_le_bytes()
            });
        }
        Ok(())
    }

    /// Fills `points`, of which the first has the number `first`, from the values in `packed`.
    fn unpack<T>(
        &self,
        mut packed: BitReader,
        first: u64,
        points: &mut [T],
        element: impl Fn(f64) -> T,
    ) {
        let Field { scaling, bits, bitmap, .. } = self.field;
        if bits == 16 && bitmap.is_none() {
            let value = |bytes| element(scaling.apply(u16::from_be_bytes(bytes).into()));
            return convert(packed.bytes, points, value);
        }
        for (at, point) in (first as usize..).zip(points) {
            *point = element(match bits {
                _ if bitmap.is_some_and(|bitmap| !is_set(bitmap, at)) => f64::NAN,
                0 => scaling.reference,
                _ => scaling.apply(packed.take(bits).into()),
            });
        }
    }
}
