//! The interface between the shuffle and what it computes.
//!
//! ```text
//!   reader                                                   owner
//!   chunks ─► BlockSender ═══════ blocks ═══════► BlockReceiver ─► result chunks
//!                  ▲                                │   ▲  │
//!                  └──────────── feedback ──────────┘   └──┘ compact
//! ```
//!
//! The shuffle never looks inside a block or a feedback message. All that it knows about an
//! [`Exchange`] is its [`TileCosts`] (journal 062).

mod bands;
mod composite;
mod computation;
pub(crate) mod container;
mod costs;
#[cfg(test)]
mod fuzz;
pub(crate) mod outputs;

use std::{fmt::Debug, panic::RefUnwindSafe, sync::Arc};

use bytes::Bytes;
use gridshift_grid::Tile;

pub use self::{
    bands::{BandAssembler, BandedFinish},
    computation::{Computation, ExchangeOptions},
    costs::{FeedbackCosts, LinearBytes, PartialCosts, TileCosts},
};
use crate::WindowTable;
use crate::{BlockSet, Blocks, Chunk, Error, layout::cells::Cells};

/// One batch writes at most this many blocks for a tile, and their numbers lie this close together.
pub const MAX_BLOCKS_PER_BATCH: u32 = 4096;

/// How the input chunks of a tile become blocks at the readers, and how its blocks become result
/// chunks at its owner. Query engines call the operator that does this an *exchange*.
///
/// [`Computation::exchange`] returns the built-in ones: gather (a rechunk), partial aggregation,
/// order statistics, and a composite of the last two.
///
/// # Notes for implementers
///
/// - **Results are deterministic.** They must not depend on how inputs were batched, on the order
///   of blocks, on compaction, on feedback, or on the memory given.
/// - **Costs are promises.** The shuffle reserves memory and disk from [`costs`](Self::costs)
///   before it calls anything else. They must not fall as a tile grows, since buffers are sized for
///   the largest tile. It is called for every tile, so keep it cheap.
/// - **Blocks are untrusted.** Return an [`Error`] for bytes that no sender wrote. Never panic.
/// - **Feedback is only a hint.** A sender may get old feedback or none. If feedback made senders
///   leave out something that the result needs, return [`Error::FeedbackFailed`]: the shuffle then
///   has the tile sent again without feedback.
/// - The shuffle gives a receiver each numbered block at most once, and checks the counts of
///   senders and receivers against each other and against the plan.
///
/// # Example
///
/// An exchange that counts the non-zero bytes of a tile of `u8`.
///
/// ```
/// use std::sync::Arc;
///
/// use gridshift_grid::{Region, Tile};
/// use gridshift_reduce::*;
///
/// #[derive(Debug)]
/// struct CountNonZero;
///
/// impl Exchange for CountNonZero {
///     fn name(&self) -> String {
///         "count non-zero".into()
///     }
///
///     fn costs(&self, _: &Tile) -> TileCosts {
///         TileCosts { values: Some(LinearBytes::fixed(16)), ..TileCosts::default() }
///     }
///
///     fn sender(self: Arc<Self>, _: &Tile) -> Box<dyn BlockSender> {
///         Box::new(CountNonZero)
///     }
///
///     fn receiver(&self, _: &Tile) -> Box<dyn BlockReceiver + '_> {
///         Box::new(CountNonZero)
///     }
/// }
///
/// impl BlockSender for CountNonZero {
///     fn write(&mut self, round: &BlockInputs, _: &mut [u8], out: &mut [u8]) -> WrittenBlock {
///         // For brevity, this assumes that every chunk lies wholly inside the tile.
///         let bytes = || round.chunks.iter().flat_map(|chunk| chunk.bytes);
///         let elements = bytes().count() as u64;
///         let non_zero = bytes().filter(|&&byte| byte != 0).count() as u64;
///         out[..16].copy_from_slice(bytemuck::bytes_of(&[elements, non_zero]));
///         WrittenBlock { len: 16, elements, valid: elements }
///     }
/// }
///
/// impl BlockReceiver for CountNonZero {
///     fn finish(&self, mut tile: Received, _: &BlockSet, out: &mut [&mut [u8]]) -> Result<TileCounts, Error> {
///         let (mut elements, mut non_zero) = (0_u64, 0_u64);
///         tile.blocks.for_each(&mut |block| {
///             let counts: [u64; 2] = bytemuck::try_pod_read_unaligned(block)
///                 .map_err(|_| Error::Malformed("it is not two counts"))?;
///             elements = elements.saturating_add(counts[0]);
///             non_zero = non_zero.saturating_add(counts[1]);
///             Ok(())
///         })?;
///         out[0].copy_from_slice(&non_zero.to_ne_bytes());
///         Ok(TileCounts { elements, valid: elements })
///     }
/// }
///
/// // What the shuffle does with it, for a tile that has one input chunk.
/// let region = Region(vec![0..4]);
/// let tile = Tile::new(region.clone(), vec![Some(vec![4])], vec![1]);
/// let exchange: Arc<dyn Exchange> = Arc::new(CountNonZero);
/// let chunks = [Chunk { region: &region, bytes: &[7, 0, 0, 9] }];
/// let (mut block, mut result) = ([0; 16], [0; 8]);
/// exchange.clone().sender(&tile).write(&BlockInputs::whole_batch(0, &chunks), &mut [], &mut block);
///
/// let received = Received { blocks: Blocks::Resident(&[&block]), feedback: None, work_bytes: 0 };
/// exchange.receiver(&tile).finish(received, &BlockSet::from_iter([0]), &mut [&mut result])?;
/// assert_eq!(u64::from_ne_bytes(result), 2);
/// # Ok::<(), Error>(())
/// ```
pub trait Exchange: Debug + Send + Sync + RefUnwindSafe {
    /// What a query plan calls this exchange.
    fn name(&self) -> String;

