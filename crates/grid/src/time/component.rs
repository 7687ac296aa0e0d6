//! The parts of a date by which times are grouped, as in xarray's `groupby("time.month")`.

use super::{DAY, HOUR, MINUTE, Times, day_of};
use crate::{Period, keyword_enum};

keyword_enum! {
    /// A part of a date, by its name in xarray's `.dt`.
    #[serde(rename_all = "lowercase")]
    DateComponent as "part of a date" {
        Year = "year",
        Quarter = "quarter",
        Season = "season",
        Month = "month",
        DayOfYear = "dayofyear",
        Day = "day",
        Hour = "hour",
        Minute = "minute",
    }
}

impl DateComponent {
    /// The names of the seasons, by their numbers. xarray sorts them by name.
    pub const SEASONS: [&str; 4] = ["DJF", "JJA", "MAM", "SON"];
}

impl Times {
    /// This `component` of the time at `index`. A season is an index into [`DateComponent::SEASONS`].
    pub fn component(&self, component: DateComponent, index: u64) -> i64 {
        let instant = self.instant(index);
        let date = || self.calendar.date(day_of(instant));
        match component {
            DateComponent::Year => date().year,
            DateComponent::Quarter => (date().month + 2) / 3,
            DateComponent::Season => [0, 2, 1, 3][date().month as usize / 3 % 4],
            DateComponent::Month => date().month,
            DateComponent::DayOfYear => {
                let year = self.calendar.period_of(Period::Year, day_of(instant));
                day_of(instant) - self.calendar.first_day(Period::Year, year) + 1
            }
            DateComponent::Day => date().day,
            DateComponent::Hour => (instant.rem_euclid(DAY) / HOUR) as i64,
            DateComponent::Minute => (instant.rem_euclid(HOUR) / MINUTE) as i64,
        }
    }
}
