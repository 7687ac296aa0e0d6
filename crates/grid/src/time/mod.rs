//! Time coordinates of the CF conventions: numbers in a unit, since a date, in a calendar.
//!
//! <https://cfconventions.org/cf-conventions/cf-conventions.html#time-coordinate>

mod calendar;
mod component;
mod epoch;
mod file_gaps;
mod frequency;
mod gaps;
mod parse;
mod period;
mod resample;
mod rounding;
pub(crate) mod series;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::{
    calendar::{Calendar, Date},
    epoch::Epoch,
    series::TimeValues,
};
pub use self::{
    component::DateComponent,
    file_gaps::FileGap,
    frequency::{Anchor, Frequency, Seconds},
    period::Period,
    resample::{PeriodLabels, Resampling, Side, TimeOrigin},
    series::{NumericLabel, RawTimes},
};
use crate::{AxisChunks, InvalidRequest, index::bisect, list};

/// Nanoseconds since the calendar's day 0.
pub(crate) type CalendarNanos = i128;

const MICROSECOND: CalendarNanos = 1000;
const SECOND: CalendarNanos = 1_000_000_000;
const MINUTE: CalendarNanos = 60 * SECOND;
const HOUR: CalendarNanos = 60 * MINUTE;
const DAY: CalendarNanos = 24 * HOUR;

/// A million years. A time further from the epoch is a fill value or a mistake, and is refused.
const MAX_OFFSET_NANOS: f64 = 366e6 * DAY as f64;

/// A time coordinate, which may be irregular. It keeps the stored numbers, and computes dates on
/// demand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Times {
    pub(crate) raw: TimeValues,
    calendar: Calendar,
    epoch: CalendarNanos,
    unit: CalendarNanos,
    /// Whether xarray would decode to `datetime64[ns]` by itself. It then truncates floats to
    /// nanoseconds; for other dates it calls cftime, which rounds them to microseconds.
    pub(crate) is_datetime64: bool,
}

impl Times {
    /// Reads a coordinate by its CF `units` and `calendar`.
    pub fn decode(raw: RawTimes, units: &str, calendar: &str) -> Result<Self, InvalidRequest> {
        let refuse = |problem: String| InvalidRequest::Times { units: units.into(), problem };
        let calendar = Calendar::named(calendar).ok_or_else(|| {
            let known = list(Calendar::NAMES.map(|(name, _)| name));
            refuse(format!("the calendar `{calendar}` is none of {known}"))
        })?;
        let (unit_name, date) = units
            .split_once(" since ")
            .ok_or_else(|| refuse("they are not UNIT since DATE".into()))?;
        let unit = parse::unit(unit_name.trim(), calendar)
            .ok_or_else(|| refuse(format!("`{unit_name}` is no unit from days to nanoseconds")))?;
        let Epoch { instant: epoch, needs_pandas } =
            Epoch::parse(date, calendar).map_err(refuse)?;

        let mut times =
            Self { raw: TimeValues::new(raw), calendar, epoch, unit, is_datetime64: false };
        let mut offsets = 0.0_f64..0.0;
        for index in 0..times.count() {
            let offset = times.rough_offset(index);
            if offset.is_nan() || offset.abs() > MAX_OFFSET_NANOS || times.is_not_a_time(index) {
                return Err(refuse(format!("the value at index {index} is missing or no date")));
            }
            offsets = offsets.start.min(offset)..offsets.end.max(offset);
        }
        times.is_datetime64 =
            parse::is_spelled_out(unit_name.trim()) && times.fits_datetime64(&offsets);
        if needs_pandas && !times.is_datetime64 {
            return Err(refuse(Epoch::ambiguous(date)));
        }
        if let Some(index) = (0..times.count()).find(|&index| times.has_disputed_day(index)) {
            return Err(refuse(format!(
                "the value at index {index} is within a microsecond of midnight, and pandas and \
                 cftime round it to different days"
            )));
        }
        Ok(times)
    }

