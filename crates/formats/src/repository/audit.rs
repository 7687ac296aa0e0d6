//! Which of Gridshift's arrays other programs have changed (journal 3900).
//!
//! ```text
//!   run ── theirs ── edit ── theirs ── theirs (tip)
//!    └─compared─┘     │ └───────compared──┘
//!     by the edit ──► its audit
//! ```
//!
//! **Invariant.** An edit vouches only for the chunks that it writes whole. It audits the snapshot that it
//! builds on, and records the outcome before it commits. So no snapshot before it is needed again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridshift_storage::{BOOKKEEPING, Error, Result};
use icechunk_format::{
    NodeId, SnapshotId, format_constants::FileTypeBin, serializers::deserialize_transaction_log,
    snapshot::NodeSnapshot,
};
use serde::{Deserialize, Serialize};

use super::{
    RECORDS, Repository,
    comparison::{Change, Purpose},
    last_run::copy_keys,
    node::manifests_of,
    record_key,
    references::checksums_key,
    tip::{Origin, Tip, Tree},
};

/// The state of Gridshift's arrays in one snapshot.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Audit {
    /// For each node that Gridshift has made, what others have changed in it.
    pub nodes: BTreeMap<String, Change>,
    /// Set if others have committed on a snapshot of Gridshift's of which nothing is left.
    pub is_incomplete: bool,
    /// The [paddings](crate::zarr::write::reproduce::paddings) of the last run.
    paddings: BTreeMap<String, u64>,
}

impl Audit {
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("it is plain data").into()
    }
}

/// The key of the audit of the edit `id`. Gridshift 0.8.0 made none.
pub(super) fn audit_key(id: &SnapshotId) -> String {
    record_key(RECORDS, id.0) + ".checked"
}

/// A walk from the tip back to the newest snapshot that vouches for each node.
#[derive(Default)]
struct Walk {
    audit: Audit,
    /// `None` until a run is reached. Then the nodes that it has kept, which an edit may have made.
    open: Option<BTreeSet<String>>,
    /// The commits of others since the next snapshot of Gridshift's, newest first.
    theirs: Vec<SnapshotId>,
    /// The oldest snapshot of Gridshift's that has been read so far.
    oldest_read: Tree,
    /// For each node, the pairs of its states between which only others have committed.
    spans: Vec<(String, NodeSnapshot, Option<NodeSnapshot>)>,
    /// The nodes of the newest edit that has no audit.
    of_unaudited_edit: Option<Vec<String>>,
}

impl Walk {
    fn is_open(&self, path: &String) -> bool {
        self.open.as_ref().is_none_or(|open| open.contains(path))
    }

    fn add(&mut self, own: impl IntoIterator<Item = (String, Change)>) {
        for (path, change) in own {
            if self.is_open(&path) {
                self.audit.nodes.entry(path).or_default().add(change);
            }
        }
    }

    fn add_unchanged(&mut self, paths: impl IntoIterator<Item = String>) {
        self.add(paths.into_iter().map(|path| (path, Change::default())));
    }

    fn note_paddings(&mut self, paddings: BTreeMap<String, u64>) {
        if self.open.is_none() {
            self.audit.paddings = paddings;
        }
    }
}

