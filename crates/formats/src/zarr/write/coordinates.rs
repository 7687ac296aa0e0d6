//! Encodes the coordinates of a result.
//!
//! Each is stored whole in one compressed chunk, under a key such as `c.0`, which sets it apart
//! from the chunks that a job commits.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use gridshift_grid::Encoding;
use serde_json::{Value, json};
use zarrs::{
    array::{
        ArrayBuilder, ArrayError, ArraySubset, ArrayToBytesCodecTraits, CodecOptions,
        codec::ZstdCodec,
    },
    storage::store::MemoryStore,
};

use crate::{Attributes, CoordinateValues, Error, zarr::data_type::restore_byte_strings};

/// The values of a coordinate, in memory.
#[derive(Clone)]
pub(crate) struct CoordinateArray {
    pub shape: Vec<u64>,
    pub values: CoordinateValues,
    /// How the values are masked and scaled. `None` if they are not numbers.
    pub encoding: Option<Encoding>,
    pub attributes: Attributes,
}

/// A coordinate that is ready to be put in a group.
#[derive(Clone)]
pub(crate) struct EncodedCoordinate {
    /// The coordinate's `zarr.json`.
    pub metadata: Value,
    /// The key of the coordinate's chunk in the coordinate's folder.
    pub key: String,
    pub chunk: Bytes,
}

impl CoordinateArray {
    /// Encodes all values, as an array with these `dims`.
    pub fn encode(&self, dims: &[String]) -> Result<EncodedCoordinate, ArrayError> {
        let all: Vec<_> = self.shape.iter().map(|&len| 0..len).collect();
        self.encode_part(dims, &all)
    }

    /// Encodes the values in these `ranges`, as an array with these `dims`.
    pub fn encode_part(
        &self,
        dims: &[String],
        ranges: &[Range<u64>],
    ) -> Result<EncodedCoordinate, ArrayError> {
        let CoordinateValues { data_type, fill_value, bytes } = &self.values;
        let part = ArraySubset::new_with_ranges(ranges);
        let bytes = bytes.extract_array_subset(&part, &self.shape, data_type)?;
        let array =
            ArrayBuilder::new(part.shape(), part.shape(), data_type.clone(), fill_value.clone())
                .bytes_to_bytes_codecs(vec![Arc::new(ZstdCodec::new(1, false))])
                .chunk_key_encoding_default_separator(zarrs::metadata::ChunkKeySeparator::Dot)
                .dimension_names(Some(dims.iter().map(String::as_str)))
                .attributes(self.attributes.clone())
                .build(Arc::new(MemoryStore::new()), "/")
                .map_err(|error| ArrayError::Other(error.to_string()))?;
        let origin = vec![0; ranges.len()];
        let (shape, options) = (array.chunk_shape(&origin)?, CodecOptions::default());
        let chunk = array.codecs().encode(bytes, &shape, data_type, fill_value, &options)?;
        let mut metadata = json!(array.metadata());
        restore_byte_strings(&mut metadata);
        let key = array.chunk_key(&origin).to_string();
        Ok(EncodedCoordinate { metadata, key, chunk: chunk.into_owned().into() })
    }
}

/// Makes the error for a coordinate `name` that could not be encoded.
pub(crate) fn failed(name: &str) -> impl Fn(ArrayError) -> Error {
    move |error| Error::Unencodable { array: name.into(), cause: std::io::Error::other(error) }
}
