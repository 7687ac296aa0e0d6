//! How much and how fast one core bit-packs the values in a file: `bitpack float32 FILE...`.

use std::{sync::Arc, time::Instant};

use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{
    BlockInputs, Chunk, Computation, Exchange, ExchangeOptions, InstructionSet,
};

/// Two hours of a tile of 75 x 75.
const BLOCK_ELEMENTS: usize = 11_250;
const ROUNDS: usize = 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let dtype: Dtype = arguments.next().ok_or("which type?")?.parse()?;
    for path in arguments {
        let values = std::fs::read(&path)?;
        for isa in InstructionSet::available() {
            let encoding = Encoding::plain(dtype);
            let computation =
                Computation { instruction_set: isa, ..Computation::new(&encoding, &[]) };
            let exchange = computation.exchange(ExchangeOptions::default());
            let blocks = values.chunks(BLOCK_ELEMENTS * dtype.bytes());
            let costs = blocks.map(|values| cost(&exchange, dtype, values));
            let [bytes, pack_s, unpack_s] =
                costs.fold([0.0; 3], |sum, cost| std::array::from_fn(|i| sum[i] + cost[i]));
            let gb = values.len() as f64 / 1e9;
            let (ratio, there, back) = (bytes / 1e9 / gb, gb / pack_s, gb / unpack_s);
            println!("{path} {isa:?}: {ratio:.2}, at {there:.1} and back at {back:.1} GB/s");
        }
    }
    Ok(())
}

/// The bytes that are sent for one block of `values`, and the least seconds to pack and to unpack it.
fn cost(exchange: &Arc<dyn Exchange>, dtype: Dtype, values: &[u8]) -> [f64; 3] {
    let elements = (values.len() / dtype.bytes()) as u64;
    let region = Region(vec![0..1, 0..elements]);
    let tile = Tile::new(region.clone(), vec![None; 2], region.shape());
    let mut block =
        vec![0; exchange.costs(&tile).values.unwrap_or_default().bytes(elements, 1) as usize];
    let chunks = [Chunk { region: &region, bytes: values }];
    let round = BlockInputs::whole_batch(0, &chunks);
    let len = exchange.clone().sender(&tile).write(&round, &mut [], &mut block).len;
    let (mut packed, mut sent) = (block.clone(), None);
    let pack_s = least_seconds(|| sent = exchange.codec().compress(&block[..len], &mut packed));
    let unpack_s = least_seconds(|| {
        drop(sent.map(|len| exchange.codec().decompress(&packed[..len], &mut block)));
    });
    [sent.unwrap_or(len) as f64, pack_s, unpack_s]
}

fn least_seconds(mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let began = Instant::now();
        work();
        began.elapsed().as_secs_f64()
    };
    (0..ROUNDS).map(time).fold(f64::MAX, f64::min)
}
