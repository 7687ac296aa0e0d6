//! What a sub-shuffle's result holds, and whether other results contain it (journal 067).
//!
//! A reduced result is a value for each *statistic* and each cell. That value depends only on the
//! source elements of its cell, and never on tiles, codecs or the other statistics. So it can be
//! taken from any result that has the same statistic for a cell of the same elements.

use gridshift_formats::ResultEncoder;
use gridshift_grid::{Encoding, Region, index::product};
use gridshift_plan::{CommonCells, StoredPiece, SubShuffle};
use gridshift_reduce::{Finisher, MinCount, OutputArray, Reduction, StatisticKey, output_arrays};
use gridshift_runtime::PROTOCOL_VERSION;
use gridshift_shuffle::Task;
use gridshift_storage::{
    ANSWERS_VERSION, BLOCK_BYTES, Cache, CacheKey, CacheUnavailable, disk_bytes,
};
use serde::{Deserialize, Serialize};

/// The size of every element of a reduced result.
pub(crate) const ELEMENT_BYTES: usize = 8;

// Descriptions are compared under the scheduler's lock, so all that they hold is limited. A result
// beyond these limits is reused only by an identical sub-shuffle.
const MAX_ENCODED_BYTES: usize = 16 << 10;
pub(crate) const MAX_STATISTICS: usize = 64;
const MAX_GROUPS_PER_AXIS: u64 = 20_000;
/// The most input chunks whose versions are listed with a result.
const MAX_LISTED_INPUTS: u32 = 1 << 18;
/// The most results that one sub-shuffle is made from.
const MAX_SOURCES: usize = 128;
/// The most boxes that the uncovered cells of one statistic may be split into.
const MAX_UNCOVERED_BOXES: usize = 64;

/// What the result of one reducing sub-shuffle holds, and how its files are laid out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultDescription {
    /// All that decides a cell's values, apart from its statistic and its source elements. Results
    /// have something in common only if these bytes are equal.
    family: Vec<u8>,
    pub(crate) min_count: MinCount,
    /// Whether the source was read for the holder of a token, and so without following links.
    is_confined: bool,
    /// Whether the source may have been read through symbolic links or redirects, which can lead anywhere.
    follows_links: bool,
    /// Whether the result holds precomputed statistics, which also serve other methods, `ddof` and
    /// `min_count`.
    is_precomputed: bool,
    statistics: Vec<ResultStatistic>,
    pub(crate) sub_shuffle: SubShuffle,
    /// Set if the selection has gaps. Such a result can be made from others, but no other from it.
    pieces: Option<Vec<StoredPiece>>,
    pub(crate) encoder: ResultEncoder,
    /// The number of layers of each result array. The last array is the count.
    pub(crate) layers: Vec<u64>,
}

/// One layer of one result array, such as one of several quantiles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ResultStatistic {
    key: StatisticKey,
    place: Layer,
}

/// Where a statistic lies in a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub array: usize,
    pub layer: usize,
}

/// What a wanted result can take from a cached one.
pub(crate) struct Overlap {
    /// `ours` are the wanted result's, and `theirs` the cached one's. No two have one of `ours` in common.
    pub cells: Vec<CommonCells>,
    /// For each wanted statistic, where it goes, and where the cached result has it, if it does.
    pub layers: Vec<(Layer, Option<Origin>)>,
}

impl Overlap {
    /// The parts of these wanted `cells` that the cached result has.
    pub fn within_ours(&self, cells: &Region) -> impl Iterator<Item = CommonCells> {
        self.cells.iter().filter_map(|common| common.within_ours(cells))
    }
}

/// Where a cached result has a wanted statistic.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub place: Layer,
    /// Set if the cached result has only the statistic's general form, from `place` on.
    pub finisher: Option<Finisher>,
}

