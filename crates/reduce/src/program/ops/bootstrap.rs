//! Exceedances of a day-of-year percentile inside its base period, by the bootstrap of Zhang and others
//! (2005), <https://doi.org/10.1175/JCLI3366.1> (journal 138).
//!
//! A year must not be compared with a percentile that it is part of. So it is replaced by each other
//! year in turn, which gives one *replicate* of the percentile for each.

use serde::{Deserialize, Serialize};

use crate::{QuantileMethod, quantile::QuantilePosition};

/// The most years in a base period: one for each bit of [`Bootstrap::leap_years`].
const MAX_YEARS: usize = 64;
const MAX_WINDOW: u16 = 61;
/// The days of a leap year before 29 February.
const LEAP_DAY: usize = 59;

/// For each day of a series of whole years, the share of the replicates that its value exceeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bootstrap {
    /// The percentile, which is of Hyndman and Fan's type 8.
    pub percent: u8,
    /// Whether a value must lie above the percentile, or else below.
    pub above: bool,
    /// The days in the centred window around each day of the year.
    pub window: u16,
    /// The days in a common year.
    pub year_days: u16,
    /// A bit for each year, from the lowest, that is set if the year has one day more.
    pub leap_years: u64,
    /// Whether, as in climdex, 29 February is left out and a window wraps around within its year.
    /// Otherwise, as in xclim, days are numbered through, and 365 percentiles are stretched over 366.
    pub wraps: bool,
}

/// The values in the windows of one day of the year.
struct Sample {
    /// The year and the day in it of each element, valid or not.
    members: Vec<(usize, usize)>,
    /// The valid values in ascending order, each with its year.
    sorted: Vec<(f64, usize)>,
    /// No replicate's percentile lies outside these.
    bounds: [f64; 2],
}

/// What all replicates of one year keep of a [`Sample`].
struct Kept {
    /// The valid values of the other years, in ascending order.
    rest: Vec<f64>,
    /// The days of the year whose values are replaced.
    days: Vec<usize>,
    /// No replicate of this year has its percentile outside these. They are narrower than the sample's.
    bounds: [f64; 2],
}

/// One cell's days, by year.
struct Years<'a> {
    options: Bootstrap,
    values: Vec<&'a [f64]>,
}

impl Bootstrap {
    pub(super) fn is_valid(self) -> bool {
        let has_leap_day = self.year_days == 365 || self.leap_years == 0;
        self.percent <= 100
            && self.window % 2 == 1
            && self.window <= MAX_WINDOW
            && (360..=366).contains(&self.year_days)
            && has_leap_day
    }

    /// The most that [`apply`](Self::apply) allocates for a series of `len` values: a copy of it, and
    /// up to three samples with their lists.
    pub(super) fn work_bytes(self, len: u64) -> u64 {
        8 * len + 256 * (MAX_YEARS as u64 + 1) * (u64::from(self.window) + 1)
    }

    /// Replaces the values of `series`. Days after its last whole year become NaN.
    pub(super) fn apply(self, series: &mut [f64]) {
        let (copy, mut values) = (series.to_vec(), Vec::new());
        let mut rest = &copy[..];
        while let Some(year) = rest.split_off(..self.days_in(values.len())) {
            values.push(year);
            if values.len() == MAX_YEARS {
                break;
            }
        }
        series.fill(f64::NAN);
        let years = Years { options: self, values };
        if years.values.len() < 2 {
            return;
        }
        let days = usize::from(self.year_days);
        let is_stretched = !self.wraps && self.leap_years != 0;
        let mut samples = [years.sample(0), years.sample(1)];
        let mut lower = 0;
        for day in 0..days + usize::from(is_stretched) {
            let place =
                if is_stretched { (day * (days - 1)) as f64 / days as f64 } else { day as f64 };
            if place as usize > lower {
                lower += 1;
                samples.swap(0, 1);
                samples[1] = years.sample((lower + 1).min(days - 1));
            }
            let mut start = 0;
            for (year, values) in years.values.iter().enumerate() {
                let first = if self.wraps { years.skipping_leap_day(year, day) } else { day };
                // In climdex, 29 February has the percentile of the day before.
                let count =
                    1 + usize::from(self.wraps && day == LEAP_DAY - 1 && values.len() > days);
                for at in first..(first + count).min(values.len()) {
                    series[start + at] = years.share(values[at], year, &samples, place.fract());
                }
                start += values.len();
            }
        }
    }

    fn days_in(self, year: usize) -> usize {
        usize::from(self.year_days) + (self.leap_years >> year & 1) as usize
    }

    fn position(self, count: usize) -> QuantilePosition {
        let q = f64::from(self.percent) / 100.0;
        QuantilePosition::of(QuantileMethod::MedianUnbiased, q, count as u64)
    }
}

