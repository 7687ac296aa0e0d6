//! Reads a selection that goes back and forth between stored chunks without decoding them again and
//! again (journal 1602).
//!
//! ```text
//!   wanted    a0 b0 a1 b1 a2 b2 | c0 d0 c1 d1        ten visits to four chunks
//!   sorted    a0 a1 a2 b0 b1 b2 | c0 c1 d0 d1        one view, which visits each once
//!   groups    |-----------------|-----------|        the chunks of a concatenation of one part
//! ```
//!
//! A second view puts the elements of each group back in the wanted order.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridshift_grid::{
    IndexMap, Region,
    index::{length, product},
};

use super::concat;
use crate::{ConcatenatedPart, Concatenation, InputAxis, Origin, PipelineInput, View, ViewedAxis};

/// The stored chunks of a group may have this many elements. All of them are fetched at once.
const MAX_GROUP_ELEMENTS: u64 = 1 << 24;
/// A group may have this many chunks, however large they are.
const MIN_GROUP_CHUNKS: u64 = 4;
/// Regrouping copies each element twice more, so it must divide the reads by at least this.
const MIN_GAIN: usize = 2;

/// The index of a stored chunk, and consecutive positions of a view that lie in it.
type Visit = (Vec<u64>, Range<u64>);

/// The origin and the view by which the `region` of `input`, on its own axes, takes far fewer reads.
pub(super) fn regroup(input: &PipelineInput, region: &Region) -> Option<(Origin, View)> {
    // An array whose elements are repeated is better held.
    let view =
        input.view.as_ref().filter(|view| region.elements() <= view.hull(region).elements())?;
    let mut gathered = (0..region.0.len()).filter(|&axis| view.has_gaps(axis));
    let (along, groups) = gathered.find_map(|axis| Some((axis, groups(view, region, axis)?)))?;
    let Range { start, end } = region.0[along];
    let sorted = groups.iter().flatten().flat_map(|(_, positions)| positions.clone());
    let (sorted, mut places): (Vec<_>, _) =
        ((0..start).chain(sorted).collect(), vec![0; end as usize]);
    for (place, &position) in (0..).zip(&sorted) {
        places[position as usize] = place;
    }
    let mut inner = view.clone();
    for stored in inner.0.iter_mut().filter(|stored| stored.along == along) {
        let index = |&at: &u64| stored.indices.as_ref().map_or(at, |indices| indices.get(at));
        stored.indices = Some(sorted.iter().map(index).collect());
    }
    let (mut axes, mut outer) = (Vec::new(), Vec::new());
    for (axis, range) in region.0.iter().enumerate() {
        let chunks = inner.chunks(axis);
        let mut edges: Vec<_> = if axis == along {
            groups.iter().map(|group| places[group[0].1.start as usize]).collect()
        } else {
            chunks
                .chunks_in(range.clone())
                .map(|at| chunks.range(at).start.max(range.start))
                .collect()
        };
        edges.push(range.end);
        let indices = (axis == along).then(|| places.iter().copied().collect::<IndexMap>());
        outer.push(ViewedAxis { along: axis, indices, chunks: concat::from_zero(&edges) });
        axes.push(InputAxis::new(Some(axis), 0, &chunks, range.clone()));
    }
    let inputs = vec![PipelineInput { axes, view: Some(inner), ..input.clone() }];
    let parts = vec![ConcatenatedPart { indices: start..end, inputs, map: None }];
    Some((Origin::Concat(Concatenation { axis: along, parts, split: None }), View(outer)))
}

/// The visits along `axis` of the `region` of `view`, in consecutive groups that are each sorted by
/// chunk. `None` unless that pays.
fn groups(view: &View, region: &Region, axis: usize) -> Option<Vec<Vec<Visit>>> {
    let (chunks, Range { start, end }) = (view.chunks(axis), region.0[axis].clone());
    let visit = |chunk| {
        let positions = chunks.range(chunk).start.max(start)..chunks.range(chunk).end.min(end);
        let behind = view.0.iter().filter(|stored| stored.along == axis);
        let index = behind.filter_map(|stored| {
            Some(stored.chunks.chunk_at(stored.indices.as_ref()?.get(positions.start)))
        });
        (index.collect(), positions)
    };
    let visits: Vec<Visit> = chunks.chunks_in(start..end).map(visit).collect();
    let ends: BTreeMap<_, _> =
        visits.iter().map(|(index, positions)| (index, positions.end)).collect();
    let max_chunks = MIN_GROUP_CHUNKS.max(MAX_GROUP_ELEMENTS / view.largest_chunk_elements());
    let max_length = product([max_chunks, view.stored_length(axis)]);
    // The open group has these chunks and positions, and needs those chunks up to `reach`.
    let (mut groups, mut open, mut len, mut reach, mut reads) =
        (Vec::new(), BTreeSet::new(), 0, start, 0);
    for visit @ (index, positions) in &visits {
        let is_full = open.len() as u64 == max_chunks && !open.contains(index);
        if reach == positions.start || is_full || len + length(positions) > max_length {
            groups.push(Vec::new());
            (open, len, reach) = (BTreeSet::new(), 0, 0);
        }
        reads += usize::from(open.insert(index));
        (len, reach) = (len + length(positions), reach.max(ends[index]));
        groups.last_mut()?.push(visit.clone());
    }
    for group in &mut groups {
        group.sort_by(|(ours, _), (theirs, _)| ours.cmp(theirs));
    }
    (reads * MIN_GAIN <= visits.len()).then_some(groups)
}
