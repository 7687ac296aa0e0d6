//! The test oracle: the result that a workload must have, and checks of a run against it.

use std::{cmp::Ordering, sync::Arc};

use gridshift_plan::Codec;
use gridshift_reduce::Reduction;
use gridshift_storage::{INTERMEDIATES, Manifest};
use xxhash_rust::xxh3::xxh3_64;
use zarrs::{
    array::{Array, ArrayBytes},
    storage::{StoreKey, WritableStorageTraits, store::MemoryStore},
};

use crate::{
    Formula, Promise, Violation, Workload, checks::auditor::DestObjects, host::source::InputData,
};

/// A workload's result from a fault-free run on one node.
pub(crate) struct ReferenceResult {
    pub objects: DestObjects,
    pub manifests: Vec<Manifest>,
}

impl ReferenceResult {
    /// Whether `manifest` was made from inputs in the same versions as this result.
    pub fn has_versions_of(&self, manifest: &Manifest) -> bool {
        let identity = |manifest: &Manifest| (manifest.sub_shuffle, manifest.versions);
        self.manifests.iter().any(|expected| identity(expected) == identity(manifest))
    }

    pub fn check_manifest(&self, manifest: &Manifest) -> Result<(), Violation> {
        let Manifest { label, counts, files, versions, .. } = manifest;
        let expected =
            self.manifests.iter().find(|expected| expected.sub_shuffle == manifest.sub_shuffle);
        let is_same = expected.is_some_and(|expected| {
            (&expected.counts, &expected.versions, expected.files.len())
                == (counts, versions, files.len())
        });
        Promise::ExactlyOnce.check(is_same, || format!("{label} was committed with {counts:?}"))?;
        files.iter().try_for_each(|file| {
            let is_same = if file.key.starts_with(INTERMEDIATES) {
                let mut files = expected.iter().flat_map(|expected| &expected.files);
                files.any(|other| (&other.key, other.checksum) == (&file.key, file.checksum))
            } else {
                self.objects.get(&file.key).map(|b| xxh3_64(b)) == Some(file.checksum)
            };
            Promise::SameBytes.check(is_same, || {
                format!("{} of {label} is not what the inputs in its manifest give", file.key)
            })
        })
    }

    pub fn check_success(&self, seen: &DestObjects) -> Result<(), Violation> {
        let missing = self.objects.keys().find(|key| !seen.contains_key(*key));
        Promise::HonestSuccess.check(missing.is_none(), || format!("{missing:?} is missing"))?;
        let other = seen.iter().find(|&(key, bytes)| self.objects.get(key) != Some(bytes));
        let other = other.map(|(key, _)| key);
        Promise::SameBytes.check(other.is_none(), || format!("{other:?} has other bytes"))
    }

    /// Compares this result's values with those from a naive sort or sum of the input.
    pub fn check_values(&self, data: &InputData) -> Result<(), Violation> {
        let workload = &data.workload;
        let (rows, columns) =
            (workload.rows.clone().unwrap_or(0..workload.grid.0), workload.grid.1);
        let cells = (rows.start * columns) as usize..(rows.end * columns) as usize;
        let selected = |hour| data.hour(hour).take(cells.end).skip(cells.start).collect();
        let hours: Vec<Vec<f32>> = (0..workload.hours).map(selected).collect();
        if !workload.formulas.is_empty() {
            let mut formulas = workload.formulas.iter().enumerate();
            return formulas
                .try_for_each(|(number, formula)| self.check_formula(number, formula, &hours));
        }
        let valid = hours.iter().flatten().filter(|value| !value.is_nan()).count() as u64;
        let counted: u64 = self.manifests.iter().map(|manifest| manifest.counts.valid).sum();
        Promise::ExactlyOnce
            .check(counted == valid, || format!("{counted} of {valid} are valid"))?;

        if workload.reduce.is_none() {
            let stored = self.array("t2m", workload.codec).into_iter().map(u32::from_le_bytes);
            let is_same = stored.eq(hours.iter().flatten().map(|value| value.to_bits()));
            return Promise::SameBytes.check(is_same, || "the rechunk changed a value".into());
        }
        workload.reductions().try_for_each(|op| self.check_reduction(workload, op, &hours))
    }

    /// Compares the output with this `number`, as zarrs reads it, with a naive evaluation of `formula`.
    fn check_formula(
        &self,
        number: usize,
        formula: &Formula,
        hours: &[Vec<f32>],
    ) -> Result<(), Violation> {
        let store = Arc::new(MemoryStore::new());
        for (key, bytes) in &self.objects {
            store.set(&StoreKey::new(key).expect("a key"), bytes.clone()).expect("memory");
        }
        let name = Formula::name(number);
        let open = |path: String| Array::open(store.clone(), &path);
        let array = open(format!("/{name}/{name}"))
            .or_else(|_| open(format!("/{name}")))
            .expect("the output");
        let bytes: ArrayBytes =
            array.retrieve_array_subset(&array.subset_all()).expect("its chunks");
        let bytes = bytes.into_fixed().expect("numbers");
        let data_type = serde_json::json!(array.metadata())["data_type"].take();
        let stored: Vec<f64> = match data_type.as_str().unwrap_or_default() {
            "int8" => bytes.iter().map(|&byte| byte.into()).collect(),
            "int64" => {
                bytes.as_chunks().0.iter().map(|&bits| i64::from_ne_bytes(bits) as f64).collect()
            }
            "float32" => {
                bytes.as_chunks().0.iter().map(|&bits| f32::from_ne_bytes(bits).into()).collect()
            }
            _ => bytes.as_chunks().0.iter().map(|&bits| f64::from_ne_bytes(bits)).collect(),
        };
        let expected = formula.evaluate(hours).rows.concat();
        let is_equal = |(a, b): (&f64, &f64)| {
            a.partial_cmp(b).map_or(a.is_nan() && b.is_nan(), Ordering::is_eq)
        };
        let is_same = stored.len() == expected.len() && stored.iter().zip(&expected).all(is_equal);
        Promise::SameBytes.check(is_same, || format!("{formula:?} is not the oracle's"))
    }

