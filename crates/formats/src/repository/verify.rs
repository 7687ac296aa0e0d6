//! Verifying the snapshot that readers of a repository see.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{Error, Problem, ProblemKind, Result, Staged, VerifyReport};
use icechunk_format::{
    NodeId, REPO_INFO_FILE_PATH as HEAD, manifest::ManifestRef, snapshot::SnapshotInfo,
};

use super::{
    Repository,
    node::manifests_of,
    result::chunks_digest,
    tip::{Origin, Run, Tip},
};

const FOREIGN_WARNING: &str = "Another program has committed to this repository since the last run. \
    The chunks of the arrays that it has written were checked only for their lengths.";

impl Repository<'_> {
    /// Adds to the `report` on the last job what is wrong with the main branch: it must hold that job's
    /// result, and every chunk must have its length and, if `deep`, its checksum.
    pub async fn verify(self, report: &mut VerifyReport, deep: bool) -> Result<()> {
        let tip = self.tip().await?;
        let last_run = match &tip {
            Some(tip) => self.last_run(tip).await?.map(|last| last.run),
            None => None,
        };
        let is_set_aside = last_run.is_some() && self.files.is_last_job_set_aside().await?;
        if is_set_aside && report.unfinished_update.take().is_some() {
            report.complete = report.missing.is_empty();
        }
        if !is_set_aside && !self.holds_last_job(tip.as_ref(), last_run.as_ref()).await? {
            report.problems.push(Problem { key: HEAD.into(), kind: ProblemKind::Unpublished });
            report.sub_shuffles.iter_mut().for_each(|sub_shuffle| sub_shuffle.published = false);
        }
        if let Some(tip) = tip {
            let is_run =
                |own: &SnapshotInfo| matches!(Origin::of(&own.metadata), Some(Origin::Run(_)));
            let since_run = tip.history.split(is_run).next().unwrap_or_default();
            if last_run.is_some() && self.foreign_work(since_run).await?.is_some() {
                report.warnings.push(FOREIGN_WARNING);
            }
            let checks = tip.tree.nodes.values().flat_map(|node| {
                manifests_of(node).iter().map(move |own| self.verify_manifest(&node.id, own, deep))
            });
            let mut checks = stream::iter(checks).buffered(self.concurrency());
            while let Some((files, problems)) = checks.try_next().await? {
                report.files += files;
                report.problems.extend(problems);
            }
        }
        report.complete &= report.problems.is_empty();
        Ok(())
    }

    /// Whether the last job's snapshot is that of the `last_run` of `tip`. If nothing is left of that run,
    /// `tip` must name some of the job's chunks.
    async fn holds_last_job(self, tip: Option<&Tip>, last_run: Option<&Run>) -> Result<bool> {
        let manifests = self.dest.manifests().await?;
        let files = manifests.iter().flat_map(|manifest| &manifest.references);
        if let Some(run) = last_run {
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

    /// How many files `manifest` names, and what is wrong with it or them.
    async fn verify_manifest(
        self,
        node: &NodeId,
        manifest: &ManifestRef,
        deep: bool,
    ) -> Result<(u64, Vec<Problem>)> {
        let chunks = match self.read_manifest(node, manifest).await {
            Err(Error::DamagedResult { .. }) => {
                let key = format!("manifests/{}", manifest.object_id);
                return Ok((0, vec![Problem { key, kind: ProblemKind::Damaged }]));
            }
            chunks => chunks?,
        };
        let files: Vec<_> = chunks.into_values().filter_map(|chunk| chunk.file(deep)).collect();
        Ok((files.len() as u64, self.files.check_chunks(&files).await?))
    }
}
