//! Cuts times into consecutive periods, as xarray's `resample` does in every calendar.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    Calendar, CalendarNanos, DAY, RawTimes, SECOND, TimeValues, Times, day_of,
    frequency::{Anchor, DAY_SECONDS, Frequency, Seconds},
};
use crate::{AxisChunks, Period, index::bisect, keyword_enum};

keyword_enum! {
    /// One end of a period.
    #[serde(rename_all = "snake_case")]
    Side as "side" {
        Left = "left",
        Right = "right",
    }
}

keyword_enum! {
    /// The time from which periods of a fixed length count.
    #[serde(rename_all = "snake_case")]
    TimeOrigin as "origin" {
        StartDay = "start_day",
        Start = "start",
        Epoch = "epoch",
    }
}

/// The arguments of xarray's `resample`. Those that are `None` have its defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Resampling {
    /// The length of a period.
    pub frequency: Frequency,
    /// The end of a period that belongs to it.
    pub closed: Option<Side>,
    /// The end of a period that is its label.
    pub label: Option<Side>,
    /// Where periods of a fixed length count from.
    pub origin: Option<TimeOrigin>,
    /// What is added to that origin.
    pub offset: Option<Seconds>,
}

/// The labels and the bounds of consecutive periods, in one unit since 1970-01-01.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeriodLabels {
    /// The label of each period.
    pub labels: Vec<i64>,
    /// The start of each period, and then the end of the last.
    pub edges: Vec<i64>,
    unit_seconds: i64,
}

/// The CF units of [`PeriodLabels`]. In the longest that gives whole numbers, they are small, and
/// every reader decodes them exactly.
const UNITS: [(&str, i64); 4] =
    [("days", DAY_SECONDS), ("hours", 3600), ("minutes", 60), ("seconds", 1)];

impl PeriodLabels {
    fn from_seconds(mut labels: Vec<i64>, mut edges: Vec<i64>) -> Self {
        let is_whole = |unit: &i64| labels.iter().chain(&edges).all(|time| time % unit == 0);
        let unit_seconds = UNITS.iter().map(|unit| unit.1).find(is_whole).unwrap_or(1);
        labels.iter_mut().chain(&mut edges).for_each(|time| *time /= unit_seconds);
        Self { labels, edges, unit_seconds }
    }

    /// The CF `units` of the labels and the edges.
    pub fn units(&self) -> String {
        let unit = UNITS.iter().find(|unit| unit.1 == self.unit_seconds).map_or("", |unit| unit.0);
        format!("{unit} since 1970-01-01")
    }

    /// The period that holds the time `nanos_since_1970`, if the periods were made by `how`.
    pub fn holding(&self, how: &Resampling, nanos_since_1970: i128) -> Option<u64> {
        let unit = CalendarNanos::from(self.unit_seconds) * SECOND;
        let time = nanos_since_1970 - CalendarNanos::from(how.holds_end());
        let passed = self.edges.partition_point(|&edge| CalendarNanos::from(edge) * unit <= time);
        (1..self.edges.len()).contains(&passed).then(|| passed as u64 - 1)
    }

    /// The labels and the bounds of only these `periods`.
    #[must_use]
    pub fn window(&self, periods: &Range<u64>) -> Self {
        let (start, end) = (periods.start as usize, periods.end as usize);
        let (labels, edges) = (self.labels[start..end].to_vec(), self.edges[start..=end].to_vec());
        Self { labels, edges, ..*self }
    }
}

/// The times that bound periods, before a side is chosen: `first`, `first + step` and so on. They
/// are seconds since 1970, or with an anchor, the numbers of its days.
struct Boundaries {
    first: i64,
    step: i64,
    periods: u64,
}

impl From<Frequency> for Resampling {
    fn from(frequency: Frequency) -> Self {
        Self { frequency, closed: None, label: None, origin: None, offset: None }
    }
}

impl Resampling {
    /// The calendar period, if the periods are plain years, months or days, labelled by their start.
    pub fn period(&self) -> Option<Period> {
        let is_plain = ![self.closed, self.label].contains(&Some(Side::Right))
            && self.origin != Some(TimeOrigin::Start)
            && self.offset.unwrap_or_default().0 == 0;
        self.frequency.period().filter(|_| is_plain)
    }

    /// Whether a period holds the instant at which it ends.
    fn holds_end(&self) -> bool {
        self.is_right(self.closed) && !self.frequency.is_anchored_at_end()
    }

    fn is_right(&self, side: Option<Side>) -> bool {
        side.map_or(self.frequency.is_anchored_at_end(), |side| side == Side::Right)
    }
}