impl Repository<'_> {
    /// What other programs have changed in the arrays of `tip` that Gridshift has written.
    pub(super) async fn audit(self, tip: &Tip, purpose: Purpose) -> Result<Audit> {
        let Walk { mut audit, spans, .. } = Box::pin(self.walk(tip)).await?;
        for (path, old, new) in spans {
            let Some(change) = audit.nodes.get_mut(&path).filter(|own| !own.is_whole) else {
                continue;
            };
            let padding = path.rsplit('/').next().and_then(|name| audit.paddings.get(name));
            let old = (&old, padding.copied().unwrap_or(0));
            change.add(match new {
                Some(new) => Box::pin(self.compare(old, &new, purpose)).await?,
                None => Change::WHOLE,
            });
        }
        Ok(audit)
    }

    async fn walk(self, tip: &Tip) -> Result<Walk> {
        let listed: BTreeMap<_, _> =
            tip.history.iter().map(|own| (&own.id, Origin::of(own))).collect();
        let (mut walk, mut traces, mut needs_parent) = (Walk::default(), None, false);
        for id in self.lineage(tip)? {
            if traces.is_none() && !listed.contains_key(&id) {
                traces = Some(self.traces_of_own_commits().await?);
            }
            let has_trace = |name: &String| traces.as_ref().is_some_and(|all| all.contains(name));
            let [of_run, of_edit] = copy_keys(&id).map(|key| has_trace(&key));
            let (is_own, origin) = match listed.get(&id) {
                Some(origin) => (origin.is_some(), origin.clone()),
                None => (of_run || of_edit || has_trace(&id.to_string()), None),
            };
            if !is_own {
                walk.theirs.push(id);
                continue;
            }
            let is_run = of_run || matches!(origin, Some(Origin::Run(_)));
            let is_needed = !walk.theirs.is_empty()
                || (is_run && origin.is_none())
                || (walk.open.is_none() && (is_run || walk.of_unaudited_edit.is_none()));
            let left = if is_needed { self.remains_of(tip, &id).await? } else { None };
            let (left_origin, tree) = left.unzip();
            Box::pin(self.close_span(&mut walk, tip, tree.as_ref())).await?;
            let origin = origin.or(left_origin.flatten());
            needs_parent = matches!(origin, Some(Origin::Edit));
            if Box::pin(self.visit(&mut walk, (&id, origin), tree.as_ref())).await? {
                return Ok(walk);
            }
            walk.oldest_read = tree.unwrap_or(walk.oldest_read);
        }
        if walk.open.is_none() {
            // Up to Icechunk 2.0.6, expiry left no trace of the snapshots that an edit was made from.
            walk.audit.is_incomplete |= !walk.theirs.is_empty() || needs_parent;
            let all = walk.of_unaudited_edit.take().unwrap_or_default();
            walk.add_unchanged(all);
        }
        Ok(walk)
    }

    /// Ends the commits of others that were made on Gridshift's `tree`, if that is left.
    async fn close_span(self, walk: &mut Walk, tip: &Tip, tree: Option<&Tree>) -> Result<()> {
        let commits = std::mem::take(&mut walk.theirs);
        let Some(newest) = commits.first() else { return Ok(()) };
        let theirs = self.remains_of(tip, newest).await?.map(|(_, tree)| tree);
        let is_exact = tree.is_some() && theirs.is_some();
        let touched = if is_exact { None } else { self.arrays_touched_by(&commits).await? };
        // Which of the nodes that a run has kept are Gridshift's, only what is left can tell.
        walk.audit.is_incomplete |= tree.is_none()
            && walk.open.is_none()
            && touched.as_ref().is_none_or(|own| !own.is_empty());
        // In a newer snapshot of Gridshift's, what edits have written counts as changed too.
        let later = theirs.as_ref().unwrap_or(&walk.oldest_read);
        for (path, old) in tree.iter().flat_map(|tree| &tree.nodes) {
            let is_touched = touched.as_ref().is_none_or(|own| own.contains(&old.id));
            let new = later.nodes.get(path);
            if is_touched && walk.is_open(path) && new != Some(old) {
                walk.spans.push((path.clone(), old.clone(), new.cloned()));
            }
        }
        Ok(())
    }

    /// The arrays that `commits` have written, described anew or removed, by the transaction logs, which outlast
    /// an expiry. `None` if those do not tell.
    async fn arrays_touched_by(self, commits: &[SnapshotId]) -> Result<Option<BTreeSet<NodeId>>> {
        let mut touched = BTreeSet::new();
        for id in commits {
            let key = format!("transactions/{id}");
            let log = self.read((&key, FileTypeBin::TransactionLog), deserialize_transaction_log);
            let log = match log.await {
                Ok(log) if !log.has_moves() => log,
                Ok(_) | Err(Error::DamagedResult { .. }) => return Ok(None),
                Err(error) => return Err(error),
            };
            touched.extend(log.updated_arrays().chain(log.deleted_arrays()));
            touched.extend(log.updated_chunks().map(|(array, _)| array));
        }
        Ok(Some(touched))
    }

    /// Adds what Gridshift's snapshot `id` vouches for. Returns true if no earlier one is needed.
    async fn visit(
        self,
        walk: &mut Walk,
        (id, origin): (&SnapshotId, Option<Origin>),
        tree: Option<&Tree>,
    ) -> Result<bool> {
        let nodes = || tree.iter().flat_map(|tree| &tree.nodes);
        if let Some(Origin::Run(run)) = origin {
            walk.note_paddings(run.paddings);
            let written = nodes().filter(|(path, _)| !run.kept.nodes.contains(*path));
            walk.add_unchanged(written.map(|(path, _)| path.clone()));
            let open: BTreeSet<_> =
                run.kept.nodes.into_iter().filter(|own| walk.is_open(own)).collect();
            return Ok(walk.open.insert(open).is_empty());
        }
        if walk.of_unaudited_edit.is_some() {
            return Ok(false);
        }
        let key = audit_key(id);
        if let Some(record) = self.files.read(&key, self.max_file_bytes()).await? {
            // An edit does without an audit that is damaged, as it does without one of 0.8.0.
            if let Ok(Audit { nodes, is_incomplete, paddings }) = serde_json::from_slice(&record) {
                walk.audit.is_incomplete |= is_incomplete && walk.open.is_none();
                walk.note_paddings(paddings);
                walk.add(nodes);
                return Ok(true);
            }
        }
        walk.of_unaudited_edit = Some(nodes().map(|(path, _)| path.clone()).collect());
        // Only Gridshift's manifests have checksums.
        for (path, node) in nodes() {
            if let Some(first) = manifests_of(node).first()
                && self.files.len(&checksums_key(&first.object_id)).await?.is_some()
            {
                walk.add_unchanged([path.clone()]);
            }
        }
        Ok(false)
    }

    /// The keys of the copies of Gridshift's snapshots, and the ids of all its commits. Only Gridshift names its
    /// copy of the earlier head after the snapshot that it commits.
    async fn traces_of_own_commits(self) -> Result<BTreeSet<String>> {
        let mut traces = self.files.keys_in(&format!("{BOOKKEEPING}/{RECORDS}"), |_| true).await?;
        let backups = self.files.keys_in("overwritten", |_| true).await?;
        traces.extend(backups.iter().filter_map(|key| key.rsplit('.').next()).map(String::from));
        Ok(traces)
    }

    /// The snapshot `id`, if its file or a copy is left.
    async fn remains_of(
        self,
        tip: &Tip,
        id: &SnapshotId,
    ) -> Result<Option<(Option<Origin>, Tree)>> {
        if id == tip.id() {
            return Ok(Some((Origin::of(&tip.history[0]), tip.tree.clone())));
        }
        for key in [format!("snapshots/{id}")].into_iter().chain(copy_keys(id)) {
            if let Some(snapshot) = self.snapshot_in(key).await? {
                return Ok(Some(snapshot));
            }
        }
        Ok(None)
    }
}