impl ResultDescription {
    /// The description of `task`'s result. `None` if only an identical task can share it: it does more
    /// or less than reduce one variable of the source, or its result is beyond the limits.
    pub fn of(task: &Task) -> Option<Self> {
        // No `..` here: whoever adds a field must decide whether it changes a cell's values.
        let Task { sub_shuffle, pipeline, arrays, encoder, upstream: _ } = task;
        let (input, reduce, min_count) = pipeline.single_aggregate()?;
        let (source, absent_chunks, encoding) = (&arrays[0], input.absent_chunks, &input.encoding);
        if !encoder.can_decode()
            || encoding.extreme_type.bytes() < 8
            || sub_shuffle.keyed_axis().is_some()
            || reduce.iter().any(|reduction| reduction.spec().has_terms())
            || sub_shuffle.max_groups() > MAX_GROUPS_PER_AXIS
            || product(sub_shuffle.largest_tile().chunk_shape) > u32::MAX.into()
        {
            return None;
        }
        let engine = (env!("CARGO_PKG_VERSION"), ANSWERS_VERSION);
        let family = (engine, source.clone().unconfined().identity(), absent_chunks, encoding);
        let location = source.location();
        let pieces = match &input.view {
            Some(view) => Some(sub_shuffle.stored_pieces(view)?),
            None => None,
        };
        let description = Self {
            family: postcard::to_stdvec(&family).expect("a task is plain data"),
            min_count,
            is_confined: location.is_confined(),
            // A web server's redirects are its links.
            follows_links: (location.as_path().is_some() || !location.can_list())
                && !location.is_confined(),
            is_precomputed: false,
            statistics: ResultStatistic::all(reduce, encoding)?,
            sub_shuffle: sub_shuffle.clone(),
            pieces,
            encoder: encoder.clone(),
            layers: output_arrays(reduce, encoding).iter().map(|array| array.layers).collect(),
        };
        let fits = description.encoded_bytes() <= MAX_ENCODED_BYTES
            && description.listed_inputs() <= MAX_LISTED_INPUTS;
        fits.then_some(description)
    }

    /// The description of `task`'s result, which is cached under `key`, if others can be made from it.
    pub fn under(key: CacheKey, task: &Task) -> Option<Self> {
        let description = Self::of(task).filter(|own| own.pieces.is_none())?;
        Some(Self { is_precomputed: key.declaration().is_some(), ..description })
    }

