//! Reads back an array of a result that this engine has written.

use std::sync::Arc;

use gridshift_grid::{AxisChunks, Encoding};
use gridshift_plan::{AbsentChunks, PhysicalPlan};
use gridshift_storage::{ByteSpan, Location, ObjectReader, OsStores};

use super::{array::ZarrOutput, document::DOCUMENT_NAME, v2};
use crate::{
    ArrayDescriptor, Attributes, Result, Source, cf::decode::masked_value, zarr::ZarrArray,
};

/// The largest metadata document in which units are looked for.
const MAX_DOCUMENT_BYTES: u64 = 64 << 10;
/// The most characters of the units that are returned.
const MAX_UNITS_CHARS: usize = 40;

/// How to read one array of a result. It is made from the plan, and never from the metadata in DEST,
/// which its user may have rewritten.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct ResultReader {
    /// The array's name.
    pub name: String,
    /// The chunk grid along each of the array's axes.
    pub chunks: Vec<AxisChunks>,
    /// The stage's axis that each of the array's axes stands for. `None` for one that a reduction adds.
    pub source_axes: Vec<Option<usize>>,
    array: ZarrArray,
    /// The key of the array's metadata in DEST.
    document_key: String,
    encoding: Encoding,
}

impl ResultReader {
    /// A reader for the first array that the plan's `stage` writes, in one `part` of the result at
    /// `dest`.
    pub fn first_array(plan: &PhysicalPlan, stage: usize, part: usize, dest: &Location) -> Self {
        let array = ZarrOutput::all(plan, stage, part).swap_remove(0);
        let dtype = array.field.dtype;
        let reduced = Encoding { missing: vec![array.field.fill], ..Encoding::plain(dtype) };
        let added_axis = |len| AxisChunks::regular(len, len);
        let unpacked = if array.is_rechunk { array.stage.pipeline.encoding() } else { reduced };
        let mut metadata = array.metadata(Attributes::new());
        if array.is_v2 {
            v2::describe_chunks(&mut metadata);
        }
        let document = if array.is_v2 { v2::ATTRIBUTES } else { DOCUMENT_NAME };
        Self {
            name: array.name.clone(),
            chunks: array.each_axis(added_axis, |axis| array.part.chunks[axis].clone()),
            source_axes: array.each_axis(|_| None, Some),
            document_key: format!("{}/{document}", array.path()),
            array: ZarrArray::new(dest, array.path(), &metadata),
            encoding: array.packing().map_or(unpacked, |packing| packing.to),
        }
    }

    /// The stored size of one element.
    pub fn element_bytes(&self) -> usize {
        self.encoding.dtype.bytes()
    }

    /// The value of one stored `element`, or NaN if it is missing.
    pub fn value(&self, element: &[u8]) -> f64 {
        masked_value(&self.encoding, element)
    }

    /// The array's `units`, only for display: they alone are read from the metadata in DEST.
    pub async fn units(&self) -> Option<String> {
        let reader = ObjectReader::at(&self.array.location).ok()?;
        let body = reader.get(&self.document_key, ByteSpan::Whole).await.ok()??;
        let bytes = Some(body).filter(|body| body.len <= MAX_DOCUMENT_BYTES)?.read().await.ok()?;
        let document: serde_json::Value = serde_json::from_slice(&bytes).ok()?;
        let attributes = document.get("attributes").unwrap_or(&document);
        Some(format!("{:.MAX_UNITS_CHARS$}", attributes["units"].as_str()?))
    }

    /// Opens the array's chunks. Reading one that is not published yet is an error.
    pub fn open(&self) -> Result<Arc<dyn Source>> {
        self.array.open(&OsStores, AbsentChunks::Error)
    }
}
