//! Array codecs that we do not undo ourselves, such as `reshape` and `packbits`, undone by zarrs.
//!
//! This runs inside a node, so it is only for codecs whose output has the size that the metadata
//! gives (journal 073).

use std::{io, num::NonZeroU64};

use zarrs::{
    array::{ArrayToBytesCodecTraits, CodecChain, CodecOptions, CodecTraits, DataType, FillValue},
    plugin::ExtensionName,
};

use super::{configuration, name};
use crate::codec::{self, BytesDecoder, DecodeContext};

/// The codecs of an array, from its elements to their first bytes.
#[derive(Debug)]
pub(super) struct ZarrsFallback {
    chain: CodecChain,
    data_type: DataType,
    /// These codecs never use the fill value, but zarrs asks for one.
    zero: FillValue,
}

impl ZarrsFallback {
    /// Takes all of `chain` but its compressors. Fails if zarrs would not undo that safely and exactly.
    pub fn new(chain: &CodecChain, data_type: &DataType) -> Result<Self, String> {
        let (filters, serializer) = (chain.array_to_array_codecs(), chain.array_to_bytes_codec());
        let codecs = filters.iter().map(|filter| &**filter as &dyn CodecTraits);
        for codec in codecs.chain([&**serializer as &dyn CodecTraits]) {
            if !is_trusted(codec, data_type) {
                return Err(codec::unsupported(&name(codec)));
            }
        }
        Ok(Self {
            chain: CodecChain::new(filters.to_vec(), serializer.clone(), Vec::new()),
            data_type: data_type.clone(),
            zero: FillValue::new(vec![0; data_type.fixed_size().unwrap_or(1)]),
        })
    }
}

/// Whether zarrs undoes `codec` exactly, and allocates by the chunk's shape alone. A nested shard
/// and `vlen` do not: they allocate whatever the stored bytes claim.
fn is_trusted(codec: &dyn CodecTraits, data_type: &DataType) -> bool {
    match name(codec).trim_start_matches("zarrs.") {
        "bitround" | "bytes" | "reshape" | "squeeze" | "transpose" => true,
        "packbits" => {
            let settings = configuration(codec);
            let top_bit = 8 * data_type.fixed_size().unwrap_or(1) as u64 - 1;
            let last_bit = settings["last_bit"].as_u64().unwrap_or(top_bit);
            // zarrs extends a sign only to the end of its byte, so a negative number would turn positive.
            let is_signed = data_type.name_v3().is_some_and(|name| name.starts_with("int"));
            (settings["first_bit"].as_u64().unwrap_or(0)..=top_bit).contains(&last_bit)
                && (!is_signed || last_bit == top_bit)
        }
        _ => false,
    }
}

impl BytesDecoder for ZarrsFallback {
    /// `packbits` may add a byte.
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        decoded_bytes + 1
    }

    /// Each codec copies its input to a new output, and `transpose` makes a third copy.
    fn heap_bytes(&self, max_bytes: u64) -> u64 {
        3 * max_bytes + (16 << 10)
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], context: DecodeContext) -> io::Result<usize> {
        let shape: Vec<_> = context.shape.iter().filter_map(|&len| NonZeroU64::new(len)).collect();
        let options = CodecOptions::default().with_concurrent_target(1);
        let decoded =
            self.chain.decode(stored.into(), &shape, &self.data_type, &self.zero, &options);
        let elements = decoded.map_err(io::Error::other)?.into_fixed().map_err(io::Error::other)?;
        io::Read::read(&mut &*elements, into).map(|_| elements.len())
    }
}
