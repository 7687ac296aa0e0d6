//! `gridshift synth`

use anyhow::{Context, Result};
use clap::Args;
use gridshift_formats::{SynthOptions, Synthetic, write_synthetic};
use gridshift_plan::{ChunkRule, Codec};
use gridshift_storage::Location;
use serde_json::json;

use crate::{
    commands::job::bytes_bar,
    output::{ExitState, Output},
};

#[derive(Args)]
pub struct SynthCommand {
    /// Where the Zarr store goes
    dest: Location,
    /// The calendar years, inclusive
    #[arg(long, value_name = "FIRST..LAST", default_value = "1980..2024")]
    years: String,
    /// The number of latitudes and of longitudes
    #[arg(long, value_name = "LATxLON", default_value = "300x600")]
    grid: String,
    /// The same seed gives the same values
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The shape of a chunk [default: time=1,lat=all,lon=all]
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    chunks: Vec<ChunkRule>,
    /// How chunks are compressed: none, zstd, gzip or blosc, optionally with a level
    #[arg(long, default_value = "none")]
    codec: Codec,
}

impl SynthCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let Self { dest, years, grid, seed, chunks, codec } = self;
        let url = format!("synth://?years={years}&grid={grid}&seed={seed}");
        let spec = Synthetic::at(&url.parse()?)?.context("a synth:// URL is synthetic")?;
        let bar = bytes_bar(output.progress);
        let progress = |done, all| {
            bar.set_length(all);
            bar.set_position(done);
        };
        write_synthetic(&dest, &spec, &SynthOptions { chunks, codec }, progress).await?;
        drop(bar);
        let text = format!("wrote {dest}, with the values of {url}");
        output.answer(&json!({ "dest": dest, "same_as": url }), text);
        Ok(ExitState::Done)
    }
}
