//! Which chunks of a variable are absent. A source that keeps its labels can still lose its chunks.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
    ops::Range,
    time::Duration,
};

use gridshift_grid::{
    AxisChunks, Concatenated, Dataset, Input, Labels, Region,
    index::{length, product, ravel, unravel},
};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, StoreProvider, Version, with_retries};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    label_set::{compress, decompress},
    runs::Runs,
    sources::{Selection, SourceVariable, Sources, length_along},
};
use crate::{Catalog, Result, SourceArray};

/// How many chunks are looked up at once.
const CHUNKS_PER_LOOKUP: u64 = 4096;
/// How long one planner looks up chunks. It has a minute in all.
const ROUND_TIME: Duration = Duration::from_secs(15);

/// The lookups that earlier planners of the same job have made.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChunkLookups(BTreeMap<u64, Bitmap>);

/// A bit for each chunk in C order, which is set if the chunk is absent.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Bitmap {
    len: u64,
    bytes: Vec<u8>,
}

fn is_set(bytes: &[u8], bit: u64) -> bool {
    bytes.get((bit / 8) as usize).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
}

impl Bitmap {
    fn push(&mut self, is_set: bool) {
        self.bytes.resize((self.len / 8 + 1) as usize, 0);
        self.bytes[(self.len / 8) as usize] |= u8::from(is_set) << (self.len % 8);
        self.len += 1;
    }
}

/// The chunks that were absent from one stored array. Positions count the elements that were read.
#[derive(Serialize, Deserialize)]
pub(super) struct Absences {
    /// Along each dimension, the array's first position, and how many positions lie in each chunk.
    axes: BTreeMap<String, (u64, AxisChunks)>,
    bitmap: String,
}

/// The chunks of one stored array that hold some of a [`Selection`].
struct ChunkGrid {
    variable: String,
    /// Along each dimension, each chunk with its positions.
    axes: BTreeMap<String, Vec<(u64, Range<u64>)>>,
}

/// The chunks that hold the `selection` of the variable `name`, or of the parts that it is joined from.
fn grids(dataset: &Dataset, name: &str, selection: &Selection, found: &mut Vec<ChunkGrid>) {
    let Some(Concatenated { dim, parts, order }) = dataset.concatenations.get(name) else {
        let variable = &dataset.variables[name];
        let along = |(dim, runs): (&String, &Runs)| {
            let own = variable.dims.iter().position(|own| own == dim);
            let chunks =
                own.map_or(AxisChunks::regular(1, 1), |axis| variable.chunks[axis].clone());
            (dim.clone(), chunks_of(runs, &chunks))
        };
        return found.push(ChunkGrid {
            variable: name.into(),
            axes: selection.iter().map(along).collect(),
        });
    };
    let lengths = parts.iter().map(|part| length_along(&dataset.variables[part], dim));
    let (cuts, mut by_part) = (AxisChunks::from_lengths(lengths), BTreeMap::<_, Runs>::new());
    for (position, index) in selection.get(dim).into_iter().flat_map(Runs::pairs) {
        let index = order.as_ref().map_or(index, |order| order.get(index));
        let part = cuts.chunk_at(index);
        let index = index - cuts.range(part).start;
        by_part.entry(part).or_default().push(position, index..index + 1);
    }
    for (part, runs) in by_part {
        let mut own = selection.clone();
        own.insert(dim.clone(), runs);
        grids(dataset, &parts[part as usize], &own, found);
    }
}

/// The shape of the first stored chunk of the variable `name`.
pub(super) fn chunk_shape(dataset: &Dataset, name: &str) -> Vec<u64> {
    let name = dataset.concatenations.get(name).map_or(name, |joined| &joined.parts[0]);
    let axes = dataset.variables[name].chunks.iter();
    axes.map(|chunks| if chunks.count() == 0 { 0 } else { length(&chunks.range(0)) }).collect()
}

fn chunks_of(runs: &Runs, chunks: &AxisChunks) -> Vec<(u64, Range<u64>)> {
    let mut all: Vec<(u64, Range<u64>)> = Vec::new();
    for (first, indices) in runs.iter() {
        for chunk in chunks.chunks_in(indices.clone()) {
            let position =
                |index: u64| first + index.clamp(indices.start, indices.end) - indices.start;
            let Range { start, end } = chunks.range(chunk);
            match all.last_mut() {
                Some((last, positions)) if *last == chunk => positions.end = position(end),
                _ => all.push((chunk, position(start)..position(end))),
            }
        }
    }
    all
}

impl ChunkGrid {
    fn count(&self) -> u64 {
        product(self.axes.values().map(|chunks| chunks.len() as u64))
    }

