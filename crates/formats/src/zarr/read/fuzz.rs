//! All that planning reads of a source: metadata of both Zarr formats, attributes, time units and
//! the chunks of coordinates.
//!
//! Memory is not bounded here, since planning runs in a child process that the kernel limits.

use std::{panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use gridshift_fuzz::for_each_mutation;
use gridshift_grid::Period;
use gridshift_plan::RequestFlags;
use gridshift_reduce::Reduction;
use gridshift_storage::ObjectReader;
use object_store::ObjectStore;
use serde_json::{Value, json};

use super::ZarrCatalog;
use crate::{
    Result,
    fuzz::{check_plan, location, pack, runtime, split_once, unpack},
};

/// An array: its type's name in Zarr v2 and in v3, its fill value and its attributes.
struct Spec(&'static str, Value, Value, Value);

fn variables() -> [Spec; 4] {
    let packed = json!({ "scale_factor": 0.5, "add_offset": 273, "_FillValue": -1,
        "missing_value": [-2], "valid_range": [0, 99], "_Unsigned": "true", "coordinates": "x" });
    let masked = json!({ "_FillValue": "AAAAAAAA+H8=", "grid_mapping": "x", "units": "K" });
    [
        Spec("<i2", json!("int16"), json!(-1), packed),
        Spec(">f4", json!("float32"), json!("NaN"), masked),
        Spec("|b1", json!("bool"), json!(false), json!({ "cell_methods": "time: mean" })),
        Spec("<u8", json!("uint64"), json!(0), json!({ "units": "days since 1900-1-1" })),
    ]
}

fn times() -> Vec<(Spec, Vec<u8>)> {
    let integers = [0_i64, 24, 800, 9000].map(i64::to_le_bytes).concat();
    let floats = [-0.5_f64, 1.25, 40.0, 400.0].map(f64::to_le_bytes).concat();
    let cf = |units: &str, calendar: &str| json!({ "units": units, "calendar": calendar });
    let int = |attributes| (Spec("<i8", json!("int64"), json!(-9), attributes), integers.clone());
    let float =
        |attributes| (Spec("<f8", json!("float64"), json!("NaN"), attributes), floats.clone());
    let hours = json!({ "unit": "h", "scale_factor": 1 });
    let dates = json!({ "name": "numpy.datetime64", "configuration": hours });
    vec![
        int(cf("hours since 2019-01-01T00:00:00Z", "proleptic_gregorian")),
        int(cf("days since 1582-10-01 12:00:00.5 -03:30", "standard")),
        float(cf("days since 0001-1-1 0:0:0", "360_day")),
        float(cf("days since 1850-02-28", "noleap")),
        int(cf("seconds since 1970-01-01 00:00:00 UTC", "julian")),
        (Spec("<M8[h]", dates, json!(-9), json!({ "bounds": "x" })), integers.clone()),
    ]
}

fn labels() -> [(Spec, Vec<u8>); 4] {
    let sized = |name: &str| json!({ "name": name, "configuration": { "length_bytes": 4 } });
    let spec = |v2, v3, fill| Spec(v2, v3, fill, json!({}));
    [
        (spec("<f4", json!("float32"), json!(0)), [2_f32, 1.0].map(f32::to_le_bytes).concat()),
        (spec("<U1", sized("fixed_length_utf32"), json!("")), b"a\0\0\0b\0\0\0".into()),
        (spec("|S4", sized("null_terminated_bytes"), json!("")), b"ab\0\0cdef".into()),
        (spec("|O", json!("string"), json!("")), b"\x02\0\0\0\x01\0\0\0a\x01\0\0\0b".into()),
    ]
}

/// The metadata objects of one array.
fn documents(is_v2: bool, name: &str, spec: &Spec, dims: &[&str]) -> Vec<(String, Vec<u8>)> {
    let Spec(v2, v3, fill, attributes) = spec;
    let shape: Vec<u64> = dims.iter().map(|&dim| if dim == "time" { 4 } else { 2 }).collect();
    let document =
        |key: &str, value: Value| (format!("{name}/{key}"), value.to_string().into_bytes());
    if is_v2 {
        let mut attributes = attributes.clone();
        attributes["_ARRAY_DIMENSIONS"] = json!(dims);
        let filters = (*v2 == "|O").then(|| json!([{ "id": "vlen-utf8" }]));
        let compressor = (name == "v").then(|| json!({ "id": "zlib", "level": 1 }));
        let array = json!({ "zarr_format": 2, "shape": shape, "chunks": shape, "dtype": v2,
            "order": "C", "fill_value": fill, "filters": filters, "compressor": compressor });
        return vec![document(".zarray", array), document(".zattrs", attributes)];
    }
    let plain = json!({ "name": "bytes", "configuration": { "endian": "little" } });
    let codec = if v3 == "string" { json!({ "name": "vlen-utf8" }) } else { plain };
    let grid = if name == "v" && v3 == "int16" {
        let edges = json!({ "kind": "inline", "chunk_shapes": [[1, [1, 3]], 2, [2]] });
        json!({ "name": "rectilinear", "configuration": edges })
    } else {
        json!({ "name": "regular", "configuration": { "chunk_shape": shape } })
    };
    let array = json!({ "zarr_format": 3, "node_type": "array", "shape": shape, "data_type": v3,
        "chunk_grid": grid, "chunk_key_encoding": { "name": "v2" }, "fill_value": fill,
        "codecs": [codec], "attributes": attributes, "dimension_names": dims });
    vec![document("zarr.json", array)]
}

fn seeds() -> Vec<Vec<u8>> {
    let (variables, labels, mut seeds) = (variables(), labels(), Vec::new());
    for (number, (time, time_chunk)) in times().iter().enumerate() {
        let (variable, (x, x_chunk)) = (&variables[number % 4], &labels[number % 4]);
        for is_v2 in [true, false] {
            let (key, group) = if is_v2 {
                (".zgroup", r#"{"zarr_format":2}"#)
            } else {
                ("zarr.json", r#"{"zarr_format":3,"node_type":"group","attributes":{"a":NaN}}"#)
            };
            let mut objects = vec![(key.to_owned(), group.into())];
            objects.extend(documents(is_v2, "time", time, &["time"]));
            objects.extend(documents(is_v2, "v", variable, &["time", "y", "x"]));
            objects.extend(documents(is_v2, "x", x, &["x"]));
            objects.push(("time/0".into(), time_chunk.clone()));
            objects.push(("x/0".into(), x_chunk.clone()));
            seeds.push(pack(&objects));
        }
    }
    seeds
}

/// Whether a type may have elements of 10 kB or more. Such an input is not wrong, but may take
/// gigabytes, and it is the kernel that stops a real planner then.
fn has_wide_elements(input: &[u8]) -> bool {
    let is_wide = |rest: &[u8]| rest.iter().take_while(|byte| byte.is_ascii_digit()).count() > 4;
    let before_widths = ["length_bytes\":", "U", "V", "\"r"];
    before_widths.iter().any(|word| {
        memchr::memmem::find_iter(input, word).any(|at| is_wide(&input[at + word.len()..]))
    })
}

/// Does what the planner does, for a rechunk and for a reduction by month.
async fn plan(input: &[u8]) -> Result<()> {
    let store: Arc<dyn ObjectStore> = Arc::new(unpack(input, Bytes::copy_from_slice).await);
    let (location, reduce) = (location(), vec![Reduction::of("mean")]);
    let sel = vec!["time=0001..2100-02-03T04".parse().unwrap()];
    let monthly =
        RequestFlags { sel, reduce, by: Some(Period::Month.into()), ..RequestFlags::default() };
    for request in [RequestFlags::default(), monthly] {
        let request = request.to_plan()?;
        let objects = ObjectReader::in_store(&location, store.clone());
        let catalog = ZarrCatalog::read(objects, &(&request).into()).await?;
        check_plan(&catalog, &request).await?;
    }
    Ok(())
}

#[test]
fn a_vast_rectilinear_grid_is_refused_before_it_is_expanded() {
    for (usual, vast) in [
        ("[1,3]", "[1,2000000]"),
        ("[4,2,2]", "[4,4000000,2]"),
        ("[1,3]", "[9223372036854775807,3]"),
    ] {
        let seed = &seeds()[1];
        let (head, tail) = split_once(seed, usual.as_bytes()).unwrap();
        let error = runtime().block_on(plan(&[head, vast.as_bytes(), tail].concat())).unwrap_err();
        assert!(error.is_refusal() && error.to_string().contains("rectilinear grid"), "{error}");
    }
}

#[test]
fn a_string_label_that_passes_the_end_of_its_chunk_is_an_error_that_names_the_coordinate() {
    let mut source = seeds().swap_remove(7);
    assert_eq!(source.pop(), Some(b'b'));
    source.splice(source.len() - 4.., *b"\xff\0\0\0b");
    let error = runtime().block_on(plan(&source)).unwrap_err();
    assert!(error.to_string().contains("fuzzed/x"), "{error}");
}

#[test]
fn metadata() {
    let (runtime, seeds) = (AssertUnwindSafe(runtime()), seeds());
    for seed in &seeds {
        runtime.block_on(plan(seed)).unwrap();
    }
    for_each_mutation!(&seeds, |input: &[u8]| {
        !has_wide_elements(input) && runtime.block_on(plan(input)).is_ok()
    });
}
