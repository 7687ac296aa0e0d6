//! The values in one chunk file of a Zarr v3 array, whichever program has encoded them.
//!
//! zarrs decodes with C code and allocates what a chunk claims, so this is for clients, and never for nodes.

use std::sync::Arc;

use gridshift_grid::index::product;
use gridshift_storage::panics;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};
use zarrs::array::{
    Array, ArrayBytes, ArrayMetadataV3, ArraySubset, ArrayToBytesCodecTraits, CodecOptions,
    DataType, FillValue, update_array_bytes,
};

use super::{chunk_grid::check_rectilinear_size, codecs};
use crate::{Attributes, json, zarr::data_type};

/// Damaged metadata can give a chunk any size.
const MAX_CHUNK_ELEMENTS: u64 = 1 << 32;

/// Decodes the chunks of one array.
pub(crate) struct ChunkDecoder(Array<()>);

/// All elements of a chunk, in C order. Those beyond the array's edge are the fill value.
pub(crate) struct ChunkValues {
    pub elements: ArrayBytes<'static>,
    pub shape: Vec<u64>,
    /// The shape of the part that lies within the array.
    pub used: Vec<u64>,
}

impl ChunkDecoder {
    /// `None` unless `document` describes an array whose type and codecs are known.
    pub fn new(document: &[u8]) -> Option<Self> {
        let mut fields: Attributes = json::parse(document).ok()?;
        fields.remove("attributes");
        check_rectilinear_size(&fields).ok()?;
        codecs::normalize(&mut fields);
        data_type::as_stored(&mut fields);
        let metadata: ArrayMetadataV3 = serde_json::from_value(fields.into()).ok()?;
        Array::new_with_metadata(Arc::new(()), "/", metadata.into()).ok().map(Self)
    }

    /// The values of the chunk at `index`, which is `stored` so, or is absent. `None` if it is damaged.
    pub fn decode(&self, index: &[u32], stored: Option<&[u8]>) -> Option<ChunkValues> {
        let index: Vec<u64> = index.iter().copied().map(u64::from).collect();
        // zarrs panics on some damaged chunks.
        panics::catch(|| self.try_decode(&index, stored)).ok()?
    }

    fn try_decode(&self, index: &[u64], stored: Option<&[u8]>) -> Option<ChunkValues> {
        let (array, options) = (&self.0, CodecOptions::default());
        let (data_type, fill, edges) =
            (array.data_type(), array.fill_value(), array.chunk_shape(index).ok()?);
        let shape: Vec<u64> = edges.iter().map(|edge| edge.get()).collect();
        let count = Some(product(shape.iter().copied())).filter(|&n| n <= MAX_CHUNK_ELEMENTS)?;
        let used = array.chunk_subset_bounded(index).ok()?.shape().to_vec();
        let elements = match stored {
            Some(bytes) => {
                array.codecs().decode(bytes.into(), &edges, data_type, fill, &options).ok()?
            }
            None => ArrayBytes::new_fill_value(data_type, count, fill).ok()?,
        };
        let mut values = ChunkValues { elements: elements.into_owned(), shape, used };
        if values.used != values.shape {
            values.elements = values.padded_with(data_type, fill)?;
        }
        Some(values)
    }
}

impl ChunkValues {
    /// The elements, which have this `data_type`, with `padding` beyond the array's edge.
    pub fn padded_with(
        &self,
        data_type: &DataType,
        padding: &FillValue,
    ) -> Option<ArrayBytes<'static>> {
        let (shape, within) = (&self.shape, ArraySubset::new_with_shape(self.used.clone()));
        let empty = ArrayBytes::new_fill_value(data_type, shape.iter().product(), padding).ok()?;
        let part = self.elements.extract_array_subset(&within, shape, data_type).ok()?;
        Some(update_array_bytes(empty, shape, &within, &part, data_type.size()).ok()?.into_owned())
    }

    /// The XXH3 of the elements, as the codec `bytes` or `vlen-utf8` lays them out.
    pub fn digest(&self) -> Option<u128> {
        match &self.elements {
            ArrayBytes::Fixed(bytes) => Some(xxh3_128(bytes)),
            ArrayBytes::Variable(texts) => {
                let (mut hash, offsets) = (Xxh3Default::new(), texts.offsets());
                hash.update(&(offsets.len() as u32 - 1).to_le_bytes());
                for text in offsets.windows(2).map(|ends| &texts.bytes()[ends[0]..ends[1]]) {
                    hash.update(&(text.len() as u32).to_le_bytes());
                    hash.update(text);
                }
                Some(hash.digest128())
            }
            ArrayBytes::Optional(_) => None,
        }
    }
}
