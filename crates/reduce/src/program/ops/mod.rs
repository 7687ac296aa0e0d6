//! Operations on a tile at its owner. To add one, write a file here that implements [`Operation`],
//! and give [`TileOp`] a variant for it.

mod aggregate;
mod bootstrap;
mod filter;
mod gaps;
mod map;
mod moments;
mod rolling;
mod rolling_across;
mod rolling_rows;
mod series;
mod window_state;

use std::{fmt::Debug, ops::Range, panic::RefUnwindSafe};

use gridshift_grid::Tile;
use serde::{Deserialize, Serialize};

pub use self::series::SeriesFunction;
use super::{Aggregation, TileArray};
use crate::{Error, Expr, Window};

/// An operation on earlier arrays of a tile, which its `inputs` name by their numbers. They all have
/// the same grouping.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TileOp {
    /// A further aggregate, such as a yearly quantile of daily maxima.
    Aggregate {
        /// An array of one layer for each argument of the reductions.
        inputs: Vec<usize>,
        /// The reductions. The region of their grouping is the cells of the inputs.
        aggregation: Aggregation,
    },
    /// An expression of each cell. It makes one array.
    Map {
        /// The expression's inputs. One with a single layer is broadcast to the others' layers.
        inputs: Vec<usize>,
        /// What to compute.
        expr: Expr,
    },
    /// A function of each series along one axis. It makes one array.
    Series {
        /// One array of gathered elements.
        inputs: Vec<usize>,
        /// The axis, along which the tile has the function's [reach](SeriesFunction::reach) as its halo.
        axis: usize,
        /// What to compute.
        function: SeriesFunction,
        /// The further axes of a rolling window, each with the neighbours that it takes in as a halo.
        across: Vec<(usize, Window)>,
    },
}

impl TileOp {
    /// The numbers of the arrays that it reads.
    pub fn inputs_mut(&mut self) -> &mut [usize] {
        let (Self::Aggregate { inputs, .. }
        | Self::Map { inputs, .. }
        | Self::Series { inputs, .. }) = self;
        inputs
    }

    /// The operation for a tile that has these `earlier` arrays.
    pub(super) fn bind(&self, earlier: &[TileArray]) -> Box<dyn Operation> {
        match self {
            Self::Aggregate { inputs, aggregation } => {
                Box::new(aggregate::Aggregate::new(inputs, aggregation, earlier))
            }
            Self::Map { inputs, expr } => Box::new(map::Map::new(inputs, expr, earlier)),
            &Self::Series {
                ref inputs,
                axis,
                function: SeriesFunction::Rolling(rolling),
                ref across,
            } if !across.is_empty() => {
                let (input, across) = (inputs[0], across.clone());
                let encoding = earlier[input].0.encoding();
                Box::new(rolling_across::RollingAcross { rolling, axis, across, input, encoding })
            }
            Self::Series { inputs, axis, function, across: _ } => {
                Box::new(series::Series::new(function.clone(), *axis, inputs[0], earlier))
            }
        }
    }
}

/// A [`TileOp`] that knows the types of its inputs.
///
/// # Notes for implementers
///
/// - An array's chunk has its layers one after the other. Each is in C order, in the `chunk_shape`
///   of the array's grouping. The tile's cells lie at its origin, and the rest is padding.
/// - Only the gathered elements include the tile's halo. They have the tile's own `chunk_shape`.
/// - Write every byte of `out`, and the array's fill value in the padding.
/// - The result must be a function of the inputs alone, to the bit. Write NaN as the fill value.
pub(super) trait Operation: Debug + Send + Sync + RefUnwindSafe {
    /// The arrays that the operation makes.
    fn arrays(&self) -> Vec<TileArray>;

    /// From the least that [`run`](Self::run) must allocate for `tile` to the most that it can use.
    /// Neither may fall as a tile grows.
    fn work_bytes(&self, tile: &Tile) -> Range<u64>;

    /// Writes a chunk of each of its arrays, from the chunks of all `earlier` arrays.
    fn run(
        &self,
        tile: &Tile,
        earlier: &[&[u8]],
        work_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error>;
}
