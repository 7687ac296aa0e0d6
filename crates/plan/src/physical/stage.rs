//! A stage: the scan of one variable, and the branch that it feeds.

use std::{cmp::Reverse, ops::Range};

use gridshift_grid::{
    AxisChunks, Dataset, Dtype, Encoding, InvalidRequest, Region, Times, Variable,
    index::{length, product, ravel, total, unravel},
    list, select,
};
use gridshift_reduce::{MinCount, OutputArray, output_arrays};
use serde::{Deserialize, Serialize};

use super::{
    Branch, MAX_TOTAL_BYTES,
    axis::AxisPlan,
    bind, sharding,
    tiling::{self, AxisRequest, AxisRole, Tiling},
};
use crate::{
    AbsentChunks,
    logical::{LoweredBranch, LoweredStage},
    operator::Scan,
    sub_shuffle::AxisSlice,
};

/// The factor by which reading may grow, over all axes, when input chunks are read twice to make
/// sub-shuffles smaller (journal 002).
const MAX_READ_AMPLIFICATION: f64 = 1.05;

/// The part of a stage's result that lies in one Zarr group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputGroup {
    /// The Zarr group's name: a period such as `2019` if the groups layout splits time, and
    /// otherwise empty, for the root.
    pub group: String,
    /// The source elements that go into this group.
    pub region: Region,
    /// The result's length on each source axis, 1 where that is collapsed.
    pub shape: Vec<u64>,
    /// The result's chunks on each source axis.
    pub chunks: Vec<AxisChunks>,
    /// The shape of a shard, in chunks. All 1 if the result is not sharded.
    pub chunks_per_shard: Vec<u64>,
    /// Whether tiles are coalesced: a shard is then one tile, which is split into chunks as it is
    /// written. Otherwise each chunk is a tile.
    pub is_coalesced: bool,
}

/// The scan of one variable and what is computed from it, cut into sub-shuffles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    /// The variable's name in the source.
    pub name: String,
    /// The variable's dimensions, in the source's order.
    pub dims: Vec<String>,
    /// The selected elements.
    pub selection: Region,
    /// How the variable's stored bits become values.
    pub encoding: Encoding,
    /// What a missing input chunk means.
    pub absent_chunks: AbsentChunks,
    /// What is computed from the scan. The executor runs one branch, so there is exactly one.
    pub branches: Vec<Branch>,
    /// Whether each axis is kept, grouped or reduced away.
    pub roles: Vec<AxisRole>,
    /// If an axis is grouped, the start of each period and then the end of the last, in
    /// [`gridshift_grid::PERIOD_UNITS`]. Periods without times are included, as in xarray's
    /// `resample`.
    pub period_edges: Option<Vec<i64>>,
    /// The Zarr groups that the result lies in. There is at least one.
    pub output_groups: Vec<OutputGroup>,
    /// Whether the labels of each axis are numbers that rise.
    pub ascending: Vec<bool>,
    pub(super) axes: Vec<AxisPlan>,
    /// The axes from slowest to fastest in the numbering of sub-shuffles: time first, and then
    /// the others in their own order.
    order: Vec<usize>,
    /// The dates of the time axis, if it has any.
    pub(super) times: Option<Times>,
    /// The size of one cell in each result array.
    cell_bytes_by_array: Vec<u64>,
}

impl Stage {
    pub(super) fn new(
        dataset: &Dataset,
        scan: &Scan,
        lowered: &LoweredStage,
        name: &str,
        variable: &Variable,
    ) -> Result<Self, InvalidRequest> {
        let branch = &lowered.branches[0];
        let time = bind::time_axis(dataset, branch, variable);
        let times = time.and_then(|axis| dataset.times(&variable.dims[axis]));
        let roles = roles(branch, name, &variable.dims, time)?;
        let request = |(axis, dim): (usize, _)| {
            let labels = dataset.labels.get(dim);
            Ok(AxisRequest {
                dim,
                selection: select(&lowered.sel, &lowered.isel, dim, variable.shape[axis], labels)?,
                role: roles[axis],
                size: branch.chunks.get(dim).copied(),
                times: times.filter(|_| time == Some(axis)),
                stored_length: variable.chunks[axis].longest(),
            })
        };
        let dims = variable.dims.iter().map(String::as_str);
        let requests: Vec<_> = dims.enumerate().map(request).collect::<Result<_, _>>()?;
        let bound = Branch::bind(branch, dataset, &requests)?;
        let element_bytes = variable.encoding.dtype.bytes() as u64;
        let tilings = tiling::tile(&requests, branch, element_bytes)?;

        let mut order: Vec<_> = (0..requests.len()).collect();
        order.sort_by_key(|axis| time != Some(*axis));
        let mut axes = cut_axes(&requests, &variable.chunks, &tilings, &order);
        let encoding = encoding_for(&variable.encoding, branch, &tilings);
        let arrays = output_arrays(&bound.reductions, &encoding);
        sharding::choose_shards(&mut axes, order[0], &arrays, element_bytes);

        let mut stage = Self {
            name: name.into(),
            dims: variable.dims.clone(),
            selection: Region(axes.iter().map(|axis| axis.selection.clone()).collect()),
            encoding,
            absent_chunks: scan.absent_chunks,
            branches: vec![bound],
            roles,
            period_edges: axes[order[0]].tiling.period_edges.take(),
            output_groups: Vec::new(),
            ascending: variable.dims.iter().map(|dim| dataset.ascends(dim)).collect(),
            axes,
            order,
            times: times.cloned(),
            cell_bytes_by_array: arrays.iter().map(OutputArray::cell_bytes).collect(),
        };
        stage.check_size()?;
        stage.output_groups = stage.split_into_output_groups();
        Ok(stage)
    }

