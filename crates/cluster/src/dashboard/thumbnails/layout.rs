//! Which cells of a result make up a thumbnail, and reading them.
//!
//! One chunk is held at a time, and the thumbnail is made coarser until few enough chunks are read.

use gridshift_formats::{ResultReader, read_chunks};
use gridshift_grid::{AxisChunks, Input, Region};
use gridshift_plan::{AxisRole, PhysicalPlan, ResultPeriod, Stage};
use gridshift_runtime::{Rpc, SandboxCall};
use gridshift_storage::{Location, StoreProvider, panics};
use serde::{Deserialize, Serialize};

/// The most cells along the longer side of a thumbnail.
const MAX_SIDE_CELLS: u64 = 120;
/// Results with larger chunks have no thumbnails. A quarter-degree globe of `float64` just fits.
const MAX_CHUNK_BYTES: u64 = 8 << 20;
/// The most chunks that are read for one thumbnail.
const MAX_CHUNKS: u64 = 2000;
/// The most decoded bytes that are read for one thumbnail.
const MAX_READ_BYTES: u64 = 128 << 20;

/// Evenly spaced cells of a result. Missing ones are NaN, which in JSON is `null`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Thumbnail {
    /// The number of cells in a row.
    columns: usize,
    /// Row by row. The row with the greatest coordinate comes first, which puts north at the top.
    values: Vec<f32>,
    units: Option<String>,
}

/// The source axes of the rows and the columns of a stage's thumbnails: its last two dimensions of
/// space. Any others are shown at their first index. `None` if it has fewer than two.
pub(crate) fn map_axes(stage: &Stage) -> Option<[usize; 2]> {
    let is_space = |&axis: &usize| {
        stage.roles[axis] == AxisRole::Kept
            && stage.outputs[0].parts[0].shape[axis] > 1
            && Some(axis) != stage.time_axis()
    };
    (0..stage.dims.len())
        .filter(is_space)
        .collect::<Vec<_>>()
        .last_chunk()
        .copied()
        .filter(|_| stage.has_result_periods())
}

/// The rows or the columns of a thumbnail.
#[derive(Clone)]
struct SampledAxis {
    /// The axis of the result's array.
    axis: usize,
    /// For each chunk that is read along that axis: its index, and its sampled cells. Each of those
    /// is a position in the thumbnail and an index in the array.
    chunks: Vec<(u64, Vec<(usize, u64)>)>,
    cells: usize,
}

impl SampledAxis {
    /// Takes so many evenly spaced `cells` from an `axis` of length `len`, which has this `grid`.
    fn new(axis: usize, grid: &AxisChunks, len: u64, cells: u64) -> Self {
        let indices = (0..cells).map(|cell| (2 * cell + 1) * len / (2 * cells));
        let samples: Vec<_> = indices.enumerate().collect();
        let chunk = |&(_, index): &(usize, u64)| grid.chunk_at(index);
        let runs = samples.chunk_by(|a, b| chunk(a) == chunk(b));
        let chunks = runs.map(|run| (chunk(&run[0]), run.to_vec())).collect();
        Self { axis, chunks, cells: cells as usize }
    }
}

/// Where the cells of a [`Thumbnail`] lie in a result. It is small, since many are kept.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ThumbnailLayout {
    array: ResultReader,
    /// The index of the period's first cell in the array.
    origin: Vec<u64>,
    /// For the rows and then the columns: the array's axis, and its length.
    sides: [(usize, u64); 2],
    /// The number of cells along the longer side.
    side_cells: u64,
    is_upside_down: bool,
}

impl Rpc for ThumbnailLayout {
    const METHOD: u8 = 27;
    type Response = Option<Thumbnail>;
}

/// A token's holder can put any bytes in the place of a chunk, so a subprocess reads their results.
impl SandboxCall for ThumbnailLayout {
    fn is_confined(&self) -> bool {
        true
    }

    async fn execute(&self, _: &dyn StoreProvider) -> Self::Response {
        let layout = self.clone();
        let read = panics::spawn_blocking(move || panics::catch(|| layout.read())).await.ok()?;
        let read = read.unwrap_or_else(|panic| Err(panic.into_error("drawing a map").into()));
        read.inspect_err(|error| tracing::debug!(%error, "cannot read a map")).ok()
    }

    fn may_be_out_of_memory(response: &Self::Response) -> bool {
        response.is_none()
    }
}

