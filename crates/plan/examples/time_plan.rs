//! Times the planner on 45 years of 11250 x 22500: `cargo run --release --example time_plan`.

use std::{hint::black_box, time::Instant};

use gridshift_grid::{
    AxisChunks, Dataset, Dtype, Encoding, InvalidRequest, Labels, Period, RawTimes, Times, Variable,
};
use gridshift_plan::{PhysicalPlan, RequestFlags};

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = black_box(work());
    println!("{what}: {:.2?}", start.elapsed());
    result
}

fn main() -> Result<(), InvalidRequest> {
    let (hours, lat, lon) = (394_488, 11250, 22500);
    let raw = RawTimes::Ints((0..hours as i64).collect());
    let times = timed("decode times", || Times::decode(raw, "hours since 1980-01-01", "standard"))?;
    let variable = Variable {
        dims: ["time", "lat", "lon"].map(String::from).into(),
        shape: vec![hours, lat, lon],
        chunks: vec![
            AxisChunks::regular(hours, 1),
            AxisChunks::regular(lat, lat),
            AxisChunks::regular(lon, lon),
        ],
        encoding: Encoding::plain(Dtype::F32),
        parts: None,
        shard_shape: None,
    };
    let dataset = Dataset {
        variables: [("t2m".into(), variable)].into(),
        labels: [("time".into(), Labels::Times(times))].into(),
        ..Dataset::default()
    };
    let reduce = vec!["quantile:0.9".parse()?];
    let mut request =
        RequestFlags { reduce, by: Some(Period::Year.into()), ..RequestFlags::default() };
    timed("plan 45 years", || PhysicalPlan::new(&dataset, &request.to_plan()?))?;
    request.sel.push("time=2019..2020".parse()?);
    let year =
        timed("plan 2 years", || PhysicalPlan::new(&dataset, &request.to_plan()?))?.sub_shuffle(0);
    timed("45,000 tiles", || {
        (0..year.tiles()).map(|tile| black_box(year.tile(tile))).for_each(drop);
    });
    timed("the tiles of one input", || year.tiles_of(0).map(u64::from).sum::<u64>());
    timed("the inputs of one tile", || year.inputs_of(0).map(u64::from).sum::<u64>());
    Ok(())
}
