//! Digests of the values that a plan reads, day by day. A later request computes them again, to tell
//! whether the source's name still stands for the same data (journal 3100).
//!
//! A digest depends on dates, cells and values, so a source may be copied, rechunked, extended or shortened.
//! Any other value changes it. Only if the source was packed anew are values compared within their rounding,
//! by a random projection: a sum with pseudo-random weights.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::{AxisChunks, Dataset, Encoding, Input, Period, Region, Times, index::length};
use gridshift_plan::{AbsentChunks, PhysicalPlan, split_qualified_name};
use gridshift_storage::{StoreProvider, Version};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Catalog, Result, Source, SourceArray,
    baselines::{baseline_name, hash, write_table},
    cf::decode::masked_value,
    parts::{Indices, TaggedPart, indices_read, time_of},
    read_chunks,
};

/// How much of a variable the client reads to compare it, or to record a sample of it.
const MAX_READ_BYTES: u64 = 256 << 20;
/// The most that the chunks of all threads take at once, unless one chunk is larger.
const MAX_HELD_BYTES: u64 = 64 << 20;
/// Chunks are listed, and handed to the threads, in batches of this many.
const BATCH_CHUNKS: usize = 1024;
/// By Hoeffding's inequality, rounding moves a projection further than this many times the root of
/// its summed squares once in 10^10 days.
const MAX_ROUNDINGS: f64 = 7.0;

/// The digests of some cells of one variable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputDigests {
    variable: String,
    /// The ranges of indices along each axis other than time.
    cells: Vec<Vec<[u64; 2]>>,
    days: Vec<Day>,
}

/// Evenly spaced steps of one day.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Day {
    date: String,
    /// The first step in seconds since 1970, the seconds to the next, and the number of steps.
    steps: [i64; 3],
    /// A hash of the versions of the chunks that held the day, and of its place in them (journal 3521).
    #[serde(default)]
    versions: u64,
    #[serde(flatten)]
    digest: Digest,
}

impl Day {
    fn seconds(&self) -> impl Iterator<Item = i64> {
        let [first, distance, count] = self.steps;
        (0..count.min(86_401)).map(move |at| first.wrapping_add(at.wrapping_mul(distance)))
    }
}

/// Each field is a sum over the elements that have a value, so their order does not matter.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Digest {
    count: u64,
    checksum: u64,
    /// Hashes of the types and the packing in which the values were stored.
    packing: u64,
    projection: f64,
    /// The squares of the most by which storing may have changed each value.
    rounding: f64,
    /// Whether a chunk was absent or damaged.
    #[serde(default)]
    lacks_chunks: bool,
}

impl Digest {
    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.packing = self.packing.wrapping_add(other.packing);
        self.projection += other.projection;
        self.rounding += other.rounding;
        self.lacks_chunks |= other.lacks_chunks;
    }

    /// Whether `now` has the same values. `None` if either has none, or the source has lost some.
    fn agrees_with(&self, now: &Self) -> Option<bool> {
        // An absent chunk of integers reads as a number, and a sparse store always lacks some.
        let has_lost = now.lacks_chunks && (!self.lacks_chunks || now.count < self.count);
        if self.count == 0 || now.count == 0 || has_lost && self.checksum != now.checksum {
            return None;
        }
        let tolerance = MAX_ROUNDINGS * (self.rounding.sqrt() + now.rounding.sqrt());
        let is_repacked = self.packing != now.packing
            && self.count == now.count
            && (self.projection - now.projection).abs() <= tolerance;
        Some(self.checksum == now.checksum || is_repacked)
    }
}

/// What a plan reads along time.
#[derive(Default, Serialize)]
pub struct DigestedInputs {
    inputs: Vec<InputDigests>,
    /// By the name of a computed baseline, a hash of the values that it is made of, if all were read.
    baselines: BTreeMap<String, String>,
}

