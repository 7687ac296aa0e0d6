//! Refusing steps of two files that may stand for one period under two time stamps (journal 2415).
//!
//! Bounds decide, if both steps have them, and so does `time: point`. Otherwise the steps must be spaced as
//! those of one series are.

use std::{collections::BTreeMap, ops::RangeInclusive};

use gridshift_grid::{Period, Times};

use super::{
    attributes::cell_methods,
    axes::{Joined, JoinedAxis},
    file::FileCoordinate,
};
use crate::{Error, Result, SourceError};

const SECOND: i128 = 1_000_000_000;
const DAY: i128 = 86_400 * SECOND;
/// The distances of steps that come once in each period.
const PERIODS: [(Period, RangeInclusive<i128>); 3] = [
    (Period::Day, DAY - SECOND..=DAY + SECOND),
    (Period::Month, 28 * DAY..=31 * DAY),
    (Period::Year, 360 * DAY..=366 * DAY),
];
/// Two or three sets of files whose times alternate are suspect. More are names that do not sort by date.
const MAX_SETS: usize = 3;
/// So many steps on each side of a file's start show whether a series is exactly even.
const EVEN_STEPS: usize = 6;

/// A part's number, and the index there of one of its time steps.
pub(super) type Step = (usize, u64);

/// The files of one variable, and the axis of time along which they are joined.
pub(super) struct Periods<'a> {
    pub joined: &'a Joined<'a>,
    pub time: &'a JoinedAxis<'a>,
}