    /// Compares the result of `op` with a naive sort or sum of the input's `hours`.
    fn check_reduction(
        &self,
        workload: &Workload,
        op: &Reduction,
        hours: &[Vec<f32>],
    ) -> Result<(), Violation> {
        let name = if workload.more_reductions.is_empty() {
            "t2m".into()
        } else {
            format!("t2m_{}", op.name())
        };
        let (mut expected, mut rest) = (Vec::new(), hours);
        for length in workload.periods() {
            let period = rest.split_off(..length as usize).expect("periods add up to the hours");
            expected.extend((0..period[0].len()).map(|cell| {
                let values = period.iter().map(|hour| hour[cell]).filter(|value| !value.is_nan());
                let mut values: Vec<f64> = values.map(f64::from).collect();
                (reduce(op, &mut values).to_bits(), values.len() as u64)
            }));
        }
        let [answers, counts] = [&name, "t2m_count"]
            .map(|name| self.array(name, workload.codec).into_iter().map(u64::from_le_bytes));
        let stored: Vec<_> = answers.zip(counts).collect();
        let ulps = u64::from(op.name() == "mean");
        let is_same = |(a, b): (&(u64, u64), &(u64, u64))| a.0.abs_diff(b.0) <= ulps && a.1 == b.1;
        let is_same = stored.len() == expected.len() && stored.iter().zip(&expected).all(is_same);
        Promise::SameBytes.check(is_same, || format!("the {op} is not the oracle's"))
    }

    /// The elements of a result array, in C order.
    fn array<const N: usize>(&self, name: &str, codec: Codec) -> Vec<[u8; N]> {
        let metadata = &self.objects[&format!("{name}/zarr.json")];
        let metadata: serde_json::Value = serde_json::from_slice(metadata).expect("metadata");
        let [shape, chunk] = ["/shape", "/chunk_grid/configuration/chunk_shape"].map(|at| {
            let lengths = metadata.pointer(at).cloned().unwrap_or_default();
            serde_json::from_value::<Vec<usize>>(lengths).expect("a shape")
        });
        let lift = |lengths: &[usize]| match *lengths {
            [rows, columns] => [1, rows, columns],
            _ => lengths.try_into().expect("three axes"),
        };
        let ([times, rows, columns], [long, high, wide]) = (lift(&shape), lift(&chunk));
        let mut array = vec![[0xa5; N]; times * rows * columns];
        for (key, bytes) in &self.objects {
            let Some(index) = key.strip_prefix(&format!("{name}/c/")) else { continue };
            let mut index = index.rsplit('/').map(|at| at.parse().expect("a chunk's index"));
            let [x, y, t]: [usize; 3] = std::array::from_fn(|_| index.next().unwrap_or(0));
            let bytes = match codec {
                Codec::None => bytes.to_vec(),
                _ => zstd::decode_all(&bytes[..]).expect("zstd"),
            };
            for (at, line) in bytes.as_chunks().0.chunks(wide).enumerate() {
                let (time, row) = (t * long + at / high, y * high + at % high);
                if time < times && row < rows {
                    let len = wide.min(columns - x * wide);
                    let start = (time * rows + row) * columns + x * wide;
                    array[start..][..len].copy_from_slice(&line[..len]);
                }
            }
        }
        array
    }
}

fn reduce(op: &Reduction, values: &mut [f64]) -> f64 {
    let level = match (op.name(), op.quantile_levels()) {
        _ if values.is_empty() => return f64::NAN,
        ("mean", _) => return values.iter().sum::<f64>() / values.len() as f64,
        ("median", _) => 0.5,
        ("min", _) => 0.0,
        ("max", _) => 1.0,
        (_, Some(levels)) => levels[0],
        _ => unreachable!("no workload asks for {op}"),
    };
    let place = (values.len() - 1) as f64 * level;
    let [low, high] = [place.floor(), place.ceil()]
        .map(|rank| *values.select_nth_unstable_by(rank as usize, f64::total_cmp).1);
    match op.parameter("method").map(ToString::to_string).as_deref() {
        Some("lower") => return low,
        Some("higher") => return high,
        _ => {}
    }
    // NumPy interpolates from the nearer end.
    match place.fract() {
        weight @ 0.5.. => high - (high - low) * (1.0 - weight),
        weight => low + (high - low) * weight,
    }
}
