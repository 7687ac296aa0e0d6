//! An array whose files may lie elsewhere than at their keys, as those of an update do until it is installed.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_grid::{AxisChunks, Encoding, Labels, Region};
use gridshift_storage::{ObjectReader, with_retries};
use zarrs::array::{ArrayBytes, ArrayMetadata};

use super::{
    chunks::{ChunkLayout, numeric_type},
    metadata::{self, ArrayDescription, ZarrFormat},
    region::{LabelArray, Place, chunks_of, read_placed, subset, unreadable},
};
use crate::{
    Attributes, CoordinateValues, Result, SourceError,
    cf::{decode, labels},
};

/// The documents of an array, without a store.
pub(crate) struct PlacedArray {
    pub dims: Vec<String>,
    pub attributes: Attributes,
    /// How the stored values are masked and scaled. `None` if they are not numbers.
    pub encoding: Option<Encoding>,
    array: LabelArray,
    /// Gives the addresses in errors.
    documents: ObjectReader,
}

impl PlacedArray {
    /// The array whose `documents` lie in `folder`, if there is one.
    pub async fn open(documents: &ObjectReader, folder: &str) -> Result<Option<Self>> {
        for format in [ZarrFormat::V3, ZarrFormat::V2] {
            let Some(ArrayDescription { metadata, dims, mut attributes, object, .. }) =
                metadata::describe(documents, format, folder).await?
            else {
                continue;
            };
            let fill_masks = matches!(&metadata, ArrayMetadata::V2(v2) if !v2.fill_value.is_null());
            let array =
                LabelArray::new_with_metadata(Arc::new(()), &format!("/{folder}"), metadata)
                    .map_err(|error| SourceError::malformed(&object, error))?;
            let encoding = numeric_type(&array).map(|dtype| {
                let fill = decode::bits_of(array.fill_value().as_ne_bytes());
                decode::encoding(dtype, fill, fill_masks, &mut attributes)
            });
            let encoding =
                encoding.transpose().map_err(|problem| SourceError::malformed(&object, problem))?;
            return Ok(Some(Self {
                dims,
                attributes,
                encoding,
                array,
                documents: documents.clone(),
            }));
        }
        Ok(None)
    }

    pub fn shape(&self) -> &[u64] {
        self.array.shape()
    }

    /// Along each axis, the parts that are decoded together: chunks, or the inner chunks of shards.
    pub fn chunks(&self) -> Result<Vec<AxisChunks>> {
        let address = || self.documents.address(self.array.path().as_str());
        let layout = ChunkLayout::of(&self.array);
        Ok(layout.map_err(|problem| SourceError::malformed(&address(), problem))?.chunks)
    }

    /// The elements of the file with this `name` in the array's folder, such as `c/0/1` or `0.1`.
    pub fn region_of(&self, name: &str) -> Option<Region> {
        let numbers = name.split(['/', '.']).flat_map(str::parse);
        let index: Vec<_> = numbers.take(self.dims.len()).collect();
        Some(Region(self.array.chunk_subset_bounded(&index).ok()?.to_ranges()))
    }

    /// The key and the elements of each file that holds some of `region`.
    pub fn files_in(&self, region: &Region) -> Result<Vec<(String, Region)>> {
        let failed = |error| unreadable(&self.documents, &self.array, &error);
        let indices = subset(&chunks_of(&self.array, region).map_err(failed)?).indices();
        let files = indices.into_iter().map(|index| {
            let elements = self.array.chunk_subset_bounded(&index).map_err(failed)?;
            Ok((self.array.chunk_key(&index).as_str().to_owned(), Region(elements.to_ranges())))
        });
        files.collect()
    }

    /// The stored values in `region`. A file that has no place, or is not there, reads as the fill value.
    pub async fn read(
        &self,
        region: &Region,
        place_of: impl Fn(&str) -> Option<Place>,
    ) -> Result<ArrayBytes<'static>> {
        let keys = self.files_in(region)?.into_iter().map(|(key, _)| key);
        let places: BTreeMap<_, _> =
            keys.filter_map(|key| place_of(&key).map(|place| (key, place))).collect();
        with_retries(|| read_placed(&self.documents, &self.array, region, places.clone())).await
    }

    /// What all values stand for as labels, with the units in `attributes`.
    pub async fn labels(
        &self,
        attributes: &Attributes,
        place_of: impl Fn(&str) -> Option<Place>,
    ) -> Result<Option<Labels>> {
        if self.shape().contains(&0) {
            return Ok(None);
        }
        let bytes = self.read(&Region(self.array.subset_all().to_ranges()), place_of).await?;
        let (data_type, fill_value) =
            (self.array.data_type().clone(), self.array.fill_value().clone());
        let values = CoordinateValues { data_type, fill_value, bytes };
        Ok(labels::of_values(values, self.encoding.as_ref(), attributes).ok().flatten())
    }
}
