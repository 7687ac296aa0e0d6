//! `gridshift edit`: applies the patch by which the Python package appends to a store, or rewrites a part.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    env,
    io::Write,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Stdio,
};

use anyhow::Result;
use clap::Args;
use gridshift_formats::{ListingStep, Repository, metadata_format};
use gridshift_storage::{Destination, Location, Patch};
use serde::Deserialize;
use serde_json::json;
use tokio::process::Command;

use super::{listing, results::destination};
use crate::{
    launch::dask::interpreter,
    output::{ExitState, Output, explain, failure_of},
    signals::stop_requested,
};

/// Ends the interrupted edit of the store in its argument, and fails if it cannot.
const FINISHING_CHILD: &str = "\
import sys
from gridshift.edit.target import finish_edit
sys.exit(not finish_edit(sys.argv[1]))";

#[derive(Args)]
pub struct EditCommand {
    dest: Location,
    /// A file that describes the patch [default: print the state of DEST for which to make one]
    #[arg(long)]
    plan: Option<PathBuf>,
    /// Only take the lock of edits in DEST, and hold it until stdin closes
    #[arg(long)]
    lock: bool,
    /// Give up an interrupted edit that would make this version, and do not finish it
    #[arg(long, value_name = "VERSION", conflicts_with = "plan")]
    give_up: Option<String>,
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
    merged: BTreeSet<String>,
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
        if Repository::of(&dest).is_some() {
            dest.exclude_deletion().await?;
        }
        let answer = match (self.plan.map(read_patch).transpose()?, Repository::of(&dest)) {
            (None, Some(repository)) => json!(repository.edit_base().await?),
            (None, None) => json!(dest.edit_base_without(self.give_up.as_deref(), format).await?),
            (Some(patch), Some(repository)) => {
                let snapshot = repository.apply(&patch).await?;
                json!({ "applied": snapshot.is_some(), "snapshot": snapshot })
            }
            (Some(patch), None) => {
                let unlist =
                    async { listing::take(&self.dest, ListingStep::Unlist).await.map(drop) };
                json!({ "applied": Box::pin(dest.apply_after(unlist, &patch, format)).await? })
            }
        };
        output.answer(&answer, &answer);
        Ok(ExitState::Done)
    }
}

/// If `refusal` is for an interrupted edit of a source, has the Python package end that, and starts this
/// process's command anew. Returns if the refusal stands (journal 3445).
pub async fn retry_after_interrupted_edit(
    refusal: &anyhow::Error,
    output: Output,
) -> Option<Infallible> {
    let message = explain(refusal);
    let store = failure_of(refusal, &message).objects.into_iter().next();
    let store = store.filter(|_| message.contains(Destination::UNFINISHED_EDIT))?;
    let mut child = Command::new(interpreter());
    child.args(["-P", "-c", FINISHING_CHILD, &store]).stdin(Stdio::null()).kill_on_drop(true);
    let ended = stop_requested(false).ok()?.run_until_cancelled(child.output()).await?;
    let warnings = ended.ok().filter(|ended| ended.status.success())?.stderr;
    let warnings = String::from_utf8_lossy(&warnings);
    output.note(format!("an interrupted change of {store} has been ended\n{warnings}").trim_end());
    let _ =
        std::process::Command::new(env::current_exe().ok()?).args(env::args_os().skip(1)).exec();
    None
}

fn read_patch(plan: PathBuf) -> Result<Patch> {
    let file: PatchFile = serde_json::from_slice(&std::fs::read(plan)?)?;
    let mut patch = Patch::new(file.base, file.request, file.description);
    (patch.documents, patch.rewritten, patch.seen) = (file.documents, file.rewritten, file.seen);
    patch.merged = file.merged;
    for (folder, keys) in file.folders {
        patch.add(destination(&folder.parse()?)?, keys);
    }
    Ok(patch)
}