/// Digests the elements that `plan` reads of each variable with dates. Blocks while it reads them.
/// Unless it `reads_all`, it takes evenly spread chunks of a large input.
pub fn digest_inputs(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
    reads_all: bool,
) -> Result<DigestedInputs> {
    let (dataset, mut all) = (catalog.dataset(), DigestedInputs::default());
    let mut known = BTreeMap::new();
    for stage in plan.stages() {
        let mut checksums = Vec::new();
        for (name, (indices, part)) in indices_read(dataset, stage) {
            let Some(time) = time_of(dataset, name) else { continue };
            if catalog.array(part).is_attached() {
                continue;
            }
            let key = hash(&(name, &indices));
            if !known.contains_key(&key) {
                let variable = DatedVariable::new(dataset, name, time);
                let (mut digests, is_whole) = variable.affordable_days(&indices, reads_all);
                let (parts, days) = (variable.parts(&digests), digests.days.len());
                let versions = list_versions(stores, catalog, &parts, days)?;
                let found = read(stores, catalog, &parts, days)?;
                for (at, day) in digests.days.iter_mut().enumerate() {
                    (day.versions, day.digest) = (versions[at], found[at]);
                }
                let sum = found.iter().fold(0_u64, |sum, day| sum.wrapping_add(day.checksum));
                known.insert(key.clone(), is_whole.then_some((name, sum)));
                all.inputs.push(digests);
            }
            checksums.push(known[&key]);
        }
        if let Some(checksums) = checksums.into_iter().collect::<Option<Vec<_>>>()
            && let Some(name) = baseline_name(dataset, stage)
        {
            all.baselines.insert(name, hash(&checksums));
        }
    }
    Ok(all)
}

/// The first of the `earlier` digests for which the source now has other values: its number, its variable
/// and a date. Blocks while it reads.
///
/// If all together take too much reading, it compares only the days whose chunks have other versions now,
/// and may take only some of those.
pub fn changed_input(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    earlier: Vec<InputDigests>,
) -> Result<Option<(usize, String, String)>> {
    let dataset = catalog.dataset();
    let names: BTreeSet<_> = earlier.iter().map(|digests| digests.variable.clone()).collect();
    let variables: BTreeMap<_, _> = names
        .iter()
        .filter_map(|name| Some((name, DatedVariable::new(dataset, name, time_of(dataset, name)?))))
        .collect();
    let variable_of = |digests: &InputDigests| {
        variables.get(&digests.variable).filter(|variable| variable.has_cells(digests))
    };
    let sizes =
        earlier.iter().filter_map(|own| Some(bytes_of(dataset, &variable_of(own)?.parts(own))));
    let is_large = sizes.fold(0, u64::saturating_add) > MAX_READ_BYTES;
    let changed = |number, digests: &InputDigests, day: &Day| {
        (number, split_qualified_name(&digests.variable).1.into(), day.date.clone())
    };
    // Digests of the same cells are read together, since a chunk may hold the days of several.
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (number, mut digests) in earlier.into_iter().enumerate() {
        let Some(variable) = variable_of(&digests) else { continue };
        if variable.has_only_other_steps(&digests) {
            return Ok(digests.days.first().map(|day| changed(number, &digests, day)));
        }
        digests.days.retain(|day| day.seconds().all(|seconds| variable.has_step(seconds)));
        if is_large {
            let (parts, days) = (variable.parts(&digests), digests.days.len());
            let mut versions = list_versions(stores, catalog, &parts, days)?.into_iter();
            digests.days.retain(|day| versions.next() != Some(day.versions));
        }
        if !digests.days.is_empty() {
            groups
                .entry((variable.name, digests.cells.clone()))
                .or_default()
                .push((number, digests));
        }
    }
    for group in groups.values() {
        let variable = &variables[&group[0].1.variable];
        let (digests, numbers) = variable.affordable_of(group);
        let found = read(stores, catalog, &variable.parts(&digests), digests.days.len())?;
        let mut pairs = digests.days.iter().zip(&found);
        if let Some(at) = pairs.position(|(day, now)| day.digest.agrees_with(now) == Some(false)) {
            return Ok(Some(changed(numbers[at], &digests, &digests.days[at])));
        }
    }
    Ok(None)
}

