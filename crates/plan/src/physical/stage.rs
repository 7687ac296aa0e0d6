//! The plan of one variable: its axes, multiplied out on demand.

use std::{cmp::Reverse, ops::Range};

use gridshift_grid::{
    AxisChunks, Dataset, Dtype, Encoding, Field, InvalidRequest, MinCount, Region, Times, Variable,
    fields,
    index::{length, product, ravel, total, unravel},
    list, select,
};
use serde::{Deserialize, Serialize};

use super::{
    MOST_BYTES,
    axis::AxisPlan,
    bind, sharding,
    tiling::{self, AxisRequest, AxisRole, Tiling},
};
use crate::{Request, sub_shuffle::AxisSlice};

/// How much more may be read, over all axes, for the sake of smaller sub-shuffles.
const MOST_REREADING: f64 = 1.05;

/// One Zarr group's share of a variable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputGroup {
    /// The period, such as `2019`, if the groups layout splits time. Otherwise nothing: the root.
    pub group: String,
    /// The source elements that go into it.
    pub region: Region,
    /// The result's length on each source axis, 1 where that is collapsed.
    pub shape: Vec<u64>,
    /// The result's chunks on each source axis.
    pub chunks: Vec<AxisChunks>,
    /// The shape of a shard, in chunks. All 1 if the result is not sharded.
    pub chunks_per_shard: Vec<u64>,
    /// Whether a shard is one tile, diced into chunks. Otherwise each chunk is a tile.
    pub is_diced: bool,
}

/// What a request makes of one variable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    /// Its name in the source.
    pub name: String,
    /// Its dimensions in the source.
    pub dims: Vec<String>,
    /// The elements that are wanted.
    pub selection: Region,
    /// What its stored bits mean.
    pub encoding: Encoding,
    /// What becomes of each axis.
    pub roles: Vec<AxisRole>,
    /// If an axis is grouped, the start of each period and then the end of the last, in
    /// [`gridshift_grid::PERIOD_UNITS`]. Periods without times are included, as in xarray's `resample`.
    pub period_edges: Option<Vec<i64>>,
    /// Its share of each Zarr group.
    pub parts: Vec<OutputGroup>,
    /// Whether the labels of each axis are numbers that rise.
    pub ascending: Vec<bool>,
    pub(super) axes: Vec<AxisPlan>,
    /// The axes from slowest to fastest in the numbering of sub-shuffles: time first, and then
    /// the others in their own order.
    order: Vec<usize>,
    /// The dates of the time axis, if it has any.
    pub(super) times: Option<Times>,
    /// What a cell takes in each result array.
    field_bytes: Vec<u64>,
}

impl Stage {
    pub(super) fn new(
        dataset: &Dataset,
        request: &Request,
        name: &str,
        variable: &Variable,
    ) -> Result<Self, InvalidRequest> {
        let time = bind::time_axis(dataset, request, variable);
        let times = time.and_then(|axis| dataset.times(&variable.dims[axis]));
        let roles = roles(request, name, &variable.dims, time)?;
        let mut asks = Vec::new();
        for (axis, dim) in variable.dims.iter().enumerate() {
            asks.push(AxisRequest {
                dim,
                selection: select(
                    &request.sel,
                    &request.isel,
                    dim,
                    variable.shape[axis],
                    dataset.labels.get(dim),
                )?,
                role: roles[axis],
                size: request.chunks.iter().find(|rule| rule.dim == *dim).map(|rule| rule.size),
                times: times.filter(|_| time == Some(axis)),
                stored_length: variable.chunks[axis].longest(),
            });
        }
        let element_bytes = variable.encoding.dtype.bytes() as u64;
        let tilings = tiling::tile(&asks, request, element_bytes)?;

        let mut order: Vec<_> = (0..asks.len()).collect();
        order.sort_by_key(|axis| time != Some(*axis));
        let mut axes = cut_axes(&asks, &variable.chunks, &tilings, &order);
        let encoding = encoding_for(&variable.encoding, request, &tilings);
        let fields = fields(&request.reduce, &encoding);
        sharding::gather(&mut axes, order[0], &fields, element_bytes);

        let mut plan = Self {
            name: name.into(),
            dims: variable.dims.clone(),
            selection: Region(axes.iter().map(|axis| axis.selection.clone()).collect()),
            encoding,
            roles,
            period_edges: axes[order[0]].tiling.period_edges.take(),
            parts: Vec::new(),
            ascending: variable.dims.iter().map(|dim| dataset.ascends(dim)).collect(),
            axes,
            order,
            times: times.cloned(),
            field_bytes: fields.iter().map(Field::cell_bytes).collect(),
        };
        plan.check_size()?;
        plan.parts = plan.split_into_parts();
        Ok(plan)
    }

