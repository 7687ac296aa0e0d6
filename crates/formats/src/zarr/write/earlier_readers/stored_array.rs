//! The arrays of a result as a reader sees them, from documents and coordinates that are in memory.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use gridshift_grid::{Labels, Times};
use gridshift_storage::{key_in, panics};
use serde::Deserialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::Xxh3;
use zarrs::{
    array::{Array, ArrayBytes, ArraySubset},
    storage::{WritableStorageTraits, store::MemoryStore},
};

use super::chunk_layout::ChunkLayout;
use crate::{
    Attributes, CoordinateValues,
    cf::{
        attributes::{OWN_LABEL, holds_dates, holds_times},
        decode, labels,
        scalar::StoredNumber,
    },
    json,
    zarr::{
        read::{numeric_type, parse_array},
        write::{
            document::{DOCUMENT_NAME, JsonDigest, changes_values},
            group_coordinates::BOUNDS_KEYS,
            v2, withheld,
        },
    },
};

/// The fields of a document that are in a [`ChunkLayout`], or are compared in parts. Any other must stay equal.
const LAYOUT_FIELDS: [&str; 8] = [
    "shape",
    "chunk_grid",
    "chunk_key_encoding",
    "codecs",
    "attributes",
    "chunks",
    "compressor",
    "dimension_separator",
];
/// The attributes that say what the numbers of a categorical variable stand for.
const FLAG_ATTRIBUTES: [&str; 3] = ["flag_values", "flag_masks", "flag_meanings"];
/// The codecs that do not compress.
const REARRANGING_CODECS: [&str; 3] = ["bytes", "transpose", "numcodecs.shuffle"];

pub(super) fn mean_the_same(one: Option<&Value>, other: Option<&Value>) -> bool {
    let digest =
        |value: Option<&Value>| JsonDigest::deserialize(value.unwrap_or(&Value::Null)).ok();
    digest(one) == digest(other)
}

/// One array, in either format.
pub(super) struct StoredArray {
    pub path: String,
    pub layout: ChunkLayout,
    document: Value,
    attributes: Attributes,
    pub dims: Vec<String>,
    /// Its store holds the chunks of a coordinate.
    array: Array<MemoryStore>,
    /// A hash of the document and the chunks. `None` if it is no coordinate, or has lost a chunk.
    contents: Option<u64>,
}

impl StoredArray {
    /// The array at `path` that has this `document`. `None` if that cannot be understood.
    fn new(path: &str, mut document: Attributes, objects: &BTreeMap<&str, &Bytes>) -> Option<Self> {
        let metadata = parse_array(document.clone())?;
        let attributes = if let Some(text) = objects.get(&*key_in(path, v2::ATTRIBUTES)) {
            let mut attributes: Attributes = json::parse(text).ok()?;
            document.insert("dimension_names".into(), attributes.remove("_ARRAY_DIMENSIONS")?);
            attributes
        } else {
            document.get("attributes").and_then(Value::as_object).cloned().unwrap_or_default()
        };
        let dims = document.get("dimension_names").and_then(|own| Vec::deserialize(own).ok());
        let store = Arc::new(MemoryStore::new());
        let array = Array::new_with_metadata(store.clone(), "/", metadata).ok()?;
        let document = Value::from(document);
        let mut stored = Self {
            path: path.into(),
            layout: layout_of(&document, &array)?,
            document,
            attributes,
            dims: dims.unwrap_or_default(),
            array,
            contents: None,
        };
        if stored.is_coordinate() {
            stored.contents = stored.load_chunks(&store, objects);
        }
        Some(stored)
    }

    fn load_chunks(&self, store: &MemoryStore, objects: &BTreeMap<&str, &Bytes>) -> Option<u64> {
        let mut hash = Xxh3::new();
        hash.update(
            json!([self.document, self.attributes, self.is_index()]).to_string().as_bytes(),
        );
        for index in ArraySubset::new_with_shape(self.array.chunk_grid_shape().to_vec()).indices() {
            let key = self.array.chunk_key(&index);
            let chunk = *objects.get(&*key_in(&self.path, key.as_str()))?;
            hash.update(chunk);
            store.set(&key, chunk.clone()).ok()?;
        }
        Some(hash.digest())
    }

