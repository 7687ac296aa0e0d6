//! Drawing random formulas.

use gridshift_grid::{DateComponent, Period};
use rand::{Rng, RngExt};

use super::{
    Climatology, Formula,
    concatenations::Concatenation,
    neighbourhoods::Neighbourhood,
    pairs::Pairs,
    splits::Split,
    weights::Regions,
    windows::{Coarsening, Rolling},
};
use crate::scenario::random::pick;

/// The time steps of a formula.
#[derive(Clone, Copy, PartialEq)]
enum Steps {
    Hourly,
    By(Period),
    None,
}

impl Formula {
    /// A formula that is at most `depth` levels deep, apart from its last steps, for so many `hours`.
    pub fn draw(rng: &mut impl Rng, hours: u64, depth: u32) -> Self {
        let by = pick(rng, [None, Some(Period::Day), Some(Period::Month), Some(Period::Month)]);
        let steps = by.map_or(Steps::None, Steps::By);
        match rng.random_range(0..8) {
            0 => Self::OverSpace("max", Self::with_steps(rng, hours, steps, depth).into()),
            1 => Self::Steps(
                1..2,
                Self::with_steps(rng, hours, Steps::By(by.unwrap_or(Period::Day)), depth).into(),
            ),
            2 | 3 => {
                let finer = Self::finer(rng, steps);
                let operand = Self::with_steps(rng, hours, finer, depth.saturating_sub(2));
                let threshold = Self::OverTime("quantile", None, operand.clone().into());
                Self::OverTime(
                    "sum",
                    by,
                    Self::Binary("greater", operand.into(), threshold.into()).into(),
                )
            }
            _ => Self::with_steps(rng, hours, steps, depth),
        }
    }

    /// A climatology of hours or of days, what follows from its anomalies, or groups by value.
    pub fn draw_grouped(rng: &mut impl Rng, hours: u64) -> Self {
        use DateComponent::{Day, Hour, Month};
        let (steps, key) = pick(rng, [(Steps::Hourly, Hour), (Steps::By(Period::Day), Day)]);
        let climatology = Climatology {
            name: pick(rng, ["max", "sum", "median", "quantile"]),
            key: pick(rng, [key, Day, Month]),
            window: pick(rng, [1, 1, 3, 5]),
        };
        let depth = pick(rng, [1, 1, 2]);
        let operand = Self::with_steps(rng, hours, steps, depth).into();
        match rng.random_range(0..4) {
            0 => Self::Anomaly(climatology, operand),
            1 => Self::OverTime(
                "max",
                Some(Period::Month),
                Self::Anomaly(climatology, operand).into(),
            ),
            3 if ["max", "sum"].contains(&climatology.name) => {
                Self::Binned(climatology.name, operand)
            }
            _ => Self::Grouped(climatology, operand),
        }
    }

    /// Regions of hours or of days on this `grid`: as they are, reduced, or less their median.
    pub fn draw_with_weights(rng: &mut impl Rng, hours: u64, grid: (u64, u64)) -> Self {
        let (operand, _) = Self::of_hours_or_days(rng, hours);
        let weighted = Box::new(Self::Weighted(Regions::draw(rng, grid), operand.into()));
        match rng.random_range(0..4) {
            0 => *weighted,
            1 => Self::Binary(
                "subtract",
                weighted.clone(),
                Self::OverTime("median", None, weighted).into(),
            ),
            _ => Self::OverTime(pick(rng, ["sum", "quantile"]), Some(Period::Month), weighted),
        }
    }

    /// Pairs of the rows of hours or of daily maxima, on a grid with so many `columns`. They may be reduced.
    pub(crate) fn draw_with_pairs(rng: &mut impl Rng, hours: u64, columns: usize) -> Self {
        let (operand, _) = Self::hours_or_daily_maxima(rng, hours);
        let paired = Self::Paired(Pairs { is_dot: rng.random(), columns }, operand.into());
        let name = pick(rng, [None, Some("max"), Some("sum"), Some("median")]);
        paired.perhaps_reduced(rng, name)
    }

