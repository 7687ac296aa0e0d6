//! The codecs that we add to zarrs. Coordinates are read through it, so they must be known there.

use std::{any::Any, io, sync::Arc};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use zarrs::{
    array::{
        ArrayBytesRaw, BytesRepresentation, BytesToBytesCodecTraits, CodecMetadataOptions,
        CodecOptions, CodecTraits,
        codec::api::{
            Codec, CodecError, CodecPluginV2, CodecPluginV3, CodecTraitsV2, CodecTraitsV3,
            PartialDecoderCapability, PartialEncoderCapability, RecommendedConcurrency,
        },
    },
    metadata::{Configuration, v2::MetadataV2, v3::MetadataV3},
    plugin::{PluginCreateError, ZarrVersion, impl_extension_aliases},
};

use crate::codec::{filter::Filter, fletcher32};

/// It is only ever seen in metadata that we have reworded.
pub(crate) const NAME: &str = "gridshift.numcodec";

/// The setting under which a Zarr v2 filter holds those of the standard Blosc codec.
pub(crate) const BLOSC: &str = "blosc";

/// An LZ4 block is at most so many times shorter than what it holds.
const LZ4_BEST_RATIO: usize = 255;

impl_extension_aliases!(Numcodec, v3: "gridshift.numcodec", [], v2: "gridshift.numcodec", []);
inventory::submit! { CodecPluginV2::new::<Numcodec>() }
inventory::submit! { CodecPluginV3::new::<Numcodec>() }

/// A codec from bytes to bytes, which can only decode.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Numcodec {
    Lz4,
    Fletcher32,
    Filter(Filter),
}

impl Numcodec {
    /// The codec that numcodecs calls `id`, if it is one of ours.
    pub(crate) fn parse(id: &str, settings: &Value) -> Option<Self> {
        match id {
            "lz4" => Some(Self::Lz4),
            "fletcher32" => Some(Self::Fletcher32),
            _ => Filter::parse(id, settings).map(Self::Filter),
        }
    }

    fn from_configuration(settings: Option<&Configuration>) -> Result<Codec, PluginCreateError> {
        let codec = settings.and_then(|it| it.get("codec")).unwrap_or(&Value::Null);
        let codec = Self::deserialize(codec).map_err(|it| PluginCreateError::Other(it.to_string()));
        Ok(Codec::BytesToBytes(Arc::new(codec?)))
    }
}

/// Decompresses a length and an LZ4 block, and says how much of `into` they fill.
pub(crate) fn unlz4(bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
    let (len, block) = lz4_parts(bytes)?;
    match lz4_flex::block::decompress_into(block, into) {
        Ok(filled) if filled == len => Ok(len),
        Ok(_) => Err(io::Error::other("it is not as long as its header says")),
        Err(error) => Err(io::Error::other(error)),
    }
}

fn lz4_parts(bytes: &[u8]) -> io::Result<(usize, &[u8])> {
    let (len, block) = bytes.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((u32::from_le_bytes(*len) as usize, block))
}

impl CodecTraitsV2 for Numcodec {
    fn create(metadata: &MetadataV2) -> Result<Codec, PluginCreateError> {
        if let Some(Value::Object(settings)) = metadata.configuration().get(BLOSC) {
            let blosc = MetadataV3::new_with_configuration("blosc", settings.clone());
            return Codec::from_metadata(&blosc);
        }
        Self::from_configuration(Some(metadata.configuration()))
    }
}

impl CodecTraitsV3 for Numcodec {
    fn create(metadata: &MetadataV3) -> Result<Codec, PluginCreateError> {
        Self::from_configuration(metadata.configuration())
    }
}

impl CodecTraits for Numcodec {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn configuration(&self, _: ZarrVersion, _: &CodecMetadataOptions) -> Option<Configuration> {
        Some(serde_json::Map::from_iter([("codec".into(), json!(self))]).into())
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: false, partial_decode: false }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        PartialEncoderCapability { partial_encode: false }
    }
}

impl BytesToBytesCodecTraits for Numcodec {
    fn into_dyn(self: Arc<Self>) -> Arc<dyn BytesToBytesCodecTraits> {
        self
    }

    fn recommended_concurrency(
        &self,
        _: &BytesRepresentation,
    ) -> Result<RecommendedConcurrency, CodecError> {
        Ok(RecommendedConcurrency::new_maximum(1))
    }

    fn encoded_representation(&self, decoded: &BytesRepresentation) -> BytesRepresentation {
        match (self, decoded.size()) {
            (Self::Filter(filter), Some(bytes)) => {
                BytesRepresentation::BoundedSize(filter.stored_bytes(bytes))
            }
            (Self::Fletcher32, Some(bytes)) => {
                BytesRepresentation::BoundedSize(bytes + fletcher32::CHECKSUM_BYTES as u64)
            }
            _ => BytesRepresentation::UnboundedSize,
        }
    }

    fn encode<'a>(
        &self,
        _: ArrayBytesRaw<'a>,
        _: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        Err(CodecError::Other("a source is never written".into()))
    }

    fn decode<'a>(
        &self,
        bytes: ArrayBytesRaw<'a>,
        _: &BytesRepresentation,
        _: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        let decoded = match self {
            Self::Filter(filter) => filter.undo(&bytes),
            Self::Fletcher32 => {
                let len = fletcher32::verify(&bytes).ok_or(CodecError::InvalidChecksum)?;
                let mut data = bytes.into_owned();
                data.truncate(len);
                data
            }
            Self::Lz4 => {
                let mut data = vec![0; lz4_parts(&bytes)?.0.min(LZ4_BEST_RATIO * bytes.len())];
                unlz4(&bytes, &mut data)?;
                data
            }
        };
        Ok(decoded.into())
    }
}
