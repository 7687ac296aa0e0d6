//! A small picture of one period of a result.
//!
//! How to read the result comes from the plan, never from DEST, whose user may have rewritten it.
//! One chunk is held at a time, and the picture is made coarser until few enough are read.

use gridshift_grid::{AxisChunks, Encoding, Input, Region};
use gridshift_plan::{AbsentChunks, PhysicalPlan, ResultMap};
use gridshift_storage::{Location, OsStores};
use serde::Serialize;

use crate::{
    ArrayDescriptor, Attributes, Result,
    cf::decode::masked_value,
    zarr::{ZarrArray, write::array::ResultArray},
};

const LONGEST_SIDE: u64 = 120;
/// Just enough for a quarter-degree globe of `float64` in one chunk.
const LARGEST_CHUNK_BYTES: u64 = 8 << 20;
const MOST_CHUNKS: u64 = 2000;
const MOST_READ_BYTES: u64 = 128 << 20;

/// Evenly spaced cells of a result, row by row. Missing ones are NaN, which in JSON is `null`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Thumbnail {
    /// The cells in a row.
    pub columns: usize,
    /// The row with the greatest coordinate comes first, which puts north at the top.
    pub values: Vec<f32>,
}

/// Where the cells of a [`Thumbnail`] lie.
#[derive(Clone, Debug)]
pub struct ThumbnailRecipe {
    /// The array's name.
    pub name: String,
    array: ZarrArray,
    encoding: Encoding,
    /// The chunk that holds the first cell, and that cell.
    corner: (Input, Vec<u64>),
    rows: Side,
    columns: Side,
    is_upside_down: bool,
}

/// The rows or the columns of the picture.
#[derive(Clone, Debug)]
struct Side {
    /// Among the result array's own axes.
    axis: usize,
    chunks: AxisChunks,
    indices: Vec<u64>,
}

impl Side {
    /// The indices that each chunk holds, with their places in the picture.
    fn by_chunk(&self) -> Vec<(u64, Vec<(usize, u64)>)> {
        let chunk = |&(_, index): &(usize, u64)| self.chunks.chunk_at(index);
        let places: Vec<_> = self.indices.iter().copied().enumerate().collect();
        let runs = places.chunk_by(|a, b| chunk(a) == chunk(b));
        runs.map(|run| (chunk(&run[0]), run.to_vec())).collect()
    }
}

impl ThumbnailRecipe {
    /// For the first array of `sheet`, in the result at `dest`. `None` if its chunks are too large.
    pub fn new(plan: &PhysicalPlan, sheet: &ResultMap, dest: &Location) -> Option<Self> {
        let variable = &plan.stages()[sheet.variable];
        let part = &variable.parts[sheet.part];
        let array = ResultArray::all(variable, part).swap_remove(0);
        let (layers, dtype) = (array.field.layers, array.field.dtype);
        let cuts =
            array.each_axis(AxisChunks::regular(layers, layers), |axis| part.chunks[axis].clone());
        let chunk_bytes =
            cuts.iter().map(AxisChunks::longest).fold(dtype.bytes() as u64, u64::saturating_mul);
        let most_chunks = MOST_CHUNKS.min(MOST_READ_BYTES / chunk_bytes);
        if chunk_bytes > LARGEST_CHUNK_BYTES {
            return None;
        }

        let source_axes = array.each_axis(None, Some);
        let longer = sheet.axes.map(|axis| part.shape[axis]).into_iter().max()?;
        let side = |axis: usize, longest_side: u64| {
            let len = part.shape[axis];
            let cells = (len * longest_side / longer).clamp(1, len);
            Some(Side {
                axis: source_axes.iter().position(|&source| source == Some(axis))?,
                chunks: part.chunks[axis].clone(),
                indices: (0..cells).map(|cell| (2 * cell + 1) * len / (2 * cells)).collect(),
            })
        };
        let (rows, columns) = (1..=LONGEST_SIDE)
            .rev()
            .filter_map(|longest| side(sheet.axes[0], longest).zip(side(sheet.axes[1], longest)))
            .find(|(rows, columns)| {
                (rows.by_chunk().len() * columns.by_chunk().len()) as u64 <= most_chunks
            })?;

        let origin = array.each_axis(0, |axis| sheet.origin[axis]);
        let index: Vec<_> = cuts.iter().zip(&origin).map(|(cuts, &at)| cuts.chunk_at(at)).collect();
        let region = Region(cuts.iter().zip(&index).map(|(cuts, &at)| cuts.range(at)).collect());
        let is_rechunk = variable.branch().is_rechunk();
        let reduced = Encoding { missing: vec![array.field.fill], ..Encoding::plain(dtype) };
        Some(Self {
            name: array.name(),
            array: ZarrArray::new(dest, array.path(), &array.metadata(Attributes::new())),
            encoding: if is_rechunk { variable.encoding.clone() } else { reduced },
            corner: (Input { index, region }, origin),
            rows,
            columns,
            is_upside_down: variable.ascending[sheet.axes[0]],
        })
    }

    /// Reads the cells. It blocks, and must be called from a tokio runtime's blocking thread.
    pub fn read(&self) -> Result<Thumbnail> {
        let Self { rows, columns, encoding, .. } = self;
        let source = self.array.open(&OsStores, AbsentChunks::Error)?;
        let (mut input, mut cell) = self.corner.clone();
        let (element_bytes, mut chunk) = (encoding.dtype.bytes(), Vec::new());
        let mut picture = vec![vec![f32::NAN; columns.indices.len()]; rows.indices.len()];
        for (row_chunk, its_rows) in rows.by_chunk() {
            for (column_chunk, its_columns) in columns.by_chunk() {
                for (side, at) in [(rows, row_chunk), (columns, column_chunk)] {
                    (input.index[side.axis], input.region.0[side.axis]) =
                        (at, side.chunks.range(at));
                }
                let len = input.region.elements() as usize * element_bytes;
                chunk.resize(len, 0);
                crate::read_chunks(&*source, std::slice::from_ref(&input), &mut chunk, len)?;
                for &(y, row) in &its_rows {
                    for &(x, column) in &its_columns {
                        (cell[rows.axis], cell[columns.axis]) = (row, column);
                        let at = offset(&input.region, &cell) * element_bytes;
                        picture[y][x] =
                            masked_value(encoding, &chunk[at..at + element_bytes]) as f32;
                    }
                }
            }
        }
        if self.is_upside_down {
            picture.reverse();
        }
        Ok(Thumbnail { columns: columns.indices.len(), values: picture.concat() })
    }
}

/// The place of `cell` among the elements of `region`, in C order.
fn offset(region: &Region, cell: &[u64]) -> usize {
    let axes = region.0.iter().zip(cell);
    axes.fold(0, |flat, (range, at)| flat * (range.end - range.start) + at - range.start) as usize
}
