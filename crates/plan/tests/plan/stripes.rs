//! Chunks that can be read in parts: clipped inputs, stripes and bands.

use gridshift_grid::{ChunkParts, Dataset, Period};
use gridshift_plan::{PhysicalPlan, SubShuffle};

use crate::sources::{archive, labelled, plan, source, times};

const YEARLY_P90: &str = "--chunks time=year,lat=75,lon=75 --reduce quantile:0.9 --by year";

/// `dataset`, in Blosc's usual blocks.
fn in_blocks(mut dataset: Dataset) -> Dataset {
    let variable = dataset.variables.get_mut("t2m").unwrap();
    variable.parts = Some(ChunkParts::new(0..variable.dims.len(), 512 << 10));
    dataset
}

/// So many hours from 2019 on, each of which is one chunk of this shape.
fn hourly(hours: u64, shape: &[(&str, u64)]) -> Dataset {
    let others = shape.iter().map(|&(dim, len)| (dim, len, len));
    let axes: Vec<_> = [("time", hours, 1)].into_iter().chain(others).collect();
    let labels = times(0..hours.cast_signed(), "hours since 2019-01-01", "standard");
    in_blocks(labelled(source(&axes), "time", labels))
}

fn sub_shuffles(plan: &PhysicalPlan) -> Vec<SubShuffle> {
    (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index)).collect()
}

#[test]
fn a_year_of_large_chunks_is_cut_into_stripes_that_read_little_twice() {
    let request = format!("--sel time=2019..2020 {YEARLY_P90}");
    let whole = plan(&archive(1), &request).unwrap();
    let striped = plan(&in_blocks(archive(1)), &request).unwrap();
    assert_eq!((whole.sub_shuffles(), striped.sub_shuffles()), (2, 60));
    assert!(striped.bytes_read() * 100 < whole.bytes_read() * 102);
    let second = striped.sub_shuffle(1);
    assert_eq!((second.label.as_str(), second.siblings), ("2019 lat=375:750", 30));
    assert_eq!(second.input(0).region.0[1..], [372..750, 0..22500]);
    assert_eq!(second.input(0).index, whole.sub_shuffle(0).input(0).index);
}

#[test]
fn the_inner_chunks_of_a_small_shard_stay_in_one_sub_shuffle() {
    let sub_shuffles = |shard: Option<[u64; 3]>| {
        let labels = times(0..8760, "hours since 2019-01-01", "standard");
        let axes = [("time", 8760, 1), ("lat", 750, 75), ("lon", 1500, 75)];
        let mut dataset = labelled(source(&axes), "time", labels);
        dataset.variables.get_mut("t2m").unwrap().shard_shape = shard.map(Vec::from);
        plan(&dataset, YEARLY_P90).unwrap().sub_shuffles()
    };
    assert!(sub_shuffles(None) > 10);
    assert_eq!(sub_shuffles(Some([1, 750, 1500])), 1);
    assert!((2..=3).contains(&sub_shuffles(Some([24, 375, 1500]))));
}

#[test]
fn small_chunks_stay_whole() {
    let era5 = hourly(8760, &[("lat", 721), ("lon", 1440)]);
    let region = plan(&era5, &format!("--isel lat=100:180 {YEARLY_P90}")).unwrap();
    assert_eq!(region.sub_shuffle(0).input(0).region.0, [0..1, 0..721, 0..1440]);
    assert_eq!(region.sub_shuffle(0).decoded_elements(), 8760 * 92 * 1440);
    assert_eq!(plan(&era5, YEARLY_P90).unwrap().sub_shuffles(), 1);
}

#[test]
fn levels_are_clipped_and_striped_before_rows() {
    let levels = hourly(8760, &[("level", 37), ("lat", 721), ("lon", 1440)]);
    let one = plan(&levels, &format!("--isel level=5:6 --isel lat=100:180 {YEARLY_P90}")).unwrap();
    assert_eq!(one.sub_shuffle(0).input(0).region.0, [0..1, 5..6, 92..184, 0..1440]);
    let all = sub_shuffles(&plan(&levels, YEARLY_P90).unwrap());
    assert_eq!((all.len(), all[1].label.as_str()), (10, "2019 level=4:8"));
}

#[test]
fn stripes_follow_the_order_in_which_a_chunk_stores_its_axes() {
    let mut dataset = hourly(8760, &[("lat", 4096), ("lon", 2048)]);
    dataset.variables.get_mut("t2m").unwrap().parts = Some(ChunkParts::new([2, 1, 0], 4));
    let first = plan(&dataset, YEARLY_P90).unwrap().sub_shuffle(0);
    assert_eq!(first.input(0).region.0, [0..1, 0..4096, 0..544]);
}

#[test]
fn an_append_moves_no_stripe() {
    let first_year = |hours| {
        let dataset = hourly(hours, &[("lat", 4000), ("lon", 8000)]);
        let mut all = sub_shuffles(&plan(&dataset, YEARLY_P90).unwrap());
        all.retain(|own| own.label.starts_with("2019 lat="));
        all.iter().map(SubShuffle::geometry_hash).collect::<Vec<_>>()
    };
    assert_eq!(first_year(8760).len(), 14);
    for hours in [8761, 12_000, 17_544, 100_000] {
        assert_eq!(first_year(hours), first_year(8760), "{hours} hours");
    }
}

#[test]
fn statistics_are_precomputed_for_small_chunks_whole_and_for_large_ones_in_fixed_bands() {
    for (lat, lon, expected) in [(721, 1440, 0..721), (3600, 7200, 75..225)] {
        let dataset = hourly(8760, &[("lat", lat), ("lon", lon)]);
        for rows in ["100:200", "140:160"] {
            let request = format!("--isel lat={rows} --isel lon=5:90 {YEARLY_P90}");
            let plan = plan(&dataset, &request).unwrap();
            let widened = plan.widen(&plan.sub_shuffle(0), Period::Year, None).unwrap();
            assert_eq!(widened.region().0, [0..8760, expected.clone(), 0..lon]);
        }
    }
}
