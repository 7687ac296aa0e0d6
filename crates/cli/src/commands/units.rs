//! `gridshift spell-units`, by which the Python package compares the units of labels as the engine does.

use clap::Args;
use gridshift_formats::spelled_alike;
use serde_json::json;

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct SpellUnitsCommand {
    /// The `units` attribute of a coordinate
    #[arg(long)]
    units: Vec<String>,
}

impl SpellUnitsCommand {
    pub fn execute(self, output: Output) -> ExitState {
        let spell = |units| spelled_alike(&[("units".into(), json!(units))].into_iter().collect());
        let spelled: Vec<_> = self.units.into_iter().map(spell).collect();
        output.answer(&json!({ "units": spelled }), format!("{spelled:?}"));
        ExitState::Done
    }
}