/// What an index along one axis adds to the hash of an element's place, and to the number of its day.
#[derive(Clone, Copy, Default)]
struct Tag {
    place: u64,
    day: usize,
}

impl Tag {
    fn plus(self, other: &Self) -> Self {
        Self { place: self.place.wrapping_add(other.place), day: self.day + other.day }
    }
}

type Part<'a> = TaggedPart<'a, Tag>;

struct DatedVariable<'a> {
    dataset: &'a Dataset,
    name: &'a str,
    time_axis: usize,
    times: &'a Times,
    /// The time of each step in seconds since 1970, and its index.
    steps: BTreeSet<(i64, u64)>,
}

impl<'a> DatedVariable<'a> {
    fn new(dataset: &'a Dataset, name: &'a str, (time_axis, times): (usize, &'a Times)) -> Self {
        let steps = (0..times.count()).map(|step| (seconds_of(times, step), step)).collect();
        Self { dataset, name, time_axis, times, steps }
    }

    fn steps_at(&self, seconds: i64) -> impl Iterator<Item = u64> {
        self.steps.range((seconds, 0)..=(seconds, u64::MAX)).map(|&(_, step)| step)
    }

    fn has_cells(&self, digests: &InputDigests) -> bool {
        let mut shape = self.dataset.variables[self.name].shape.clone();
        shape.remove(self.time_axis);
        let fits = |(ranges, len): (&Vec<[u64; 2]>, &u64)| ranges.iter().all(|[_, end]| end <= len);
        shape.len() == digests.cells.len() && digests.cells.iter().zip(&shape).all(fits)
    }

    fn has_step(&self, seconds: i64) -> bool {
        self.steps_at(seconds).next().is_some()
    }

    /// Whether the variable covers the time of `digests` with other steps, so that no day can be compared,
    /// as with means that are stamped at noon. One that only begins or ends within a day does not.
    fn has_only_other_steps(&self, digests: &InputDigests) -> bool {
        let all: BTreeSet<_> = digests.days.iter().flat_map(Day::seconds).collect();
        let ends = all.first().zip(all.last()).zip(self.steps.first().zip(self.steps.last()));
        let Some(((&first, &last), (&(start, _), &(end, _)))) = ends else { return false };
        self.steps.range((first, 0)..=(last, 0)).nth(1).is_some()
            && !all.range(start..=end).all(|&seconds| self.has_step(seconds))
            && !digests.days.iter().any(|day| day.seconds().all(|seconds| self.has_step(seconds)))
    }

    /// The days and cells of `indices`, without digests. Unless the client `reads_all`, those of a large
    /// input are the ones in evenly spread chunks. Also says whether they are all.
    fn affordable_days(&self, indices: &Indices, reads_all: bool) -> (InputDigests, bool) {
        let by_chunk = |(indices, cuts): (&BTreeSet<u64>, &AxisChunks)| {
            let indices = indices.iter().copied().collect::<Vec<_>>();
            let groups = indices.chunk_by(|a, b| cuts.chunk_at(*a) == cuts.chunk_at(*b));
            groups.map(<[u64]>::to_vec).collect::<Vec<_>>()
        };
        let chunks = &self.dataset.variables[self.name].chunks;
        let groups: Vec<_> = indices.iter().zip(chunks).map(by_chunk).collect();
        let (mut counts, mut is_whole) = (groups.iter().map(Vec::len).collect::<Vec<_>>(), true);
        loop {
            let spread = |(axis, groups): (usize, &Vec<Vec<u64>>)| {
                let (count, len) = (counts[axis], groups.len());
                // Later requests add periods beside the first and the last step.
                let chosen = |at: usize| {
                    if axis == self.time_axis {
                        (len - 1) - (count - 1 - at) * (len - 1) / (count - 1).max(1)
                    } else {
                        (2 * at + 1) * len / (2 * count)
                    }
                };
                (0..count).flat_map(|at| &groups[chosen(at)]).copied().collect()
            };
            let days = self.days_of(groups.iter().enumerate().map(spread).collect());
            let most = counts.iter_mut().max().expect("time is an axis");
            if reads_all
                || *most == 1
                || bytes_of(self.dataset, &self.parts(&days)) <= MAX_READ_BYTES
            {
                return (days, is_whole);
            }
            (*most, is_whole) = (most.div_ceil(2), false);
        }
    }

    /// The days of `earlier`, which all have the same cells, that are to be compared, and the number of the
    /// digests that each is from. The first digests are taken whole, up to the one that passes the limit on
    /// reads. Of the rest, it takes evenly spread days for as much again.
    fn affordable_of(&self, earlier: &[(usize, InputDigests)]) -> (InputDigests, Vec<usize>) {
        let choose = |whole: usize, stride: usize| {
            let days = || {
                earlier.iter().flat_map(|(number, own)| own.days.iter().map(|day| (*number, day)))
            };
            let chosen =
                days().take(whole).chain(days().skip(whole).skip(stride - 1).step_by(stride));
            let (numbers, days) = chosen.map(|(number, day)| (number, day.clone())).unzip();
            let digests = InputDigests { days, ..earlier[0].1.clone() };
            (bytes_of(self.dataset, &self.parts(&digests)), (digests, numbers))
        };
        let (mut whole, mut whole_bytes) = (0, 0);
        for (_, own) in earlier {
            if whole_bytes <= MAX_READ_BYTES {
                whole += own.days.len();
                whole_bytes = choose(whole, usize::MAX).0;
            }
        }
        let mut spread = (0..usize::BITS).map(|power| choose(whole, 1 << power));
        let fitting =
            spread.find(|(bytes, _)| *bytes <= whole_bytes.saturating_add(MAX_READ_BYTES));
        fitting.expect("the greatest stride takes no further day").1
    }

    /// The days and cells of the ascending `indices` along each axis, without digests.
    fn days_of(&self, mut indices: Vec<Vec<u64>>) -> InputDigests {
        let steps = indices.remove(self.time_axis).into_iter();
        let steps: BTreeMap<_, _> =
            steps.map(|step| (seconds_of(self.times, step), step)).collect();
        let mut days = Vec::<Day>::new();
        for (seconds, step) in steps {
            let date = self.times.period_label(Period::Day, step);
            match days.last_mut().filter(|day| day.date == date).map(|day| &mut day.steps) {
                Some([first, distance, count])
                    if *count == 1 || *first + *distance * *count == seconds =>
                {
                    (*distance, *count) = ((seconds - *first) / *count, *count + 1);
                }
                _ => days.push(Day {
                    date,
                    steps: [seconds, 0, 1],
                    versions: 0,
                    digest: Digest::default(),
                }),
            }
        }
        let ranges = |indices: &Vec<u64>| {
            let runs = indices.chunk_by(|a, b| a + 1 == *b);
            runs.map(|run| [run[0], run[0] + run.len() as u64]).collect()
        };
        InputDigests {
            variable: self.name.into(),
            cells: indices.iter().map(ranges).collect(),
            days,
        }
    }

    /// The stored elements of those days of `digests` of which the variable has all steps.
    fn parts(&self, digests: &InputDigests) -> Vec<Part<'a>> {
        let along = |(axis, ranges): (u64, &Vec<[u64; 2]>)| {
            let indices = ranges.iter().flat_map(|&[start, end]| start..end);
            indices.map(|at| (at, Tag { place: mix(at, axis), day: 0 })).collect()
        };
        let mut axes: Vec<Vec<_>> = (1..).zip(&digests.cells).map(along).collect();
        let mut steps = Vec::new();
        for (day, own) in digests.days.iter().enumerate() {
            if own.seconds().all(|seconds| self.has_step(seconds)) {
                for seconds in own.seconds() {
                    let tag = Tag { place: mix(seconds.cast_unsigned(), 0), day };
                    steps.extend(self.steps_at(seconds).map(|step| (step, tag)));
                }
            }
        }
        if steps.is_empty() {
            return Vec::new();
        }
        axes.insert(self.time_axis, steps);
        TaggedPart { name: self.name, axes, outer: Vec::new() }.split(self.dataset)
    }
}

