//! What an aggregate, or a user's function, makes of each axis of its input.

use std::sync::Arc;

use gridshift_grid::{AxisChunks, Blocks, GroupKeys, IndexMap, Labels, PeriodLabels, Resampling};
use gridshift_reduce::Window;
use serde::{Deserialize, Serialize};

use super::axis::Axis;

/// What a reduction makes of one axis of its input.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) enum Role {
    /// The result has each element.
    Kept,
    /// The axis is reduced to one value, and the result does not have it.
    Collapsed,
    /// Each element of this axis of the result is made of some consecutive elements: a period or a block.
    Intervals(Axis),
    /// The axis is grouped by the keys in this entry of `Graph::keyed`.
    Keys(usize),
}

impl Role {
    pub fn is_kept(&self) -> bool {
        *self == Self::Kept
    }

    pub fn intervals(&self) -> Option<&Axis> {
        if let Self::Intervals(axis) = self { Some(axis) } else { None }
    }

    pub fn keys(&self) -> Option<usize> {
        if let Self::Keys(id) = self { Some(*id) } else { None }
    }
}

/// Whether a stage keeps an axis, groups it, or reduces it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AxisRole {
    /// The result has each selected element of the axis.
    Kept,
    /// The result has one element for each group.
    Grouped,
    /// The axis is reduced to one value, and the result does not have it.
    Collapsed,
}

/// The periods into which an aggregate groups an axis, from the first with a time step to the last.
pub(crate) struct Periods {
    /// The axis that is grouped.
    pub from: Axis,
    pub resampling: Resampling,
    pub stored: PeriodLabels,
    /// The date of each period.
    pub labels: Labels,
    /// How many elements of the grouped axis each period holds.
    pub extents: AxisChunks,
    /// Whether these are only some of `stored`. Only a `Part` has such, so they are never written.
    pub has_gaps: bool,
}

/// The blocks into which an aggregate groups an axis.
pub(crate) struct BlockedAxis {
    /// The axis that is grouped.
    pub from: Axis,
    pub blocks: Blocks,
    /// The mean of each block's labels, if the grouped axis has any.
    pub labels: Option<Labels>,
    /// How many elements of the grouped axis each block holds.
    pub extents: AxisChunks,
}

/// The groups of an aggregate that has keys. They are numbered in C order of their labels.
pub(crate) struct KeyedGroups {
    /// The result's axis for each key.
    pub axes: Vec<Axis>,
    pub window: Option<Window>,
    /// Whether some combination of several keys' labels never occurs.
    pub has_empty_group: bool,
    /// The labels of the first key in a section. The last section may have fewer.
    pub per_section: u64,
    pub sections: Vec<Section>,
    /// The position on the grouped axis of each element of each section.
    pub positions: IndexMap,
    /// The group of each element of the grouped axis.
    pub groups: IndexMap,
}

impl KeyedGroups {
    /// The only axis of groups that are kept for each span of years. No source can have this name.
    pub const SPAN_DIM: &str = "/group";
}

/// The groups of one tile along the grouped axis.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    /// What users see, such as `dayofyear=1..16`.
    pub label: String,
    pub keys: Arc<GroupKeys>,
}
