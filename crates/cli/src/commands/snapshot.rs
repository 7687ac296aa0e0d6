//! `gridshift snapshot`: the documents of an Icechunk snapshot and the places of its chunks.

use anyhow::Result;
use clap::Args;
use gridshift_cluster::reports;
use gridshift_storage::{Destination, Location};

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct SnapshotCommand {
    dest: Location,
    /// The id of the snapshot, or of the job that made it [default: the main branch]
    #[arg(long)]
    at: Option<String>,
    /// List only the chunks of the manifest with this id
    #[arg(long)]
    manifest: Option<String>,
}

impl SnapshotCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let dest = Destination::new(self.dest.open()?, self.dest);
        let listing =
            reports::snapshot(&dest, self.at.as_deref(), self.manifest.as_deref()).await?;
        output.answer(&listing, "the snapshot is printed only with --json");
        Ok(ExitState::Done)
    }
}
