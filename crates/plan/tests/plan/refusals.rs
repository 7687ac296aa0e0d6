//! A bad request is refused with what to change, and a hostile one never panics.

use gridshift_grid::{Dataset, RawTimes, Times};
use gridshift_plan::PhysicalPlan;
use proptest::{prelude::*, sample::select};

use crate::sources::{archive, labelled, plan, request, source, times};

#[track_caller]
fn assert_refused(dataset: &Dataset, options: &str, expected: &str) {
    let refusal = plan(dataset, options).map(|_| ()).expect_err(options).to_string();
    assert!(refusal.contains(expected), "{options}: {refusal}");
}

#[test]
fn bad_requests_say_what_to_change() {
    let archive = archive(1);
    for (options, expected) in [
        ("--var tp", "no variable `tp`; choose from: t2m"),
        ("--chunks latitude=75", "no dimension `latitude`; choose from: lat, lon, time"),
        ("--sel time=2030..", "run from 1980-01-01 00:00 to 2024-12-31 23:00"),
        ("--sel time=2020..2019", "in that order"),
        ("--sel time=2019-02-29", "not a date of this calendar"),
        ("--sel time=2019-01-01-06", "not a date of this calendar"),
        ("--sel time=2019-01-01+02:00..", "not a date of this calendar"),
        ("--sel time=1/2/19..", "like 2019-01-31T06:00"),
        ("--sel time=1-2-19..", "like 2019-01-31T06:00"),
        ("--sel time=..2019010106", "like 2019-01-31T06:00"),
        ("--sel time=..201012", "like 2019-01-31T06:00"),
        ("--sel time=2019..2020,2020..2021", "count twice"),
        ("--sel time=2019,2019-03-01T05", "count twice"),
        ("--reduce median --method lower", "quantile:0.5:method=lower"),
        ("--reduce median --reduce mean --method inverted_cdf", "in place of median"),
        ("--sel lat=0..10", "--isel"),
        ("--sel time", "DIM=FIRST..LAST"),
        ("--isel lat=20000:", "within 0:11250"),
        ("--reduce quantile:90", "quantile:0.9"),
        ("--reduce quantile:nan", "between 0 and 1"),
        ("--reduce mode", "median, mean"),
        ("--reduce quantile:0.1 --reduce quantile:0.9", "quantile:0.1,0.9"),
        ("--reduce std --reduce std:ddof=1 --reduce quantile:0.9", "another job"),
        ("--reduce quantile:0.9:q=0.1", "a parameter twice"),
        ("--by D:closed=right:closed=left --reduce sum", "an option twice"),
        ("--by 4000000000D --reduce sum", "QS-DEC"),
        ("--by year", "--reduce mean"),
        ("--min-count all", "--reduce mean"),
        ("--min-count most --reduce sum", "a number, or all"),
        ("--ddof 1 --reduce mean", "var or std"),
        ("--by year --over lat --reduce mean", "add time to --over"),
        ("--reduce cov", "it takes 2 variables"),
        ("--chunks lat=year", "`lat` is not a time axis"),
        ("--chunks lat=0", "at least 1"),
        ("--chunks lat=5,lat=6", "twice"),
        ("--method best", "median_unbiased"),
        ("--codec zstd:99", "zstd[:-7..22]"),
        ("--var t2m --var t2m", "twice"),
        ("--over level --reduce sum", "no dimension `level`"),
    ] {
        assert_refused(&archive, options, expected);
    }
}

#[test]
fn sources_that_cannot_be_planned_are_refused() {
    let line = || source(&[("time", 3, 1)]);
    let dated = |days: &[i64]| {
        labelled(line(), "time", times(days.to_vec(), "days since 2000-1-1", "noleap"))
    };
    assert_refused(&dated(&[0, 2, 1]), "--by day --reduce sum", "go backwards");
    assert_refused(&dated(&[0, 1, 300_000_000]), "--by day --reduce sum", "periods");
    assert_refused(&dated(&[0, 1]), "", "but 2 labels");
    assert_refused(&line(), "--by day --reduce sum", "CF dates");
    assert_refused(&source(&[("x", 3, 1)]), "--reduce sum", "has no time dimension");
    assert_refused(&source(&[("x", 3, 0)]), "", "chunks that do not fit");
    assert_refused(&source(&[("x", 0, 1)]), "", "empty");
}

