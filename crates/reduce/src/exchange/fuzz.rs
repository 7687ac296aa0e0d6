//! Blocks from a hostile source.

use std::sync::Arc;

use gridshift_fuzz::{for_each_input, hold};
use gridshift_grid::{Dtype, Encoding, Region, Tile};

use crate::{
    BlockInputs, BlockSet, BlockVisitor, Blocks, Chunk, Computation, Error, Exchange,
    ExchangeOptions, Feedback, Received, Reduction, output_arrays,
};

const MIB: u64 = 1 << 20;
const HOURS: u64 = 300;
const CELLS: u64 = 3;

#[test]
fn compressed_blocks() {
    let region = Region(vec![0..1, 0..700]);
    let groups = vec![Some(vec![1]), None];
    let tile = Tile::new(region.clone(), groups, region.shape());
    let plain = [Dtype::U8, Dtype::I16, Dtype::F32, Dtype::F64].map(|dtype| (dtype, &[][..]));
    let composite = [(Dtype::F32, &[Reduction::of("median"), Reduction::of("mean")][..])];
    let intact = plain.into_iter().chain(composite).map(|(dtype, reductions)| {
        // A sparse miniblock, a dense one and a constant one.
        let is_set = |at: u64| at < 512 && (at >= 256 || at.is_multiple_of(5));
        let element = |at: u64| (u64::from(is_set(at)) * (at % 61)).to_le_bytes();
        let values: Vec<u8> =
            (0..700).flat_map(|at| element(at)[..dtype.bytes()].to_vec()).collect();
        let exchange = Computation::new(&Encoding::plain(dtype), reductions)
            .exchange(ExchangeOptions::default());
        let (mut block, mut compressed) = ([0; 8192], [0; 8192]);
        let chunks = [Chunk { region: &region, bytes: &values }];
        let round = BlockInputs::whole_batch(0, &chunks);
        let len = exchange.clone().sender(&tile).write(&round, &mut [], &mut block).len;
        let len = exchange.codec().compress(&block[..len], &mut compressed).unwrap();
        (exchange, compressed[..len].to_vec())
    });
    let intact: Vec<_> = intact.chain([compressed_filtered_block()]).collect();
    for_each_input!(|input: &[u8]| {
        let Some((choice, input)) = input.split_first() else { return };
        let (exchange, intact) = &intact[usize::from(*choice) % intact.len()];
        hold(input, intact, 0, |bytes| {
            if let Ok(len) = exchange.codec().decompress(bytes, &mut [0; 8192]) {
                assert_eq!(exchange.codec().decompressed_len(bytes), Some(len));
            }
        });
    });
}

fn compressed_filtered_block() -> (Arc<dyn Exchange>, Vec<u8>) {
    let (sound, mut compressed) = (SoundTile::new((&[Reduction::of("median")], false)), [0; 8192]);
    let len = sound.exchange.codec().compress(&sound.write(2), &mut compressed).unwrap();
    (sound.exchange, compressed[..len].to_vec())
}

/// A tile, with every kind of block that its exchange can have.
struct SoundTile {
    exchange: Arc<dyn Exchange>,
    tile: Tile,
    chunk_lens: Vec<usize>,
    feedback: Option<Feedback>,
    /// The blocks, each after its length.
    records: Vec<u8>,
}

fn blocks_in(mut records: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = u64::from_le_bytes(*records.split_off(..8)?.as_array()?);
        records.split_off(..len as usize)
    })
}

impl SoundTile {
    fn new((reductions, aggregates_at_readers): (&[Reduction], bool)) -> Self {
        let (encoding, is_reduced) = (Encoding::plain(Dtype::F32), !reductions.is_empty());
        let tile = Tile::new(
            Region(vec![0..HOURS, 0..CELLS]),
            vec![is_reduced.then(|| vec![HOURS]), None],
            vec![if is_reduced { 1 } else { HOURS }, CELLS],
        );
        let cells = tile.chunk_shape.iter().product::<u64>();
        let fields = output_arrays(reductions, &encoding).into_iter();
        let chunk_lens = fields.map(|field| (cells * field.cell_bytes()) as usize).collect();
        let options = ExchangeOptions {
            aggregates_at_readers,
            uses_feedback: true,
            ..ExchangeOptions::default()
        };
        let exchange = Computation::new(&encoding, reductions).exchange(options);
        let mut intact = Self { exchange, tile, chunk_lens, feedback: None, records: Vec::new() };

        let (first, second) = (intact.write(0), intact.write(1));
        intact.feedback = intact.feedback(&[&first, &second]);
        let compacted = intact.compact(&[&first]).unwrap_or(first);
        for block in [intact.write(2), compacted, second] {
            intact.records.extend((block.len() as u64).to_le_bytes().into_iter().chain(block));
        }
        assert_eq!(intact.receive(&intact.records), Ok(HOURS * CELLS));
        intact
    }

