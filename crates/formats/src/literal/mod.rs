//! An array that is written out in a plan, as a source with one variable (journal 136).

mod attached;
mod codec;

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use aws_lc_rs::digest::{SHA256, digest};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use gridshift_grid::{
    AxisChunks, Dataset, Dtype, Encoding, Input, InvalidRequest, Labels, Region, Shared, Variable,
    index::product,
};
use gridshift_plan::{
    AbsentChunks, Attached, Literal, LiteralValues, LogicalPlan, operator::Operator,
};
use gridshift_storage::{Location, Sha256, StoreProvider, Version};
use serde::{Deserialize, Serialize};
use zarrs::array::{ArraySubset, Element, data_type};

pub(crate) use self::attached::AttachedArray;
use self::codec::{INFLATER_BYTES, unpack};
pub use self::{attached::attachment_name, codec::pack_literal};
use crate::{
    ArrayDescriptor, Attributes, Catalog, CatalogQuery, Coordinate, CoordinateValues, ReadBuffers,
    ReadMemory, Result, Source, SourceArray, SourceError, SourceSchema,
    cf::{attributes::add_coordinates, decode, labels},
};

/// The most elements in a literal that is not attached: those of a box, so that a map can read it whole.
const MAX_ELEMENTS: u64 = 1 << 21;

/// All literals have one version, since keys and recipes hold their values.
const VERSION: &[u8] = b"literal";

/// The [`Catalog`] of one [`Literal`].
pub(crate) struct LiteralCatalog {
    schema: SourceSchema,
    coordinates: BTreeMap<String, CoordinateValues>,
    array: SourceArray,
}

/// The [`ArrayDescriptor`] of a literal, which holds the values. They can never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiteralArray {
    /// The source of the job whose plan has the literal.
    pub(crate) location: Location,
    /// The SHA-256 of the type, the shape and the values. Users share the result cache, so its keys
    /// must not rest on a hash that one of them could forge.
    digest: [u8; 32],
    width: usize,
    /// The byte-shuffled and compressed values.
    pub(crate) data: Shared<Bytes>,
}

/// The numbers of a literal or of one of its coordinates, checked.
struct Numbers {
    compressed: Vec<u8>,
    elements: Vec<u8>,
    encoding: Encoding,
    attributes: Attributes,
}

fn invalid(problem: impl std::fmt::Display) -> InvalidRequest {
    InvalidRequest::Plan(format!("a literal {problem}"))
}

/// The encoding of numbers of this `dtype`, and those of their `attributes` that it leaves.
fn encoding_of(
    dtype: &str,
    attributes: &Attributes,
) -> Result<(Encoding, Attributes), InvalidRequest> {
    let (dtype, mut attributes): (Dtype, _) = (dtype.parse()?, attributes.clone());
    let encoding = decode::encoding(dtype, Encoding::plain(dtype).fill, false, &mut attributes)
        .map_err(|problem| invalid(format!("cannot be decoded: {problem}")))?;
    Ok((encoding, attributes))
}

impl Numbers {
    fn parse(values: &LiteralValues, count: u64) -> Result<Self, InvalidRequest> {
        let LiteralValues::Numbers { dtype, data, attributes } = values else {
            return Err(invalid("must hold numbers"));
        };
        let (encoding, attributes) = encoding_of(dtype, attributes)?;
        let dtype = encoding.dtype;
        let compressed = BASE64_STANDARD.decode(data).map_err(|_| invalid("is not in base64"))?;
        let mut elements = vec![0; count as usize * dtype.bytes()];
        unpack(&compressed, dtype.bytes(), &mut elements, &mut vec![0; count as usize])
            .map_err(|error| invalid(format!("does not have {count} values: {error}")))?;
        Ok(Self { compressed, elements, encoding, attributes })
    }
}

/// The labels of `dim` in `dataset`, as a literal that has none itself.
pub(crate) fn of_labels(dim: &str, dataset: &Dataset) -> Result<Literal, InvalidRequest> {
    let numbers: Vec<f64> = match dataset.labels.get(dim) {
        Some(Labels::Floats { values, .. }) => values.clone(),
        Some(labels @ Labels::Integers(_)) => {
            (0..labels.count()).filter_map(|index| labels.show(index).parse().ok()).collect()
        }
        _ => return Err(InvalidRequest::Plan(format!("`{dim}` has no coordinate of numbers"))),
    };
    let compressed = pack_literal(bytemuck::cast_slice(&numbers), 8);
    let (dtype, data) = (Dtype::F64.to_string(), BASE64_STANDARD.encode(compressed));
    Ok(Literal {
        dims: vec![dim.into()],
        shape: vec![numbers.len() as u64],
        values: LiteralValues::Numbers { dtype, data, attributes: Attributes::new() },
        coordinates: BTreeMap::new(),
        coordinate_dims: BTreeMap::new(),
        cuts: Vec::new(),
    })
}