impl Years<'_> {
    fn is_leap(&self, year: usize) -> bool {
        self.values[year].len() > usize::from(self.options.year_days)
    }

    /// The day of `year` that has the date of this `day` of a common year.
    fn skipping_leap_day(&self, year: usize, day: usize) -> usize {
        day + usize::from(self.is_leap(year) && day >= LEAP_DAY)
    }

    /// The value that `other` has on the date of this `day` of `year`.
    fn on_same_date(&self, other: usize, year: usize, day: usize) -> f64 {
        match (self.is_leap(year), self.is_leap(other)) {
            (true, false) if day == LEAP_DAY => f64::NAN,
            (true, false) if day > LEAP_DAY => self.values[other][day - 1],
            (false, true) => self.values[other][self.skipping_leap_day(other, day)],
            _ => self.values[other][day],
        }
    }

    /// The year and the day in it that lie `offset` days after this `day` of `year`.
    fn neighbour(&self, year: usize, day: usize, offset: isize) -> Option<(usize, usize)> {
        let (day, days) = (day.cast_signed() + offset, self.values[year].len().cast_signed());
        if self.options.wraps {
            let wrapped = day.rem_euclid(self.options.year_days.cast_signed().into());
            Some((year, self.skipping_leap_day(year, wrapped.cast_unsigned())))
        } else if day < 0 {
            let earlier = year.checked_sub(1)?;
            Some((earlier, self.values[earlier].len() - day.unsigned_abs()))
        } else if day >= days {
            (year + 1 < self.values.len()).then_some((year + 1, (day - days).cast_unsigned()))
        } else {
            Some((year, day.cast_unsigned()))
        }
    }

    fn sample(&self, day: usize) -> Sample {
        let reach = isize::from(self.options.window.cast_signed() / 2);
        let window = |year| (-reach..=reach).filter_map(move |by| self.neighbour(year, day, by));
        let members: Vec<_> = (0..self.values.len()).flat_map(window).collect();
        let values = members.iter().map(|&(year, day)| (self.values[year][day], year));
        let mut sorted: Vec<_> = values.filter(|(value, _)| !value.is_nan()).collect();
        sorted.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));

        // A replicate swaps one year's members. That moves a rank by their number, and by the change in
        // the count of valid values times the percentile's share from the nearer end.
        let swapped = usize::from(self.options.window) + 1;
        let tail = usize::from(self.options.percent.min(100 - self.options.percent));
        let margin = swapped + (swapped * tail).div_ceil(100);
        let [low, high] =
            self.options.position(sorted.len().max(1)).ranks.map(|rank| rank as usize);
        let at =
            |rank: Option<usize>| Some(sorted.get(rank?)?.0).filter(|_| sorted.len() > swapped);
        let bounds = [
            at(low.checked_sub(margin)).unwrap_or(f64::NEG_INFINITY),
            at(Some(high + margin)).unwrap_or(f64::INFINITY),
        ];
        Sample { members, sorted, bounds }
    }

    /// The share of the replicates of `year` that `value` exceeds. The percentile lies between those of
    /// the two `samples`, with this `weight` on the second.
    fn share(&self, value: f64, year: usize, samples: &[Sample; 2], weight: f64) -> f64 {
        if value.is_nan() {
            return f64::NAN;
        }
        let samples = &samples[..=usize::from(weight > 0.0)];
        let settled = |bounds: &mut dyn Iterator<Item = [f64; 2]>| {
            let [low, high] = bounds.reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])])?;
            (value < low || value > high).then(|| f64::from((value < low) != self.options.above))
        };
        if let Some(share) = settled(&mut samples.iter().map(|sample| sample.bounds)) {
            return share;
        }
        let kept: Vec<_> = samples.iter().map(|sample| self.without(sample, year)).collect();
        if let Some(share) = settled(&mut kept.iter().map(|kept| kept.bounds)) {
            return share;
        }
        let first = self.replicates(&kept[0], year);
        let second = kept.get(1).map_or_else(|| first.clone(), |kept| self.replicates(kept, year));
        let percentiles = first.iter().zip(second).map(|(low, high)| low + (high - low) * weight);
        let is_exceeded =
            |limit: &f64| if self.options.above { value > *limit } else { value < *limit };
        percentiles.filter(is_exceeded).count() as f64 / first.len() as f64
    }

    fn without(&self, sample: &Sample, year: usize) -> Kept {
        let others = sample.sorted.iter().filter(|(_, own)| *own != year);
        let rest: Vec<_> = others.map(|(value, _)| *value).collect();
        let members = sample.members.iter().filter(|(own, _)| *own == year);
        let days: Vec<_> = members.map(|(_, day)| *day).collect();
        // Each added value raises the percentile's rank by at most one, and may lie below all the rest.
        let [low, high] = self.options.position((rest.len() + days.len()).max(1)).ranks;
        let lowest = (low as usize).checked_sub(days.len()).and_then(|rank| rest.get(rank));
        let highest = rest.get(high as usize);
        let bounds = [*lowest.unwrap_or(&f64::NEG_INFINITY), *highest.unwrap_or(&f64::INFINITY)];
        Kept { rest, days, bounds }
    }

    /// The percentile with each other year in the place of `year`.
    fn replicates(&self, Kept { rest, days, .. }: &Kept, year: usize) -> Vec<f64> {
        let mut added = Vec::with_capacity(days.len());
        let replicate = |other| {
            added.clear();
            let values = days.iter().map(|&day| self.on_same_date(other, year, day));
            added.extend(values.filter(|value| !value.is_nan()));
            added.sort_unstable_by(f64::total_cmp);
            if rest.is_empty() && added.is_empty() {
                return f64::NAN;
            }
            let position = self.options.position(rest.len() + added.len());
            position.value(position.ranks.map(|rank| select(rest, &added, rank as usize)))
        };
        (0..self.values.len()).filter(|other| *other != year).map(replicate).collect()
    }
}

/// The value of this `rank` among those of two sorted lists: of all ways to take `rank + 1` values from
/// their starts, the one whose greatest is least.
fn select(long: &[f64], short: &[f64], rank: usize) -> f64 {
    let last =
        |list: &[f64], taken: usize| taken.checked_sub(1).map_or(f64::NEG_INFINITY, |at| list[at]);
    let ways = (rank + 1).saturating_sub(long.len())..=short.len().min(rank + 1);
    ways.map(|taken| last(short, taken).max(last(long, rank + 1 - taken)))
        .fold(f64::INFINITY, f64::min)
}
