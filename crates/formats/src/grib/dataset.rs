//! The variables of a set of GRIB files as a virtual Zarr store, with a chunk for each field.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::index::ravel;
use gridshift_storage::{
    ByteSpan, Error as StorageError, ObjectReader, StoreProvider, with_retries,
};
use serde_json::{Value, json};

use super::{
    coordinates::{Coordinate, Geography, Shared, coordinates_of, dimensions, share},
    scan::GribIndexer,
    series,
    variable::{self, Cell, Identity, Variable},
};
use crate::{
    CatalogQuery, Error, Result, SourceError,
    cf::attributes::OWN_LABEL,
    codec::{have_same_values, max_field_bytes},
    files::{FileList, MAX_REPEATED_BYTES, index_files},
    virtual_zarr::{ChunkName, Reference, References, Target, VirtualStore},
};

const DATE_UNITS: &str = "seconds since 1970-01-01T00:00:00";
/// How many repeated fields are compared at once.
const CONCURRENT_COMPARISONS: usize = 4;

/// The fields of one variable.
struct Fields {
    /// The lengths of the variable's axes before its grid.
    shape: Vec<u64>,
    cells: Vec<Cell>,
    points: u64,
    /// See [`Variable::cells_outside_period`].
    is_outside_period: Box<dyn Fn(u64) -> bool + Send + Sync>,
}

#[derive(Default)]
struct GribReferences {
    files: Vec<Arc<Target>>,
    variables: BTreeMap<String, Fields>,
    /// The one chunk of each coordinate.
    coordinates: BTreeMap<String, Bytes>,
}

/// Indexes the files in `list`. The store has the coordinates of the variables that `query` needs.
pub(crate) async fn open(
    stores: &dyn StoreProvider,
    list: FileList,
    query: &CatalogQuery,
) -> Result<VirtualStore> {
    let (objects, mut references) = (list.source.reader(stores)?, GribReferences::default());
    let (indexed, mut files) =
        (index_files(&objects, &list.keys, GribIndexer, query).await?, Vec::new());
    for (key, (version, contents)) in list.keys.iter().cloned().zip(indexed) {
        if let Some(zeros) = contents.extra_bytes.as_ref().filter(|_| !query.has_padding()) {
            let (len, start) = (zeros.end - zeros.start, zeros.start);
            let problem = format!(
                "it has {len} zeros from byte {start} on, which could have been a GRIB message"
            );
            return Err(SourceError::ExtraBytes { file: objects.address(&key), problem }.into());
        }
        files.push((objects.address(&key), contents));
        references.files.push(Arc::new(Target::Own { key, version: Some(version) }));
    }
    let group = json!({ "zarr_format": 3, "node_type": "group", "attributes": { "Conventions": "CF-1.7" } });
    let mut documents = vec![("zarr.json".to_owned(), group)];
    let (mut left_out, mut shared) = (BTreeMap::new(), Shared::new());
    let variables = variable::group(&files);
    series::check_are_whole(&files, &variables, |name| query.includes(name))?;
    let mut order: Vec<_> = variables.keys().cloned().collect();
    order.sort_by_key(|name| variables[name].1[0]);
    let (mut readable, mut geography) = (Vec::new(), Geography::new());
    for (name, (identity, members)) in variables {
        let described = Variable::new(&identity, &files, &members).and_then(|mut variable| {
            if query.needs_dimension("valid_time") {
                variable = variable.by_valid_time()?;
            }
            let own = coordinates_of(&identity, &variable, &mut geography)?;
            if query.includes(&name) {
                share(&mut shared, &name, &own)?;
            }
            Ok((variable, own))
        });
        match described {
            Ok((variable, own)) => readable.push((name, identity, variable, own)),
            Err(problem) => _ = left_out.insert(name, problem),
        }
    }
    let needed_dims =
        dimensions(shared.iter().filter_map(|(name, entry)| Some((name, entry.1.as_ref()?))));
    let all_dims =
        dimensions(readable.iter().flat_map(|variable| &variable.3).map(|(name, own)| (name, own)));
    for (name, identity, variable, own) in readable {
        if query.includes(&name) {
            check_repeats(&objects, &list.keys, &name, &variable).await?;
        }
        // A variable that is only described may yet meet any other.
        let dims = if query.includes(&name) { &needed_dims } else { &all_dims };
        let (shape, document) = variable_document(&identity, &variable, &own, dims);
        documents.push((format!("{name}/zarr.json"), document));
        let (points, is_outside_period) =
            (variable.grid.points(), Box::new(variable.cells_outside_period()));
        references
            .variables
            .insert(name, Fields { shape, cells: variable.cells, points, is_outside_period });
    }
    for (name, coordinate) in shared.into_iter().filter_map(|(name, entry)| Some((name, entry.1?)))
    {
        let (document, chunk) = coordinate_document(&name, &coordinate);
        documents.push((format!("{name}/zarr.json"), document));
        references.coordinates.insert(name, chunk);
    }
    let documents = documents.into_iter().map(|(key, document)| (key, document.to_string().into()));
    let locations = (objects.address(""), &list.source.location);
    Ok(VirtualStore {
        left_out,
        order,
        ..VirtualStore::of_group(locations, "", documents, references)
    })
}