    /// Whether the time at `index` is a float that pandas and cftime both read, and put on different
    /// days. The conventions do not say which is right (journal 071).
    fn has_disputed_day(&self, index: u64) -> bool {
        let NumericLabel::Float(value) = self.raw.get(index) else { return false };
        let by_cftime = || self.epoch + rounding::as_cftime(value, self.unit);
        let is_exact = || {
            value.fract() == 0.0
                && self.instant(index) == self.epoch + CalendarNanos::from(value as i64) * self.unit
        };
        self.is_datetime64
            && self.unit >= MICROSECOND
            && !is_exact()
            && day_of(self.instant(index)) != day_of(by_cftime())
    }

    /// The least and the greatest number in these `units` that xarray decodes to `datetime64[ns]`
    /// without cftime, if there are any.
    pub fn datetime64_range(units: &str, calendar: &str) -> Option<[f64; 2]> {
        let times = Self::decode(RawTimes::Ints(Vec::new()), units, calendar).ok()?;
        let epoch = times.epoch - times.start_of(Period::Year, 1970);
        // xarray first rounds the numbers to whole units, so a day is left spare.
        let limit = CalendarNanos::from(i64::MAX) - DAY;
        let ends = [-limit - epoch.min(0), limit - epoch.max(0)];
        times.is_datetime64.then(|| ends.map(|nanos| nanos as f64 / times.unit as f64))
    }

    /// The same dates in other `units`: integers if all are whole. `calendar` must have those dates.
    pub fn counted_in(&self, units: &str, calendar: &str) -> Result<RawTimes, InvalidRequest> {
        let other = Self::decode(RawTimes::Ints(Vec::new()), units, calendar)?;
        let instants = (0..self.count()).map(|index| self.instant(index));
        let is_real = |calendar| matches!(calendar, Calendar::Standard | Calendar::Gregorian);
        let agree = |day| self.calendar.date(day) == other.calendar.date(day);
        let are_real = is_real(self.calendar) && is_real(other.calendar);
        if self.calendar != other.calendar && !(are_real && instants.clone().map(day_of).all(agree))
        {
            let problem = format!("the dates are not those of the calendar `{calendar}`");
            return Err(InvalidRequest::Times { units: units.into(), problem });
        }
        let (offsets, unit) = (instants.map(|instant| instant - other.epoch), other.unit);
        let whole = |offset| i64::try_from(offset / unit).ok().filter(|_| offset % unit == 0);
        let float = |offset| (offset / unit) as f64 + (offset % unit) as f64 / unit as f64;
        let integers = offsets.clone().map(whole).collect::<Option<_>>();
        let raw =
            integers.map_or_else(|| RawTimes::Floats(offsets.map(float).collect()), RawTimes::Ints);
        Self::decode(raw.clone(), units, calendar).map(|_| raw)
    }

    /// The number of times.
    pub fn count(&self) -> u64 {
        self.raw.count()
    }

    /// The time at `index`, such as `2019-01-10 21:00`, with seconds if it has any.
    pub fn label(&self, index: u64) -> String {
        let time = self.instant(index).rem_euclid(DAY);
        let seconds = match (time % MINUTE / SECOND, time % SECOND) {
            (0, 0) => String::new(),
            (seconds, 0) => format!(":{seconds:02}"),
            (seconds, nanos) => format!(":{seconds:02}.{nanos:09}").trim_end_matches('0').into(),
        };
        let day = self.period_label(Period::Day, index);
        format!("{day} {:02}:{:02}{seconds}", time / HOUR, time % HOUR / MINUTE)
    }

    /// The period that holds the time at `index`: `2019`, `2019-03` or `2019-03-01`.
    pub fn period_label(&self, period: Period, index: u64) -> String {
        let Date { year, month, day } = self.calendar.date(day_of(self.instant(index)));
        let width = if year < 0 { 5 } else { 4 };
        match period {
            Period::Year => format!("{year:0width$}"),
            Period::Month => format!("{year:0width$}-{month:02}"),
            Period::Day => format!("{year:0width$}-{month:02}-{day:02}"),
        }
    }