impl Times {
    /// The periods from the first of `indices` to the last, and how many of those times each holds.
    /// The times must ascend. Fails with what is wrong, which may be more periods than `max_periods`.
    pub fn resample(
        &self,
        how: &Resampling,
        indices: &Range<u64>,
        max_periods: u64,
    ) -> Result<(PeriodLabels, AxisChunks), String> {
        let span = [indices.start, indices.end - 1].map(|index| self.nanos_since_1970(index));
        let (Boundaries { first, step, periods }, anchor) = match how.frequency {
            Frequency::Fixed(Seconds(step)) => (fixed_boundaries(how, step, span)?, None),
            Frequency::Anchored { count, anchor } => {
                (self.anchored_boundaries(how, count, anchor, span)?, Some(anchor))
            }
        };
        if periods > max_periods {
            return Err(format!("would have {periods} periods, above the limit of {max_periods}"));
        }
        let seconds = |at| anchor.map_or(at, |anchor| self.anchor_day(anchor, at) * DAY_SECONDS);
        let boundaries: Vec<_> =
            (0..=periods as i64).map(|at| seconds(first + at * step)).collect();
        let labels = &boundaries[usize::from(how.is_right(how.label))..][..periods as usize];

        // A period that is closed on its last day holds all of that day.
        let holds_last_day = how.is_right(how.closed) && how.frequency.is_anchored_at_end();
        let edges: Vec<_> =
            boundaries.iter().map(|at| at + i64::from(holds_last_day) * DAY_SECONDS).collect();
        let mut rest = indices.clone();
        let extents = AxisChunks::from_lengths(edges[1..].iter().map(|&edge| {
            let end = CalendarNanos::from(edge) * SECOND + CalendarNanos::from(how.holds_end());
            let start = rest.start;
            rest.start = bisect(&rest, |index| self.nanos_since_1970(index) < end);
            rest.start - start
        }));
        Ok((PeriodLabels::from_seconds(labels.to_vec(), edges), extents))
    }

    /// The times of this calendar that label `periods`.
    #[must_use]
    pub fn of_periods(&self, periods: &PeriodLabels) -> Self {
        Self {
            raw: TimeValues::new(RawTimes::Ints(periods.labels.clone())),
            epoch: self.start_of(Period::Year, 1970),
            unit: CalendarNanos::from(periods.unit_seconds) * SECOND,
            ..*self
        }
    }

    fn anchored_boundaries(
        &self,
        how: &Resampling,
        count: i64,
        anchor: Anchor,
        span: [CalendarNanos; 2],
    ) -> Result<Boundaries, String> {
        let has_weeks = matches!(self.calendar, Calendar::Standard | Calendar::Gregorian);
        if matches!(anchor, Anchor::Weekday(_)) && !has_weeks {
            return Err("has a calendar in which xarray knows no weeks; use 7D".into());
        }
        let [first_day, last_day] = span.map(day_of);
        let [before_first, before_last] =
            [first_day, last_day].map(|day| self.anchor_until(anchor, day));
        let starts_on_anchor = self.anchor_day(anchor, before_first) == first_day;
        // These are pandas' rules, which may leave the first or the last period empty.
        let back = if how.is_right(how.closed) { count - i64::from(!starts_on_anchor) } else { 0 };
        let first = before_first - back;
        let mut periods = (before_last + count - first) / count;
        let holds_last_day = how.is_right(how.closed) && how.frequency.is_anchored_at_end();
        if holds_last_day && self.anchor_day(anchor, first + (periods - 1) * count) >= last_day {
            periods -= 1;
        }
        Ok(Boundaries { first, step: count, periods: periods as u64 })
    }

    /// The day, counted from 1970-01-01, of the anchor with this `number`.
    fn anchor_day(&self, anchor: Anchor, number: i64) -> i64 {
        match anchor {
            // 1970-01-01 was a Thursday.
            Anchor::Weekday(weekday) => number * 7 + weekday - 3,
            Anchor::Month { every, month, is_end } => {
                let start =
                    self.start_of(Period::Month, number * every + month + i64::from(is_end));
                day_of(start - self.start_of(Period::Year, 1970)) - i64::from(is_end)
            }
        }
    }

    /// The number of the last anchor that is not after `day`.
    fn anchor_until(&self, anchor: Anchor, day: i64) -> i64 {
        let number = match anchor {
            Anchor::Weekday(_) => day.div_euclid(7) + 1,
            Anchor::Month { every, month, .. } => {
                let day = day + day_of(self.start_of(Period::Year, 1970));
                (self.calendar.period_of(Period::Month, day) - month).div_euclid(every)
            }
        };
        (i64::MIN..=number).rfind(|&at| self.anchor_day(anchor, at) <= day).unwrap_or(number)
    }
}

fn fixed_boundaries(
    how: &Resampling,
    step: i64,
    span: [CalendarNanos; 2],
) -> Result<Boundaries, String> {
    let origin = match how.origin.unwrap_or(TimeOrigin::StartDay) {
        TimeOrigin::StartDay => span[0] - span[0].rem_euclid(DAY),
        TimeOrigin::Start if span[0] % SECOND == 0 => span[0],
        TimeOrigin::Start => return Err("starts at no whole second, so give another origin".into()),
        TimeOrigin::Epoch => 0,
    } + CalendarNanos::from(how.offset.unwrap_or_default().0) * SECOND;
    let (closing, length) =
        (CalendarNanos::from(how.is_right(how.closed)), i128::from(step) * SECOND);
    let [first, last] = span.map(|time| (time - closing - origin).div_euclid(length));
    let periods = (last - first + 1) as u64;
    Ok(Boundaries { first: ((origin + first * length) / SECOND) as i64, step, periods })
}