    fn group_and_name(&self) -> (&str, &str) {
        self.path.rsplit_once('/').unwrap_or(("", &self.path))
    }

    pub fn axis_of(&self, dim: &str) -> Option<usize> {
        self.dims.iter().position(|own| own == dim)
    }

    fn is_v2(&self) -> bool {
        self.document.get("dtype").is_some()
    }

    /// Only [coordinates](crate::zarr::write::coordinates) have dots in the keys of their chunks.
    fn is_coordinate(&self) -> bool {
        self.document["dimension_separator"] == "."
            || self.document["chunk_key_encoding"]["configuration"]["separator"] == "."
    }

    fn is_index(&self) -> bool {
        self.dims == [self.group_and_name().1]
    }

    fn is_count(&self) -> bool {
        self.attributes.get("standard_name").is_some_and(|name| name == "number_of_observations")
    }

    pub fn holds_times(&self) -> bool {
        holds_times(&self.attributes)
    }

    /// By name, all that decides which values a decompressed chunk stands for.
    pub fn meaning(&self) -> BTreeMap<String, Value> {
        let is_grid_mapping =
            ["grid_mapping_name", "crs_wkt"].iter().any(|name| self.attributes.contains_key(*name));
        let counts = |name: &str| {
            is_grid_mapping
                || changes_values::<true>(name)
                || name.starts_with(OWN_LABEL)
                || FLAG_ATTRIBUTES.contains(&name)
        };
        let attributes = self.attributes.iter().filter(|(name, _)| counts(name));
        let fields = self.document.as_object().into_iter().flatten();
        let fields = fields.filter(|(name, _)| !LAYOUT_FIELDS.contains(&name.as_str()));
        let mut meaning: BTreeMap<_, _> =
            fields.chain(attributes).map(|(name, value)| (name.clone(), value.clone())).collect();
        let (_, codecs) = chunk_codecs(&self.document);
        let rearranging = codecs.iter().filter(|codec| !is_compressor(codec));
        meaning.insert("codecs".into(), rearranging.cloned().collect());
        // NaN is missing whether or not it is declared to be.
        let is_nan = |value| StoredNumber::parse(value).is_some_and(|own| own.float().is_nan());
        for mask in ["_FillValue", "missing_value"] {
            if self.attributes.get(mask).is_some_and(is_nan) {
                meaning.remove(mask);
            }
        }
        meaning.retain(|_, value| !mean_the_same(Some(value), None));
        meaning
    }

    /// Whether xarray reads an absent chunk as missing. A count then explains the missing value beside it.
    pub fn shows_absence(&self) -> bool {
        let (fill, mut attributes) = (&self.document["fill_value"], self.attributes.clone());
        if self.is_v2() {
            attributes.insert("_FillValue".into(), fill.clone());
        }
        self.is_count()
            || fill == "NaN"
            || fill.is_number() && withheld::masks_fill_value(fill, &attributes)
    }

    /// The values in the first elements of a coordinate, which have this `shape`.
    fn values(&self, shape: &[u64]) -> Option<CoordinateValues> {
        let whole = self.array.shape();
        if shape.len() != whole.len() || shape.iter().zip(whole).any(|(part, all)| part > all) {
            return None;
        }
        let part = ArraySubset::new_with_shape(shape.to_vec());
        let read = || self.array.retrieve_array_subset::<ArrayBytes>(&part).ok();
        Some(CoordinateValues {
            data_type: self.array.data_type().clone(),
            fill_value: self.array.fill_value().clone(),
            bytes: panics::catch(read).ok()??,
        })
    }

    fn labels(&self, values: CoordinateValues) -> Option<Labels> {
        let mut attributes = self.attributes.clone();
        let encoding = numeric_type(&self.array).and_then(|dtype| {
            let fill = decode::bits_of(self.array.fill_value().as_ne_bytes());
            let fill_masks = self.is_v2() && !self.document["fill_value"].is_null();
            decode::encoding(dtype, fill, fill_masks, &mut attributes).ok()
        });
        labels::of_values(values, encoding.as_ref(), &attributes).ok()?
    }

