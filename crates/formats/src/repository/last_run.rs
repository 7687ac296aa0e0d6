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
    REPO_INFO_FILE_PATH as HEAD, SnapshotId,
    format_constants::FileTypeBin,
    repo_info::UpdateType,
    serializers::deserialize_snapshot,
    snapshot::{Snapshot, SnapshotInfo},
};

use super::{
    RECORDS, Repository,
    file::encode,
    record_key,
    tip::{Origin, Run, Tip, Tree},
};

/// The folder that holds the copy of the newest edit's snapshot.
const EDITS_COPIES: &str = "contents/edit";

/// The keys that the copy of the snapshot `id` has if a run has made it, and if an edit has.
pub(super) fn copy_keys(id: &SnapshotId) -> [String; 2] {
    [RECORDS, EDITS_COPIES].map(|folder| record_key(folder, id.0))
}

/// The newest snapshot of the main branch that a job has made.
#[derive(Default)]
pub(super) struct LastRun {
    pub run: Run,
    pub tree: Tree,
}

impl Repository<'_> {
    /// Keeps a `snapshot` of this `origin` where Icechunk's garbage collection does not look.
    pub(super) async fn keep_copy_of(self, snapshot: &Snapshot, origin: &Origin) -> Result<()> {
        let folder = if matches!(origin, Origin::Run(_)) { RECORDS } else { EDITS_COPIES };
        let file = encode(FileTypeBin::Snapshot, snapshot.bytes());
        self.files.write(&record_key(folder, snapshot.id().0), file).await
    }

    /// Removes the copy of Gridshift's newest snapshot before a commit on `tip`, if that is an edit's.
    pub(super) async fn remove_copy_of_edit(self, tip: &Tip) -> Result<()> {
        let newest = tip.history.iter().find_map(|own| Some((Origin::of(own)?, &own.id)));
        let Some((Origin::Edit, id)) = newest else { return Ok(()) };
        let key = record_key(EDITS_COPIES, id.0).into();
        self.files.remove(&format!("{BOOKKEEPING}/{EDITS_COPIES}"), vec![key]).await
    }

    /// Every snapshot that the main branch was made from, newest first, also those that were amended or expired.
    pub(super) fn lineage(self, tip: &Tip) -> Result<Vec<SnapshotId>> {
        let (mut amended, mut lineage) = (self.amendments(tip)?, Vec::new());
        for snapshot in &tip.history {
            for id in
                [&snapshot.id].into_iter().chain(snapshot.pruned_ancestor_tx_logs.iter().rev())
            {
                lineage.extend(std::iter::successors(Some(id.clone()), |id| amended.remove(id)));
            }
        }
        lineage.retain(|id| !id.is_initial());
        Ok(lineage)
    }

    /// `None` if no job has committed to the main branch, or nothing is left of its snapshot.
    pub(super) async fn last_run(self, tip: &Tip) -> Result<Option<LastRun>> {
        let mut amended = self.amendments(tip)?;
        for snapshot in &tip.history {
            if let Some(Origin::Run(run)) = Origin::of(snapshot) {
                let id = &snapshot.id;
                let tree = if id == tip.id() { tip.tree.clone() } else { self.tree(id).await? };
                return Ok(Some(LastRun { run, tree }));
            }
            let mut id = snapshot.id.clone();
            while let Some(replaced) = amended.remove(&id) {
                // Gridshift 0.7.0 kept no copies.
                for key in [record_key(RECORDS, replaced.0), format!("snapshots/{replaced}")] {
                    if let Some(run) = self.run_in(key).await? {
                        return Ok(Some(run));
                    }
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
        let copies: Vec<_> = expired.iter().map(|id| record_key(RECORDS, id.0)).collect();
        if copies.is_empty() {
            return Ok(copies);
        }
        let wanted: BTreeSet<_> = copies.iter().map(String::as_str).collect();
        let folder = format!("{BOOKKEEPING}/{RECORDS}");
        let present = self.files.keys_in(&folder, |key| wanted.contains(key)).await?;
        Ok(match copies.iter().find(|key| present.contains(*key)) {
            Some(newest) => vec![newest.clone()],
            // Gridshift 0.7.0 kept no copies.
            None => expired.iter().map(|id| format!("snapshots/{id}")).collect(),
        })
    }

    /// The run whose snapshot is in the file `key`, if there is such a file and a job has made it.
    async fn run_in(self, key: String) -> Result<Option<LastRun>> {
        let Some((Some(Origin::Run(run)), tree)) = self.snapshot_in(key).await? else {
            return Ok(None);
        };
        Ok(Some(LastRun { run, tree }))
    }

    /// The snapshot in the file `key`, if there is such a file.
    pub(super) async fn snapshot_in(self, key: String) -> Result<Option<(Option<Origin>, Tree)>> {
        let Some(file) = self.files.read(&key, self.max_file_bytes()).await? else {
            return Ok(None);
        };
        self.decode((&key, FileTypeBin::Snapshot), &file, |version, buffer| {
            let snapshot = deserialize_snapshot(version, buffer)?;
            Ok(Some((
                Origin::of(&SnapshotInfo::from_snapshot_file(&snapshot)?),
                Tree::of(&snapshot)?,
            )))
        })
    }
}
