//! `gridshift edit`: applies the patch by which the Python package appends to a store, or rewrites a part.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    path::PathBuf,
};

use anyhow::Result;
use clap::Args;
use gridshift_formats::{Repository, metadata_format};
use gridshift_storage::{Location, Patch};
use serde::Deserialize;
use serde_json::json;

use super::results::destination;
use crate::{
    output::{ExitState, Output},
    signals::stop_requested,
};

#[derive(Args)]
pub struct EditCommand {
    dest: Location,
    /// A file that describes the patch [default: print the state of DEST for which to make one]
    #[arg(long)]
    plan: Option<PathBuf>,
    /// Only take the lock of edits in DEST, and hold it until stdin closes
    #[arg(long)]
    lock: bool,
}

/// The fields of a [`Patch`].
#[derive(Deserialize)]
struct PatchFile {
    base: Option<String>,
    request: u128,
    description: String,
    documents: BTreeSet<String>,
    #[serde(default)]
    rewritten: BTreeSet<String>,
    seen: BTreeMap<String, Option<u128>>,
    /// By folder, the keys in DEST, each with its key in that folder.
    folders: BTreeMap<String, BTreeMap<String, String>>,
}

impl EditCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let (dest, format) = (destination(&self.dest)?, metadata_format());
        if self.lock {
            let stop = stop_requested(true)?;
            let hold = async {
                writeln!(std::io::stderr(), "{}", json!({ "state": "locked" })).ok();
                stop.cancelled().await;
                Ok(ExitState::Done)
            };
            return Ok(dest.with_edit_lock(hold).await?);
        }
        dest.shut_out_repeaters().await?;
        let answer = match (self.plan.map(read_patch).transpose()?, Repository::of(&dest)) {
            (None, Some(repository)) => json!(repository.edit_base().await?),
            (None, None) => json!(dest.edit_base(format).await?),
            (Some(patch), Some(repository)) => {
                let snapshot = repository.apply(&patch).await?;
                json!({ "applied": snapshot.is_some(), "snapshot": snapshot })
            }
            (Some(patch), None) => json!({ "applied": dest.apply(&patch, format).await? }),
        };
        output.answer(&answer, &answer);
        Ok(ExitState::Done)
    }
}

fn read_patch(plan: PathBuf) -> Result<Patch> {
    let file: PatchFile = serde_json::from_slice(&std::fs::read(plan)?)?;
    let mut patch = Patch::new(file.base, file.request, file.description);
    (patch.documents, patch.rewritten, patch.seen) = (file.documents, file.rewritten, file.seen);
    for (folder, keys) in file.folders {
        patch.add(destination(&folder.parse()?)?, keys);
    }
    Ok(patch)
}
