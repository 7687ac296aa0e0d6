//! The arrays that a stage writes, and their chunk grids.

use gridshift_grid::{AxisChunks, Region};
use serde::{Deserialize, Serialize};

use crate::{bound::write::ResultArray, options::Codec};

/// One array that a stage writes. It has one file for each shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Output {
    /// What users see the output as. `None` for an intermediate output, which only later stages read.
    pub result: Option<ResultArray>,
    /// The name and the length of each axis that the output's layers form, such as that of several
    /// quantiles. These axes come first, and each is one chunk.
    pub layer_axes: Vec<(String, u64)>,
    /// The stage's axes that the output has.
    pub axes: Vec<usize>,
    /// The output's part in each Zarr group. It has several only if the groups layout splits time.
    pub parts: Vec<OutputPart>,
    /// The index of the output's first cell along each of the stage's axes, as later stages count them.
    pub origin: Vec<u64>,
    /// The output's cells in each tile, along each of the stage's axes.
    pub tiles: Vec<AxisChunks>,
    /// How the output's chunks are compressed.
    pub codec: Codec,
}

/// The part of an output that lies in one Zarr group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputPart {
    /// A period such as `2019`, which is the group's name, if the groups layout splits time.
    /// Otherwise it is empty.
    pub period: String,
    /// The stage's elements that go into this part.
    pub region: Region,
    /// The part's length on each of the stage's axes, 1 where that is collapsed.
    pub shape: Vec<u64>,
    /// The part's chunks on each of the stage's axes.
    pub chunks: Vec<AxisChunks>,
    /// The shape of a shard, in chunks. All 1 if the output is not sharded.
    pub chunks_per_shard: Vec<u64>,
    /// Whether tiles are coalesced: a shard is then one tile, which is split into chunks as it is
    /// written. Otherwise each chunk is a tile.
    pub is_coalesced: bool,
}