    /// Some of the hours, or of a daily result, reduced or as they are.
    pub fn draw_with_gaps(rng: &mut impl Rng, hours: u64) -> Self {
        let (steps, len) =
            pick(rng, [(Steps::Hourly, hours), (Steps::By(Period::Day), hours / 24)]);
        let (step, depth) = (pick(rng, [2, 5, 7]), pick(rng, [1, 1, 2]));
        let mut positions: Vec<_> = (0..len as usize).filter(|at| at % step < step / 2).collect();
        let shift = rng.random_range(0..positions.len());
        positions.rotate_left(shift);
        positions.extend_from_within(..1);
        let taken = Self::Taken(positions, Self::with_steps(rng, hours, steps, depth).into());
        match pick(rng, [None, Some("sum"), Some("median"), Some("quantile")]) {
            Some(name) => Self::OverTime(name, None, taken.into()),
            None => taken,
        }
    }

    /// Rolling windows of hours or of days, reduced by periods or as they are.
    pub fn draw_with_windows(rng: &mut impl Rng, hours: u64) -> Self {
        let (operand, _) = Self::of_hours_or_days(rng, hours);
        let rolled = Self::Rolled(Rolling::draw(rng), operand.into());
        match pick(rng, [None, Some("max"), Some("sum"), Some("median")]) {
            Some(name) => {
                Self::OverTime(name, Some(pick(rng, [Period::Day, Period::Month])), rolled.into())
            }
            None => rolled,
        }
    }

    /// Blocks of hours or of days, on a grid with so many `columns`. Days may be reduced further.
    pub fn draw_with_blocks(rng: &mut impl Rng, hours: u64, columns: u64) -> Self {
        let (operand, steps) = Self::of_hours_or_days(rng, hours);
        let blocks = Coarsening::draw(rng, steps == Steps::Hourly, columns);
        let coarsened = Self::Coarsened(blocks, operand.into());
        match rng.random_range(0..3) {
            0 if blocks.is_by_day => Self::OverTime("max", Some(Period::Month), coarsened.into()),
            1 => Self::Steps(0..1, coarsened.into()),
            _ => coarsened,
        }
    }

    /// A concatenation of hours or of daily maxima, reduced or as it is.
    pub(crate) fn draw_with_concatenations(rng: &mut impl Rng, hours: u64) -> Self {
        let (operand, steps) = Self::hours_or_daily_maxima(rng, hours);
        let mut edges: Vec<_> =
            (0..3).map(|_| rng.random_range(0..steps)).chain([0, steps]).collect();
        edges.sort_unstable();
        edges.dedup();
        let how = match rng.random_range(0..4) {
            0 => Concatenation::Members,
            1 if steps > 1 => Concatenation::Interleaved(steps),
            _ => Concatenation::Stretches { edges, has_maps: rng.random() },
        };
        let joined = Self::Concatenated(how, operand.into());
        let name = pick(rng, [None, Some("max"), Some("sum"), Some("median"), Some("quantile")]);
        joined.perhaps_reduced(rng, name)
    }

    /// A split of hours or of daily maxima, reduced or as it is.
    pub(crate) fn draw_with_splits(
        rng: &mut impl Rng,
        hours: u64,
        (rows, columns): (u64, u64),
    ) -> Self {
        let (operand, steps) = Self::hours_or_daily_maxima(rng, hours);
        let whole_days = Self::Steps(0..(hours / 24 * 24) as usize, Self::Input.into());
        let (how, operand) = match rng.random_range(0..3) {
            0 => (Split::Unstacked { rows, columns }, operand),
            1 => (Split::Days(hours / 24), whole_days),
            _ => (Split::Lagged { steps, lags: pick(rng, [2, 3]) }, operand),
        };
        let split = Self::Split(how, operand.into());
        let name = pick(rng, [None, Some("max"), Some("sum"), Some("quantile")]);
        split.perhaps_reduced(rng, name)
    }

