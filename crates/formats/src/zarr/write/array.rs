//! The arrays that a job writes: their names, shapes, chunk grids and codecs.

use gridshift_grid::{Dtype, Encoding};
use gridshift_plan::{Derivation, Output, OutputPart, PhysicalPlan, Stage, ZarrFormat};
use gridshift_reduce::OutputArray;
use gridshift_storage::{INTERMEDIATES, key_in};
use serde_json::{Value, json};

use super::conversion::{Conversion, Transposition};
use crate::{Attributes, cf::packing::Packing, codec::compress};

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
    /// Whether the array is in Zarr format 2. An intermediate one never is.
    pub is_v2: bool,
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
            let all = plan.derivations();
            let derivation = output
                .result
                .as_ref()
                .map(|result| &all[Derivation::unedited(all, result.derivation)]);
            let is_rechunk = matches!(derivation, Some(Derivation::Variable(_)));
            let is_v2 = output.result.is_some() && plan.storage().zarr_format == ZarrFormat::V2;
            Self { stage, output, part, field, group, name, is_rechunk, is_v2 }
        };
        stage.outputs.iter().zip(stage.pipeline.outputs()).enumerate().map(zarr_output).collect()
    }

    pub fn path(&self) -> String {
        key_in(&self.group, &self.name)
    }

    /// The name of each of the array's dimensions, with its place among the output's axes, which start
    /// with those of its layers. An axis that no dimension stands for has one element.
    fn dims(&self) -> Vec<(&'a str, usize)> {
        let layers = self.output.layer_axes.iter().map(|(dim, _)| dim);
        let axes = layers.chain(self.output.axes.iter().map(|&axis| &self.stage.output_dims[axis]));
        let Some(result) = &self.output.result else {
            return axes.map(String::as_str).zip(0..).collect();
        };
        let place = |wanted| axes.clone().position(|axis| axis == wanted).expect("it is an axis");
        result.dims.iter().map(|(dim, axis)| (dim.as_str(), place(axis))).collect()
    }

    /// How the stage's elements become the stored numbers, if the request asks for others.
    pub fn packing(&self) -> Option<Packing> {
        let asked = self.output.result.as_ref().map(|result| &result.encoding);
        let (asked, program) =
            (asked.filter(|asked| asked.recodes())?, &self.stage.pipeline.program);
        let from = if program.function.is_some() {
            // Every number that a user's function returns is a value.
            Encoding { missing: Vec::new(), ..self.field.encoding() }
        } else if program.branches.is_empty() && program.tile_ops.is_empty() {
            self.stage.pipeline.encoding()
        } else {
            self.field.encoding()
        };
        let dtype = if self.is_rechunk { from.decoded } else { self.field.dtype };
        Some(Packing::new(from, asked, dtype))
    }

    /// The type of the stored numbers.
    pub fn stored_type(&self) -> Dtype {
        self.packing().map_or(self.field.dtype, |packing| packing.to.dtype)
    }

    /// What is done to a chunk before it is compressed. Format 2 has no codec that transposes.
    pub(super) fn conversion(&self) -> Conversion {
        let transposition = self.transposition().filter(|_| self.is_v2).map(|_| {
            let Output { layer_axes, axes, .. } = self.output;
            let layers = layer_axes.len();
            let in_chunk = |(_, place): (_, usize)| {
                place.checked_sub(layers).map_or(place, |at| layers + axes[at])
            };
            let hidden = (0..self.stage.dims.len()).map(|axis| layers + axis).chain(0..layers);
            let shown: Vec<_> = self.dims().into_iter().map(in_chunk).collect();
            Transposition {
                layer_shape: layer_axes.iter().map(|(_, len)| *len).collect(),
                order: hidden.filter(|axis| !shown.contains(axis)).chain(shown.clone()).collect(),
            }
        });
        Conversion { packing: self.packing(), transposition }
    }

    pub fn is_sharded(&self) -> bool {
        self.part.chunks_per_shard.iter().any(|&chunks| chunks > 1)
    }

    /// The array's `zarr.json`.
    pub fn metadata(&self, attributes: Attributes) -> Value {
        json!({
            "zarr_format": 3,
            "node_type": "array",
            "shape": self.each_axis(|len| len, |axis| self.part.shape[axis]),
            "data_type": self.stored_type().to_string(),
            "chunk_grid": self.chunk_grid(),
            "chunk_key_encoding": { "name": "default", "configuration": { "separator": "/" } },
            "fill_value": self.fill_value(&attributes),
            "codecs": self.codecs(),
            "attributes": Value::Object(attributes),
            "dimension_names": self.dims().into_iter().map(|(dim, _)| dim).collect::<Vec<_>>(),
        })
    }

    /// One item for each dimension of the array: from the length of an axis of its layers, or from the
    /// number of the stage's axis.
    pub fn each_axis<T>(
        &self,
        of_layer_axis: impl Fn(u64) -> T,
        of_stage_axis: impl Fn(usize) -> T,
    ) -> Vec<T> {
        let Output { layer_axes, axes, .. } = self.output;
        let item = |(_, place): (_, usize)| match layer_axes.get(place) {
            Some((_, len)) => of_layer_axis(*len),
            None => of_stage_axis(axes[place - layer_axes.len()]),
        };
        self.dims().into_iter().map(item).collect()
    }

    /// The codec that says in which order a chunk has the array's dimensions, unless it is their own.
    /// So a transposed result has the chunks of any other.
    ///
    /// <https://zarr-specs.readthedocs.io/en/latest/v3/codecs/transpose/>
    fn transposition(&self) -> Option<Value> {
        let dims = self.dims();
        let mut order: Vec<_> = (0..dims.len()).collect();
        order.sort_by_key(|&at| dims[at].1);
        let lengths = self.each_axis(|len| len, |axis| self.part.chunks[axis].longest());
        let moves_elements = !order.iter().filter(|&&at| lengths[at] > 1).is_sorted();
        moves_elements.then(|| json!({ "name": "transpose", "configuration": { "order": order } }))
    }

    /// The array's chunk grid, which has a cell for each file.
    fn chunk_grid(&self) -> Value {
        let edges = self.each_axis(
            |len| json!(len),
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
        let compressor = compress::metadata(self.output.codec, self.stored_type());
        let layout = self.transposition().into_iter().chain([little_endian()]);
        let of_a_chunk: Value = layout.chain(compressor).collect();
        if !self.is_sharded() {
            return of_a_chunk;
        }
        let chunk = self.each_axis(|len| len, |axis| self.part.chunks[axis].longest());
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
        let packed = self.packing().map(|packing| (packing.to.dtype, packing.to.fill));
        let (dtype, fill) = packed.unwrap_or((self.field.dtype, self.field.fill));
        let spare = 64 - 8 * dtype.bytes();
        let integer = |bits: u64| match dtype {
            Dtype::U8 | Dtype::U16 | Dtype::U32 | Dtype::U64 => json!(bits),
            _ => json!((bits << spare) as i64 >> spare),
        };
        if packed.is_some() {
            return if dtype.is_float() { json!("NaN") } else { integer(fill) };
        }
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
