//! How far and how fast one core squeezes the values in a file: `squeeze float32 FILE...`.

use std::time::Instant;

use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{Chunk, InstructionSet, Kernel};

/// Two hours of a tile of 75 x 75.
const BLOCK_ELEMENTS: usize = 11_250;
const ROUNDS: usize = 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let dtype: Dtype = arguments.next().ok_or("which type?")?.parse()?;
    for path in arguments {
        let values = std::fs::read(&path)?;
        for isa in InstructionSet::available() {
            let kernel = Kernel::new(&Encoding::plain(dtype), &[]);
            let kernel = kernel.with_instruction_set(isa);
            let blocks = values.chunks(BLOCK_ELEMENTS * dtype.bytes());
            let costs = blocks.map(|values| cost(&kernel, dtype, values));
            let [bytes, squeeze_s, expand_s] =
                costs.fold([0.0; 3], |sum, cost| std::array::from_fn(|i| sum[i] + cost[i]));
            let gb = values.len() as f64 / 1e9;
            let (ratio, there, back) = (bytes / 1e9 / gb, gb / squeeze_s, gb / expand_s);
            println!("{path} {isa:?}: {ratio:.2}, at {there:.1} and back at {back:.1} GB/s");
        }
    }
    Ok(())
}

/// The bytes that are sent for one block of `values`, and the least seconds to and fro.
fn cost(kernel: &Kernel, dtype: Dtype, values: &[u8]) -> [f64; 3] {
    let elements = (values.len() / dtype.bytes()) as u64;
    let region = Region(vec![0..1, 0..elements]);
    let tile = Tile { region: region.clone(), groups: vec![None; 2], chunk_shape: region.shape() };
    let mut block = vec![0; kernel.block_bound(elements, 1) as usize];
    let len =
        kernel.pack(&tile, 0, &[Chunk { region: &region, bytes: values }], None, &mut block).len;
    let (mut squeezed, mut sent) = (block.clone(), None);
    let squeeze_s = least_seconds(|| sent = kernel.squeeze(&block[..len], &mut squeezed));
    let expand_s =
        least_seconds(|| drop(sent.map(|len| kernel.expand(&squeezed[..len], &mut block))));
    [sent.unwrap_or(len) as f64, squeeze_s, expand_s]
}

fn least_seconds(mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let began = Instant::now();
        work();
        began.elapsed().as_secs_f64()
    };
    (0..ROUNDS).map(time).fold(f64::MAX, f64::min)
}
