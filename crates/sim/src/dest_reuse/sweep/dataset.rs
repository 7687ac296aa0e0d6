//! The sweep's data: the states of the source, the edits, and the values that each should leave in DEST.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use object_store::{ObjectStoreExt, memory::InMemory};
use serde_json::json;

use crate::host::{bucket::resolve_now, zarr};

/// The calendar has years of equal length.
const YEAR_DAYS: f64 = 360.0;
/// The first day of 2019, counted from 1970.
const FIRST_DAY: f64 = 49.0 * YEAR_DAYS;

/// The values of each array, by its name. Every array runs along `time`.
pub(super) type Dataset = BTreeMap<String, Vec<f64>>;

/// A state of the source, which has two values of `x` for each year. Jobs take each year's mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Archive {
    Old,
    /// The first year is as before, the second has gained a value, and a third has come.
    New,
}

impl Archive {
    fn values(self) -> &'static [f32] {
        match self {
            Self::Old => &[1.0, 3.0, 4.0, f32::NAN],
            Self::New => &[1.0, 3.0, 4.0, 6.0, 7.0, 9.0],
        }
    }

    /// What a job makes of this state.
    pub fn result(self) -> Dataset {
        let mut dataset = Dataset::new();
        for year in self.values().chunks(2) {
            let valid = year.iter().filter(|value| !value.is_nan()).map(|&value| f64::from(value));
            let count = valid.clone().count() as f64;
            push_year(&mut dataset, valid.sum::<f64>() / count, count);
        }
        dataset
    }

    /// The source as Zarr. A chunk that both states share has the same version in both.
    pub fn store(self) -> Arc<InMemory> {
        static STORES: LazyLock<[Arc<InMemory>; 2]> = LazyLock::new(|| {
            let old = InMemory::new();
            Archive::Old.write(&old, 0);
            let new = old.fork();
            Archive::New.write(&new, 3);
            [old, new].map(Arc::new)
        });
        STORES[self as usize].clone()
    }

    /// Writes the metadata, and the chunks from the index `first` on.
    fn write(self, store: &InMemory, first: usize) {
        let put = |key: &str, bytes: Vec<u8>| {
            resolve_now(store.put(&key.into(), bytes.into())).expect("memory has room");
        };
        let len = self.values().len() as u64;
        let mut time = zarr::array("int64", &["time"], &[len], &[len]);
        time["attributes"] = json!({ "units": "days since 2019-01-01", "calendar": "360_day" });
        put("zarr.json", json!({ "zarr_format": 3, "node_type": "group" }).to_string().into());
        put("time/zarr.json", time.to_string().into());
        put("time/c/0", (0..len).flat_map(|half| (180 * half).to_le_bytes()).collect());
        put("x/zarr.json", zarr::array("float32", &["time"], &[len], &[1]).to_string().into());
        for (index, value) in self.values().iter().enumerate().skip(first) {
            put(&format!("x/c/{index}"), value.to_le_bytes().into());
        }
    }
}

fn push_year(dataset: &mut Dataset, mean: f64, count: f64) {
    let start = FIRST_DAY + YEAR_DAYS * dataset.get("time").map_or(0, Vec::len) as f64;
    let rows: [(_, &[f64]); 4] = [
        ("time", &[start]),
        ("time_bounds", &[start, start + YEAR_DAYS]),
        ("x", &[mean]),
        ("x_count", &[count]),
    ];
    for (name, row) in rows {
        dataset.entry(name.into()).or_default().extend(row);
    }
}

/// A change of a part of a store. Making one twice changes nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Edit {
    /// Adds a third year.
    Append,
    /// Gives the first two years of `x` this value.
    Region(u8),
    /// Adds the variable `y`.
    AddVariable,
}

impl Edit {
    pub fn apply(self, mut dataset: Dataset) -> Dataset {
        let years = dataset["time"].len();
        match self {
            Self::Append if years > 2 => {}
            Self::Append => push_year(&mut dataset, 20.0, 2.0),
            Self::Region(value) => dataset.entry("x".into()).or_default()[..2].fill(value.into()),
            Self::AddVariable => drop(dataset.insert("y".into(), vec![30.0; years])),
        }
        dataset
    }
}
