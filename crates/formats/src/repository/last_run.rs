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
/// The folder that holds the copy of the newest edit's snapshot.
const EDITS_COPIES: &str = "contents/edit";

/// The newest snapshot of the main branch that a job has made.
#[derive(Default)]
pub(super) struct LastRun {
    pub run: Run,
    pub tree: Tree,
}

impl Repository<'_> {
    /// Keeps a `snapshot` of this `origin` where Icechunk's garbage collection does not look.
    pub(super) async fn keep_copy_of(self, snapshot: &Snapshot, origin: &Origin) -> Result<()> {
        let folder = if matches!(origin, Origin::Run(_)) { COPIES } else { EDITS_COPIES };
        let file = encode(FileTypeBin::Snapshot, snapshot.bytes());
        self.files.write(&record_key(folder, snapshot.id().0), file).await
    }

    /// Removes the copy of Gridshift's newest snapshot before a commit on `tip`, if that is an edit's.
    pub(super) async fn remove_copy_of_edit(self, tip: &Tip) -> Result<()> {
        let newest = tip.history.iter().find_map(|own| Some((Origin::of(&own.metadata)?, &own.id)));
        let Some((Origin::Edit, id)) = newest else { return Ok(()) };
        let key = record_key(EDITS_COPIES, id.0).into();
        self.files.remove(&format!("{BOOKKEEPING}/{EDITS_COPIES}"), vec![key]).await
    }

    /// What Gridshift has last committed to the main branch, whose `last` run is known, also if that has been
    /// amended or has expired. `None` if the branch `may_be_edited`, and nothing is left of such an edit. The
    /// `skipped` newest snapshots are left out.
    pub(super) async fn last_written(
        self,
        (tip, skipped): (&Tip, usize),
        last: &LastRun,
        may_be_edited: bool,
    ) -> Result<Option<Tree>> {
        let copies = self.files.keys_in(&format!("{BOOKKEEPING}/{COPIES}"), |_| true).await?;
        let (mut amended, mut has_passed_one) = (self.amendments(tip)?, false);
        for snapshot in &tip.history[skipped..] {
            if Origin::of(&snapshot.metadata).is_some() {
                let is_known = !(has_passed_one && may_be_edited);
                return Ok(if is_known { Some(self.tree(&snapshot.id).await?) } else { None });
            }
            let expired = snapshot.pruned_ancestor_tx_logs.iter().rev();
            for (at, id) in [&snapshot.id].into_iter().chain(expired).enumerate() {
                let gone = std::iter::successors(Some(id.clone()), |id| amended.remove(id));
                for id in gone.skip(usize::from(at == 0)).collect::<Vec<_>>() {
                    let [of_edit, of_run] = [EDITS_COPIES, COPIES].map(|own| record_key(own, id.0));
                    if copies.contains(&of_edit) {
                        return Ok(self.own_snapshot(of_edit).await?.map(|(_, tree)| tree));
                    }
                    if copies.contains(&of_run) {
                        return Ok(Some(last.tree.clone()).filter(|_| !may_be_edited));
                    }
                    // Gridshift 0.7.0 kept no copies.
                    if at == 0
                        && let Some((_, tree)) =
                            self.own_snapshot(format!("snapshots/{id}")).await?
                    {
                        return Ok(Some(tree));
                    }
                    has_passed_one = true;
                }
            }
        }
        Ok(Some(last.tree.clone()).filter(|_| !may_be_edited))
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
                // Gridshift 0.7.0 kept no copies.
                for key in [record_key(COPIES, replaced.0), format!("snapshots/{replaced}")] {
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
        let Some((Origin::Run(run), tree)) = self.own_snapshot(key).await? else { return Ok(None) };
        Ok(Some(LastRun { run, tree }))
    }

    /// The snapshot in the file `key`, if there is such a file and Gridshift has made it.
    async fn own_snapshot(self, key: String) -> Result<Option<(Origin, Tree)>> {
        let Some(file) = self.files.read(&key, self.max_file_bytes()).await? else {
            return Ok(None);
        };
        self.decode((&key, FileTypeBin::Snapshot), &file, |version, buffer| {
            let snapshot = deserialize_snapshot(version, buffer)?;
            let Some(origin) = Origin::of(&snapshot.metadata()?) else { return Ok(None) };
            Ok(Some((origin, Tree::of(&snapshot)?)))
        })
    }
}
