//! An expression of each cell, such as the difference of a maximum and a minimum.

use std::ops::Range;

use gridshift_grid::Tile;

use super::{Operation, TileArray};
use crate::{Error, Evaluator, Expr, OutputArray, Store, layout::cells::Cells, output::fill};

#[derive(Debug)]
pub(super) struct Map {
    /// The number and the type of each input.
    inputs: Vec<(usize, OutputArray)>,
    evaluator: Evaluator,
    result: OutputArray,
    grouping: usize,
}

impl Map {
    pub fn new(numbers: &[usize], expr: &Expr, earlier: &[TileArray]) -> Self {
        let inputs: Vec<_> = numbers.iter().map(|&number| (number, earlier[number].0)).collect();
        let encodings: Vec<_> = inputs.iter().map(|(_, array)| array.encoding()).collect();
        let evaluator = Evaluator::new(std::slice::from_ref(expr), &encodings)
            .expect("the planner has checked the types");
        let layers = inputs.iter().map(|(_, array)| array.layers).max().unwrap_or(1);
        let result = OutputArray { layers, ..OutputArray::holding(evaluator.result()) };
        Self { inputs, evaluator, result, grouping: earlier[numbers[0]].1 }
    }
}

impl Operation for Map {
    fn arrays(&self) -> Vec<TileArray> {
        vec![(self.result, self.grouping)]
    }

    fn work_bytes(&self, _: &Tile) -> Range<u64> {
        self.evaluator.register_bytes()..self.evaluator.register_bytes()
    }

    fn run(
        &self,
        tile: &Tile,
        earlier: &[&[u8]],
        _: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let Self { inputs, evaluator, result, grouping } = self;
        let (cells, width) = (Cells::new(tile.grouping(*grouping)), result.dtype.bytes());
        let (runs, mut registers, mut outcome) =
            (cells.walk_padded(), evaluator.registers(), Ok(()));
        fill(out[0], width, result.fill);
        for layer in 0..result.layers as usize {
            runs.for_each_run(0, 0, |_, start| {
                let start_in = |array: &OutputArray| {
                    (layer % array.layers as usize * cells.chunk_len + start) * array.dtype.bytes()
                };
                let inputs =
                    inputs.iter().map(|(number, array)| &earlier[*number][start_in(array)..]);
                let (inputs, out) = (inputs.collect::<Vec<_>>(), &mut out[0][start_in(result)..]);
                if outcome.is_ok() {
                    outcome = evaluator.run(
                        &mut registers,
                        runs.run.len,
                        &inputs,
                        &mut [out],
                        Store::Replace,
                    );
                }
            });
        }
        outcome
    }
}
