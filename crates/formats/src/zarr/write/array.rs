//! The arrays that a job writes: their names, shapes, chunk grids and codecs.

use gridshift_grid::Dtype;
use gridshift_plan::{Derivation, Output, OutputPart, PhysicalPlan, Stage};
use gridshift_reduce::OutputArray;
use gridshift_storage::{INTERMEDIATES, key_in};
use serde_json::{Value, json};

use crate::{Attributes, codec::compress};

/// One part of one output of a stage.
pub(crate) struct ZarrOutput<'a> {
    pub stage: &'a Stage,
    pub output: &'a Output,
    pub part: &'a OutputPart,
    pub field: OutputArray,
    /// The path of the array's group in DEST.
    pub group: String,
    pub name: String,
    /// Whether the array holds the stored values of a variable of the source.
    pub is_rechunk: bool,
}

impl<'a> ZarrOutput<'a> {
    /// This `part` of each output of the plan's stage with this `index`.
    pub fn all(plan: &'a PhysicalPlan, index: usize, part: usize) -> Vec<Self> {
        let stage = &plan.stages()[index];
        let zarr_output = |(number, (output, (field, _))): (usize, (&'a Output, _))| {
            let part = &output.parts[part];
            let (group, name) = match &output.result {
                Some(result) if part.period.is_empty() => {
                    (result.group.clone(), result.name.clone())
                }
                Some(result) => (part.period.clone(), result.name.clone()),
                None => (INTERMEDIATES.to_owned(), format!("{index}.{number}")),
            };
            let derivation =
                output.result.as_ref().map(|result| &plan.derivations()[result.derivation]);
            let is_rechunk = matches!(derivation, Some(Derivation::Variable(_)));
            Self { stage, output, part, field, group, name, is_rechunk }
        };
        stage.outputs.iter().zip(stage.pipeline.outputs()).enumerate().map(zarr_output).collect()
    }

    pub fn path(&self) -> String {
        key_in(&self.group, &self.name)
    }

    pub fn dims(&self) -> Vec<String> {
        self.each_axis(|dim, _| dim.to_owned(), |axis| self.stage.output_dims[axis].clone())
    }

    pub fn is_sharded(&self) -> bool {
        self.part.chunks_per_shard.iter().any(|&chunks| chunks > 1)
    }

    /// The array's `zarr.json`.
    pub fn metadata(&self, attributes: Attributes) -> Value {
        json!({
            "zarr_format": 3,
            "node_type": "array",
            "shape": self.each_axis(|_, len| len, |axis| self.part.shape[axis]),
            "data_type": self.field.dtype.to_string(),
            "chunk_grid": self.chunk_grid(),
            "chunk_key_encoding": { "name": "default", "configuration": { "separator": "/" } },
            "fill_value": self.fill_value(&attributes),
            "codecs": self.codecs(),
            "attributes": Value::Object(attributes),
            "dimension_names": self.dims(),
        })
    }

    /// One item for each axis of the array, which starts with the axes of its layers.
    pub fn each_axis<T>(
        &self,
        of_layer_axis: impl Fn(&str, u64) -> T,
        of_stage_axis: impl Fn(usize) -> T,
    ) -> Vec<T> {
        let layers = self.output.layer_axes.iter().map(|(dim, len)| of_layer_axis(dim, *len));
        layers.chain(self.output.axes.iter().copied().map(of_stage_axis)).collect()
    }

    /// The array's chunk grid, which has a cell for each file.
    fn chunk_grid(&self) -> Value {
        let edges = self.each_axis(
            |_, len| json!(len),
            |axis| {
                let cuts = &self.part.chunks[axis];
                match cuts.step() {
                    Some(step) => json!(step * self.part.chunks_per_shard[axis]),
                    None => cuts.lengths().collect(),
                }
            },
        );
        if edges.iter().all(Value::is_number) {
            return json!({ "name": "regular", "configuration": { "chunk_shape": edges } });
        }
        json!({
            "name": "rectilinear",
            "configuration": { "kind": "inline", "chunk_shapes": edges },
        })
    }

    fn codecs(&self) -> Value {
        let compressor = compress::metadata(self.stage.codec, self.field.dtype);
        let of_a_chunk: Value = [little_endian()].into_iter().chain(compressor).collect();
        if !self.is_sharded() {
            return of_a_chunk;
        }
        let chunk = self.each_axis(|_, len| len, |axis| self.part.chunks[axis].longest());
        json!([{
            "name": "sharding_indexed",
            "configuration": {
                "chunk_shape": chunk,
                "codecs": of_a_chunk,
                "index_codecs": [little_endian(), { "name": "crc32c" }],
                "index_location": "end",
            },
        }])
    }

    /// What an absent chunk reads as. The source's own fill value is often 0, which would pass for
    /// data. So floats get NaN, and integers a value that is masked, if they have one.
    fn fill_value(&self, attributes: &Attributes) -> Value {
        let OutputArray { dtype, fill, .. } = self.field;
        let spare = 64 - 8 * dtype.bytes();
        let integer = |bits: u64| match dtype {
            Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64 => json!(bits),
            _ => json!((bits << spare) as i64 >> spare),
        };
        let (is_rechunk, encoding) = (self.is_rechunk, self.stage.pipeline.encoding());
        if dtype.is_float() {
            let number = Some(f64::from_bits(fill))
                .filter(|number| dtype == Dtype::F64 && !is_rechunk && !number.is_nan());
            return number.map_or(json!("NaN"), |number| json!(number));
        }
        let masks = encoding.missing.iter().filter(|_| is_rechunk);
        let declared_first = |mask: &Value| Some(mask) != attributes.get("_FillValue");
        masks.copied().map(integer).min_by_key(declared_first).unwrap_or_else(|| integer(fill))
    }
}

/// The codec that lays numbers out as bytes.
fn little_endian() -> Value {
    json!({ "name": "bytes", "configuration": { "endian": "little" } })
}
