//! A hash for each time step of some cells of a variable: of its chunks' versions, or of its values.
//!
//! Each is a sum over chunks or elements, so the hashes of several steps can be added. That of the values
//! depends only on dates, cells and decoded numbers, and so stays the same in a copy with other chunks.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::{Dataset, Encoding, Input, Region, Times, index::length};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{FetchLimits, Location, StoreProvider};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::runtime::Handle;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    Catalog, Error, Result, Source, SourceArray, Wanted,
    cf::decode::{bits_of, masked_value},
    input_records::seconds_of,
    parts::{TaggedPart, time_of},
};

/// The most that the chunks of all threads take at once, unless one chunk is larger.
const MAX_HELD_BYTES: u64 = 64 << 20;
/// Chunks are listed, and handed to the threads, in batches of this many.
const BATCH_CHUNKS: usize = 1024;
/// From here on, a `f64` does not hold every integer.
const MAX_EXACT_FLOAT: f64 = (1_u64 << 53) as f64;

/// The runs of indices along each axis other than time, each as its start and its end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cells(pub Vec<Vec<[u64; 2]>>);

impl Cells {
    /// Whether `dataset` has a variable `name` with these cells.
    pub fn fit(&self, dataset: &Dataset, name: &str) -> bool {
        let Some(variable) = dataset.variables.get(name) else { return false };
        let mut shape = variable.shape.clone();
        time_of(dataset, name).map(|(axis, _)| shape.remove(axis));
        let fits = |(runs, len): (&Vec<[u64; 2]>, &u64)| runs.iter().all(|[_, end]| end <= len);
        shape.len() == self.0.len() && self.0.iter().zip(&shape).all(fits)
    }
}

/// What is hashed of a step.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Hashed {
    /// The versions of its chunks, and its place in them. No chunk is read.
    Versions,
    /// The addresses of the objects that hold its chunks.
    Objects,
    Values,
}

/// Hashes the steps of these `cells` of the variable `name`.
pub(crate) struct StepHashes<'a> {
    pub stores: &'a dyn StoreProvider,
    pub catalog: &'a dyn Catalog,
    pub name: &'a str,
    pub cells: &'a Cells,
}

impl<'a> StepHashes<'a> {
    /// A hash for each step of the variable. It is 0 for those that are not among `steps`. Blocks.
    pub fn of(&self, what: Hashed, steps: &BTreeSet<u64>) -> Result<Vec<u64>> {
        let times = time_of(self.catalog.dataset(), self.name).map(|(_, times)| times);
        let mut hashes = vec![0_u64; times.map_or(1, Times::count) as usize];
        for part in self.parts(steps) {
            let part = OpenPart::new(self.stores, self.catalog, &part)?;
            for batch in part.batches() {
                for (step, hash) in part.hashes(what, &batch)? {
                    hashes[step] = hashes[step].wrapping_add(hash);
                }
            }
        }
        Ok(hashes)
    }

    /// The decoded size of the chunks that hold `steps`.
    pub fn bytes(&self, steps: &BTreeSet<u64>) -> u64 {
        let dataset = self.catalog.dataset();
        let bytes = self.parts(steps).into_iter().map(|part| {
            let width = dataset.variables[part.name].encoding.dtype.bytes() as u64;
            let along = |slabs: Vec<Slab>| slabs.iter().map(|slab| length(&slab.stored)).sum();
            slabs_of(dataset, &part).into_iter().map(along).fold(width, u64::saturating_mul)
        });
        bytes.fold(0, u64::saturating_add)
    }

    /// The stored elements of `steps`.
    fn parts(&self, steps: &BTreeSet<u64>) -> Vec<Part<'a>> {
        let dataset = self.catalog.dataset();
        let along = |(axis, runs): (u64, &Vec<[u64; 2]>)| {
            let indices = runs.iter().flat_map(|&[start, end]| start..end);
            indices.map(|at| (at, Tag { place: mix(at, axis), step: 0 })).collect()
        };
        let mut axes: Vec<Vec<_>> = (1..).zip(&self.cells.0).map(along).collect();
        if let Some((axis, times)) = time_of(dataset, self.name) {
            let place = |step| mix(seconds_of(Some(times), step).cast_unsigned(), 0);
            let tagged = |&step: &u64| (step, Tag { place: place(step), step: step as usize });
            axes.insert(axis, steps.iter().map(tagged).collect());
        }
        if steps.is_empty() {
            return Vec::new();
        }
        TaggedPart { name: self.name, axes, outer: Vec::new() }.split(dataset)
    }
}

/// What an index along one axis adds to the hash of an element's place, and to the number of its step.
#[derive(Clone, Copy, Default)]
struct Tag {
    place: u64,
    step: usize,
}

