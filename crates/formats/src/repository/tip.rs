//! The newest snapshot of the main branch, and what its history says about who wrote it.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_storage::{Head, Result};
use icechunk_format::{
    IcechunkResult, ManifestId, REPO_INFO_FILE_PATH as HEAD, SnapshotId,
    format_constants::FileTypeBin,
    repo_info::{RepoInfo, UpdateType},
    serializers::{deserialize_repo_info, deserialize_snapshot},
    snapshot::{ManifestFileInfo, Snapshot, SnapshotInfo, SnapshotProperties},
};
use serde::{Deserialize, Serialize};

use super::{BRANCH, Repository, node::Nodes};

/// The key of a snapshot's metadata that holds its [`Origin`].
const ORIGIN_KEY: &str = "gridshift";
/// The key, within that, of the snapshot's own id. Gridshift 0.8.0 wrote none.
const ID_KEY: &str = "snapshot";

/// The manifests that a snapshot may name, because they are durable.
pub(super) type ManifestFiles = BTreeMap<ManifestId, ManifestFileInfo>;

/// How Gridshift came to write a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
pub(super) enum Origin {
    /// A job has computed all of the result.
    Run(Run),
    /// A part was appended or replaced.
    Edit,
}

/// What a snapshot records of the job whose result it holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Run {
    pub job: String,
    /// A digest of the names of the result's chunks.
    pub chunks: String,
    /// See [`paddings`](crate::zarr::write::reproduce::paddings).
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub paddings: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub kept: Kept,
}

/// What a run has taken over from the commits of others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Kept {
    /// The paths of their groups and arrays.
    #[serde(rename = "kept_nodes", default, skip_serializing_if = "BTreeSet::is_empty")]
    pub nodes: BTreeSet<String>,
    /// The attributes that they have set in each of the result's nodes.
    #[serde(rename = "kept_attributes", default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attributes: BTreeMap<String, BTreeSet<String>>,
}

impl Origin {
    /// `None` if another program has written the `snapshot`, even with the metadata of one of Gridshift's.
    pub fn of(snapshot: &SnapshotInfo) -> Option<Self> {
        let record = snapshot.metadata.get(ORIGIN_KEY)?;
        let is_own = record.get(ID_KEY).is_none_or(|id| *id == snapshot.id.to_string());
        Self::deserialize(record).ok().filter(|_| is_own)
    }

    /// The metadata of the snapshot `id`, which has this origin.
    pub fn metadata(&self, id: &SnapshotId) -> SnapshotProperties {
        let mut record = serde_json::json!(self);
        record[ID_KEY] = id.to_string().into();
        [(ORIGIN_KEY.into(), record)].into()
    }
}

/// The snapshots that the log of `head` shows another program to have committed, whatever metadata it gave them.
///
/// The entry before a commit names the copy of the head that the commit has made. Gridshift ends that name with the
/// id of the new snapshot, and has done so since before it recorded that id in the [`Origin`].
fn foreign_commits(head: &RepoInfo) -> IcechunkResult<BTreeSet<SnapshotId>> {
    let log = head.latest_updates()?.collect::<IcechunkResult<Vec<_>>>()?;
    let foreign = log.windows(2).filter_map(|pair| match &pair[0].0 {
        UpdateType::NewCommitUpdate { new_snap_id: id, .. }
            if !pair[1].2?.ends_with(&id.to_string()) =>
        {
            Some(id)
        }
        UpdateType::CommitAmendedUpdate { new_snap_id: id, .. } => Some(id),
        _ => None,
    });
    Ok(foreign.cloned().collect())
}

/// What a snapshot holds.
#[derive(Clone, Default)]
pub(super) struct Tree {
    pub nodes: Nodes,
    pub manifests: ManifestFiles,
}

impl Tree {
    pub fn of(snapshot: &Snapshot) -> IcechunkResult<Self> {
        let nodes = snapshot.iter().map(|node| {
            node.map(|node| (node.path.as_str().trim_start_matches('/').to_owned(), node))
        });
        let files = snapshot.manifest_files().map(|file| file.map(|own| (own.id.clone(), own)));
        let nodes = nodes.collect::<IcechunkResult<_>>()?;
        Ok(Self { nodes, manifests: files.collect::<IcechunkResult<_>>()? })
    }
}

/// One version of the head, with its snapshot of the main branch.
pub(super) struct Tip {
    pub head: Head,
    pub info: RepoInfo,
    /// The snapshot, and then its ancestors.
    pub history: Vec<SnapshotInfo>,
    pub tree: Tree,
}

impl Tip {
    pub fn id(&self) -> &SnapshotId {
        &self.history[0].id
    }

    /// The snapshot that the job with this id has made.
    pub fn snapshot_of(&self, job: &str) -> Option<&SnapshotId> {
        let is_its = |snapshot: &&SnapshotInfo| matches!(Origin::of(snapshot), Some(Origin::Run(run)) if run.job == job);
        self.history.iter().find(is_its).map(|snapshot| &snapshot.id)
    }
}

impl Repository<'_> {
    /// `None` if the repository has yet to be created.
    pub(super) async fn head(self) -> Result<Option<(Head, RepoInfo)>> {
        let Some(head) = self.files.head(self.max_file_bytes()).await? else { return Ok(None) };
        let info =
            self.decode((HEAD, FileTypeBin::RepoInfo), &head.bytes, deserialize_repo_info)?;
        Ok(Some((head, info)))
    }

    /// `None` if the repository has yet to be created.
    pub(super) async fn tip(self) -> Result<Option<Tip>> {
        let Some((head, info)) = self.head().await? else { return Ok(None) };
        let history: Vec<_> = self.interpret(HEAD, || {
            // The parents in a damaged head may form a cycle.
            let snapshots = info.all_snapshots()?.count();
            let (history, foreign) =
                (info.ancestry(&info.resolve_branch(BRANCH)?)?, foreign_commits(&info)?);
            let without_copied_origin = |mut snapshot: SnapshotInfo| {
                if foreign.contains(&snapshot.id) {
                    snapshot.metadata.remove(ORIGIN_KEY);
                }
                snapshot
            };
            history.take(snapshots).map(|snapshot| snapshot.map(without_copied_origin)).collect()
        })?;
        let tree = self.tree(&history[0].id).await?;
        Ok(Some(Tip { head, info, history, tree }))
    }

    pub(super) async fn tree(self, id: &SnapshotId) -> Result<Tree> {
        if id.is_initial() {
            return Ok(Tree::default());
        }
        let parse = |version, buffer| Tree::of(&deserialize_snapshot(version, buffer)?);
        self.read((&format!("snapshots/{id}"), FileTypeBin::Snapshot), parse).await
    }
}
