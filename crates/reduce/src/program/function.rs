//! A user's function of whole tiles (journal 140).
//!
//! ```text
//!   argument 0 ═══ gather ═══► tile of it ─┐
//!   argument 1 ═══ gather ═══► tile of it ─┴─► the function, in a child process ─► outputs
//! ```
//!
//! This crate does no I/O, so its exchange ends with the gathered arguments. The owner calls the
//! function on them.

use std::sync::Arc;

use gridshift_grid::{Dtype, Encoding, IndexMap, Shared, Tile, index::product};
use serde::{Deserialize, Serialize};

use super::local::unreduced;
use crate::{
    BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet, Chunk, Computation, Error,
    Exchange, ExchangeOptions, OutputArray, Received, TileCosts, TileCounts, WrittenBlock,
    block::bitpack::BitPacking, exchange::container::ContainerFormat, values::decode::ValueDecoder,
};

/// The most elements that a function is called with at once, if it can take part of a tile. Its
/// temporary arrays then stay small, and a call still costs far more than Python's overhead.
const DEFAULT_BLOCK_ELEMENTS: u64 = 1 << 20;

/// A pickled Python function or a method of xarray, and the limits of the process that runs it. Only that
/// process reads either.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FunctionCode {
    /// What messages call the function.
    pub name: String,
    /// The user's name for the state of the function's code and of all that it reads. Without one, no
    /// other job may keep its results (journal 1100).
    #[serde(default)]
    pub version: Option<String>,
    /// The client's hash of the arguments that the user passes to a function with a version. Unlike
    /// the pickle, it is the same in every Python process.
    pub fingerprint: String,
    /// The pickle, compressed with zlib and written in Base64.
    #[serde(default)]
    pub pickle: Shared<String>,
    /// The installed modules that unpickling imports, and that a node may import once for many children.
    #[serde(default)]
    pub imports: Vec<String>,
    /// A call of one of xarray's methods, as JSON. If there is one, the pickle, its imports and the
    /// client's Python are not used (journal 4421).
    #[serde(default)]
    pub method: Shared<String>,
    /// The path of the client's Python.
    #[serde(default)]
    pub python: String,
    /// The private memory that the process may have, before [`Self::bytes_per_element`] is added.
    pub memory_bytes: u64,
    /// The further memory for each element that the function is called with.
    pub bytes_per_element: u64,
    /// The most elements of all arguments together in one call, if a tile can be cut. Tiles
    /// grow towards this, so a job resumes only with the same.
    #[serde(default)]
    pub block_elements: Option<u64>,
    /// How long the function may take for one tile.
    pub timeout_s: u32,
}

impl FunctionCode {
    /// Whether this calls a method of xarray, and so runs no code of its user's.
    pub fn is_method(&self) -> bool {
        !self.method.is_empty()
    }

    /// Only what decides the function's results. So a job can resume with more memory or time.
    #[must_use]
    pub fn identity(&self) -> Self {
        let (name, version) = (self.name.clone(), self.version.clone());
        Self { name, version, fingerprint: self.fingerprint.clone(), ..Self::default() }
    }
}

/// A function that a stage calls on each of its tiles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TileFunction {
    /// The function.
    pub code: FunctionCode,
    /// The axes of the stage.
    pub axes: Vec<FunctionAxis>,
    /// The arguments.
    pub arguments: Vec<FunctionArgument>,
    /// If the arguments lie one after another along the first axis, the dimensions that this axis
    /// stands for, with their lengths. Each argument has its own among them, in C order.
    pub packed: Vec<(String, u64)>,
    /// The type of each array that the function returns, or `None` for booleans, and its layers.
    pub outputs: Vec<(Option<Dtype>, u64)>,
    /// Whether the function's results may depend on how its input is cut into blocks. It then gets
    /// exactly the chunks that the plan asks for.
    pub needs_exact_blocks: bool,
}

/// One argument of a [`TileFunction`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FunctionArgument {
    /// The type that xarray would give the argument. `None` for booleans.
    pub dtype: Option<Dtype>,
    /// The argument's own dimensions. The function gets it with length 1 along the others.
    pub dims: Vec<String>,
}

/// One axis of a [`TileFunction`]'s arguments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FunctionAxis {
    /// The dimension's name.
    pub dim: String,
    /// The index of the first element, from which the function's positions are counted.
    pub origin: u64,
    /// If only a part with gaps is computed, the position by which the function knows each element.
    pub positions: Option<IndexMap>,
    /// Whether this is a core dimension, which the function needs whole.
    pub is_core: bool,
}

impl FunctionAxis {
    /// The position by which the function knows the element at `index`.
    pub fn position(&self, index: u64) -> u64 {
        let counted = index - self.origin;
        self.positions.as_ref().map_or(counted, |positions| positions.get(counted))
    }
}

