//! What one tile's quantile sends, holds and costs: `quantile float32 0.9 HOURS_PER_BLOCK READERS FILE`.
//!
//! The file has the hours of a tile of 75 x 75. Readers take turns. They wait for the first bounds,
//! and get later ones in answer to a block. `bench/speed/quantile_bytes.py` makes the files.

use std::sync::Arc;

use bytes::Bytes;
use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{
    BlockInputs, BlockSet, Blocks, Chunk, Computation, Error, Exchange, ExchangeOptions, Feedback,
    Received, Reduction,
};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

const SIDE: u64 = 75;
/// The shuffle adds a header of this length to each block.
const BLOCK_HEADER_BYTES: usize = 64;
const REPEATS: u64 = 5;

/// The bytes that were sent and held, and the CPU seconds of each side.
#[derive(Default)]
struct Costs {
    sent_bytes: usize,
    feedback_bytes: usize,
    /// The most that the owner had, as it is stored.
    held_bytes: usize,
    versions: usize,
    reader_s: f64,
    owner_s: f64,
    /// The part of `owner_s` that comes after the last block.
    finish_s: f64,
}

struct Owner<'a> {
    exchange: &'a dyn Exchange,
    tile: &'a Tile,
    /// As they were sent.
    blocks: Vec<Vec<u8>>,
    feedback: Option<Feedback>,
    workspace: &'a mut [u8],
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [dtype, level, hours_per_block, readers, path] =
        std::env::args().skip(1).collect::<Vec<_>>().try_into().map_err(|_| "give 5 arguments")?;
    let (dtype, values): (Dtype, _) = (dtype.parse()?, std::fs::read(path)?);
    let hours: Vec<_> = values.chunks((SIDE * SIDE) as usize * dtype.bytes()).collect();
    let readers = readers.parse()?;
    let options = ExchangeOptions { uses_feedback: true, readers, ..ExchangeOptions::default() };
    let reductions = [Reduction::quantile([level.parse()?])];
    let exchange = Computation::new(&Encoding::plain(dtype), &reductions).exchange(options);
    let (hours_per_block, mut workspace) = (hours_per_block.parse()?, vec![1; 3 * values.len()]);
    let runs = (0..REPEATS).map(|seed| {
        run(&exchange, &hours, hours_per_block, readers as usize, seed, &mut workspace)
    });
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    let mean = |figure: fn(&Costs) -> usize| {
        runs.iter().map(figure).sum::<usize>() as f64 / REPEATS as f64
    };
    let least = |figure: fn(&Costs) -> f64| runs.iter().map(figure).fold(f64::MAX, f64::min);
    println!(
        r#"{{"sent": {}, "feedback": {}, "held": {}, "versions": {}, "reader_s": {}, "owner_s": {}, "finish_s": {}}}"#,
        mean(|costs| costs.sent_bytes) / values.len() as f64,
        mean(|costs| costs.feedback_bytes) / values.len() as f64,
        mean(|costs| costs.held_bytes) / values.len() as f64,
        mean(|costs| costs.versions),
        least(|costs| costs.reader_s),
        least(|costs| costs.owner_s),
        least(|costs| costs.finish_s),
    );
    Ok(())
}

