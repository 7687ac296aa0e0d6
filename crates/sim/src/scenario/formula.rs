//! Random requests that flags cannot write, and their values by the plainest possible evaluation.
//!
//! Inputs are multiples of 1/64 and quantiles are quartiles, so every reduction is exact. Arithmetic
//! is rounded as NumPy's is. The engine's result must be equal to the last bit.

use std::{collections::BTreeMap, ops::Range};

use gridshift_grid::{DateComponent, Period};
use gridshift_plan::{LogicalPlan, RequestFlags};
use rand::{Rng, RngExt};
use serde_json::{Value, json};

use crate::scenario::{
    concatenations::Concatenation,
    neighbourhoods::Neighbourhood,
    precision::{self, NumpyType, reduce},
    random::pick,
    splits::Split,
    weights::Regions,
    windows::{Coarsening, Rolling},
};

/// A computation on the hours of one variable, from the start of 2019.
#[derive(Clone, Debug, PartialEq)]
pub enum Formula {
    /// The variable.
    Input,
    /// The given time steps of the operand.
    Steps(Range<usize>, Box<Self>),
    /// `min`, `max`, `median`, `sum` or `quantile` (the upper quartile) over time, by a period or as a
    /// whole.
    OverTime(&'static str, Option<Period>, Box<Self>),
    /// `min`, `max`, `median`, `sum` or `quantile` (the upper quartile) over all cells.
    OverSpace(&'static str, Box<Self>),
    /// The time steps of the operand at these positions, in any order and with repeats.
    Taken(Vec<usize>, Box<Self>),
    /// Parts of the operand, one after another.
    Concatenated(Concatenation, Box<Self>),
    /// The operand, with an axis that is split on the way.
    Split(Split, Box<Self>),
    /// A function of the neighbours of each element of the operand.
    Near(Neighbourhood, Box<Self>),
    /// `ffill` along time.
    Filled(Box<Self>),
    /// A reduction of the window around each time step of the operand.
    Rolled(Rolling, Box<Self>),
    /// A reduction of blocks of the operand, along all its axes.
    Coarsened(Coarsening, Box<Self>),
    /// A weighted statistic of some regions.
    Weighted(Regions, Box<Self>),
    /// `subtract`, `add` or `greater`.
    Binary(&'static str, Box<Self>, Box<Self>),
    /// A climatology of the operand. It has a row for each group.
    Grouped(Climatology, Box<Self>),
    /// The operand, less its climatology.
    Anomaly(Climatology, Box<Self>),
}

/// A reduction over time, in groups of a key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Climatology {
    /// The reduction, as in [`Formula::OverTime`].
    name: &'static str,
    /// The hour, the day of the month, or the month.
    key: DateComponent,
    /// The time steps in the centred window that each one stands for. It is odd.
    window: usize,
}

impl Climatology {
    fn key_at(self, hour: u64) -> u64 {
        let month_start = period_start(Some(Period::Month), hour);
        match self.key {
            DateComponent::Hour => hour % 24,
            DateComponent::Day => (hour - month_start) / 24,
            _ => month_start,
        }
    }

    /// The cells of each group of `operand`, by its key.
    fn evaluate(self, Values { hours, rows }: &Values) -> BTreeMap<u64, Vec<f64>> {
        let (mut groups, reach) = (BTreeMap::<_, Vec<_>>::new(), self.window / 2);
        for (step, &hour) in hours.iter().flatten().enumerate() {
            let window = &rows[step.saturating_sub(reach)..rows.len().min(step + reach + 1)];
            groups.entry(self.key_at(hour)).or_default().extend(window);
        }
        let cells = |group: Vec<&Vec<f64>>| {
            let cell = |cell| reduce(self.name, group.iter().map(|row| row[cell]));
            (0..rows[0].len()).map(cell).collect()
        };
        groups.into_iter().map(|(key, group)| (key, cells(group))).collect()
    }
}

/// The values of a [`Formula`].
#[derive(Clone, Debug)]
pub struct Values {
    /// The hour at which each row starts. `None` if there is no time, and then there is one row.
    pub hours: Option<Vec<u64>>,
    /// The cells of each time step. There is one if there is no space.
    pub rows: Vec<Vec<f64>>,
}

/// The time steps of a formula.
#[derive(Clone, Copy, PartialEq)]
enum Steps {
    Hourly,
    By(Period),
    None,
}

impl Formula {
    /// How often the formula uses the variable.
    pub(crate) fn operands(&self) -> usize {
        match self {
            Self::Input => 1,
            Self::Concatenated(how, operand) => how.parts() * operand.operands(),
            Self::Split(how, operand) => how.repeats() * operand.operands(),
            Self::Binary(_, left, right) => left.operands() + right.operands(),
            Self::Steps(_, operand)
            | Self::OverTime(_, _, operand)
            | Self::OverSpace(_, operand)
            | Self::Taken(_, operand)
            | Self::Filled(operand)
            | Self::Rolled(_, operand)
            | Self::Near(_, operand)
            | Self::Coarsened(_, operand)
            | Self::Weighted(_, operand)
            | Self::Grouped(_, operand)
            | Self::Anomaly(_, operand) => operand.operands(),
        }
    }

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

    /// A climatology of hours or of days, or what follows from its anomalies.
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
            _ => Self::Grouped(climatology, operand),
        }
    }

