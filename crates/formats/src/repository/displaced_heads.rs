//! Putting back a head of Icechunk's own package that a swap of Gridshift's has displaced in a folder
//! (journal 3901). The swap does that itself, unless it is killed, or a third writer comes between.

use std::{collections::BTreeSet, mem::discriminant};

use chrono::Utc;
use futures::{TryFutureExt, future::ok};
use gridshift_storage::{Claim, DisplacedHead, Result};
use icechunk_format::{
    IcechunkResult, REPO_INFO_FILE_PATH as HEAD, SnapshotId,
    format_constants::FileTypeBin,
    repo_info::{RepoInfo, UpdateType},
    serializers::deserialize_repo_info,
    snapshot::{Snapshot, SnapshotInfo},
};
use serde_json::Value;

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
            if head.find_snapshot(new_snap_id).is_ok_and(|own| Origin::of(&own).is_some()));
        own.extend((!is_gridshifts).then_some(operation));
    }
    own.reverse();
    Ok(own)
}

/// Whether, in `head`, the snapshot `child` is `ancestor` or was built on it.
fn descends(head: &RepoInfo, child: &SnapshotId, ancestor: &SnapshotId) -> IcechunkResult<bool> {
    let mut history = head.ancestry(child)?.take(head.all_snapshots()?.count());
    Ok(history.any(|own| own.is_ok_and(|own| own.id == *ancestor)))
}

/// A head that is being given the commits, tags, branches and settings of a displaced one.
struct Merge<'a> {
    /// The head that stands.
    base: &'a RepoInfo,
    /// `None` until anything has been added.
    merged: Option<RepoInfo>,
    displaced: &'a RepoInfo,
    /// The name of the copy of `base`.
    backup: &'a str,
    /// The other programs' operations on `base` since the displacement.
    later: &'a [UpdateType],
    /// The snapshots of `displaced` of which a garbage collection has removed a file.
    collected: BTreeSet<SnapshotId>,
    /// One of those that a tag or a branch names.
    lost: Option<SnapshotId>,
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
                if standing.as_ref() == Some(&id)
                    || self.head().tag_was_deleted(name)?
                    || !self.add_snapshots(&id)?
                {
                    return Ok(());
                }
                let name = if standing.is_some() { format!("lost-{name}") } else { name.clone() };
                let tagged =
                    self.head().add_tag(VERSION, &name, &id, self.backup, LOGGED_OPERATIONS);
                self.merged = tagged.ok().or(self.merged.take());
                Ok(())
            }
            UpdateType::BranchCreatedUpdate { name: branch }
            | UpdateType::NewCommitUpdate { branch, .. }
            | UpdateType::CommitAmendedUpdate { branch, .. } => self.add_branch(branch, None),
            UpdateType::BranchResetUpdate { name, previous_snap_id } => {
                self.add_branch(name, Some(previous_snap_id))
            }
            _ => {
                self.merged = self.with_change(operation)?.or(self.merged.take());
                Ok(())
            }
        }
    }

    /// The head after a deletion or a setting. `None` if a later writer has changed the same thing.
    fn with_change(&self, operation: &UpdateType) -> IcechunkResult<Option<RepoInfo>> {
        let (head, backup, logged) = (self.head(), self.backup, LOGGED_OPERATIONS);
        let is_overruled = self.later.iter().any(|later| match (later, operation) {
            (
                UpdateType::FeatureFlagChanged { id, .. },
                UpdateType::FeatureFlagChanged { id: own, .. },
            ) => id == own,
            _ => discriminant(later) == discriminant(operation),
        });
        Ok(Some(match operation {
            UpdateType::TagDeletedUpdate { name, previous_snap_id: id }
                if head.resolve_tag(name).is_ok_and(|own| own == *id) =>
            {
                head.delete_tag(VERSION, name, backup, logged)?
            }
            UpdateType::BranchDeletedUpdate { name, previous_snap_id: id }
                if self.is_unmoved(name, id) =>
            {
                head.delete_branch(VERSION, name, backup, logged)?
            }
            _ if is_overruled => return Ok(None),
            UpdateType::RepoStatusChangedUpdate { status } => {
                head.set_status(VERSION, status, Some((backup, logged)))?
            }
            UpdateType::FeatureFlagChanged { id, new_value } => {
                head.update_feature_flag(VERSION, *id, *new_value, backup, logged)?
            }
            UpdateType::MetadataChangedUpdate => {
                head.set_metadata(VERSION, &self.displaced.metadata()?, backup, logged)?
            }
            UpdateType::ConfigChangedUpdate => {
                let Some(config) = self.displaced.config::<Value>()? else { return Ok(None) };
                head.set_config(VERSION, &config, backup, logged)?
            }
            _ => return Ok(None),
        }))
    }

    /// Whether the branch `name` has no commit beyond the displaced head's snapshot `id`.
    fn is_unmoved(&self, name: &str, id: &SnapshotId) -> bool {
        let tip = self.head().resolve_branch(name);
        tip.is_ok_and(|tip| descends(self.displaced, id, &tip).unwrap_or(false))
    }

    /// Moves the branch `name` to where the displaced head has it: forward, or anywhere if it was `reset_from`
    /// where it stands. If it has moved on, that place gets a branch of its own.
    fn add_branch(&mut self, name: &str, reset_from: Option<&SnapshotId>) -> IcechunkResult<()> {
        let Ok(id) = self.displaced.resolve_branch(name) else { return Ok(()) };
        if !self.add_snapshots(&id)? {
            return Ok(());
        }
        let (head, backup, lost) = (self.head(), self.backup, format!("lost-{id}"));
        let may_be_reset = reset_from.is_some_and(|from| self.is_unmoved(name, from));
        self.merged = Some(match head.resolve_branch(name) {
            Err(_) => head.add_branch(VERSION, name, &id, backup, LOGGED_OPERATIONS)?,
            Ok(tip) if tip == id || head.resolve_branch(&lost).is_ok() => return Ok(()),
            Ok(tip) if may_be_reset || descends(head, &id, &tip)? => {
                head.update_branch(VERSION, name, &id, backup, LOGGED_OPERATIONS)?
            }
            Ok(tip) if reset_from.is_none() && descends(head, &tip, &id)? => return Ok(()),
            Ok(_) => head.add_branch(VERSION, &lost, &id, backup, LOGGED_OPERATIONS)?,
        });
        Ok(())
    }

    /// Adds the snapshot `id`, and those of its ancestors that the head lacks. False if it has been collected.
    fn add_snapshots(&mut self, id: &SnapshotId) -> IcechunkResult<bool> {
        if self.collected.contains(id) {
            self.lost = Some(id.clone());
            return Ok(false);
        }
        let history = self.displaced.ancestry(id)?.take(self.displaced.all_snapshots()?.count());
        let is_lacking = |own: &SnapshotInfo| self.head().find_snapshot(&own.id).is_err();
        let lacking = history.take_while(|own| own.as_ref().map_or(true, is_lacking));
        let mut lacking = lacking.collect::<IcechunkResult<Vec<_>>>()?;
        let mut parent = lacking.last().and_then(|oldest| oldest.parent_id.clone());
        lacking.retain(|own| !self.collected.contains(&own.id));
        for snapshot in lacking.into_iter().rev() {
            let update = UpdateType::NewDetachedSnapshotUpdate { new_snap_id: snapshot.id.clone() };
            let parent_id =
                parent.replace(snapshot.id.clone()).or(Some(Snapshot::INITIAL_SNAPSHOT_ID));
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
        Ok(true)
    }
}