    /// The stage's only branch.
    pub fn branch(&self) -> &Branch {
        &self.branches[0]
    }

    /// Whether a cell may be left without a result by `min_count`, or by a period without time steps.
    pub fn may_leave_cells_empty(&self) -> bool {
        self.branch().min_count != MinCount::default()
            || self.axes.iter().any(|axis| axis.tiling.has_empty_group())
    }

    /// What the resume hash covers of the stage: which input chunks are read, and how their
    /// elements form tiles, periods and sub-shuffles. It leaves out all that is not selected.
    pub fn geometry(&self) -> impl Serialize {
        (&self.order, self.axes.iter().map(AxisPlan::geometry).collect::<Vec<_>>())
    }

    /// The slowest axis in the numbering of sub-shuffles: time, if the variable has it.
    pub(super) fn outer_axis(&self) -> usize {
        self.order[0]
    }

    pub(super) fn sub_shuffles(&self) -> u64 {
        self.volume(AxisPlan::slices)
    }

    pub(super) fn input_chunks(&self) -> u64 {
        self.volume(AxisPlan::inputs_read)
    }

    pub(super) fn bytes_read(&self) -> u64 {
        self.volume(AxisPlan::length_read).saturating_mul(self.encoding.dtype.bytes() as u64)
    }

    pub(super) fn result_bytes(&self) -> u64 {
        let cell_bytes = total(self.cell_bytes_by_array.iter().copied());
        self.volume(|axis| axis.tiling.result_chunks().extent()).saturating_mul(cell_bytes)
    }

    pub(super) fn result_files(&self) -> u64 {
        let shards = self.volume(|axis| axis.tiling.tiles.count().div_ceil(axis.tiles_per_shard));
        shards.saturating_mul(self.cell_bytes_by_array.len() as u64)
    }

    /// The output group, the label and the slices of the sub-shuffle with this `number` in the
    /// stage.
    pub(super) fn sub_shuffle(&self, number: u64) -> (usize, String, Vec<AxisSlice>) {
        let point = unravel(number, self.order.iter().map(|axis| self.axes[*axis].slices()));
        let output_group = if self.output_groups.len() > 1 { point[0] as usize } else { 0 };
        let point = in_source_order(point, &self.order);
        let slices: Vec<_> =
            self.axes.iter().zip(point).map(|(axis, slice)| axis.slice(slice)).collect();
        (output_group, self.label(&slices), slices)
    }

    /// The number of the first sub-shuffle whose slice is, on every axis, the greatest by
    /// `measure`.
    pub(super) fn argmax(&self, measure: fn(&AxisSlice) -> u64) -> u64 {
        ravel(self.order.iter().map(|axis| &self.axes[*axis]).map(|axis| {
            let best = (0..axis.slices()).min_by_key(|slice| Reverse(measure(&axis.slice(*slice))));
            (best.unwrap_or(0), axis.slices())
        }))
    }

    /// A sub-shuffle's name, such as `2019 lat=0:150`: its dates, and its indices on each other
    /// axis that is cut.
    fn label(&self, slices: &[AxisSlice]) -> String {
        let words = self.order.iter().filter_map(|&at| {
            let Range { start, end } = slices[at].indices;
            let dates = if at == self.outer_axis() { self.dates(start, end - 1) } else { None };
            let indices = || format!("{}={start}:{end}", self.dims[at]);
            dates.or_else(|| (self.axes[at].slices() > 1).then(indices))
        });
        words.collect::<Vec<_>>().join(" ")
    }

    /// The dates from index `first` to `last`, such as `2019..2020`. `None` if there are none, or
    /// if the time before `first` is the same one, so that dates would not tell two slices apart.
    pub(super) fn dates(&self, first: u64, last: u64) -> Option<String> {
        let (times, axis) = (self.times.as_ref()?, &self.axes[self.outer_axis()]);
        if first > axis.selection.start && times.are_equal(first - 1, first) {
            return None;
        }
        let [first, last] = [first, last].map(|index| match axis.tiling.period {
            Some(period) => times.period_label(period, index),
            None => times.label(index),
        });
        Some(if first == last { first } else { format!("{first}..{last}") })
    }

