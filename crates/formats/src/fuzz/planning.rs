//! All that planning parses of sources other than Zarr, of plans, and of CF times.
//!
//! Memory is not bounded here, since planning runs in a child process that the kernel limits.
//! `fuzz-seeds/generate.py` has written the seeds, with each format's own library.

use std::{fs, panic::AssertUnwindSafe, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_fuzz::for_each_mutation;
use gridshift_grid::{Period, RawTimes, Times, index::product};
use gridshift_plan::{AbsentChunks, Grouping, LogicalPlan, RequestFlags};
use gridshift_reduce::Reduction;
use gridshift_storage::{Location, StoreProvider};
use hdf5_reader::checksum::jenkins_lookup3;
use object_store::{ObjectStore, memory::InMemory, prefix::PrefixStore};

use super::{check_plan, location, runtime, unpack};
use crate::{Result, open_catalog};

/// No table of references is written for a larger array: a real planner would run out of time.
const MAX_TABLE_ELEMENTS: u64 = 10_000;

/// The objects under [`location`]. All other locations are empty.
struct Stores(Arc<InMemory>);

#[async_trait]
impl StoreProvider for Stores {
    fn store(&self, wanted: &Location) -> gridshift_storage::Result<Arc<dyn ObjectStore>> {
        Ok(match wanted.to_string().strip_prefix(&location().to_string()) {
            Some(folder) => Arc::new(PrefixStore::new(self.0.clone(), folder)),
            None => Arc::new(InMemory::new()),
        })
    }

    async fn resolve_links(&self, location: &Location) -> gridshift_storage::Result<Location> {
        Ok(location.clone())
    }
}

fn seed_folder() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/fuzz-seeds"))
}

fn seeds(format: &str) -> Vec<Vec<u8>> {
    let read = |number| fs::read(seed_folder().join(format!("{format}-{number}"))).ok();
    let seeds: Vec<_> = (0..).map_while(read).collect();
    assert!(!seeds.is_empty(), "{format} has no seeds");
    seeds
}

/// `file` with valid checksums on its HDF5 object headers, so that mutations of those are parsed.
fn with_checksums(file: &[u8]) -> Bytes {
    let mut sealed = file.to_vec();
    for start in memchr::memmem::find_iter(file, b"OHDR\x02") {
        let mut seal = || {
            let flags = usize::from(*file.get(start + 5)?);
            let at = start + 6 + (flags & 0x20) / 2 + (flags & 0x10) / 4;
            let len = file.get(at..at + (1 << (flags & 3)))?;
            let body = len.iter().rev().fold(0, |sum, &byte| sum << 8 | usize::from(byte));
            let end = at + len.len() + body.min(file.len());
            let checksum = jenkins_lookup3(file.get(start..end)?).to_le_bytes();
            sealed.get_mut(end..end + 4).map(|old| old.copy_from_slice(&checksum))
        };
        seal();
    }
    sealed.into()
}

/// Whether a Zarr document in `input` may have an axis of 10,000 elements or more. Looking up a
/// million chunks of a coordinate takes a second, which is too long for each run of the tests.
fn has_long_axis(input: &[u8]) -> bool {
    memchr::memmem::find_iter(input, b"shape").any(|at| {
        input[at..input.len().min(at + 40)].windows(5).any(|run| run.iter().all(u8::is_ascii_digit))
    })
}

/// Plans a copy and a monthly mean of the source `name` in `input`, and opens its arrays.
async fn plan_source(input: &[u8], name: &str) -> Result<()> {
    let stores = Stores(Arc::new(unpack(input, with_checksums).await));
    let (source, tables) = (location().join(name), "s3://bucket/tables".parse()?);
    let copy = RequestFlags::default().to_plan()?;
    let catalog = open_catalog(&stores, &source, &(&copy).into()).await?;
    check_plan(&*catalog, &copy).await?;
    for (name, variable) in catalog.schema().stored_variables() {
        if product(variable.shape.iter().copied()) <= MAX_TABLE_ELEMENTS {
            let mut array = catalog.array(name);
            array.write_table(&stores, &tables).await?;
            array.open(&stores, AbsentChunks::Fill)?;
        }
    }
    let (reduce, by) = (vec![Reduction::of("mean")], Some(Period::Month.into()));
    let monthly = RequestFlags { reduce, by, ..RequestFlags::default() }.to_plan()?;
    check_plan(&*catalog, &monthly).await.ok();
    Ok(())
}

/// A target for each format, with the name of its source among the seed's files.
macro_rules! source_targets {
    ($($format:ident: $name:literal),*) => {$(
        #[test]
        fn $format() {
            let (runtime, seeds) = (AssertUnwindSafe(runtime()), seeds(stringify!($format)));
            for seed in &seeds {
                runtime.block_on(plan_source(seed, $name)).unwrap();
            }
            for_each_mutation!(&seeds, |input: &[u8]| {
                (cfg!(fuzzing) || !has_long_axis(input))
                    && runtime.block_on(plan_source(input, $name)).is_ok()
            });
        }
    )*};
}

source_targets!(netcdf_classic: "*.nc", netcdf_hdf5: "a.nc", grib: "a.grib", kerchunk_json: "refs");
source_targets!(kerchunk_parquet: "", icechunk_repository: "", zipped: "a.zip");