/// The time of `step` to the nearest second, so that it does not depend on the units in which it is stored.
fn seconds_of(times: &Times, step: u64) -> i64 {
    (times.nanos_since_1970(step) + 500_000_000).div_euclid(1_000_000_000) as i64
}

fn mix(number: u64, seed: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), seed)
}

/// The indices of a part along one axis that lie in one chunk.
struct Slab {
    chunk: u64,
    stored: Range<u64>,
    indices: Vec<(u64, Tag)>,
}

fn slabs_of(dataset: &Dataset, part: &Part) -> Vec<Vec<Slab>> {
    let along =
        part.axes.iter().zip(&dataset.variables[part.name].chunks).map(|(indices, cuts)| {
            let mut by_chunk = BTreeMap::<_, Vec<_>>::new();
            for &(at, tag) in indices {
                by_chunk.entry(cuts.chunk_at(at)).or_default().push((at, tag));
            }
            let slab = |(chunk, indices)| Slab { chunk, stored: cuts.range(chunk), indices };
            by_chunk.into_iter().map(slab).collect()
        });
    along.collect()
}

/// The decoded size of the chunks that hold `parts`.
fn bytes_of(dataset: &Dataset, parts: &[Part]) -> u64 {
    let bytes = parts.iter().map(|part| {
        let width = dataset.variables[part.name].encoding.dtype.bytes() as u64;
        let along = |slabs: Vec<Slab>| slabs.iter().map(|slab| length(&slab.stored)).sum();
        slabs_of(dataset, part).into_iter().map(along).fold(width, u64::saturating_mul)
    });
    bytes.fold(0, u64::saturating_add)
}

