//! Random windows along all axes at once, and the filling of gaps from steps nearby.

use serde_json::{Value, json};

use super::{precision::reduce, windows::tiled};

/// A function of the elements around each one. Its tiles have a halo.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbourhood {
    /// A rolling reduction, or `ffill_up_to`, `bfill_up_to` or `interpolate_na`.
    pub(super) name: &'static str,
    /// How many neighbours on each side count, along time, `lat` and `lon`.
    pub(super) reach: [usize; 3],
    /// The length of a tile in time, if the request gives one.
    pub(super) tile: Option<u64>,
    /// The length of `lon` in the operand.
    pub(super) columns: usize,
    /// The length of time in the operand.
    pub(super) len: u64,
}

impl Neighbourhood {
    /// The operator that applies this to `input`. Those that it needs are added to `operators`.
    pub(super) fn operator(self, operators: &mut Vec<Value>, input: usize) -> Value {
        let Self { name, reach: [steps, rows, columns], tile, .. } = self;
        let function = match name {
            "ffill_up_to" | "bfill_up_to" => json!({name: steps}),
            "interpolate_na" => {
                json!({name: {"method": "nearest", "steps": [[1, self.len - 1]], "max_gap": steps}})
            }
            _ => json!({"rolling": {
                "reduction": name, "window": 2 * steps + 1, "center": true, "min_periods": 1,
                "quantile": (name == "quantile").then_some((0.75, "linear")),
            }}),
        };
        let across: serde_json::Map<_, _> = [("lat", rows), ("lon", columns)]
            .into_iter()
            .filter(|(_, reach)| *reach > 0)
            .map(|(dim, reach)| (dim.into(), json!({"before": reach, "after": reach})))
            .collect();
        let input = tiled(operators, input, tile);
        json!({"op": "series", "input": input, "dim": "time", "function": function, "across": across})
    }

    /// The result for these `rows`, which are the cells of each time step.
    pub(super) fn evaluate(self, rows: &[Vec<f64>]) -> Vec<Vec<f64>> {
        let cells = |step| (0..rows[0].len()).map(|cell| self.at(rows, step, cell)).collect();
        (0..rows.len()).map(cells).collect()
    }

    fn at(self, rows: &[Vec<f64>], step: usize, cell: usize) -> f64 {
        let lengths = [rows.len(), rows[0].len() / self.columns, self.columns];
        let around = |axis: usize, at: usize| {
            at.saturating_sub(self.reach[axis])..lengths[axis].min(at + self.reach[axis] + 1)
        };
        let mut valid = Vec::new();
        for near in around(0, step) {
            for row in around(1, cell / self.columns) {
                let values = &rows[near][row * self.columns..][around(2, cell % self.columns)];
                valid.extend(
                    values.iter().filter(|value| !value.is_nan()).map(|&value| (near, value)),
                );
            }
        }
        let before = valid.iter().rfind(|(near, _)| *near <= step);
        let after = valid.iter().find(|(near, _)| *near >= step);
        let (values, count) = (valid.iter().map(|(_, value)| *value), valid.len() as f64);
        match (self.name, before, after) {
            ("ffill_up_to", Some(&(_, value)), _) | ("bfill_up_to", _, Some(&(_, value))) => value,
            ("interpolate_na", Some(first), Some(last)) if last.0 - first.0 <= self.reach[0] => {
                if step - first.0 <= last.0 - step {
                    first.1
                } else {
                    last.1
                }
            }
            ("ffill_up_to" | "bfill_up_to" | "interpolate_na", ..) | (_, None, None) => f64::NAN,
            ("var", ..) => {
                // The values are small multiples of 1/64, so only the division rounds.
                let squares: f64 = values.clone().map(|value| value * value).sum();
                (count * squares - values.sum::<f64>().powi(2)) / (count * count)
            }
            (name, ..) => reduce(name, values),
        }
    }
}
