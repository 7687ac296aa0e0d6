//! The kernels on one core, in GB of input a second: `cargo bench -p gridshift-reduce [-- FILTER]`.
//!
//! Each line is one tile of a year, from its input chunks to its result, and the best of three runs.
//! A batch has just been read when it is packed, and blocks lie in huge pages, as on a node.

#![allow(clippy::unwrap_used)]

use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{
    BlockInputs, Blocks, Chunk, Computation, ExchangeOptions, Feedback, InstructionSet, Received,
    Reduction, output_arrays,
};
use memmap2::MmapMut;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

const HOURS: u64 = 8760;
/// The source is this many tiles across and down, all alike. Only the first is packed.
const TILES: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Plain,
    Filtered,
    Partial,
}

#[derive(Clone)]
struct Job {
    name: String,
    op: &'static str,
    way: Way,
    dtype: Dtype,
    side: u64,
    batch_hours: usize,
    /// Whether partial results are packed between rounds.
    is_packed: bool,
    /// Chunks of a day with time innermost, and not of an hour with time outermost.
    is_time_last: bool,
    isa: InstructionSet,
}

fn jobs() -> Vec<Job> {
    let isa = InstructionSet::available().last().unwrap();
    let job = |name: &str, op, way| Job {
        name: name.into(),
        op,
        way,
        dtype: Dtype::F32,
        side: 75,
        batch_hours: 24,
        is_packed: false,
        is_time_last: false,
        isa,
    };
    let main = [
        job("p90 filtered", "quantile:0.9", Way::Filtered),
        job("p90 plain", "quantile:0.9", Way::Plain),
        job("rechunk", "", Way::Plain),
        job("mean partial", "mean", Way::Partial),
    ];
    let mut jobs = main.to_vec();
    jobs.extend([
        job("median filtered", "median", Way::Filtered),
        job("median plain", "median", Way::Plain),
        job("mean plain", "mean", Way::Plain),
    ]);
    jobs.extend([job("var partial", "var", Way::Partial), job("max partial", "max", Way::Partial)]);
    for (op, batch_hours) in [("mean", 1), ("mean", 4), ("var", 4)] {
        for (label, is_packed) in [("unpacked", false), ("packed", true)] {
            let name = format!("{op} {label}, rounds of {batch_hours}");
            jobs.push(Job { batch_hours, is_packed, ..job(&name, op, Way::Partial) });
        }
    }
    let mut vary = |label: &str, count: usize, change: &dyn Fn(&mut Job)| {
        for job in &main[..count] {
            let mut job = Job { name: format!("{}, {label}", job.name), ..job.clone() };
            change(&mut job);
            jobs.push(job);
        }
    };
    vary("batches of 1", 3, &|job| job.batch_hours = 1);
    vary("10 x 10", 4, &|job| job.side = 10);
    vary("time last", 4, &|job| job.is_time_last = true);
    vary("packed i16", 4, &|job| job.dtype = Dtype::I16);
    vary("f64", 4, &|job| job.dtype = Dtype::F64);
    for (isa, label) in InstructionSet::available().zip(["portable", "avx2"]) {
        vary(label, 2, &|job| job.isa = isa);
    }
    jobs
}

impl Job {
    fn in_axis_order<T>(&self, mut axes: Vec<T>) -> Vec<T> {
        axes.rotate_left(usize::from(self.is_time_last));
        axes
    }

    fn encoding(&self) -> Encoding {
        let plain = Encoding::plain(self.dtype);
        let packed = Encoding {
            scale: Some(0.0025),
            offset: Some(280.0),
            missing: vec![0x8001],
            decoded: Dtype::F64,
            ..plain.clone()
        };
        if self.dtype == Dtype::I16 { packed } else { plain }
    }

    fn tile(&self) -> Tile {
        let hours = (!self.op.is_empty()).then(|| vec![HOURS]);
        Tile::new(
            Region(self.in_axis_order(vec![0..HOURS, 0..self.side, 0..self.side])),
            self.in_axis_order(vec![hours.clone(), None, None]),
            self.in_axis_order(vec![hours.as_ref().map_or(HOURS, |_| 1), self.side, self.side]),
        )
    }