    /// The sizes of all that is sent, kept and allocated for `tile`.
    fn costs(&self, tile: &Tile) -> TileCosts;

    /// The shares of the tile's elements, ascending, at whose arrival its owner should make new
    /// feedback. Empty if feedback would not pay. `draws` is the number of the tile's input chunks
    /// along the reduced axes.
    fn feedback_schedule(&self, _tile: &Tile, _draws: u64) -> Vec<f64> {
        Vec::new()
    }

    /// How blocks are compressed on the network and while they wait at their owner.
    fn codec(&self) -> &dyn BlockCodec {
        &Uncompressed
    }

    /// A way to finish a tile piece by piece, if its result need not be in memory as a whole.
    fn bands(&self) -> Option<&dyn BandedFinish> {
        None
    }

    /// Writes the results of `tile` straight from the windows of its groups. `None`, with nothing
    /// written, if that is no faster than through a block, or needs more than `work_bytes`.
    fn reduce_windows(
        &self,
        _tile: &Tile,
        _table: &WindowTable,
        _work_bytes: u64,
        _out: &mut [&mut [u8]],
    ) -> Option<Result<TileCounts, Error>> {
        None
    }

    /// A sender for what one batch of input chunks has for `tile`.
    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender>;

    /// A receiver for the blocks of `tile`.
    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_>;
}

/// The reader's half of an [`Exchange`], for one batch and one tile.
///
/// [`Exchange`] has an example.
///
/// # Notes for implementers
///
/// A batch is read in one or more *rounds*, each of as many input chunks as fit in memory. The
/// exchange's [`TileCosts`] decide the calls:
///
/// | `values` | `partial` | Calls |
/// |---|---|---|
/// | `Some` | `None` | The batch has one round, which is given to `write`. |
/// | `None` | `Some` | Every round is given to `add`. Then `write` is called, without chunks. |
/// | `Some` | `Some` | Every round that overlaps the tile is given to `write`. |
/// | `None` | [may flush](PartialCosts::may_flush) | The same. |
///
/// A batch may be read again, and the owner may then keep some blocks of each reading. So what a
/// block stands for must depend only on the batch's chunks, and never on feedback.
pub trait BlockSender: Send {
    /// Adds a round's chunks to the sender's partial result, without writing a block.
    fn add(&mut self, _chunks: &[Chunk]) {}