    /// Regions of hours or of days on this `grid`: as they are, reduced, or less their median.
    pub fn draw_with_weights(rng: &mut impl Rng, hours: u64, grid: (u64, u64)) -> Self {
        let steps = pick(rng, [Steps::Hourly, Steps::Hourly, Steps::By(Period::Day)]);
        let depth = pick(rng, [1, 1, 2]);
        let operand = Self::with_steps(rng, hours, steps, depth);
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
        let steps = pick(rng, [Steps::Hourly, Steps::Hourly, Steps::By(Period::Day)]);
        let depth = pick(rng, [1, 1, 2]);
        let operand = Self::with_steps(rng, hours, steps, depth);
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
        let steps = pick(rng, [Steps::Hourly, Steps::Hourly, Steps::By(Period::Day)]);
        let depth = pick(rng, [1, 1, 2]);
        let operand = Self::with_steps(rng, hours, steps, depth);
        let blocks = Coarsening::draw(rng, steps == Steps::Hourly, columns);
        let coarsened = Self::Coarsened(blocks, operand.into());
        match rng.random_range(0..3) {
            0 if blocks.is_by_day => Self::OverTime("max", Some(Period::Month), coarsened.into()),
            1 => Self::Steps(0..1, coarsened.into()),
            _ => coarsened,
        }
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

    /// The name of the output with this `number`.
    pub(crate) fn name(number: usize) -> String {
        format!("t2m{number}")
    }

    /// The plan that writes `formulas`. Their input is what the rechunk `input` would write.
    pub fn plan(formulas: &[Self], input: &RequestFlags) -> LogicalPlan {
        let mut plan = json!(input.to_plan().expect("the flags are consistent"));
        let operators = plan["operators"].as_array_mut().expect("a plan has operators");
        let mut write = operators.pop().expect("a plan ends with a write");
        operators[0]["variables"] = json!(["t2m"]);
        let input = operators.len() - 1;
        let output = |(number, formula): (usize, &Self)| json!({"input": formula.add_to(operators, input), "name": Self::name(number)});
        write["outputs"] = formulas.iter().enumerate().map(output).collect();
        operators.push(write);
        serde_json::from_value(plan).expect("a formula is a plan")
    }

    /// Adds the formula's operators, and returns the index of its last. `input` is that of the variable.
    fn add_to(&self, operators: &mut Vec<Value>, input: usize) -> usize {
        let call = |name: &str| match name {
            "quantile" => json!([{"name": name, "parameters": {"q": [0.75]}}]),
            _ => json!([{"name": name}]),
        };
        let mut add = |operand: &Self| operand.add_to(operators, input);
        let operator = match self {
            Self::Input => return input,
            Self::Steps(steps, operand) => {
                json!({"op": "select", "input": add(operand), "dim": "time", "by": {"indices": [steps.start, steps.end]}})
            }
            Self::OverTime(name, by, operand) => {
                let grouping = by.map(|period| json!({"period": period}));
                json!({"op": "aggregate", "inputs": [add(operand)], "grouping": grouping, "functions": call(name)})
            }
            Self::OverSpace(name, operand) => {
                json!({"op": "aggregate", "inputs": [add(operand)], "over": ["lat", "lon"], "functions": call(name)})
            }
            Self::Grouped(Climatology { name, key, window }, operand) => {
                let grouping = json!({"keys": [key], "window": window});
                json!({"op": "aggregate", "inputs": [add(operand)], "grouping": grouping, "functions": call(name)})
            }
            Self::Anomaly(climatology, operand) => {
                let (groups, each) =
                    (add(&Self::Grouped(*climatology, operand.clone())), add(operand));
                let key = climatology.key;
                operators.push(json!({"op": "lookup", "inputs": [groups, each], "on": key, "dim": "time", "key": key}));
                let expr = json!([{"input": 0}, {"input": 1}, {"call": ["subtract", [0, 1]]}]);
                json!({"op": "map", "inputs": [each, operators.len() - 1], "expr": expr})
            }
            Self::Taken(positions, operand) => {
                let runs: Vec<_> = positions.iter().map(|&position| [position, 1, 1]).collect();
                json!({"op": "take", "inputs": [add(operand)], "dim": "time", "positions": {"time": runs}})
            }
            Self::Filled(operand) => {
                json!({"op": "series", "input": add(operand), "dim": "time", "function": "ffill"})
            }
            Self::Concatenated(how, operand) => {
                let input = add(operand);
                how.operator(operators, input)
            }
            Self::Split(how, operand) => {
                let input = add(operand);
                how.operator(operators, input)
            }
            Self::Near(how, operand) => {
                let input = add(operand);
                how.operator(operators, input)
            }
            Self::Weighted(regions, operand) => {
                let input = add(operand);
                regions.operator(operators, input)
            }
            Self::Coarsened(blocks, operand) => blocks.operator(add(operand), &call(blocks.name)),
            Self::Rolled(rolling, operand) => {
                let input = add(operand);
                rolling.operator(operators, input)
            }
            Self::Binary(name, first, second) => {
                let expr = json!([{"input": 0}, {"input": 1}, {"call": [name, [0, 1]]}]);
                json!({"op": "map", "inputs": [add(first), add(second)], "expr": expr})
            }
        };
        operators.push(operator);
        operators.len() - 1
    }

    fn numpy_type(&self) -> NumpyType {
        match self {
            Self::Input => NumpyType::Float32,
            Self::Steps(_, operand) | Self::Taken(_, operand) => operand.numpy_type(),
            Self::OverTime(name, _, operand)
            | Self::OverSpace(name, operand)
            | Self::Coarsened(Coarsening { name, .. }, operand)
            | Self::Rolled(Rolling { name, .. }, operand)
            | Self::Near(Neighbourhood { name, .. }, operand)
            | Self::Grouped(Climatology { name, .. }, operand) => {
                operand.numpy_type().reduced(name)
            }
            Self::Filled(operand) => operand.numpy_type().reduced("ffill"),
            Self::Concatenated(how, operand) => how.equivalent(operand).numpy_type(),
            Self::Split(how, operand) => how.equivalent(operand).numpy_type(),
            Self::Weighted(..) => NumpyType::Wide,
            Self::Binary("greater", ..) => NumpyType::Bool,
            Self::Binary(_, first, second) => first.numpy_type().max(second.numpy_type()),
            Self::Anomaly(climatology, operand) => {
                operand.numpy_type().max(operand.numpy_type().reduced(climatology.name))
            }
        }
    }

    /// The formula's values, given the cells of each hour of the `input`.
    pub fn evaluate(&self, input: &[Vec<f32>]) -> Values {
        match self {
            Self::Input => Values {
                hours: Some((0..input.len() as u64).collect()),
                rows: input
                    .iter()
                    .map(|hour| hour.iter().copied().map(f64::from).collect())
                    .collect(),
            },
            Self::Steps(steps, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                Values {
                    hours: hours.map(|hours| hours[steps.clone()].to_vec()),
                    rows: rows[steps.clone()].to_vec(),
                }
            }
            Self::OverTime(name, by, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                let starts =
                    hours.expect("it has time").into_iter().map(|hour| period_start(*by, hour));
                let steps: Vec<_> = starts.zip(rows).collect();
                let period = |steps: &[(u64, Vec<f64>)]| {
                    let cell = |cell| reduce(name, steps.iter().map(|(_, row)| row[cell]));
                    (steps[0].0, (0..steps[0].1.len()).map(cell).collect())
                };
                let (hours, rows): (Vec<_>, _) =
                    steps.chunk_by(|a, b| a.0 == b.0).map(period).unzip();
                Values { hours: by.map(|_| hours), rows }
            }
            Self::OverSpace(name, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                Values {
                    hours,
                    rows: rows.into_iter().map(|row| vec![reduce(name, row.into_iter())]).collect(),
                }
            }
            Self::Concatenated(how, operand) => how.equivalent(operand).evaluate(input),
            Self::Split(how, operand) => how.equivalent(operand).evaluate(input),
            Self::Near(how, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                Values { hours, rows: how.evaluate(&rows) }
            }
            Self::Grouped(climatology, operand) => {
                let groups = climatology.evaluate(&operand.evaluate(input));
                Values { hours: None, rows: groups.into_values().collect() }
            }
            Self::Anomaly(climatology, operand) => {
                let mut values = operand.evaluate(input);
                let groups = climatology.evaluate(&values);
                let types = [operand.numpy_type(), operand.numpy_type().reduced(climatology.name)];
                for (row, &hour) in values.rows.iter_mut().zip(values.hours.iter().flatten()) {
                    let usual = &groups[&climatology.key_at(hour)];
                    for (value, &usual) in row.iter_mut().zip(usual) {
                        *value = precision::apply("subtract", [*value, usual], types);
                    }
                }
                values
            }
            Self::Taken(positions, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                Values {
                    hours: hours.map(|hours| positions.iter().map(|&at| hours[at]).collect()),
                    rows: positions.iter().map(|&at| rows[at].clone()).collect(),
                }
            }
            Self::Filled(operand) => {
                let Values { hours, mut rows } = operand.evaluate(input);
                for (step, cell) in (1..rows.len())
                    .flat_map(|step| (0..input[0].len()).map(move |cell| (step, cell)))
                {
                    if rows[step][cell].is_nan() {
                        rows[step][cell] = rows[step - 1][cell];
                    }
                }
                Values { hours, rows }
            }
            Self::Weighted(regions, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                Values { hours, rows: rows.iter().map(|cells| regions.evaluate(cells)).collect() }
            }
            Self::Coarsened(blocks, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                let (firsts, rows): (Vec<_>, _) = blocks.evaluate(&rows).into_iter().unzip();
                Values { hours: hours.map(|all| firsts.iter().map(|&at| all[at]).collect()), rows }
            }
            Self::Rolled(rolling, operand) => {
                let Values { hours, rows } = operand.evaluate(input);
                Values { hours, rows: rolling.evaluate(&rows) }
            }
            Self::Binary(name, first, second) => {
                let types = [first.numpy_type(), second.numpy_type()];
                let (Values { hours, mut rows }, second) =
                    (first.evaluate(input), second.evaluate(input));
                for (row, others) in rows.iter_mut().zip(second.rows.iter().cycle()) {
                    for (value, other) in row.iter_mut().zip(others.iter().cycle()) {
                        *value = precision::apply(name, [*value, *other], types);
                    }
                }
                Values { hours, rows }
            }
        }
    }
}

/// The hour at which the period that holds `hour` starts.
fn period_start(by: Option<Period>, hour: u64) -> u64 {
    let months = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334].map(|day| 24 * day);
    match by {
        Some(Period::Day) => hour / 24 * 24,
        Some(Period::Month) => months[months.partition_point(|start| *start <= hour) - 1],
        _ => 0,
    }
}
