//! `gridshift spell-units`, by which the Python package compares the units of labels as the engine does.

use clap::Args;
use gridshift_cluster::reports;

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct SpellUnitsCommand {
    /// The `units` attribute of a coordinate
    #[arg(long)]
    units: Vec<String>,
}

impl SpellUnitsCommand {
    pub fn execute(self, output: Output) -> ExitState {
        let answer = reports::spelled_units(&self.units);
        output.answer(&answer, &answer);
        ExitState::Done
    }
}
