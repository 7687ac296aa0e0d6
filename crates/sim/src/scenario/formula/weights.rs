//! Random sparse weights for a [`Formula`](super::Formula). They are multiples of a half, so
//! every sum is exact.

use std::iter;

use base64::{Engine, prelude::BASE64_STANDARD};
use gridshift_formats::{attachment_name, pack_literal};
use rand::{Rng, RngExt};
use serde_json::{Value, json};

use super::precision::reduce;
use crate::scenario::random::pick;

/// The elements in one chunk of an attached literal.
const ATTACHED_CHUNK: usize = 7;

/// A statistic of some regions of a grid.
#[derive(Clone, Debug, PartialEq)]
pub struct Regions {
    /// `sum` or `max`.
    name: &'static str,
    grid: (u64, u64),
    /// The cells of each region, with their weights.
    rows: Vec<Vec<(u32, f64)>>,
    /// Whether the weights are stored with the job.
    is_attached: bool,
}

impl Regions {
    pub(super) fn draw(rng: &mut impl Rng, grid: (u64, u64)) -> Self {
        let (cells, mut rows) = ((grid.0 * grid.1) as u32, vec![Vec::new()]);
        for _ in 0..rng.random_range(1..12) {
            let entries = 0..rng.random_range(1..6);
            let entry = |_| (rng.random_range(0..cells), pick(rng, [0.5, 1.0, -2.0]));
            rows.push(entries.map(entry).collect());
        }
        Self { name: pick(rng, ["sum", "sum", "max"]), grid, rows, is_attached: rng.random() }
    }

    /// The operator that weights `input`. Its literals are added to `operators`.
    pub(super) fn operator(&self, operators: &mut Vec<Value>, input: usize) -> Value {
        let ends = self.rows.iter().scan(0, |end, row| {
            *end += row.len() as u32;
            Some(end.to_le_bytes())
        });
        let (entries, first) = (self.rows.concat(), operators.len());
        operators.extend([
            self.literal("uint32", ends),
            self.literal("uint32", entries.iter().map(|(cell, _)| cell.to_le_bytes())),
            self.literal("float64", entries.iter().map(|(_, weight)| weight.to_le_bytes())),
        ]);
        let (from, to) =
            ([("lat", self.grid.0), ("lon", self.grid.1)], [("region", self.rows.len())]);
        json!({
            "op": "sparse_weights", "inputs": iter::once(input).chain(first..first + 3).collect::<Vec<_>>(),
            "matrices": [{"from": from, "to": to}], "statistic": self.name, "min_valid_share": 0
        })
    }

    fn literal<const WIDTH: usize>(
        &self,
        dtype: &str,
        numbers: impl Iterator<Item = [u8; WIDTH]>,
    ) -> Value {
        let numbers: Vec<_> = numbers.collect();
        let step = if self.is_attached { ATTACHED_CHUNK } else { numbers.len() };
        let chunks = numbers.chunks(step).map(|chunk| pack_literal(chunk.as_flattened(), WIDTH));
        let (hashes, data): (Vec<_>, Vec<_>) =
            chunks.map(|bytes| (attachment_name(&bytes), BASE64_STANDARD.encode(bytes))).unzip();
        let values = if self.is_attached {
            json!({"attached": {"dtype": dtype, "chunks": [step], "hashes": hashes, "data": data}})
        } else {
            json!({"numbers": {"dtype": dtype, "data": data[0]}})
        };
        json!({"op": "literal", "dims": ["entry"], "shape": [numbers.len()], "values": values})
    }

    /// The statistic of each region, given the `cells` of one time step.
    pub(super) fn evaluate(&self, cells: &[f64]) -> Vec<f64> {
        let term = |&(cell, weight): &(u32, f64)| {
            cells[cell as usize] * if self.name == "sum" { weight } else { 1.0 }
        };
        self.rows.iter().map(|row| reduce(self.name, row.iter().map(term))).collect()
    }
}
