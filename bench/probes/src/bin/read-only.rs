//! The store's limit: reads and decodes a selection's input chunks as a node does, then drops them.
//!
//! With `--ranks N`, each of N hosts reads its share. Each prints its figures as JSON.

use std::{num::NonZeroUsize, time::Instant};

use anyhow::Result;
use clap::Parser;
use gridshift_formats::{Source, open_catalog, read_chunks};
use gridshift_grid::Sel;
use gridshift_plan::{PhysicalPlan, RequestFlags};
use gridshift_storage::{Location, OsStores};
use tokio::task::JoinSet;

/// Small chunks are read many to a call, so that an object store is asked for them concurrently.
const BATCH_BYTES: usize = 8 << 20;

/// Measures the time it takes only to read the input
#[derive(Parser)]
struct Options {
    /// A path, s3:// or synth://
    source: Location,
    /// The variable to read
    #[arg(long, default_value = "t2m")]
    var: String,
    /// DIM=FIRST..LAST, as for `gridshift run`
    #[arg(long)]
    sel: Vec<Sel>,
    /// Readers on this host [default: one a core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// This host's place among the hosts, from 0
    #[arg(long, default_value_t = 0)]
    rank: usize,
    /// How many hosts share the reading
    #[arg(long, default_value_t = 1)]
    ranks: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let threads = options.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let request = RequestFlags {
        vars: vec![options.var.clone()],
        sel: options.sel,
        ..RequestFlags::default()
    }
    .to_plan()?;
    let catalog = open_catalog(&OsStores, &options.source, &(&request).into()).await?;
    let plan = std::sync::Arc::new(PhysicalPlan::new(catalog.dataset(), &request)?);
    let source =
        catalog.array(&options.var).open(&OsStores, gridshift_plan::AbsentChunks::Error)?;

    let began = Instant::now();
    let mut readers = JoinSet::new();
    for thread in 0..threads {
        let (plan, source) = (plan.clone(), source.clone());
        let (share, shares) = (options.rank * threads + thread, options.ranks * threads);
        readers.spawn_blocking(move || read_share(&plan, &*source, share, shares));
    }
    let bytes_read: usize = readers.join_all().await.into_iter().sum::<Result<_>>()?;
    let wall_s = began.elapsed().as_secs_f64();
    let mb_s = bytes_read as f64 / wall_s / 1e6;
    println!("{}", serde_json::json!({ "bytes_read": bytes_read, "wall_s": wall_s, "mb_s": mb_s }));
    Ok(())
}

/// Reads every `shares`th input chunk, and returns their decoded bytes.
fn read_share(
    plan: &PhysicalPlan,
    source: &dyn Source,
    share: usize,
    shares: usize,
) -> Result<usize> {
    let inputs: Vec<_> = (0..plan.sub_shuffles())
        .map(|index| plan.sub_shuffle(index))
        .flat_map(|sub_shuffle| {
            (0..sub_shuffle.inputs()).map(move |input| sub_shuffle.input(input))
        })
        .skip(share)
        .step_by(shares)
        .collect();
    let element_bytes = plan.stages()[0].pipeline.element_bytes() as usize;
    let sizes = || inputs.iter().map(|input| input.region.elements() as usize * element_bytes);
    let stride = sizes().max().unwrap_or(1).next_multiple_of(8);
    let batch_len = BATCH_BYTES.div_ceil(stride);
    let mut room = vec![0_u64; batch_len * stride / 8];
    for batch in inputs.chunks(batch_len) {
        read_chunks(source, batch, bytemuck::cast_slice_mut(&mut room), stride)?;
    }
    Ok(sizes().sum())
}