    /// The largest of a day, an hour, a minute, a second, a millisecond, a microsecond and a
    /// nanosecond of which all times are whole numbers. pandas calls this an index's resolution.
    pub fn resolution_nanos(&self) -> u64 {
        let is_whole =
            |unit: &CalendarNanos| (0..self.count()).all(|at| self.instant(at) % unit == 0);
        let units = [DAY, HOUR, MINUTE, SECOND, 1000 * MICROSECOND, MICROSECOND];
        units.into_iter().find(is_whole).unwrap_or(1) as u64
    }

    /// Whether the times at two indices are the same instant.
    pub fn are_equal(&self, first: u64, second: u64) -> bool {
        self.instant(first) == self.instant(second)
    }

    /// Whether the times at `indices` are the instants that `other` has at `others`.
    pub fn are_same(&self, indices: &Range<u64>, other: &Self, others: &Range<u64>) -> bool {
        // NumPy has one calendar, whichever of the Gregorian ones the dates were stored in.
        (self.calendar == other.calendar || self.is_datetime64 && other.is_datetime64)
            && (indices.clone().map(|index| self.nanos_since_1970(index)))
                .eq(others.clone().map(|index| other.nanos_since_1970(index)))
    }

    /// Whether `other` has the same calendar, by whichever name. The standard calendar is the proleptic
    /// Gregorian one from 15 October 1582 on.
    pub fn has_calendar_of(&self, other: &Self) -> bool {
        let is_gregorian = |times: &Self| {
            let mut days = (0..times.count()).map(|index| day_of(times.instant(index)));
            times.calendar.is_pandas_calendar() && days.all(Calendar::is_after_reform)
        };
        self.calendar == other.calendar || is_gregorian(self) && is_gregorian(other)
    }

    /// The days from 1970-01-01 to this year, month and day, if `calendar` has such a day.
    pub fn days_since_1970([year, month, day]: [i64; 3], calendar: &str) -> Option<i64> {
        let calendar = Calendar::named(calendar)?;
        let number = calendar.day_number(Date { year, month, day })?;
        Some(number - calendar.first_day(Period::Year, 1970))
    }

    /// The time at `index`, in nanoseconds since 1970-01-01 of its calendar.
    pub fn nanos_since_1970(&self, index: u64) -> i128 {
        self.instant(index) - self.start_of(Period::Year, 1970)
    }

    /// The times at these `indices`.
    pub(crate) fn take(&self, indices: impl Iterator<Item = u64>) -> Self {
        Self { raw: TimeValues::new(self.raw.take(indices)), ..*self }
    }

    /// The CF units in which the mean times of blocks are counted.
    pub const UNITS_OF_MEANS: &str = "microseconds since 1970-01-01";

    /// The mean of the times in each of `groups`, to the nearest microsecond. `None` if one is too far
    /// from 1970 for [`Self::UNITS_OF_MEANS`].
    pub(crate) fn means(
        &self,
        groups: impl Iterator<Item = impl Iterator<Item = u64>>,
    ) -> Option<Self> {
        let means = groups.map(|indices| {
            let nanos = indices.map(|index| self.nanos_since_1970(index));
            let (sum, divisor) =
                nanos.fold((0, 0), |(sum, divisor), time| (sum + time, divisor + MICROSECOND));
            i64::try_from((sum + divisor / 2).div_euclid(divisor)).ok()
        });
        let raw = TimeValues::new(RawTimes::Ints(means.collect::<Option<_>>()?));
        Some(Self { raw, epoch: self.start_of(Period::Year, 1970), unit: MICROSECOND, ..*self })
    }

    pub(crate) fn instant(&self, index: u64) -> CalendarNanos {
        self.epoch
            + match self.raw.get(index) {
                NumericLabel::Int(value) => CalendarNanos::from(value) * self.unit,
                NumericLabel::Float(_) if self.is_datetime64 || self.unit < MICROSECOND => {
                    self.rough_offset(index) as CalendarNanos
                }
                NumericLabel::Float(value) => rounding::as_cftime(value, self.unit),
            }
    }

