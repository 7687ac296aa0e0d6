//! Contractions for a [`Formula`](super::Formula): the products of all pairs of rows of a grid, summed
//! along its columns. The factors are whole numbers, so every sum is exact.

use serde_json::{Value, json};

use super::precision::reduce;

/// The products of the rounded rows of each time step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pairs {
    /// Whether this is a `dot`. Otherwise it is the `sum` of a map, which skips missing values.
    pub(super) is_dot: bool,
    pub(super) columns: usize,
}

impl Pairs {
    /// The operator that sums the pairs of `input`. Those before it are added to `operators`.
    pub(super) fn operator(self, operators: &mut Vec<Value>, input: usize) -> Value {
        let expr = json!([{"input": 0}, {"call": ["float64", [0]]}, {"call": ["floor", [1]]}]);
        let (rows, others) = (operators.len(), operators.len() + 1);
        operators.extend([
            json!({"op": "map", "inputs": [input], "expr": expr}),
            json!({"op": "relabel", "inputs": [rows], "change": {"rename": {"lat": "other"}}}),
        ]);
        if self.is_dot {
            return json!({"op": "dot", "inputs": [rows, others], "over": ["lon"]});
        }
        let expr = json!([{"input": 0}, {"input": 1}, {"call": ["multiply", [0, 1]]}]);
        operators.push(json!({"op": "map", "inputs": [rows, others], "expr": expr}));
        json!({"op": "aggregate", "inputs": [others + 1], "over": ["lon"], "functions": [{"name": "sum"}]})
    }

    /// The sum of each pair, given the `cells` of one time step.
    pub(super) fn evaluate(self, cells: &[f64]) -> Vec<f64> {
        let sum = |row: &[f64], other: &[f64]| {
            let products = row.iter().zip(other).map(|(a, b)| a.floor() * b.floor());
            if self.is_dot { products.sum() } else { reduce("sum", products) }
        };
        let rows = || cells.chunks(self.columns);
        rows().flat_map(|row| rows().map(move |other| sum(row, other))).collect()
    }
}
