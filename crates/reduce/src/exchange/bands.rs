//! The optional part of an exchange that finishes a tile in bands, so that its result chunk is never
//! in memory as a whole (journal 056). `gather` has the one implementation.

use std::{ops::Range, sync::Arc};

use gridshift_grid::Tile;

use crate::{BatchSet, Error, TileCounts};

/// Finishes a tile of one output array in *bands*: consecutive ranges of its result chunk's bytes.
///
/// It suits an exchange whose blocks each touch a short range of the chunk. The bands together must
/// equal what [`BlockReceiver::finish`](crate::BlockReceiver::finish) would write.
pub trait BandedFinish {
    /// The smallest range of a tile's elements, in C order, that holds all of `block`. The block
    /// may be compressed. This is called for every block that arrives, so keep it cheap.
    fn element_range(&self, block: &[u8]) -> Result<Range<u64>, Error>;

    /// An assembler for `tile`, which must get each of the `expected` blocks.
    fn assembler(&self, tile: &Tile, expected: Arc<BatchSet>) -> Box<dyn BandAssembler>;
}

/// Copies one tile's blocks into the bands of its chunk, and checks that each element came once.
///
/// The shuffle goes through the bands in order. For each, it calls [`clear`](Self::clear), and then
/// [`place`](Self::place) with every block whose [`byte_range`](Self::byte_range) overlaps it.
/// The bands are the tile's chunk only if [`finish`](Self::finish) then succeeds.
pub trait BandAssembler: Send {
    /// The bytes of the chunk from the first to the last of `elements`, which is a range from
    /// [`BandedFinish::element_range`].
    fn byte_range(&self, elements: &Range<u64>) -> Range<u64>;

    /// Prepares a band, which must hold whole elements.
    fn clear(&self, band: &mut [u8]);

    /// Copies what `block` has for the `band` that begins at `start_byte` of the chunk. The block
    /// must not be compressed. It is counted with the band that its first element lies in.
    fn place(&mut self, block: &[u8], start_byte: u64, band: &mut [u8]) -> Result<(), Error>;

    /// Fails unless the blocks have held every element of the tile exactly once.
    fn finish(&self) -> Result<TileCounts, Error>;
}
