//! The steps of a formula in which a cell is made of its neighbours.

use std::collections::BTreeMap;

use rand::{Rng, RngExt};
use serde_json::{Value, json};

use super::precision::reduce;
use crate::scenario::random::pick;

const DIMS: [&str; 3] = ["time", "lat", "lon"];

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

    /// The maximum of each step and those before it, which are `steps` in all.
    pub(super) fn max_of_last(steps: u64) -> Self {
        Self { name: "max", window: steps as usize, center: false, tile: None }
    }

    /// The operator that rolls the operator `input`. Those that it needs are added to `operators`.
    pub(super) fn operator(self, operators: &mut Vec<Value>, input: usize) -> Value {
        let Self { name, window, center, tile } = self;
        let input = tiled(operators, input, tile);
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

/// The operator `input` in tiles of so many time `steps`, if those are given.
pub(super) fn tiled(operators: &mut Vec<Value>, input: usize, steps: Option<u64>) -> usize {
    let Some(steps) = steps else { return input };
    operators.push(json!({"op": "rechunk", "input": input, "chunks": {"time": steps}}));
    operators.len() - 1
}

/// A reduction of blocks of time steps, rows and columns. A block that is left over is padded.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Coarsening {
    /// `min`, `max`, `median`, `sum` or `quantile`.
    pub(super) name: &'static str,
    /// The length of a block along time, `lat` and `lon`.
    lengths: [usize; 3],
    /// Whether whole blocks count from the end of each axis.
    is_from_right: bool,
    /// Whether time is grouped by days, in place of blocks. The operand then has hours.
    pub(super) is_by_day: bool,
    /// The length of `lon` in the operand.
    columns: usize,
}

impl Coarsening {
    pub(super) fn draw(rng: &mut impl Rng, has_hours: bool, columns: u64) -> Self {
        Self {
            name: pick(rng, ["max", "sum", "median", "quantile"]),
            lengths: [pick(rng, [7, 24, 100]), pick(rng, [1, 2, 5]), pick(rng, [1, 3, 4])],
            is_from_right: rng.random(),
            is_by_day: has_hours && rng.random_ratio(1, 3),
            columns: columns as usize,
        }
    }

    /// The operator that calls `functions` on the blocks of the operator `input`.
    pub(super) fn operator(self, input: usize, functions: &Value) -> Value {
        let side = if self.is_from_right { "right" } else { "left" };
        let along = DIMS.into_iter().zip(self.lengths).skip(self.is_by_day.into());
        let blocks: BTreeMap<_, _> = along
            .map(|(dim, length)| (dim, json!({"length": length, "boundary": "pad", "side": side})))
            .collect();
        let grouping = self.is_by_day.then(|| json!({"dim": "time", "period": "day"}));
        json!({"op": "aggregate", "inputs": [input], "over": DIMS, "blocks": blocks, "grouping": grouping, "functions": functions})
    }

    /// The first time step and the cells of each block of `rows`, which are the cells of each step.
    pub(super) fn evaluate(self, rows: &[Vec<f64>]) -> Vec<(usize, Vec<f64>)> {
        let block_of = |axis: usize, at: usize| {
            let len = [rows.len(), rows[0].len() / self.columns, self.columns][axis];
            match self.lengths[axis] {
                _ if axis == 0 && self.is_by_day => at / 24,
                length if self.is_from_right => (at + len.next_multiple_of(length) - len) / length,
                length => at / length,
            }
        };
        let mut steps = BTreeMap::new();
        for (step, row) in rows.iter().enumerate() {
            let empty = (step, BTreeMap::<_, Vec<f64>>::new());
            let (_, cells) = steps.entry(block_of(0, step)).or_insert(empty);
            for (cell, &value) in row.iter().enumerate() {
                let block = (block_of(1, cell / self.columns), block_of(2, cell % self.columns));
                cells.entry(block).or_default().push(value);
            }
        }
        let row = |cells: BTreeMap<_, Vec<f64>>| {
            cells.into_values().map(|values| reduce(self.name, values.into_iter())).collect()
        };
        steps.into_values().map(|(first, cells)| (first, row(cells))).collect()
    }
}
