//! Encodes the coordinates of a result.
//!
//! Their compressed chunks have keys such as `c.0`, which sets them apart from the chunks that a job
//! commits. A chunk's shape does not depend on how far the result has grown, so that an update can replace
//! it while readers still have the earlier document (journals 2264, 2603).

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

/// The most steps in one chunk: 89 years of days.
const MAX_CHUNK_STEPS: u64 = 1 << 15;
/// A chunk has fewer steps if they would take more than this.
const MAX_CHUNK_BYTES: u64 = 1 << 20;
/// Without time, a coordinate may grow along its first axis if it has no more than the corners of a cell there.
const MAX_CORNERS: u64 = 4;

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
    /// Each chunk, with its key in the coordinate's folder.
    pub chunks: Vec<(String, Bytes)>,
}

impl CoordinateArray {
    /// The shape of the chunks of a part of this `shape`, which may have a `time_axis`.
    fn chunk_shape(&self, shape: &[u64], time_axis: Option<usize>) -> Vec<u64> {
        let (mut chunk, axis) = (shape.to_vec(), time_axis.unwrap_or(0));
        let Some(steps) = shape.get(axis).filter(|_| !shape.contains(&0)) else { return chunk };
        let element_bytes = self.values.data_type.fixed_size().unwrap_or(size_of::<usize>());
        let per_step = shape.iter().product::<u64>() / steps;
        if time_axis.is_some() || per_step <= MAX_CORNERS {
            let step_bytes = (per_step * element_bytes as u64).max(1);
            chunk[axis] = (MAX_CHUNK_BYTES / step_bytes).clamp(1, MAX_CHUNK_STEPS);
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
        let padded =
            part.shape().iter().zip(&chunk).map(|(len, edge)| len.next_multiple_of(*edge.max(&1)));
        let padded: Vec<_> = padded.collect();
        if padded != part.shape() {
            let empty = ArrayBytes::new_fill_value(data_type, padded.iter().product(), fill_value)
                .map_err(|error| ArrayError::Other(error.to_string()))?;
            let used = ArraySubset::new_with_shape(part.shape().to_vec());
            bytes = update_array_bytes(empty, &padded, &used, &bytes, data_type.size())?;
        }
        let array = ArrayBuilder::new(part.shape(), chunk, data_type.clone(), fill_value.clone())
            .bytes_to_bytes_codecs(vec![Arc::new(ZstdCodec::new(1, false))])
            .chunk_key_encoding_default_separator(zarrs::metadata::ChunkKeySeparator::Dot)
            .dimension_names(Some(dims.iter().map(String::as_str)))
            .attributes(self.attributes.clone())
            .build(Arc::new(MemoryStore::new()), "/")
            .map_err(|error| ArrayError::Other(error.to_string()))?;
        let (mut chunks, options) = (Vec::new(), CodecOptions::default());
        for index in ArraySubset::new_with_shape(array.chunk_grid_shape().to_vec()).indices() {
            let (shape, subset) = (array.chunk_shape(&index)?, array.chunk_subset(&index)?);
            let own = bytes.extract_array_subset(&subset, &padded, data_type)?;
            let chunk = array.codecs().encode(own, &shape, data_type, fill_value, &options)?;
            // The codec's buffer is far larger than its content.
            chunks.push((array.chunk_key(&index).to_string(), Bytes::copy_from_slice(&chunk)));
        }
        let mut metadata = json!(array.metadata());
        restore_byte_strings(&mut metadata);
        Ok(EncodedCoordinate { metadata, chunks })
    }
}

/// Makes the error for a coordinate `name` that could not be encoded.
pub(crate) fn failed(name: &str) -> impl Fn(ArrayError) -> Error {
    move |error| Error::Unencodable { array: name.into(), cause: std::io::Error::other(error) }
}