    /// Writes one block. `scratch` and `out` are as long as the exchange's costs ask for, and hold
    /// arbitrary bytes, none of which may end up in the block.
    fn write(&mut self, round: &BlockInputs, scratch: &mut [u8], out: &mut [u8]) -> WrittenBlock;
}

/// The owner's half of an [`Exchange`], for one tile. It has no state: the shuffle keeps the
/// tile's blocks and its last [`Feedback`], and passes them in. [`Exchange`] has an example.
///
/// # Notes for implementers
///
/// - Only [`finish`](Self::finish) is required. Implement [`compact`](Self::compact) if the
///   exchange's costs have [`TileCosts::compacted_bytes`], and [`feedback`](Self::feedback) if its
///   [`feedback_schedule`](Exchange::feedback_schedule) is not empty.
/// - Blocks come in any order, and some may be the output of an earlier `compact`.
/// - Count the elements from the blocks themselves. The shuffle compares that count with the
///   readers' and the plan's, and commits nothing if they differ.
/// - The methods run on a compute thread, and may take long. They must do no I/O.
pub trait BlockReceiver {
    /// Writes one block that can replace all of `blocks`, and returns its length. `out` is as long
    /// as [`TileCosts::compacted_bytes`], and at most `work_bytes` may be allocated. `feedback` is
    /// the tile's last.
    fn compact(
        &self,
        _blocks: &[&[u8]],
        _feedback: Option<&Feedback>,
        _work_bytes: u64,
        _out: &mut [u8],
    ) -> Result<usize, Error> {
        Err(Error::CannotCompact)
    }

    /// Makes new feedback from the blocks so far, which are a random sample of the tile's inputs.
    /// `draws` is as in [`Exchange::feedback_schedule`]. The result is allocated on top of the
    /// `work_bytes`.
    ///
    /// It may also *prune* the blocks: write one into `out` that can replace them all from now on,
    /// given the new feedback, and return its length. `out` may have any length.
    fn feedback(
        &self,
        _sample: Received,
        _draws: u64,
        _out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        Err(Error::Malformed("this exchange has no feedback"))
    }

    /// Changes the state of `feedback`, which may be the default, so that it can also finish blocks
    /// which were written with `message`. An earlier owner of the tile has made that message. Every
    /// reader passes it on, so a repeat must be cheap. Required if there is
    /// [`feedback`](Self::feedback).
    fn inherit(&self, _feedback: &mut Feedback, _message: &[u8]) -> Result<(), Error> {
        Err(Error::FeedbackFailed)
    }

    /// Writes the tile's chunk of each output array, and counts the elements that went into them.
    /// `expected` has the numbers of all the blocks that senders wrote for the tile.
    fn finish(
        &self,
        tile: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error>;
}

/// Lossless compression of an exchange's blocks. Senders and receivers see only decompressed ones.
///
/// # Notes for implementers
///
/// - Implement all three methods or none. The provided ones compress nothing.
/// - Compressed and uncompressed blocks are mixed, so each must show which it is.
/// - Blocks are untrusted. Return an [`Error`] if `out` is too short, and never panic.
///
/// # Example
///
/// A codec that shortens blocks of zeros, for an exchange whose blocks never begin with `ZEROS...`.
///
/// ```
/// use gridshift_reduce::{BlockCodec, Error};
///
/// struct Zeros;
///
/// impl BlockCodec for Zeros {
///     fn compress(&self, block: &[u8], out: &mut [u8]) -> Option<usize> {
///         let pays = block.len() > 16 && block.iter().all(|&byte| byte == 0);
///         let out = out.get_mut(..16).filter(|_| pays)?;
///         out.copy_from_slice([*b"ZEROS...", (block.len() as u64).to_le_bytes()].as_flattened());
///         Some(16)
///     }
///
///     fn decompressed_len(&self, block: &[u8]) -> Option<usize> {
///         u64::from_le_bytes(block.strip_prefix(b"ZEROS...")?.try_into().ok()?).try_into().ok()
///     }
///
///     fn decompress(&self, block: &[u8], out: &mut [u8]) -> Result<usize, Error> {
///         let len = self.decompressed_len(block).ok_or(Error::Malformed("it is not compressed"))?;
///         out.get_mut(..len).ok_or(Error::Malformed("it is too long"))?.fill(0);
///         Ok(len)
///     }
/// }
///
/// let (mut compressed, mut block) = ([0; 16], [1; 64]);
/// assert_eq!(Zeros.compress(&[0; 64], &mut compressed), Some(16));
/// assert_eq!(Zeros.decompress(&compressed, &mut block)?, 64);
/// assert_eq!(block, [0; 64]);
/// # Ok::<(), Error>(())
/// ```
pub trait BlockCodec {
    /// Compresses `block` into `out`, and returns the new length, which is a multiple of 8 and less
    /// than the old. `None` if that saves too little, or if `out` is too short.
    fn compress(&self, _block: &[u8], _out: &mut [u8]) -> Option<usize> {
        None
    }

