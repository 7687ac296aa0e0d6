//! Putting back a head of Icechunk's own package that a swap of Gridshift's has displaced in a folder
//! (journal 3901). The swap does that itself, unless it is killed, or a third writer comes between.

use std::collections::BTreeSet;

use chrono::Utc;
use gridshift_storage::{Claim, DisplacedHead, Result};
use icechunk_format::{
    IcechunkResult, REPO_INFO_FILE_PATH as HEAD, SnapshotId,
    format_constants::FileTypeBin,
    repo_info::{RepoInfo, UpdateType},
    serializers::deserialize_repo_info,
    snapshot::{Snapshot, SnapshotInfo},
};

use super::{
    Repository,
    commit::{LOGGED_OPERATIONS, MAX_ATTEMPTS, backup_name},
    file::{VERSION, encode, in_other_bytes},
    tip::Origin,
};

/// The operations that `head` logs and `other` does not, oldest first. Gridshift's commits are left out, since
/// their receipts bring them back.
fn foreign_operations(head: &RepoInfo, other: &RepoInfo) -> IcechunkResult<Vec<UpdateType>> {
    let times = other.latest_updates()?.map(|update| update.map(|(_, time, _)| time));
    let (shared, mut own) = (times.collect::<IcechunkResult<BTreeSet<_>>>()?, Vec::new());
    for update in head.latest_updates()? {
        let (operation, time, _) = update?;
        if shared.contains(&time) {
            break;
        }
        let is_gridshifts = matches!(&operation, UpdateType::NewCommitUpdate { new_snap_id, .. }
            if head.find_snapshot(new_snap_id).is_ok_and(|own| Origin::of(&own.metadata).is_some()));
        own.extend((!is_gridshifts).then_some(operation));
    }
    own.reverse();
    Ok(own)
}

/// A head that is being given the commits, tags and branches of a displaced one.
struct Merge<'a> {
    /// The head that stands.
    base: &'a RepoInfo,
    /// `None` until anything has been added.
    merged: Option<RepoInfo>,
    displaced: &'a RepoInfo,
    /// The name of the copy of `base`.
    backup: &'a str,
}

impl Merge<'_> {
    fn head(&self) -> &RepoInfo {
        self.merged.as_ref().unwrap_or(self.base)
    }

    fn replay(&mut self, operation: &UpdateType) -> IcechunkResult<()> {
        match operation {
            UpdateType::TagCreatedUpdate { name } => {
                let Ok(id) = self.displaced.resolve_tag(name) else { return Ok(()) };
                let standing = self.head().resolve_tag(name).ok();
                if standing.as_ref() == Some(&id) || self.head().tag_was_deleted(name)? {
                    return Ok(());
                }
                self.add_snapshots(&id)?;
                let name = if standing.is_some() { format!("lost-{name}") } else { name.clone() };
                let tagged =
                    self.head().add_tag(VERSION, &name, &id, self.backup, LOGGED_OPERATIONS);
                self.merged = tagged.ok().or(self.merged.take());
                Ok(())
            }
            UpdateType::BranchCreatedUpdate { name: branch }
            | UpdateType::NewCommitUpdate { branch, .. }
            | UpdateType::CommitAmendedUpdate { branch, .. } => self.add_branch(branch),
            _ => Ok(()),
        }
    }

    /// Moves the branch `name` forward to where the displaced head has it. If it has moved on, that place gets
    /// a branch of its own.
    fn add_branch(&mut self, name: &str) -> IcechunkResult<()> {
        let Ok(id) = self.displaced.resolve_branch(name) else { return Ok(()) };
        self.add_snapshots(&id)?;
        let (head, backup, lost) = (self.head(), self.backup, format!("lost-{id}"));
        let descends = |child: &SnapshotId, ancestor: &SnapshotId| -> IcechunkResult<bool> {
            let mut history = head.ancestry(child)?.take(head.all_snapshots()?.count());
            Ok(history.any(|own| own.is_ok_and(|own| own.id == *ancestor)))
        };
        self.merged = Some(match head.resolve_branch(name) {
            Err(_) => head.add_branch(VERSION, name, &id, backup, LOGGED_OPERATIONS)?,
            Ok(tip) if descends(&tip, &id)? || head.resolve_branch(&lost).is_ok() => return Ok(()),
            Ok(tip) if descends(&id, &tip)? => {
                head.update_branch(VERSION, name, &id, backup, LOGGED_OPERATIONS)?
            }
            Ok(_) => head.add_branch(VERSION, &lost, &id, backup, LOGGED_OPERATIONS)?,
        });
        Ok(())
    }

    /// Adds the snapshot `id`, and those of its ancestors that the head lacks.
    fn add_snapshots(&mut self, id: &SnapshotId) -> IcechunkResult<()> {
        let history = self.displaced.ancestry(id)?.take(self.displaced.all_snapshots()?.count());
        let is_lacking = |own: &SnapshotInfo| self.head().find_snapshot(&own.id).is_err();
        let lacking = history.take_while(|own| own.as_ref().map_or(true, is_lacking));
        for snapshot in lacking.collect::<IcechunkResult<Vec<_>>>()?.into_iter().rev() {
            let update = UpdateType::NewDetachedSnapshotUpdate { new_snap_id: snapshot.id.clone() };
            let parent_id = snapshot.parent_id.clone().or(Some(Snapshot::INITIAL_SNAPSHOT_ID));
            let (snapshot, logged) = (SnapshotInfo { parent_id, ..snapshot }, LOGGED_OPERATIONS);
            let head = self.head();
            self.merged = Some(head.add_snapshot(
                VERSION,
                snapshot,
                None,
                update,
                None,
                self.backup,
                logged,
            )?);
        }
        Ok(())
    }
}

