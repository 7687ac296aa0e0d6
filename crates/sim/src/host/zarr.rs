//! Inputs that are stored as Zarr in the simulated bucket, so that the real catalog, the real chunk
//! reader and the real check for a changed source all run under the simulation's faults.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use gridshift_storage::{Location, Result, StoreProvider};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use serde_json::{Value, json};

use crate::{
    MetadataChange, SourceFormat, Workload,
    host::{locations::SOURCE_PREFIX, source::InputData},
};

/// How many hours [`MetadataChange::Appended`] adds.
const APPENDED_HOURS: u64 = 24;

/// The folder that holds the source of the workload with this `index`.
pub(crate) fn folder(index: usize) -> String {
    format!("{SOURCE_PREFIX}{index}.zarr")
}

/// The index of the workload whose source is at `location`, if that is a [`folder`].
pub(crate) fn workload_at(location: &Location) -> Option<usize> {
    location.to_string().rsplit_once(SOURCE_PREFIX)?.1.strip_suffix(".zarr")?.parse().ok()
}

/// Half of all workloads are compressed, since that takes another path through the reader.
fn is_compressed(workload: &Workload) -> bool {
    workload.hours.is_multiple_of(2) && !workload.is_striped
}

/// The block size of a workload whose chunks are in Blosc, and so are read by a table and then by ranges.
/// Half of those that are read in stripes from the bucket are.
fn block_bytes(workload: &Workload) -> Option<usize> {
    let is_stored = matches!(workload.format, SourceFormat::Zarr(_));
    let elements = (workload.grid.0 * workload.grid.1) as usize;
    (workload.is_striped && is_stored && workload.hours % 2 == 1)
        .then(|| 4 * elements.div_ceil(120))
}

/// Blosc's format version, that of LZ4, the flags for LZ4 in unsplit blocks, and the size of an element.
const BLOSC_START: [u8; 4] = [2, 1, 0x30, 4];
const BLOSC_HEADER_BYTES: usize = 16;

/// `elements` as a Blosc chunk, whose blocks did not shrink and lie in reverse order.
fn in_blosc(elements: &[u8], block_bytes: usize) -> Vec<u8> {
    let number = |number: usize| (number as u32).to_le_bytes();
    let first = BLOSC_HEADER_BYTES + 4 * elements.len().div_ceil(block_bytes);
    let (mut starts, mut blocks) = (Vec::new(), Vec::new());
    for block in elements.chunks(block_bytes).rev() {
        starts.insert(0, number(first + blocks.len()));
        blocks.extend([&number(block.len()), block].concat());
    }
    let sizes = [elements.len(), block_bytes, first + blocks.len()].map(number);
    [&BLOSC_START, sizes.as_flattened(), starts.as_flattened(), &blocks].concat()
}

/// If `chunk` is in Blosc, an earlier version of it. That one's table gives wrong values in this one.
pub(crate) fn earlier_version(chunk: &[u8]) -> Option<Vec<u8>> {
    let mut earlier = chunk.starts_with(&BLOSC_START).then(|| chunk.to_vec())?;
    earlier[BLOSC_HEADER_BYTES..][..4 * 32].rotate_left(4);
    Some(earlier)
}

/// The metadata and coordinates of the workload's source, by key, after `change` if there is one.
pub(crate) fn metadata(
    workload: &Workload,
    change: Option<MetadataChange>,
) -> Vec<(String, Bytes)> {
    let ((rows, columns), max_hours) = (workload.grid, workload.hours + APPENDED_HOURS);
    let hours = if change == Some(MetadataChange::Appended) { max_hours } else { workload.hours };
    let mut t2m =
        array("float32", &["time", "lat", "lon"], &[hours, rows, columns], &[1, rows, columns]);
    if is_compressed(workload) {
        let zstd = json!({ "name": "zstd", "configuration": { "level": 1, "checksum": false } });
        t2m["codecs"] = json!([t2m["codecs"][0], zstd]);
    }
    if let Some(block_bytes) = block_bytes(workload) {
        let settings = json!({ "cname": "lz4", "clevel": 5, "shuffle": "noshuffle", "typesize": 4,
            "blocksize": block_bytes });
        t2m["codecs"] = json!([t2m["codecs"][0], { "name": "blosc", "configuration": settings }]);
    }
    if change == Some(MetadataChange::Rescaled) {
        t2m["attributes"] = json!({ "scale_factor": 2.0 });
    }
    let mut time = array("int64", &["time"], &[hours], &[max_hours]);
    time["attributes"] = json!({ "units": "hours since 2019-01-01" });
    let first_hour = u64::from(change == Some(MetadataChange::Relabelled));
    let time_chunk = (0..max_hours).map(|at| if at < hours { first_hour + at } else { 0 });

    let group = json!({ "zarr_format": 3, "node_type": "group" });
    let documents = [("zarr.json", group), ("t2m/zarr.json", t2m), ("time/zarr.json", time)];
    let documents = documents.map(|(key, document)| (key.to_owned(), document.to_string().into()));
    let labels = ("time/c/0".to_owned(), time_chunk.flat_map(u64::to_le_bytes).collect());
    documents.into_iter().chain([labels]).collect()
}

/// The data chunks of the source, one for each hour, by key.
pub(crate) fn chunks(data: &InputData) -> impl Iterator<Item = (String, Bytes)> {
    (0..data.workload.hours).map(|hour| {
        let mut chunk: Vec<u8> = data.hour(hour).flat_map(f32::to_le_bytes).collect();
        if is_compressed(&data.workload) {
            chunk = zstd::bulk::compress(&chunk, 1).expect("any bytes can be compressed");
        }
        if let Some(block_bytes) = block_bytes(&data.workload) {
            chunk = in_blosc(&chunk, block_bytes);
        }
        (format!("t2m/c/{hour}/0/0"), chunk.into())
    })
}

pub(crate) fn array(data_type: &str, dims: &[&str], shape: &[u64], chunk: &[u64]) -> Value {
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": shape,
        "data_type": data_type,
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": chunk } },
        "chunk_key_encoding": { "name": "default" },
        "fill_value": 0,
        "codecs": [{ "name": "bytes", "configuration": { "endian": "little" } }],
        "dimension_names": dims,
    })
}

/// Serves one workload's metadata at every location, so that it can be estimated outside a run.
pub(crate) struct MetadataOnly<'a>(pub &'a Workload);

#[async_trait]
impl StoreProvider for MetadataOnly<'_> {
    fn store(&self, _: &Location) -> Result<Arc<dyn ObjectStore>> {
        let store = InMemory::new();
        for (key, bytes) in metadata(self.0, None) {
            let key = key.into();
            store
                .put(&key, bytes.into())
                .now_or_never()
                .and_then(std::result::Result::ok)
                .expect("memory answers at once");
        }
        Ok(Arc::new(store))
    }

    fn min_stripe_bytes(&self, _: &Location) -> Option<u64> {
        self.0.min_stripe_bytes()
    }

    async fn resolve_links(&self, location: &Location) -> Result<Location> {
        Ok(location.clone())
    }
}
