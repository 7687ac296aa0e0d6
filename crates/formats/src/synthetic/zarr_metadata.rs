//! The synthetic data as a Zarr v3 group that xarray opens.

use bytes::Bytes;
use gridshift_plan::ResultStorage;
use serde_json::{Value, json};

use super::{DIMS, VARIABLE, catalog::attributes_of};
use crate::{Result, Synthetic, zarr::write::hierarchy::Hierarchy};

impl Synthetic {
    /// The metadata and the coordinates, with the root last.
    pub(crate) fn objects(
        &self,
        chunk: &[u64],
        compressor: Vec<Value>,
    ) -> Result<Vec<(String, Bytes)>> {
        let mut t2m = array("float32", &DIMS, &self.shape(), chunk, compressor);
        t2m["attributes"] = attributes_of(VARIABLE).into();
        let (mut hierarchy, mut objects) = (Hierarchy::default(), Vec::new());
        hierarchy.add_group("", self.attributes());
        hierarchy.add_array("", VARIABLE, t2m)?;
        for (dim, len) in DIMS.into_iter().zip(self.shape()) {
            let data_type = if dim == "time" { "int64" } else { "float64" };
            let mut metadata = array(data_type, &[dim], &[len], &[len], Vec::new());
            metadata["attributes"] = attributes_of(dim).into();
            hierarchy.add_array("", dim, metadata)?;
            let values = self.coordinate(dim, 0..len).bytes.into_fixed();
            let values = values.expect("numbers have a fixed size").into_owned();
            objects.push((format!("{dim}/c/0"), values.into()));
        }
        objects.extend(hierarchy.into_objects(&ResultStorage::default())?);
        Ok(objects)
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
    compressor: Vec<Value>,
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