impl Periods<'_> {
    /// Fails if two of the ascending `steps` are of different files, and may cover the same time.
    pub fn check_are_apart(&self, steps: &[Step]) -> Result<()> {
        let sets = self.sets_by_name(steps);
        for at in (1..steps.len()).filter(|&at| steps[at - 1].0 != steps[at].0) {
            let pair = [steps[at - 1], steps[at]];
            let reason = if self.bounds_overlap(steps, at) {
                "by their bounds they cover the same period"
            } else if pair.iter().all(|&step| self.is_told_apart(step)) {
                continue;
            } else if (self.is_too_close(steps, at) || self.come_twice_per_period(&steps[at - 1..]))
                && !self.drift_evenly(steps, at)
                || take_turns(&steps[at - 1..], &sets) && !self.is_a_season(&steps[at - 1..])
            {
                "by their spacing they may be means of the same periods"
            } else {
                continue;
            };
            let [ours, theirs] = pair.map(|(part, index)| self.times(part).label(index));
            let difference = format!("{reason}, with the time stamps {ours} and {theirs}");
            return Err(self.refusal(pair.map(|(part, _)| part), &difference));
        }
        Ok(())
    }

    /// Fails unless two parts whose times alternate are of one series: they are as frequent, as the
    /// files of two hours of the day are, or one fills gaps of the other. Daily and monthly means are
    /// neither. Two that are as frequent must also say that they are no means of the same periods.
    /// Only the second part has its step `first`.
    pub fn check_may_alternate(&self, pair: [usize; 2], first: u64) -> Result<()> {
        let shortest = |all: &[i128]| all.windows(2).map(|pair| pair[1] - pair[0]).min();
        let [ours, theirs] = pair.map(|part| self.dates(part).instants());
        let mut both = [&ours[..], &theirs].concat();
        both.sort_unstable();
        both.dedup();
        let [ours, theirs, both] = [ours, theirs, both].map(|all| shortest(&all));
        let reason = if both == ours || both == theirs {
            return Ok(());
        } else if ours != theirs {
            "they are not of one frequency"
        } else if pair.iter().all(|&part| self.is_told_apart((part, 0))) {
            return Ok(());
        } else {
            "no bounds or cell_methods rule out that they are means of the same periods"
        };
        let date = self.times(pair[1]).label(first);
        Err(self.refusal(
            pair,
            &format!("their times overlap, but only the second has {date}, and {reason}"),
        ))
    }

    /// Whether the step `at` overlaps the one before it, unless the steps within either file do so too, as
    /// running means do.
    fn bounds_overlap(&self, steps: &[Step], at: usize) -> bool {
        // How much of the earlier step's period comes before the later one's, and the reverse.
        let shifts = |pair: &[Step]| {
            let [ours, theirs] =
                [pair[0], pair[1]].map(|step| self.period(step).unwrap_or([self.stamp(step); 2]));
            let overlap = (ours[1] - theirs[0]).min(theirs[1] - ours[0]);
            let rounding = || {
                pair.iter()
                    .filter_map(|step| self.bounds(step.0))
                    .map(FileCoordinate::rounding_nanos)
                    .sum::<i128>()
            };
            (overlap > SECOND && overlap > rounding())
                .then(|| theirs[0] - ours[0] + theirs[1] - ours[1])
        };
        let Some(shift) = shifts(&steps[at - 1..=at]) else { return false };
        let beside = [at.checked_sub(2).map(|start| &steps[start..at]), steps.get(at..at + 2)];
        let mut usual =
            beside.into_iter().flatten().filter(|pair| pair[0].0 == pair[1].0).filter_map(shifts);
        !usual.any(|usual| !is_shorter(shift, usual))
    }

    /// Whether the steps around `at` are evenly spaced, and that step comes too soon after the one before it.
    fn is_too_close(&self, steps: &[Step], at: usize) -> bool {
        let distance = |to: usize| self.stamp(steps[to]) - self.stamp(steps[to - 1]);
        let others = (at.saturating_sub(2).max(1)..steps.len().min(at + 3))
            .filter(|&to| to != at)
            .map(distance);
        let Some((step, longest)) = others.clone().min().zip(others.max()) else { return false };
        let shares_a_period = |(period, distances): &(Period, RangeInclusive<i128>)| {
            let [ours, theirs] = [steps[at - 1], steps[at]]
                .map(|(part, index)| self.times(part).periods(*period, &(index..index + 1)));
            distances.contains(&step) && ours == theirs && !PERIODS[0].1.contains(&distance(at))
        };
        // Composites of some days start afresh each year, and the last pentad of February is short.
        let is_in = |(part, index): Step, month| {
            self.times(part).period_label(Period::Month, index).ends_with(month)
        };
        let is_composite = (2 * DAY..28 * DAY).contains(&step) && is_in(steps[at], "-01")
            || (4 * DAY..=5 * DAY).contains(&step)
                && is_in(steps[at - 1], "-02")
                && distance(at) >= 3 * DAY;
        // A download may have any hours of each day.
        let earlier = steps[..at - 1]
            .iter()
            .rev()
            .map(|&earlier| self.stamp(steps[at]) - self.stamp(earlier));
        let is_usual_hour =
            || step < DAY && earlier.take_while(|&age| age <= DAY).any(|age| age == DAY);
        let rounding = |side: usize| self.dates(steps[side].0).most_rounding_nanos();
        let is_early = is_shorter(distance(at), step)
            && is_shorter(distance(at) + rounding(at - 1) + rounding(at), step);
        !is_shorter(step, longest)
            && !is_composite
            && (is_early || PERIODS.iter().any(shares_a_period))
            && !is_usual_hour()
    }

    /// Whether the first four of `steps` are each of another file than the last, and come twice in each day,
    /// month or year.
    fn come_twice_per_period(&self, steps: &[Step]) -> bool {
        let Some(four) = steps
            .first_chunk::<4>()
            .filter(|four| four.windows(2).all(|pair| pair[0].0 != pair[1].0))
        else {
            return false;
        };
        let stamps = four.map(|step| self.stamp(step));
        let comes_twice = |(period, distances): &(Period, RangeInclusive<i128>)| {
            // Analyses at 00 and 12 UTC are a common series.
            let is_usual = || {
                *period == Period::Day
                    && distances.contains(&(2 * (stamps[1] - stamps[0])))
                    && self.method(four[0].0).is_none()
            };
            let is_a_period_later = |at: usize| {
                distances.contains(&(stamps[at + 2] - stamps[at]))
                    && (*period != Period::Month
                        || self.are_a_month_apart([four[at], four[at + 2]]))
            };
            is_a_period_later(0) && is_a_period_later(1) && !is_usual()
        };
        PERIODS.iter().any(comes_twice)
    }

    /// Whether the steps around `at` are exactly even and drift through the months, as every 14th day does.
    fn drift_evenly(&self, steps: &[Step], at: usize) -> bool {
        let near = &steps[at.saturating_sub(EVEN_STEPS)..steps.len().min(at + EVEN_STEPS)];
        let distance = |pair: &[Step]| self.stamp(pair[1]) - self.stamp(pair[0]);
        let step = distance(&steps[at - 1..=at]);
        let drifts = |three: &[Step]| !self.are_a_month_apart([three[0], three[2]]);
        near.len() > 3
            && (14 * DAY..31 * DAY).contains(&step)
            && near.windows(2).all(|pair| distance(pair) == step)
            && near.windows(3).any(drifts)
    }

    /// Whether two steps lie alike in their months, at the start, the end or in between. Composites of 16 days
    /// come 29 days apart at New Year, and do not.
    fn are_a_month_apart(&self, pair: [Step; 2]) -> bool {
        let [first, second] = pair.map(|(part, index)| {
            let times = self.times(part);
            let month = times.periods(Period::Month, &(index..index + 1)).start;
            DAY * i128::from(times.periods_within(Period::Month, month, Period::Day))
        });
        let distances = first.min(second) - DAY / 2..=first.max(second) + DAY / 2;
        distances.contains(&(self.stamp(pair[1]) - self.stamp(pair[0])))
    }

    /// Whether the first `steps` are three successive months of each year. Those are not the start, the
    /// middle and the end of one period, however their files are named.
    fn is_a_season(&self, steps: &[Step]) -> bool {
        steps.first_chunk::<4>().is_some_and(|four| {
            let months = four.windows(2).filter(|pair| self.are_a_month_apart([pair[0], pair[1]]));
            months.count() == 2
                && PERIODS[2].1.contains(&(self.stamp(four[3]) - self.stamp(four[0])))
        })
    }

    /// The set of each part among `steps`, if they make a few: in the order of names, a set ends where
    /// time goes back.
    fn sets_by_name(&self, steps: &[Step]) -> BTreeMap<usize, usize> {
        let by_name: BTreeMap<_, _> = steps
            .chunk_by(|a, b| a.0 == b.0)
            .map(|run| (self.joined.parts[run[0].0].file.number, run[0].0))
            .collect();
        let parts: Vec<_> = by_name.into_values().collect();
        let sets = parts.chunk_by(|part, next| part < next);
        let are_few = sets.clone().count() <= MAX_SETS.min(parts.len() / 2);
        let numbered = sets.enumerate().filter(|_| are_few);
        numbered.flat_map(|(set, parts)| parts.iter().map(move |&part| (part, set))).collect()
    }

    /// The longest time that the first step of a file stands for, if all have bounds.
    pub fn longest_cell(&self) -> Option<i128> {
        let longer = |longest: i128, part: usize| {
            self.joined.parts[part]
                .file
                .coordinate(self.time.coordinate)?
                .times()
                .filter(|own| own.count() > 0)?;
            self.period((part, 0)).map(|[start, end]| longest.max(end - start))
        };
        (0..self.joined.parts.len()).try_fold(0, longer)
    }

    /// Whether the file of `step` says what time it stands for.
    fn is_told_apart(&self, step: Step) -> bool {
        self.period(step).is_some() || self.method(step.0).is_some_and(|method| method == "point")
    }

    /// The last method that the `cell_methods` of `part` name for its time.
    fn method(&self, part: usize) -> Option<String> {
        let mut methods = cell_methods(
            self.joined.parts[part].variable.attributes.get("cell_methods")?.as_str()?,
        );
        ["time", self.time.dim, self.time.coordinate]
            .iter()
            .find_map(|name| methods.remove(*name))?
            .pop()
    }

    /// The bounds of `step`, if they hold its stamp. Some programs copy one pair of bounds into every file.
    fn period(&self, step @ (part, index): Step) -> Option<[i128; 2]> {
        let bounds =
            self.bounds(part)?.times().filter(|all| all.count() == 2 * self.times(part).count())?;
        let [start, end] = [0, 1].map(|side| bounds.nanos_since_1970(2 * index + side));
        (start - SECOND..=end + SECOND).contains(&self.stamp(step)).then_some([start, end])
    }

    fn bounds(&self, part: usize) -> Option<&FileCoordinate> {
        let name = self.dates(part).coordinate.attributes.get("bounds")?.as_str()?;
        self.joined.parts[part].file.coordinate(name).map(|found| &**found)
    }

    fn stamp(&self, (part, index): Step) -> i128 {
        self.times(part).nanos_since_1970(index)
    }

    fn dates(&self, part: usize) -> &FileCoordinate {
        self.joined.parts[part].file.coordinate(self.time.coordinate).expect("its dates were read")
    }

    fn times(&self, part: usize) -> &Times {
        self.dates(part).times().expect("its dates were read")
    }

    fn refusal(&self, pair: [usize; 2], difference: &str) -> Error {
        match self.joined.conflict(pair, difference) {
            Error::Source(SourceError::FileSet { location, problem }) => {
                SourceError::TimeOverlap { file: location, problem }.into()
            }
            other => other,
        }
    }
}

/// Whether the first `steps` come from some of the `sets` in turn, for two rounds.
fn take_turns(steps: &[Step], sets: &BTreeMap<usize, usize>) -> bool {
    let turns: Vec<_> =
        steps.iter().take(2 * MAX_SETS).map_while(|(part, _)| sets.get(part)).collect();
    (2..=turns.len() / 2).any(|count| {
        let round = &turns[..count];
        turns[count..].starts_with(round) && (1..count).all(|at| !round[..at].contains(&round[at]))
    })
}

/// Whether `distance` is shorter than `step` by more than months and dekads vary.
fn is_shorter(distance: i128, step: i128) -> bool {
    10 * distance < 7 * step
}
