//! Verifying the snapshot that readers of a repository see.

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{Error, Problem, ProblemKind, Result, VerifyReport};
use icechunk_format::{NodeId, REPO_INFO_FILE_PATH as HEAD, manifest::ManifestRef};

use super::{Repository, node::manifests_of, result::chunks_digest, tip::Origin};

const FOREIGN_WARNING: &str = "Another program has committed to this repository since the last run. \
    The chunks of the arrays that it has written were checked only for their lengths.";

impl Repository<'_> {
    /// Adds to the `report` on the last job what is wrong with the main branch: it must hold that job's
    /// result, and every chunk must have its length and, if `deep`, its checksum.
    pub async fn verify(self, report: &mut VerifyReport, deep: bool) -> Result<()> {
        let manifests = self.dest.manifests().await?;
        let digest = chunks_digest(manifests.iter().flat_map(|manifest| &manifest.references));
        drop(manifests);
        let tip = self.tip().await?;
        let last_run = tip.as_ref().and_then(|tip| tip.last_run());
        let committed = last_run.and_then(|(_, run)| u64::from_str_radix(&run.chunks, 16).ok());
        if digest != committed.unwrap_or(0) {
            report.problems.push(Problem { key: HEAD.into(), kind: ProblemKind::Unpublished });
            report.sub_shuffles.iter_mut().for_each(|sub_shuffle| sub_shuffle.published = false);
        }
        if let Some(tip) = tip {
            let mut origins = tip.history.iter().map(Origin::of);
            let is_foreign = origins.find(|origin| !matches!(origin, Some(Origin::Edit)));
            if committed.is_some() && matches!(is_foreign, Some(None)) {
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