/// The chunks of one part, ready to be read.
struct OpenPart<'a> {
    array: SourceArray,
    source: Arc<dyn Source>,
    encoding: &'a Encoding,
    slabs: Vec<Vec<Slab>>,
    outer: Tag,
    _table_folder: Option<TempDir>,
}

impl<'a> OpenPart<'a> {
    fn new(stores: &dyn StoreProvider, catalog: &'a dyn Catalog, part: &Part) -> Result<Self> {
        let all = Region(part.axes.iter().map(|indices| span_of(indices)).collect());
        let mut array = catalog.array(part.name);
        let table_folder = write_table(stores, &mut array, &all)?;
        Ok(Self {
            source: array.open(stores, AbsentChunks::Fill)?,
            array,
            encoding: &catalog.dataset().variables[part.name].encoding,
            slabs: slabs_of(catalog.dataset(), part),
            outer: part.outer.iter().fold(Tag::default(), Tag::plus),
            _table_folder: table_folder,
        })
    }

    /// All chunks, each as its slab along each axis.
    fn batches(&self) -> impl Iterator<Item = Vec<Vec<&Slab>>> {
        let counts: Vec<_> = self.slabs.iter().map(Vec::len).collect();
        let mut chunks = ndarray::indices(counts).into_iter().map(|place| {
            self.slabs.iter().enumerate().map(|(axis, own)| &own[place[axis]]).collect()
        });
        let next = move || Some(chunks.by_ref().take(BATCH_CHUNKS).collect::<Vec<_>>());
        std::iter::from_fn(next).take_while(|batch| !batch.is_empty())
    }

