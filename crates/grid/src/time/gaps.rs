//! Which steps of a time axis are neighbours, and where steps are missing (journal 1180).
//!
//! An axis has one step: the median distance of its labels. So a stride is a longer step, and no gap.

use std::{cell::LazyCell, ops::Range};

use super::{DAY, Times, day_of};
use crate::{Labels, Period};

/// The distances of neighbours, in steps. Months, dekads and pentads vary by less.
pub(super) const NEIGHBOURS: Range<f64> = 0.75..1.25;
/// By how much the distances of a stride may differ, in steps. Dates that are stored as floats are rounded.
const STRIDE_TOLERANCE: f64 = 1e-3;
/// The least distance across a missing step, in steps. From 1 January to 1 March is 59/31.
pub(super) const MIN_GAP: f64 = 1.75;
/// The days that a series of 365 days a year leaves out of a leap year, counted from 0: 29 February,
/// or in Daymet 31 December.
pub(super) const LEAP_DAYS: [i64; 2] = [59, 365];

impl Labels {
    /// The distance to the label at `index` from the one before it. Dates give nanoseconds.
    fn distance_to(&self, index: u64) -> f64 {
        match self {
            Self::Times(times) => (times.instant(index) - times.instant(index - 1)) as f64,
            Self::Integers(values) => (values.get(index) - values.get(index - 1)) as f64,
            Self::Floats { values, .. } => values[index as usize] - values[index as usize - 1],
            Self::Text(_) => 1.0,
        }
    }

    /// The median distance of the labels at `indices`, or of two medians the shorter.
    fn step(&self, indices: &Range<u64>) -> Option<f64> {
        let mut all: Vec<_> = indices.clone().skip(1).map(|at| self.distance_to(at)).collect();
        let middle = all.len().checked_sub(1)? / 2;
        Some(*all.select_nth_unstable_by(middle, |a, b| a.abs().total_cmp(&b.abs())).1)
    }

    /// Whether the labels at `indices` are a stride: at least two of their distances, and at least half,
    /// are the same `step`. Months, which differ by up to three days, count as equally long.
    fn is_stride(&self, indices: &Range<u64>, step: f64) -> bool {
        let is_whole_months = |index: u64| {
            let Self::Times(times) = self else { return false };
            let day = |at, ahead| times.calendar.date(day_of(times.instant(at)) + ahead).day;
            // The ends of two months are followed by the same day.
            (0..2).any(|ahead| day(index - 1, ahead) == day(index, ahead))
        };
        let is_one_step = |&index: &u64| {
            let excess = (self.distance_to(index) - step).abs();
            excess < STRIDE_TOLERANCE * step.abs()
                || excess <= (3 * DAY) as f64 && is_whole_months(index)
        };
        let later = indices.clone().skip(1);
        later.clone().filter(is_one_step).count() >= later.count().div_ceil(2).max(2)
    }

    /// Those of `indices` before which steps are missing, except where a group begins anyway.
    ///
    /// Labels that were picked from a `whole` have its step, unless they are a stride, of which no two
    /// are neighbours there. The error is an index whose label is neither the next step nor after a gap.
    pub fn gaps(
        &self,
        indices: &Range<u64>,
        whole: Option<&Self>,
        begins_group: impl Fn(u64) -> bool,
    ) -> Result<Vec<u64>, u64> {
        let later = indices.clone().skip(1);
        let has_step = |step: &f64| {
            later.clone().any(|index| NEIGHBOURS.contains(&(self.distance_to(index) / step)))
        };
        let own = self.step(indices);
        let inherited = (whole.and_then(|whole| whole.step(&(0..whole.count()))))
            .filter(|step| has_step(step) || !own.is_some_and(|own| self.is_stride(indices, own)))
            .map(|step| own.filter(|_| !has_step(&step)).map_or(step, |own| step.copysign(own)));
        let Some(step) = inherited.or(own) else { return Ok(Vec::new()) };
        let times = if let Self::Times(times) = self { Some(times) } else { None };
        let absent_days = LazyCell::new(|| match whole.unwrap_or(self) {
            Self::Times(all) => all.absent_leap_days(),
            _ => Vec::new(),
        });
        let mut gaps = Vec::new();
        for index in later.filter(|&index| !begins_group(index)) {
            let distance = self.distance_to(index);
            let is_next_but_for_leap_day = |times: &Times| {
                NEIGHBOURS.contains(&((distance - (DAY as f64).copysign(step)) / step))
                    && times.passes_over(index, &absent_days)
            };
            if NEIGHBOURS.contains(&(distance / step))
                || times.is_some_and(is_next_but_for_leap_day)
            {
                continue;
            }
            // A step of 0, which repeated labels give, has no gaps.
            if !(MIN_GAP..f64::INFINITY).contains(&(distance / step)) {
                return Err(index);
            }
            gaps.push(index);
        }
        Ok(gaps)
    }
}

