//! Encodes the coordinates of a result.
//!
//! Each is stored whole in one compressed chunk, under a key such as `c.0`, which sets it apart
//! from the chunks that a job commits. Along time that chunk has room to grow, so that an update can
//! replace it while readers still have the earlier document (journal 2264).

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use gridshift_grid::Encoding;
use serde_json::{Value, json};
use zarrs::{
    array::{
        ArrayBuilder, ArrayBytes, ArrayError, ArraySubset, ArrayToBytesCodecTraits, CodecOptions,
        codec::ZstdCodec, update_array_bytes,
    },
    storage::store::MemoryStore,
};

use crate::{Attributes, CoordinateValues, Error, zarr::data_type::restore_byte_strings};

/// The chunk of a short time coordinate has room for 89 years of days, and that of a longer one for a
/// multiple of 59 years of hours.
const PADDED_STEPS: [u64; 2] = [1 << 15, 1 << 19];
/// A coordinate that takes more than this for each time step gets no room.
const MAX_PADDED_STEP_BYTES: u64 = 32;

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
    /// The shape of the chunk that holds a part of this `shape`, with room along `time_axis`.
    fn chunk_shape(&self, shape: &[u64], time_axis: Option<usize>) -> Vec<u64> {
        let mut chunk = shape.to_vec();
        let Some(axis) = time_axis.filter(|&axis| shape[axis] > 0) else { return chunk };
        let element_bytes = self.values.data_type.fixed_size().unwrap_or(size_of::<usize>());
        let step_bytes = shape.iter().product::<u64>() / shape[axis] * element_bytes as u64;
        if step_bytes <= MAX_PADDED_STEP_BYTES {
            let [few, many] = PADDED_STEPS;
            chunk[axis] = if shape[axis] <= few { few } else { shape[axis].next_multiple_of(many) };
        }
        chunk
    }

    /// Encodes the values in these `ranges`, as an array with these `dims`, of which one may be a `time_axis`.
    pub fn encode(
        &self,
        dims: &[String],
        ranges: &[Range<u64>],
        time_axis: Option<usize>,
    ) -> Result<EncodedCoordinate, ArrayError> {
        let CoordinateValues { data_type, fill_value, bytes } = &self.values;
        let part = ArraySubset::new_with_ranges(ranges);
        let mut bytes = bytes.extract_array_subset(&part, &self.shape, data_type)?;
        let chunk = self.chunk_shape(part.shape(), time_axis);
        if chunk != part.shape() {
            let empty = ArrayBytes::new_fill_value(data_type, chunk.iter().product(), fill_value)
                .map_err(|error| ArrayError::Other(error.to_string()))?;
            let used = ArraySubset::new_with_shape(part.shape().to_vec());
            bytes = update_array_bytes(empty, &chunk, &used, &bytes, data_type.size())?;
        }
        let array = ArrayBuilder::new(part.shape(), chunk, data_type.clone(), fill_value.clone())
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