    /// Which input chunks are read, and how their elements are gathered into tiles, periods and
    /// sub-shuffles. It says nothing of what lies outside the selection.
    pub fn geometry(&self) -> impl Serialize {
        (&self.order, self.axes.iter().map(AxisPlan::geometry).collect::<Vec<_>>())
    }

    /// The slowest axis in the numbering of sub-shuffles: time, if the variable has it.
    pub(super) fn outer_axis(&self) -> usize {
        self.order[0]
    }

    pub(super) fn sub_shuffles(&self) -> u64 {
        self.volume(AxisPlan::spans)
    }

    pub(super) fn input_chunks(&self) -> u64 {
        self.volume(AxisPlan::inputs_read)
    }

    pub(super) fn bytes_read(&self) -> u64 {
        self.volume(AxisPlan::length_read).saturating_mul(self.encoding.dtype.bytes() as u64)
    }

    pub(super) fn result_bytes(&self) -> u64 {
        let cell_bytes = total(self.field_bytes.iter().copied());
        self.volume(|axis| axis.tiling.result_chunks().extent()).saturating_mul(cell_bytes)
    }

    pub(super) fn result_files(&self) -> u64 {
        let shards = self.volume(|axis| axis.tiling.tiles.count().div_ceil(axis.tiles_per_shard));
        shards.saturating_mul(self.field_bytes.len() as u64)
    }

    /// The part, label and spans of this variable's sub-shuffle `number`.
    pub(super) fn sub_shuffle(&self, number: u64) -> (usize, String, Vec<AxisSlice>) {
        let point = unravel(number, self.order.iter().map(|axis| self.axes[*axis].spans()));
        let part = if self.parts.len() > 1 { point[0] as usize } else { 0 };
        let point = in_source_order(point, &self.order);
        let spans: Vec<_> =
            self.axes.iter().zip(point).map(|(axis, span)| axis.span(span)).collect();
        (part, self.label(&spans), spans)
    }

    /// The number of the first sub-shuffle that has, on every axis, the greatest span by `measure`.
    pub(super) fn greatest(&self, measure: fn(&AxisSlice) -> u64) -> u64 {
        ravel(self.order.iter().map(|axis| &self.axes[*axis]).map(|axis| {
            let best = (0..axis.spans()).min_by_key(|span| Reverse(measure(&axis.span(*span))));
            (best.unwrap_or(0), axis.spans())
        }))
    }

    /// A sub-shuffle's name, such as `2019 lat=0:150`: its dates, and its indices on each other
    /// axis that is cut.
    fn label(&self, spans: &[AxisSlice]) -> String {
        let words = self.order.iter().filter_map(|&at| {
            let Range { start, end } = spans[at].indices;
            let dates = if at == self.outer_axis() { self.dates(start, end - 1) } else { None };
            let indices = || format!("{}={start}:{end}", self.dims[at]);
            dates.or_else(|| (self.axes[at].spans() > 1).then(indices))
        });
        words.collect::<Vec<_>>().join(" ")
    }

    /// The dates from index `first` to `last`, such as `2019..2020`. `None` if there are none, or
    /// if the time before `first` is the same one, so that dates would not tell two spans apart.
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

    fn split_into_parts(&self) -> Vec<OutputGroup> {
        let chunks: Vec<_> = self.axes.iter().map(|axis| axis.tiling.result_chunks()).collect();
        let chunks_per_shard = |axis: &AxisPlan| axis.tiles_per_shard * axis.tiling.chunks_per_tile;
        let mut whole = OutputGroup {
            group: String::new(),
            region: self.selection.clone(),
            shape: chunks.iter().map(AxisChunks::extent).collect(),
            chunks,
            chunks_per_shard: self.axes.iter().map(chunks_per_shard).collect(),
            is_diced: self.axes.iter().any(|axis| axis.tiling.chunks_per_tile > 1),
        };
        let (at, time) = (self.outer_axis(), &self.axes[self.outer_axis()]);
        let (true, Some(period), Some(times)) =
            (time.tiling.splits_parts, time.tiling.period, &self.times)
        else {
            return vec![whole];
        };
        let part = |span| {
            let indices = time.indices_of(span);
            whole.group = times.period_label(period, indices.start);
            whole.shape[at] = length(&indices);
            whole.chunks[at] = AxisChunks::from_lengths([length(&indices)]);
            whole.region.0[at] = indices;
            whole.clone()
        };
        (0..time.spans()).map(part).collect()
    }

