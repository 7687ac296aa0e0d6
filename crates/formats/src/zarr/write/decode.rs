//! Decompressing the chunks of a result that this engine has written.

use std::io;

use gridshift_grid::Dtype;
use gridshift_plan::{Codec, Shuffling};
use serde_json::Value;

use crate::codec::{self, CodecStep, DecodeContext, Decompressors, shuffle::unshuffle};

/// The inverse of [`codec::compress`], for chunks of one size.
pub(super) struct ChunkDecompressor {
    /// `None` if chunks are stored as they are.
    step: Option<CodecStep>,
    block: Vec<u8>,
    /// If the codec has a shuffle of its own: the size of an element, and room for a shuffled chunk.
    shuffled: Option<(usize, Vec<u8>)>,
    decompressors: Decompressors,
}

fn step_of(codec: Codec) -> Option<CodecStep> {
    let name = match codec {
        Codec::None => return None,
        Codec::Zstd(_) => "zstd",
        Codec::Gzip(_) => "gzip",
        Codec::Blosc(..) => "blosc",
        Codec::Zlib(..) => "zlib",
    };
    Some(codec::find(name, &Value::Null).expect("every codec that is written can be read"))
}

impl ChunkDecompressor {
    pub fn new(codec: Codec, dtype: Dtype, chunk_bytes: usize) -> Self {
        let step = step_of(codec);
        let block_bytes = match &step {
            Some(CodecStep::Decoder(decoder)) => decoder.block_bytes(chunk_bytes as u64),
            _ => 0,
        };
        let is_shuffled = matches!(codec, Codec::Zlib(_, Shuffling::Bytes));
        let shuffled = is_shuffled.then(|| (dtype.bytes(), vec![0; chunk_bytes]));
        Self {
            step,
            shuffled,
            block: vec![0; block_bytes as usize],
            decompressors: Decompressors::default(),
        }
    }

    /// The most that one allocates, for chunks of `chunk_bytes`.
    pub fn heap_bytes(codec: Codec, chunk_bytes: u64) -> u64 {
        match step_of(codec) {
            Some(CodecStep::Decoder(decoder)) => {
                let shuffled_bytes = if matches!(codec, Codec::Zlib(..)) { chunk_bytes } else { 0 };
                shuffled_bytes + decoder.heap_bytes(chunk_bytes) + decoder.block_bytes(chunk_bytes)
            }
            _ => 0,
        }
    }

    /// Fails unless `stored` decompresses to exactly the length of `chunk`.
    pub fn decompress(&mut self, stored: &[u8], chunk: &mut [u8]) -> io::Result<()> {
        let len = if let Some(CodecStep::Decoder(decoder)) = &self.step {
            let Self { block, decompressors, shuffled, .. } = self;
            let context =
                DecodeContext { shape: &[], wanted: 0..chunk.len(), block, decompressors };
            if let Some((element_bytes, planes)) = shuffled {
                let len = decoder.decode(stored, planes, context)?;
                unshuffle(*element_bytes, planes, chunk);
                len
            } else {
                decoder.decode(stored, chunk, context)?
            }
        } else {
            if stored.len() == chunk.len() {
                chunk.copy_from_slice(stored);
            }
            stored.len()
        };
        if len == chunk.len() { Ok(()) } else { Err(io::Error::other("it is not a whole chunk")) }
    }
}
