//! Sources and requests for the tests, in few words.

use std::ops::Range;

use gridshift_grid::{
    AxisChunks, Dataset, Dtype, Encoding, InvalidRequest, Labels, RawTimes, Times, Variable,
};
use gridshift_plan::{CoordinateOrigin, PhysicalPlan, RequestFlags};

/// Hours from 1980 to 2024.
const HOURS: u64 = 394_488;

/// A source whose one variable, `t2m`, has these dimensions, lengths and chunk lengths.
pub fn source(axes: &[(&str, u64, u64)]) -> Dataset {
    let variable = Variable {
        dims: axes.iter().map(|(dim, ..)| (*dim).into()).collect(),
        shape: axes.iter().map(|(_, len, _)| *len).collect(),
        chunks: axes.iter().map(|(_, len, step)| AxisChunks::regular(*len, *step)).collect(),
        encoding: Encoding::plain(Dtype::F32),
        parts: None,
        shard_shape: None,
    };
    Dataset { variables: [("t2m".into(), variable)].into(), ..Dataset::default() }
}

pub fn labelled(mut dataset: Dataset, dim: &str, labels: Labels) -> Dataset {
    dataset.labels.insert(dim.into(), labels);
    dataset
}

pub fn times(values: impl IntoIterator<Item = i64>, units: &str, calendar: &str) -> Labels {
    let raw = RawTimes::Ints(values.into_iter().collect());
    Labels::Times(Times::decode(raw, units, calendar).unwrap())
}

/// 45 years of 11250 x 22500, in chunks of `hours` hours of the whole globe.
pub fn archive(hours: u64) -> Dataset {
    let dataset = source(&[("time", HOURS, hours), ("lat", 11250, 11250), ("lon", 22500, 22500)]);
    labelled(dataset, "time", times(0..HOURS as i64, "hours since 1980-01-01", "standard"))
}

pub fn request(options: &str) -> Result<RequestFlags, InvalidRequest> {
    let mut request = RequestFlags::default();
    for option in options.split_whitespace().collect::<Vec<_>>().chunks(2) {
        let (value, items) = (option[1], option[1].split(','));
        match option[0] {
            "--var" => request.vars.push(value.into()),
            "--sel" => request.sel.push(value.parse()?),
            "--isel" => request.isel.push(value.parse()?),
            "--chunks" => request.chunks = items.map(str::parse).collect::<Result<_, _>>()?,
            "--reduce" => request.reduce.push(value.parse()?),
            "--by" => request.by = Some(value.parse()?),
            "--over" => request.over = items.map(String::from).collect(),
            "--method" => request.method = value.parse()?,
            "--ddof" => request.ddof = value.parse().unwrap(),
            "--min-count" => request.min_count = value.parse()?,
            "--absent-chunks" => request.absent_chunks = value.parse()?,
            "--layout" => request.layout = value.parse()?,
            "--codec" => request.codec = Some(value.parse()?),
            other => panic!("no option {other}"),
        }
    }
    Ok(request)
}

pub fn plan(dataset: &Dataset, options: &str) -> Result<PhysicalPlan, InvalidRequest> {
    PhysicalPlan::new(dataset, &request(options)?.to_plan()?)
}

/// Every point of a box, in C order.
pub fn points(ranges: &[Range<u64>]) -> Vec<Vec<u64>> {
    ranges.iter().fold(vec![vec![]], |points, range| {
        let extend = |point: Vec<u64>| range.clone().map(move |at| [&point[..], &[at]].concat());
        points.into_iter().flat_map(extend).collect()
    })
}

/// The edges of the periods along `time` in the root of the result.
pub fn period_edges(plan: &PhysicalPlan) -> &[i64] {
    let time = plan.groups()[""].coordinate("time").unwrap();
    let CoordinateOrigin::Periods { periods, .. } = &*time.view.origin else {
        panic!("time is not grouped")
    };
    &periods.edges
}
