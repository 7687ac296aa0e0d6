//! Opening sources whose metadata is written as xarray writes it, and as it should not be written.

use std::fs;

use gridshift_formats::{Catalog, CatalogQuery, Result, open_catalog};
use gridshift_grid::{Dtype, Labels};
use gridshift_plan::RequestFlags;
use gridshift_storage::OsStores;
use serde_json::{Value, json};
use tempfile::TempDir;

/// A Zarr v2 group with `t2m` on `time` and `lat`.
struct V2Group(TempDir);

impl V2Group {
    fn new() -> Self {
        let group = Self(TempDir::new().expect("there is a temporary folder"));
        group.write(".zgroup", r#"{"zarr_format": 2}"#);
        group.write(".zattrs", r#"{"limit": NaN}"#);
        let packing =
            json!({ "scale_factor": 0.5, "coordinates": "height", "grid_mapping": "crs: lat" });
        group.array("t2m", "<i2", &["time", "lat"], packing);
        group.array("time", ">i8", &["time"], json!({ "units": "days since 2000-02-29" }));
        group.write("time/0", [0_i64, 1].map(i64::to_be_bytes).concat());
        group.array("lat", "<f4", &["lat"], json!({ "bounds": "lat_bounds" }));
        group.write("lat/0", [0.5_f32, -0.5].map(f32::to_le_bytes).concat());
        group.array("lat_bounds", "<f4", &["lat", "side"], json!({}));
        group.array("height", "<f8", &[], json!({}));
        group.array("crs", "<i4", &[], json!({}));
        group
    }

    fn array(&self, name: &str, dtype: &str, dims: &[&str], mut attributes: Value) {
        let shape = vec![2; dims.len()];
        let metadata = json!({
            "zarr_format": 2, "shape": shape, "chunks": shape, "dtype": dtype, "order": "C",
            "compressor": null, "filters": null, "fill_value": (name == "t2m").then_some(-1),
        });
        attributes["_ARRAY_DIMENSIONS"] = json!(dims);
        self.write(&format!("{name}/.zarray"), metadata.to_string());
        self.write(&format!("{name}/.zattrs"), attributes.to_string());
    }

    fn write(&self, key: &str, bytes: impl AsRef<[u8]>) {
        let path = self.0.path().join(key);
        fs::create_dir_all(path.parent().expect("it is in a folder")).expect("a folder is made");
        fs::write(path, bytes).expect("a file is written");
    }

    async fn open(&self, folder: &str, request: &CatalogQuery) -> Result<Box<dyn Catalog>> {
        open_catalog(&OsStores, &self.0.path().join(folder).to_string_lossy().parse()?, request)
            .await
    }

    async fn error(&self, request: &CatalogQuery) -> String {
        self.open("", request).await.err().expect("it does not open").to_string()
    }
}

fn of(var: &str) -> CatalogQuery {
    CatalogQuery::of_variables(&[var])
}

fn time_label(catalog: &dyn Catalog, index: u64) -> String {
    let Labels::Times(times) = &catalog.dataset().labels["time"] else { panic!("not times") };
    times.label(index)
}

#[tokio::test]
async fn coordinates_are_told_from_data_and_decoded() {
    let catalog = V2Group::new().open("", &CatalogQuery::default()).await.unwrap();
    let dataset = catalog.dataset();
    assert_eq!(dataset.variables.keys().collect::<Vec<_>>(), ["t2m"]);
    let coordinates = catalog.coordinates().keys().collect::<Vec<_>>();
    assert_eq!(coordinates, ["crs", "height", "lat", "lat_bounds", "time"]);
    let encoding = &dataset.variables["t2m"].encoding;
    assert_eq!((&encoding.missing[..], encoding.decoded), (&[0xffff][..], Dtype::F64));
    assert_eq!(catalog.variable_attributes("t2m")["_FillValue"], -1);
    assert_eq!(catalog.attributes()["limit"], "NaN");
    assert_eq!(time_label(&*catalog, 1), "2000-03-01 00:00");
    let lat = &dataset.labels["lat"];
    assert!(
        matches!(lat, Labels::Floats { values, single_precision: true } if values == &[0.5, -0.5])
    );
}

#[tokio::test]
async fn datetime64_is_time_too() {
    let group = V2Group::new();
    group.array("time", ">M8[h]", &["time"], json!({}));
    assert_eq!(time_label(&*group.open("", &of("t2m")).await.unwrap(), 1), "1970-01-01 01:00");
}

#[tokio::test]
async fn a_lone_array_is_named_after_its_folder() {
    let catalog = V2Group::new().open("t2m", &of("t2m")).await.unwrap();
    assert_eq!(catalog.dataset().variables["t2m"].dims, ["time", "lat"]);
}

#[tokio::test]
async fn a_faulty_array_fails_only_those_who_need_it() {
    let group = V2Group::new();
    group.array("land", "<U1", &["lat"], json!({}));
    group.write("torn/.zarray", r#"{"zarr_format": 2, "sha"#);
    group.open("", &of("t2m")).await.unwrap();
    assert!(group.error(&of("land")).await.contains("land: it holds text"));
    assert!(group.error(&of("torn")).await.contains("torn/.zarray is malformed"));
    assert!(group.error(&CatalogQuery::default()).await.contains("torn/.zarray is malformed"));
    assert!(group.error(&of("lat")).await.contains("variable `lat` is a coordinate; name a data"));

    group.write("lat/0", [0; 3]);
    assert!(group.error(&of("t2m")).await.contains("lat is truncated or corrupt"));
    group.write("lat/.zattrs", "[");
    assert!(group.error(&of("t2m")).await.contains("lat/.zattrs is malformed"));
}

#[tokio::test]
async fn times_that_cannot_be_decoded_stop_only_requests_that_use_them() {
    let group = V2Group::new();
    group.array("time", ">i8", &["time"], json!({ "units": "days since the flood" }));
    let query = |sel: &[&str]| {
        let sel = sel.iter().map(|text| text.parse().unwrap()).collect();
        let flags = RequestFlags { vars: vec!["t2m".into()], sel, ..RequestFlags::default() };
        CatalogQuery::from(&flags.to_plan().unwrap())
    };
    group.open("", &query(&[])).await.unwrap();
    assert!(group.error(&query(&["time=2019"])).await.contains("the flood"));
}

#[tokio::test]
async fn names_in_metadata_lead_nowhere() {
    let group = V2Group::new();
    group.write("inner/.zgroup", r#"{"zarr_format": 2}"#);
    group.array("inner/v", "<f4", &["../time"], json!({ "coordinates": "../lat /height" }));
    let outside = fs::read_to_string(group.0.path().join("t2m/.zarray")).unwrap();
    group.write("inner/.zmetadata", format!(r#"{{"metadata": {{"../t2m/.zarray": {outside}}}}}"#));
    let catalog = group.open("inner", &CatalogQuery::default()).await.unwrap();
    assert_eq!(catalog.dataset().variables.keys().collect::<Vec<_>>(), ["v"]);
    assert!(catalog.coordinates().is_empty() && catalog.dataset().labels.is_empty());
}

#[tokio::test]
async fn the_fingerprint_follows_the_requested_variables_alone() {
    let group = V2Group::new();
    let fingerprint = async || group.open("", &of("t2m")).await.unwrap().fingerprint(["t2m"]);
    let before = fingerprint().await;
    group.array("wind", "<f4", &["time"], json!({}));
    assert_eq!(fingerprint().await, before);
    group.array("t2m", "<i2", &["time", "lat"], json!({ "scale_factor": 0.25 }));
    assert_ne!(fingerprint().await, before);
}

#[tokio::test]
async fn a_folder_without_zarr_is_refused() {
    assert!(V2Group::new().open("nothing", &of("t2m")).await.err().unwrap().is_refusal());
}
