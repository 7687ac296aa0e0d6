//! The output of a stage, held as the chunks of its tiles.

use std::{
    io::{self, Write},
    ops::Range,
    sync::OnceLock,
};

use async_trait::async_trait;
use gridshift_formats::{ReadBuffers, ReadMemory, Result, Source};
use gridshift_grid::{
    AxisChunks, Dtype, Input, Region,
    index::{BoxPoints, length, product, ravel, unravel},
};
use gridshift_plan::{Output, Stage};
use gridshift_runtime::{Buffer, size_class};
use gridshift_storage::Version;
use parking_lot::RwLock;

/// An array is written in slabs of about this size, which stay in the processor's cache.
const SLAB_BYTES: u64 = 512 << 10;

/// An array in memory. Its axes are those of its layers, and then the stage's that the output has.
pub struct TiledArray {
    dtype: Dtype,
    /// The cells of each tile along each axis. The last tile may be padded.
    tiles: Vec<AxisChunks>,
    /// The index of the first cell along each axis, as later stages count them.
    origin: Vec<u64>,
    /// The stage's axis for each of the last axes.
    stage_axes: Vec<usize>,
    /// The chunk of each tile in C order, once that is finished. Empty once the array is freed.
    chunks: RwLock<Vec<OnceLock<Buffer>>>,
}

/// The size of one output of a stage.
pub(crate) struct OutputSize {
    /// Whether the user gets it. Otherwise only later stages read it.
    pub is_result: bool,
    pub element_bytes: u64,
    /// The most that the buffers of its chunks take, with their padding.
    pub buffer_bytes: u64,
}

/// The tiles of each axis of `output`, and the index of its first cell.
fn axes_of(output: &Output) -> impl Iterator<Item = (AxisChunks, u64)> {
    let layers = output.layer_axes.iter().map(|&(_, len)| (AxisChunks::regular(len, len), 0));
    layers.chain(output.axes.iter().map(|&at| (output.tiles[at].clone(), output.origin[at])))
}

impl TiledArray {
    pub(crate) fn new(output: &Output, dtype: Dtype) -> Self {
        let (tiles, origin): (Vec<_>, _) = axes_of(output).unzip();
        let chunks = (0..product(tiles.iter().map(AxisChunks::count))).map(|_| OnceLock::new());
        let chunks = RwLock::new(chunks.collect());
        Self { dtype, tiles, origin, stage_axes: output.axes.clone(), chunks }
    }

    /// The size that each output of `stage` will have.
    pub(crate) fn sizes(stage: &Stage) -> impl Iterator<Item = OutputSize> {
        stage.outputs.iter().zip(stage.pipeline.outputs()).map(|(output, (array, _))| {
            let volume = |length: fn(&AxisChunks) -> u64| {
                product(axes_of(output).map(|(tiles, _)| length(&tiles)))
            };
            let bytes = |elements| product([elements, array.dtype.bytes() as u64]);
            let chunk_bytes = size_class(bytes(volume(AxisChunks::longest)).min(u64::MAX / 4));
            OutputSize {
                is_result: output.result.is_some(),
                element_bytes: bytes(volume(AxisChunks::extent)),
                buffer_bytes: product([volume(AxisChunks::count), chunk_bytes]),
            }
        })
    }

    /// Gives back the memory of an array that nobody will read again.
    pub(crate) fn free(&self) {
        self.chunks.write().clear();
    }

    /// The type of the elements.
    pub fn dtype(&self) -> Dtype {
        self.dtype
    }

    /// The length of each axis.
    pub fn shape(&self) -> Vec<u64> {
        self.tiles.iter().map(AxisChunks::extent).collect()
    }

    /// Keeps the `chunk` of the tile that has this `index` along each of the stage's axes.
    pub(crate) fn insert(&self, index: &[u64], chunk: Buffer) {
        let layers = std::iter::repeat_n(0, self.tiles.len() - self.stage_axes.len());
        let index: Vec<_> = layers.chain(self.stage_axes.iter().map(|&at| index[at])).collect();
        assert_eq!(chunk.len(), self.stored(&index).elements() as usize * self.dtype.bytes());
        let number = ravel(index.into_iter().zip(self.tiles.iter().map(AxisChunks::count)));
        assert!(self.chunks.read()[number as usize].set(chunk).is_ok(), "a tile is finished once");
    }

    /// Whether every tile is there.
    pub(crate) fn is_complete(&self) -> bool {
        self.chunks.read().iter().all(|chunk| chunk.get().is_some())
    }