/// Fails unless both fields of each pair that `variable` repeats have the same values. Fields that
/// differ may be of two ensemble members or scenarios (journal 303 and 1143).
async fn check_repeats(
    objects: &ObjectReader,
    keys: &[String],
    name: &str,
    variable: &Variable,
) -> Result<()> {
    let (repeats, points) = (&variable.repeats, variable.grid.points() as usize);
    let are_same = move |a: &[u8], b: &[u8]| a == b || have_same_values(a, b, points);
    let read = |Cell { file, bytes, .. }: Cell| {
        let key = &keys[file as usize];
        with_retries(move || {
            let span = ByteSpan::Range(bytes.clone());
            async move {
                let body = objects.get(key, span).await?;
                let body = body.ok_or_else(|| StorageError::Changing(objects.address(key)))?;
                Ok::<_, Error>(body.read().await?)
            }
        })
    };
    let mut compared_bytes = 0;
    let compare = |[kept, other]: [Cell; 2]| {
        compared_bytes += kept.bytes.end - kept.bytes.start;
        let is_too_much = compared_bytes > MAX_REPEATED_BYTES;
        async move {
            let [ours, theirs] =
                [&kept, &other].map(|cell| objects.address(&keys[cell.file as usize]));
            let timing = variable.timing_of(&kept);
            let difference = if is_too_much {
                "and too many others to compare"
            } else if !are_same(&read(kept).await?, &read(other).await?) {
                "with different values, as two ensemble members, scenarios or runs do"
            } else {
                return Ok(());
            };
            let problem = format!("{ours} and {theirs} both have {name} at {timing}, {difference}");
            Err(SourceError::file_set(&theirs, problem))
        }
    };
    stream::iter(repeats.clone()).map(compare).buffered(CONCURRENT_COMPARISONS).try_collect().await
}

/// The lengths of the axes before the grid, and the variable's Zarr metadata.
fn variable_document(
    Identity { parameter, level_type, step_type }: &Identity,
    variable: &Variable,
    coordinates: &[(String, Coordinate)],
    dimensions: &BTreeSet<String>,
) -> (Vec<u64>, Value) {
    let in_field = variable.grid.axes();
    let indexes = coordinates
        .iter()
        .filter_map(|(name, own)| own.axes.first().filter(|axis| axis.0 == *name));
    let before: Vec<_> = indexes.filter(|axis| !in_field.contains(axis)).cloned().collect();
    let (axes, leading) =
        ([&before[..], &in_field].concat(), before.iter().map(|axis| axis.1).collect());
    // A scalar cannot be a coordinate beside another variable's dimension of its name.
    let (displaced, kept): (Vec<_>, Vec<_>) = coordinates
        .iter()
        .partition(|(name, own)| own.axes.is_empty() && dimensions.contains(name));
    let names: Vec<_> = kept.iter().map(|(name, _)| name.as_str()).collect();
    let attributes = [
        ("long_name", parameter.long_name),
        ("standard_name", parameter.standard_name),
        ("units", parameter.units),
        ("GRIB_typeOfLevel", level_type),
        ("GRIB_stepType", step_type),
        ("GRIB_gridType", variable.grid.name()),
        ("coordinates", &names.join(" ")),
    ];
    let chunk: Vec<_> =
        before.iter().map(|_| 1).chain(in_field.iter().map(|axis| axis.1)).collect();
    let mut document = array_document("float32", &axes, &chunk, &attributes);
    for (name, own) in displaced {
        document["attributes"][format!("{OWN_LABEL}{name}")] = own.values[0].into();
    }
    let mut grib = json!({ "name": "grib", "configuration": { "dtype": "float32" } });
    let longest = variable.cells.iter().map(|cell| cell.bytes.end - cell.bytes.start).max();
    if longest > Some(max_field_bytes(4 * variable.grid.points())) {
        grib["configuration"]["longest_bytes"] = longest.into();
    }
    document["codecs"] = json!([document["codecs"][0], grib]);
    (leading, document)
}

