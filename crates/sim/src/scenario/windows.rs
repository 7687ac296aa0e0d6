//! The steps of a formula in which a cell is made of its neighbours.

use rand::{Rng, RngExt};
use serde_json::{Value, json};

use crate::scenario::{precision::reduce, random::pick};

/// A reduction of the window around each time step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rolling {
    /// `min`, `max` or `sum`.
    pub(super) name: &'static str,
    window: usize,
    center: bool,
    /// The length of a tile in time, if the request gives one.
    tile: Option<u64>,
}

impl Rolling {
    pub(super) fn draw(rng: &mut impl Rng) -> Self {
        Self {
            name: pick(rng, ["min", "max", "sum"]),
            window: pick(rng, [2, 3, 6, 25]),
            center: rng.random(),
            tile: pick(rng, [None, Some(100), Some(350)]),
        }
    }

    /// The operator that rolls the operator `input`. Those that it needs are added to `operators`.
    pub(super) fn operator(self, operators: &mut Vec<Value>, mut input: usize) -> Value {
        let Self { name, window, center, tile } = self;
        if let Some(tile) = tile {
            operators.push(json!({"op": "rechunk", "input": input, "chunks": {"time": tile}}));
            input = operators.len() - 1;
        }
        let rolling =
            json!({"reduction": name, "window": window, "center": center, "min_periods": 1});
        json!({"op": "series", "input": input, "dim": "time", "function": {"rolling": rolling}})
    }

    /// The result for these `rows`, which are the cells of each time step.
    pub(super) fn evaluate(self, rows: &[Vec<f64>]) -> Vec<Vec<f64>> {
        let after = if self.center { (self.window - 1) / 2 } else { 0 };
        let around = |step: usize| {
            let end = step + after + 1;
            let window = &rows[end.saturating_sub(self.window)..end.min(rows.len())];
            let cell = |cell| {
                let values = || window.iter().map(|row: &Vec<f64>| row[cell]);
                if values().all(f64::is_nan) { f64::NAN } else { reduce(self.name, values()) }
            };
            (0..rows[0].len()).map(cell).collect()
        };
        (0..rows.len()).map(around).collect()
    }
}
