//! What is done to a tile's chunk before it is compressed, if the request asks for more than the
//! stage gives: another type or packing, or in Zarr format 2 another order of the dimensions.

use std::borrow::Cow;

use gridshift_grid::{Tile, index::length};
use ndarray::ArrayViewD;
use serde::{Deserialize, Serialize};

use crate::cf::packing::Packing;

/// The steps for the chunks of one array. By default there are none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Conversion {
    pub packing: Option<Packing>,
    pub transposition: Option<Transposition>,
}

/// A new order of a chunk's axes, which are those of its layers and then those of its stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Transposition {
    pub layer_shape: Vec<u64>,
    pub order: Vec<usize>,
}

impl Conversion {
    pub fn steps(&self) -> u64 {
        u64::from(self.packing.is_some()) + u64::from(self.transposition.is_some())
    }

    /// The stored elements of the `chunk` of `tile`, or why a value cannot be stored.
    pub fn apply<'a>(&self, tile: &Tile, chunk: &'a [u8]) -> Result<Cow<'a, [u8]>, String> {
        let mut chunk = Cow::Borrowed(chunk);
        if let Some(packing) = &self.packing {
            chunk = packing.pack(&chunk, |at| is_padding(tile, at as u64))?.into();
        }
        if let Some(Transposition { layer_shape, order }) = &self.transposition {
            let lengths = layer_shape.iter().chain(&tile.chunk_shape);
            let shape: Vec<_> = lengths.map(|&len| len as usize).collect();
            chunk = Cow::Owned(match chunk.len() / shape.iter().product::<usize>() {
                1 => transposed::<1>(&chunk, &shape, order),
                2 => transposed::<2>(&chunk, &shape, order),
                4 => transposed::<4>(&chunk, &shape, order),
                _ => transposed::<8>(&chunk, &shape, order),
            });
        }
        Ok(chunk)
    }
}

/// Whether the element with this `index` in the chunk of `tile` lies beyond the array's edge.
fn is_padding(tile: &Tile, mut index: u64) -> bool {
    let axes = tile.chunk_shape.iter().zip(&tile.groups).zip(&tile.region.0);
    axes.rev().any(|((len, groups), indices)| {
        let cells = groups.as_ref().map_or(length(indices), |groups| groups.len() as u64);
        let along = index % len;
        index /= len;
        along >= cells
    })
}

fn transposed<const N: usize>(chunk: &[u8], shape: &[usize], order: &[usize]) -> Vec<u8> {
    let elements = ArrayViewD::from_shape(shape, chunk.as_chunks::<N>().0).expect("it is a chunk");
    let mut moved = Vec::with_capacity(elements.len());
    // `for_each` has a plain loop for the last axis, which `next` does not.
    elements.permuted_axes(order).iter().copied().for_each(|element| moved.push(element));
    moved.into_flattened()
}