/// The Zarr metadata of the coordinate `name`, and its one chunk.
fn coordinate_document(name: &str, Coordinate { axes, values }: &Coordinate) -> (Value, Bytes) {
    let (units, standard_name) = match name {
        "number" => ("1", "realization"),
        "time" => (DATE_UNITS, "forecast_reference_time"),
        "valid_time" => (DATE_UNITS, "time"),
        "step" => ("hours", "forecast_period"),
        "latitude" => ("degrees_north", "latitude"),
        "longitude" => ("degrees_east", "longitude"),
        "isobaricInhPa" => ("hPa", "air_pressure"),
        "isobaricInPa" => ("Pa", "air_pressure"),
        "heightAboveGround" => ("m", "height"),
        _ => ("", ""),
    };
    let attributes = [
        ("units", units),
        ("standard_name", standard_name),
        ("calendar", if units == DATE_UNITS { "proleptic_gregorian" } else { "" }),
        // xarray decodes a duration only if it is told to.
        ("dtype", if name == "step" { "timedelta64[ns]" } else { "" }),
    ];
    let is_whole = name == "number" || units == DATE_UNITS;
    let bytes = |&value: &f64| {
        if is_whole { (value.round() as i64).to_le_bytes() } else { value.to_le_bytes() }
    };
    let shape: Vec<_> = axes.iter().map(|axis| axis.1).collect();
    let document =
        array_document(if is_whole { "int64" } else { "float64" }, axes, &shape, &attributes);
    (document, values.iter().flat_map(bytes).collect())
}

/// The metadata of an uncompressed array. Those `attributes` that are empty are left out.
fn array_document(
    data_type: &str,
    axes: &[(String, u64)],
    chunk: &[u64],
    attributes: &[(&str, &str)],
) -> Value {
    let (dims, shape): (Vec<_>, Vec<_>) = axes.iter().cloned().unzip();
    let attributes: BTreeMap<_, _> =
        attributes.iter().copied().filter(|attribute| !attribute.1.is_empty()).collect();
    json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": shape,
        "data_type": data_type,
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": chunk } },
        "chunk_key_encoding": { "name": "default" },
        "fill_value": if data_type == "int64" { json!(0) } else { json!("NaN") },
        "codecs": [{ "name": "bytes", "configuration": { "endian": "little" } }],
        "dimension_names": dims,
        "attributes": attributes,
    })
}

/// The last two sections of a GRIB 2 field with so many `points`, whose constant value is NaN.
fn missing_field(points: u64) -> Bytes {
    let (count, value) = ((points as u32).to_be_bytes(), f32::NAN.to_be_bytes());
    let packing = [&[0, 0, 0, 21, 5][..], &count, &[0; 2], &value, &[0; 6]].concat();
    [&packing[..], &[0, 0, 0, 5, 7]].concat().into()
}

#[async_trait]
impl References for GribReferences {
    async fn find(&self, chunk: ChunkName<'_>) -> Result<Option<Reference>> {
        let Some(Fields { shape, cells, points, is_outside_period }) =
            self.variables.get(chunk.array)
        else {
            return Ok(self.coordinates.get(chunk.array).cloned().map(Reference::Inline));
        };
        let number = ravel(chunk.index.iter().copied().zip(shape.iter().copied()));
        let cell = cells.binary_search_by_key(&number, |cell| cell.number.into()).ok();
        if cell.is_none() && is_outside_period(number) {
            return Ok(Some(Reference::Inline(missing_field(*points))));
        }
        Ok(cell.map(|at| &cells[at]).map(|Cell { file, bytes, .. }| {
            Reference::Object(Arc::clone(&self.files[*file as usize]), Some(bytes.clone()))
        }))
    }
}
