//! `gridshift start-imports`, by which the Python package has a function's modules imported for a later
//! `compute`, while it tries that function (journal 4640).

use bytesize::ByteSize;
use clap::Args;
use gridshift_runtime::ChildSpec;
use serde_json::json;

use crate::output::{ExitState, Output};

#[derive(Args)]
pub struct StartImportsCommand {
    /// The installed modules to import
    modules: Vec<String>,
    /// The client's Python
    #[arg(long, value_name = "PATH")]
    python: String,
    /// The most memory that the imports may take
    #[arg(long, value_name = "SIZE")]
    memory: ByteSize,
}

impl StartImportsCommand {
    pub fn execute(self, output: Output) -> ExitState {
        let Self { modules: imports, python, memory } = self;
        let spec = ChildSpec { python, imports, import_bytes: memory.0, ..ChildSpec::default() };
        gridshift_in_memory::start_server_early(&spec);
        output.answer(&json!({}), "");
        ExitState::Done
    }
}