impl ThumbnailLayout {
    /// The layout for one `period` of the first array of the stage with this `index`, in the result at
    /// `dest`. `None` if the result is not a map, or its chunks are too large.
    pub fn new(
        plan: &PhysicalPlan,
        index: usize,
        period: &ResultPeriod,
        dest: &Location,
    ) -> Option<Self> {
        let stage = &plan.stages()[index];
        let (axes, group) = (map_axes(stage)?, &stage.outputs[0].parts[period.part]);
        let array = ResultReader::first_array(plan, index, period.part, dest);
        let longest = array.chunks.iter().map(AxisChunks::longest);
        let chunk_bytes = longest.fold(array.element_bytes() as u64, u64::saturating_mul);
        if chunk_bytes > MAX_CHUNK_BYTES {
            return None;
        }
        let side = |source: usize| {
            let position = array.source_axes.iter().position(|&axis| axis == Some(source))?;
            Some((position, group.shape[source]))
        };
        let origin = array
            .source_axes
            .iter()
            .map(|source_axis| source_axis.map_or(0, |axis| period.origin[axis]));
        let mut layout = Self {
            origin: origin.collect(),
            sides: [side(axes[0])?, side(axes[1])?],
            side_cells: MAX_SIDE_CELLS,
            is_upside_down: stage.ascending[axes[0]],
            array,
        };
        let max_chunks = MAX_CHUNKS.min(MAX_READ_BYTES / chunk_bytes);
        layout.side_cells = (1..=MAX_SIDE_CELLS).rev().find(|&side_cells| {
            let [rows, columns] = layout.sample(side_cells);
            (rows.chunks.len() * columns.chunks.len()) as u64 <= max_chunks
        })?;
        Some(layout)
    }

    /// The name of the array that is shown.
    pub fn name(&self) -> &str {
        &self.array.name
    }

    /// The rows and the columns, if the longer side has `side_cells`.
    fn sample(&self, side_cells: u64) -> [SampledAxis; 2] {
        let longer = self.sides[0].1.max(self.sides[1].1);
        self.sides.map(|(axis, len)| {
            let cells = (len * side_cells / longer).clamp(1, len);
            SampledAxis::new(axis, &self.array.chunks[axis], len, cells)
        })
    }

    /// Reads the cells. It blocks, and must be called from a tokio runtime's blocking thread.
    fn read(&self) -> gridshift_formats::Result<Thumbnail> {
        let ([rows, columns], grid) = (self.sample(self.side_cells), &self.array.chunks);
        let (source, element_bytes) = (self.array.open()?, self.array.element_bytes());
        let mut index: Vec<_> =
            grid.iter().zip(&self.origin).map(|(chunks, &at)| chunks.chunk_at(at)).collect();
        let (mut cell, mut bytes) = (self.origin.clone(), Vec::new());
        let mut picture = vec![vec![f32::NAN; columns.cells]; rows.cells];
        for (row_chunk, row_samples) in &rows.chunks {
            for (column_chunk, column_samples) in &columns.chunks {
                (index[rows.axis], index[columns.axis]) = (*row_chunk, *column_chunk);
                let ranges = grid.iter().zip(&index).map(|(chunks, &at)| chunks.range(at));
                let chunk = Input { index: index.clone(), region: Region(ranges.collect()) };
                let len = chunk.region.elements() as usize * element_bytes;
                bytes.resize(len, 0);
                read_chunks(&*source, std::slice::from_ref(&chunk), &mut bytes, len)?;
                for &(y, row) in row_samples {
                    for &(x, column) in column_samples {
                        (cell[rows.axis], cell[columns.axis]) = (row, column);
                        let at = offset(&chunk.region, &cell) * element_bytes;
                        picture[y][x] = self.array.value(&bytes[at..at + element_bytes]) as f32;
                    }
                }
            }
        }
        if self.is_upside_down {
            picture.reverse();
        }
        let units = tokio::runtime::Handle::current().block_on(self.array.units());
        Ok(Thumbnail { columns: columns.cells, values: picture.concat(), units })
    }
}

/// The position of `cell` among the elements of `region`, in C order.
fn offset(region: &Region, cell: &[u64]) -> usize {
    let axes = region.0.iter().zip(cell);
    axes.fold(0, |flat, (range, at)| flat * (range.end - range.start) + at - range.start) as usize
}
