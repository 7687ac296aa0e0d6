//! From a chunk's stored bytes to its elements, in memory that is known beforehand.
//!
//! The metadata says how large a chunk is, so every layer is undone into a buffer of a fixed size.
//! What the stored bytes claim about themselves never decides an allocation.

use std::ops::Range;

use ndarray::{ArrayViewD, ArrayViewMutD};
use zarrs::array::CodecChain;

use super::{
    Decompressors,
    layer::{Checksum, Layer, configuration, name, undo_filter, unknown},
};

/// Each compressor may expand its input, so the size bound of a longer chain could overflow.
const MAX_LAYERS: usize = 32;

/// The codecs of one array. Its errors say what is wrong, and leave it to the caller to say where.
pub(crate) struct CodecPipeline {
    /// From the elements outwards.
    layers: Vec<Layer>,
    /// The axis of the chunk that each stored axis is, unless they are in C order.
    stored_axes: Option<Vec<usize>>,
    swapped: bool,
    element_bytes: usize,
}

/// One chunk as it is stored, at the start of a buffer that decoding may overwrite.
pub(crate) struct StoredChunk<'a> {
    /// At least as long as [`CodecPipeline::buffered_bytes`].
    pub buffer: &'a mut [u8],
    pub len: usize,
    pub shape: &'a [u64],
    /// The decoded bytes that are needed. Others may be left as they were.
    pub wanted: Range<usize>,
}

impl CodecPipeline {
    pub(crate) fn new(
        chain: &CodecChain,
        element_bytes: usize,
        rank: usize,
    ) -> Result<Self, String> {
        let mut axes: Vec<usize> = (0..rank).collect();
        for codec in chain.array_to_array_codecs() {
            match name(codec.as_ref()).as_ref() {
                // Rounding changed the values as they were written, and leaves nothing to undo.
                "bitround" => {}
                "transpose" => {
                    let order = configuration(codec.as_ref())["order"].take();
                    let order: Vec<usize> = serde_json::from_value(order).unwrap_or_default();
                    if order.len() != rank {
                        return Err("its transpose codec has another number of dimensions".into());
                    }
                    axes = order.iter().map(|&axis| axes[axis]).collect();
                }
                other => return Err(unknown(other)),
            }
        }
        let bytes = chain.array_to_bytes_codec().as_ref();
        if name(bytes) != "bytes" {
            return Err(unknown(&name(bytes)));
        }
        if chain.bytes_to_bytes_codecs().len() > MAX_LAYERS {
            return Err(format!("it has more than {MAX_LAYERS} compressors and filters"));
        }
        let foreign = if cfg!(target_endian = "little") { "big" } else { "little" };
        Ok(Self {
            layers: chain
                .bytes_to_bytes_codecs()
                .iter()
                .map(Layer::new)
                .collect::<Result<_, _>>()?,
            stored_axes: (!axes.is_sorted()).then_some(axes),
            swapped: configuration(bytes)["endian"] == foreign,
            element_bytes,
        })
    }

    pub(crate) fn element_bytes(&self) -> usize {
        self.element_bytes
    }

    /// Whether stored bytes can be read to where the elements belong.
    pub(crate) fn is_in_place(&self) -> bool {
        self.layers.is_empty() && self.stored_axes.is_none()
    }

