//! `gridshift find-gaps`: the steps that are missing between the sources of a concatenation.

use anyhow::Result;
use clap::Args;
use gridshift_cluster::reports;

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct FindGapsCommand {
    /// The dates of the sources, as JSON
    #[arg(long)]
    plan_json: String,
}

impl FindGapsCommand {
    pub fn execute(self, output: Output) -> Result<ExitState> {
        let answer = reports::gaps(&self.plan_json)?;
        output.answer(&answer, &answer);
        Ok(ExitState::Done)
    }
}
