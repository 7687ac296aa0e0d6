//! Verifying the snapshot that readers of a repository see.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{Error, Problem, ProblemKind, Result, Staged, VerifyReport, chunks_digest};
use icechunk_format::{
    NodeId, REPO_INFO_FILE_PATH as HEAD, manifest::ManifestRef, snapshot::SnapshotInfo,
};

use super::{
    Repository,
    comparison::{Change, Purpose},
    last_run::LastRun,
    node::manifests_of,
    tip::{Origin, Tip, Tree},
};

const FOREIGN_WARNING: &str = "Another program has committed to this repository since the last run. \
    The chunks of the arrays that it has added were checked only for their lengths.";

const DISPLACED_WARNING: &str = "Another program has changed this repository while Gridshift committed, \
    and has displaced that commit. Gridshift's next write here puts it back.";

const DISPLACED_HEAD_WARNING: &str = "Gridshift was interrupted while it committed, and the repository's \
    head may lack another program's last change. Gridshift's next write here puts it back.";

const UNPROVEN_WARNING: &str = "Another program may have changed this result: the snapshot that would \
    show what Gridshift wrote has been collected as garbage. Its values may well be sound.";

impl Repository<'_> {
    /// Adds to the `report` on the last job what is wrong with the main branch: it must hold that job's
    /// result, and every chunk must have its length and, if `deep`, its checksum.
    pub async fn verify(self, report: &mut VerifyReport, deep: bool) -> Result<()> {
        let tip = self.tip().await?;
        let last_run = match &tip {
            Some(tip) => self.last_run(tip).await?,
            None => None,
        };
        let is_set_aside = last_run.is_some() && self.files.is_last_job_set_aside().await?;
        if is_set_aside && report.unfinished_update.take().is_some() {
            report.complete = report.missing.is_empty();
        }
        let is_published =
            is_set_aside || self.holds_last_job(tip.as_ref(), last_run.as_ref()).await?;
        if !is_published {
            report.problems.push(Problem { key: HEAD.into(), kind: ProblemKind::Unpublished });
            report.sub_shuffles.iter_mut().for_each(|sub_shuffle| sub_shuffle.published = false);
        }
        if let Some(tip) = tip {
            let is_run = |own: &SnapshotInfo| matches!(Origin::of(own), Some(Origin::Run(_)));
            let since_run = tip.history.split(is_run).next().unwrap_or_default();
            if last_run.is_some() && self.foreign_work(since_run).await?.is_some() {
                report.warnings.push(FOREIGN_WARNING);
            }
            let audit = self.audit(&tip, Purpose::Verify { deep }).await?;
            if audit.is_incomplete && is_published {
                report.warnings.push(UNPROVEN_WARNING);
                report.problems.push(Problem { key: "/".into(), kind: ProblemKind::Damaged });
            }
            for (path, _) in audit.nodes.iter().filter(|(_, own)| **own != Change::default()) {
                let is_there = tip.tree.nodes.contains_key(path);
                let kind = if is_there { ProblemKind::Damaged } else { ProblemKind::Lost };
                report.problems.push(Problem { key: format!("/{path}"), kind });
            }
            let (files, problems) = self.verify_tree(&tip.tree, deep).await?;
            report.files += files;
            report.problems.extend(problems);
        }
        let displaced = self.displaced().await?;
        report.warnings.extend(displaced.first().map(|_| DISPLACED_WARNING));
        report.problems.extend(displaced.iter().map(|commit| Problem {
            key: format!("snapshots/{}", commit.id),
            kind: ProblemKind::Unpublished,
        }));
        for key in self.missed_heads().await? {
            report.warnings.push(DISPLACED_HEAD_WARNING);
            report.problems.push(Problem { key, kind: ProblemKind::Unpublished });
        }
        report.complete &= report.problems.is_empty();
        Ok(())
    }

    /// Whether the last job's snapshot is that of the `last_run` of `tip`. If nothing is left of that run,
    /// `tip` must name some of the job's chunks.
    async fn holds_last_job(self, tip: Option<&Tip>, last_run: Option<&LastRun>) -> Result<bool> {
        let manifests = self.dest.manifests().await?;
        let files = manifests.iter().flat_map(|manifest| &manifest.references);
        if let Some(LastRun { run, .. }) = last_run {
            return Ok(run.chunks == format!("{:016x}", chunks_digest(files)));
        }
        let written: BTreeSet<_> = files.map(Staged::chunk_id).collect();
        for node in tip.iter().flat_map(|tip| tip.tree.nodes.values()) {
            for manifest in manifests_of(node) {
                let chunks = self.read_manifest(&node.id, manifest).await?;
                let mut named = chunks.values().filter_map(|chunk| chunk.file(false));
                if named.any(|file| written.contains(&file.id)) {
                    return Ok(true);
                }
            }
        }
        Ok(written.is_empty())
    }

    /// How many files `tree` names, and what is wrong with them.
    pub(super) async fn verify_tree(self, tree: &Tree, deep: bool) -> Result<(u64, Vec<Problem>)> {
        let mut checks = Vec::new();
        for node in tree.nodes.values() {
            for manifest in manifests_of(node) {
                checks.push(self.verify_manifest(&node.id, manifest, deep));
            }
        }
        let (files, problems): (Vec<u64>, Vec<_>) =
            stream::iter(checks).buffered(self.concurrency()).try_collect().await?;
        Ok((files.into_iter().sum(), problems.concat()))
    }

    /// How many files `manifest` names, and what is wrong with it or them.
    async fn verify_manifest(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
        deep: bool,
    ) -> Result<(u64, Vec<Problem>)> {
        let mut chunks = match self.read_manifest(node, manifest).await {
            Err(Error::DamagedResult { .. }) => {
                let key = format!("manifests/{}", manifest.object_id);
                return Ok((0, vec![Problem { key, kind: ProblemKind::Damaged }]));
            }
            chunks => chunks?,
        };
        if deep && chunks.values().any(|chunk| chunk.checksum.is_none()) {
            for (index, known) in
                self.recorded_fingerprints(node, manifest).await?.unwrap_or_default()
            {
                chunks
                    .entry(index)
                    .and_modify(|own| own.checksum = own.checksum.or(known.checksum));
            }
        }
        let files: Vec<_> = chunks.into_values().filter_map(|chunk| chunk.file(deep)).collect();
        Ok((files.len() as u64, self.files.check_chunks(&files).await?))
    }
}
