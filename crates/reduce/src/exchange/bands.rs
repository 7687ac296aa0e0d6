//! The optional part of an exchange that finishes a tile in bands, so that its result chunk is never
//! in memory as a whole (journal 056). `gather` has the one implementation.

use std::{ops::Range, sync::Arc};

use gridshift_grid::Tile;

use crate::{BlockSet, Error, TileCounts};

/// Finishes a tile of one output array in *bands*: consecutive ranges of its result chunk's bytes.
///
/// # Notes for implementers
///
/// It suits an exchange whose blocks each touch a short range of the chunk. The bands together must
/// equal what [`BlockReceiver::finish`](crate::BlockReceiver::finish) would write.
///
/// # Example
///
/// What the shuffle does with it, for a rechunk's tile of four bytes in two bands.
///
/// ```
/// use std::sync::Arc;
///
/// use gridshift_grid::{Dtype, Encoding, Region, Tile};
/// use gridshift_reduce::*;
///
/// let region = Region(vec![0..4]);
/// let tile = Tile::new(region.clone(), vec![None], vec![4]);
/// let encoding = Encoding::plain(Dtype::U8);
/// let exchange = Computation::new(&encoding, &[]).exchange(ExchangeOptions::default());
/// let chunks = [Chunk { region: &region, bytes: &[7, 0, 8, 9] }];
/// let (mut scratch, mut out) = ([0_u64; 512], [0_u64; 512]);
/// let (scratch, out) = (bytemuck::bytes_of_mut(&mut scratch), bytemuck::bytes_of_mut(&mut out));
/// let written = exchange.clone().sender(&tile).write(&BlockInputs::whole_batch(0, &chunks), scratch, out);
/// let block = &out[..written.len];
///
/// let bands = exchange.bands().expect("a rechunk can be finished in bands");
/// let mut assembler = bands.assembler(&tile, Arc::new(BlockSet::from_iter([0])));
/// assert_eq!(assembler.byte_range(&bands.element_range(block)?), 0..4);
/// for (start_byte, expected) in [(0, [7, 0]), (2, [8, 9])] {
///     let mut band = [0; 2];
///     assembler.clear(&mut band);
///     assembler.place(block, start_byte, &mut band)?;
///     assert_eq!(band, expected);
/// }
/// assert_eq!(assembler.finish()?.elements, 4);
/// # Ok::<(), Error>(())
/// ```
pub trait BandedFinish {
    /// The smallest range of a tile's elements, in C order, that holds all of `block`. The block
    /// may be compressed. This is called for every block that arrives, so keep it cheap.
    fn element_range(&self, block: &[u8]) -> Result<Range<u64>, Error>;

    /// An assembler for `tile`, which must get each of the `expected` blocks.
    fn assembler(&self, tile: &Tile, expected: Arc<BlockSet>) -> Box<dyn BandAssembler>;
}

/// Copies one tile's blocks into the bands of its chunk, and checks that each element came once.
/// [`BandedFinish`] has an example.
///
/// # Notes for implementers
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
