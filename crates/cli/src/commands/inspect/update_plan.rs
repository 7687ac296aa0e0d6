//! `gridshift plan --update DEST`

use std::collections::BTreeMap;

use anyhow::Result;
use gridshift_cluster::{StaleSubShuffle, Staleness, estimate_update};
use gridshift_plan::LogicalPlan;
use gridshift_storage::{Location, OsStores};
use serde::Serialize;

use crate::output::units::{count, size};

/// The most sub-shuffles that are named for one reason.
const MAX_LABELS: usize = 6;

/// What an update would do.
#[derive(Serialize)]
pub struct UpdatePlan {
    /// The sub-shuffles that it would compute, at most.
    computes: Vec<StaleSubShuffle>,
    /// How many sub-shuffles the update has. It may be planned otherwise than a plain run.
    sub_shuffles: u64,
    bytes_read: u64,
}

impl UpdatePlan {
    pub async fn of(source: &Location, request: &LogicalPlan, dest: &Location) -> Result<Self> {
        let folder = tempfile::tempdir()?;
        let tables = folder.path().to_string_lossy().parse()?;
        let (computes, sub_shuffles) =
            estimate_update(&OsStores, source, request, dest, &tables).await?;
        Ok(Self {
            bytes_read: computes.iter().map(|stale| stale.bytes_read).sum(),
            computes,
            sub_shuffles,
        })
    }

    /// The plan in words.
    pub fn describe(&self) -> String {
        let mut labels = BTreeMap::<_, Vec<_>>::new();
        for stale in &self.computes {
            labels.entry(stale.reason).or_default().push(stale.label.as_str());
        }
        let lines = labels.into_iter().map(|(reason, labels)| {
            let (shown, hidden) = labels.split_at(labels.len().min(MAX_LABELS));
            let more = hidden.first().map(|_| format!(" and {} more", hidden.len()));
            format!("  {}{}: {}", shown.join(", "), more.unwrap_or_default(), explain(reason))
        });
        let (stale, all) = (self.computes.len(), count(self.sub_shuffles, "sub-shuffle"));
        let total =
            format!("an update computes {stale} of {all}, and reads {}", size(self.bytes_read));
        [total].into_iter().chain(lines).collect::<Vec<_>>().join("\n")
    }
}

fn explain(reason: Staleness) -> &'static str {
    match reason {
        Staleness::New => "new, or with other times, chunks or operations than in DEST",
        Staleness::InputsChanged => "input chunks have changed",
        Staleness::EarlierStage => "unless an earlier stage gives the same values as before",
        Staleness::FilesMissing => "files are missing; only --update keeps those of earlier stages",
        Staleness::UnversionedFunction => "the function has no version",
    }
}