    /// The instants that a date stands for: `2019` is all those of that year.
    ///
    /// A year of unusual length needs times that reach such years. Otherwise `1-2-19` is refused,
    /// and `200012` is a month, as it is in xarray's calendars of cftime (journal 481).
    pub(crate) fn parse(&self, date: &str) -> Option<Range<CalendarNanos>> {
        let date = date.trim();
        let (year, rest) = date.split_at(date.bytes().take_while(u8::is_ascii_digit).count());
        let has_year = |is_wanted: fn(i64) -> bool| {
            let year_at = |index| self.calendar.date(day_of(self.instant(index))).year;
            self.count() > 0 && [0, self.count() - 1].map(year_at).into_iter().any(is_wanted)
        };
        match (year.len(), rest.chars().next()) {
            (1 | 2, Some('/')) => None,
            (1 | 2, Some('-')) if !has_year(|year| year < 100) => None,
            (6, None) if self.is_datetime64 => None,
            (6, None) if !has_year(|year| year >= 10_000) => {
                parse::instants(&format!("{}-{}", &year[..4], &year[4..]), self.calendar)
            }
            _ => parse::instants(date, self.calendar),
        }
    }

    /// The numbers of the periods from the first of `indices` to the last, empty ones included.
    /// Those times must [ascend](Self::ascend).
    pub fn periods(&self, period: Period, indices: &Range<u64>) -> Range<i64> {
        let number = |index| self.calendar.period_of(period, day_of(self.instant(index)));
        number(indices.start)..number(indices.end - 1) + 1
    }

    /// Whether the times at `indices` never go backwards.
    pub fn ascend(&self, indices: &Range<u64>) -> bool {
        indices.clone().map(|index| self.raw.get(index)).is_sorted()
    }

    /// Splits `indices` into one chunk for each of the periods with these `numbers`, which come
    /// from [`Self::periods`]. A period without times gives an empty chunk.
    pub fn split(&self, period: Period, numbers: Range<i64>, indices: &Range<u64>) -> AxisChunks {
        let mut rest = indices.clone();
        AxisChunks::from_lengths(numbers.map(|number| {
            let next = self.start_of(period, number + 1);
            let start = rest.start;
            rest.start = bisect(&rest, |index| self.instant(index) < next);
            rest.start - start
        }))
    }

    /// How many whole `inner` periods the `outer` period with this `number` holds.
    pub fn periods_within(&self, outer: Period, number: i64, inner: Period) -> u64 {
        let first = |number| self.calendar.period_of(inner, self.calendar.first_day(outer, number));
        (first(number + 1) - first(number)) as u64
    }

    fn start_of(&self, period: Period, number: i64) -> CalendarNanos {
        CalendarNanos::from(self.calendar.first_day(period, number)) * DAY
    }

    /// Nanoseconds since the epoch, to the precision of a float.
    fn rough_offset(&self, index: u64) -> f64 {
        let value = match self.raw.get(index) {
            NumericLabel::Int(value) => value as f64,
            NumericLabel::Float(value) => value,
        };
        value * self.unit as i64 as f64
    }

    /// Whether the value at `index` is NumPy's `NaT`, which in nanoseconds would look like a valid
    /// date.
    fn is_not_a_time(&self, index: u64) -> bool {
        self.raw.get(index) == NumericLabel::Int(i64::MIN)
    }

    fn fits_datetime64(&self, offsets: &Range<f64>) -> bool {
        let epoch = (self.epoch - self.start_of(Period::Year, 1970)) as f64;
        let all = [offsets.start, offsets.end, epoch + offsets.start, epoch + offsets.end];
        self.calendar.is_pandas_calendar() && all.iter().all(|nanos| nanos.abs() < i64::MAX as f64)
    }
}

fn day_of(instant: CalendarNanos) -> i64 {
    instant.div_euclid(DAY) as i64
}