    /// Each chunk's region and its piece of the tile: a season with noise, 1% missing, in random order.
    fn inputs(&self) -> Vec<(Region, Vec<u8>)> {
        let rng = &mut SmallRng::seed_from_u64(1);
        let hours = if self.is_time_last { 24 } else { 1 };
        let input = |first: u64| {
            let region = Region(self.in_axis_order(vec![
                first..first + hours,
                0..self.side * TILES,
                0..self.side * TILES,
            ]));
            let season = 15.0 * (first as f64 / 1394.0).sin();
            let mut bytes = Vec::new();
            for _ in 0..hours * self.side * self.side {
                let noise: f64 = rng.random();
                let value = if noise < 0.01 { f64::NAN } else { 270.0 + season + 20.0 * noise };
                match self.dtype {
                    Dtype::F32 => bytes.extend((value as f32).to_ne_bytes()),
                    Dtype::F64 => bytes.extend(value.to_ne_bytes()),
                    _ => {
                        bytes
                            .extend((((value - 280.0) * 400.0).max(-32767.0) as i16).to_ne_bytes());
                    }
                }
            }
            (region, bytes)
        };
        let mut inputs: Vec<_> = (0..HOURS).step_by(hours as usize).map(input).collect();
        inputs.shuffle(rng);
        inputs
    }

    /// Lays pieces out as whole chunks in `buffer`.
    fn read<'a>(&self, inputs: &'a [(Region, Vec<u8>)], buffer: &'a mut [u8]) -> Vec<Chunk<'a>> {
        let chunk_bytes = inputs[0].1.len() * (TILES * TILES) as usize;
        let read = |((region, piece), bytes): (&'a (Region, Vec<u8>), &'a mut [u8])| {
            let rows = piece.chunks(piece.len() / self.side as usize);
            let repeated = rows.flat_map(|row| [row; TILES as usize]).cycle();
            let to = bytes.chunks_mut(piece.len() / self.side as usize);
            to.zip(repeated).for_each(|(to, row)| to.copy_from_slice(row));
            Chunk { region, bytes }
        };
        inputs.iter().zip(buffer.chunks_mut(chunk_bytes)).map(read).collect()
    }

    /// The seconds of reader and owner, and the bytes sent.
    fn run(
        &self,
        inputs: &[(Region, Vec<u8>)],
        mut spare: &mut [u8],
        results: &mut [&mut [u8]],
    ) -> [f64; 3] {
        let (encoding, reductions) = (self.encoding(), self.ops());
        let options = ExchangeOptions {
            aggregates_at_readers: self.way == Way::Partial,
            partial_memory_ppm: self.is_packed.then_some(u32::MAX),
            uses_feedback: self.way == Way::Filtered,
            ..ExchangeOptions::default()
        };
        let computation = Computation::new(&encoding, &reductions);
        let exchange = Computation { instruction_set: self.isa, ..computation }.exchange(options);
        let (tile, draws, mut buffer) = (self.tile(), inputs.len() as u64, huge_pages(20 << 20));
        let (receiver, work_bytes) =
            (exchange.receiver(&tile), exchange.costs(&tile).resident_work_bytes.end);
        let (mut schedule, mut scratch) =
            (exchange.feedback_schedule(&tile, draws), vec![0; 1 << 20]);
        let per_round = if self.is_time_last { 1 } else { self.batch_hours };
        let per_batch =
            if self.way == Way::Partial { inputs.len().div_ceil(16) } else { per_round };
        let (mut blocks, mut feedback) = (Vec::<&[u8]>::new(), None::<Feedback>);
        let (mut reader_s, mut owner_s, count) = (0.0, 0.0, inputs.len().div_ceil(per_batch));
        let mut sent_bytes = 0;
        for (number, mut batch) in (0..).zip(inputs.chunks(per_batch)) {
            let mut sender = timed(&mut reader_s, || exchange.clone().sender(&tile));
            if self.way == Way::Partial {
                for round in std::mem::take(&mut batch).chunks(per_round) {
                    let chunks = self.read(round, &mut buffer);
                    timed(&mut reader_s, || sender.add(&chunks));
                }
            }
            let chunks = if batch.is_empty() { Vec::new() } else { self.read(batch, &mut buffer) };
            let message = feedback.as_ref().map(|feedback| &feedback.message[..]);
            let round =
                BlockInputs { feedback: message, ..BlockInputs::whole_batch(number, &chunks) };
            let len = timed(&mut reader_s, || sender.write(&round, &mut scratch, spare)).len;
            sent_bytes += len;
            blocks.push(spare.split_off_mut(..len).unwrap());
            if schedule.first().is_some_and(|due| f64::from(number + 1) >= due * count as f64) {
                schedule.remove(0);
                let sample = Received {
                    blocks: Blocks::Resident(&blocks),
                    feedback: feedback.as_ref(),
                    work_bytes,
                };
                let (newer, len) =
                    timed(&mut owner_s, || receiver.feedback(sample, draws, spare)).unwrap();
                feedback = Some(newer);
                blocks = vec![spare.split_off_mut(..len.unwrap()).unwrap()];
            }
        }
        let all =
            Received { blocks: Blocks::Resident(&blocks), feedback: feedback.as_ref(), work_bytes };
        let expected = (0..count as u32).collect();
        timed(&mut owner_s, || receiver.finish(all, &expected, results)).unwrap();
        [reader_s, owner_s, sent_bytes as f64]
    }

