//! The values of a coordinate, by reference: an origin, and which of its elements are kept.

use std::{ops::Range, sync::Arc};

use gridshift_grid::{Blocks, IndexMap, PeriodLabels};
use serde::{Deserialize, Serialize};

use super::attributes::LabelOrigin;
use crate::{options::KeyLabels, view::hull};

/// Where the values of a coordinate come from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CoordinateOrigin {
    /// The coordinate that has this [qualified name](crate::qualified_name) in the catalog.
    Source(String),
    /// Consecutive periods. Those without times are included, as in xarray's `resample`.
    Periods {
        /// The labels and the bounds of the periods.
        periods: PeriodLabels,
        /// The times that were grouped, which give the calendar and the other attributes.
        grouped: LabelOrigin,
    },
    /// A list that the plan spells out or works out, such as the groups of a key.
    Given {
        /// The values.
        values: KeyLabels,
        /// The attributes, as a JSON object. CF `units` and `calendar` make the values dates.
        attributes: String,
    },
    /// The mean of each block of a view. Text has none, so there is then no coordinate.
    Means {
        /// The view.
        of: CoordinateView,
        /// The blocks along each of its axes.
        axes: Vec<Blocks>,
        /// Whether NaN is left out of a mean.
        skips_nan: bool,
    },
    /// The values that all these views have, which are of one shape. If they differ, there is no
    /// coordinate. Only the writer can tell, since that takes reading them.
    Common(Vec<CoordinateView>),
}

/// Some elements of a [`CoordinateOrigin`], as an array of their own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoordinateView {
    /// What is viewed.
    pub origin: Arc<CoordinateOrigin>,
    /// The length of each of the view's axes. Its values repeat along one that no origin's axis follows.
    pub shape: Vec<u64>,
    /// What the view has of each of the origin's axes.
    pub axes: Vec<OriginAxis>,
}

/// What a [`CoordinateView`] has of one axis of its origin.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginAxis {
    /// The view's axis that this one follows. `None` if the view has one element of it.
    pub along: Option<usize>,
    /// The index on this axis for each position on the view's.
    pub indices: IndexMap,
}

impl OriginAxis {
    /// The indices from the least to the greatest that the view has.
    pub fn span(&self) -> Range<u64> {
        hull(&self.indices, 0..self.indices.len())
    }
}

impl CoordinateView {
    /// All of an `origin` that has this `shape`.
    pub(crate) fn whole(origin: CoordinateOrigin, shape: Vec<u64>) -> Self {
        let whole =
            |(at, &len): (usize, &u64)| OriginAxis { along: Some(at), indices: (0..len).into() };
        let axes = shape.iter().enumerate().map(whole).collect();
        Self { origin: Arc::new(origin), shape, axes }
    }

    /// The mean of each block, for these blocks along each of the view's `axes`.
    pub(super) fn block_means(&self, axes: Vec<Blocks>, skips_nan: bool) -> Self {
        let shape = axes.iter().map(|blocks| blocks.count()).collect();
        Self::whole(CoordinateOrigin::Means { of: self.trimmed(), axes, skips_nan }, shape)
    }

    /// Keeps these `positions` of the view's axis `at`.
    pub(super) fn pick(&mut self, at: usize, positions: &IndexMap) {
        self.shape[at] = positions.len();
        let stretch = hull(positions, 0..positions.len());
        let is_stretch = *positions == stretch.clone().into();
        for OriginAxis { indices, .. } in self.axes.iter_mut().filter(|axis| axis.along == Some(at))
        {
            *indices = if is_stretch {
                indices.window(stretch.clone())
            } else {
                positions.iter().map(|position| indices.get(position)).collect()
            };
        }
    }

    /// Gives the view a new `shape`, in which each of its axes has the `place` that is returned for it.
    /// Axes with one place become one. An axis without a place must have one element.
    pub(super) fn move_axes(&mut self, shape: Vec<u64>, place: impl Fn(usize) -> Option<usize>) {
        self.shape = shape;
        for axis in &mut self.axes {
            axis.along = axis.along.and_then(&place);
        }
    }

    /// The number of views that this one is made of, with itself.
    pub(super) fn size(&self) -> usize {
        match &*self.origin {
            CoordinateOrigin::Common(views) => 1 + views.iter().map(Self::size).sum::<usize>(),
            CoordinateOrigin::Means { of, .. } => of.size(),
            _ => 1,
        }
    }

    /// The same values, from lists that end where the view does. So a plan does not change when times
    /// that it does not select are appended to its source.
    pub(crate) fn trimmed(&self) -> Self {
        let Some(first @ OriginAxis { along, indices }) = self.axes.first() else {
            return self.clone();
        };
        let kept = first.span();
        let origin = match &*self.origin {
            CoordinateOrigin::Source(_)
            | CoordinateOrigin::Means { .. }
            | CoordinateOrigin::Common(_) => return self.clone(),
            CoordinateOrigin::Periods { periods, grouped } => CoordinateOrigin::Periods {
                periods: periods.window(&kept),
                grouped: grouped.clone(),
            },
            CoordinateOrigin::Given { values, attributes } => CoordinateOrigin::Given {
                values: values.window(&kept),
                attributes: attributes.clone(),
            },
        };
        let indices = indices.iter().map(|index| index - kept.start).collect();
        let axes = vec![OriginAxis { along: *along, indices }];
        Self { origin: Arc::new(origin), shape: self.shape.clone(), axes }
    }
}

impl CoordinateOrigin {
    /// What gives these values their attributes.
    pub fn label_origin(&self) -> LabelOrigin {
        match self {
            Self::Source(name) => LabelOrigin::Source(name.clone()),
            Self::Periods { periods, grouped } => {
                LabelOrigin::Periods { grouped: Box::new(grouped.clone()), units: periods.units() }
            }
            Self::Given { attributes, .. } => LabelOrigin::Given(attributes.clone()),
            Self::Means { of, .. } => LabelOrigin::Means(Box::new(of.origin.label_origin())),
            Self::Common(views) => views[0].origin.label_origin(),
        }
    }
}
