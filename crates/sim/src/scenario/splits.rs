//! Random requests that split an axis into several. Each has the values of a simpler formula.

use gridshift_grid::Period;
use rand::{Rng, RngExt};
use serde_json::{Value, json};

use super::{Scenario, Workload, formula::Formula, random::pick, windows::Rolling};

/// A use of a split axis.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Split {
    /// The cells are stacked column by column, and unstacked again.
    Unstacked { rows: u64, columns: u64 },
    /// The hours of so many whole days become days and hours, and the median of the hours is taken.
    Days(u64),
    /// Each of so many `steps` is selected with those before it, as `sel(time=init - lag)` does. The
    /// maximum of the `lags` is taken.
    Lagged { steps: u64, lags: u64 },
}

impl Scenario {
    /// Like [`Self::draw_with_formulas`], but each request splits an axis.
    pub fn draw_with_splits(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![draw(rng, workload)];
        })
    }
}

/// A split of hours or of daily maxima, reduced or as it is.
fn draw(rng: &mut impl Rng, Workload { hours, grid, rows, .. }: &Workload) -> Formula {
    let daily = Formula::OverTime("max", Some(Period::Day), Formula::Input.into());
    let (operand, steps) =
        if rng.random_ratio(1, 3) { (daily, hours.div_ceil(24)) } else { (Formula::Input, *hours) };
    let rows = rows.as_ref().map_or(grid.0, |selected| selected.end - selected.start);
    let whole_days = Formula::Steps(0..(hours / 24 * 24) as usize, Formula::Input.into());
    let (how, operand) = match rng.random_range(0..3) {
        0 => (Split::Unstacked { rows, columns: grid.1 }, operand),
        1 => (Split::Days(hours / 24), whole_days),
        _ => (Split::Lagged { steps, lags: pick(rng, [2, 3]) }, operand),
    };
    let split = Formula::Split(how, operand.into());
    match pick(rng, [None, Some("max"), Some("sum"), Some("quantile")]) {
        Some(name) => Formula::OverTime(name, pick(rng, [None, Some(Period::Month)]), split.into()),
        None => split,
    }
}

impl Split {
    /// The formula that has the values of this split of `operand`.
    pub(super) fn equivalent(self, operand: &Formula) -> Formula {
        let operand = Box::new(operand.clone());
        match self {
            Self::Unstacked { .. } => *operand,
            Self::Days(_) => Formula::OverTime("median", Some(Period::Day), operand),
            Self::Lagged { lags, .. } => Formula::Rolled(Rolling::max_of_last(lags), operand),
        }
    }

    /// How often each element of the operand is selected.
    pub(super) fn repeats(self) -> usize {
        if let Self::Lagged { lags, .. } = self { lags as usize } else { 1 }
    }

    /// The last operator of this split of the operator `input`. The others are added to `operators`.
    pub(super) fn operator(self, operators: &mut Vec<Value>, input: usize) -> Value {
        let mut add = |operator| {
            operators.push(operator);
            operators.len() - 1
        };
        let relabel =
            |inputs: &[usize], change| json!({"op": "relabel", "inputs": inputs, "change": change});
        let take = |dim, positions| json!({"op": "take", "inputs": [input], "dim": dim, "positions": positions});
        let split = |input, dim, into: [(&str, u64); 2]| {
            relabel(&[input], json!({"split": {"dim": dim, "into": into}}))
        };
        let aggregate = |input, name, dim, grouping: Value| json!({"op": "aggregate", "inputs": [input], "over": [dim], "grouping": grouping, "functions": [{"name": name}]});
        let (unlabelled, labelled) = match self {
            Self::Unstacked { rows, columns } => {
                let lon: Vec<_> = (0..columns).map(|column| [column, 0, rows]).collect();
                let cells =
                    add(take("cell", json!({"lat": vec![[0, 1, rows]; lon.len()], "lon": lon})));
                let turned = add(split(cells, "cell", [("lon", columns), ("lat", rows)]));
                (add(relabel(&[turned], json!({"transpose": ["time", "lat"]}))), input)
            }
            Self::Days(days) => {
                let hours = add(split(input, "time", [("time", days), ("hour", 24)]));
                let dated = add(aggregate(input, "max", "time", json!({"period": "day"})));
                (add(aggregate(hours, "median", "hour", Value::Null)), dated)
            }
            Self::Lagged { steps, lags } => {
                // The first step stands in for those before it.
                let back = |step: u64| {
                    [
                        json!([step, -1, lags.min(step + 1)]),
                        json!([0, 0, lags.saturating_sub(step + 1)]),
                    ]
                };
                let runs: Vec<_> = (0..steps).flat_map(back).filter(|run| run[2] != 0).collect();
                let pairs = add(take("time", json!({"time": runs})));
                let lagged = add(split(pairs, "time", [("time", steps), ("lag", lags)]));
                (add(aggregate(lagged, "max", "lag", Value::Null)), input)
            }
        };
        relabel(&[unlabelled, labelled], json!("share"))
    }
}
