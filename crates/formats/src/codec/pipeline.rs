//! From a chunk's stored bytes to its elements, in memory that is known beforehand.
//!
//! The metadata says how large a chunk is, so every codec is undone into a buffer of a fixed size.
//! What the stored bytes claim about themselves never decides an allocation.

use std::ops::Range;

use ndarray::{ArrayViewD, ArrayViewMutD};

use super::{
    BytesDecoder, CodecStep, DecodeContext, Decompressors, PartCodecs, checksum::verify_trailing,
};

/// Each compressor may expand its input, so the size bound of a longer chain could overflow.
const MAX_STEPS: usize = 32;

/// The codecs of one array. Its errors say what is wrong, and leave it to the caller to say where.
pub(crate) struct CodecPipeline {
    /// The codecs, in the order in which they were applied to the elements.
    steps: Vec<CodecStep>,
    /// The axis of the chunk that each stored axis is, unless they are in C order.
    stored_axes: Option<Vec<usize>>,
    is_byte_swapped: bool,
    element_bytes: usize,
    parts: Option<PartCodecs>,
    is_in_place: bool,
}

/// One chunk as it is stored, at the start of a buffer that decoding may overwrite.
pub(crate) struct StoredChunk<'a> {
    /// Holds the stored bytes. It is at least as long as [`CodecPipeline::buffered_bytes`].
    pub buffer: &'a mut [u8],
    pub len: usize,
    pub shape: &'a [u64],
    /// The decoded bytes that are needed. Others may be left as they were.
    pub wanted: Range<usize>,
}

impl CodecPipeline {
    /// `steps` are in the order in which they were applied. `stored_axes` gives the chunk's axis for
    /// each stored axis. Fails if there are too many steps.
    pub(crate) fn new(
        steps: Vec<CodecStep>,
        stored_axes: Vec<usize>,
        element_bytes: usize,
        is_byte_swapped: bool,
    ) -> Result<Self, String> {
        if steps.len() > MAX_STEPS {
            return Err(format!("it has more than {MAX_STEPS} compressors and filters"));
        }
        let stored_axes = (!stored_axes.is_sorted()).then_some(stored_axes);
        let parts = PartCodecs::of(&steps, element_bytes);
        let is_in_place = steps.is_empty() && stored_axes.is_none();
        Ok(Self { steps, stored_axes, is_byte_swapped, element_bytes, parts, is_in_place })
    }

    /// The same codecs, for a caller that has a buffer for the stored bytes even if they are plain.
    pub(crate) fn buffered(self) -> Self {
        Self { is_in_place: false, ..self }
    }

    /// How a part of a chunk is decoded, if that can be done.
    pub(crate) fn parts(&self) -> Option<&PartCodecs> {
        self.parts.as_ref()
    }

    /// The axis of the chunk that each stored axis is, unless they are in C order.
    pub(crate) fn stored_axes(&self) -> Option<&[usize]> {
        self.stored_axes.as_deref()
    }

    pub(crate) fn is_byte_swapped(&self) -> bool {
        self.is_byte_swapped
    }

    fn decoders(&self) -> impl Iterator<Item = &dyn BytesDecoder> {
        self.steps.iter().filter_map(|step| match step {
            CodecStep::Decoder(decoder) => Some(&**decoder),
            CodecStep::Checksum(_) => None,
        })
    }

    /// The most that a chunk of `chunk_bytes` takes in the store, or in any buffer on the way there.
    pub(crate) fn max_stored_bytes(&self, chunk_bytes: u64) -> u64 {
        if self.is_in_place() { chunk_bytes } else { self.buffered_bytes(chunk_bytes) }
    }

    pub(crate) fn element_bytes(&self) -> usize {
        self.element_bytes
    }

    /// Whether stored bytes can be read straight into the buffer for the elements.
    pub(crate) fn is_in_place(&self) -> bool {
        self.is_in_place
    }

    /// Whether a chunk's stored bytes may be followed by any others.
    pub(crate) fn ignores_trailing_bytes(&self) -> bool {
        matches!(self.steps.last(), Some(CodecStep::Decoder(last)) if last.ignores_trailing_bytes())
    }

    /// The stored size of a chunk of `chunk_bytes`, if nothing but checksums is added to it.
    pub(crate) fn exact_stored_bytes(&self, chunk_bytes: u64) -> Option<u64> {
        self.decoders().next().is_none().then(|| stored_bound(&self.steps, chunk_bytes))
    }

