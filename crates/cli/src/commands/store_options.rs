//! `gridshift store-options`, by which the Python package reaches a bucket as the engine does.

use anyhow::Result;
use clap::Args;
use gridshift_storage::{Location, found_options};

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct StoreOptionsCommand {
    /// The URL of a bucket
    bucket: Location,
}

impl StoreOptionsCommand {
    /// The answer holds the caller's own keys, so without `--json` only their names are printed.
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let found = found_options(&self.bucket).await?;
        output.answer(&found, found.options.keys().cloned().collect::<Vec<_>>().join("\n"));
        Ok(ExitState::Done)
    }
}
