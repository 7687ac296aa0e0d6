//! Getting back a confirmed commit that Icechunk's own package has displaced in a folder (journal 2268).
//!
//! That package reads the head and later renames its own over it, with no condition, so nothing can stop it.
//! But each commit of Gridshift's leaves a *receipt*, which holds the id of its parent. A commit that has a
//! receipt, and that the head's log of operations does not know, was displaced. One that the owner has undone
//! or expired is in that log.

use std::collections::BTreeSet;

use bytes::Bytes;
use gridshift_storage::{BOOKKEEPING, Claim, Error, Result};
use icechunk_format::{
    REPO_INFO_FILE_PATH as HEAD, SnapshotId,
    format_constants::FileTypeBin,
    repo_info::{RepoInfo, UpdateType},
    serializers::{deserialize_repo_info, deserialize_snapshot},
    snapshot::{Snapshot, SnapshotInfo},
};

use super::{
    BRANCH, Repository,
    commit::{LOGGED_OPERATIONS, MAX_ATTEMPTS, backup_name},
    file::{VERSION, encode},
    record_key,
    tip::{Origin, Tip, Tree},
};

/// The folder of the bookkeeping that holds the receipts. An empty one no longer counts.
const RECEIPTS: &str = "published";

/// A confirmed commit that the head has lost.
pub(super) struct Displaced {
    pub id: SnapshotId,
    parent: SnapshotId,
}