    /// Fails if a chunk of `chunk_bytes` cannot be stored in `len` bytes.
    pub(crate) fn check_stored_len(&self, len: u64, chunk_bytes: u64) -> Result<(), String> {
        match self.exact_stored_bytes(chunk_bytes) {
            Some(exact) if len != exact => Err(format!("it has {len} bytes instead of {exact}")),
            _ if len > stored_bound(&self.steps, chunk_bytes) => {
                Err(format!("it has {len} bytes, too many for a chunk of {chunk_bytes}"))
            }
            _ => Ok(()),
        }
    }

    /// The length of the buffer for one chunk's stored bytes. It is 0 if they are read in place.
    pub(crate) fn buffered_bytes(&self, chunk_bytes: u64) -> u64 {
        // After a filter that narrows, an intermediate form is larger than the stored bytes.
        let sizes = (0..=self.steps.len()).map(|n| stored_bound(&self.steps[..n], chunk_bytes));
        sizes.max().filter(|_| !self.is_in_place()).unwrap_or(0)
    }

    /// The length of the scratch space that [`Self::decode`] needs.
    pub(crate) fn scratch_bytes(&self, chunk_bytes: u64) -> u64 {
        let needs_second_buffer = (self.steps.iter().enumerate())
            .any(|(depth, step)| matches!(step, CodecStep::Decoder(_)) && !self.is_final(depth));
        self.block_bytes(chunk_bytes)
            + if needs_second_buffer { self.buffered_bytes(chunk_bytes) } else { 0 }
    }

    /// The most that [`Self::decode`] allocates.
    pub(crate) fn heap_bytes(&self, chunk_bytes: u64) -> u64 {
        let buffered_bytes = self.buffered_bytes(chunk_bytes);
        self.decoders().map(|decoder| decoder.heap_bytes(buffered_bytes)).sum()
    }

    fn block_bytes(&self, chunk_bytes: u64) -> u64 {
        let buffered_bytes = self.buffered_bytes(chunk_bytes);
        self.decoders().map(|decoder| decoder.block_bytes(buffered_bytes)).max().unwrap_or(0)
    }

    /// Whether undoing the step at `depth` gives the elements in their final order.
    fn is_final(&self, depth: usize) -> bool {
        depth == 0 && self.stored_axes.is_none()
    }

    /// Decodes `chunk` into `into`, which is as long as the chunk's elements.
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
        for (depth, step) in self.steps.iter().enumerate().rev() {
            let max_bytes = stored_bound(&self.steps[..depth], into.len() as u64);
            let decoded = match step {
                CodecStep::Checksum(sum) => verify_trailing(*sum, &bytes[..len]).map(<[u8]>::len),
                CodecStep::Decoder(decoder) if self.is_final(depth) => {
                    is_placed = true;
                    let context =
                        DecodeContext { shape, wanted: wanted.clone(), block, decompressors };
                    decoder.decode(&bytes[..len], into, context)
                }
                CodecStep::Decoder(decoder) => {
                    std::mem::swap(&mut bytes, &mut spare);
                    let output = &mut bytes[..max_bytes as usize];
                    let context =
                        DecodeContext { shape, wanted: 0..output.len(), block, decompressors };
                    decoder.decode(&spare[..len], output, context)
                }
            };
            len = decoded.map_err(|error| format!("it cannot be decoded ({error})"))?;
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

    /// Swaps the bytes of each element, if they were stored in the other byte order.
    pub(crate) fn to_native_order(&self, elements: &mut [u8]) {
        fn reverse_each<const N: usize>(bytes: &mut [u8]) {
            bytes.as_chunks_mut::<N>().0.iter_mut().for_each(|element| element.reverse());
        }
        match (self.is_byte_swapped, self.element_bytes) {
            (true, 2) => reverse_each::<2>(elements),
            (true, 4) => reverse_each::<4>(elements),
            (true, 8) => reverse_each::<8>(elements),
            _ => {}
        }
    }
}

/// The most that `bytes` take once all `steps` have encoded them.
fn stored_bound(steps: &[CodecStep], bytes: u64) -> u64 {
    steps.iter().fold(bytes, |bytes, step| step.max_stored_bytes(bytes))
}

fn transpose<const N: usize>(stored: &[u8], axes: &[usize], shape: &[u64], into: &mut [u8]) {
    const SIZED: &str = "both buffers hold one chunk";
    let shape: Vec<usize> = shape.iter().map(|&len| len as usize).collect();
    let chunk = ArrayViewMutD::from_shape(shape, into.as_chunks_mut::<N>().0).expect(SIZED);
    let mut as_stored = chunk.permuted_axes(axes);
    let stored = ArrayViewD::from_shape(as_stored.shape(), stored.as_chunks().0).expect(SIZED);
    as_stored.assign(&stored);
}
