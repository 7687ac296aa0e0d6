//! The generations of a claim: the numbers by which later jobs in a DEST fence off earlier ones.

use futures::{TryFutureExt, try_join};

use super::{
    Claim, Destination,
    claim::ClaimRecord,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    records::{envelope, layout, limits::MAX_GENERATIONS},
};
use crate::{Error, Fence, Result};

/// The largest generation record that is read. A true one holds only a job's id.
const MAX_GENERATION_BYTES: u64 = 256;

impl Destination {
    /// The live claim under which `job` has run in DEST, if there is one. Only clients may call this.
    pub async fn claim_of(&self, job: u64) -> Result<Option<u64>> {
        let claim = self.claim_record().await?.filter(|claim| !claim.is_deleted);
        let Some(ClaimRecord { id, .. }) = claim else { return Ok(None) };
        Ok(self.generation_of(id, job, 0).await?.map(|_| id))
    }

    /// The first generation of the claim `id`, from `first` on, that `job` has taken.
    pub(super) async fn generation_of(&self, id: u64, job: u64, first: u32) -> Result<Option<u32>> {
        for generation in first..u32::MAX {
            match self
                .client
                .read(&layout::generation(id, generation), MAX_GENERATION_BYTES)
                .await?
            {
                Some(held) if held == envelope::encode(&job) => return Ok(Some(generation)),
                Some(_) => {}
                None => break,
            }
        }
        Ok(None)
    }

    /// The hash of the request of the result's current revision, if DEST holds a result.
    pub async fn request_hash(&self) -> Result<Option<u128>> {
        let Some(claim) = self.claim_record().await? else { return Ok(None) };
        let current = self.history(claim.id).await?.current;
        Ok(Some(self.request_of(&claim, current).await?.hash))
    }

    /// Records whether the complete job of `claim` `has_passed` its final check, and returns the verdict that
    /// stands, which is the first. So no coordinator fails a job whose result a paused one may still make visible.
    pub async fn record_verdict(&self, claim: Claim, has_passed: bool) -> Result<bool> {
        self.check_is_ours(claim).await?;
        let ours = if has_passed { envelope::encode(&true) } else { bytes::Bytes::new() };
        let standing =
            self.client.create(&layout::checked(claim), ours, MAX_GENERATION_BYTES).await?;
        Ok(!standing.is_empty())
    }

    /// Like [`Self::check_claim`], and also fails if another job has the generation of `claim`, as
    /// after DEST was restored from a backup (journal 3604).
    pub(super) async fn check_is_ours(&self, claim: Claim) -> Result<()> {
        let Some(job) = claim.job else { return self.check_claim(claim.id).await };
        let key = layout::generation(claim.id, claim.generation);
        let ((), holder) =
            try_join!(self.check_claim(claim.id), self.client.read(&key, MAX_GENERATION_BYTES))?;
        (holder == Some(envelope::encode(&job)))
            .then_some(())
            .ok_or_else(|| self.fenced(Fence::Wiped))
    }

    /// The generation that `job` already has, or else the first free one.
    pub(super) async fn take_generation<E: From<Error>, Answer: Future<Output = Result<(), E>>>(
        &self,
        id: u64,
        job: u64,
        resumed: bool,
        may_take_over: impl Fn() -> Answer,
    ) -> Result<u32, E> {
        let (ours, folder) = (envelope::encode(&job), layout::generations(id));
        let end = if self.location().is_confined() { MAX_GENERATIONS } else { u32::MAX };
        let mut first = 0;
        if resumed {
            let is_generation = |child| matches!(child, ListedChild::Object { key, .. } if key.extension().is_none());
            let listing =
                self.client.list(&folder, end.into(), |name| is_generation(name).then_some(()));
            let (listed, _) = try_join!(listing, Box::pin(self.revoke_tombstones(id)))?;
            let taken: Vec<u32> = (0..).take(listed.len()).collect();
            let (ours, read) = (&ours, |&generation: &u32| async move {
                self.client.read(&layout::generation(id, generation), MAX_GENERATION_BYTES).await
            });
            let is_ours = |generation| read(generation).map_ok(|job| job.as_ref() == Some(ours));
            let taken = each(&taken, CONCURRENT_COMMIT_REQUESTS, is_ours).await?;
            first = taken.len() as u32;
            if let Some(generation) = taken.iter().rposition(|&is_ours| is_ours) {
                // A submission that was taken back may come again, if its client heard no answer.
                let generation = generation as u32;
                let claim = Claim { id, generation, ..Claim::default() };
                if generation + 1 < first || self.keep(claim).await? {
                    first = generation;
                }
            }
        }
        for generation in first..end {
            if generation > 0 {
                may_take_over().await?;
            }
            let key = layout::generation(id, generation);
            if self.client.create(&key, ours.clone(), MAX_GENERATION_BYTES).await? == ours {
                return Ok(generation);
            }
        }
        Err(self
            .client
            .damaged(&folder, format!("it records {end} jobs, and can take no more"))
            .into())
    }
}
