//! Finding the last run of the main branch, also after Icechunk has expired its snapshot (journal 2251).
//!
//! Expiry takes a snapshot out of the head, and garbage collection then removes its file. The oldest
//! snapshot that stays keeps the ids of its expired ancestors. So each run leaves a copy of its snapshot
//! among the bookkeeping, under that id.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{BOOKKEEPING, Result};
use icechunk_format::{
    REPO_INFO_FILE_PATH as HEAD, SnapshotId, format_constants::FileTypeBin, repo_info::UpdateType,
    serializers::deserialize_snapshot, snapshot::Snapshot,
};

use super::{
    Repository,
    file::encode,
    record_key,
    tip::{Origin, Run, Tip, Tree},
};

/// The folder of the bookkeeping that holds the copies of the runs' snapshots.
const COPIES: &str = "contents";

/// The newest snapshot of the main branch that a job has made.
#[derive(Default)]
pub(super) struct LastRun {
    pub run: Run,
    pub tree: Tree,
}

impl Repository<'_> {
    /// Keeps the `snapshot` of a run where Icechunk's garbage collection does not look.
    pub(super) async fn keep_copy_of(self, snapshot: &Snapshot) -> Result<()> {
        let file = encode(FileTypeBin::Snapshot, snapshot.bytes());
        self.files.write(&record_key(COPIES, snapshot.id().0), file).await
    }

    /// `None` if no job has committed to the main branch, or nothing is left of its snapshot.
    pub(super) async fn last_run(self, tip: &Tip) -> Result<Option<LastRun>> {
        let mut amended = self.amendments(tip)?;
        for snapshot in &tip.history {
            if let Some(Origin::Run(run)) = Origin::of(&snapshot.metadata) {
                let id = &snapshot.id;
                let tree = if id == tip.id() { tip.tree.clone() } else { self.tree(id).await? };
                return Ok(Some(LastRun { run, tree }));
            }
            let mut id = snapshot.id.clone();
            while let Some(replaced) = amended.remove(&id) {
                if let Some(run) = self.run_in(record_key(COPIES, replaced.0)).await? {
                    return Ok(Some(run));
                }
                id = replaced;
            }
        }
        let expired = tip.history.iter().flat_map(|own| own.pruned_ancestor_tx_logs.iter().rev());
        let keys = self.files_of_runs(&expired.collect::<Vec<_>>()).await?;
        let runs = stream::iter(keys).map(|key| self.run_in(key));
        let mut runs = pin!(runs.buffered(self.concurrency()));
        while let Some(run) = runs.try_next().await? {
            if run.is_some() {
                return Ok(run);
            }
        }
        Ok(None)
    }

    /// For each snapshot that a recent `amend` has made, the one that it has replaced.
    fn amendments(self, tip: &Tip) -> Result<BTreeMap<SnapshotId, SnapshotId>> {
        self.interpret(HEAD, || {
            let mut replaced = BTreeMap::new();
            for update in tip.info.latest_updates()? {
                if let UpdateType::CommitAmendedUpdate { previous_snap_id, new_snap_id, .. } =
                    update?.0
                {
                    replaced.insert(new_snap_id, previous_snap_id);
                }
            }
            Ok(replaced)
        })
    }

    /// What the last run of the main branch was computed from. Gridshift 0.7.0 did not keep that.
    pub(crate) async fn provenance(self) -> Result<Option<String>> {
        let Some(tip) = self.tip().await? else { return Ok(None) };
        let job =
            self.last_run(&tip).await?.and_then(|last| u64::from_str_radix(&last.run.job, 16).ok());
        let Some(job) = job else { return Ok(None) };
        self.files.provenance(job, self.max_file_bytes()).await
    }

    /// The files that may hold those of the `expired` snapshots that jobs have made, in the same order.
    async fn files_of_runs(self, expired: &[&SnapshotId]) -> Result<Vec<String>> {
        let copies: Vec<_> = expired.iter().map(|id| record_key(COPIES, id.0)).collect();
        if copies.is_empty() {
            return Ok(copies);
        }
        let wanted: BTreeSet<_> = copies.iter().map(String::as_str).collect();
        let folder = format!("{BOOKKEEPING}/{COPIES}");
        let present = self.files.keys_in(&folder, |key| wanted.contains(key)).await?;
        Ok(match copies.iter().find(|key| present.contains(*key)) {
            Some(newest) => vec![newest.clone()],
            // Gridshift 0.7.0 kept no copies.
            None => expired.iter().map(|id| format!("snapshots/{id}")).collect(),
        })
    }

    /// The run whose snapshot is in the file `key`, if there is such a file and a job has made it.
    async fn run_in(self, key: String) -> Result<Option<LastRun>> {
        let Some(file) = self.files.read(&key, self.max_file_bytes()).await? else {
            return Ok(None);
        };
        self.decode((&key, FileTypeBin::Snapshot), &file, |version, buffer| {
            let snapshot = deserialize_snapshot(version, buffer)?;
            let Some(Origin::Run(run)) = Origin::of(&snapshot.metadata()?) else { return Ok(None) };
            Ok(Some(LastRun { run, tree: Tree::of(&snapshot)? }))
        })
    }
}
