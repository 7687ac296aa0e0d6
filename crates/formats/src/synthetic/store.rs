//! The synthetic data as a Zarr v3 group that xarray opens.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use serde_json::{Value, json};

use crate::{Error, Result, Synthetic, zarr::write::hierarchy::Hierarchy};

pub(crate) const DIMS: [&str; 3] = ["time", "lat", "lon"];

impl Synthetic {
    /// A store with all but the data, which describes one hour to a chunk.
    pub(crate) async fn metadata_store(&self) -> Result<Arc<dyn ObjectStore>> {
        let store = InMemory::new();
        for (key, bytes) in self.objects(&[1, self.grid.0, self.grid.1], None)? {
            let put = store.put(&key.as_str().into(), bytes.into()).await;
            put.map_err(|error| Error::store("write", &key, error))?;
        }
        Ok(Arc::new(store))
    }

    pub(crate) fn shape(&self) -> [u64; 3] {
        let hours = self.hours();
        [(hours.end - hours.start) as u64, self.grid.0, self.grid.1]
    }

    /// The metadata and the coordinates, with the root last.
    pub(crate) fn objects(
        &self,
        chunk: &[u64],
        compressor: Option<Value>,
    ) -> Result<Vec<(String, Bytes)>> {
        let mut t2m = array("float32", &DIMS, &self.shape(), chunk, compressor);
        t2m["attributes"] = json!({
            "long_name": "2 metre temperature",
            "standard_name": "air_temperature",
            "units": "K",
        });
        let (mut tree, mut objects) = (Hierarchy::default(), Vec::new());
        let about = [("title", json!("Synthetic hourly temperature")), ("seed", json!(self.seed))];
        tree.add_group("", about.into_iter().map(|(key, value)| (key.into(), value)).collect());
        tree.add_array("", "t2m", t2m)?;
        for (name, (data_type, values, attributes)) in DIMS.into_iter().zip(self.coordinates()) {
            let shape = [values.len() as u64];
            let mut metadata = array(data_type, &[name], &shape, &shape, None);
            metadata["attributes"] = attributes;
            tree.add_array("", name, metadata)?;
            objects.push((format!("{name}/c/0"), values.into_flattened().into()));
        }
        objects.extend(tree.into_objects());
        Ok(objects)
    }

    /// The type, values and attributes of each dimension's coordinate.
    fn coordinates(&self) -> [(&'static str, Vec<[u8; 8]>, Value); 3] {
        let (rows, columns) = self.grid;
        let lat = (0..rows).map(|row| 90.0 - 180.0 * row as f64 / (rows - 1).max(1) as f64);
        let lon = (0..columns).map(|column| 360.0 * column as f64 / columns as f64);
        let time = json!({
            "standard_name": "time",
            "units": "hours since 1970-01-01 00:00:00",
            "calendar": "proleptic_gregorian",
        });
        let degrees = |name, units| json!({ "standard_name": name, "units": units });
        [
            ("int64", self.hours().map(i64::to_le_bytes).collect(), time),
            ("float64", lat.map(f64::to_le_bytes).collect(), degrees("latitude", "degrees_north")),
            ("float64", lon.map(f64::to_le_bytes).collect(), degrees("longitude", "degrees_east")),
        ]
    }
}

pub(crate) fn chunk_key(index: &[u64]) -> String {
    format!("t2m/c/{}/{}/{}", index[0], index[1], index[2])
}

fn array(
    data_type: &str,
    dims: &[&str],
    shape: &[u64],
    chunk: &[u64],
    compressor: Option<Value>,
) -> Value {
    let bytes = json!({ "name": "bytes", "configuration": { "endian": "little" } });
    let codecs: Value = [bytes].into_iter().chain(compressor).collect();
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": shape,
        "data_type": data_type,
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": chunk } },
        "chunk_key_encoding": { "name": "default", "configuration": { "separator": "/" } },
        "fill_value": if data_type == "int64" { json!(0) } else { json!("NaN") },
        "codecs": codecs,
        "dimension_names": dims,
    })
}
