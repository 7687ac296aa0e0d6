//! Whole plans, whose numbers were checked by hand.

use gridshift_grid::{AxisChunks, Dataset};
use gridshift_plan::{PhysicalPlan, SubShuffle};

use crate::sources::{archive, labelled, period_edges, plan, source, times};

const MAIN_JOB: &str = "--chunks time=year,lat=75,lon=75 --by year --reduce quantile:0.9";

fn summary(plan: &PhysicalPlan) -> String {
    let (first, parts) = (plan.sub_shuffle(0), &plan.stages()[0].outputs[0].parts);
    let chunk: Vec<_> = parts[0].chunks.iter().map(AxisChunks::longest).collect();
    format!(
        "{} sub-shuffles read {}; `{}` has {} tiles of {:?} in {} shards; {} x {:?} in {chunk:?} x {:?}",
        plan.sub_shuffles(),
        plan.input_chunks(),
        first.label,
        first.tiles(),
        first.tile(0).region.shape(),
        first.shards(),
        parts.len(),
        parts[0].shape,
        parts[0].chunks_per_shard,
    )
}

#[track_caller]
fn assert_plan(dataset: &Dataset, options: &str, expected: &str) {
    assert_eq!(summary(&plan(dataset, options).unwrap()), expected);
}

#[test]
fn two_of_45_years_read_only_those_two() {
    assert_plan(
        &archive(1),
        &format!("--sel time=2019..2020 {MAIN_JOB}"),
        "2 sub-shuffles read 17544; `2019` has 45000 tiles of [8760, 75, 75] in 946 shards; \
         1 x [2, 11250, 22500] in [1, 75, 75] x [1, 7, 7]",
    );
}

#[test]
fn a_year_is_the_same_in_any_request_and_small_on_the_wire() {
    let archive = archive(1);
    let all = plan(&archive, MAIN_JOB).unwrap();
    let two = plan(&archive, &format!("--sel time=2019..2020 {MAIN_JOB}")).unwrap();
    assert_eq!((all.sub_shuffles(), all.input_chunks()), (45, 394_488));
    assert_eq!(all.sub_shuffle(39).geometry_hash(), two.sub_shuffle(0).geometry_hash());
    assert!(postcard::to_stdvec(&all.sub_shuffle(39)).unwrap().len() < 200);
}

#[test]
fn jobs_over_the_whole_period_have_few_enough_tiles_and_files_for_one_leader() {
    assert_plan(
        &archive(1),
        "--reduce quantile:0.9",
        "1 sub-shuffles read 394488; `1980-01-01 00:00..2024-12-31 23:00` has 134144 tiles of \
         [394488, 43, 44] in 6798 shards; 1 x [1, 11250, 22500] in [1, 43, 44] x [1, 4, 5]",
    );
    assert_plan(
        &archive(1),
        "--chunks time=all,lat=10,lon=10",
        "1 sub-shuffles read 394488; `1980-01-01 00:00..2024-12-31 23:00` has 2531250 tiles of \
         [394488, 10, 10] in 60536 shards; 1 x [394488, 11250, 22500] in [394488, 10, 10] x [1, 6, 7]",
    );
}

#[test]
fn chunks_that_straddle_years_are_read_twice() {
    // There are 12,726 chunks of 31 hours, and 44 new years.
    let plan = plan(&archive(31), MAIN_JOB).unwrap();
    let aligned =
        (1..45).filter(|year| plan.sub_shuffle(*year).region().0[0].start.is_multiple_of(31));
    assert_eq!(plan.sub_shuffles(), 45);
    assert_eq!(plan.input_chunks(), 12_726 + 44 - aligned.count() as u64);
}

#[test]
fn a_quantile_gets_small_tiles_unasked() {
    assert_plan(
        &archive(1),
        "--sel time=2020 --by year --reduce median",
        "1 sub-shuffles read 8784; `2020` has 45000 tiles of [8784, 75, 75] in 946 shards; \
         1 x [1, 11250, 22500] in [1, 75, 75] x [1, 7, 7]",
    );
}

#[test]
fn chunks_of_one_cell_are_shuffled_in_larger_tiles() {
    assert_plan(
        &archive(1),
        "--sel time=2019 --isel lat=:100 --isel lon=:200 --chunks lat=1,lon=1 --reduce median",
        "1 sub-shuffles read 8760; `2019-01-01 00:00..2019-12-31 23:00` has 190 tiles of \
         [8760, 10, 11] in 190 shards; 1 x [1, 100, 200] in [1, 1, 1] x [1, 10, 11]",
    );
}