    fn ops(&self) -> Vec<Reduction> {
        self.op.parse().into_iter().collect()
    }

    fn report(&self) {
        let (inputs, tile) = (self.inputs(), self.tile());
        let bytes = tile.region.elements() as usize * self.dtype.bytes();
        let len = tile.chunk_shape.iter().product::<u64>() as usize;
        let fields = output_arrays(&self.ops(), &self.encoding());
        let mut results: Vec<_> =
            fields.iter().map(|field| huge_pages(len * field.dtype.bytes())).collect();
        let mut results: Vec<&mut [u8]> = results.iter_mut().map(|pages| &mut pages[..]).collect();
        let mut spare = huge_pages(2 * bytes + (16 << 20));
        let runs = (0..3).map(|_| self.run(&inputs, &mut spare, &mut results));
        let [reader_s, owner_s, sent] =
            runs.reduce(|a, b| std::array::from_fn(|i| a[i].min(b[i]))).unwrap();
        let gigabytes = bytes as f64 / 1e9;
        println!(
            "{:<28}{:>8.1}{:>8.1}{:>8.1}%",
            self.name,
            gigabytes / reader_s,
            gigabytes / owner_s,
            100.0 * sent / bytes as f64
        );
    }
}

/// Counts the time of this thread alone, so that other work on the machine matters less.
fn timed<R>(seconds: &mut f64, work: impl FnOnce() -> R) -> R {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = work();
    let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
    *seconds += spent.tv_sec as f64 + spent.tv_nsec as f64 / 1e9;
    result
}

fn huge_pages(len: usize) -> MmapMut {
    let mut pages = MmapMut::map_anon(len).unwrap();
    #[cfg(target_os = "linux")]
    pages.advise(memmap2::Advice::HugePage).ok();
    pages.fill(1);
    pages
}

/// The limit: a tile's bytes, copied in pieces of an hour.
fn report_copy() {
    const PIECE_BYTES: usize = 75 * 75 * 4;
    let ([from, mut to], mut seconds) = ([HOURS as usize * PIECE_BYTES; 2].map(huge_pages), 0.0);
    let pieces = to.chunks_mut(PIECE_BYTES).zip(from.chunks(PIECE_BYTES));
    timed(&mut seconds, || pieces.for_each(|(to, from)| to.copy_from_slice(from)));
    println!("{:<28}{:>8.1}", "copy", std::hint::black_box(&to).len() as f64 / 1e9 / seconds);
}

/// The plain way to a tile's 90th percentile: transpose 64 cells, then select in each.
fn report_select_nth() {
    const CELLS: usize = 75 * 75;
    let (hours, mut tile) = (HOURS as usize, huge_pages(HOURS as usize * CELLS * 4));
    SmallRng::seed_from_u64(1).fill(&mut tile[..]);
    let (keys, mut columns, mut seconds): (&[i32], _, _) =
        (bytemuck::cast_slice(&tile), vec![0; 64 * hours], 0.0);
    for first in (0..CELLS).step_by(64) {
        timed(&mut seconds, || {
            for (hour, row) in keys.chunks(CELLS).enumerate() {
                for (cell, &key) in row[first..].iter().take(64).enumerate() {
                    columns[cell * hours + hour] = key;
                }
            }
            for column in columns.chunks_mut(hours) {
                std::hint::black_box(column.select_nth_unstable(hours * 9 / 10));
            }
        });
    }
    println!("{:<28}{:>16.1}", "select_nth_unstable", tile.len() as f64 / 1e9 / seconds);
}

fn main() {
    let filter =
        std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    println!("{:<28}{:>8}{:>8}{:>9}", "GB/s of input", "reader", "owner", "sent");
    report_copy();
    report_select_nth();
    jobs().iter().filter(|job| job.name.contains(&filter)).for_each(Job::report);
}