impl Tag {
    fn plus(self, other: &Self) -> Self {
        Self { place: self.place.wrapping_add(other.place), step: self.step + other.step }
    }
}

type Part<'a> = TaggedPart<'a, Tag>;

fn mix(number: u64, seed: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), seed)
}

/// The indices of a part along one axis that lie in one chunk.
struct Slab {
    chunk: u64,
    stored: Range<u64>,
    indices: Vec<(u64, Tag)>,
    /// For each step, a hash of where its indices lie in the chunk.
    places: Vec<Tag>,
}

fn slabs_of(dataset: &Dataset, part: &Part) -> Vec<Vec<Slab>> {
    let along =
        part.axes.iter().zip(&dataset.variables[part.name].chunks).map(|(indices, cuts)| {
            let mut by_chunk = BTreeMap::<_, Vec<(u64, Tag)>>::new();
            for &(at, tag) in indices {
                by_chunk.entry(cuts.chunk_at(at)).or_default().push((at, tag));
            }
            let slab = |(chunk, indices): (u64, Vec<(u64, Tag)>)| {
                let stored = cuts.range(chunk);
                let places =
                    indices.chunk_by(|(_, one), (_, next)| one.step == next.step).map(|run| {
                        let each = run.iter().map(|(at, tag)| mix(at - stored.start, tag.place));
                        Tag { place: each.fold(0, u64::wrapping_add), step: run[0].1.step }
                    });
                Slab { chunk, places: places.collect(), stored, indices }
            };
            by_chunk.into_iter().map(slab).collect()
        });
    along.collect()
}

/// The chunks of one part, ready to be read.
struct OpenPart<'a> {
    source: Arc<dyn Source>,
    encoding: &'a Encoding,
    /// A hash of what the stored numbers mean, unless the chunks' own versions cover that.
    meaning: u64,
    slabs: Vec<Vec<Slab>>,
    outer: Tag,
    _table_folder: Option<TempDir>,
}

