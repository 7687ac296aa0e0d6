//! What a streaming compressor reports after each call.

/// How far one call to a [`ChunkCompressor`](crate::ChunkCompressor) got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompressorProgress {
    /// Bytes taken from the start of the input.
    pub read_bytes: usize,
    /// Bytes put at the start of the output.
    pub written_bytes: usize,
    /// Whether the output is now complete.
    pub is_done: bool,
    /// Whether the compressor has read the whole chunk, and needs it once more from its start.
    pub restarts: bool,
}