    /// A hash of the first elements of a coordinate, which have this `shape`. xarray reads an index at once, so
    /// its labels count. It reads other numbers later, with the document that it holds, so their bytes count.
    /// Evenly spaced times have the same hash, however many there are.
    fn label_digest(&self, shape: &[u64]) -> Option<u64> {
        let (values, mut hash) = (self.values(shape)?, Xxh3::new());
        let mut add = |value: &Value| {
            hash.update(&JsonDigest::deserialize(value).unwrap_or_default().0.to_le_bytes());
        };
        add(&json!(self.dims));
        let is_decoded = self.is_index() || numeric_type(&self.array).is_none();
        match is_decoded.then(|| self.labels(values.clone())).flatten() {
            Some(Labels::Times(times)) => {
                // The same instants are other dates in another calendar.
                let calendar = self.attributes.get("calendar").and_then(Value::as_str);
                add(&json!(Times::days_since_1970([2101, 1, 1], calendar.unwrap_or("standard"))));
                let step = |at| times.nanos_since_1970(at) - times.nanos_since_1970(at - 1);
                let is_even = (2..times.count()).all(|at| step(at) == step(1));
                add(&json!((times.count() > 0).then(|| times.label(0))));
                for at in 0..if is_even { times.count().min(2) } else { times.count() } {
                    hash.update(&times.nanos_since_1970(at).to_le_bytes());
                }
            }
            Some(labels) => {
                add(&json!(self.attributes.get("units")));
                (0..labels.count()).for_each(|at| add(&labels.show(at).into()));
            }
            None => {
                add(&json!(self.meaning()));
                hash.update(&values.bytes.into_fixed().ok()?);
            }
        }
        Some(hash.digest())
    }

    /// Whether this coordinate gives names or declared ids to the elements of its one dimension. Numbers that
    /// count from 0 or 1 may be given anew in each version of an archive.
    fn names_elements(&self) -> bool {
        let is_id = self.attributes.get("cf_role").is_some_and(|role| role == "timeseries_id");
        let is_text_index = self.is_index() && numeric_type(&self.array).is_none();
        let do_not_count = |labels: Labels| {
            let counts_from = |first: u64| {
                (0..labels.count()).all(|at| labels.show(at) == (first + at).to_string())
            };
            !counts_from(0) && !counts_from(1)
        };
        (is_id || is_text_index)
            && self.dims.len() == 1
            && self
                .values(&self.layout.shape)
                .and_then(|own| self.labels(own))
                .is_some_and(do_not_count)
    }
}

/// The settings of the shards of an array of format 3, or null, and the codecs of each chunk.
fn chunk_codecs(document: &Value) -> (&Value, &[Value]) {
    let first = &document["codecs"][0];
    let (shard, codecs) = if first["name"] == "sharding_indexed" {
        (&first["configuration"], &first["configuration"]["codecs"])
    } else {
        (&Value::Null, &document["codecs"])
    };
    (shard, codecs.as_array().map_or(&[], Vec::as_slice))
}

fn is_compressor(codec: &Value) -> bool {
    codec["name"].as_str().is_some_and(|name| !REARRANGING_CODECS.contains(&name))
}

fn layout_of(document: &Value, array: &Array<MemoryStore>) -> Option<ChunkLayout> {
    let origin = vec![0; array.dimensionality()];
    let edges_along = |(axis, &count): (usize, &u64)| {
        let edge = |at| {
            let mut index = origin.clone();
            index[axis] = at;
            Some(array.chunk_shape(&index).ok()?[axis].get())
        };
        let is_regular = document["chunk_grid"]["name"] != "rectilinear";
        (0..if is_regular { count.min(1) } else { count }).map(edge).collect()
    };
    let (shard, codecs) = chunk_codecs(document);
    let compressor = codecs.iter().rfind(|codec| is_compressor(codec));
    let compressor = compressor.map_or(&document["compressor"]["id"], |codec| &codec["name"]);
    let order = codecs.first().map(|codec| &codec["configuration"]["order"][0]);
    Some(ChunkLayout {
        first_key: array.chunk_key(&origin).to_string(),
        shape: array.shape().into(),
        edges: array
            .chunk_grid_shape()
            .iter()
            .enumerate()
            .map(edges_along)
            .collect::<Option<_>>()?,
        inner: Vec::deserialize(&shard["chunk_shape"]).ok(),
        element_bytes: array.data_type().fixed_size().unwrap_or(0) as u64,
        outer_axis: order.and_then(Value::as_u64).unwrap_or(0) as usize,
        compressor: compressor.as_str().map(String::from),
    })
}

