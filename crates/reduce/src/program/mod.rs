//! What a task computes from the elements that its readers have (journal 097).
//!
//! ```text
//!               exchange                     at the tile's owner
//!   elements ─┬─ branch 0 ─► arrays 0, 1 ─┬─► tile operation ─► array 4 ─► outputs
//!             └─ branch 1 ─► arrays 2, 3 ─┘
//! ```
//!
//! The arrays of a tile are numbered in the order in which branches and operations make them. To the
//! shuffle a whole program is one [`Exchange`].

mod branches;
mod function;
mod join;
mod local;
mod ops;
mod tile_ops;
mod window;

use std::sync::Arc;

use gridshift_grid::Encoding;
use serde::{Deserialize, Serialize};

use self::{branches::Branches, tile_ops::WithTileOps, window::Windowed};
pub use self::{
    function::{FunctionArgument, FunctionAxis, FunctionCode, TileFunction},
    ops::{SeriesFunction, TileOp},
    window::{Window, WindowTable},
};
use crate::{
    Computation, Exchange, ExchangeOptions, MinCount, OutputArray, Reduction, output_arrays,
};

/// One of a tile's arrays, and the number of the [grouping](gridshift_grid::Tile::grouping) that
/// gives its shape.
pub type TileArray = (OutputArray, usize);

/// The exchange of a task, the operations on each tile after it, and the arrays that are written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Program {
    /// The aggregations of the elements, which all take the same number of arguments. With none,
    /// the elements are gathered, and each argument is an array.
    pub branches: Vec<Aggregation>,
    /// The operations on the tile at its owner, in order.
    pub tile_ops: Vec<TileOp>,
    /// A user's function, which takes the place of branches and tile operations, and makes all arrays.
    pub function: Option<TileFunction>,
    /// The numbers of the arrays that become files.
    pub outputs: Vec<usize>,
}

/// Some reductions over one grouping. It makes their [`output_arrays`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregation {
    /// The number of the tile's [grouping](gridshift_grid::Tile::grouping).
    pub grouping: usize,
    /// The reductions, which all take the same number of arguments. There is at least one.
    pub reductions: Vec<Reduction>,
    /// How many valid values a cell needs to have a result.
    pub min_count: MinCount,
    /// The neighbours that each element of a group stands for, along the tile's keyed axis.
    pub window: Option<Window>,
}

impl Aggregation {
    fn arrays(&self, encoding: &Encoding) -> Vec<TileArray> {
        let arrays = output_arrays(&self.reductions, encoding);
        arrays.into_iter().map(|array| (array, self.grouping)).collect()
    }

    fn exchange(&self, encoding: &Encoding, options: ExchangeOptions) -> Arc<dyn Exchange> {
        let computation = Computation::new(encoding, &self.reductions);
        let computation = Computation { min_count: self.min_count, ..computation };
        match self.window {
            Some(window) => Arc::new(Windowed::new(window, &computation)),
            None => computation.exchange(options),
        }
    }
}

impl Program {
    /// A program that writes these `reductions` and their count, or with none, a rechunk.
    pub fn new(reductions: Vec<Reduction>, min_count: MinCount) -> Self {
        let any_encoding = Encoding::plain(gridshift_grid::Dtype::F64);
        let outputs = (0..output_arrays(&reductions, &any_encoding).len()).collect();
        let branch = Some(Aggregation { grouping: 0, reductions, min_count, window: None });
        let branches = branch.into_iter().filter(|branch| !branch.reductions.is_empty()).collect();
        Self { branches, outputs, ..Self::default() }
    }

    /// How many variables each input chunk holds, one after the other: two for a covariance.
    pub fn arguments(&self) -> usize {
        let reductions = self.branches.iter().flat_map(|branch| &branch.reductions);
        let of_function = self.function.iter().map(TileFunction::shuffled_arrays);
        reductions.map(Reduction::inputs).chain(of_function).max().unwrap_or(1)
    }

    /// How much of some work is done, if so much has been `read`, and so much `finished` at the owners.
    /// Reading is most of the work, unless Python is called.
    pub fn share_done(&self, read: f64, finished: f64) -> f64 {
        let reading = if self.function.is_some() { 0.1 } else { 1.0 };
        reading * read + (1.0 - reading) * finished
    }

    /// All arrays of a tile, for elements of this `encoding`. Panics if the types of a map are wrong.
    pub fn arrays(&self, encoding: &Encoding) -> Vec<TileArray> {
        if let Some(function) = &self.function {
            return function.arrays().map(|array| (array, 0)).collect();
        }
        let mut arrays = self.exchanged_arrays(encoding);
        for op in &self.tile_ops {
            arrays.extend(op.bind(&arrays).arrays());
        }
        arrays
    }

    /// Whether the files show how many valid elements went into each cell: they hold the count of every
    /// branch, or the elements themselves.
    pub fn shows_valid_elements(&self, encoding: &Encoding) -> bool {
        let mut arrays = 0;
        let has_count = |branch: &Aggregation| {
            arrays += branch.arrays(encoding).len();
            self.outputs.contains(&(arrays - 1))
        };
        self.function.is_none()
            && (!self.branches.is_empty() || self.tile_ops.is_empty())
            && self.branches.iter().all(has_count)
    }

    /// The arrays that become files.
    pub fn outputs(&self, encoding: &Encoding) -> Vec<TileArray> {
        let arrays = self.arrays(encoding);
        self.outputs.iter().map(|&number| arrays[number]).collect()
    }

    /// The exchange that sends least within `options`, and whose receivers write the outputs, or
    /// the arguments of the program's function.
    pub fn exchange(&self, encoding: &Encoding, options: ExchangeOptions) -> Arc<dyn Exchange> {
        if let Some(function) = &self.function {
            return function.exchange(encoding);
        }
        let exchange = match &self.branches[..] {
            [] => Computation::new(encoding, &[]).exchange(options),
            [only] if only.grouping == 0 => only.exchange(encoding, options),
            several => Arc::new(Branches::new(several, encoding, options)),
        };
        let arrays = self.exchanged_arrays(encoding);
        if self.tile_ops.is_empty() && self.outputs.iter().copied().eq(0..arrays.len()) {
            return exchange;
        }
        Arc::new(WithTileOps::new(exchange, arrays, self))
    }

    fn exchanged_arrays(&self, encoding: &Encoding) -> Vec<TileArray> {
        if self.branches.is_empty() {
            return vec![(OutputArray::holding(encoding), 0)];
        }
        self.branches.iter().flat_map(|branch| branch.arrays(encoding)).collect()
    }
}