    /// The description that is stored with the result under `key`, unless it is absent or damaged.
    pub async fn load(cache: &Cache, key: CacheKey) -> Result<Option<Self>, CacheUnavailable> {
        let version = PROTOCOL_VERSION.to_le_bytes();
        let bytes = cache.description(key, (version.len() + MAX_ENCODED_BYTES) as u64).await?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(bytes.strip_prefix(&version)?).ok()))
    }

    /// The stored form. It is made of the types of messages, so it has the protocol's version.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let version = PROTOCOL_VERSION.to_le_bytes().to_vec();
        postcard::to_extend(self, version).expect("a description is plain data")
    }

    /// About the most memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        1024 + 4 * self.encoded_bytes() as u64
    }

    fn encoded_bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("a description is plain data")
    }

    /// The most that it adds to its result in the cache.
    pub fn stored_bytes(&self) -> u64 {
        let version_bytes = 8 * u64::from(self.listed_inputs());
        disk_bytes(self.encoded_bytes() as u64 + 8) + version_bytes.next_multiple_of(BLOCK_BYTES)
    }

    /// About how many elements are decoded to compute the result.
    pub fn decoded_elements(&self) -> u64 {
        self.sub_shuffle.decoded_elements()
    }

    /// The number of input chunks that the result is made from.
    pub fn inputs(&self) -> u32 {
        self.sub_shuffle.inputs()
    }

    /// How many input versions are listed with the result. There is no list if whoever uses any cell
    /// has all the same inputs, since the entry's digest is then enough.
    pub(crate) fn listed_inputs(&self) -> u32 {
        if self.sub_shuffle.do_all_cells_need_all_inputs() { 0 } else { self.inputs() }
    }

    /// The label of the result's sub-shuffle, such as its year.
    pub fn label(&self) -> &str {
        &self.sub_shuffle.label
    }

    /// A quick test that is true of all `cached` results from which this one may take a value.
    pub fn may_overlap(&self, cached: &Self) -> bool {
        let is_usable = if cached.is_precomputed {
            // A link may have led the operator's job to data that a user may not read.
            self.follows_links || !cached.follows_links
        } else {
            (self.min_count, self.is_confined) == (cached.min_count, cached.is_confined)
        };
        let intersects = |own: &SubShuffle| own.intersects(&cached.sub_shuffle);
        is_usable
            && cached.pieces.is_none()
            && self.pieces.as_ref().map_or_else(
                || intersects(&self.sub_shuffle),
                |pieces| pieces.iter().any(|piece| intersects(&piece.stored)),
            )
            && self.family == cached.family
    }

    /// Whether its selection has gaps.
    pub(crate) fn has_gaps(&self) -> bool {
        self.pieces.is_some()
    }

    /// The input chunks that it has in common with `cached`, as pairs of its own number and the other's.
    /// Each of the other's comes once. `None` if there are none, or if the two disagree about a chunk.
    pub(crate) fn common_inputs(&self, cached: &Self) -> Option<Vec<(u32, u32)>> {
        let (Some(pieces), cached) = (&self.pieces, &cached.sub_shuffle) else {
            return Some(self.sub_shuffle.common_inputs(&cached.sub_shuffle)?.collect());
        };
        let overlapping = pieces.iter().filter(|piece| piece.stored.intersects(cached));
        let of_pieces = overlapping.map(|piece| piece.common_inputs(cached));
        let mut common = of_pieces.collect::<Option<Vec<_>>>()?.concat();
        common.sort_by_key(|&(_, theirs)| theirs);
        common.dedup_by_key(|&mut (_, theirs)| theirs);
        Some(common).filter(|common| !common.is_empty())
    }

    /// Whether `overlap` has each of this result's cells.
    fn is_all(&self, overlap: &Overlap) -> bool {
        let common = overlap.cells.iter().map(|common| common.ours.elements());
        common.sum::<u64>() == self.sub_shuffle.cells().elements()
    }

    /// Whether this result has every cell of `wanted`, though perhaps with other statistics.
    pub fn has_cells_of(&self, wanted: &Self) -> bool {
        wanted.overlap(self).is_some_and(|overlap| wanted.is_all(&overlap))
    }

    /// Whether this result has every value of `wanted`.
    pub fn contains(&self, wanted: &Self) -> bool {
        wanted.overlap(self).is_some_and(|overlap| {
            wanted.is_all(&overlap) && overlap.layers.iter().all(|layer| layer.1.is_some())
        })
    }

    /// The indices of some `candidates` that together have every value of this result. It takes the
    /// smallest one that is enough by itself, or else each that adds something (greedy set cover).
    pub fn cover(&self, candidates: &[&Self]) -> Option<Vec<usize>> {
        let enough = (0..candidates.len()).filter(|&at| candidates[at].contains(self));
        if let Some(smallest) = enough.min_by_key(|&at| candidates[at].values()) {
            return Some(vec![smallest]);
        }
        let (chosen, uncovered) = self.take_from(candidates)?;
        uncovered.is_empty().then_some(chosen)
    }

    /// Regions of the source that together hold each cell of which the `candidates` lack some value.
    /// `None` if there are too many to list.
    pub fn regions_missing_from(&self, candidates: &[&Self]) -> Option<Vec<Region>> {
        let mut regions = Vec::new();
        for cells in self.take_from(candidates)?.1 {
            let region = self.sub_shuffle.region_of(&cells);
            regions.extend((!regions.contains(&region)).then_some(region));
        }
        Some(regions)
    }

    /// The source elements that the result is made from.
    pub fn region(&self) -> Region {
        self.sub_shuffle.region()
    }

    /// The indices of the `candidates` that each add some value, and boxes of the cells that still lack one.
    fn take_from(&self, candidates: &[&Self]) -> Option<(Vec<usize>, Vec<Region>)> {
        let mut uncovered = vec![vec![self.sub_shuffle.cells()]; self.statistics.len()];
        let mut chosen = Vec::new();
        for (at, candidate) in candidates.iter().enumerate() {
            let Some(Overlap { cells, layers }) = self.overlap(candidate) else { continue };
            let mut adds = false;
            for (boxes, _) in
                uncovered.iter_mut().zip(layers).filter(|(_, layer)| layer.1.is_some())
            {
                for CommonCells { ours, .. } in &cells {
                    adds |= boxes.iter().any(|region| region.intersect(ours).is_some());
                    *boxes = boxes.iter().flat_map(|region| subtract(region, ours)).collect();
                }
            }
            chosen.extend(adds.then_some(at));
            if chosen.len() > MAX_SOURCES
                || uncovered.iter().any(|region| region.len() > MAX_UNCOVERED_BOXES)
            {
                return None;
            }
            if uncovered.iter().all(Vec::is_empty) {
                break;
            }
        }
        Some((chosen, uncovered.concat()))
    }

    /// What this result can take from `cached`.
    pub(crate) fn overlap(&self, cached: &Self) -> Option<Overlap> {
        if !self.may_overlap(cached) {
            return None;
        }
        let cells: Vec<_> = match &self.pieces {
            Some(all) => {
                all.iter().filter_map(|own| own.common_cells(&cached.sub_shuffle)).collect()
            }
            None => self.sub_shuffle.common_cells(&cached.sub_shuffle).into_iter().collect(),
        };
        // Statistics can differ only along the reduced axes, which have no gaps.
        let mut region = cached.sub_shuffle.region_of(&cells.first()?.theirs);
        for (axis, own) in self.sub_shuffle.reduced_indices() {
            region.0[axis] = own.start.max(region.0[axis].start)..own.end.min(region.0[axis].end);
        }
        let find = |key: &StatisticKey, finisher| {
            let kept = cached.statistics.iter().find(|kept| kept.key.agrees(key, &region))?;
            Some(Origin { place: kept.place, finisher })
        };
        let finish = |key: &StatisticKey| {
            let (general, finisher) = cached.is_precomputed.then(|| key.finished_from())??;
            find(&general, Some(finisher))
        };
        let layers = (self.statistics.iter()).map(|ResultStatistic { key, place }| {
            (*place, find(key, None).or_else(|| finish(key)))
        });
        Some(Overlap { cells, layers: layers.collect() })
    }

    /// The number of values in the result.
    fn values(&self) -> u64 {
        self.sub_shuffle.cells().elements().saturating_mul(self.statistics.len() as u64)
    }
}