    fn split_into_output_groups(&self) -> Vec<OutputGroup> {
        let chunks: Vec<_> = self.axes.iter().map(|axis| axis.tiling.result_chunks()).collect();
        let chunks_per_shard = |axis: &AxisPlan| axis.tiles_per_shard * axis.tiling.chunks_per_tile;
        let mut whole = OutputGroup {
            group: String::new(),
            region: self.selection.clone(),
            shape: chunks.iter().map(AxisChunks::extent).collect(),
            chunks,
            chunks_per_shard: self.axes.iter().map(chunks_per_shard).collect(),
            is_coalesced: self.axes.iter().any(|axis| axis.tiling.chunks_per_tile > 1),
        };
        let (at, time) = (self.outer_axis(), &self.axes[self.outer_axis()]);
        let (true, Some(period), Some(times)) =
            (time.tiling.has_group_per_tile, time.tiling.period, &self.times)
        else {
            return vec![whole];
        };
        let output_group = |slice| {
            let indices = time.indices_of(slice);
            whole.group = times.period_label(period, indices.start);
            whole.shape[at] = length(&indices);
            whole.chunks[at] = AxisChunks::from_lengths([length(&indices)]);
            whole.region.0[at] = indices;
            whole.clone()
        };
        (0..time.slices()).map(output_group).collect()
    }

    /// Refuses a stage that is too large. After this check, no count within a sub-shuffle can
    /// overflow.
    fn check_size(&self) -> Result<(), InvalidRequest> {
        let limits = [
            (self.volume(AxisPlan::max_tiles), u32::MAX.into(), "tiles in one sub-shuffle"),
            (self.volume(AxisPlan::max_inputs), u32::MAX.into(), "input chunks in one sub-shuffle"),
            (self.bytes_read(), MAX_TOTAL_BYTES, "bytes to read"),
            (self.result_bytes(), MAX_TOTAL_BYTES, "bytes to write"),
        ];
        match limits.into_iter().find(|(count, max, _)| count > max) {
            Some((_, max, what)) => Err(InvalidRequest::variable(
                &self.name,
                format!("would have more than {max} {what}"),
                "select less, or change --chunks",
            )),
            None => Ok(()),
        }
    }

    /// The product of `measure` over the axes.
    fn volume(&self, measure: impl Fn(&AxisPlan) -> u64) -> u64 {
        product(self.axes.iter().map(measure))
    }
}

/// The source's encoding, but with `min` and `max` in `float64` if the result needs NaN for an
/// empty cell. Masked 64-bit integers are times, which use `NaT`. Plain integers have no such value
/// (journal 042).
fn encoding_for(source: &Encoding, branch: &LoweredBranch, tilings: &[Tiling]) -> Encoding {
    let may_have_empty_cells = tilings.iter().any(Tiling::has_empty_group)
        || matches!(branch.count_rules.min_count, MinCount::AtLeast(2..));
    let needs_nan = may_have_empty_cells && source.missing.is_empty();
    let extreme_type = if needs_nan { Dtype::F64 } else { source.extreme_type };
    Encoding { extreme_type, ..source.clone() }
}

/// Cuts the axes into slices. Each axis in `order` may use the part of [`MAX_READ_AMPLIFICATION`]
/// that those before it have left.
fn cut_axes(
    requests: &[AxisRequest],
    inputs: &[AxisChunks],
    tilings: &[Tiling],
    order: &[usize],
) -> Vec<AxisPlan> {
    let mut amplification_left = MAX_READ_AMPLIFICATION;
    let cut = |&at: &usize| {
        let (selection, max_reread_share) =
            (requests[at].selection.clone(), amplification_left - 1.0);
        let axis =
            AxisPlan::cut(selection, inputs[at].clone(), tilings[at].clone(), max_reread_share);
        amplification_left /= axis.read_amplification();
        axis
    };
    in_source_order(order.iter().map(cut).collect(), order)
}

/// Rearranges `items`, which are in `order`, by source axis. Only the first is out of place.
fn in_source_order<T>(mut items: Vec<T>, order: &[usize]) -> Vec<T> {
    items[..=order[0]].rotate_left(1);
    items
}

/// The role of each of the `dims` of the variable `name`, whose time axis is `time`.
fn roles(
    branch: &LoweredBranch,
    name: &str,
    dims: &[String],
    time: Option<usize>,
) -> Result<Vec<AxisRole>, InvalidRequest> {
    let mut roles = vec![AxisRole::Kept; dims.len()];
    if branch.is_rechunk() {
        return Ok(roles);
    }
    let lacks = |what: &str| {
        let advice = format!("its dimensions, for --over, are {}", list(dims));
        InvalidRequest::variable(name, format!("has no {what}"), advice)
    };
    for dim in &branch.over {
        let axis = dims.iter().position(|known| known == dim);
        roles[axis.ok_or_else(|| lacks(&format!("dimension `{dim}`")))?] = AxisRole::Collapsed;
    }
    if branch.over.is_empty() || branch.grouping.is_some() {
        let time = time.ok_or_else(|| lacks("time dimension"))?;
        if !branch.over.is_empty() && roles[time] == AxisRole::Kept {
            let advice = format!("add {} to --over, or leave out --by", dims[time]);
            return Err(InvalidRequest::option(
                "--by",
                "it groups times, but --over keeps them",
                advice,
            ));
        }
        roles[time] =
            if branch.grouping.is_some() { AxisRole::Grouped } else { AxisRole::Collapsed };
    }
    Ok(roles)
}
