//! Where a Zarr chunk grid cuts each axis.

use gridshift_grid::Cuts;
use zarrs::{array::ChunkGrid, metadata_ext::chunk_grid::regular::RegularChunkGridConfiguration};

/// The chunks of `grid` that begin within `shape`.
pub(super) fn grid_cuts(grid: &ChunkGrid, shape: &[u64]) -> Result<Vec<Cuts>, String> {
    let metadata = grid.metadata();
    if metadata.name() == "regular" {
        let regular: RegularChunkGridConfiguration =
            metadata.to_typed_configuration().map_err(|it| it.to_string())?;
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
        Cuts::from_lengths(on_axis.map(|chunk| chunk.shape()[axis]))
    };
    Ok((0..grid.dimensionality().min(shape.len())).map(axis_cuts).collect())
}

pub(super) fn regular_cuts(shape: &[u64], chunk: &[std::num::NonZeroU64]) -> Vec<Cuts> {
    shape.iter().zip(chunk).map(|(&len, step)| Cuts::regular(len, step.get())).collect()
}
