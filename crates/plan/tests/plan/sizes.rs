//! The commit, the tile and the file are each chosen by their bytes.

use gridshift_grid::{AxisChunks, Dataset};
use gridshift_plan::PhysicalPlan;

use crate::sources::{archive, labelled, plan, request, source, times};

const FILE_BYTES: u64 = 64_000_000;

/// So many hours from 1980 on, with these lengths and chunk lengths of `time`, `lat` and `lon`.
fn hourly([time, lat, lon]: [(u64, u64); 3]) -> Dataset {
    let dataset = source(&[("time", time.0, time.1), ("lat", lat.0, lat.1), ("lon", lon.0, lon.1)]);
    labelled(dataset, "time", times(0..time.0 as i64, "hours since 1980-01-01", "standard"))
}

fn chunk(plan: &PhysicalPlan) -> Vec<u64> {
    plan.stages()[0].outputs[0].parts[0].chunks.iter().map(AxisChunks::longest).collect()
}

#[test]
fn large_results_of_the_archive_have_no_more_files_than_their_bytes_need() {
    for request in
        ["--by day --reduce mean", "--by month --reduce mean", "--by day --reduce median", ""]
    {
        let plan = plan(&archive(1), request).unwrap();
        assert!(plan.result_files() <= plan.result_bytes() / FILE_BYTES, "{request}");
    }
}

#[test]
fn small_series_of_the_archive_are_committed_about_once_a_year() {
    let region = "--isel lat=10:110 --isel lon=10:110";
    for request in
        ["--over lat,lon --reduce mean", region, &format!("{region} --by day --reduce max")]
    {
        let plan = plan(&archive(1), request).unwrap();
        assert!((36..=46).contains(&plan.sub_shuffles()), "{request}: {}", plan.sub_shuffles());
        assert!(plan.result_files() <= 32 * plan.sub_shuffles(), "{request}");
    }
}

#[test]
fn a_copy_keeps_the_chunks_of_its_source_in_few_files_and_commits() {
    let plan = plan(&hourly([(8784, 1), (721, 721), (1440, 1440)]), "").unwrap();
    assert_eq!(
        (chunk(&plan), plan.sub_shuffles(), plan.result_files()),
        (vec![1, 721, 1440], 35, 549)
    );
}

#[test]
fn chunks_that_are_asked_for_are_kept_and_each_time_chunk_is_a_commit() {
    let dataset = hourly([(8784, 1), (20, 20), (30, 30)]);
    let daily = |chunks: &str| {
        let plan = plan(&dataset, &format!("--by day --reduce mean {chunks}")).unwrap();
        (chunk(&plan), plan.sub_shuffles())
    };
    assert_eq!(daily(""), (vec![109, 20, 30], 1));
    assert_eq!(daily("--chunks lat=10,lon=10"), (vec![366, 10, 10], 1));
    assert_eq!(daily("--chunks time=day"), (vec![1, 20, 30], 366));
}

#[test]
fn years_stay_apart_however_small_and_many_they_are() {
    let dataset = hourly([(100 * 8766, 24), (2, 2), (3, 3)]);
    for period in ["year", "month"] {
        let request = format!("--by {period} --reduce mean");
        let all = plan(&dataset, &request).unwrap();
        let some = plan(&dataset, &format!("--sel time=2010..2019 {request}")).unwrap();
        assert_eq!((all.sub_shuffles(), some.sub_shuffles()), (100, 10));
        assert_eq!(all.sub_shuffle(31).geometry_hash(), some.sub_shuffle(1).geometry_hash());
    }
}

#[test]
fn a_source_of_many_series_is_not_committed_series_by_series() {
    let series = hourly([(394_488, 394_488), (11250, 10), (22500, 10)]);
    let plan = plan(&series, "--reduce mean").unwrap();
    assert!(plan.sub_shuffles() <= 1024 && plan.result_files() <= 2000);
    assert_eq!(plan.input_chunks(), 1125 * 2250);
}

#[test]
fn an_append_moves_only_the_last_sub_shuffles() {
    let requests = [
        "--by day --reduce mean",
        "--by month --reduce max",
        "--by year --reduce quantile:0.9",
        "--isel lat=3:4 --isel lon=5:6",
        "--over lat,lon --reduce mean",
        "--over time --reduce mean",
        "",
    ];
    for (hours_a_chunk, lat, lon) in [(1, 721, 1440), (24, 90, 180), (31, 20, 30)] {
        for (options, is_for_updates) in requests.iter().flat_map(|own| [(own, true), (own, false)])
        {
            if !is_for_updates && (options.contains("over time") || lat < 90) {
                continue;
            }
            let logical = request(options).unwrap().to_plan().unwrap();
            let early_geometries = |days: u64| {
                let dataset = hourly([(24 * days, hours_a_chunk), (lat, lat), (lon, lon)]);
                let make =
                    if is_for_updates { PhysicalPlan::for_updates } else { PhysicalPlan::new };
                let plan = make(&dataset, &logical).unwrap();
                let all = (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index));
                let early = all.take_while(|own| own.region().0[0].end < 24 * 3000);
                early.map(|own| own.geometry_hash()).collect::<Vec<_>>()
            };
            let first = early_geometries(3600);
            assert!(!first.is_empty(), "{options} of {lat} x {lon} is one commit");
            for days in [3601, 3653, 3654, 3700, 3900, 4400] {
                let is_kept = early_geometries(days) == first;
                assert!(is_kept, "{options} of {lat} x {lon} at {days} days, {is_for_updates}");
            }
        }
    }
}