    /// The cells that the chunk with this `index` stores, with its padding.
    fn stored(&self, index: &[u64]) -> Region {
        Region(self.tiles.iter().zip(index).map(|(tiles, &at)| tiles.range(at)).collect())
    }

    /// Copies the cells of `wanted` to `into`, in C order. Those beyond the array are left as they were.
    fn copy(&self, wanted: &Region, into: &mut [u8]) {
        let whole = Region(self.tiles.iter().map(|tiles| 0..tiles.extent()).collect());
        let Some(inside) = wanted.intersect(&whole) else { return };
        let axes = self.tiles.iter().zip(&inside.0);
        let overlapped = axes.map(|(tiles, cells)| (tiles.chunks_in(cells.clone()), tiles.count()));
        let chunks = self.chunks.read();
        for number in BoxPoints::new(overlapped) {
            let index = unravel(number.into(), self.tiles.iter().map(AxisChunks::count));
            let chunk = chunks[number as usize].get().expect("the array is complete");
            let stored = self.stored(&index);
            if let Some(common) = stored.intersect(&inside) {
                copy_box(&common.0, (&stored.0, chunk), (&wanted.0, into));
            }
        }
    }

    /// Cuts the array into slabs that follow each other in C order.
    pub fn slabs(&self) -> Vec<Region> {
        let (mut room, mut slabs) = (SLAB_BYTES / self.dtype.bytes() as u64, Vec::new());
        for len in self.shape().into_iter().rev() {
            slabs.insert(0, AxisChunks::regular(len, room.clamp(1, len.max(1))));
            room /= len.max(1);
        }
        let slab = |number| {
            let index = unravel(number, slabs.iter().map(AxisChunks::count));
            let cells = |(axis, at): (&AxisChunks, u64)| {
                axis.range(at).start..axis.range(at).end.min(axis.extent())
            };
            Region(slabs.iter().zip(index).map(cells).collect())
        };
        (0..product(slabs.iter().map(AxisChunks::count))).map(slab).collect()
    }

    /// Writes the elements of some of the array's [`slabs`](Self::slabs), in native byte order.
    pub fn write_to(&self, slabs: &[Region], out: &mut impl Write) -> io::Result<()> {
        let mut buffer = Vec::new();
        for slab in slabs {
            buffer.resize(slab.elements() as usize * self.dtype.bytes(), 0);
            self.copy(slab, &mut buffer);
            out.write_all(&buffer)?;
        }
        Ok(())
    }
}

/// Copies the box `cells` between two arrays in C order, each of which is given with the box that it holds.
fn copy_box(
    cells: &[Range<u64>],
    (from_box, from): (&[Range<u64>], &[u8]),
    (to_box, to): (&[Range<u64>], &mut [u8]),
) {
    let Some((rows, inner)) = cells.split_first() else { return to.copy_from_slice(from) };
    let from_step = from.len() / length(&from_box[0]) as usize;
    let to_step = to.len() / length(&to_box[0]) as usize;
    let from = &from[(rows.start - from_box[0].start) as usize * from_step..];
    let to = &mut to[(rows.start - to_box[0].start) as usize * to_step..];
    let to = &mut to[..length(rows) as usize * to_step];
    if *inner == from_box[1..] && *inner == to_box[1..] {
        return to.copy_from_slice(&from[..to.len()]);
    }
    for (from, to) in from.chunks(from_step).zip(to.chunks_mut(to_step)) {
        copy_box(inner, (&from_box[1..], from), (&to_box[1..], to));
    }
}

/// A later stage reads the array like any other input.
#[async_trait]
impl Source for TiledArray {
    fn read_memory(&self, _: usize, _: u64) -> ReadMemory {
        ReadMemory::default()
    }

    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        for (at, input) in inputs.iter().enumerate() {
            let axes = input.region.0.iter().zip(&self.origin);
            let cells = axes.map(|(cells, origin)| cells.start - origin..cells.end - origin);
            let len = input.region.elements() as usize * self.dtype.bytes();
            self.copy(&Region(cells.collect()), &mut buffers.into[at * buffers.stride..][..len]);
        }
        Ok(only_versions(inputs))
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        Ok(only_versions(inputs))
    }

    fn name(&self, input: &Input) -> String {
        format!("{:?} of an earlier stage", input.index)
    }
}

/// A finished tile never changes.
fn only_versions(inputs: &[Input]) -> Vec<Version> {
    vec![Version::of(b"in memory"); inputs.len()]
}
