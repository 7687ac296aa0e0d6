//! A formula's values, by the plainest possible evaluation.
//!
//! Inputs are multiples of 1/64 and quantiles are quartiles, so every reduction is exact. Arithmetic
//! is rounded as NumPy's is. The engine's result must be equal to the last bit.

use std::collections::BTreeMap;

use gridshift_grid::{DateComponent, Period};

use super::{
    BINS, Climatology, Formula,
    concatenations::Concatenation,
    neighbourhoods::Neighbourhood,
    precision::{self, NumpyType, reduce},
    splits::Split,
    windows::{Coarsening, Rolling},
};

/// The values of a [`Formula`].
#[derive(Clone, Debug)]
pub struct Values {
    /// The hour at which each row starts. `None` if there is no time, and then there is one row.
    pub hours: Option<Vec<u64>>,
    /// The cells of each time step. There is one if there is no space.
    pub rows: Vec<Vec<f64>>,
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

impl Concatenation {
    /// The formula that has the values of this concatenation of `operand`.
    fn equivalent(&self, operand: &Formula) -> Formula {
        let twice = Formula::Binary("add", operand.clone().into(), operand.clone().into());
        if *self == Self::Members { twice } else { operand.clone() }
    }
}

impl Split {
    /// The formula that has the values of this split of `operand`.
    fn equivalent(self, operand: &Formula) -> Formula {
        let operand = Box::new(operand.clone());
        match self {
            Self::Unstacked { .. } => *operand,
            Self::Days(_) => Formula::OverTime("median", Some(Period::Day), operand),
            Self::Lagged { lags, .. } => Formula::Rolled(Rolling::max_of_last(lags), operand),
        }
    }
}

impl Formula {
    fn numpy_type(&self) -> NumpyType {
        match self {
            Self::Input => NumpyType::Float32,
            Self::Steps(_, operand) | Self::Taken(_, operand) => operand.numpy_type(),
            Self::OverTime(name, _, operand)
            | Self::OverSpace(name, operand)
            | Self::Binned(name, operand)
            | Self::Coarsened(Coarsening { name, .. }, operand)
            | Self::Rolled(Rolling { name, .. }, operand)
            | Self::Near(Neighbourhood { name, .. }, operand)
            | Self::Grouped(Climatology { name, .. }, operand) => {
                operand.numpy_type().reduced(name)
            }
            Self::Filled(operand) => operand.numpy_type().reduced("ffill"),
            Self::Concatenated(how, operand) => how.equivalent(operand).numpy_type(),
            Self::Split(how, operand) => how.equivalent(operand).numpy_type(),
            Self::Weighted(..) | Self::Paired(..) => NumpyType::Wide,
            Self::Binary("greater", ..) => NumpyType::Bool,
            Self::Binary(_, first, second) => first.numpy_type().max(second.numpy_type()),
            Self::Anomaly(climatology, operand) => {
                operand.numpy_type().max(operand.numpy_type().reduced(climatology.name))
            }
        }
    }

    /// The formula's values, with a `change` of the cells of each time step.
    fn each_step(&self, input: &[Vec<f32>], change: impl Fn(&[f64]) -> Vec<f64>) -> Values {
        let Values { hours, rows } = self.evaluate(input);
        Values { hours, rows: rows.iter().map(|row| change(row)).collect() }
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
                operand.each_step(input, |row| vec![reduce(name, row.iter().copied())])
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
            Self::Binned(name, operand) => binned(name, &operand.evaluate(input).rows),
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
                operand.each_step(input, |row| regions.evaluate(row))
            }
            Self::Paired(pairs, operand) => operand.each_step(input, |row| pairs.evaluate(row)),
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

/// The values of a [`Formula::Binned`] whose operand has these `rows`.
fn binned(name: &str, rows: &[Vec<f64>]) -> Values {
    let of_cell = |bin: u8, cell: usize| {
        let is_in_bin = |value: &f64| value.floor().rem_euclid(BINS.into()).eq(&f64::from(bin));
        reduce(name, rows.iter().map(|row| row[cell]).filter(is_in_bin))
    };
    let of_bin = |bin| (0..rows[0].len()).map(|cell| of_cell(bin, cell)).collect();
    Values { hours: None, rows: (0..BINS - 1).map(of_bin).collect() }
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