#[test]
fn a_series_of_regional_means_is_not_cut_into_hours() {
    let region = "--sel time=2019 --isel lat=:100 --isel lon=:200 --over lat,lon --reduce mean";
    let sub_shuffles = |options: &str| plan(&archive(1), options).unwrap().sub_shuffles();
    assert_eq!(sub_shuffles(region), 1);
    assert_eq!(sub_shuffles(&format!("{region} --chunks time=1")), 8760);
}

#[test]
fn a_yearly_chunk_holds_twelve_months() {
    assert_plan(
        &archive(1),
        "--sel time=2019..2020 --isel lat=:100 --isel lon=-50: --chunks time=year --by month --reduce mean",
        "2 sub-shuffles read 17544; `2019-01..2019-12` has 1 tiles of [8760, 100, 50] in 1 shards; \
         1 x [24, 100, 50] in [12, 100, 50] x [1, 1, 1]",
    );
}

#[test]
fn unequal_years_follow_the_layout() {
    let archive = archive(1);
    let parts = |options: &str| {
        let plan = plan(&archive, &format!("--chunks time=year {options}")).unwrap();
        let parts = plan.stages()[0].outputs[0].parts.iter();
        let shown = parts.map(|part| {
            format!("{}{:?}", part.period, part.chunks[0].lengths().collect::<Vec<_>>())
        });
        shown.collect::<Vec<_>>().join(" ")
    };
    assert_eq!(parts("--sel time=2019..2020"), "2019[8760] 2020[8784]");
    assert_eq!(parts("--sel time=2019..2020 --layout rectilinear"), "[8760, 8784]");
    assert_eq!(parts("--sel time=2017..2019-01"), "[8760, 8760, 8760]");
}

#[test]
fn a_source_chunked_in_space_is_cut_in_space_with_time_first() {
    let dataset = source(&[("lat", 300, 100), ("valid", 720, 30)]);
    let dataset = labelled(dataset, "valid", times(0..720, "days since 2000-01-01", "360_day"));
    let plan = plan(&dataset, "--chunks lat=40 --by year --reduce max").unwrap();
    let labels: Vec<_> =
        (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index).label).collect();
    assert_eq!(
        labels,
        ["2000 lat=0:200", "2000 lat=200:300", "2001 lat=0:200", "2001 lat=200:300"]
    );
}

#[test]
fn periods_without_times_are_tiles_without_inputs() {
    let dataset = labelled(
        source(&[("time", 2, 1)]),
        "time",
        times([5, 65], "days since 2000-1-1", "360_day"),
    );
    let plan = plan(&dataset, "--by month --reduce mean").unwrap();
    assert_eq!(period_edges(&plan), [10_800, 10_830, 10_860, 10_890]);
    let first = plan.sub_shuffle(0);
    assert_eq!((first.tile(1).groups, first.inputs_of(1).count()), (vec![Some(vec![0])], 0));
}

#[test]
fn without_var_all_are_planned_and_the_reduced_ones_come_first() {
    let mut dataset = source(&[("time", 4, 4), ("x", 2, 2)]);
    dataset.variables.insert("tp".into(), dataset.variables["t2m"].clone());
    dataset.variables.insert("height".into(), source(&[("x", 2, 2)]).variables["t2m"].clone());
    let plan = plan(&dataset, "--reduce mean").unwrap();
    let labels: Vec<_> = plan.largest().into_iter().map(|sub| sub.label).collect();
    assert_eq!(labels, ["t2m", "tp", "height"]);
}

#[test]
fn the_largest_sub_shuffles_have_the_longest_group_of_windows() {
    let days = times(0..830, "days since 1999-11-15", "standard");
    let dataset = labelled(source(&[("time", 830, 9), ("x", 2, 2)]), "time", days);
    let plan = plan(&dataset, "--by time.month:window=2 --reduce max").unwrap();
    let longest_group = |sub: SubShuffle| sub.largest_tile().keys?.1.lengths.iter().max().copied();
    let all = (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index));
    let largest = plan.largest().into_iter();
    assert_eq!(largest.map(longest_group).max(), all.map(longest_group).max());
}

#[test]
fn a_period_is_labelled_by_its_dates_whatever_the_variables_are_called() {
    let days = times(0..720, "days since 2000-01-01", "360_day");
    let mut dataset = labelled(source(&[("time", 720, 30), ("x y", 4, 2)]), "time", days);
    dataset.variables.insert("a=b c".into(), dataset.variables["t2m"].clone());
    let plan = plan(&dataset, "--by year --reduce mean").unwrap();
    assert_eq!(plan.sub_shuffle(1).label, "a=b c 2000 x y=2:4");
    assert_eq!(plan.periods(&plan.sub_shuffle(1)), [("2000".into(), 720)]);
}
