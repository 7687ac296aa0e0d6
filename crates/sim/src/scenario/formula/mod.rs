//! Random requests that flags cannot write, and their plans.

mod concatenations;
mod draw;
pub(crate) mod evaluate;
mod neighbourhoods;
mod pairs;
mod precision;
mod splits;
mod weights;
mod windows;

use std::ops::Range;

use gridshift_grid::{DateComponent, Period};
use gridshift_plan::{LogicalPlan, RequestFlags};
use serde_json::{Value, json};

use self::{
    concatenations::Concatenation,
    neighbourhoods::Neighbourhood,
    pairs::Pairs,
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
    /// Sums of the products of pairs of rows.
    Paired(Pairs, Box<Self>),
    /// `subtract`, `add` or `greater`.
    Binary(&'static str, Box<Self>, Box<Self>),
    /// A climatology of the operand. It has a row for each group.
    Grouped(Climatology, Box<Self>),
    /// The operand, less its climatology.
    Anomaly(Climatology, Box<Self>),
    /// `max` or `sum` over time, of the values whose whole part has each remainder by [`BINS`]. It has
    /// a row for each remainder but the last, which is in no group.
    Binned(&'static str, Box<Self>),
}

/// The divisor whose remainders are the key of [`Formula::Binned`].
const BINS: u8 = 5;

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
            | Self::Paired(_, operand)
            | Self::Grouped(_, operand)
            | Self::Binned(_, operand)
            | Self::Anomaly(_, operand) => operand.operands(),
        }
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
            Self::Binned(name, operand) => {
                let values = add(operand);
                let expr = json!([{"input": 0}, {"call": ["floor", [0]]}, {"constant": BINS.to_string()}, {"call": ["remainder", [1, 2]]}]);
                operators.push(json!({"op": "map", "inputs": [values], "expr": expr}));
                let numbered = json!({"dim": "bin", "size": BINS - 1});
                json!({"op": "aggregate", "inputs": [values, operators.len() - 1], "over": ["time"], "numbered": numbered, "functions": call(name)})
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
            Self::Paired(pairs, operand) => {
                let input = add(operand);
                pairs.operator(operators, input)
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
}
