//! What keeps Gridshift from changing or deleting a repository: its owner's settings, and the work of others.

use std::collections::BTreeSet;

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

/// Whether the head says that `snapshot` holds the work of another program, or cannot rule that out.
fn may_hold_foreign_work(snapshot: &SnapshotInfo) -> bool {
    match Origin::of(&snapshot.metadata) {
        None => !snapshot.is_initial(),
        Some(Origin::Run(run)) => !run.kept.nodes.is_empty() || !run.kept.attributes.is_empty(),
        // Up to Icechunk 2.0.6, expiry left no trace of the snapshots that an edit was made from.
        Some(Origin::Edit) => {
            snapshot.pruned_ancestor_tx_logs.is_empty()
                && snapshot.parent_id.as_ref().is_none_or(icechunk_format::SnapshotId::is_initial)
        }
    }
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
        // A deletion that has begun may have left any file in the head's place.
        if !self.dest.holds_result().await? {
            return Ok(());
        }
        let Some((_, info)) = self.head().await? else { return Ok(()) };
        let all: Vec<_> = self.interpret(HEAD, || info.all_snapshots()?.collect())?;
        let obstacle = match self.protection(&info, [COMMIT, DELETE_NODES, UPDATE_CHUNKS].into())? {
            Some(protection) => Some(format!("it {protection}")),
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
        let committed = |id| format!("another program has committed the snapshot {id}");
        let mut suspects = snapshots.iter().filter(|snapshot| may_hold_foreign_work(snapshot));
        if let Some(theirs) = suspects.clone().find(|own| Origin::of(&own.metadata).is_none()) {
            return Ok(Some(committed(theirs.id.to_string())));
        }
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
