//! The calendars of the CF conventions, as a count of days.

use serde::{Deserialize, Serialize};

use crate::Period;

/// A year, a month and a day in some calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Date {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Calendar {
    /// Julian up to 4 October 1582, and Gregorian from the next day, the 15th.
    Standard,
    Gregorian,
    Julian,
    NoLeap,
    AllLeap,
    Days360,
}

const REFORM: Date = Date { year: 1582, month: 10, day: 15 };
const DAYS_BEFORE_MONTH: [i64; 12] = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334];

impl Calendar {
    pub const NAMES: [(&str, Self); 9] = [
        ("standard", Self::Standard),
        ("gregorian", Self::Standard),
        ("proleptic_gregorian", Self::Gregorian),
        ("julian", Self::Julian),
        ("noleap", Self::NoLeap),
        ("365_day", Self::NoLeap),
        ("all_leap", Self::AllLeap),
        ("366_day", Self::AllLeap),
        ("360_day", Self::Days360),
    ];

    pub fn named(name: &str) -> Option<Self> {
        let found = Self::NAMES.iter().find(|(known, _)| known.eq_ignore_ascii_case(name.trim()));
        found.map(|(_, calendar)| *calendar)
    }

    /// Whether xarray tries pandas on times of this calendar, before it turns to cftime.
    pub fn is_pandas_calendar(self) -> bool {
        matches!(self, Self::Standard | Self::Gregorian)
    }

    /// Whether the standard and the proleptic Gregorian calendar agree from the `day` with this number on.
    pub fn is_after_reform(day: i64) -> bool {
        day >= Self::Gregorian.count(REFORM)
    }

    /// The number of `date`, if this calendar has such a day.
    pub fn day_number(self, date: Date) -> Option<i64> {
        if !(1..=12).contains(&date.month) {
            return None;
        }
        let year = date.year + i64::from(date.year < 0 && self.skips_year_zero());
        let number = self.count(Date { year, ..date });
        (self.date(number) == date).then_some(number)
    }

    /// The date of the day with this `number`.
    pub fn date(self, number: i64) -> Date {
        let date = self.astronomical(number);
        Date { year: date.year - i64::from(date.year <= 0 && self.skips_year_zero()), ..date }
    }

    /// Numbers all years, months or days consecutively, and gives the one that holds `day`.
    pub fn period_of(self, period: Period, day: i64) -> i64 {
        match period {
            Period::Year => self.astronomical(day).year,
            Period::Month => {
                let Date { year, month, .. } = self.astronomical(day);
                year * 12 + month - 1
            }
            Period::Day => day,
        }
    }

    /// The first day of the period with this `number`.
    pub fn first_day(self, period: Period, number: i64) -> i64 {
        let (year, month) = match period {
            Period::Year => (number, 1),
            Period::Month => (number.div_euclid(12), number.rem_euclid(12) + 1),
            Period::Day => return number,
        };
        self.count(Date { year, month, day: 1 })
    }

    /// Whether the year before 1 is called -1, as cftime does in these calendars.
    fn skips_year_zero(self) -> bool {
        matches!(self, Self::Standard | Self::Julian)
    }

    /// Days from the start of year 0 to `date`, whose year is astronomical: 0 comes before 1.
    fn count(self, date: Date) -> i64 {
        let Date { year, month, day } = date;
        // The years from 0 whose 29 February, if they have one, lies before the date.
        let februaries = year + i64::from(month > 2);
        let every = |years: i64| (februaries + years - 1).div_euclid(years);
        let leap_days = match self {
            Self::Days360 => return year * 360 + (month - 1) * 30 + day - 1,
            Self::NoLeap => 0,
            Self::AllLeap => februaries,
            Self::Julian => every(4),
            // Minus two days, so that 4 October 1582 comes just before the Gregorian 15th.
            Self::Standard if date < REFORM => every(4) - 2,
            Self::Standard | Self::Gregorian => every(4) - every(100) + every(400),
        };
        year * 365 + DAYS_BEFORE_MONTH[month as usize - 1] + leap_days + day - 1
    }

    /// The inverse of [`Self::count`]: it estimates the month, and corrects that in a few steps.
    fn astronomical(self, number: i64) -> Date {
        let month_start = |month| self.first_day(Period::Month, month);
        let days_in_400_years = month_start(2400 * 12) - month_start(2000 * 12);
        let mut month = number * 4800 / days_in_400_years;
        while month_start(month) > number {
            month -= 1;
        }
        while month_start(month + 1) <= number {
            month += 1;
        }
        let day = number - month_start(month) + 1;
        let mut date = Date { year: month.div_euclid(12), month: month.rem_euclid(12) + 1, day };
        if self == Self::Standard
            && (date.year, date.month) == (REFORM.year, REFORM.month)
            && day > 4
        {
            date.day += 10;
        }
        date
    }
}
