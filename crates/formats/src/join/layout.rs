//! Arranging the files of one variable as concatenations, and refusing those that leave a hole
//! (journal 1642).
//!
//! Files that differ only in time make a block. Blocks are then divided along an axis on which they
//! lie apart, and each side again, so one year may have a file for each level and the next one for all.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    axes::Joined,
    timeline::{Chain, Overlap},
};
use crate::{CatalogQuery, Error, Result};

/// How an array is made of files.
pub(super) enum Layout {
    Chain(Chain),
    /// `parts` end to end along one of the joined axes. `order` has the index there of each element.
    Concat {
        axis: usize,
        parts: Vec<Self>,
        order: Vec<u64>,
    },
}

/// A box of the joined variable that some of its files fill.
struct Block {
    layout: Layout,
    /// The block's indices on each joined axis, in the order in which `layout` has them.
    places: Vec<Vec<u64>>,
    /// The numbers of the block's parts.
    parts: Vec<usize>,
}

impl<'a> Joined<'a> {
    /// The layout of all files, and the values that it leaves out because they are repeated.
    pub(super) fn layout(
        &self,
        may_be_chained: bool,
        query: &CatalogQuery,
    ) -> Result<(Layout, Vec<Overlap<'a>>)> {
        let mut groups = BTreeMap::<Vec<&[u64]>, Vec<usize>>::new();
        for part in 0..self.parts.len() {
            let others = self.axes.iter().filter(|axis| !axis.is_time);
            groups.entry(others.map(|axis| &*axis.places[part]).collect()).or_default().push(part);
        }
        let (mut blocks, mut overlaps) = (Vec::new(), Vec::new());
        for (places, parts) in groups {
            let mut places: Vec<_> = places.into_iter().map(Vec::from).collect();
            let first = self.parts[parts[0]];
            let layout = if let Some(time) = self.time() {
                let timeline = self.timeline(time, &parts, may_be_chained, query, &mut overlaps)?;
                places.insert(0, timeline.steps);
                let mut parts: Vec<_> = timeline.chains.into_iter().map(Layout::Chain).collect();
                let has_time = may_be_chained || first.variable.axis_of(time.dim).is_some();
                if parts.len() == 1 && has_time {
                    parts.remove(0)
                } else {
                    Layout::Concat { axis: 0, parts, order: timeline.order }
                }
            } else if query.allows_differing_copies() {
                let start = |part: &usize| {
                    let file = self.parts[*part].file;
                    let variables = file.variables.values().flatten();
                    let times = variables
                        .filter_map(|variable| file.time_axes(variable).into_iter().next());
                    let starts =
                        times.filter_map(|time| file.coordinate(time.coordinate)?.first_instant());
                    starts.min().unwrap_or(i128::MAX)
                };
                Layout::Chain(vec![(
                    parts.iter().copied().min_by_key(start).unwrap_or(parts[0]),
                    0,
                )])
            } else {
                let steps = first.variable.shape[0];
                let copy =
                    |&copy: &usize| Overlap { sides: [(first, 0), (self.parts[copy], 0)], steps };
                overlaps.extend(parts[1..].iter().map(copy));
                Layout::Chain(vec![(parts[0], 0)])
            };
            blocks.push(Block { layout, places, parts });
        }
        Ok((self.combined(blocks)?.sorted(None).layout, overlaps))
    }

