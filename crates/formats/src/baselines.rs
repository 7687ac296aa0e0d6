//! What a plan shares with the plans for other periods: stored arrays such as a mask, and statistics
//! such as a base period's mean. Results form a series only if those have the same values (journal 1200).
//!
//! Each is named by a hash of what is read or computed. Equal names must have equal values.

use std::collections::BTreeMap;

use gridshift_grid::{Dataset, Input, Region, Variable, index::length};
use gridshift_plan::{AbsentChunks, Origin, PhysicalPlan, Stage};
use gridshift_storage::{Location, StoreProvider};
use serde::Serialize;
use serde_json::json;
use tempfile::TempDir;
use tokio::runtime::Handle;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use crate::{
    Catalog, Error, Result, Source, SourceArray,
    parts::{indices_read, time_of},
    read_chunks,
};

/// By name, a hash of the values of each input of `plan` that does not run along time. Blocks while
/// it reads them.
pub fn stored_baselines(
    stores: &dyn StoreProvider,
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
) -> Result<BTreeMap<String, String>> {
    let (dataset, mut digests) = (catalog.dataset(), BTreeMap::new());
    for stage in plan.stages() {
        for (input, region) in stage.regions_read() {
            let Origin::Source { variable: name } = &input.origin else { continue };
            let variable = &dataset.variables[name];
            let mut axes = variable.dims.iter().zip(&input.axes);
            if axes.any(|(dim, axis)| axis.along.is_some() && dataset.times(dim).is_some()) {
                continue;
            }
            let chunks = chunks_in(variable, &region);
            let regions: Vec<_> = chunks.iter().map(|chunk| &chunk.region).collect();
            let mut array = catalog.array(name);
            if array.is_attached() {
                digests.insert(hash(&(name, regions)), hash(&array.identity()));
                continue;
            }
            let _table_folder = write_table(stores, &mut array, &region)?;
            // The job itself reports an absent chunk.
            let source = array.open(stores, AbsentChunks::Fill)?;
            let (of_chunks, of_elements) = digest(&*source, variable, &chunks, &region)?;
            digests.insert(hash(&(name, regions)), of_chunks);
            digests.insert(hash(&("elements", name, &region)), of_elements);
        }
    }
    Ok(digests)
}

/// If `array` needs a table of references to read `region`, writes one into the returned folder.
pub(crate) fn write_table(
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

/// By name, the sub-shuffles of `plan` that make each intermediate result of the source. Their manifests
/// will have the checksums of its values.
///
/// Each sub-shuffle has a name, which holds its input chunks. So has each whole stage: its [`baseline_name`].
pub fn computed_baselines(dataset: &Dataset, plan: &PhysicalPlan) -> BTreeMap<String, Vec<u64>> {
    let (mut named, mut stage_names) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for index in 0..plan.sub_shuffles() {
        let sub_shuffle = plan.sub_shuffle(index);
        let (number, stage) = (sub_shuffle.stage, plan.stage_of(&sub_shuffle));
        let of_stage = stage_names.entry(number).or_insert_with(|| baseline_name(dataset, stage));
        let Some(of_stage) = of_stage else { continue };
        let mut pipeline = plan.pipeline_of(&sub_shuffle);
        if let Some(function) = &mut pipeline.program.function {
            function.code = function.code.identity();
        }
        let place = (&sub_shuffle.label, sub_shuffle.region(), sub_shuffle.geometry_hash());
        named.insert(hash(&(&pipeline, place, &stage.outputs)), vec![index]);
        named.entry(of_stage.clone()).or_default().push(index);
    }
    named
}

/// The name of what `stage` makes of the source for later stages, if it does. It holds only the reductions,
/// the first and the last dates, and the shapes, and so stays the same in a rechunked source (journal 2701).
pub(crate) fn baseline_name(dataset: &Dataset, stage: &Stage) -> Option<String> {
    if stage.pipeline.is_dependent() || stage.outputs.iter().all(|output| output.result.is_some()) {
        return None;
    }
    let spans = indices_read(dataset, stage).into_iter().map(|(name, (indices, _))| {
        let ends = time_of(dataset, name).map(|(axis, times)| {
            let dates = || indices[axis].iter().map(|&step| times.nanos_since_1970(step));
            (dates().min(), dates().max())
        });
        (name, ends)
    });
    let parts = stage.outputs.iter().flat_map(|output| &output.parts);
    let (spans, shapes): (Vec<_>, Vec<_>) =
        (spans.collect(), parts.map(|part| &part.shape).collect());
    let extent = format!("{spans:?} {shapes:?} {:?}", stage.output_dims);
    Some(hash(&(&stage.pipeline.program.branches, extent)))
}

/// The stored chunks of `variable` that overlap `region`.
fn chunks_in(variable: &Variable, region: &Region) -> Vec<Input> {
    let mut chunks = vec![Input { index: Vec::new(), region: Region(Vec::new()) }];
    for (cuts, wanted) in variable.chunks.iter().zip(&region.0) {
        let overlaps =
            |&at: &u64| cuts.range(at).start < wanted.end && wanted.start < cuts.range(at).end;
        let numbers: Vec<_> = (0..cuts.count()).filter(overlaps).collect();
        let extended = |chunk: &Input, at: u64| Input {
            index: [&chunk.index[..], &[at]].concat(),
            region: Region([&chunk.region.0[..], &[cuts.range(at)]].concat()),
        };
        let pairs = chunks.iter().flat_map(|chunk| numbers.iter().map(move |&at| (chunk, at)));
        chunks = pairs.map(|(chunk, at)| extended(chunk, at)).collect();
    }
    chunks
}

/// A hash of the whole `chunks`, and one of their elements in `region` that does not depend on the chunks.
fn digest(
    source: &dyn Source,
    variable: &Variable,
    chunks: &[Input],
    region: &Region,
) -> Result<(String, String)> {
    let (mut digest, mut sum) = (Xxh3::new(), 0_u64);
    digest.update(hash(&variable.encoding).as_bytes());
    for chunk in chunks {
        let len = chunk.region.elements() as usize * variable.encoding.dtype.bytes();
        // Readers write whole elements, so the buffer is aligned for the widest.
        let mut words = vec![0_u64; len.div_ceil(8)];
        let bytes = &mut bytemuck::cast_slice_mut(&mut words)[..len];
        read_chunks(source, std::slice::from_ref(chunk), bytes, len)?;
        digest.update(bytes);
        for (offset, element) in bytes.chunks(variable.encoding.dtype.bytes()).enumerate() {
            if let Some(position) = position_in(region, &chunk.region, offset as u64) {
                sum =
                    sum.wrapping_add(xxh3_64_with_seed(element, xxh3_64(&position.to_le_bytes())));
            }
        }
    }
    Ok((format!("{:016x}", digest.digest()), hash(&(&variable.encoding, sum))))
}

/// Where the element at `offset` in `chunk` lies in `region`, if it does. Both count in row-major order.
fn position_in(region: &Region, chunk: &Region, mut offset: u64) -> Option<u64> {
    let (mut position, mut stride) = (0, 1);
    for (wanted, held) in region.0.iter().zip(&chunk.0).rev() {
        let index = Some(held.start + offset % length(held)).filter(|at| wanted.contains(at))?;
        position += (index - wanted.start) * stride;
        (offset, stride) = (offset / length(held), stride * length(wanted));
    }
    Some(position)
}

pub(crate) fn hash(value: &impl Serialize) -> String {
    format!("{:016x}", xxh3_64(json!(value).to_string().as_bytes()))
}
