//! Verifying the snapshot that readers of a repository see.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{Error, Problem, ProblemKind, Result, Staged, VerifyReport, chunks_digest};
use icechunk_format::{
    NodeId, REPO_INFO_FILE_PATH as HEAD,
    manifest::ManifestRef,
    snapshot::{NodeSnapshot, SnapshotInfo},
};

use super::{
    Repository,
    last_run::LastRun,
    node::{have_same_values, manifests_of},
    tip::{Origin, Tip, Tree},
};

const FOREIGN_WARNING: &str = "Another program has committed to this repository since the last run. \
    The chunks of the arrays that it has written were checked only for their lengths.";

const DISPLACED_WARNING: &str = "Another program has changed this repository while Gridshift committed, \
    and has displaced that commit. Gridshift's next write here puts it back.";

fn differ_only_in_chunks(old: &NodeSnapshot, new: &NodeSnapshot) -> bool {
    have_same_values(old, &NodeSnapshot { node_data: old.node_data.clone(), ..new.clone() })
}

impl LastRun {
    fn has_written(&self, path: &String) -> bool {
        self.tree.nodes.contains_key(path) && !self.run.kept.nodes.contains(path)
    }
}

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
        if !is_set_aside && !self.holds_last_job(tip.as_ref(), last_run.as_ref()).await? {
            report.problems.push(Problem { key: HEAD.into(), kind: ProblemKind::Unpublished });
            report.sub_shuffles.iter_mut().for_each(|sub_shuffle| sub_shuffle.published = false);
        }
        if let Some(tip) = tip {
            let is_run =
                |own: &SnapshotInfo| matches!(Origin::of(&own.metadata), Some(Origin::Run(_)));
            let since_run = tip.history.split(is_run).next().unwrap_or_default();
            if let Some(last) = &last_run
                && self.foreign_work(since_run).await?.is_some()
            {
                report.warnings.push(FOREIGN_WARNING);
                report.problems.extend(self.changed_by_others(&tip, last, is_set_aside).await?);
                for key in Box::pin(self.changed_before_edits(&tip, last, since_run.len())).await? {
                    if report.problems.iter().all(|known| known.key != key) {
                        report.problems.push(Problem { key, kind: ProblemKind::Damaged });
                    }
                }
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

    /// The arrays of the `last` run whose values others have changed since Gridshift's newest snapshot. Nothing
    /// is known if that `may_be_edited` by 0.7.0, and has expired.
    async fn changed_by_others(
        self,
        tip: &Tip,
        last: &LastRun,
        may_be_edited: bool,
    ) -> Result<Vec<Problem>> {
        let Some(written) = Box::pin(self.last_written((tip, 0), last, may_be_edited)).await?
        else {
            return Ok(Vec::new());
        };
        let mut problems = Vec::new();
        for (path, old) in written.nodes.iter().filter(|&(path, _)| last.has_written(path)) {
            let kind = match tip.tree.nodes.get(path) {
                Some(new) if self.read_alike(old, new).await? => continue,
                Some(_) => ProblemKind::Damaged,
                None => ProblemKind::Lost,
            };
            problems.push(Problem { key: format!("/{path}"), kind });
        }
        Ok(problems)
    }

    /// The arrays of the `last` run in which others have changed a chunk before an edit, and that still have it.
    /// The history has so many snapshots `since_run` (journal 3450).
    async fn changed_before_edits(
        self,
        tip: &Tip,
        last: &LastRun,
        since_run: usize,
    ) -> Result<BTreeSet<String>> {
        let is_ours = |at: usize| Origin::of(&tip.history[at].metadata).is_some();
        let mut changed = BTreeSet::new();
        for at in (1..since_run).filter(|&at| is_ours(at - 1) && !is_ours(at)) {
            let Some(written) = self.last_written((tip, at), last, true).await? else { continue };
            let theirs = self.tree(&tip.history[at].id).await?;
            for (path, old) in written.nodes.iter().filter(|&(path, _)| last.has_written(path)) {
                if let Some((other, now)) = theirs.nodes.get(path).zip(tip.tree.nodes.get(path))
                    && self.has_kept_a_change([old, other, now]).await?
                {
                    changed.insert(format!("/{path}"));
                }
            }
        }
        Ok(changed)
    }

    /// Whether the node `now` has a chunk that `other` has changed in `old`. An array that `other` has also
    /// extended or encoded anew is that program's.
    async fn has_kept_a_change(self, [old, other, now]: [&NodeSnapshot; 3]) -> Result<bool> {
        if have_same_values(old, other) || !differ_only_in_chunks(old, other) {
            return Ok(false);
        }
        let all =
            futures::try_join!(self.chunks_of(old), self.chunks_of(other), self.chunks_of(now));
        let (mut before, theirs, now) = match all {
            // Earlier manifests have been collected as garbage.
            Err(Error::DamagedResult { .. }) => return Ok(false),
            all => all?,
        };
        let is_kept = |index: &_| {
            now.get(index).map(|own| &own.payload) == theirs.get(index).map(|own| &own.payload)
        };
        let mut kept = theirs.clone();
        before.retain(|index, _| is_kept(index));
        kept.retain(|index, _| is_kept(index));
        Ok(!self.have_same_chunks(old, &before, &kept).await?)
    }

    /// Whether the `new` node has the values of the `old`, even in other manifests or chunk files.
    async fn read_alike(self, old: &NodeSnapshot, new: &NodeSnapshot) -> Result<bool> {
        if have_same_values(old, new) {
            return Ok(true);
        }
        if !differ_only_in_chunks(old, new) {
            return Ok(false);
        }
        match futures::try_join!(self.chunks_of(old), self.chunks_of(new)) {
            // The old manifests have been collected as garbage.
            Err(Error::DamagedResult { .. }) => Box::pin(self.matches_records(old, new)).await,
            Err(error) => Err(error),
            Ok((before, now)) => self.have_same_chunks(old, &before, &now).await,
        }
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