/// The input is the name of a source, among two NetCDF files.
#[test]
fn globs() {
    let (runtime, files) = (AssertUnwindSafe(runtime()), seeds("netcdf_classic").remove(0));
    let names = ["*.nc", "{0,1}.nc", "[0-1].n?", "[!2].nc"];
    for_each_mutation!(&names.map(Vec::from), |input: &[u8]| {
        let name = String::from_utf8_lossy(input);
        format!("{}/{name}", location()).parse::<Location>().is_ok()
            && runtime.block_on(plan_source(&files, &name)).is_ok()
    });
}

/// The fuzzer found this repository, whose damaged configuration kept the planner busy for ever.
#[test]
fn an_endless_icechunk_configuration_is_not_walked_through() {
    let repository = fs::read(seed_folder().join("endless-configuration")).unwrap();
    runtime().block_on(plan_source(&repository, "")).ok();
}

async fn plan_request(request: &LogicalPlan) -> Result<()> {
    let source = "synth://?years=2019..2020&grid=4x6".parse()?;
    let catalog = open_catalog(&Stores(Arc::default()), &source, &request.into()).await?;
    check_plan(&*catalog, request).await
}

#[test]
fn plans() {
    let text = fs::read_to_string(seed_folder().join("plans.jsonl")).unwrap();
    let seeds: Vec<_> = text.lines().map(Vec::from).collect();
    let runtime = AssertUnwindSafe(runtime());
    for_each_mutation!(&seeds, |input: &[u8]| {
        let request = LogicalPlan::from_json(&String::from_utf8_lossy(input));
        request.is_ok_and(|request| runtime.block_on(plan_request(&request)).is_ok())
    });
}

/// The lines of `input` are `--expr`, `--weights` or nothing, `--by`, `--sel` and `--reduce`.
fn flags(input: &str) -> Option<LogicalPlan> {
    let [expr, weights, by, sel, reduce] = input.lines().collect::<Vec<_>>().try_into().ok()?;
    let flags = RequestFlags {
        expr: Some(expr.parse().ok()?),
        weights: weights.parse().ok(),
        by: Some(by.parse().ok()?),
        sel: vec![sel.parse().ok()?],
        reduce: vec![reduce.parse().ok()?],
        ..RequestFlags::default()
    };
    flags.to_plan().ok()
}

#[test]
fn expressions() {
    let seeds = [
        "a=hypot(t2m, -2.5e1) ** 2 // 3\ncos(deg2rad(coords.lat))\nmonth\nlat=60..-9\nmean",
        "(t2m > 280) & ~(t2m % 7 == 1)\n\n5h:closed=right:offset=1h\ntime=2019-02..2020\nsum",
        "where(t2m < 0, 1, t2m)\n\ntime.dayofyear:window=5\nlon=0..180\nquantile:0.1,0.9",
    ];
    let runtime = AssertUnwindSafe(runtime());
    for_each_mutation!(&seeds.map(Vec::from), |input: &[u8]| {
        let request = flags(&String::from_utf8_lossy(input));
        request.is_some_and(|request| runtime.block_on(plan_request(&request)).is_ok())
    });
}

/// The lines of `input` are the units, the calendar, a grouping, and then one time each.
fn resample(input: &str) -> Option<()> {
    let mut lines = input.lines();
    let (units, calendar, by) = (lines.next()?, lines.next()?, lines.next()?);
    let raw = match lines.clone().map(str::parse).collect() {
        Ok(integers) => RawTimes::Ints(integers),
        Err(_) => RawTimes::Floats(lines.map(str::parse).collect::<Result<_, _>>().ok()?),
    };
    Times::datetime64_range(units, calendar);
    let times = Times::decode(raw, units, calendar).ok().filter(|times| times.count() > 0)?;
    let all = 0..times.count();
    for index in all.clone() {
        drop((times.label(index), times.period_label(Period::Month, index)));
    }
    times.resolution_nanos();
    let how = by.parse::<Grouping>().ok()?.resampling().ok()??;
    let (periods, _) = times.ascend(&all).then(|| times.resample(&how, &all, 1000))?.ok()?;
    drop((periods.units(), times.of_periods(&periods).label(0)));
    Some(())
}

#[test]
fn times() {
    let seeds = [
        "hours since 2019-01-01T00:00:00Z\nproleptic_gregorian\n5h:origin=epoch\n0\n24\n800",
        "days since 1582-10-01 12:00:00.5 -03:30\nstandard\nQS-DEC\n-1.5\n400.25",
        "months since 0001-1-1 0:0:0\n360_day\n2YE-JUN:label=left\n0\n90",
        "ns since 1850-02-28\nnoleap\n3D:offset=1h\n7\n900000000000000",
        "seconds since 1970-01-01 00:00:00 UTC\nstandard\nW-WED\n-90000\n9000000",
        "days since 1900-1-1\njulian\nMS\n0\n59",
    ];
    for_each_mutation!(&seeds.map(Vec::from), |input: &[u8]| {
        resample(&String::from_utf8_lossy(input)).is_some()
    });
}