/// A literal's descriptor, its chunks along each axis, its encoding and its attributes.
type Described = (SourceArray, Vec<AxisChunks>, Encoding, Attributes);

fn in_one_chunk(values: &LiteralValues, shape: &[u64], location: &Location) -> Result<Described> {
    let count = product(shape.iter().copied());
    if count > MAX_ELEMENTS {
        let advice = "attach a larger array, or read it as a source";
        return Err(invalid(format!("must have 1 to {MAX_ELEMENTS} elements; {advice}")).into());
    }
    let Numbers { compressed, encoding, attributes, .. } = Numbers::parse(values, count)?;
    let described = format!("{:?}", (encoding.dtype, shape));
    let hash = digest(&SHA256, &[described.as_bytes(), &compressed].concat());
    let array = LiteralArray {
        location: location.clone(),
        digest: hash.as_ref().try_into().expect("it has 256 bits"),
        width: encoding.dtype.bytes(),
        data: Bytes::from(compressed).into(),
    };
    let chunks = shape.iter().map(|&len| AxisChunks::regular(len, len)).collect();
    Ok((SourceArray::Literal(array.into()), chunks, encoding, attributes))
}

fn in_attachments(attached: &Attached, shape: &[u64], location: &Location) -> Result<Described> {
    let Attached { dtype, chunks, hashes, attributes, data: _ } = attached;
    let (encoding, attributes) = encoding_of(dtype, attributes)?;
    let width = encoding.dtype.bytes();
    let (bytes, max) =
        (product(chunks.iter().copied().chain([width as u64])), Attached::MAX_CHUNK_BYTES);
    if chunks.len() != shape.len() || !(1..=max).contains(&bytes) {
        return Err(invalid(format!("must have chunks of 1 to {max} bytes")).into());
    }
    let grid: Vec<_> = shape.iter().zip(chunks).map(|(len, step)| len.div_ceil(*step)).collect();
    let parsed = hashes.iter().map(|hash| u128::from_str_radix(hash, 16).ok());
    let hashes: Vec<_> = (parsed.collect::<Option<_>>())
        .filter(|_| hashes.len() as u64 == product(grid.iter().copied()))
        .ok_or_else(|| invalid("must have a hash for each chunk"))?;
    let identity = Sha256::of(format!("{:?}", (encoding.dtype, shape, chunks, &hashes)).as_bytes());
    let (location, hashes) = (location.clone(), hashes.into());
    let array = AttachedArray { location, folder: None, identity, width, grid, hashes };
    let cut = |(&len, &step): (&u64, &u64)| {
        AxisChunks::from_lengths((0..len).step_by(step as usize).map(|start| step.min(len - start)))
    };
    let chunks = shape.iter().zip(chunks).map(cut).collect();
    Ok((SourceArray::Attached(array.into()), chunks, encoding, attributes))
}

/// The compressed chunks of all attached literals in `plan`, each once. Refuses a plan that lacks any.
pub fn attachments_of(plan: &LogicalPlan) -> Result<Vec<Bytes>> {
    let mut by_hash = BTreeMap::new();
    for operator in plan.operators() {
        let Operator::Literal(literal) = operator else { continue };
        let Some(Attached { hashes, data, .. }) = literal.attached() else { continue };
        for (number, hash) in hashes.iter().enumerate() {
            let bytes = data.get(number).and_then(|text| BASE64_STANDARD.decode(text).ok());
            let bytes = bytes.filter(|bytes| attachment_name(bytes) == *hash);
            let lacks = || invalid(format!("lacks the `data` of its chunk {number}"));
            by_hash.insert(hash, Bytes::from(bytes.ok_or_else(lacks)?));
        }
    }
    Ok(by_hash.into_values().collect())
}

impl LiteralCatalog {
    /// Checks `literal`, which is in the plan of a job that reads `location`.
    pub fn new(literal: &Literal, location: &Location) -> Result<Self> {
        let Literal { dims, shape, values, .. } = literal;
        let count = product(shape.iter().copied());
        if dims.len() != shape.len() || count == 0 {
            return Err(invalid("must have a length above 0 for each dimension").into());
        }
        let (array, chunks, encoding, attributes) = match values {
            LiteralValues::Attached(attached) => in_attachments(attached, shape, location)?,
            _ => in_one_chunk(values, shape, location)?,
        };
        let mut catalog =
            Self { schema: SourceSchema::default(), coordinates: BTreeMap::new(), array };
        let variable = Variable {
            dims: dims.clone(),
            shape: shape.clone(),
            chunks,
            encoding,
            parts: None,
            shard_shape: None,
        };
        catalog.schema.add_variable(Literal::VARIABLE, variable, attributes);
        for (name, values) in &literal.coordinates {
            let along =
                literal.coordinate_dims.get(name).cloned().unwrap_or_else(|| vec![name.clone()]);
            let len_of = |dim| Some(shape[dims.iter().position(|known| known == dim)?]);
            let lengths: Option<Vec<_>> = along.iter().map(len_of).collect();
            let lengths =
                lengths.filter(|all| product(all.iter().copied()) <= count.min(MAX_ELEMENTS));
            let Some(shape) = lengths.filter(|_| !name.contains('/')) else {
                return Err(
                    invalid(format!("cannot have a coordinate `{name}` along {along:?}")).into()
                );
            };
            let attributes = Attributes::new();
            catalog.add_coordinate(
                name,
                Coordinate { dims: along, shape, attributes, encoding: None },
                values,
            )?;
        }
        let auxiliary = literal.coordinate_dims.keys().map(String::as_str);
        add_coordinates(&mut catalog.schema.attributes, auxiliary);
        Ok(catalog)
    }