impl Repository<'_> {
    /// Gives the head all commits and tags of the heads that are displaced.
    pub(super) async fn restore_displaced_heads(self, claim: Option<Claim>) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let all = self.files.take_displaced_heads(self.max_file_bytes()).await?;
            let Some(displaced) = all.first() else { return Ok(()) };
            if self.restore_head(displaced, &all, claim).await? {
                self.files.discard(displaced).await?;
            }
        }
        Err(self.refusal("keeps getting the commits of others"))
    }

    /// The keys of the displaced heads without which readers miss something.
    pub(super) async fn missed_heads(self) -> Result<Vec<String>> {
        let mut missed = Vec::new();
        for DisplacedHead { key, bytes } in
            self.files.displaced_heads(self.max_file_bytes()).await?
        {
            let Some((_, standing)) = self.head().await? else { break };
            let theirs =
                self.decode((&key, FileTypeBin::RepoInfo), &bytes, deserialize_repo_info)?;
            if !self.interpret(&key, || foreign_operations(&theirs, &standing))?.is_empty()
                || self.files.len(HEAD).await?.is_none()
            {
                missed.push(key);
            }
        }
        Ok(missed)
    }

    /// Tries once. True if the head lacks nothing of the `displaced` one, which is among `all`.
    async fn restore_head(
        self,
        displaced: &DisplacedHead,
        all: &[DisplacedHead],
        claim: Option<Claim>,
    ) -> Result<bool> {
        let deleted = || self.refusal("was deleted meanwhile");
        let (head, standing) = self.head().await?.ok_or_else(deleted)?;
        let (key, bytes) = (displaced.key.as_str(), &displaced.bytes);
        let theirs = self.decode((key, FileTypeBin::RepoInfo), bytes, deserialize_repo_info)?;
        let lacking = self.interpret(key, || foreign_operations(&theirs, &standing))?;
        if lacking.is_empty() {
            return Ok(true);
        }
        // A late writer may have created the repository anew while its head was aside.
        let since = self.interpret(HEAD, || foreign_operations(&standing, &theirs))?;
        if since.iter().all(|operation| *operation == UpdateType::RepoInitializedUpdate) {
            return self.files.swap_head((&head, in_other_bytes(bytes)), claim, all).await;
        }
        let backup = &backup_name(&SnapshotId::random(), Utc::now());
        let mut merge = Merge { base: &standing, merged: None, displaced: &theirs, backup };
        self.interpret(key, || lacking.iter().try_for_each(|operation| merge.replay(operation)))?;
        let Some(merged) = merge.merged else { return Ok(true) };
        self.files.write(&format!("overwritten/{backup}"), head.bytes.clone()).await?;
        let merged = encode(FileTypeBin::RepoInfo, merged.bytes());
        self.files.swap_head((&head, merged), claim, all).await
    }
}