/// Sends `hours` in the random order of `seed`, and finishes their tile.
fn run(
    exchange: &Arc<dyn Exchange>,
    hours: &[&[u8]],
    hours_per_block: usize,
    readers: usize,
    seed: u64,
    workspace: &mut [u8],
) -> Result<Costs, Error> {
    let len = hours.len() as u64;
    let (region, groups) =
        (Region(vec![0..len, 0..SIDE, 0..SIDE]), vec![Some(vec![len]), None, None]);
    let tile = Tile::new(region, groups, vec![1, SIDE, SIDE]);
    let mut order: Vec<_> = (0..len).map(|at| Region(vec![at..at + 1, 0..SIDE, 0..SIDE])).collect();
    order.shuffle(&mut StdRng::seed_from_u64(seed));
    let (mut costs, mut schedule) = (Costs::default(), exchange.feedback_schedule(&tile, len));
    let mut owner =
        Owner { exchange: &**exchange, tile: &tile, blocks: Vec::new(), feedback: None, workspace };
    let [mut block, mut packed, mut scratch] =
        [0; 3].map(|_| vec![0; (2 * hours_per_block + 8) * hours[0].len()]);
    let (mut known, mut message_bytes) = (vec![None::<Bytes>; readers], 0);
    for (number, regions) in (0..).zip(order.chunks(hours_per_block)) {
        let chunk = |region| Chunk { region, bytes: hours[region.0[0].start as usize] };
        let chunks: Vec<_> = regions.iter().map(chunk).collect();
        let feedback = known[number as usize % readers].as_deref();
        let round = BlockInputs { feedback, ..BlockInputs::whole_batch(number, &chunks) };
        let sent = timed(&mut costs.reader_s, || {
            let len = exchange.clone().sender(&tile).write(&round, &mut scratch, &mut block).len;
            compressed(&**exchange, &block[..len], &mut packed)
        });
        costs.sent_bytes += BLOCK_HEADER_BYTES + sent.len();
        owner.blocks.push(sent.to_vec());
        let share = f64::from(number + 1) * hours_per_block as f64 / len as f64;
        if schedule.first().is_some_and(|&due| share >= due) {
            schedule.retain(|&due| share < due);
            costs.held_bytes = costs.held_bytes.max(owner.held_bytes());
            costs.versions += 1;
            timed(&mut costs.owner_s, || owner.update_feedback(len))?;
            // The shuffle compresses messages in the same way.
            let message = &owner.feedback.as_ref().expect("it has just been made").message;
            message_bytes = zstd::bulk::compress(message, 1).map_or(0, |sent| sent.len());
        }
        let newest = owner.feedback.as_ref().map(|feedback| feedback.message.clone());
        for (reader, known) in known.iter_mut().enumerate() {
            if (known.is_none() || reader == number as usize % readers) && *known != newest {
                known.clone_from(&newest);
                costs.feedback_bytes += message_bytes;
            }
        }
    }
    costs.held_bytes = costs.held_bytes.max(owner.held_bytes());
    let expected = (0..hours.len().div_ceil(hours_per_block) as u32).collect();
    timed(&mut costs.finish_s, || owner.finish(&expected))?;
    costs.owner_s += costs.finish_s;
    Ok(costs)
}

impl Owner<'_> {
    fn held_bytes(&self) -> usize {
        self.blocks.iter().map(Vec::len).sum()
    }

    /// Calls `work` with all blocks, decompressed, and with the rest of the workspace.
    fn with_received<T>(
        &mut self,
        work: impl FnOnce(Received, &mut [u8]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (codec, mut rest, mut blocks) =
            (self.exchange.codec(), &mut *self.workspace, Vec::new());
        for block in &self.blocks {
            blocks.push(match codec.decompressed_len(block) {
                Some(len) => {
                    let place = rest.split_off_mut(..len).expect("the workspace is ample");
                    codec.decompress(block, place)?;
                    place
                }
                None => &block[..],
            });
        }
        let work_bytes = self.exchange.costs(self.tile).resident_work_bytes.end;
        let feedback = self.feedback.as_ref();
        work(Received { blocks: Blocks::Resident(&blocks), feedback, work_bytes }, rest)
    }

    fn update_feedback(&mut self, draws: u64) -> Result<(), Error> {
        let receiver = self.exchange.receiver(self.tile);
        let exchange = self.exchange;
        let (feedback, pruned) = self.with_received(|sample, rest| {
            let (block, packed) = rest.split_at_mut(rest.len() / 2);
            let (feedback, len) = receiver.feedback(sample, draws, block)?;
            Ok((feedback, len.map(|len| compressed(exchange, &block[..len], packed).to_vec())))
        })?;
        self.feedback = Some(feedback);
        if let Some(pruned) = pruned {
            self.blocks = vec![pruned];
        }
        Ok(())
    }

    fn finish(&mut self, expected: &BlockSet) -> Result<(), Error> {
        let (receiver, cells) = (self.exchange.receiver(self.tile), (SIDE * SIDE) as usize);
        let (mut levels, mut counts) = (vec![0; 8 * cells], vec![0; 8 * cells]);
        let out: &mut [&mut [u8]] = &mut [&mut levels, &mut counts];
        self.with_received(|tile, _| receiver.finish(tile, expected, out)).map(drop)
    }
}

fn compressed<'a>(exchange: &dyn Exchange, block: &'a [u8], out: &'a mut [u8]) -> &'a [u8] {
    exchange.codec().compress(block, out).map_or(block, |len| &out[..len])
}

/// Adds the CPU time of `work` to `total_s`.
fn timed<T>(total_s: &mut f64, work: impl FnOnce() -> T) -> T {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let began = now();
    let outcome = work();
    *total_s += now() - began;
    outcome
}
