//! The zarrs plugin for the codecs that only `codec::find` knows. zarrs needs it to parse an array's
//! metadata, and to read coordinates.

use std::{any::Any, sync::Arc};

use serde_json::Value;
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

use crate::codec::{self, CodecStep};

/// The plugin's name, which appears only in normalized metadata.
pub(crate) const NAME: &str = "gridshift.numcodec";

/// The setting under which a Zarr v2 filter holds those of the standard Blosc codec.
pub(crate) const BLOSC: &str = "blosc";

impl_extension_aliases!(CodecPlugin, v3: "gridshift.numcodec", [], v2: "gridshift.numcodec", []);
inventory::submit! { CodecPluginV2::new::<CodecPlugin>() }
inventory::submit! { CodecPluginV3::new::<CodecPlugin>() }

/// A zarrs codec from bytes to bytes, which can only decode.
#[derive(Debug)]
pub(super) struct CodecPlugin {
    pub step: CodecStep,
    /// The `name` and `settings` that `step` was found by.
    description: Value,
}

impl CodecPlugin {
    fn from_configuration(settings: Option<&Configuration>) -> Result<Codec, PluginCreateError> {
        let description =
            settings.and_then(|settings| settings.get("codec")).cloned().unwrap_or_default();
        let name = description["name"].as_str().unwrap_or_default();
        let step = codec::find(name, &description["settings"]).map_err(PluginCreateError::Other)?;
        Ok(Codec::BytesToBytes(Arc::new(Self { step, description })))
    }
}

impl CodecTraitsV2 for CodecPlugin {
    fn create(metadata: &MetadataV2) -> Result<Codec, PluginCreateError> {
        if let Some(Value::Object(settings)) = metadata.configuration().get(BLOSC) {
            let blosc = MetadataV3::new_with_configuration("blosc", settings.clone());
            return Codec::from_metadata(&blosc);
        }
        Self::from_configuration(Some(metadata.configuration()))
    }
}

impl CodecTraitsV3 for CodecPlugin {
    fn create(metadata: &MetadataV3) -> Result<Codec, PluginCreateError> {
        Self::from_configuration(metadata.configuration())
    }
}

impl CodecTraits for CodecPlugin {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn configuration(&self, _: ZarrVersion, _: &CodecMetadataOptions) -> Option<Configuration> {
        Some(serde_json::Map::from_iter([("codec".into(), self.description.clone())]).into())
    }

    fn partial_decoder_capability(&self) -> PartialDecoderCapability {
        PartialDecoderCapability { partial_read: false, partial_decode: false }
    }

    fn partial_encoder_capability(&self) -> PartialEncoderCapability {
        PartialEncoderCapability { partial_encode: false }
    }
}

impl BytesToBytesCodecTraits for CodecPlugin {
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
        let max_bytes = decoded.size().map(|bytes| self.step.max_stored_bytes(bytes));
        max_bytes.map_or(BytesRepresentation::UnboundedSize, BytesRepresentation::BoundedSize)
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
        decoded: &BytesRepresentation,
        _: &CodecOptions,
    ) -> Result<ArrayBytesRaw<'a>, CodecError> {
        Ok(self.step.decode_to_vec(&bytes, decoded.size())?.into())
    }
}