    /// The block of one of three batches.
    fn write(&self, batch: u32) -> Vec<u8> {
        let (hours, start) = (HOURS / 3, HOURS / 3 * u64::from(batch));
        let values: Vec<f32> = (0..hours * CELLS).map(|at| (at * 37 % 101) as f32).collect();
        let region = Region(vec![start..start + hours, 0..CELLS]);
        let chunks = [Chunk { region: &region, bytes: bytemuck::cast_slice(&values) }];
        let feedback = self.feedback.as_ref().map(|feedback| &feedback.message[..]);
        let round = BlockInputs { feedback, ..BlockInputs::whole_batch(batch, &chunks) };
        let (mut scratch, mut block) = ([0; 8192], [0; 8192]);
        let len =
            self.exchange.clone().sender(&self.tile).write(&round, &mut scratch, &mut block).len;
        block[..len].to_vec()
    }

    fn compact(&self, blocks: &[&[u8]]) -> Option<Vec<u8>> {
        let mut compacted = vec![0; self.exchange.costs(&self.tile).compacted_bytes? as usize];
        let len = self
            .exchange
            .receiver(&self.tile)
            .compact(blocks, self.feedback.as_ref(), MIB, &mut compacted)
            .ok()?;
        Some(compacted[..len].to_vec())
    }

    fn received<'b>(&self, blocks: Blocks<'b>) -> Received<'_, 'b> {
        Received { blocks, feedback: self.feedback.as_ref(), work_bytes: MIB }
    }

    fn feedback(&self, blocks: &[&[u8]]) -> Option<Feedback> {
        let sample = self.received(Blocks::Resident(blocks));
        self.exchange
            .receiver(&self.tile)
            .feedback(sample, HOURS, &mut [0; 8192])
            .ok()
            .map(|made| made.0)
    }

    /// Does all that an owner does with blocks, and returns the number of valid elements.
    fn receive(&self, records: &[u8]) -> Result<u64, Error> {
        let blocks: Vec<_> = blocks_in(records).collect();
        self.compact(&blocks);
        self.feedback(&blocks);
        let mut chunks: Vec<_> = self.chunk_lens.iter().map(|&len| vec![0; len]).collect();
        let mut chunks: Vec<&mut [u8]> = chunks.iter_mut().map(Vec::as_mut_slice).collect();
        let (receiver, expected) =
            (self.exchange.receiver(&self.tile), (0..3).collect::<BlockSet>());
        let mut replay = |visit: BlockVisitor<'_>| blocks_in(records).try_for_each(visit);
        receiver.finish(self.received(Blocks::Streamed(&mut replay)), &expected, &mut chunks).ok();
        let counts =
            receiver.finish(self.received(Blocks::Resident(&blocks)), &expected, &mut chunks);
        counts.map(|counts| counts.valid)
    }
}

#[test]
fn blocks() {
    let requests: [(&[Reduction], bool); 5] = [
        (&[Reduction::quantile([0.9])], false),
        (&[Reduction::of("median")], false),
        (&[Reduction::of("mean"), Reduction::of("var"), Reduction::of("max")], false),
        (&[], false),
        (&[Reduction::quantile([0.05, 0.95]), Reduction::of("mean")], true),
    ];
    let tiles = requests.map(SoundTile::new);
    for_each_input!(|input: &[u8]| {
        let Some((choice, input)) = input.split_first() else { return };
        let intact = &tiles[usize::from(*choice) % tiles.len()];
        hold(input, &intact.records, 2 * MIB, |records| drop(intact.receive(records)));
    });
}
