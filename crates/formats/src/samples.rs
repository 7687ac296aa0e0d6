//! A few dated values of each variable that a plan reads. A later request reads them again, to tell
//! whether the source's name still stands for the same data (journal 2700).
//!
//! Values are compared, so a source may be copied, rechunked, repacked, extended or shortened.

use std::{collections::BTreeMap, ops::Range};

use gridshift_grid::{Dataset, Region, index::length};
use gridshift_plan::{AbsentChunks, Origin, PhysicalPlan, split_qualified_name};
use gridshift_storage::{StoreProvider, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Catalog, Result, SourceArray,
    baselines::{chunks_in, write_table},
    cf::decode::masked_value,
    parts::{index_in_part, index_in_whole, outermost, time_of},
    read_chunks,
};

/// The most chunks that are sampled of a variable.
const CHUNKS: u64 = 3;
/// How many elements of a chunk are looked at, to find values that are there and differ.
const DRAWS_PER_CHUNK: u64 = 256;
const MAX_SAMPLES_PER_CHUNK: usize = 8;
/// The client reads no larger chunk.
const MAX_CHUNK_BYTES: u64 = 1 << 30;

/// The samples of each variable.
pub type Samples = BTreeMap<String, Vec<Sample>>;

/// One value of a variable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    date: String,
    /// The index along each axis other than time.
    cell: Vec<u64>,
    value: f64,
    /// The most by which storing the value may have changed it.
    rounding: f64,
}

/// Samples the elements that `plan` reads of each variable with dates. Blocks while it reads them.
pub fn take_samples(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
) -> Result<Samples> {
    let (dataset, mut parts_read) = (catalog.dataset(), BTreeMap::<_, Vec<_>>::new());
    for (input, ranges) in plan.stages().iter().flat_map(|stage| stage.indices_read()) {
        if let Origin::Source { variable: part } = &input.origin
            && ranges.iter().all(|ranges| ranges.iter().any(|range| !range.is_empty()))
            && !catalog.array(part).is_attached()
        {
            parts_read.entry(outermost(dataset, part)).or_default().push((part, ranges));
        }
    }
    let mut all = Samples::new();
    for (name, parts) in parts_read {
        let Some((time_axis, times)) = time_of(dataset, name) else { continue };
        let samples = all.entry(name.clone()).or_default();
        for number in 0..CHUNKS {
            let (part, ranges) =
                &parts[(2 * number + 1) as usize * parts.len() / (2 * CHUNKS) as usize];
            let Some(chunk) = Chunk::read(stores, catalog, part, &draw(ranges, number))? else {
                continue;
            };
            let within = |(ranges, held): (&Vec<Range<u64>>, &Range<u64>)| {
                let cut =
                    ranges.iter().map(|range| range.start.max(held.start)..range.end.min(held.end));
                cut.filter(|range| !range.is_empty()).collect()
            };
            let ranges: Vec<_> = ranges.iter().zip(&chunk.region.0).map(within).collect();
            let most = samples.len() + MAX_SAMPLES_PER_CHUNK;
            for seed in (number * DRAWS_PER_CHUNK..).take(DRAWS_PER_CHUNK as usize) {
                let index = draw(&ranges, seed);
                // A value such as 0 mm of rain would otherwise make any two data sets look alike.
                if let Some((value, rounding)) = chunk.value(dataset, &index)
                    && samples.len() < most
                    && samples.iter().all(|known| (known.value - value).abs() > rounding)
                    && let Some(mut cell) = index_in_whole(dataset, part, index)
                {
                    let date = times.label(cell.remove(time_axis));
                    samples.push(Sample { date, cell, value, rounding });
                }
            }
        }
    }
    Ok(all)
}

