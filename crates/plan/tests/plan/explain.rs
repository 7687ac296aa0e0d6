//! Snapshots of `gridshift plan`'s stages, whose numbers were checked by hand.

use serde_json::json;

use crate::sources::{archive, plan};

const MAIN_JOB: &str =
    "--sel time=2019..2020 --chunks time=year,lat=75,lon=75 --by year --reduce quantile:0.9";

#[test]
fn the_main_job_is_one_stage_with_one_branch() {
    let explain = plan(&archive(1), MAIN_JOB).unwrap().explain();
    let expected = "\
Stage 0: sub_shuffles=2
  Scan: t2m float32 [time=341880:359424, lat=0:11250, lon=0:22500] input_chunks=17544
  Shuffle: order statistics, tile=[8784, 75, 75]
  Branch: #0 #1 = quantile:0.9 over=[time] by=year
  Write: #0 as t2m float64 shape=[2, 11250, 22500] chunks=[1, 75, 75] zarr_groups=1 files=1892 codec=zstd:1
  Write: #1 as t2m_count int64 shape=[2, 11250, 22500] chunks=[1, 75, 75] zarr_groups=1 files=1892 codec=zstd:1
";
    assert_eq!(explain.to_string(), expected);

    let scan = json!({
        "array": "t2m", "stage": null, "dtype": "float32", "dims": ["time", "lat", "lon"],
        "indices": [[341_880, 359_424], [0, 11250], [0, 22500]], "chunks": [[1, 1], [11250, 11250], [22500, 22500]],
                "input_chunks": 17544,
    });
    let aggregate = json!({"functions": ["quantile:0.9"], "over": ["time"], "by": "year"});
    let write = |array, name, dtype| {
        json!({
            "array": array, "name": name, "is_intermediate": false, "dtype": dtype,
            "shape": [2, 11250, 22500], "chunks": [1, 75, 75],
            "zarr_groups": 1, "files": 1892, "codec": "zstd:1",
        })
    };
    let stage = json!({
        "sub_shuffles": 2, "dims": ["time", "lat", "lon"], "scans": [scan], "map": [],
        "shuffle": {"exchange": "order statistics", "tile": [8784, 75, 75]},
        "branches": [{"inputs": [], "aggregate": aggregate, "arrays": [0, 1]}], "tile_ops": [],
        "writes": [write(0, "t2m", "float64"), write(1, "t2m_count", "int64")],
    });
    assert_eq!(json!(explain), json!([stage]));
}

#[test]
fn a_rechunk_of_two_variables_is_two_stages_without_an_aggregate() {
    let mut dataset = archive(1);
    dataset.variables.insert("tp".into(), dataset.variables["t2m"].clone());
    let flags = "--sel time=2019..2020 --isel lat=:100 --isel lon=-50: --chunks time=year,lat=60";
    let stage = |index, name| {
        format!(
            "\
Stage {index}: sub_shuffles=2
  Scan: {name} float32 [time=341880:359424, lat=0:100, lon=22450:22500] input_chunks=17544
  Shuffle: gather, tile=[8784, 60, 50]
  Write: #0 as {name} float32 shape=[17544, 100, 50] chunks=[8784, 60, 50] zarr_groups=2 files=4 codec=blosc:lz4:5
"
        )
    };
    let explain = plan(&dataset, flags).unwrap().explain();
    assert_eq!(explain.to_string(), stage(0, "t2m") + &stage(1, "tp"));
}

#[test]
fn a_reduction_over_space_keeps_time() {
    let flags = "--isel time=:48 --chunks time=24 --over lat,lon --reduce mean --reduce max";
    let expected = "\
Stage 0: sub_shuffles=2
  Scan: t2m float32 [time=0:48, lat=0:11250, lon=0:22500] input_chunks=48
  Shuffle: partial aggregation, tile=[24, 11250, 22500]
  Branch: #0 #1 #2 = mean max over=[lat, lon]
  Write: #0 as t2m_mean float64 shape=[48, 1, 1] chunks=[24, 1, 1] zarr_groups=1 files=2 codec=zstd:1
  Write: #1 as t2m_max float64 shape=[48, 1, 1] chunks=[24, 1, 1] zarr_groups=1 files=2 codec=zstd:1
  Write: #2 as t2m_count int64 shape=[48, 1, 1] chunks=[24, 1, 1] zarr_groups=1 files=2 codec=zstd:1
";
    assert_eq!(plan(&archive(1), flags).unwrap().explain().to_string(), expected);
}

#[test]
fn a_mean_beside_a_quantile_has_an_exchange_of_its_own() {
    let explain = plan(&archive(1), &format!("{MAIN_JOB} --reduce mean")).unwrap().explain();
    let exchange = &json!(explain)[0]["shuffle"]["exchange"];
    assert_eq!(exchange, "order statistics + partial aggregation");
}