#[test]
fn the_shape_of_a_tile_does_not_choose_among_dimensions_of_dates() {
    let days = || times(0..40, "days since 2019-1-1", "noleap");
    let dataset = source(&[("time", 40, 40), ("valid", 40, 40)]);
    let dataset = labelled(labelled(dataset, "time", days()), "valid", days());
    let in_months = |flags| format!("--chunks valid=month --reduce mean {flags}");
    for unnamed in ["", "--by month", "--by month --over time,valid"] {
        assert_refused(&dataset, &in_months(unnamed), "several dimensions of dates");
    }
    for named in ["--over time", "--over valid", "--over valid --by month"] {
        plan(&dataset, &in_months(named)).expect(named);
    }
}

#[test]
fn counts_that_would_overflow_are_refused() {
    let cells = source(&[("y", 1 << 17, 1), ("x", 1 << 17, 1)]);
    let one_chunk = source(&[("y", 1 << 21, 1 << 21), ("x", 1 << 21, 1 << 21)]);
    assert_refused(&one_chunk, "--chunks y=16,x=16", "tiles in one sub-shuffle");
    assert_refused(&cells, "--chunks y=all,x=all", "input chunks in one sub-shuffle");
    let rows = source(&[("y", 1 << 22, 1), ("x", 8, 1)]);
    assert_refused(&rows, "--chunks y=1", "sub-shuffles");
    assert_refused(
        &source(&[("y", 1 << 40, 1 << 40), ("x", 1 << 40, 1 << 40)]),
        "",
        "bytes to read",
    );
}

proptest! {
    #[test]
    fn extreme_sizes_never_panic(
        sizes in prop::array::uniform6(select(&[1, 3, 1 << 31, 1 << 33, 1 << 55, u64::MAX][..])),
        index in select(&[i64::MIN, -1, 0, 1, i64::MAX][..]),
        reduce in select(&["", "--reduce median", "--reduce sum --over time,x"][..]),
    ) {
        let [len, step, width, stored, rule, other] = sizes;
        let dataset = source(&[("time", len, step), ("x", width, stored)]);
        let options = format!("--isel x={index}: --chunks time={rule},x={other} {reduce}");
        for sub_shuffle in plan(&dataset, &options).iter().flat_map(PhysicalPlan::largest) {
            sub_shuffle.input(sub_shuffle.inputs() - 1);
            sub_shuffle.tile(sub_shuffle.tiles() - 1);
            prop_assert!(sub_shuffle.largest_tile().region.elements() <= sub_shuffle.elements());
        }
    }

    #[test]
    fn any_date_is_read_or_refused(date in "-?[0-9]{1,12}([-/ T:.+Zé][0-9]{0,12}){0,7}") {
        let _ = Times::decode(RawTimes::Floats(vec![0.5]), &format!("days since {date}"), "standard");
    }
}

#[test]
fn a_request_survives_printing_and_the_wire() {
    let options = "--var t2m --sel time=2000-02-29T13.. --sel level=500 --isel lat=-5: \
        --chunks time=year,lat=75,lon=all --by month --over time,lat --reduce quantile:0.1,0.9 \
        --reduce std --method hazen --absent-chunks fill --layout rectilinear --codec blosc:zstd:3";
    let request = request(options).unwrap();
    assert_eq!(request.to_string(), options);
    let plan = request.to_plan().unwrap();
    assert_eq!(plan, serde_json::from_str(&serde_json::to_string(&plan).unwrap()).unwrap());
    assert_eq!(plan, postcard::from_bytes(&postcard::to_stdvec(&plan).unwrap()).unwrap());
}
