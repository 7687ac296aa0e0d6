//! Finding the steps that a series lacks between two of its files (journals 2407 and 3840).
//!
//! An archive may hold only summers, or only the hours of daylight. Its gaps then recur in each day, week,
//! month or year. But so do those of a download that lacks July in every year, so a recurring gap passes only
//! if the user has said so, if a file has the same gap inside, or if it is a leap day.

use std::{
    cell::{LazyCell, OnceCell},
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{
    CalendarNanos, DAY, MICROSECOND, MINUTE, Period, RawTimes, SECOND, TimeValues, Times, day_of,
    gaps::{LEAP_DAYS, MIN_GAP, NEIGHBOURS},
};

/// The step beside a gap is the median of so many distances, since an archive may change its frequency.
const DISTANCES_PER_SIDE: usize = 5;
/// So many steps on each side of a long one show whether it comes from rounding.
const ROUNDED_STEPS: usize = 16;
/// The days from 1 January to 29 February.
const LEAP_DAY: CalendarNanos = 59 * DAY;

/// Steps that are missing between two files.
#[derive(Clone, Debug, PartialEq)]
pub struct FileGap {
    /// The last step before the gap, the first and the last that are missing, and the first after it.
    pub dates: Times,
    /// Where the gap lies, in words.
    pub place: String,
    /// The dimension, whose own labels need not be the dates.
    pub dim: String,
    /// The index of the first step after the gap.
    pub index: u64,
}

/// A period of which an archive may hold the same part each time.
#[derive(Clone, Copy, PartialEq)]
enum Cycle {
    Day,
    Week,
    Month,
    /// A year, whose parts begin on the same date each time.
    YearByDate,
    /// A year, whose parts begin on the same day of the year each time.
    YearByDay,
}

impl Cycle {
    const ALL: [Self; 5] = [Self::Day, Self::Week, Self::Month, Self::YearByDate, Self::YearByDay];

    /// The cycle's least and greatest length.
    fn lengths(self) -> [CalendarNanos; 2] {
        let days = match self {
            Self::Day => [1, 1],
            Self::Week => [7, 7],
            Self::Month => [28, 31],
            Self::YearByDate | Self::YearByDay => [360, 366],
        };
        days.map(|days| days * DAY)
    }
}

impl Times {
    /// The gaps before those of the ascending times at which a file `starts`. `place` describes the one
    /// before an index. Storing each time may have moved it by up to `rounding`. If gaps `may_recur`, those
    /// that do are left out, and so are all of a series that is too uneven to have a step.
    ///
    /// Where each file has one time, the longest `cell` that their bounds give shows whether every second is missing.
    pub fn file_gaps(
        &self,
        dim: &str,
        starts: &[u64],
        (rounding, cell, may_recur): (CalendarNanos, Option<CalendarNanos>, bool),
        place: impl Fn(u64) -> String,
    ) -> Vec<FileGap> {
        let phases = Cycle::ALL.map(|_| OnceCell::new());
        let is_uneven = !starts.is_empty() && !self.is_mostly_even();
        let (mut gaps, mut earlier_start) = (Vec::new(), 0);
        if is_uneven && may_recur {
            return gaps;
        }
        let uneven_step = (is_uneven && !self.only_widens()).then(|| self.uneven_step(starts));
        let ends = || starts.iter().copied().chain([self.count()]);
        let files = std::iter::once(0).chain(ends()).zip(ends());
        let longest_file = LazyCell::new(|| {
            files.map(|(start, end)| self.instant(end - 1) - self.instant(start)).max().unwrap_or(0)
        });
        let cell = cell.filter(|&length| length > 0 && starts.len() as u64 + 1 == self.count());
        for &index in starts {
            let file = std::mem::replace(&mut earlier_start, index)..index;
            let usual = uneven_step.or_else(|| self.step_beside(index));
            let is_far_apart = |&length: &CalendarNanos| {
                let distance = usual.unwrap_or(self.distance_to(index));
                // Such cells are the same part of every day, even if the series is too short to show that.
                let recurs = may_recur && DAY.checked_rem(distance) == Some(0);
                !recurs && distance as f64 >= MIN_GAP * (length + 2 * rounding) as f64
            };
            let by_bounds = cell.filter(is_far_apart);
            let Some(step) = by_bounds.or(usual) else { continue };
            let is_meant = |(cycle, phases): (Cycle, &OnceCell<BTreeSet<_>>)| {
                let all = || (0..self.count()).map(|at| self.phase(cycle, at)).collect();
                (may_recur
                    || *longest_file >= cycle.lengths()[1]
                    || self.lacks_leap_day(index, step))
                    && self.may_recur(cycle, &file, step)
                    && self.is_never_filled(cycle, phases.get_or_init(all), index, step)
            };
            if self.distance_to(index) as f64 >= MIN_GAP * step as f64
                && (by_bounds.is_some() || !self.is_rounded_step(index, rounding))
                && !Cycle::ALL.into_iter().zip(&phases).any(is_meant)
            {
                gaps.push(FileGap {
                    dates: self.ends_of_gap(index, step),
                    place: place(index),
                    dim: dim.into(),
                    index,
                });
            }
        }
        gaps
    }

    /// The gaps between `files` with these times, which have one calendar, may be in any order and may
    /// overlap. Each comes with the numbers of the files before and after it. See [`Self::file_gaps`] for `cell`.
    pub fn gaps_between(
        files: &[Self],
        cell: Option<CalendarNanos>,
        may_recur: bool,
    ) -> Vec<(FileGap, [usize; 2])> {
        let Some(first) = files.first() else { return Vec::new() };
        // By microsecond, the first file that has that step.
        let mut steps = BTreeMap::new();
        for (number, own) in files.iter().enumerate() {
            for index in 0..own.count() {
                let micros =
                    (own.nanos_since_1970(index) + MICROSECOND / 2).div_euclid(MICROSECOND);
                let Ok(micros) = i64::try_from(micros) else { return Vec::new() };
                steps.entry(micros).or_insert(number);
            }
        }
        let (micros, owners): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
        let (raw, epoch) =
            (TimeValues::new(RawTimes::Ints(micros)), first.start_of(Period::Year, 1970));
        let all = Self { raw, epoch, unit: MICROSECOND, ..*first };
        let around = |index: u64| [owners[index as usize - 1], owners[index as usize]];
        let starts: Vec<_> =
            (1..all.count()).filter(|&index| around(index)[0] != around(index)[1]).collect();
        // The stored type is not known here, so floats may be single ones.
        let rounding = files.iter().map(|own| own.rounding_nanos(true)).max().unwrap_or(0);
        let gaps = all.file_gaps("time", &starts, (rounding, cell, may_recur), |_| String::new());
        gaps.into_iter()
            .map(|gap| (around(gap.index), gap))
            .map(|(files, gap)| (gap, files))
            .collect()
    }

    /// What passes for a step in a series that has none: the longest distance inside a file, or among
    /// files of one time each the shortest distance.
    fn uneven_step(&self, starts: &[u64]) -> CalendarNanos {
        let inside = (1..self.count()).filter(|index| starts.binary_search(index).is_err());
        let shortest = || starts.iter().map(|&index| self.distance_to(index)).min().unwrap_or(1);
        inside.map(|index| self.distance_to(index)).max().unwrap_or_else(shortest).max(1)
    }

    /// Whether the gap before `index` is just the day that archives of 365 days leave out of a leap year.
    fn lacks_leap_day(&self, index: u64, step: CalendarNanos) -> bool {
        let first = self.instant(index - 1) + step;
        let year = self.calendar.period_of(Period::Year, day_of(first));
        let day = (first - self.start_of(Period::Year, year)) / DAY;
        (DAY + step / 2..=DAY + step * 3 / 2).contains(&self.distance_to(index))
            && self.periods_within(Period::Year, year, Period::Day) == 366
            && LEAP_DAYS.contains(&(day as i64))
    }

    fn distance_to(&self, index: u64) -> CalendarNanos {
        self.instant(index) - self.instant(index - 1)
    }

    /// The median of the distances to the times at `indices`, or of two medians the shorter.
    fn median_distance(&self, indices: impl Iterator<Item = u64>) -> Option<CalendarNanos> {
        let mut all: Vec<_> = indices.map(|index| self.distance_to(index)).collect();
        let middle = all.len().checked_sub(1)? / 2;
        Some(*all.select_nth_unstable(middle).1)
    }

    /// The longer of the steps before and after the distance to `index`. If the very next distances on
    /// both sides are equal and shorter, the frequency changes only further on.
    fn step_beside(&self, index: u64) -> Option<CalendarNanos> {
        let [[next_before, next_after], [before, after]] = [1, DISTANCES_PER_SIDE].map(|count| {
            let before = self.median_distance((1..index).rev().take(count));
            [before, self.median_distance((index + 1..self.count()).take(count))]
        });
        let usual = before.max(after)?;
        Some(
            next_before.filter(|_| next_before == next_after).map_or(usual, |next| next.min(usual)),
        )
    }

    /// Whether the times around `index` are even ones, each moved by up to `rounding`. Then equally many
    /// steps span the same time but for the rounding, which a missing step would spoil (journal 2707).
    fn is_rounded_step(&self, index: u64, rounding: CalendarNanos) -> bool {
        let is_near = |at: &u64| self.distance_to(*at) < 4 * self.distance_to(index);
        let first =
            (1..index).rev().take(ROUNDED_STEPS).take_while(is_near).last().unwrap_or(index) - 1;
        let last =
            (index..self.count()).take(ROUNDED_STEPS).take_while(is_near).last().unwrap_or(index);
        let instants: Vec<_> = (first..=last).map(|at| self.instant(at)).collect();
        let is_even = |steps: usize| {
            let spans = instants.windows(steps + 1).map(|run| run[steps] - run[0]);
            spans
                .clone()
                .max()
                .zip(spans.min())
                .is_some_and(|(most, least)| most - least <= 2 * rounding)
        };
        (1..instants.len()).all(is_even)
    }

    /// Whether the steps come in runs of equal ones, each longer than the one before, as a forecast's do.
    fn only_widens(&self) -> bool {
        let distances: Vec<_> = (1..self.count()).map(|index| self.distance_to(index)).collect();
        distances.is_sorted() && distances.chunk_by(PartialEq::eq).all(|run| run.len() > 1)
    }

    fn is_mostly_even(&self) -> bool {
        let step = self.median_distance(1..self.count()).unwrap_or(1) as f64;
        let is_next = |index: &u64| NEIGHBOURS.contains(&(self.distance_to(*index) as f64 / step));
        2 * (1..self.count()).filter(is_next).count() as u64 >= self.count() - 1
    }

    /// How far into its `cycle` the time at `index` lies.
    fn phase(&self, cycle: Cycle, index: u64) -> CalendarNanos {
        let instant = self.instant(index);
        let number = |period| self.calendar.period_of(period, day_of(instant));
        let into = |period| instant - self.start_of(period, number(period));
        match cycle {
            Cycle::Day | Cycle::Week => instant.rem_euclid(cycle.lengths()[1]),
            Cycle::Month => into(Period::Month),
            Cycle::YearByDate
                if into(Period::Year) >= LEAP_DAY
                    && self.periods_within(Period::Year, number(Period::Year), Period::Day)
                        == 366 =>
            {
                into(Period::Year) - DAY
            }
            Cycle::YearByDate | Cycle::YearByDay => into(Period::Year),
        }
    }

    /// Whether the series can show that the gap after the times of `file` comes in each `cycle`: it reaches
    /// across the gap's place in another cycle, or up to that place if the gap is long.
    fn may_recur(&self, cycle: Cycle, file: &Range<u64>, step: CalendarNanos) -> bool {
        let ([shortest, longest], distance) = (cycle.lengths(), self.distance_to(file.end));
        let [first, before, after, last] =
            [0, file.end - 1, file.end, self.count() - 1].map(|at| self.instant(at));
        let is_long = 3 * distance >= shortest && cycle != Cycle::Week;
        // A file may hold a third of a month.
        let is_season = is_long && (cycle != Cycle::Month || 2 * distance >= longest);
        let reach = (before - first).max(last - after) + if is_season { distance } else { 0 };
        // Some archives leave a day out of each leap year. But where a file is a day, a file is missing.
        let may_be_leap_day = || {
            let is_on_leap_day = |at| self.period_label(Period::Day, at).ends_with("02-29");
            let is_in_february = self.period_label(Period::Month, file.end - 1).ends_with("-02");
            before - self.instant(file.start) >= DAY
                && !(is_in_february && (0..self.count()).any(is_on_leap_day))
        };
        distance <= longest
            && reach + step / 2 >= shortest
            && match cycle {
                Cycle::Day | Cycle::Week => true,
                Cycle::Month => is_long,
                Cycle::YearByDate | Cycle::YearByDay => {
                    distance > DAY + step * 3 / 2 || may_be_leap_day()
                }
            }
    }

    /// Whether none of the series' `phases` lies in the part of `cycle` that the gap before `index` takes.
    fn is_never_filled(
        &self,
        cycle: Cycle,
        phases: &BTreeSet<CalendarNanos>,
        index: u64,
        step: CalendarNanos,
    ) -> bool {
        let (length, [from, to]) =
            (cycle.lengths()[1], [index - 1, index].map(|at| self.phase(cycle, at)));
        // Weeks begin on other dates each year, so the ends of a season of them move by almost a step.
        let is_season_of_weeks = step % (7 * DAY) == 0 && self.distance_to(index) > 8 * step;
        let margin = if is_season_of_weeks { step - DAY / 2 } else { step / 2 };
        let (start, end) = (from + margin, to - margin + if to <= from { length } else { 0 });
        // A gap of a whole month or year comes round to where it began.
        end - start + 2 * margin + DAY >= self.distance_to(index)
            && [0, length].iter().all(|turn| {
                phases.range(start - turn..).next().is_none_or(|phase| *phase > end - turn)
            })
    }

    /// The [`FileGap::dates`] of the gap before `index`.
    fn ends_of_gap(&self, index: u64, step: CalendarNanos) -> Self {
        let months = ((step + 15 * DAY) * 12 / (365 * DAY)) as i64;
        let beside = |instant: CalendarNanos, direction: i64| {
            if step < 28 * DAY {
                return instant + step * CalendarNanos::from(direction);
            }
            let month = self.calendar.period_of(Period::Month, day_of(instant));
            let into_month = (instant - self.start_of(Period::Month, month)).min(27 * DAY);
            self.start_of(Period::Month, month + direction * months) + into_month
        };
        let [before, after] = [index - 1, index].map(|at| self.instant(at));
        let mut all = [before, beside(before, 1), beside(after, -1), after];
        all.sort_unstable();
        // A time that was stored as a float may lie just before the midnight that it stands for.
        let unit = if step >= MINUTE { SECOND } else { MICROSECOND };
        let epoch = before - before.rem_euclid(unit);
        let raw =
            RawTimes::Ints(all.map(|instant| ((instant - epoch + unit / 2) / unit) as i64).into());
        Self { raw: TimeValues::new(raw), epoch, unit, ..*self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The missing stretches among steps of so many `hours` in 2003 to 2005, of which those are there whose
    /// labels `is_kept`. A file holds the labels that begin with the same `file_letters`.
    fn missing(hours: usize, file_letters: usize, is_kept: impl Fn(&str) -> bool) -> Vec<String> {
        missing_unless(true, hours, file_letters, is_kept)
    }

    fn missing_unless(
        may_recur: bool,
        hours: usize,
        file_letters: usize,
        is_kept: impl Fn(&str) -> bool,
    ) -> Vec<String> {
        let raw = RawTimes::Ints((0..1096 * 24).step_by(hours).collect());
        let all = Times::decode(raw, "hours since 2003-01-01", "standard").unwrap();
        let kept = all.take((0..all.count()).filter(|&at| is_kept(&all.label(at))));
        let file = |at| kept.label(at)[..file_letters].to_owned();
        let starts: Vec<_> = (1..kept.count()).filter(|&at| file(at) != file(at - 1)).collect();
        let gaps = kept.file_gaps("time", &starts, (0, None, may_recur), |_| String::new());
        gaps.iter()
            .map(|gap| format!("{}..{}", &gap.dates.label(1)[..13], &gap.dates.label(2)[..13]))
            .collect()
    }

    fn is_summer(label: &str) -> bool {
        ("06".."09").contains(&&label[5..7])
    }

    #[test]
    fn an_archive_may_hold_the_same_part_of_each_cycle() {
        let parts: [fn(&str) -> bool; 7] = [
            is_summer,
            |label| is_summer(label) && label < "2004-07",
            |label| is_summer(label) && &label[8..13] == "01 00",
            |label| !("03".."12").contains(&&label[5..7]),
            |label| is_summer(label) && ("06"..="18").contains(&&label[11..13]),
            |label| &label[8..10] < "04",
            |label| !label.contains("02-29"),
        ];
        for (number, is_kept) in parts.into_iter().enumerate() {
            assert_eq!(missing(3, if number < 6 { 13 } else { 7 }, is_kept), [""; 0], "{number}");
        }
    }

    #[test]
    fn by_default_a_recurring_gap_is_one_unless_it_is_a_leap_day_or_inside_the_files_too() {
        let gaps = |file_letters, is_kept: fn(&str) -> bool| {
            missing_unless(false, 3, file_letters, is_kept).len()
        };
        let is_daylight = |label: &str| ("06"..="18").contains(&&label[11..13]);
        assert_eq!(gaps(7, |label| &label[5..7] != "07"), 3);
        assert_eq!(gaps(4, |label| &label[5..10] != "12-31"), 1);
        assert_eq!(gaps(4, is_summer), 2);
        assert_eq!(gaps(10, is_daylight), 1095);
        assert_eq!(gaps(7, is_daylight), 0);
        assert_eq!(gaps(7, |label| !label.contains("02-29")), 0);
        assert_eq!(gaps(4, |label| !label.contains("2004-12-31")), 0);
    }

    #[test]
    fn a_third_of_a_month_is_missed_in_a_short_series() {
        let is_kept =
            |label: &str| label < "2003-02-11" && !("2003-01-11".."2003-01-21").contains(&label);
        assert_eq!(missing(24, 10, is_kept), ["2003-01-11 00..2003-01-20 00"]);
    }

    #[test]
    fn a_step_is_missed_shortly_before_the_frequency_changes() {
        let gaps = |hours: &[i64]| {
            let raw = RawTimes::Ints(hours.into());
            let times = Times::decode(raw, "hours since 2003-01-01", "standard").unwrap();
            let starts: Vec<_> = (1..times.count()).collect();
            times.file_gaps("time", &starts, (0, None, false), |_| String::new()).len()
        };
        assert_eq!(gaps(&[0, 1, 2, 3, 4, 5, 6, 12, 18, 24, 30]), 0);
        assert_eq!(gaps(&[0, 1, 2, 3, 4, 5, 6, 8, 9, 12, 15, 18, 21]), 1);
        assert_eq!(gaps(&[0, 1, 3, 6, 7, 11]), 3);
    }

    #[test]
    fn a_file_is_missed_wherever_it_lies() {
        for day in ["2003-01-02", "2004-02-29", "2004-12-31", "2005-07-31", "2005-12-30"] {
            assert_eq!(
                missing(24, 10, |label| !label.starts_with(day)),
                [format!("{day} 00..{day} 00")]
            );
        }
        for hours in [3, 24] {
            assert_eq!(
                missing(hours, 7, |label| !("2003-02".."2004-02").contains(&label)).len(),
                1
            );
            for month in (1..=12).map(|month| format!("2004-{month:02}")) {
                assert_eq!(
                    missing(hours, 7, |label| !label.starts_with(&month)).len(),
                    1,
                    "{month}"
                );
            }
        }
        let june = ["2004-06-01 00..2004-06-30 21"];
        assert_eq!(missing(3, 7, |label| !label.starts_with("2004-06")), june);
        assert_eq!(missing(3, 7, |label| label.starts_with("2004") && &label[5..7] != "06"), june);
        assert_eq!(
            missing(3, 7, |label| is_summer(label) && !label.starts_with("2004-06")).len(),
            1
        );
        assert_eq!(missing(3, 4, |label| is_summer(label) && !label.starts_with("2004")).len(), 1);
        let months = missing(24, 7, |label| &label[8..10] == "01" && !label.starts_with("2004-01"));
        assert_eq!(months, ["2004-01-01 00..2004-01-01 00"]);
    }
}