    /// Past this check, nothing about a sub-shuffle can overflow.
    fn check_size(&self) -> Result<(), InvalidRequest> {
        let limits = [
            (self.volume(AxisPlan::most_tiles), u32::MAX.into(), "tiles in one sub-shuffle"),
            (
                self.volume(AxisPlan::most_inputs),
                u32::MAX.into(),
                "input chunks in one sub-shuffle",
            ),
            (self.bytes_read(), MOST_BYTES, "bytes to read"),
            (self.result_bytes(), MOST_BYTES, "bytes to write"),
        ];
        match limits.into_iter().find(|(count, most, _)| count > most) {
            Some((_, most, what)) => Err(InvalidRequest::variable(
                &self.name,
                format!("would have more than {most} {what}"),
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

/// The source's encoding, but with extremes in `float64` if the result needs NaN for an empty cell.
/// Masked 64-bit integers are times, which have `NaT` for that. Plain integers have nothing.
fn encoding_for(source: &Encoding, request: &Request, tilings: &[Tiling]) -> Encoding {
    let mut groups = tilings.iter().filter_map(|tiling| tiling.groups.as_ref());
    let may_have_empty_cells = groups.any(|groups| groups.cuts.lengths().any(|len| len == 0))
        || matches!(request.count_rules.min_count, MinCount::AtLeast(2..));
    let needs_nan = may_have_empty_cells && source.missing.is_empty();
    let extreme_type = if needs_nan { Dtype::F64 } else { source.extreme_type };
    Encoding { extreme_type, ..source.clone() }
}

/// AxisChunks the axes into spans. Each in `order` may use what those before it have left of
/// [`MOST_REREADING`].
fn cut_axes(
    asks: &[AxisRequest],
    inputs: &[AxisChunks],
    tilings: &[Tiling],
    order: &[usize],
) -> Vec<AxisPlan> {
    let mut allowance = MOST_REREADING;
    let cut = |&at: &usize| {
        let (selection, spare) = (asks[at].selection.clone(), allowance - 1.0);
        let axis = AxisPlan::cut(selection, inputs[at].clone(), tilings[at].clone(), spare);
        allowance /= axis.rereading();
        axis
    };
    in_source_order(order.iter().map(cut).collect(), order)
}

/// Rearranges `items`, which are in `order`, by source axis. Only the first is out of place.
fn in_source_order<T>(mut items: Vec<T>, order: &[usize]) -> Vec<T> {
    items[..=order[0]].rotate_left(1);
    items
}

fn roles(
    request: &Request,
    name: &str,
    dims: &[String],
    time: Option<usize>,
) -> Result<Vec<AxisRole>, InvalidRequest> {
    let mut roles = vec![AxisRole::Kept; dims.len()];
    if request.reduce.is_empty() {
        return Ok(roles);
    }
    let lacks = |what: &str| {
        let advice = format!("its dimensions, for --over, are {}", list(dims));
        InvalidRequest::variable(name, format!("has no {what}"), advice)
    };
    for dim in &request.over {
        let axis = dims.iter().position(|known| known == dim);
        roles[axis.ok_or_else(|| lacks(&format!("dimension `{dim}`")))?] = AxisRole::Collapsed;
    }
    if request.over.is_empty() || request.by.is_some() {
        let time = time.ok_or_else(|| lacks("time dimension"))?;
        if !request.over.is_empty() && roles[time] == AxisRole::Kept {
            let advice = format!("add {} to --over, or leave out --by", dims[time]);
            return Err(InvalidRequest::option(
                "--by",
                "it groups times, but --over keeps them",
                advice,
            ));
        }
        roles[time] = if request.by.is_some() { AxisRole::Grouped } else { AxisRole::Collapsed };
    }
    Ok(roles)
}