impl ResultStatistic {
    /// The statistics of `reductions`, in the order of their arrays. `None` if there are too many, or
    /// if one may depend on where its sub-shuffle begins.
    fn all(reductions: &[Reduction], encoding: &Encoding) -> Option<Vec<Self>> {
        let count = Reduction::of("count");
        let is_count =
            |reduction: &&Reduction| OutputArray::of(reduction, encoding) == OutputArray::COUNT;
        let mut statistics = Vec::new();
        for (array, reduction) in
            reductions.iter().filter(|reduction| !is_count(reduction)).chain([&count]).enumerate()
        {
            let OutputArray { dtype, .. } = OutputArray::of(reduction, encoding);
            if dtype.bytes() != ELEMENT_BYTES
                || reduction.spec().uses_position && reduction.labels().is_none()
                || statistics.len() + reduction.statistic_keys().count() > MAX_STATISTICS
            {
                return None;
            }
            let keys = reduction.statistic_keys().enumerate();
            statistics.extend(keys.map(|(layer, key)| Self { key, place: Layer { array, layer } }));
        }
        Some(statistics)
    }
}

/// Disjoint boxes that hold all of `whole` except what lies in `hole`.
fn subtract(whole: &Region, hole: &Region) -> Vec<Region> {
    let Some(hole) = whole.intersect(hole) else { return vec![whole.clone()] };
    let (mut rest, mut boxes) = (whole.clone(), Vec::new());
    for (axis, hole) in hole.0.into_iter().enumerate() {
        for side in [whole.0[axis].start..hole.start, hole.end..whole.0[axis].end] {
            if !side.is_empty() {
                rest.0[axis] = side;
                boxes.push(rest.clone());
            }
        }
        rest.0[axis] = hole;
    }
    boxes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtracting_a_box_leaves_each_other_point_exactly_once() {
        let ranges = || (0..4).flat_map(|start| (start + 1..5).map(move |end| start..end));
        let whole = Region(vec![1..4, 0..3]);
        for hole in ranges().flat_map(|y| ranges().map(move |x| Region(vec![y.clone(), x]))) {
            let boxes = subtract(&whole, &hole);
            for (y, x) in (0..5).flat_map(|y| (0..5).map(move |x| (y, x))) {
                let has = |region: &Region| region.0[0].contains(&y) && region.0[1].contains(&x);
                let expected = usize::from(has(&whole) && !has(&hole));
                assert_eq!(boxes.iter().filter(|region| has(region)).count(), expected, "{hole:?}");
            }
        }
    }
}