    fn add_coordinate(
        &mut self,
        name: &str,
        mut coordinate: Coordinate,
        given: &LiteralValues,
    ) -> Result<()> {
        let len = product(coordinate.shape.iter().copied());
        let values = if let LiteralValues::Text(texts) = given {
            if texts.len() as u64 != len {
                return Err(invalid(format!("does not have {len} labels of `{name}`")).into());
            }
            let data_type = data_type::string();
            let bytes = String::into_array_bytes(&data_type, texts.clone()).map_err(invalid)?;
            CoordinateValues { data_type, fill_value: "".into(), bytes }
        } else {
            let Numbers { elements, encoding, attributes, .. } = Numbers::parse(given, len)?;
            let values = CoordinateValues::numbers(encoding.dtype, elements);
            (coordinate.attributes, coordinate.encoding) = (attributes, Some(encoding));
            values
        };
        // Labels that cannot be decoded must not pass for none, which match any others.
        let query = CatalogQuery { needs_all_dates: true, ..CatalogQuery::default() };
        if coordinate.dims == [name] {
            let labels =
                labels::decode(&coordinate, values.clone(), self.array.location(), &query)?;
            self.schema.dataset.labels.extend(labels.map(|labels| (name.into(), labels)));
        }
        self.coordinates.insert(name.into(), values);
        self.schema.add_coordinate(name, coordinate, &query)
    }
}

#[async_trait]
impl Catalog for LiteralCatalog {
    fn schema(&self) -> &SourceSchema {
        &self.schema
    }

    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
        let (all, shape) = (&self.coordinates[name], &self.schema.coordinates[name].shape);
        let wanted = ArraySubset::new_with_ranges(&region.0);
        let bytes =
            all.bytes.extract_array_subset(&wanted, shape, &all.data_type).map_err(invalid)?;
        Ok(CoordinateValues { bytes: bytes.into_owned(), ..all.clone() })
    }

    fn array(&self, _name: &str) -> SourceArray {
        self.array.clone()
    }

    fn storage_hash(&self, _name: &str) -> u128 {
        match &self.array {
            SourceArray::Literal(array) => {
                u128::from_le_bytes(*array.digest.first_chunk().expect("it has 256 bits"))
            }
            attached => Sha256::of(attached.identity().as_bytes()),
        }
    }
}

impl LiteralArray {
    /// A hash of the values at `indices`, of a literal that has `len` values along one axis.
    pub fn hash_part(&self, len: u64, indices: &std::ops::Range<u64>) -> u128 {
        codec::hash_part(&self.data, len, indices)
    }
}

#[async_trait]
impl ArrayDescriptor for LiteralArray {
    fn location(&self) -> &Location {
        &self.location
    }

    fn identity(&self) -> String {
        format!("literal {}", BASE64_STANDARD.encode(self.digest))
    }

    fn open(&self, _: &dyn StoreProvider, _: AbsentChunks) -> Result<Arc<dyn Source>> {
        Ok(Arc::new(self.clone()))
    }

    async fn is_untouched(&self, _: &dyn StoreProvider) -> Result<bool> {
        Ok(true)
    }

    async fn check_unchanged(&self, _: &dyn StoreProvider) -> Result<()> {
        Ok(())
    }
}

#[async_trait]
impl Source for LiteralArray {
    fn read_memory(&self, inputs: usize, chunk_bytes: u64) -> ReadMemory {
        let heap_bytes = INFLATER_BYTES + (inputs * size_of::<Version>()) as u64;
        ReadMemory { fetch: None, scratch_bytes: chunk_bytes / self.width as u64, heap_bytes }
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        for (input, into) in inputs.iter().zip(buffers.into.chunks_mut(buffers.stride)) {
            let count = input.region.elements() as usize;
            let (elements, plane) =
                (&mut into[..count * self.width], &mut buffers.scratch[..count]);
            unpack(&self.data, self.width, elements, plane)
                .map_err(|error| SourceError::corrupt(self.name(input), error))?;
        }
        Ok(vec![Version::of(VERSION); inputs.len()])
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        Ok(vec![Version::of(VERSION); inputs.len()])
    }

    fn name(&self, _: &Input) -> String {
        "a literal".into()
    }
}