impl<'a> OpenPart<'a> {
    fn new(stores: &dyn StoreProvider, catalog: &'a dyn Catalog, part: &Part) -> Result<Self> {
        let all = Region(part.axes.iter().map(|indices| span_of(indices)).collect());
        let (mut array, encoding) =
            (catalog.array(part.name), &catalog.dataset().variables[part.name].encoding);
        let table_folder = write_table(stores, &mut array, &all)?;
        // The encoding of joined NetCDF files changes when one with another packing is added.
        let described = (!matches!(array, SourceArray::NetCdf(_))).then_some(encoding);
        Ok(Self {
            source: array.open(stores, AbsentChunks::Fill)?,
            encoding,
            meaning: xxh3_64(serde_json::json!(described).to_string().as_bytes()),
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

    /// What the chunks in `batch` add to the hashes of their steps.
    fn hashes(&self, what: Hashed, batch: &[Vec<&Slab>]) -> Result<Vec<(usize, u64)>> {
        let (runtime, mut hashes) = (Handle::current(), Vec::new());
        match what {
            Hashed::Versions => {
                let inputs: Vec<_> = batch.iter().map(|slabs| chunk_of(slabs)).collect();
                for (slabs, version) in
                    batch.iter().zip(runtime.block_on(self.source.versions(&inputs))?)
                {
                    let hash = |tag: Tag| (tag.step, mix(version.0, tag.place ^ self.meaning));
                    hashes.extend(self.steps_in(slabs).into_iter().map(hash));
                }
            }
            Hashed::Objects => {
                for slabs in batch {
                    let object = runtime.block_on(self.source.object_of(&chunk_of(slabs)));
                    // A chunk that is made up, as by `synth://`, stands for itself.
                    let name = object.map_or_else(
                        || self.source.name(&chunk_of(slabs)),
                        |object| object.to_string(),
                    );
                    hashes.extend(
                        self.steps_in(slabs).iter().map(|tag| (tag.step, xxh3_64(name.as_bytes()))),
                    );
                }
            }
            Hashed::Values => {
                let pool = rayon::ThreadPoolBuilder::new().num_threads(self.threads()).build();
                let read = |slabs: &Vec<&Slab>| {
                    let _runtime = runtime.enter();
                    self.values_of(slabs)
                };
                let pool = pool.expect("the client can start threads");
                let found: Result<Vec<_>> = pool.install(|| batch.par_iter().map(read).collect());
                hashes.extend(found?.into_iter().flatten());
            }
        }
        Ok(hashes)
    }

    /// Each step in the chunk of these `slabs`, with a hash of where its elements lie in that chunk.
    fn steps_in(&self, slabs: &[&Slab]) -> Vec<Tag> {
        slabs.iter().fold(vec![self.outer], |tags, slab| {
            tags.iter().flat_map(|tag| slab.places.iter().map(|own| tag.plus(own))).collect()
        })
    }

    /// How many chunks may be read at once.
    fn threads(&self) -> usize {
        let longest = |own: &Vec<Slab>| own.iter().map(|slab| length(&slab.stored)).max();
        let width = self.encoding.dtype.bytes() as u64;
        let chunk_bytes = self.slabs.iter().filter_map(longest).fold(width, u64::saturating_mul);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        ((MAX_HELD_BYTES / chunk_bytes) as usize).clamp(1, cores)
    }

    /// What the values in the chunk of these `slabs` add to the hash of each step.
    fn values_of(&self, slabs: &[&Slab]) -> Result<BTreeMap<usize, u64>> {
        let wanted = Region(slabs.iter().map(|slab| span_of(&slab.indices)).collect());
        let (inputs, wanted) = ([chunk_of(slabs)], Some(&Wanted::from(&wanted)));
        let (input, limits) = (&inputs[0], FetchLimits::default());
        let len = input.region.elements() as usize * self.encoding.dtype.bytes();
        // Readers write whole elements, so the buffer is aligned for the widest.
        let (mut words, mut hashes) = (vec![0_u64; len.div_ceil(8)], BTreeMap::new());
        let bytes = &mut bytemuck::cast_slice_mut(&mut words)[..len];
        match self.source.fetch_and_read(&inputs, wanted, (bytes, len), &mut Vec::new(), limits) {
            Ok(_) => self.add(bytes, (slabs, &input.region.0), self.outer, &mut hashes),
            // A damaged chunk adds nothing, and so counts as changed.
            Err(error) if Failure::from(&error).kind == FailureKind::CorruptInput => {}
            Err(error) => return Err(error),
        }
        Ok(hashes)
    }

    /// Adds the elements in `slabs` to the hashes of their steps. `bytes` has the elements of the ranges `held`.
    fn add(
        &self,
        bytes: &[u8],
        (slabs, held): (&[&Slab], &[Range<u64>]),
        tag: Tag,
        hashes: &mut BTreeMap<usize, u64>,
    ) {
        if slabs.is_empty() {
            let hash = hashes.entry(tag.step).or_default();
            *hash = hash.wrapping_add(mix(self.value_bits(bytes), tag.place));
            return;
        }
        let stride = bytes.len() / length(&held[0]) as usize;
        let inner = |at: u64| &bytes[(at - held[0].start) as usize * stride..][..stride];
        if slabs.len() > 1 {
            for (at, own) in &slabs[0].indices {
                self.add(inner(*at), (&slabs[1..], &held[1..]), tag.plus(own), hashes);
            }
            return;
        }
        for run in slabs[0].indices.chunk_by(|(_, one), (_, next)| one.step == next.step) {
            let hash = hashes.entry(tag.step + run[0].1.step).or_default();
            let each =
                run.iter().map(|(at, own)| mix(self.value_bits(inner(*at)), tag.plus(own).place));
            *hash = each.fold(*hash, u64::wrapping_add);
        }
    }

    fn value_bits(&self, element: &[u8]) -> u64 {
        match masked_value(self.encoding, element) {
            value if value.is_nan() => f64::NAN.to_bits(),
            value if value.abs() >= MAX_EXACT_FLOAT => value.to_bits() ^ mix(bits_of(element), 0),
            value => value.to_bits(),
        }
    }
}

fn chunk_of(slabs: &[&Slab]) -> Input {
    Input {
        index: slabs.iter().map(|slab| slab.chunk).collect(),
        region: Region(slabs.iter().map(|slab| slab.stored.clone()).collect()),
    }
}

fn span_of(indices: &[(u64, Tag)]) -> Range<u64> {
    let all = || indices.iter().map(|&(at, _)| at);
    all().min().unwrap_or(0)..all().max().map_or(0, |last| last + 1)
}

/// If `array` needs a table of references to read `region`, writes one into the returned folder.
fn write_table(
    stores: &dyn StoreProvider,
    array: &mut SourceArray,
    region: &Region,
) -> Result<Option<TempDir>> {
    if !array.needs_table() {
        return Ok(None);
    }
    let folder = TempDir::new().map_err(|error| {
        let cause = object_store::Error::Generic { store: "local", source: error.into() };
        Error::store("create", "a temporary folder", cause)
    })?;
    let location = Location::from_typed(&folder.path().to_string_lossy())?;
    *array = array.clone().within(region);
    Handle::current().block_on(array.write_table(stores, &location))?;
    Ok(Some(folder))
}