/// The outcome of one try to put a displaced head back.
enum Restored {
    /// The head lacks nothing of it, but for a snapshot that a garbage collection has `lost`.
    Done { lost: Option<SnapshotId> },
    /// The head has changed meanwhile.
    NotYet,
}

impl Repository<'_> {
    /// Gives the head what it lacks of the heads that are displaced. Fails, once, for a commit that is gone.
    pub(super) async fn restore_displaced_heads(self, claim: Option<Claim>) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let all = self.files.take_displaced_heads(self.max_file_bytes()).await?;
            let Some(displaced) = all.first() else { return Ok(()) };
            let Restored::Done { lost } = self.restore_head(displaced, &all, claim).await? else {
                continue;
            };
            self.files.discard(displaced).await?;
            if let Some(id) = lost {
                return Err(self.refusal(format!(
                    "has lost another program's snapshot {id}. Gridshift was interrupted while it \
                     committed, and a garbage collection has run since\n  Repeat that program's \
                     write, and then this one."
                )));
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

    /// Tries once to put back the `displaced` head, which is among `all`.
    async fn restore_head(
        self,
        displaced: &DisplacedHead,
        all: &[DisplacedHead],
        claim: Option<Claim>,
    ) -> Result<Restored> {
        let deleted = || self.refusal("was deleted meanwhile");
        let (head, standing) = self.head().await?.ok_or_else(deleted)?;
        let (key, bytes) = (displaced.key.as_str(), &displaced.bytes);
        let theirs = self.decode((key, FileTypeBin::RepoInfo), bytes, deserialize_repo_info)?;
        let lacking = self.interpret(key, || foreign_operations(&theirs, &standing))?;
        if lacking.is_empty() {
            return Ok(Restored::Done { lost: None });
        }
        let swap = |new, lost| {
            let outcome =
                |is_done| if is_done { Restored::Done { lost } } else { Restored::NotYet };
            self.files.swap_head((&head, new), claim, all, ok(true)).map_ok(outcome)
        };
        // A late writer may have created the repository anew while its head was aside.
        let since = self.interpret(HEAD, || foreign_operations(&standing, &theirs))?;
        if since.iter().all(|operation| *operation == UpdateType::RepoInitializedUpdate) {
            return swap(in_other_bytes(bytes), None).await;
        }
        let backup = &backup_name(&SnapshotId::random(), Utc::now());
        let mut collected = BTreeSet::new();
        for own in
            self.interpret(key, || theirs.all_snapshots()?.collect::<IcechunkResult<Vec<_>>>())?
        {
            if standing.find_snapshot(&own.id).is_err()
                && self.whole_snapshot(&own.id).await?.is_none()
            {
                collected.insert(own.id);
            }
        }
        let (base, displaced, later) = (&standing, &theirs, &since);
        let mut merge =
            Merge { base, merged: None, displaced, backup, later, collected, lost: None };
        self.interpret(key, || lacking.iter().try_for_each(|operation| merge.replay(operation)))?;
        let Some(merged) = merge.merged else { return Ok(Restored::Done { lost: merge.lost }) };
        self.files.write(&format!("overwritten/{backup}"), head.bytes.clone()).await?;
        swap(encode(FileTypeBin::RepoInfo, merged.bytes()), merge.lost).await
    }
}