impl Repository<'_> {
    /// Records that the commit `id` on `parent` is about to be confirmed.
    pub(super) async fn write_receipt(self, id: &SnapshotId, parent: &SnapshotId) -> Result<()> {
        if self.dest.location().as_path().is_none() {
            return Ok(());
        }
        self.files.write(&record_key(RECEIPTS, id.0), [id.0, parent.0].concat().into()).await
    }

    /// The confirmed commits that the head has lost.
    pub(super) async fn displaced(self) -> Result<Vec<Displaced>> {
        if self.dest.location().as_path().is_none() {
            return Ok(Vec::new());
        }
        // A receipt is written after its head, so it is read first.
        let mut unknown =
            self.files.keys_in(&format!("{BOOKKEEPING}/{RECEIPTS}"), |_| true).await?;
        let Some((_, mut info)) = self.head().await? else { return Ok(Vec::new()) };
        // The earlier heads of a damaged repository may form a cycle.
        let mut seen = BTreeSet::new();
        while let Some(earlier) = self.strike_logged(&info, &mut unknown)?
            && seen.insert(earlier.clone())
        {
            info = self.read((&earlier, FileTypeBin::RepoInfo), deserialize_repo_info).await?;
        }
        let mut displaced = Vec::new();
        for key in unknown {
            let receipt = self.files.read(&key, size_of::<[SnapshotId; 2]>() as u64).await?;
            if let &[id, parent] = receipt.unwrap_or_default().as_chunks().0 {
                displaced
                    .push(Displaced { id: SnapshotId::new(id), parent: SnapshotId::new(parent) });
            }
        }
        Ok(displaced)
    }

    /// Removes from `receipts` those of the commits that `info` logs. If any is left, returns the key of the
    /// earlier head in which the log goes on.
    fn strike_logged(
        self,
        info: &RepoInfo,
        receipts: &mut BTreeSet<String>,
    ) -> Result<Option<String>> {
        self.interpret(HEAD, || {
            for update in info.latest_updates()? {
                if let (
                    UpdateType::NewCommitUpdate { new_snap_id: id, .. }
                    | UpdateType::NewDetachedSnapshotUpdate { new_snap_id: id },
                    ..,
                ) = update?
                {
                    receipts.remove(&record_key(RECEIPTS, id.0));
                }
            }
            for snapshot in info.all_snapshots()? {
                let SnapshotInfo { id, pruned_ancestor_tx_logs: expired, .. } = snapshot?;
                for id in expired.into_iter().chain([id]) {
                    receipts.remove(&record_key(RECEIPTS, id.0));
                }
            }
            let earlier = info.repo_before_updates()?.filter(|_| !receipts.is_empty());
            Ok(earlier.map(|name| format!("overwritten/{name}")))
        })
    }

    /// Puts the displaced commits back on the main branch. Fails, once, for an edit that cannot go there.
    pub(super) async fn restore_displaced(self, claim: Option<Claim>) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            Box::pin(self.restore_displaced_heads(claim)).await?;
            let all = self.displaced().await?;
            let oldest = all.iter().find(|own| all.iter().all(|other| other.id != own.parent));
            let Some(oldest) = oldest else { return Ok(()) };
            let Some(tip) = self.tip().await? else { return Ok(()) };
            self.check_is_writable(&tip)?;
            if tip.info.find_snapshot(&oldest.id).is_err() {
                self.restore(oldest, &tip, claim).await?;
            }
        }
        Err(self.refusal("keeps getting the commits of others"))
    }

    /// Tries once to put the `displaced` commit on `tip`, or else on a branch of its own.
    async fn restore(self, displaced: &Displaced, tip: &Tip, claim: Option<Claim>) -> Result<()> {
        let (Displaced { id, parent }, receipt) = (displaced, record_key(RECEIPTS, displaced.id.0));
        let lost = |fate: &str| {
            self.refusal(format!(
                "has lost the confirmed snapshot {id}, because another program changed it at the same \
                 time. That snapshot {fate}\n  Repeat the write that made it, and then this one."
            ))
        };
        self.restore_from_spare_links(id).await?;
        let Some(snapshot) = self.whole_snapshot(id).await? else {
            self.files.write(&receipt, Bytes::new()).await?;
            return Err(lost("has been collected as garbage"));
        };
        let fits = parent == tip.id();
        if !fits && matches!(Origin::of(&snapshot), Some(Origin::Run(_))) {
            // The job's own records show that it has not committed, and its command commits it again.
            return self.files.write(&receipt, Bytes::new()).await;
        }
        let (time, new_snap_id, branch) = (self.time_after(tip)?, id.clone(), format!("lost-{id}"));
        let backup = &backup_name(id, time);
        let info = self.interpret(HEAD, || {
            let listed = tip.info.find_snapshot(parent).map(|parent| parent.id);
            let parent_id = Some(listed.unwrap_or(Snapshot::INITIAL_SNAPSHOT_ID));
            let (snapshot, main) = (SnapshotInfo { parent_id, ..snapshot }, fits.then_some(BRANCH));
            let update = match main {
                Some(main) => UpdateType::NewCommitUpdate { branch: main.into(), new_snap_id },
                None => UpdateType::NewDetachedSnapshotUpdate { new_snap_id },
            };
            let (old, logged) = (&tip.info, LOGGED_OPERATIONS);
            let info =
                old.add_snapshot(VERSION, snapshot, main, update, Some(time), backup, logged)?;
            if fits { Ok(info) } else { info.add_branch(VERSION, &branch, id, backup, logged) }
        })?;
        self.files.write(&format!("overwritten/{backup}"), tip.head.bytes.clone()).await?;
        let head = encode(FileTypeBin::RepoInfo, info.bytes());
        if self.files.swap_head((&tip.head, head), claim, &[], futures::future::ok(true)).await?
            && !fits
        {
            return Err(lost(&format!("is now on the branch {branch}")));
        }
        Ok(())
    }

    /// The snapshot `id`, if it and all its files are there.
    pub(super) async fn whole_snapshot(self, id: &SnapshotId) -> Result<Option<SnapshotInfo>> {
        let parse = |version, buffer| {
            let snapshot = deserialize_snapshot(version, buffer)?;
            Ok((SnapshotInfo::from_snapshot_file(&snapshot)?, Tree::of(&snapshot)?))
        };
        match self.read((&format!("snapshots/{id}"), FileTypeBin::Snapshot), parse).await {
            Ok((info, tree)) => {
                Ok(self.verify_tree(&tree, false).await?.1.is_empty().then_some(info))
            }
            Err(Error::DamagedResult { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
