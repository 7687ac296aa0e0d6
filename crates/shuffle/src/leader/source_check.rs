//! Seeing that the source is still what the plan took it for. The plan may be days old.

use std::sync::Arc;

use gridshift_formats::{Source, SourceArray};
use gridshift_runtime::{Host, Rpc, Sandbox, SandboxCall, SandboxError};
use serde::{Deserialize, Serialize};

use super::Outcome;
use crate::worker::WorkerContext;

/// To read an array's metadata and labels again, and compare them with the plan's.
#[derive(Serialize, Deserialize)]
pub struct SourceCheck(SourceArray);

impl Rpc for SourceCheck {
    const METHOD: u8 = 21;
    type Response = Result<(), Outcome>;
}

impl SandboxCall for SourceCheck {
    fn is_confined(&self) -> bool {
        self.0.location().is_confined()
    }

    async fn execute(&self) -> Self::Response {
        Ok(self.0.check_premises().await?)
    }

    fn may_be_out_of_memory(answer: &Self::Response) -> bool {
        matches!(answer, Err(Outcome::Failed(_)))
    }
}

/// Fails unless the premises of `array`, which is open as `source`, still hold.
pub(super) async fn check(
    worker: &Arc<WorkerContext>,
    host: &dyn Host,
    array: &SourceArray,
    source: &dyn Source,
) -> Result<(), Outcome> {
    if source.premises_are_untouched().await? {
        return Ok(());
    }
    Sandbox::new(worker.budgets.clone()).run(host, &SourceCheck(array.clone())).await.map_err(
        |undone| {
            let why = format!(
                "the metadata or the labels of {} were written to after the job was accepted, and \
             cannot be read again: {undone}\n  Run the same command again.",
                array.location()
            );
            match undone {
                SandboxError::TooLarge(_) => Outcome::Failed(why),
                SandboxError::NoFreeMemory | SandboxError::Process(_) => Outcome::Resigned(why),
            }
        },
    )?
}