    /// A function of the neighbours of hours or of daily maxima, or its monthly maxima.
    pub(crate) fn draw_with_neighbourhoods(rng: &mut impl Rng, hours: u64, columns: usize) -> Self {
        let steps = pick(rng, [1, 3, 12]);
        let (name, reach) = if rng.random_ratio(1, 3) {
            (pick(rng, ["ffill_up_to", "bfill_up_to", "interpolate_na"]), [steps + 1, 0, 0])
        } else {
            let name = pick(rng, ["var", "median", "quantile", "sum", "max"]);
            (name, pick(rng, [[steps, 0, 0], [1, 1, 0], [1, 1, 1], [0, 1, 2]]))
        };
        let tile = pick(rng, [None, Some(100), Some(350)]);
        let (operand, len) = Self::hours_or_daily_maxima(rng, hours);
        let near = Self::Near(Neighbourhood { name, reach, tile, columns, len }, operand.into());
        if rng.random() { Self::OverTime("max", Some(Period::Month), near.into()) } else { near }
    }

    /// This formula, or if there is a `name`, that reduction of each month or of all its time.
    fn perhaps_reduced(self, rng: &mut impl Rng, name: Option<&'static str>) -> Self {
        let Some(name) = name else { return self };
        Self::OverTime(name, pick(rng, [None, Some(Period::Month)]), self.into())
    }

    /// The variable or its daily maxima, and how many time steps that has.
    fn hours_or_daily_maxima(rng: &mut impl Rng, hours: u64) -> (Self, u64) {
        let daily = Self::OverTime("max", Some(Period::Day), Self::Input.into());
        if rng.random_ratio(1, 3) { (daily, hours.div_ceil(24)) } else { (Self::Input, hours) }
    }

    /// A shallow formula with hourly or daily steps.
    fn of_hours_or_days(rng: &mut impl Rng, hours: u64) -> (Self, Steps) {
        let steps = pick(rng, [Steps::Hourly, Steps::Hourly, Steps::By(Period::Day)]);
        let depth = pick(rng, [1, 1, 2]);
        (Self::with_steps(rng, hours, steps, depth), steps)
    }

    fn finer(rng: &mut impl Rng, steps: Steps) -> Steps {
        match steps {
            Steps::None => {
                pick(rng, [Steps::Hourly, Steps::By(Period::Day), Steps::By(Period::Month)])
            }
            Steps::By(Period::Month) => pick(rng, [Steps::Hourly, Steps::By(Period::Day)]),
            _ => Steps::Hourly,
        }
    }

    /// A formula that has every cell, and these `steps` over all the `hours`.
    fn with_steps(rng: &mut impl Rng, hours: u64, steps: Steps, depth: u32) -> Self {
        let below = depth.saturating_sub(1);
        if depth > 1 && rng.random_ratio(2, 5) {
            let first = Self::with_steps(rng, hours, steps, below);
            let second = match rng.random_range(0..4) {
                0 => Self::with_steps(rng, hours, Steps::None, below),
                1 => Self::OverSpace("min", Self::with_steps(rng, hours, steps, below - 1).into()),
                _ => Self::with_steps(rng, hours, steps, below),
            };
            return Self::Binary(pick(rng, ["subtract", "add"]), first.into(), second.into());
        }
        if depth > 1 && steps != Steps::None && rng.random_ratio(1, 8) {
            return Self::Filled(Self::with_steps(rng, hours, steps, below).into());
        }
        let by = match steps {
            Steps::Hourly => return Self::Input,
            Steps::By(period) => Some(period),
            Steps::None => None,
        };
        let finer = if depth > 1 { Self::finer(rng, steps) } else { Steps::Hourly };
        let mut operand = Self::with_steps(rng, hours, finer, below);
        if by.is_none() && finer != Steps::By(Period::Month) && rng.random() {
            let half = hours as usize / if finer == Steps::Hourly { 2 } else { 48 };
            operand = Self::Steps(pick(rng, [0..half, half..2 * half]), operand.into());
        }
        Self::OverTime(pick(rng, ["min", "max", "median"]), by, operand.into())
    }
}