/// A variable that now has other values for over two thirds of those `samples` that it still has, and the
/// date of one. Fewer pass for a correction of some steps. Blocks while it reads them.
pub fn contradicted_sample(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    samples: &Samples,
) -> Result<Option<(String, String)>> {
    let dataset = catalog.dataset();
    for (name, samples) in samples {
        let Some((time_axis, times)) = time_of(dataset, name) else { continue };
        let mut steps: BTreeMap<_, _> =
            samples.iter().map(|sample| (sample.date.clone(), Vec::new())).collect();
        for step in 0..times.count() {
            steps.entry(times.label(step)).and_modify(|steps| steps.push(step));
        }
        let (mut last, mut equal, mut differing) = (None::<Chunk>, 0, Vec::new());
        for sample in samples {
            let [step] = steps[&sample.date][..] else { continue };
            let (shape, mut index) = (&dataset.variables[name].shape, sample.cell.clone());
            index.insert(time_axis.min(index.len()), step);
            if index.len() != shape.len() || index.iter().zip(shape).any(|(at, len)| at >= len) {
                continue;
            }
            let (part, index) = index_in_part(dataset, name, index);
            if !last.as_ref().is_some_and(|chunk| chunk.holds(part, &index)) {
                drop(last.take());
                last = Chunk::read(stores, catalog, part, &index)?;
            }
            match last.as_ref().and_then(|chunk| chunk.value(dataset, &index)) {
                Some((value, rounding))
                    if (value - sample.value).abs() > rounding + sample.rounding =>
                {
                    differing.push(&sample.date);
                }
                Some(_) => equal += 1,
                None => {}
            }
        }
        if differing.len() > 2 * equal {
            return Ok(Some((split_qualified_name(name).1.into(), differing[0].clone())));
        }
    }
    Ok(None)
}

/// The stored elements of one chunk.
struct Chunk<'a> {
    variable: &'a str,
    region: Region,
    /// Readers write whole elements, so the buffer is aligned for the widest.
    words: Vec<u64>,
    /// The distance of two neighbouring values, if they are packed into integers.
    packing_step: f64,
}

impl<'a> Chunk<'a> {
    /// Reads the chunk that holds the element of `variable` at `index`, unless it is absent or too large.
    fn read(
        stores: &dyn StoreProvider,
        catalog: &dyn Catalog,
        variable: &'a str,
        index: &[u64],
    ) -> Result<Option<Self>> {
        let (schema, mut array) = (&catalog.dataset().variables[variable], catalog.array(variable));
        let element = Region(index.iter().map(|&at| at..at + 1).collect());
        let _table_folder = write_table(stores, &mut array, &element)?;
        let source = array.open(stores, AbsentChunks::Fill)?;
        let input = source.narrow(chunks_in(schema, &element).remove(0), &element);
        let len = input.region.elements().saturating_mul(schema.encoding.dtype.bytes() as u64);
        if len > MAX_CHUNK_BYTES {
            return Ok(None);
        }
        let mut words = vec![0_u64; len.div_ceil(8) as usize];
        let bytes = &mut bytemuck::cast_slice_mut(&mut words)[..len as usize];
        let versions = read_chunks(&*source, std::slice::from_ref(&input), bytes, len as usize)?;
        let own = match &array {
            SourceArray::NetCdf(files) => files.array.packing_of(&input.region),
            _ => None,
        };
        let packing = own.unwrap_or(&schema.encoding);
        let packing_step = packing.scale.filter(|_| !packing.dtype.is_float()).unwrap_or(0.0).abs();
        let chunk = Self { variable, region: input.region, words, packing_step };
        Ok((versions != [Version::ABSENT]).then_some(chunk))
    }

    fn holds(&self, variable: &str, index: &[u64]) -> bool {
        self.variable == variable
            && self.region.0.iter().zip(index).all(|(range, at)| range.contains(at))
    }

    /// The value at `index`, if it is finite, and its [`Sample::rounding`].
    fn value(&self, dataset: &Dataset, index: &[u64]) -> Option<(f64, f64)> {
        let encoding = &dataset.variables[self.variable].encoding;
        let along = self.region.0.iter().zip(index);
        let offset = along.fold(0, |offset, (range, at)| offset * length(range) + at - range.start);
        let (bytes, width): (&[u8], _) =
            (bytemuck::cast_slice(&self.words), encoding.dtype.bytes());
        let value = masked_value(encoding, &bytes[offset as usize * width..][..width]);
        let rounding = self.packing_step / 2.0 + value.abs() * f64::from(f32::EPSILON);
        value.is_finite().then_some((value, rounding))
    }
}

/// A pseudo-random index among `ranges`, which has some for each axis.
fn draw(ranges: &[Vec<Range<u64>>], seed: u64) -> Vec<u64> {
    let along = |(axis, ranges): (u64, &Vec<Range<u64>>)| {
        let place =
            xxh3_64_with_seed(&axis.to_le_bytes(), seed) % ranges.iter().map(length).sum::<u64>();
        ranges.iter().cloned().flatten().nth(place as usize).expect("the place is within the total")
    };
    (0..).zip(ranges).map(along).collect()
}
