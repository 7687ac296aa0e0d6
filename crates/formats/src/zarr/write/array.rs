//! The arrays that a job writes: their names, shapes, chunk grids and codecs.

use gridshift_grid::Dtype;
use gridshift_plan::{AxisRole, OutputGroup, Stage};
use gridshift_reduce::{OutputArray, output_arrays};
use gridshift_storage::key_in;
use serde_json::{Value, json};

use crate::cf::attributes::QUANTILE;
use crate::{Attributes, codec::compress};

/// One field of one variable, in one group.
pub(crate) struct ResultArray<'a> {
    pub variable: &'a Stage,
    pub part: &'a OutputGroup,
    pub field: OutputArray,
}

impl<'a> ResultArray<'a> {
    /// The arrays of `part`, in the order of [`output_arrays`].
    pub fn all(variable: &'a Stage, part: &'a OutputGroup) -> Vec<Self> {
        let fields = output_arrays(&variable.branch().reductions, &variable.encoding);
        fields.into_iter().map(|field| Self { variable, part, field }).collect()
    }

    /// The array's name: `t2m` if it is the only reduction of that variable, and otherwise like
    /// `t2m_mean`.
    pub fn name(&self) -> String {
        match &self.variable.branch().reductions[..] {
            [] => self.variable.name.clone(),
            [op] if op.name() == self.field.suffix => self.variable.name.clone(),
            _ => format!("{}_{}", self.variable.name, self.field.suffix),
        }
    }

    pub fn path(&self) -> String {
        key_in(&self.part.group, &self.name())
    }

    /// The source axes that are not collapsed.
    pub fn axes(&self) -> impl Iterator<Item = usize> {
        let roles = &self.variable.roles;
        (0..roles.len()).filter(|&axis| roles[axis] != AxisRole::Collapsed)
    }

    pub fn is_sharded(&self) -> bool {
        self.part.chunks_per_shard.iter().any(|&chunks| chunks > 1)
    }

    /// The array's `zarr.json`.
    pub fn metadata(&self, attributes: Attributes) -> Value {
        json!({
            "zarr_format": 3,
            "node_type": "array",
            "shape": self.each_axis(self.field.layers, |axis| self.part.shape[axis]),
            "data_type": self.field.dtype.to_string(),
            "chunk_grid": self.chunk_grid(),
            "chunk_key_encoding": { "name": "default", "configuration": { "separator": "/" } },
            "fill_value": self.fill_value(&attributes),
            "codecs": self.codecs(),
            "attributes": Value::Object(attributes),
            "dimension_names": self.each_axis(QUANTILE, |axis| &self.variable.dims[axis]),
        })
    }

    /// One item for each axis of the array, which starts with the quantiles if there are several.
    pub fn each_axis<T>(&self, quantiles: T, of_source_axis: impl Fn(usize) -> T) -> Vec<T> {
        let quantiles = (self.field.layers > 1).then_some(quantiles);
        quantiles.into_iter().chain(self.axes().map(of_source_axis)).collect()
    }

    /// The array's chunk grid, which has a cell for each file.
    fn chunk_grid(&self) -> Value {
        let edges = self.each_axis(json!(self.field.layers), |axis| {
            let cuts = &self.part.chunks[axis];
            match cuts.step() {
                Some(step) => json!(step * self.part.chunks_per_shard[axis]),
                None => cuts.lengths().collect(),
            }
        });
        if edges.iter().all(Value::is_number) {
            return json!({ "name": "regular", "configuration": { "chunk_shape": edges } });
        }
        json!({
            "name": "rectilinear",
            "configuration": { "kind": "inline", "chunk_shapes": edges },
        })
    }

    fn codecs(&self) -> Value {
        let compressor = compress::metadata(self.variable.branch().codec, self.field.dtype);
        let of_a_chunk: Value = [little_endian()].into_iter().chain(compressor).collect();
        if !self.is_sharded() {
            return of_a_chunk;
        }
        let chunk = self.each_axis(self.field.layers, |axis| self.part.chunks[axis].longest());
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
        let is_rechunk = self.variable.branch().is_rechunk();
        if dtype.is_float() {
            let number = Some(f64::from_bits(fill)).filter(|it| !is_rechunk && !it.is_nan());
            return number.map_or(json!("NaN"), |number| json!(number));
        }
        let masks = self.variable.encoding.missing.iter().filter(|_| is_rechunk);
        let declared_first = |mask: &Value| Some(mask) != attributes.get("_FillValue");
        masks.copied().map(integer).min_by_key(declared_first).unwrap_or_else(|| integer(fill))
    }
}

/// The codec that lays numbers out as bytes.
fn little_endian() -> Value {
    json!({ "name": "bytes", "configuration": { "endian": "little" } })
}