    /// How many chunks may be read at once.
    fn threads(&self) -> usize {
        let longest = |own: &Vec<Slab>| own.iter().map(|slab| length(&slab.stored)).max();
        let width = self.encoding.dtype.bytes() as u64;
        let chunk_bytes = self.slabs.iter().filter_map(longest).fold(width, u64::saturating_mul);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        ((MAX_HELD_BYTES / chunk_bytes) as usize).clamp(1, cores)
    }

    /// What the chunk of these `slabs` adds to the digest of each day.
    fn digest(&self, slabs: &[&Slab]) -> Result<BTreeMap<usize, Digest>> {
        let wanted = Region(slabs.iter().map(|slab| span_of(&slab.indices)).collect());
        let input = self.source.narrow(chunk_of(slabs), &wanted);
        let len = input.region.elements() as usize * self.encoding.dtype.bytes();
        // Readers write whole elements, so the buffer is aligned for the widest.
        let mut words = vec![0_u64; len.div_ceil(8)];
        let bytes = &mut bytemuck::cast_slice_mut(&mut words)[..len];
        let state = match read_chunks(&*self.source, std::slice::from_ref(&input), bytes, len) {
            Ok(versions) if versions == [Version::ABSENT] => ChunkState::Absent,
            Ok(_) => ChunkState::Sound,
            // A job reports the damage, if it needs this chunk.
            Err(error) if Failure::from(&error).kind == FailureKind::CorruptInput => {
                ChunkState::Damaged
            }
            Err(error) => return Err(error),
        };
        let packing = match &self.array {
            SourceArray::NetCdf(files) => files.array.packing_of(&input.region),
            _ => None,
        };
        let (values, mut digests) = (Stored::new(self.encoding, packing, state), BTreeMap::new());
        values.add(bytes, (slabs, &input.region.0), self.outer, &mut digests);
        Ok(digests)
    }
}

fn chunk_of(slabs: &[&Slab]) -> Input {
    Input {
        index: slabs.iter().map(|slab| slab.chunk).collect(),
        region: Region(slabs.iter().map(|slab| slab.stored.clone()).collect()),
    }
}

/// The digest of each of the `days` that `parts` are tagged with.
fn read(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    parts: &[Part],
    days: usize,
) -> Result<Vec<Digest>> {
    let (runtime, mut digests) = (Handle::current(), vec![Digest::default(); days]);
    for part in parts {
        let part = OpenPart::new(stores, catalog, part)?;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(part.threads()).build();
        let pool = pool.expect("the client can start threads");
        let digest = |slabs: &Vec<&Slab>| {
            let _runtime = runtime.enter();
            part.digest(slabs)
        };
        for batch in part.batches() {
            let found: Result<Vec<_>> = pool.install(|| batch.par_iter().map(digest).collect());
            // The chunks' order is kept, so the sums of floats do not depend on the threads.
            found?.iter().flatten().for_each(|(&day, own)| digests[day].add(own));
        }
    }
    Ok(digests)
}

/// The [`Day::versions`] of each of the `days` that `parts` are tagged with. Reads no chunk.
fn list_versions(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    parts: &[Part],
    days: usize,
) -> Result<Vec<u64>> {
    let mut hashes = vec![0_u64; days];
    for part in parts {
        let part = OpenPart::new(stores, catalog, part)?;
        let encoding = xxh3_64_with_seed(hash(part.encoding).as_bytes(), 0);
        for batch in part.batches() {
            let inputs: Vec<_> = batch.iter().map(|slabs| chunk_of(slabs)).collect();
            let versions = Handle::current().block_on(part.source.versions(&inputs))?;
            for (slabs, version) in batch.iter().zip(versions) {
                for Tag { place, day } in places_in(slabs, part.outer) {
                    hashes[day] = hashes[day].wrapping_add(mix(version.0, place ^ encoding));
                }
            }
        }
    }
    Ok(hashes)
}

