//! The physical plan: stages that are bound to a source, and cut into sub-shuffles.
//!
//! `bind` finds the variables. For each, `tiling` cuts the selection into tiles, `axis` groups the
//! tiles into slices, `sharding` groups them into files, and `stage` forms the product of the axes.
//! `canonical` and `explain` describe the finished plan.

mod axis;
mod bind;
mod branch;
mod canonical;
mod explain;
mod result_period;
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
    branch::Branch,
    explain::Explain,
    result_period::ResultPeriod,
    stage::{OutputGroup, Stage},
    tiling::AxisRole,
};
use crate::{LogicalPlan, SubShuffle, logical::LoweredStage, sub_shuffle::AxisSlice};

/// The most sub-shuffles in a job. Each has a label and a manifest, which are listed in memory.
const MAX_SUB_SHUFFLES: u64 = 1 << 24;
/// The most bytes that a stage may read or write: 72 PB. Sums and small multiples of any size in a
/// plan then stay far from overflow.
const MAX_TOTAL_BYTES: u64 = 1 << 56;

/// A logical plan, bound to a source and cut into independent sub-shuffles. They are numbered by
/// stage, then by time, then by the other axes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhysicalPlan {
    /// The stages, one for each variable.
    stages: Vec<Stage>,
    /// What the stages were bound from. The canonical form is made of it.
    lowered: LoweredStage,
    /// The cached value of [`Self::bytes_read`], which every progress report needs and which takes
    /// a step for each slice.
    bytes_read: u64,
}

impl PhysicalPlan {
    /// Lowers `logical` and binds it to the source's metadata, or says what to change about it.
    pub fn new(dataset: &Dataset, logical: &LogicalPlan) -> Result<Self, InvalidRequest> {
        let (scan, lowered) = logical.lower_for_execution()?;
        let stages: Vec<_> = bind::variables(dataset, scan, &lowered)?
            .into_iter()
            .map(|(name, variable)| Stage::new(dataset, scan, &lowered, name, variable))
            .collect::<Result<_, _>>()?;
        let bytes_read = total(stages.iter().map(Stage::bytes_read));
        let plan = Self { stages, lowered, bytes_read };
        if plan.sub_shuffles() > MAX_SUB_SHUFFLES {
            let problem = format!("the job would have more than {MAX_SUB_SHUFFLES} sub-shuffles");
            return Err(InvalidRequest::option(
                "--chunks",
                problem,
                "make them longer, or select less",
            ));
        }
        Ok(plan)
    }

    /// The stages, one for each variable. None depends on another.
    pub fn stages(&self) -> &[Stage] {
        &self.stages
    }

    /// The number of sub-shuffles, at least 1.
    pub fn sub_shuffles(&self) -> u64 {
        self.sum(Stage::sub_shuffles)
    }

    /// The sub-shuffle with this `index`, which must be below [`Self::sub_shuffles`].
    pub fn sub_shuffle(&self, index: u64) -> SubShuffle {
        let (mut stage_index, mut number) = (0, index);
        while let Some(rest) = number.checked_sub(self.stages[stage_index].sub_shuffles()) {
            (stage_index, number) = (stage_index + 1, rest);
        }
        let stage = &self.stages[stage_index];
        let (output_group, mut label, slices) = stage.sub_shuffle(number);
        if self.stages.len() > 1 || label.is_empty() {
            label = format!("{} {label}", stage.name).trim_end().into();
        }
        let period_axis = Some(stage.outer_axis())
            .filter(|&at| stage.axes[at].tiling.period.is_some() && slices[at].tiles.count() > 1);
        SubShuffle { index, stage: stage_index, output_group, label, slices, period_axis }
    }

    /// The stage that `sub_shuffle` is part of.
    pub fn stage_of(&self, sub_shuffle: &SubShuffle) -> &Stage {
        &self.stages[sub_shuffle.stage]
    }

    /// The dates and the number of elements of each period in `sub_shuffle`. It has several periods
    /// if its input chunks are too long to be cut between them. Without dates, the text is empty.
    pub fn periods(&self, sub_shuffle: &SubShuffle) -> Vec<(String, u64)> {
        let stage = self.stage_of(sub_shuffle);
        let time = &sub_shuffle.slices[stage.outer_axis()];
        let cells = sub_shuffle.elements() / length(&time.indices);
        let period = |times: Range<u64>| {
            let dates = (!times.is_empty()).then(|| stage.dates(times.start, times.end - 1));
            (dates.flatten().unwrap_or_default(), cells * length(&times))
        };
        match sub_shuffle.period_axis {
            Some(_) => (0..time.tiles.count()).map(|tile| period(time.tile(tile))).collect(),
            None => vec![period(time.indices.clone())],
        }
    }

    /// The first time in an `input` chunk of `sub_shuffle`, if its variable has dates.
    pub fn time_of(&self, sub_shuffle: &SubShuffle, input: &Input) -> Option<String> {
        let stage = self.stage_of(sub_shuffle);
        Some(stage.times.as_ref()?.label(input.region.0[stage.outer_axis()].start))
    }

    /// The number of input chunks to read. One that two sub-shuffles need counts twice.
    pub fn input_chunks(&self) -> u64 {
        self.sum(Stage::input_chunks)
    }

    /// The decoded size of all the input chunks to read, each counted whole.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// The number of selected elements.
    pub fn elements(&self) -> u64 {
        self.sum(|stage| stage.selection.elements())
    }

    /// The size of all result arrays, before padding and compression.
    pub fn result_bytes(&self) -> u64 {
        self.sum(Stage::result_bytes)
    }

    /// The number of chunk or shard files in all result arrays.
    pub fn result_files(&self) -> u64 {
        self.sum(Stage::result_files)
    }

    /// The sub-shuffles that need the largest budgets. For each stage, they are those with the most
    /// elements, the largest tile and the largest input chunk. If these fit, all do.
    pub fn largest(&self) -> Vec<SubShuffle> {
        let measures: [fn(&AxisSlice) -> u64; 3] = [
            |slice| length(&slice.indices),
            |slice| length(&slice.tile(slice.longest_tile())),
            |slice| slice.inputs.longest(),
        ];
        let (mut indices, mut first) = (BTreeSet::new(), 0);
        for stage in &self.stages {
            indices.extend(measures.map(|measure| first + stage.argmax(measure)));
            first += stage.sub_shuffles();
        }
        indices.into_iter().map(|index| self.sub_shuffle(index)).collect()
    }

    fn sum(&self, measure: impl Fn(&Stage) -> u64) -> u64 {
        total(self.stages.iter().map(measure))
    }
}