    /// Along each dimension, the number and the positions of the grid's chunk `number`.
    fn chunk(&self, number: u64) -> BTreeMap<&String, &(u64, Range<u64>)> {
        let places = unravel(number, self.axes.values().map(|chunks| chunks.len() as u64));
        self.axes.iter().zip(places).map(|((dim, all), at)| (dim, &all[at as usize])).collect()
    }

    /// The number of the first chunk along `dim` in the row of the chunk `number`.
    fn first_along(&self, dim: &String, number: u64) -> u64 {
        let faster = self.axes.iter().skip_while(|(own, _)| *own != dim).skip(1);
        let stride = product(faster.map(|(_, chunks)| chunks.len() as u64));
        number - number / stride % self.axes[dim].len() as u64 * stride
    }

    fn input(&self, dataset: &Dataset, number: u64) -> Input {
        let (variable, chunk) = (&dataset.variables[&self.variable], self.chunk(number));
        let index: Vec<_> =
            variable.dims.iter().map(|dim| chunk.get(dim).map_or(0, |own| own.0)).collect();
        let ranges = variable.chunks.iter().zip(&index).map(|(chunks, &at)| chunks.range(at));
        Input { region: Region(ranges.collect()), index }
    }

    fn into_absences(self, bitmap: &[u8]) -> Absences {
        let along = |(dim, chunks): (String, Vec<(u64, Range<u64>)>)| {
            let starts = chunks.iter().map(|(_, positions)| positions.start);
            let ends = starts.clone().skip(1).chain(chunks.last().map(|(_, last)| last.end));
            let lengths = starts.zip(ends).map(|(start, end)| end - start);
            (dim, (chunks[0].1.start, AxisChunks::from_lengths(lengths)))
        };
        Absences { axes: self.axes.into_iter().map(along).collect(), bitmap: compress([bitmap]) }
    }
}

impl Absences {
    /// Whether all elements at the positions of `chunk` were absent. `bitmap` is the decompressed one.
    fn include(&self, bitmap: &[u8], chunk: &BTreeMap<&String, &(u64, Range<u64>)>) -> bool {
        let along = |(dim, (first, chunks)): (&String, &(u64, AxisChunks))| {
            let (_, positions) = chunk.get(dim)?;
            let own = positions.start.checked_sub(*first)?..positions.end - first;
            (own.end <= chunks.extent()).then(|| (chunks.chunks_in(own), chunks.count()))
        };
        let Some(axes) = self.axes.iter().map(along).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let shape = axes.iter().map(|(overlapped, _)| length(overlapped));
        (0..product(shape.clone())).all(|number| {
            let places = axes.iter().zip(unravel(number, shape.clone()));
            is_set(
                bitmap,
                ravel(places.map(|((overlapped, count), at)| (overlapped.start + at, *count))),
            )
        })
    }
}

/// Looks up which chunks of a catalog's variables are in their store, for a limited time.
pub(super) struct ChunkSurvey<'a> {
    catalog: &'a dyn Catalog,
    stores: &'a dyn StoreProvider,
    tables: &'a Location,
    lookups: ChunkLookups,
    deadline: Instant,
    is_out_of_time: bool,
    /// Whether some steps lack a chunk, and no record says whether the result has read it.
    pub has_unexplained_gap: bool,
}

impl<'a> ChunkSurvey<'a> {
    /// Tables of references are written to the folder `tables`.
    pub fn new(
        catalog: &'a dyn Catalog,
        stores: &'a dyn StoreProvider,
        tables: &'a Location,
        lookups: ChunkLookups,
    ) -> Self {
        let deadline = Instant::now() + ROUND_TIME;
        Self {
            catalog,
            stores,
            tables,
            lookups,
            deadline,
            is_out_of_time: false,
            has_unexplained_gap: false,
        }
    }

    /// The lookups so far, if time ran out. The survey's answers then count for nothing.
    pub fn unfinished(self) -> Option<ChunkLookups> {
        self.is_out_of_time.then_some(self.lookups)
    }

    /// The chunks that are absent from the `selection` of the variable `name`.
    pub async fn absences(&mut self, name: &str, selection: &Selection) -> Result<Vec<Absences>> {
        let found = self.grids_with_absences(name, selection).await?;
        Ok(found.into_iter().map(|(grid, bitmap)| grid.into_absences(&bitmap)).collect())
    }

    /// The index of a chunk in the `selection` of the variable `name` that is absent, and not among `earlier`.
    pub async fn first_lost(
        &mut self,
        name: &str,
        selection: &Selection,
        earlier: &[Absences],
    ) -> Result<Option<Vec<u64>>> {
        self.first_absent(name, selection, (earlier, None)).await
    }