    /// The length that `block` claims to decompress to, or `None` if it is not compressed.
    fn decompressed_len(&self, _block: &[u8]) -> Option<usize> {
        None
    }

    /// Undoes [`compress`](Self::compress), and returns the
    /// [`decompressed_len`](Self::decompressed_len).
    fn decompress(&self, _block: &[u8], _out: &mut [u8]) -> Result<usize, Error> {
        Err(Error::Malformed("it is not compressed"))
    }
}

/// The codec of an exchange that has none.
struct Uncompressed;

impl BlockCodec for Uncompressed {}

/// What a sender makes one block from.
#[derive(Clone, Copy, Debug)]
pub struct BlockInputs<'a> {
    /// The block's number, which no other block of the tile has.
    pub number: u32,
    /// The round's input chunks that overlap the tile.
    pub chunks: &'a [Chunk<'a>],
    /// A [`Feedback::message`] from the tile's owner, if the reader has one.
    pub feedback: Option<&'a [u8]>,
    /// Whether this is the sender's last block, which must carry its partial result.
    pub is_last: bool,
}

impl<'a> BlockInputs<'a> {
    /// The inputs of a batch that has one round, without feedback.
    pub fn whole_batch(number: u32, chunks: &'a [Chunk<'a>]) -> Self {
        Self { number, chunks, feedback: None, is_last: true }
    }
}

/// The length of a block, and what went into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WrittenBlock {
    /// The block's length in bytes: a multiple of 8.
    pub len: usize,
    /// The input elements that the block stands for, whether it holds them or not.
    pub elements: u64,
    /// The elements that are neither NaN nor masked.
    pub valid: u64,
}

/// What an owner has received for a tile, and the memory that it has to work on it.
pub struct Received<'a, 'b> {
    /// The tile's blocks, decompressed.
    pub blocks: Blocks<'b>,
    /// The last feedback that was made for the tile.
    pub feedback: Option<&'a Feedback>,
    /// The most that the receiver may allocate.
    pub work_bytes: u64,
}

/// What an owner has learnt about a tile that lets readers send less.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Feedback {
    /// The bytes that stay at the owner.
    pub state: Vec<u8>,
    /// A hash of each message and state that `state` can finish the blocks of.
    pub versions: Vec<u64>,
    /// The bytes that are sent to the readers.
    pub message: Bytes,
    /// Whether the larger sample shows that earlier feedback will probably fail. This means nothing
    /// if that feedback came from a still larger sample.
    pub has_missed: bool,
}

/// What a receiver counted in a tile's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TileCounts {
    /// The elements that the blocks stand for, whether they were sent, aggregated or filtered out.
    pub elements: u64,
    /// The elements that are neither NaN nor masked.
    pub valid: u64,
}

/// A built-in exchange, or a reference to one, bound to a tile. It is their sender and receiver.
pub(crate) struct ForTile<E> {
    pub exchange: E,
    pub cells: Cells,
}

impl<E> ForTile<E> {
    pub fn boxed(exchange: E, tile: &Tile) -> Box<Self> {
        Box::new(Self { exchange, cells: Cells::new(tile) })
    }
}