/// For each day in the chunk of these `slabs`, a hash of where its elements lie in that chunk.
fn places_in(slabs: &[&Slab], outer: Tag) -> Vec<Tag> {
    slabs.iter().fold(vec![outer], |tags, slab| {
        let mut by_day = BTreeMap::<_, u64>::new();
        for (at, own) in &slab.indices {
            let sum = by_day.entry(own.day).or_default();
            *sum = sum.wrapping_add(mix(at - slab.stored.start, own.place));
        }
        let own = || by_day.iter().map(|(&day, &place)| Tag { place, day });
        tags.iter().flat_map(|tag| own().map(|own| tag.plus(&own))).collect()
    })
}

fn span_of(indices: &[(u64, Tag)]) -> Range<u64> {
    let all = || indices.iter().map(|&(at, _)| at);
    all().min().unwrap_or(0)..all().max().map_or(0, |last| last + 1)
}

#[derive(Clone, Copy, PartialEq)]
enum ChunkState {
    Sound,
    /// Its elements are the fill value.
    Absent,
    Damaged,
}

/// How the values of one chunk are stored.
struct Stored<'a> {
    encoding: &'a Encoding,
    packing: u64,
    /// The distance of two neighbouring values, if they are packed into integers.
    step: f64,
    state: ChunkState,
}

impl<'a> Stored<'a> {
    /// `own` is the packing of the chunk's file, if the reader has already unpacked it.
    fn new(encoding: &'a Encoding, own: Option<&Encoding>, state: ChunkState) -> Self {
        let Encoding { dtype, scale, offset, .. } = own.unwrap_or(encoding);
        let described = serde_json::json!([dtype, scale, offset, encoding.decoded]).to_string();
        let step = scale.filter(|_| !dtype.is_float()).unwrap_or(0.0).abs();
        Self { encoding, packing: xxh3_64_with_seed(described.as_bytes(), 0), step, state }
    }

    /// Adds the elements in `slabs` to the digests of their days. `bytes` has the elements of the ranges `held`.
    fn add(
        &self,
        bytes: &[u8],
        (slabs, held): (&[&Slab], &[Range<u64>]),
        tag: Tag,
        to: &mut BTreeMap<usize, Digest>,
    ) {
        let Some((slab, range)) = slabs.first().zip(held.first()) else {
            return self.add_value(bytes, tag.place, to.entry(tag.day).or_default());
        };
        let stride = bytes.len() / length(range) as usize;
        let inner = |at: u64| &bytes[(at - range.start) as usize * stride..][..stride];
        if slabs.len() > 1 {
            for (at, own) in &slab.indices {
                self.add(inner(*at), (&slabs[1..], &held[1..]), tag.plus(own), to);
            }
            return;
        }
        for run in slab.indices.chunk_by(|(_, one), (_, next)| one.day == next.day) {
            let digest = to.entry(tag.day + run[0].1.day).or_default();
            for (at, own) in run {
                self.add_value(inner(*at), tag.plus(own).place, digest);
            }
        }
    }

    fn add_value(&self, element: &[u8], place: u64, digest: &mut Digest) {
        let value = masked_value(self.encoding, element);
        digest.lacks_chunks |= self.state != ChunkState::Sound;
        if value.is_nan() || self.state == ChunkState::Damaged {
            return;
        }
        digest.count += 1;
        digest.checksum = digest.checksum.wrapping_add(mix(value.to_bits(), place));
        digest.packing = digest.packing.wrapping_add(self.packing);
        // JSON has no infinities, so the sums must stay finite.
        let value = value.clamp(f32::MIN.into(), f32::MAX.into());
        let weight = mix(place, 0).cast_signed() as f64 / i64::MAX as f64;
        digest.projection += weight * value;
        digest.rounding += (self.step / 2.0 + value.abs() * f64::from(f32::EPSILON)).powi(2);
    }
}
