//! Random requests that split an axis into several. Each has the values of a simpler formula.

use serde_json::{Value, json};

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

impl Split {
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
