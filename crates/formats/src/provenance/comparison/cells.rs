//! Comparing the cells of an old array with those that take their places, one block at a time.

use gridshift_grid::{
    AxisChunks, Encoding, Region,
    index::{length, product},
};
use gridshift_storage::StoredFile;

use super::{
    LostCells,
    alignment::{AlignedAxis, Member},
};
use crate::{Result, cf::decode::masked_value};

/// A shard is compared in blocks of whole chunks. A block has at most so many elements, or is one chunk.
const MAX_BLOCK_ELEMENTS: u64 = 1 << 17;

/// Along each old axis, some old positions with their new indices.
type Pairs = Vec<Vec<(u64, u64)>>;

/// Cuts the `region` of a file, which has these `chunks`, into `blocks`.
pub(super) fn cut(region: Region, chunks: &[AxisChunks], blocks: &mut Vec<Region>) {
    let numbers = |axis: usize| chunks[axis].chunks_in(region.0[axis].clone());
    let divisible = (0..region.0.len()).find(|&axis| length(&numbers(axis)) > 1);
    let Some(axis) = divisible.filter(|_| region.elements() > MAX_BLOCK_ELEMENTS) else {
        return blocks.push(region);
    };
    let middle = chunks[axis].range(numbers(axis).start.midpoint(numbers(axis).end)).start;
    let (mut first, mut second) = (region.clone(), region);
    (first.0[axis].end, second.0[axis].start) = (middle, middle);
    cut(first, chunks, blocks);
    cut(second, chunks, blocks);
}

/// An old array, and the new one that takes its place.
pub(super) struct ArrayPair<'a> {
    pub old: Member<'a>,
    pub new: Member<'a>,
    pub axes: Vec<AlignedAxis>,
    /// Whether any value that changes counts as lost.
    pub forbids_changes: bool,
}

/// The stored numbers of a region.
struct Block<'a> {
    region: &'a Region,
    bytes: &'a [u8],
    encoding: &'a Encoding,
}

impl Block<'_> {
    fn value(&self, element: u64) -> f64 {
        let width = self.encoding.dtype.bytes();
        masked_value(self.encoding, &self.bytes[element as usize * width..][..width])
    }

    /// What `index` along `axis` adds to an element's number.
    fn offset(&self, axis: usize, index: u64) -> u64 {
        (index - self.region.0[axis].start) * product(self.region.0[axis + 1..].iter().map(length))
    }
}

impl ArrayPair<'_> {
    fn are_counts(&self) -> bool {
        let names = [self.old, self.new].map(|own| own.array.attributes.get("standard_name"));
        names.iter().all(|name| name.is_some_and(|name| name == "number_of_observations"))
    }

    /// The cells in the old `block` that the update would lose. The block lies in one file.
    pub async fn lost_in(&self, block: &Region) -> Result<LostCells> {
        let Self { old, new, axes, forbids_changes } = self;
        let mut lost = LostCells::default();
        let is_lost: fn(f64, f64) -> bool = if *forbids_changes {
            |before, now| before.total_cmp(&now).is_ne()
        } else if self.are_counts() {
            |before, now| now.is_nan() || now < before
        } else {
            |_, now| now.is_nan()
        };
        let (Some(old_encoding), Some(new_encoding)) = (&old.array.encoding, &new.array.encoding)
        else {
            return Ok(lost);
        };
        let along = axes.iter().zip(&block.0);
        let pairs: Pairs =
            along.map(|(axis, range)| axis.indices.pairs_in(range.clone()).collect()).collect();
        let Some(hull) = self.new_hull(&pairs) else { return Ok(lost) };
        let mut old_bytes = None;
        for (key, file) in new.array.files_in(&hull)? {
            let within = |(axis, all): (&AlignedAxis, &Vec<(u64, u64)>)| {
                all.iter()
                    .copied()
                    .filter(|(_, index)| file.0[axis.new_axis].contains(index))
                    .collect()
            };
            let pairs: Pairs = axes.iter().zip(&pairs).map(within).collect();
            let Some(region) = self.new_hull(&pairs).filter(|_| self.changes(&key, &pairs)) else {
                continue;
            };
            let Some(bytes) = new.side.numbers(new.array, &region).await? else { continue };
            let now = Block { region: &region, bytes: &bytes, encoding: new_encoding };
            let has_missing = || (0..region.elements()).any(|at| now.value(at).is_nan());
            if !(*forbids_changes || self.are_counts() || has_missing()) {
                continue;
            }
            if old_bytes.is_none() {
                old_bytes = old.side.numbers(old.array, block).await?;
            }
            let Some(bytes) = &old_bytes else { break };
            let before = Block { region: block, bytes, encoding: old_encoding };
            self.each_cell(
                &pairs,
                [&before, &now],
                [0, 0],
                &mut Vec::new(),
                &mut |positions, values| {
                    if !values[0].is_nan() && is_lost(values[0], values[1]) {
                        if lost.cells == 0 {
                            let labels =
                                axes.iter().zip(positions).map(|(axis, &at)| axis.show(at));
                            (lost.first, lost.values) =
                                (labels.collect::<Vec<_>>().join(", "), values);
                        }
                        lost.cells += 1;
                    }
                },
            );
        }
        Ok(lost)
    }

    /// The least region of the new array that holds the cells of `pairs`. `None` if there are none.
    fn new_hull(&self, pairs: &Pairs) -> Option<Region> {
        let mut hull = vec![0..0; pairs.len()];
        for (axis, own) in self.axes.iter().zip(pairs) {
            let indices = own.iter().map(|(_, index)| *index);
            hull[axis.new_axis] = indices.clone().min()?..indices.max()? + 1;
        }
        Some(Region(hull))
    }

    /// Whether the update brings a file for `key` that may give the cells of `pairs` other values.
    fn changes(&self, key: &str, pairs: &Pairs) -> bool {
        let Self { old, new, axes, .. } = self;
        let Some(now) = new.side.chunk(key) else { return false };
        let has_same_bytes = matches!(
            (old.side.chunk(key), now),
            (Some(StoredFile::At(_, Some(before))), StoredFile::At(_, Some(now))) if before == now
        );
        !(has_same_bytes
            && old.path == new.path
            && old.array.encoding == new.array.encoding
            && axes.iter().enumerate().all(|(at, axis)| axis.new_axis == at)
            && pairs.iter().flatten().all(|(position, index)| position == index))
    }

    /// Visits the positions, the old value and the new value of each cell of `pairs` whose first axes have
    /// these old `positions`. Those axes add `elements` to a cell's number in the old and in the new block.
    fn each_cell(
        &self,
        pairs: &Pairs,
        blocks @ [old, new]: [&Block; 2],
        elements: [u64; 2],
        positions: &mut Vec<u64>,
        visit: &mut impl FnMut(&[u64], [f64; 2]),
    ) {
        let axis = positions.len();
        let Some(along) = pairs.get(axis) else {
            return visit(positions, [old.value(elements[0]), new.value(elements[1])]);
        };
        for &(position, index) in along {
            let offsets = [old.offset(axis, position), new.offset(self.axes[axis].new_axis, index)];
            positions.push(position);
            self.each_cell(
                pairs,
                blocks,
                [0, 1].map(|side| elements[side] + offsets[side]),
                positions,
                visit,
            );
            positions.pop();
        }
    }
}
