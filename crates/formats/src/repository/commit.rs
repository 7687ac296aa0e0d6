//! Adding a snapshot to the main branch, with optimistic concurrency.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::empty,
    time::{Duration, SystemTime},
};

use chrono::{DateTime, TimeDelta, Utc};
use futures::{FutureExt, try_join};
use gridshift_storage::{Claim, Result};
use icechunk_format::{
    NodeType, REPO_INFO_FILE_PATH as HEAD, SnapshotId,
    format_constants::FileTypeBin,
    repo_info::{RepoInfo, UpdateType},
    serializers::deserialize_snapshot,
    snapshot::{NodeSnapshot, Snapshot, SnapshotInfo},
    transaction_log::TransactionLog,
};

use super::{
    BRANCH, Repository,
    audit::{Audit, audit_key},
    file::{VERSION, encode},
    node::{Nodes, manifests_of},
    references::indices_in,
    tip::{ManifestFiles, Origin, Tip, Tree},
};

/// How often a commit is tried, if others keep committing first.
pub(super) const MAX_ATTEMPTS: usize = 64;
/// How long Icechunk's own package is given in a folder, from writing a snapshot to replacing the head. That
/// takes it a few milliseconds.
const OTHER_COMMIT_TIME: Duration = Duration::from_secs(2);
/// The same for a commit that has been paused, which may still replace the head at any instant.
const PAUSED_COMMIT_TIME: Duration = Duration::from_hours(1);
/// How many entries of its log of operations the head holds. This is Icechunk's default.
pub(super) const LOGGED_OPERATIONS: u16 = 1000;
/// A copy of an old head is named by the milliseconds until the year 3000, so the newest sorts first.
const YEAR_3000_MS: i64 = 32_503_680_000_000;
/// The most chunks that a transaction log lists. It marks their arrays as changed in any case, which
/// is enough for Icechunk to find every conflict.
const MAX_LOGGED_CHUNKS: usize = 100_000;

/// The name of the copy of the head that the commit `id` replaces at this `time`.
pub(super) fn backup_name(id: &SnapshotId, time: DateTime<Utc>) -> String {
    format!("{HEAD}.{}.{id}", YEAR_3000_MS - time.timestamp_millis())
}