impl Times {
    /// How many days of its year come before `day`, if that is a leap year.
    fn place_in_leap_year(&self, day: i64) -> Option<i64> {
        let year = self.calendar.period_of(Period::Year, day);
        let is_leap_year = self.periods_within(Period::Year, year, Period::Day) == 366;
        is_leap_year.then(|| day - self.calendar.first_day(Period::Year, year))
    }

    /// Those of [`LEAP_DAYS`] on which no time falls.
    fn absent_leap_days(&self) -> Vec<i64> {
        let mut absent = LEAP_DAYS.to_vec();
        for index in 0..self.count() {
            let place = self.place_in_leap_year(day_of(self.instant(index)));
            absent.retain(|&leap_day| Some(leap_day) != place);
        }
        absent
    }

    /// Whether one of `leap_days` lies between the time at `index` and the one before it.
    fn passes_over(&self, index: u64, leap_days: &[i64]) -> bool {
        let [from, to] = [index - 1, index].map(|at| day_of(self.instant(at)));
        (from.min(to) + 1..from.max(to))
            .filter_map(|day| self.place_in_leap_year(day))
            .any(|place| leap_days.contains(&place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RawTimes;

    fn days(since: &str, calendar: &str, days: &[i64]) -> Labels {
        let (raw, units) = (RawTimes::Ints(days.to_vec()), format!("days since {since}"));
        Labels::Times(Times::decode(raw, &units, calendar).unwrap())
    }

    fn gaps(labels: &Labels) -> Result<Vec<u64>, u64> {
        labels.gaps(&(0..labels.count()), None, |_| false)
    }

    #[test]
    fn gaps_are_measured_in_the_median_step() {
        for (offsets, expected) in [
            (&[7][..], Ok(vec![])),
            (&[0, 1, 2, 4, 5, 300], Ok(vec![3, 5])),
            (&[300, 5, 4, 2, 1, 0], Ok(vec![1, 3])),
            (&[0, 3, 6, 12, 15], Ok(vec![3])),
            (&[0, 31, 59, 90, 151, 181], Ok(vec![4])),
            (&[31, 41, 51, 59, 69, 79, 90], Ok(vec![])),
            (&[0, 1, 1, 2, 3], Err(2)),
            (&[0, 0, 0, 1], Err(1)),
            (&[2, 3, 4, 0, 1], Err(3)),
            (&[0, 4, 8, 9, 13], Err(3)),
            (&[0, 4, 8, 14, 18], Err(3)),
        ] {
            assert_eq!(gaps(&days("2001-01-01", "standard", offsets)), expected, "{offsets:?}");
        }
    }

    #[test]
    fn picked_labels_keep_the_step_of_the_whole_unless_they_are_a_stride() {
        let whole = days("2001-01-01", "noleap", &(0..30).collect::<Vec<_>>());
        let of_picks = |picks: &[u64]| {
            whole.take(picks.iter().copied()).gaps(&(0..4), Some(&whole), |_| false)
        };
        assert_eq!(of_picks(&[0, 1, 8, 15]), Ok(vec![2, 3]));
        assert_eq!(of_picks(&[1, 8, 15, 29]), Ok(vec![3]));
        assert_eq!(of_picks(&[1, 8, 16, 25]), Ok(vec![1, 2, 3]));
        assert_eq!(of_picks(&[25, 16, 8, 1]), Ok(vec![1, 2, 3]));
    }

    #[test]
    fn a_leap_day_is_missing_only_from_a_series_that_has_it_in_another_year() {
        for (since, calendar, offsets, expected) in [
            ("2000-02-27", "standard", &[0, 1, 3, 4][..], vec![]),
            ("2000-12-29", "standard", &[0, 1, 3, 4], vec![]),
            ("2000-02-27", "standard", &[0, 1, 3, 4, 5, 1463], vec![2, 5]),
            ("2001-12-29", "standard", &[0, 1, 3, 4], vec![2]),
            ("2000-02-27", "360_day", &[0, 1, 3, 4], vec![2]),
        ] {
            assert_eq!(gaps(&days(since, calendar, offsets)), Ok(expected), "{since} {calendar}");
        }
    }
}