    /// Notes in [`Self::has_unexplained_gap`] whether `variable` has such a chunk. One does not count if its cells
    /// lack all their steps, as those of land do: had they had any values, they would now become missing.
    pub async fn look_for_gaps(
        &mut self,
        (sources, variable): (&Sources<'_>, &SourceVariable<'_>),
        selection: &Selection,
        earlier: &[Absences],
    ) -> Result<()> {
        let is_joined = self.catalog.dataset().concatenations.contains_key(variable.qualified);
        let is_time =
            |dim: &&String| matches!(sources.labels(variable, dim), Some(Labels::Times(_)));
        let time = selection.keys().find(is_time).filter(|_| !is_joined);
        let gap = self.first_absent(variable.qualified, selection, (earlier, time)).await?;
        self.has_unexplained_gap |= gap.is_some();
        Ok(())
    }

    /// Like [`Self::first_lost`], but for chunks that are absent all along the dimension `time`.
    async fn first_absent(
        &mut self,
        name: &str,
        selection: &Selection,
        (earlier, time): (&[Absences], Option<&String>),
    ) -> Result<Option<Vec<u64>>> {
        let unpack = |absences| {
            let (Absences { bitmap, .. }, mut bytes): (&Absences, _) = (absences, Vec::new());
            decompress(bitmap).read_to_end(&mut bytes).ok();
            (absences, bytes)
        };
        let earlier: Vec<(&Absences, _)> = earlier.iter().map(unpack).collect();
        let found = self.grids_with_absences(name, selection).await?;
        Ok(found.iter().find_map(|(grid, bitmap)| {
            let with_steps: Option<BTreeSet<_>> = time.map(|time| {
                let present = (0..grid.count()).filter(|&number| !is_set(bitmap, number));
                present.map(|number| grid.first_along(time, number)).collect()
            });
            let lost = (0..grid.count()).filter(|&number| is_set(bitmap, number)).find(|&number| {
                let chunk = grid.chunk(number);
                time.zip(with_steps.as_ref())
                    .is_none_or(|(time, all)| all.contains(&grid.first_along(time, number)))
                    && !earlier.iter().any(|(absences, bitmap)| absences.include(bitmap, &chunk))
            });
            lost.map(|number| grid.input(self.catalog.dataset(), number).index)
        }))
    }

    async fn grids_with_absences(
        &mut self,
        name: &str,
        selection: &Selection,
    ) -> Result<Vec<(ChunkGrid, Vec<u8>)>> {
        let (mut all, mut found) = (Vec::new(), Vec::new());
        grids(self.catalog.dataset(), name, selection, &mut all);
        for grid in all {
            let bitmap = self.look_up(&grid).await?;
            found.extend(bitmap.iter().any(|byte| *byte != 0).then_some((grid, bitmap)));
        }
        Ok(found)
    }

    async fn look_up(&mut self, grid: &ChunkGrid) -> Result<Vec<u8>> {
        let (dataset, array, count) =
            (self.catalog.dataset(), self.catalog.array(&grid.variable), grid.count());
        let id =
            xxh3_64(&postcard::to_stdvec(&(&grid.variable, &grid.axes)).expect("it is plain data"));
        let bitmap = self.lookups.0.entry(id).or_default();
        if array.is_constant() || bitmap.len == count || self.is_out_of_time {
            return Ok(bitmap.bytes.clone());
        }
        let regions = (0..count).map(|number| grid.input(dataset, number).region);
        let mut array = array.within(&regions.reduce(|a, b| a.hull(&b)).expect("it has a chunk"));
        array.write_table(self.stores, &self.tables.join(&format!("{id:016x}"))).await?;
        let source = array.open(self.stores, AbsentChunks::Fill)?;
        let zarr = match &array {
            SourceArray::Zarr(zarr) => {
                Some((zarr.chunks()?.0, self.stores.reader(&zarr.location)?))
            }
            _ => None,
        };
        while bitmap.len < count && !self.is_out_of_time {
            let numbers = bitmap.len..count.min(bitmap.len + CHUNKS_PER_LOOKUP);
            let inputs: Vec<_> = numbers.map(|number| grid.input(dataset, number)).collect();
            let mut in_shards = Vec::new().into_iter();
            if let SourceArray::Virtual(referenced) = &array {
                in_shards = referenced.are_in_shards(self.stores, &inputs).await?.into_iter();
            }
            for (input, version) in inputs.iter().zip(source.versions(&inputs).await?) {
                let mut is_absent = in_shards.next() == Some(false) || version == Version::ABSENT;
                if let Some((chunks, objects)) = zarr.as_ref().filter(|_| !is_absent)
                    && let Some(shards) = &chunks.layout.shards
                {
                    let key = chunks.stored_key(&chunks.stored_index(input));
                    is_absent =
                        !with_retries(|| shards.holds(objects, (&key, version), input)).await?;
                }
                bitmap.push(is_absent);
            }
            self.is_out_of_time = Instant::now() > self.deadline;
        }
        Ok(bitmap.bytes.clone())
    }
}
