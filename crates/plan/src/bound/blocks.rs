//! Binding the blocks of an `Aggregate`, which group any number of dimensions at once (journal 1060).
//!
//! ```text
//!   elements            0 1 2 3 4 5 6 7        blocks of 3
//!   trim               |0 1 2|3 4 5|
//!   pad                |0 1 2|3 4 5|6 7|
//!   pad, side right    |0 1|2 3 4|5 6 7|
//! ```

use std::collections::BTreeMap;

use gridshift_grid::{Blocks, InvalidRequest, Labels, Side};
use gridshift_reduce::MinCount;

use super::{
    array::Array,
    graph::{Axis, AxisLabels, BlockedAxis, Graph, MAX_TILES_PER_AXIS, key},
    links, select,
};
use crate::{logical::operator::Aggregate, options::Boundary};

/// The blocks of some dimensions of an array, by the dimensions' names.
pub(super) type BlocksByDim = BTreeMap<String, Blocks>;

/// The part of `array` that the blocks of `aggregate` cover, and its blocks.
pub(super) fn cut(
    graph: &mut Graph,
    aggregate: &Aggregate,
    array: &Array,
) -> Result<(Array, BlocksByDim), InvalidRequest> {
    let (mut array, mut all) = (array.clone(), BlocksByDim::new());
    for (dim, coarsening) in &aggregate.blocks {
        let Some(len) = array.schema.len_of(dim) else { continue };
        let (length, is_from_right) = (coarsening.length, coarsening.side == Some(Side::Right));
        let name = array.name();
        let refuse = |problem: &str, advice: &str| {
            let problem = format!("has {len} elements along `{dim}`, {problem}");
            Err(InvalidRequest::variable(&name, problem, advice))
        };
        let Some(left_over) = len.checked_rem(length) else {
            return refuse("and a block cannot be empty", "give a length of at least 1");
        };
        let mut blocks = Blocks { elements: len, length: length.min(len), padding: 0 };
        match coarsening.boundary {
            _ if left_over == 0 => {}
            Boundary::Exact => {
                let problem = format!("which is no multiple of {length}");
                return refuse(&problem, r#"give boundary="trim" or boundary="pad""#);
            }
            Boundary::Trim if left_over == len => {
                return refuse(&format!("which fill no block of {length}"), "give a shorter one");
            }
            Boundary::Trim => {
                blocks.elements -= left_over;
                let start = if is_from_right { left_over } else { 0 };
                let kept = start..start + blocks.elements;
                select::keep_range(graph, &mut BTreeMap::new(), &mut array, dim, &kept)?;
            }
            Boundary::Pad if aggregate.min_count == MinCount::All => {
                let problem = "so a padded block would be NaN unless missing values are skipped";
                return refuse(problem, r#"skip them, or give boundary="trim""#);
            }
            Boundary::Pad if is_from_right => {
                blocks.padding = len.next_multiple_of(blocks.length) - len;
            }
            Boundary::Pad => {}
        }
        if blocks.count() > MAX_TILES_PER_AXIS {
            let problem = format!("which make more than {MAX_TILES_PER_AXIS} blocks");
            return refuse(&problem, "make them longer, or select less");
        }
        links::apply_labels(graph, &mut array, dim)?;
        all.insert(dim.clone(), blocks);
    }
    Ok((array, all))
}

/// What the axis `from` becomes when it is grouped into `blocks`.
pub(super) fn axis(graph: &mut Graph, from: &Axis, blocks: Blocks) -> Result<Axis, InvalidRequest> {
    let known = key(&(from, blocks));
    if !graph.group_ids.contains_key(&known) {
        let means = |labels: &Labels| {
            labels.take(from.range.clone()).block_means(&[blocks], true).ok_or_else(|| {
                InvalidRequest::variable(&from.dim, "has labels without a mean", "drop them first")
            })
        };
        let levels = match &from.labels {
            AxisLabels::Quantiles(levels) => Some(Labels::of_floats(levels)),
            _ => None,
        };
        let labels = levels.as_ref().or(graph.labels(from)).map(means).transpose()?;
        let extents = blocks.extents();
        graph.blocks.push(BlockedAxis { from: from.clone(), blocks, labels, extents });
        graph.group_ids.insert(known.clone(), graph.blocks.len() - 1);
    }
    let labels = AxisLabels::Blocks(graph.group_ids[&known]);
    Ok(Axis { dim: from.dim.clone(), range: 0..blocks.count(), labels })
}