    /// The stored size of a chunk of `chunk_bytes`, if nothing but checksums is added to it.
    pub(crate) fn exact_stored_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        let exact =
            self.layers.iter().all(|layer| matches!(layer, Layer::Checksum(Checksum::Crc32c)));
        exact.then(|| stored_bound(&self.layers, chunk_bytes))
    }

    pub(crate) fn check_stored_len(&self, len: u64, chunk_bytes: u64) -> Result<(), String> {
        match self.exact_stored_bytes(chunk_bytes) {
            Some(exact) if len != exact => Err(format!("it has {len} bytes instead of {exact}")),
            _ if len > stored_bound(&self.layers, chunk_bytes) => {
                Err(format!("it has {len} bytes, too many for a chunk of {chunk_bytes}"))
            }
            _ => Ok(()),
        }
    }

    /// The most that the stored bytes of one chunk take, where they need a buffer.
    pub(crate) fn buffered_bytes(&self, chunk_bytes: u64) -> u64 {
        // A filter that narrows makes the stored bytes fewer than those on the way to them.
        let sizes = (0..=self.layers.len()).map(|n| stored_bound(&self.layers[..n], chunk_bytes));
        sizes.max().filter(|_| !self.is_in_place()).unwrap_or(0)
    }

    /// The length of the scratch space that [`Self::decode`] needs.
    pub(crate) fn scratch_bytes(&self, chunk_bytes: u64) -> u64 {
        let needs_second_buffer = (self.layers.iter().enumerate())
            .any(|(depth, layer)| matches!(layer, Layer::Transform(_)) && !self.is_final(depth));
        self.block_bytes(chunk_bytes)
            + if needs_second_buffer { self.buffered_bytes(chunk_bytes) } else { 0 }
    }

    /// The most that [`Self::decode`] allocates.
    pub(crate) fn heap_bytes(&self, chunk_bytes: u64) -> u64 {
        let buffered_bytes = self.buffered_bytes(chunk_bytes);
        self.layers.iter().map(|layer| layer.heap_bytes(buffered_bytes)).sum()
    }

    fn block_bytes(&self, chunk_bytes: u64) -> u64 {
        let buffered_bytes = self.buffered_bytes(chunk_bytes);
        self.layers.iter().map(|layer| layer.block_bytes(buffered_bytes)).max().unwrap_or(0)
    }

    /// Whether undoing the layer at `depth` gives the elements in the order in which they should lie.
    fn is_final(&self, depth: usize) -> bool {
        depth == 0 && self.stored_axes.is_none()
    }

    /// Fills `into`, which is as long as the chunk's elements.
    pub(crate) fn decode(
        &self,
        chunk: StoredChunk,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<(), String> {
        let StoredChunk { buffer: mut bytes, mut len, shape, wanted } = chunk;
        let (block, mut spare) = scratch.split_at_mut(self.block_bytes(into.len() as u64) as usize);
        let mut is_placed = false;
        for (depth, layer) in self.layers.iter().enumerate().rev() {
            let max_bytes = stored_bound(&self.layers[..depth], into.len() as u64);
            len = match layer {
                Layer::Checksum(checksum) => checksum.verify(&bytes[..len])?,
                Layer::Filter(filter) => undo_filter(&**filter, bytes, len, max_bytes)?,
                Layer::Transform(transform) if self.is_final(depth) => {
                    is_placed = true;
                    transform.undo(&bytes[..len], wanted.clone(), into, block, decompressors)?
                }
                Layer::Transform(transform) => {
                    std::mem::swap(&mut bytes, &mut spare);
                    let output = &mut bytes[..max_bytes as usize];
                    transform.undo(&spare[..len], 0..output.len(), output, block, decompressors)?
                }
            };
        }
        if len != into.len() {
            return Err(format!("it decodes to {len} bytes instead of {}", into.len()));
        }
        match (&self.stored_axes, self.element_bytes) {
            (None, _) if is_placed => {}
            (None, _) => into.copy_from_slice(&bytes[..len]),
            (Some(axes), 1) => transpose::<1>(&bytes[..len], axes, shape, into),
            (Some(axes), 2) => transpose::<2>(&bytes[..len], axes, shape, into),
            (Some(axes), 4) => transpose::<4>(&bytes[..len], axes, shape, into),
            (Some(axes), _) => transpose::<8>(&bytes[..len], axes, shape, into),
        }
        self.to_native_order(into);
        Ok(())
    }

    /// Decodes all of a small chunk, with working space from the heap.
    pub(crate) fn decode_all(
        &self,
        mut stored: Vec<u8>,
        shape: &[u64],
        into: &mut [u8],
    ) -> Result<(), String> {
        let (len, chunk_bytes) = (stored.len(), into.len() as u64);
        let buffer_len = len.max(self.buffered_bytes(chunk_bytes) as usize);
        stored.reserve_exact(buffer_len - len);
        stored.resize(buffer_len, 0);
        let chunk = StoredChunk { buffer: &mut stored, len, shape, wanted: 0..into.len() };
        let scratch = &mut vec![0; self.scratch_bytes(chunk_bytes) as usize];
        self.decode(chunk, into, scratch, &mut Decompressors::default())
    }

    pub(crate) fn to_native_order(&self, elements: &mut [u8]) {
        fn reverse_each<const N: usize>(bytes: &mut [u8]) {
            bytes.as_chunks_mut::<N>().0.iter_mut().for_each(|element| element.reverse());
        }
        match (self.swapped, self.element_bytes) {
            (true, 2) => reverse_each::<2>(elements),
            (true, 4) => reverse_each::<4>(elements),
            (true, 8) => reverse_each::<8>(elements),
            _ => {}
        }
    }
}

/// The most that `bytes` become under `layers`.
fn stored_bound(layers: &[Layer], bytes: u64) -> u64 {
    layers.iter().fold(bytes, |bytes, layer| layer.stored_bound(bytes))
}

fn transpose<const N: usize>(stored: &[u8], axes: &[usize], shape: &[u64], into: &mut [u8]) {
    const SIZED: &str = "both buffers hold one chunk";
    let shape: Vec<usize> = shape.iter().map(|&len| len as usize).collect();
    let chunk = ArrayViewMutD::from_shape(shape, into.as_chunks_mut::<N>().0).expect(SIZED);
    let mut as_stored = chunk.permuted_axes(axes);
    let stored = ArrayViewD::from_shape(as_stored.shape(), stored.as_chunks().0).expect(SIZED);
    as_stored.assign(&stored);
}
