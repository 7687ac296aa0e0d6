//! Where a Zarr chunk grid cuts each axis.

use gridshift_grid::AxisChunks;
use serde_json::Value;
use zarrs::{array::ChunkGrid, metadata_ext::chunk_grid::regular::RegularChunkGridConfiguration};

use crate::Attributes;

/// The most chunks that a rectilinear grid may have along all its axes: 119 years of hours.
const MAX_RECTILINEAR_CHUNKS: u64 = 1 << 20;

/// Refuses an array's `metadata` if it has a rectilinear grid of too many chunks, or one whose
/// lengths overflow when they are added up.
///
/// zarrs expands each run `[length, count]` in memory, and [`grid_cuts`] visits every chunk along
/// each axis. Every node that opens the array does both, outside its budget.
pub(crate) fn check_rectilinear_size(metadata: &Attributes) -> Result<(), String> {
    let [grid, shape] = ["chunk_grid", "shape"].map(|key| metadata.get(key).unwrap_or_default());
    let axes = grid["configuration"]["chunk_shapes"].as_array().into_iter().flatten();
    let number = |value: &Value| value.as_u64().unwrap_or(1).max(1);
    // Each run's chunk length and count.
    let runs = axes.enumerate().flat_map(|(axis, lengths)| match lengths {
        Value::Array(runs) => {
            runs.iter().map(|run| (number(run.get(0).unwrap_or(run)), number(&run[1]))).collect()
        }
        length => vec![(number(length), number(&shape[axis]).div_ceil(number(length)))],
    });
    let (mut chunks, mut elements) = (0_u64, 0_u64);
    for (length, count) in runs {
        chunks = chunks.saturating_add(count);
        elements = (length.checked_mul(count).and_then(|run| elements.checked_add(run)))
            .ok_or("its rectilinear grid is impossibly long")?;
    }
    if chunks > MAX_RECTILINEAR_CHUNKS {
        let limit = MAX_RECTILINEAR_CHUNKS;
        return Err(format!("its rectilinear grid has more than {limit} chunks along its axes"));
    }
    Ok(())
}

/// The chunks of `grid` that begin within `shape`.
pub(crate) fn grid_cuts(grid: &ChunkGrid, shape: &[u64]) -> Result<Vec<AxisChunks>, String> {
    let metadata = grid.metadata();
    if metadata.name() == "regular" {
        let regular: RegularChunkGridConfiguration =
            metadata.to_typed_configuration().map_err(|error| error.to_string())?;
        return Ok(regular_cuts(shape, &regular.chunk_shape));
    }
    if metadata.name() != "rectilinear" {
        return Err(format!("it has a {} chunk grid", metadata.name()));
    }
    let axis_cuts = |axis: usize| {
        let mut index = vec![0; grid.dimensionality()];
        let chunks = (0..grid.grid_shape()[axis]).map_while(|chunk| {
            index[axis] = chunk;
            grid.subset(&index).ok().flatten()
        });
        let on_axis = chunks.take_while(|chunk| chunk.start()[axis] < shape[axis]);
        AxisChunks::from_lengths(on_axis.map(|chunk| chunk.shape()[axis]))
    };
    Ok((0..grid.dimensionality().min(shape.len())).map(axis_cuts).collect())
}

pub(crate) fn regular_cuts(shape: &[u64], chunk: &[std::num::NonZeroU64]) -> Vec<AxisChunks> {
    shape.iter().zip(chunk).map(|(&len, step)| AxisChunks::regular(len, step.get())).collect()
}