/// All arrays of a result, by group and name.
pub(super) struct StoredArrays(BTreeMap<String, BTreeMap<String, StoredArray>>);

impl StoredArrays {
    /// The arrays among `objects`, which are documents and the chunks of coordinates.
    pub fn new(objects: &BTreeMap<&str, &Bytes>) -> Result<Self, String> {
        let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (key, text) in objects {
            let Some((path, DOCUMENT_NAME | v2::ARRAY)) = key.rsplit_once('/') else { continue };
            let unknown = || format!("may misread it, since {key} is not understood");
            let document: Attributes = json::parse(text).map_err(|_| unknown())?;
            // An array of format 2 that has lost its attributes is written again, and no reader can open it.
            let has_attributes =
                !key.ends_with(v2::ARRAY) || objects.contains_key(&*key_in(path, v2::ATTRIBUTES));
            if document.contains_key("shape") && has_attributes {
                let array = StoredArray::new(path, document, objects).ok_or_else(unknown)?;
                let (group, name) = array.group_and_name();
                groups.entry(group.to_owned()).or_default().insert(name.to_owned(), array);
            }
        }
        Ok(Self(groups))
    }

    pub fn get(&self, path: &str) -> Option<&StoredArray> {
        let (group, name) = path.rsplit_once('/').unwrap_or(("", path));
        self.0.get(group)?.get(name)
    }

    pub fn variables(&self) -> impl Iterator<Item = &StoredArray> {
        self.0.values().flat_map(BTreeMap::values).filter(|array| !array.is_coordinate())
    }

    /// The coordinates that say where the values of `variable` lie, indexes first, with their bounds.
    ///
    /// The others, which are returned second, only describe an element, and may be corrected like a value: a flag of a dated step, such as
    /// ERA5's `expver`, or the height of a station that has a name.
    pub fn labels_of(&self, variable: &StoredArray) -> [Vec<&StoredArray>; 2] {
        let group = &self.0[variable.group_and_name().0];
        let is_attached = |own: &&StoredArray| {
            // All quantiles have the same count.
            let is_unrelated = variable.is_count() && own.group_and_name().1 == "quantile";
            own.is_coordinate()
                && !is_unrelated
                && own.dims.iter().all(|dim| variable.dims.contains(dim))
        };
        let attached: Vec<_> = group.values().filter(is_attached).collect();
        let names: Vec<_> = attached.iter().copied().filter(|own| own.names_elements()).collect();
        let is_dated = |dim| group.get(dim).is_some_and(|index| holds_dates(&index.attributes));
        let (mut labels, others): (Vec<_>, _) = attached.into_iter().partition(|own| {
            let is_float = numeric_type(&own.array).is_some_and(gridshift_grid::Dtype::is_float);
            let is_flag = !is_float && !own.holds_times() && own.dims.iter().any(is_dated);
            let is_named = names.iter().any(|name| name.dims == own.dims);
            own.is_index()
                || names.iter().any(|name| name.path == own.path)
                || !is_flag && !is_named
        });
        labels.sort_by_key(|own| !own.is_index());
        let bounds_of = |own: &&StoredArray| {
            BOUNDS_KEYS.map(|key| group.get(own.attributes.get(key)?.as_str()?))
        };
        let bounds: Vec<_> = labels.iter().flat_map(bounds_of).flatten().collect();
        [[labels, bounds].concat(), others]
    }
}

/// Decodes each coordinate once, though both results and all their groups may have it.
#[derive(Default)]
pub(super) struct LabelDigests(BTreeMap<(u64, Vec<u64>), Option<u64>>);

impl LabelDigests {
    /// See [`StoredArray::label_digest`]. `None` if `coordinate` lacks some of these elements.
    pub fn of(&mut self, coordinate: &StoredArray, shape: &[u64]) -> Option<u64> {
        let known = self.0.entry((coordinate.contents?, shape.into()));
        *known.or_insert_with(|| coordinate.label_digest(shape))
    }
}