impl Repository<'_> {
    /// The tip, of a repository that is created if there is none.
    pub(super) async fn tip_to_commit_on(self, claim: Option<Claim>) -> Result<Tip> {
        self.restore_displaced(claim).boxed().await?;
        if let Some(tip) = self.tip().await? {
            return Ok(tip);
        }
        self.files.check_is_latest(claim).await?;
        let first = self.interpret(HEAD, || Snapshot::initial(VERSION))?;
        self.write_snapshot(&first, &Tree::default(), &Nodes::new()).await?;
        let first = self.interpret(HEAD, || SnapshotInfo::from_snapshot_file(&first))?;
        let info = RepoInfo::initial(VERSION, first, LOGGED_OPERATIONS, None::<&()>, None);
        self.files.create_head(&encode(FileTypeBin::RepoInfo, info.bytes()), claim).await?;
        self.tip().await?.ok_or_else(|| self.refusal("was deleted meanwhile"))
    }

    /// Commits `tree` as the child of `tip`, with an edit's `audit` of it. `None` if the head has changed since
    /// `tip` was read.
    pub(super) async fn commit_on(
        self,
        tip: &Tip,
        tree: &Tree,
        (origin, message, audit): (&Origin, &str, Option<&Audit>),
        claim: Option<Claim>,
    ) -> Result<Option<SnapshotId>> {
        self.check_allows(tip, &tree.nodes)?;
        let (id, time) = (SnapshotId::random(), self.time_after(tip)?);
        let backup = backup_name(&id, time);
        let named = tree.nodes.values().flat_map(manifests_of).map(|manifest| {
            let id = &manifest.object_id;
            Some((id.clone(), tree.manifests.get(id).or(tip.tree.manifests.get(id))?.clone()))
        });
        let unlisted = || self.damaged(&format!("snapshots/{}", tip.id()), "it lacks a manifest");
        let files = named.collect::<Option<ManifestFiles>>().ok_or_else(unlisted)?;
        let (snapshot, info) = self.interpret(HEAD, || {
            let snapshot = Snapshot::from_iter(
                Some(id.clone()),
                None,
                VERSION,
                message,
                Some(origin.metadata(&id)),
                files.into_values().collect(),
                Some(time),
                tree.nodes.values().cloned().map(Ok),
            )?;
            let parent_id = Some(tip.id().clone());
            let info = tip.info.add_snapshot(
                VERSION,
                SnapshotInfo { parent_id, ..SnapshotInfo::from_snapshot_file(&snapshot)? },
                Some(BRANCH),
                UpdateType::NewCommitUpdate { branch: BRANCH.into(), new_snap_id: id.clone() },
                Some(time),
                &backup,
                LOGGED_OPERATIONS,
            )?;
            Ok((snapshot, info))
        })?;
        let backup = format!("overwritten/{backup}");
        let record_audit = async {
            let Some(audit) = audit else { return Ok(()) };
            self.files.write(&audit_key(&id), audit.encode()).await
        };
        try_join!(
            record_audit,
            self.keep_copy_of(&snapshot, origin),
            self.write_snapshot(&snapshot, &tip.tree, &tree.nodes),
            self.files.write(&backup, tip.head.bytes.clone()),
        )?;
        let head = encode(FileTypeBin::RepoInfo, info.bytes());
        let is_contested = self.is_other_program_committing(tip, &id, PAUSED_COMMIT_TIME).boxed();
        let is_swapped = self.files.swap_head((&tip.head, head), claim, &[], is_contested).await?;
        if !is_swapped {
            self.restore_displaced_heads(claim).boxed().await?;
        }
        if Box::pin(self.is_other_program_committing(tip, &id, OTHER_COMMIT_TIME)).await? {
            tokio::time::sleep(OTHER_COMMIT_TIME).await;
        } else if is_swapped && self.dest.location().as_path().is_none() {
            return Ok(Some(id));
        }
        // On a file system two writers can stop each other, so each waits for a random time.
        if !is_swapped && self.dest.location().as_path().is_some() {
            tokio::time::sleep(Duration::from_millis(id.0[0].into())).await;
        }
        // The swap may have succeeded, and its answer been lost. In a folder, another program may have undone it.
        let history = self.tip().await?.map(|tip| tip.history).unwrap_or_default();
        if history.iter().all(|snapshot| snapshot.id != id) {
            return Ok(None);
        }
        try_join!(self.files.sync_head(), self.write_receipt(&id, tip.id()))?;
        // Links that stay cost only space, and the next commit tries again.
        Box::pin(self.remove_old_spare_links()).await.ok();
        Ok(Some(id))
    }

    /// Whether another program has written a snapshot into this folder `within` this time before `ours`, or since,
    /// that the head does not list.
    /// Icechunk's own package does so before it reads the head, which it then replaces without a condition
    /// (journal 1742).
    async fn is_other_program_committing(
        self,
        tip: &Tip,
        ours: &SnapshotId,
        within: Duration,
    ) -> Result<bool> {
        let mut recent = self.files.snapshots_since(ours.to_string(), within).await?;
        if !recent.is_empty() {
            let all: Vec<_> = self.interpret(HEAD, || tip.info.all_snapshots()?.collect())?;
            let listed: BTreeSet<_> = all.iter().map(|snapshot| snapshot.id.to_string()).collect();
            recent.retain(|name| !listed.contains(name));
        }
        let is_gridshifts = |version, buffer| {
            let snapshot = deserialize_snapshot(version, buffer)?;
            Ok(Origin::of(&SnapshotInfo::from_snapshot_file(&snapshot)?).is_some())
        };
        for name in recent {
            let key = format!("snapshots/{name}");
            if !self.read((&key, FileTypeBin::Snapshot), is_gridshifts).await.unwrap_or(false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The time of a commit on `tip`. Icechunk needs it to be the latest, whatever this clock says.
    pub(super) fn time_after(self, tip: &Tip) -> Result<DateTime<Utc>> {
        self.interpret(HEAD, || {
            let logged = tip.info.latest_updates()?.next().transpose()?.map(|(_, time, _)| time);
            let latest = tip.history[0].flushed_at.max(logged.unwrap_or_default());
            Ok(DateTime::from(SystemTime::now()).max(latest + TimeDelta::microseconds(1)))
        })
    }

    /// Writes `snapshot`, which has `nodes`, and the log of how it differs from its `parent`.
    async fn write_snapshot(self, snapshot: &Snapshot, parent: &Tree, nodes: &Nodes) -> Result<()> {
        let id = snapshot.id();
        let log = transaction_log(&id, parent, nodes);
        let keys = ["snapshots", "transactions"].map(|folder| format!("{folder}/{id}"));
        try_join!(
            self.files.write(&keys[0], encode(FileTypeBin::Snapshot, snapshot.bytes())),
            self.files.write(&keys[1], encode(FileTypeBin::TransactionLog, log.bytes())),
        )
        .map(drop)
    }
}

/// What Icechunk shows as the `diff` of a snapshot, and finds conflicts by when it rebases a session.
fn transaction_log(id: &SnapshotId, parent: &Tree, nodes: &Nodes) -> TransactionLog {
    let [old, new] = [&parent.nodes, nodes]
        .map(|nodes| nodes.values().map(|node| (&node.id, node)).collect::<BTreeMap<_, _>>());
    let added: Vec<_> = new.values().copied().filter(|own| !old.contains_key(&own.id)).collect();
    let removed: Vec<_> = old.values().copied().filter(|own| !new.contains_key(&own.id)).collect();
    let is_changed = |node: &&NodeSnapshot| old.get(&node.id).is_some_and(|old| old != node);
    let changed: Vec<_> = new.values().copied().filter(is_changed).collect();
    let ids = |nodes: &[&NodeSnapshot], kind: NodeType| {
        let nodes = nodes.iter().filter(|node| node.node_type() == kind);
        nodes.map(|node| node.id.clone()).collect::<Vec<_>>().into_iter()
    };
    let (mut chunks, mut room) = (Vec::new(), MAX_LOGGED_CHUNKS);
    for node in new.values() {
        let manifests = manifests_of(node).iter();
        let written = manifests.filter(|own| !parent.manifests.contains_key(&own.object_id));
        let mut indices: Vec<_> =
            written.flat_map(|own| indices_in(&own.extents)).take(room).collect();
        indices.sort_unstable();
        room -= indices.len();
        chunks.extend((!indices.is_empty()).then(|| (node.id.clone(), indices.into_iter())));
    }
    TransactionLog::new_from_parts(
        id,
        ids(&added, NodeType::Group),
        ids(&added, NodeType::Array),
        ids(&removed, NodeType::Group),
        ids(&removed, NodeType::Array),
        ids(&changed, NodeType::Group),
        ids(&changed, NodeType::Array),
        chunks.into_iter(),
        empty(),
    )
}