    /// One block of all `blocks`.
    fn combined(&self, mut blocks: Vec<Block>) -> Result<Block> {
        if blocks.len() == 1 {
            return Ok(blocks.remove(0));
        }
        let mut divisions = (0..self.axes.len()).rev().map(|axis| (axis, sides(&blocks, axis)));
        let Some((axis, side_of)) = divisions.find(|(_, sides)| sides.iter().any(|&side| side > 0))
        else {
            return Err(self.misfit([&blocks[0], &blocks[1]], "and have some labels in common"));
        };
        let mut divided = BTreeMap::<usize, Vec<Block>>::new();
        for (side, block) in side_of.into_iter().zip(blocks) {
            divided.entry(side).or_default().push(block);
        }
        let sides = divided.into_values().map(|side| Ok(self.combined(side)?.sorted(Some(axis))));
        let mut sides = sides.collect::<Result<Vec<_>>>()?;
        sides.sort_by_key(|side| side.places[axis][0]);
        for other in (0..self.axes.len()).filter(|&other| other != axis) {
            if let Some(side) =
                sides.iter().find(|side| side.places[other] != sides[0].places[other])
            {
                return Err(self.hole([&sides[0], side], other));
            }
        }
        let mut places = sides[0].places.clone();
        places[axis] = sides.iter().flat_map(|side| &side.places[axis]).copied().collect();
        let parts = sides.iter().flat_map(|side| &side.parts).copied().collect();
        let order = sort(&mut places[axis]);
        let layouts = sides.into_iter().map(|side| side.layout).collect();
        Ok(Block { layout: Layout::Concat { axis, parts: layouts, order }, places, parts })
    }

    /// The refusal of two blocks that would be joined, but for their labels along `axis`.
    fn hole(&self, blocks: [&Block; 2], axis: usize) -> Error {
        let [ours, theirs] = blocks.map(|block| block.places[axis].iter().collect::<BTreeSet<_>>());
        let place = **ours.symmetric_difference(&theirs).next().expect("their labels differ");
        let (axis, holder) = (&self.axes[axis], blocks[usize::from(theirs.contains(&place))]);
        let held = holder.parts.iter().find_map(|&part| {
            let index = axis.places[part].iter().position(|&own| own == place)?;
            let file = self.parts[part].file;
            let label = file.coordinate(axis.coordinate)?.labels()?.show(index as u64);
            Some(format!("and only {} has {} {label}", file.address, axis.dim))
        });
        self.misfit(blocks, &held.unwrap_or_default())
    }

    /// The refusal of two blocks, whose message ends with this `reason`.
    fn misfit(&self, [ours, theirs]: [&Block; 2], reason: &str) -> Error {
        let axis = (0..self.axes.len()).rfind(|&axis| ours.places[axis] != theirs.places[axis]);
        let dim = self.axes[axis.unwrap_or(0)].dim;
        let difference = format!("their grids differ in {dim}, {reason}");
        self.conflict([ours.parts[0], theirs.parts[0]], &difference)
    }
}

impl Block {
    /// The same block, in the order of the joined labels on each axis but `except`.
    fn sorted(mut self, except: Option<usize>) -> Self {
        for (axis, places) in self.places.iter_mut().enumerate() {
            if Some(axis) != except && !places.is_sorted() {
                self.layout =
                    Layout::Concat { axis, parts: vec![self.layout], order: sort(places) };
            }
        }
        self
    }
}

/// Sorts `places`, and returns where each has come from.
fn sort(places: &mut [u64]) -> Vec<u64> {
    let mut order: Vec<_> = (0..places.len() as u64).collect();
    order.sort_by_key(|&at| places[at as usize]);
    places.sort_unstable();
    order
}

/// For each block, the first block that shared labels on `axis` connect it with (union-find).
fn sides(blocks: &[Block], axis: usize) -> Vec<usize> {
    fn root(parents: &[usize], mut block: usize) -> usize {
        while parents[block] != block {
            block = parents[block];
        }
        block
    }
    let (mut parents, mut holders) = ((0..blocks.len()).collect::<Vec<_>>(), BTreeMap::new());
    for (number, block) in blocks.iter().enumerate() {
        for place in &block.places[axis] {
            let holder = *holders.entry(place).or_insert(number);
            let [ours, theirs] = [number, holder].map(|block| root(&parents, block));
            parents[ours.max(theirs)] = ours.min(theirs);
        }
    }
    (0..blocks.len()).map(|block| root(&parents, block)).collect()
}
