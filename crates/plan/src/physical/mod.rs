//! From a request to its sub-shuffles.
//!
//! `scope` finds the variables, `tiling` cuts their selections into tiles, `axis` gathers tiles
//! into spans, `sharding` gathers them into files, and `variable` multiplies the axes out.
//! `sheet` lists the maps in a result, for the status page.

mod axis;
mod bind;
mod result_map;
mod sharding;
mod stage;
mod tiling;

use std::{collections::BTreeSet, ops::Range};

use gridshift_grid::{
    Dataset, Input, InvalidRequest,
    index::{length, total},
};
use serde::{Deserialize, Serialize};

pub use self::{
    result_map::ResultMap,
    stage::{OutputGroup, Stage},
    tiling::AxisRole,
};
use crate::{Request, SubShuffle, sub_shuffle::AxisSlice};

/// Each has a label and a manifest, which are listed in memory.
const MOST_SUB_SHUFFLES: u64 = 1 << 24;
/// 72 PB, which leaves sums and small multiples of any size in a plan far from overflow.
const MOST_BYTES: u64 = 1 << 56;

/// A request, cut into independent sub-shuffles: by variable, then by time, then by the other axes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhysicalPlan {
    request: Request,
    variables: Vec<Stage>,
    /// Kept, since it takes a step for every span, and each report of progress asks for it.
    bytes_read: u64,
}

impl PhysicalPlan {
    /// Plans `request`, or says what to change about it.
    pub fn new(dataset: &Dataset, request: &Request) -> Result<Self, InvalidRequest> {
        let variables: Vec<_> = bind::variables(dataset, request)?
            .into_iter()
            .map(|(name, variable)| Stage::new(dataset, request, name, variable))
            .collect::<Result<_, _>>()?;
        let bytes_read = total(variables.iter().map(Stage::bytes_read));
        let plan = Self { request: request.clone(), variables, bytes_read };
        if plan.sub_shuffles() > MOST_SUB_SHUFFLES {
            let problem = format!("the job would have more than {MOST_SUB_SHUFFLES} sub-shuffles");
            return Err(InvalidRequest::option(
                "--chunks",
                problem,
                "make them longer, or select less",
            ));
        }
        Ok(plan)
    }

    /// What was asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }

    /// What becomes of each variable.
    pub fn stages(&self) -> &[Stage] {
        &self.variables
    }

    /// The number of sub-shuffles, at least 1.
    pub fn sub_shuffles(&self) -> u64 {
        self.sum(Stage::sub_shuffles)
    }

    /// One sub-shuffle. `index` must be below [`Self::sub_shuffles`].
    pub fn sub_shuffle(&self, index: u64) -> SubShuffle {
        let (mut variable, mut number) = (0, index);
        while let Some(rest) = number.checked_sub(self.variables[variable].sub_shuffles()) {
            (variable, number) = (variable + 1, rest);
        }
        let plan = &self.variables[variable];
        let (part, mut label, spans) = plan.sub_shuffle(number);
        if self.variables.len() > 1 || label.is_empty() {
            label = format!("{} {label}", plan.name).trim_end().into();
        }
        let period_axis = Some(plan.outer_axis())
            .filter(|&at| plan.axes[at].tiling.period.is_some() && spans[at].tiles.count() > 1);
        SubShuffle { index, variable, part, label, spans, period_axis }
    }

    /// The label and the elements of each period of `sub_shuffle`. It has several if its input
    /// chunks are too long to be cut between them.
    pub fn periods(&self, sub_shuffle: &SubShuffle) -> Vec<(String, u64)> {
        let Some(axis) = sub_shuffle.period_axis else {
            return vec![(sub_shuffle.period(), sub_shuffle.elements())];
        };
        let (plan, span) = (&self.variables[sub_shuffle.variable], &sub_shuffle.spans[axis]);
        let cells = sub_shuffle.elements() / length(&span.indices);
        let period = |times: Range<u64>| {
            let label = (!times.is_empty()).then(|| plan.dates(times.start, times.end - 1));
            (label.flatten().unwrap_or_default(), cells * length(&times))
        };
        (0..span.tiles.count()).map(|tile| period(span.tile(tile))).collect()
    }

    /// The first time in an `input` of `sub_shuffle`, if its variable has dates.
    pub fn time_of(&self, sub_shuffle: &SubShuffle, input: &Input) -> Option<String> {
        let plan = &self.variables[sub_shuffle.variable];
        Some(plan.times.as_ref()?.label(input.region.0[plan.outer_axis()].start))
    }

    /// The input chunks to read. One that two sub-shuffles need counts twice.
    pub fn input_chunks(&self) -> u64 {
        self.sum(Stage::input_chunks)
    }

    /// The size of those chunks, whole and decoded.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// The selected elements.
    pub fn elements(&self) -> u64 {
        self.sum(|variable| variable.selection.elements())
    }

    /// The size of all result arrays, before padding and compression.
    pub fn result_bytes(&self) -> u64 {
        self.sum(Stage::result_bytes)
    }

    /// The chunks, or shards, of all result arrays.
    pub fn result_files(&self) -> u64 {
        self.sum(Stage::result_files)
    }

    /// The sub-shuffles that ask most of a budget: of each variable, those with the most elements,
    /// the largest tile and the largest input chunk. If these fit, all do.
    pub fn largest(&self) -> Vec<SubShuffle> {
        let measures: [fn(&AxisSlice) -> u64; 3] = [
            |span| length(&span.indices),
            |span| length(&span.tile(span.longest_tile())),
            |span| span.inputs.longest(),
        ];
        let (mut indices, mut first) = (BTreeSet::new(), 0);
        for variable in &self.variables {
            indices.extend(measures.map(|measure| first + variable.greatest(measure)));
            first += variable.sub_shuffles();
        }
        indices.into_iter().map(|index| self.sub_shuffle(index)).collect()
    }

    fn sum(&self, measure: impl Fn(&Stage) -> u64) -> u64 {
        total(self.variables.iter().map(measure))
    }
}
