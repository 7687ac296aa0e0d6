//! Reads every chunk of a variable on one thread, and says how fast that was.
//!
//!     cargo run --release --example read_source -- SOURCE VARIABLE [MAX_CHUNKS]

use std::time::Instant;

use gridshift_formats::{CatalogQuery, open_catalog};
use gridshift_grid::{AxisChunks, Input, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::OsStores;
use zarrs::array::ArraySubset;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [location, name, max_chunks @ ..] = &arguments[..] else {
        return Err("give a source and a variable".into());
    };
    let max_chunks = max_chunks.first().map_or(Ok(usize::MAX), |max_chunks| max_chunks.parse())?;
    let runtime = tokio::runtime::Runtime::new()?;
    let _inside = runtime.enter();

    let start = Instant::now();
    let request = CatalogQuery::of_variables(&[name]);
    let catalog = runtime.block_on(open_catalog(&OsStores, &location.parse()?, &request))?;
    println!("opened in {:.1?}", start.elapsed());
    let variable = catalog.dataset().variables.get(name).ok_or("there is no such variable")?;
    let source = catalog.array(name).open(&OsStores, AbsentChunks::Fill)?;
    let cuts = &variable.chunks;
    let grid = ArraySubset::new_with_shape(cuts.iter().map(AxisChunks::count).collect());
    let input = |index: &[u64]| Input {
        index: index.to_vec(),
        region: Region(cuts.iter().zip(index).map(|(cuts, &chunk)| cuts.range(chunk)).collect()),
    };
    let inputs: Vec<Input> =
        grid.indices().iter().take(max_chunks).map(|index| input(&index)).collect();

    let start = Instant::now();
    runtime.block_on(source.versions(&inputs))?;
    println!("{} versions in {:.1?}", inputs.len(), start.elapsed());

    let element_bytes = variable.encoding.dtype.bytes();
    let stride = cuts.iter().map(AxisChunks::longest).product::<u64>() as usize * element_bytes;
    let batch = ((64 << 20) / stride).max(1);
    let mut memory = vec![1; batch * stride];
    let start = Instant::now();
    for inputs in inputs.chunks(batch) {
        gridshift_formats::read_chunks(&*source, inputs, &mut memory, stride)?;
    }
    let elements: u64 = inputs.iter().map(|input| input.region.elements()).sum();
    let gigabytes = elements as f64 * element_bytes as f64 / 1e9;
    println!("{gigabytes:.2} GB at {:.2} GB/s", gigabytes / start.elapsed().as_secs_f64());
    Ok(())
}
