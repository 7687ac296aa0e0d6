//! What keeps Gridshift from changing or deleting a repository: its owner's settings, and the work of others.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_storage::Result;
use icechunk_format::{
    NodeType, REPO_INFO_FILE_PATH as HEAD,
    repo_info::{RepoAvailability, RepoInfo},
    snapshot::SnapshotInfo,
};

use super::{
    Repository,
    node::{Nodes, manifests_of},
    tip::{Origin, Tip},
};

/// The number and the name of one of Icechunk's [feature flags](https://icechunk.io/en/stable/spec/). All
/// are on unless the owner turns them off.
type Flag = (u16, &'static str);

const COMMIT: Flag = (1, "commit");
const CREATE_NODES: Flag = (7, "create_new_nodes");
const DELETE_NODES: Flag = (8, "delete_nodes");
const UPDATE_CHUNKS: Flag = (9, "update_chunks");
const UPDATE_ARRAYS: Flag = (10, "update_array_metadata");
const UPDATE_GROUPS: Flag = (11, "update_group_metadata");

/// The flags that Icechunk's own package needs for a commit that turns the `old` nodes into the `new`.
fn flags_for(old: &Nodes, new: &Nodes) -> BTreeSet<Flag> {
    let mut flags = BTreeSet::from([COMMIT]);
    let manifests = |node| manifests_of(node).iter().map(|own| &own.object_id).collect();
    for (path, node) in new {
        let before = old.get(path).filter(|before| before.id == node.id);
        flags.extend(match before {
            None => Some(CREATE_NODES),
            Some(before) if before.user_data == node.user_data => None,
            Some(_) if node.node_type() == NodeType::Group => Some(UPDATE_GROUPS),
            Some(_) => Some(UPDATE_ARRAYS),
        });
        let earlier: BTreeSet<_> = before.map(manifests).unwrap_or_default();
        flags.extend((earlier != manifests(node)).then_some(UPDATE_CHUNKS));
    }
    if old.iter().any(|(path, node)| new.get(path).is_none_or(|now| now.id != node.id)) {
        flags.insert(DELETE_NODES);
    }
    flags
}

/// Whether the head says that `snapshot` holds the work of another program, or cannot rule that out. Its
/// `parent` is judged by itself.
fn may_hold_foreign_work(snapshot: &SnapshotInfo, parent: Option<&SnapshotInfo>) -> bool {
    match Origin::of(snapshot) {
        None => !snapshot.is_initial(),
        Some(Origin::Run(run)) if run.kept.nodes.is_empty() && run.kept.attributes.is_empty() => {
            false
        }
        // What an update has kept may be an edit's (journal 3452).
        Some(Origin::Run(run)) => match parent.and_then(Origin::of) {
            Some(Origin::Edit) => false,
            Some(Origin::Run(before)) => {
                let has_new_attributes = run.kept.attributes.iter().any(|(node, keys)| {
                    before.kept.attributes.get(node).is_none_or(|earlier| !keys.is_subset(earlier))
                });
                has_new_attributes || !run.kept.nodes.is_subset(&before.kept.nodes)
            }
            None => true,
        },
        // Up to Icechunk 2.0.6, expiry left no trace of the snapshots that an edit was made from.
        Some(Origin::Edit) => {
            snapshot.pruned_ancestor_tx_logs.is_empty()
                && snapshot.parent_id.as_ref().is_none_or(icechunk_format::SnapshotId::is_initial)
        }
    }
}

fn committed(id: impl std::fmt::Display) -> String {
    format!("another program has committed the snapshot {id}")
}

/// Names one of `snapshots` that another program has made.
fn committed_by_others(snapshots: &[SnapshotInfo]) -> Option<String> {
    let theirs = snapshots.iter().find(|own| !own.is_initial() && Origin::of(own).is_none());
    theirs.map(|snapshot| committed(&snapshot.id))
}

impl Repository<'_> {
    /// Refuses a repository whose owner allows no commit.
    pub(super) fn check_is_writable(self, tip: &Tip) -> Result<()> {
        self.check_allows(tip, &tip.tree.nodes)
    }

    /// Refuses a commit of these `nodes` on `tip` if the repository's owner does not allow such a change.
    pub(super) fn check_allows(self, tip: &Tip, nodes: &Nodes) -> Result<()> {
        let protection = self.protection(&tip.info, flags_for(&tip.tree.nodes, nodes))?;
        protection.map_or(Ok(()), |protection| Err(self.refusal(protection)))
    }

    /// What the owner has done to forbid a change that needs these `flags`, if anything.
    fn protection(self, info: &RepoInfo, flags: BTreeSet<Flag>) -> Result<Option<String>> {
        self.interpret(HEAD, || {
            if info.status()?.availability != RepoAvailability::Online {
                return Ok(Some("has been made read-only".into()));
            }
            for (number, name) in flags {
                if info.feature_flag_enabled(number)? == Some(false) {
                    return Ok(Some(format!("has Icechunk's feature flag `{name}` turned off")));
                }
            }
            Ok(None)
        })
    }

    /// Refuses to delete a repository that is protected, or to which another program has committed, on any
    /// branch.
    pub async fn check_may_be_deleted(self) -> Result<()> {
        let has_begun = !self.dest.holds_result().await?;
        if has_begun && !self.dest.is_claimed().await? {
            return Ok(());
        }
        let info = match self.head().await {
            Ok(Some((_, info))) => info,
            // A deletion that has begun may have left any file in the head's place.
            Err(error) if !has_begun || error.is_transient() => return Err(error),
            _ => return Ok(()),
        };
        let all: Vec<_> = self.interpret(HEAD, || info.all_snapshots()?.collect())?;
        let obstacle = match self.protection(&info, [COMMIT, DELETE_NODES, UPDATE_CHUNKS].into())? {
            Some(protection) => Some(format!("it {protection}")),
            // The records of expired snapshots may be gone, but others can commit until the head is.
            None if has_begun => committed_by_others(&all),
            None => self.foreign_work(&all).await?,
        };
        obstacle.map_or(Ok(()), |obstacle| {
            Err(self.refusal(format!(
                "is not deleted: {obstacle}\n  `gridshift delete --force` deletes all of it."
            )))
        })
    }

    /// Says where another program's work is among `snapshots` or their expired ancestors, if there is any.
    pub(super) async fn foreign_work(self, snapshots: &[SnapshotInfo]) -> Result<Option<String>> {
        if let Some(theirs) = committed_by_others(snapshots) {
            return Ok(Some(theirs));
        }
        let by_id: BTreeMap<_, _> = snapshots.iter().map(|own| (&own.id, own)).collect();
        let mut suspects = snapshots.iter().filter(|snapshot| {
            let parent = snapshot.parent_id.as_ref().and_then(|id| by_id.get(id));
            may_hold_foreign_work(snapshot, parent.copied())
        });
        if let Some(SnapshotInfo { id, .. }) = suspects.next() {
            return Ok(Some(format!("the snapshot {id} may hold the work of another program")));
        }
        let expired = snapshots.iter().flat_map(|own| &own.pruned_ancestor_tx_logs);
        let mut expired: BTreeSet<_> = expired.map(ToString::to_string).collect();
        if !expired.is_empty() {
            // Only Gridshift names its copy of the earlier head after the snapshot that it commits.
            let id_in = |key: &str| key.rsplit('.').next().unwrap_or_default().to_owned();
            let is_wanted = |key: &str| expired.contains(&id_in(key));
            for backup in self.files.keys_in("overwritten", is_wanted).await? {
                expired.remove(&id_in(&backup));
            }
        }
        Ok(expired.pop_first().map(committed))
    }
}