impl TileFunction {
    /// How many arrays the stage shuffles: each argument, or one that holds them all.
    pub fn shuffled_arrays(&self) -> usize {
        if self.packed.is_empty() { self.arguments.len() } else { 1 }
    }

    /// The arrays that the function returns.
    pub fn arrays(&self) -> impl Iterator<Item = OutputArray> {
        self.outputs.iter().map(|&(numpy_type, layers)| {
            let dtype = numpy_type.unwrap_or(Dtype::I8);
            let all_bits = u64::MAX >> (64 - 8 * dtype.bytes());
            let fill = match numpy_type {
                None | Some(Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64) => all_bits,
                Some(float) if float.is_float() => Encoding::plain(float).fill,
                Some(_) => all_bits / 2 + 1,
            };
            OutputArray { suffix: "", dtype, layers, fill, numpy_type }
        })
    }

    /// The most elements of each shuffled array that the function is called with at once, in `tile`.
    pub fn block_elements(&self, tile: &Tile) -> u64 {
        if self.needs_exact_blocks {
            return tile.region.elements();
        }
        let axes = self.axes.iter().zip(tile.region.shape());
        let cell = product(axes.filter(|(axis, _)| axis.is_core).map(|(_, len)| len));
        let wanted = self.code.block_elements.unwrap_or(DEFAULT_BLOCK_ELEMENTS);
        (wanted / self.shuffled_arrays() as u64).min(tile.region.elements()).max(cell)
    }

    /// The private memory that the function's process may have for `tile`.
    pub fn memory_bytes(&self, tile: &Tile) -> u64 {
        let FunctionCode { memory_bytes, bytes_per_element, .. } = self.code;
        let arguments = self.shuffled_arrays() as u64;
        memory_bytes + product([self.block_elements(tile), arguments, bytes_per_element])
    }

    /// The exchange whose receivers write each argument, in C order and without padding.
    pub(super) fn exchange(&self, encoding: &Encoding) -> Arc<dyn Exchange> {
        let codec = BitPacking(ValueDecoder::new(encoding, false));
        Arc::new(GatherArguments {
            gather: Computation::new(encoding, &[]).exchange(ExchangeOptions::default()),
            format: ContainerFormat { parts: self.shuffled_arrays(), codec },
            element_bytes: encoding.dtype.bytes(),
        })
    }
}

/// Gathers each argument by itself. The counts are those of the first.
#[derive(Debug)]
struct GatherArguments {
    gather: Arc<dyn Exchange>,
    format: ContainerFormat,
    element_bytes: usize,
}

struct ArgumentsTile<G> {
    exchange: G,
    tile: Tile,
}

impl Exchange for GatherArguments {
    fn name(&self) -> String {
        self.gather.name()
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        let (costs, arguments) = (self.gather.costs(tile), self.format.parts);
        let all = costs.values.iter().cycle().take(arguments).copied().reduce(|a, b| a + b);
        let values = all.map(|all| all.plus(self.format.table_bytes() as u64));
        TileCosts { values, is_single_pass: arguments == 1, ..costs }
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.format
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        Box::new(ArgumentsTile { exchange: self, tile: unreduced(tile) })
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        Box::new(ArgumentsTile { exchange: self, tile: unreduced(tile) })
    }
}

impl BlockSender for ArgumentsTile<Arc<GatherArguments>> {
    fn write(&mut self, round: &BlockInputs, scratch: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        let GatherArguments { gather, format, element_bytes } = &*self.exchange;
        format.write_each(out, |argument, out| {
            let chunks = round.chunks.iter().map(|&Chunk { region, bytes }| {
                let len = region.elements() as usize * element_bytes;
                Chunk { region, bytes: &bytes[argument * len..][..len] }
            });
            let own = BlockInputs { chunks: &chunks.collect::<Vec<_>>(), ..*round };
            gather.clone().sender(&self.tile).write(&own, scratch, out)
        })
    }
}

impl BlockReceiver for ArgumentsTile<&GatherArguments> {
    fn finish(
        &self,
        Received { mut blocks, work_bytes, .. }: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let GatherArguments { gather, format, .. } = self.exchange;
        let (receiver, mut first) = (gather.receiver(&self.tile), None);
        for (argument, out) in out.iter_mut().enumerate() {
            let counts = blocks.with_parts(
                |block| Ok(Some(format.parse(block)?[argument])),
                |blocks| {
                    let parts = Received { blocks, feedback: None, work_bytes };
                    receiver.finish(parts, expected, &mut [out])
                },
            )?;
            first.get_or_insert(counts);
        }
        Ok(first.expect("a function has arguments"))
    }
}
