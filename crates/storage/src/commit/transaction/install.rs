//! Committing a complete revision, or finishing one that has committed.

use futures::try_join;

use super::{Transaction, snapshot::Change};
use crate::{
    Claim, Destination, Fence, MetadataFormat, Result,
    commit::{
        client::each,
        records::layout::{self, Revision},
    },
};

impl Destination {
    /// Makes the revision of `claim` the one that readers see. Each of its sub-shuffles must have a manifest.
    /// It fails, and changes nothing, if a later job has begun or another update has committed first.
    pub async fn publish_revision(&self, claim: Claim, format: &dyn MetadataFormat) -> Result<()> {
        if !claim.is_update() {
            return Ok(());
        }
        Box::pin(self.install(Revision::of(claim), Some(claim), format)).await
    }

    /// Installs `revision`. Only its own job, which has the claim `committer`, commits it first.
    pub(in crate::commit) async fn install(
        &self,
        revision: Revision,
        committer: Option<Claim>,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let installed = layout::installed(revision);
        let is_done =
            || async { Result::<_>::Ok(self.client.durable_len(&installed).await?.is_some()) };
        let replace_base = async {
            let change = Box::pin(Change::read(self, revision, committer)).await?;
            Box::pin(Transaction::new(self, &change, format).run(committer)).await
        };
        if !is_done().await? {
            match replace_base.await {
                Ok(()) => self.client.create_empty(&installed).await?,
                // Another process that has finished has removed the records and the staged files.
                Err(_) if is_done().await? => {}
                Err(error) => return Err(error),
            }
        }
        Box::pin(remove_records_before(self, revision)).await
    }
}

impl Transaction<'_> {
    async fn run(self, committer: Option<Claim>) -> Result<()> {
        let dest = self.dest;
        let mut checked = &[][..];
        if let Some(claim) = committer
            && dest.successor(self.base).await? != Some(self.revision)
        {
            Box::pin(self.check_may_commit()).await?;
            Box::pin(self.stage_masks()).await?;
            Box::pin(self.commit(claim)).await?;
            checked = &self.change.computed;
        } else {
            Box::pin(self.check_may_be_finished()).await?;
        }
        Box::pin(self.apply()).await?;
        for committed in checked {
            dest.touch_manifest(committed.slot).await;
        }
        Box::pin(dest.remove_guarding_markers(self.revision.claim)).await?;
        // A file that was found in place may be a later result's.
        dest.check_revision(self.revision).await
    }

    async fn commit(&self, claim: Claim) -> Result<()> {
        let (dest, later) = (self.dest, layout::generation(claim.id, claim.generation + 1));
        let is_ours =
            async { if claim.job.is_some() { dest.check_is_ours(claim).await } else { Ok(()) } };
        if try_join!(dest.client.len(&later), is_ours)?.0.is_some() {
            return Err(dest.fenced(Fence::Superseded));
        }
        if dest.create_record(&layout::next(self.base), &claim.revision).await? != claim.revision {
            return Err(dest.fenced(Fence::Updated));
        }
        Ok(())
    }
}

/// Removes the staged files of `revision`, which is installed, and the records of all earlier ones.
async fn remove_records_before(dest: &Destination, revision: Revision) -> Result<()> {
    // The contents of revision 0 stay. They tell a paused first job that DEST's files are a result's.
    let first = Revision::first(revision.claim);
    let remove_earlier = async {
        let recorded = dest.history(revision.claim).await?.recorded.into_iter();
        let folders: Vec<_> =
            recorded.filter(|earlier| *earlier < revision).map(Revision::folder).collect();
        each(&folders, 2, |folder| dest.client.remove_tree(folder)).await
    };
    let slots = layout::slots(first);
    try_join!(
        remove_earlier,
        dest.client.remove_tree(&slots),
        dest.remove_staging(first),
        dest.remove_staging(revision),
    )
    .map(drop)
}
