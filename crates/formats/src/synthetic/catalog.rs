//! The synthetic source's schema and coordinates, which follow from its URL.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use gridshift_grid::{AxisChunks, Dtype, Encoding, Region, Variable};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, StoreProvider};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{DIMS, Synthetic, VARIABLE};
use crate::{
    ArrayDescriptor, Attributes, Catalog, CatalogQuery, Coordinate, CoordinateValues, Result,
    Source, SourceArray, SourceSchema,
    cf::{decode, labels},
};

/// The [`Catalog`] of a `synth://` URL.
pub(crate) struct SyntheticCatalog {
    location: Location,
    spec: Synthetic,
    schema: SourceSchema,
}

impl SyntheticCatalog {
    pub fn new(location: &Location, spec: Synthetic, query: &CatalogQuery) -> Result<Self> {
        let mut schema = SourceSchema { attributes: spec.attributes(), ..SourceSchema::default() };
        let shape = spec.shape();
        let chunks = shape.into_iter().zip([1, shape[1], shape[2]]);
        let variable = Variable {
            dims: DIMS.map(String::from).into(),
            shape: shape.into(),
            chunks: chunks.map(|(len, step)| AxisChunks::regular(len, step)).collect(),
            encoding: encoding(Dtype::F32, f32::NAN.to_bits().into(), VARIABLE),
            parts: None,
            shard_shape: None,
        };
        schema.add_variable(VARIABLE, variable, attributes_of(VARIABLE));
        for (dim, len) in DIMS.into_iter().zip(shape) {
            let (dtype, fill) =
                if dim == "time" { (Dtype::I64, 0) } else { (Dtype::F64, f64::NAN.to_bits()) };
            let coordinate = Coordinate {
                dims: vec![dim.into()],
                shape: vec![len],
                attributes: attributes_of(dim),
                encoding: Some(encoding(dtype, fill, dim)),
            };
            if query.includes(VARIABLE) {
                let values = spec.coordinate(dim, 0..len);
                let labels = labels::decode(&coordinate, values, location, query)?;
                schema.dataset.labels.extend(labels.map(|labels| (dim.into(), labels)));
            }
            schema.add_coordinate(dim, coordinate, query)?;
        }
        Ok(Self { location: location.clone(), spec, schema })
    }
}

#[async_trait]
impl Catalog for SyntheticCatalog {
    fn schema(&self) -> &SourceSchema {
        &self.schema
    }

    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
        Ok(self.spec.coordinate(name, region.0[0].clone()))
    }

    fn array(&self, _name: &str) -> SourceArray {
        SourceArray::Synthetic(SyntheticArray(self.location.clone()))
    }

    /// Nothing is stored, and the URL says all about the chunks.
    fn storage_hash(&self, _name: &str) -> u128 {
        0
    }
}

/// The [`ArrayDescriptor`] of synthetic data: its URL. The data can never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyntheticArray(pub(crate) Location);

#[async_trait]
impl ArrayDescriptor for SyntheticArray {
    fn location(&self) -> &Location {
        &self.0
    }

    fn identity(&self) -> String {
        json!(["synthetic", self.0]).to_string()
    }

    fn open(&self, _: &dyn StoreProvider, _: AbsentChunks) -> Result<Arc<dyn Source>> {
        Ok(Arc::new(Synthetic::parse(&self.0)?))
    }

    async fn is_untouched(&self, _: &dyn StoreProvider) -> Result<bool> {
        Ok(true)
    }

    async fn check_unchanged(&self, _: &dyn StoreProvider) -> Result<()> {
        Ok(())
    }
}

impl Synthetic {
    /// The lengths along [`DIMS`].
    pub(super) fn shape(&self) -> [u64; 3] {
        let hours = self.hours();
        [(hours.end - hours.start) as u64, self.grid.0, self.grid.1]
    }

    /// The dataset's own attributes.
    pub(super) fn attributes(&self) -> Attributes {
        into_attributes(json!({ "title": "Synthetic hourly temperature", "seed": self.seed }))
    }

    /// The values at `indices` of the coordinate of `dim`, which is one of [`DIMS`].
    pub(super) fn coordinate(&self, dim: &str, indices: Range<u64>) -> CoordinateValues {
        let (rows, columns) = self.grid;
        if dim == "time" {
            let hours: Vec<_> = indices.map(|at| self.hours().start + at as i64).collect();
            return CoordinateValues::integers(&hours, 0);
        }
        let degrees = |at: u64| match dim {
            "lat" => 90.0 - 180.0 * at as f64 / (rows - 1).max(1) as f64,
            _ => 360.0 * at as f64 / columns as f64,
        };
        CoordinateValues::floats(&indices.map(degrees).collect::<Vec<_>>())
    }
}

/// The attributes of [`VARIABLE`] or of one of [`DIMS`].
pub(super) fn attributes_of(array: &str) -> Attributes {
    into_attributes(match array {
        "time" => json!({
            "standard_name": "time",
            "units": "hours since 1970-01-01 00:00:00",
            "calendar": "proleptic_gregorian",
        }),
        "lat" => json!({ "standard_name": "latitude", "units": "degrees_north" }),
        "lon" => json!({ "standard_name": "longitude", "units": "degrees_east" }),
        _ => json!({
            "long_name": "2 metre temperature",
            "standard_name": "air_temperature",
            "units": "K",
        }),
    })
}

fn into_attributes(object: Value) -> Attributes {
    serde_json::from_value(object).expect("it is an object")
}

fn encoding(dtype: Dtype, fill_bits: u64, array: &str) -> Encoding {
    decode::encoding(dtype, fill_bits, false, &mut attributes_of(array))
        .expect("synthetic arrays are neither masked nor scaled")
}
