//! `gridshift find-gaps`: the steps that are missing between the sources of a concatenation.

use anyhow::Result;
use clap::Args;
use gridshift_plan::Seams;
use serde_json::json;

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct FindGapsCommand {
    /// The dates of the sources, as JSON
    #[arg(long)]
    plan_json: String,
}

impl FindGapsCommand {
    pub fn execute(self, output: Output) -> Result<ExitState> {
        let seams: Seams = serde_json::from_str(&self.plan_json)?;
        let answer = json!({ "gaps": seams.gaps()? });
        output.answer(&answer, &answer);
        Ok(ExitState::Done)
    }
}
