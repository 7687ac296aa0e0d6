//! Ends an open job once all who want it have lost their tokens, or a grant that it needs
//! (journals 2753 and 3154).
//!
//! **Invariant.** Only a tombstone, or a policy that has been read, ends a job. A file that is missing
//! or unreadable ends none.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridshift_failure::{Failure, FailureKind};
use gridshift_scheduler::{EndReason, Subscriber};
use gridshift_storage::panics;
use tokio::time::{sleep, timeout};

use super::forbidden_input;
use crate::{Caller, Error, JobId, Policy, Tokens, coordinator::context::CoordinatorContext};

/// How often the tokens and the policy are read while a user's job is open.
const ACCESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A look that takes longer is begun again. It keeps what it has found out.
const MAX_LOOK_TIME: Duration = Duration::from_mins(1);
const REVOKED: &str = "revoked the token with which the job was submitted";

/// Compares the open jobs of tokens' holders with the tokens and the policy.
pub(crate) struct WithdrawalWatch {
    context: Arc<CoordinatorContext>,
    policy: Option<Policy>,
    /// The open jobs that `policy` is known to allow, each with a subscriber who has that access.
    allowed: BTreeSet<(JobId, Subscriber)>,
}

impl WithdrawalWatch {
    /// Runs for as long as the coordinator does.
    pub async fn run(context: Arc<CoordinatorContext>) {
        let mut watch = Self { context, policy: None, allowed: BTreeSet::new() };
        loop {
            let look = panics::as_error(watch.look(), || "checking the jobs' access".into());
            if let Ok(Err(error)) = timeout(MAX_LOOK_TIME, Box::pin(look)).await {
                tracing::debug!(%error, "cannot tell whether a job has lost its access");
            }
            sleep(ACCESS_POLL_INTERVAL).await;
        }
    }

    async fn look(&mut self) -> Result<(), Error> {
        let context = self.context.clone();
        let CoordinatorContext { scheduler, store, .. } = &*context;
        // The jobs are listed first, so the policy is never older than the one that admitted them.
        let jobs = scheduler.read(|scheduler| {
            let active = scheduler.jobs().iter().filter(|job| !job.is_ending());
            active.map(|job| (job.id(), job.record().wanted_by())).collect()
        });
        let mut jobs: BTreeMap<_, _> = jobs.unwrap_or_default();
        jobs.retain(|_, all| all.iter().all(|subscriber| subscriber.token_hash.is_some()));
        self.allowed.retain(|(id, _)| jobs.contains_key(id));
        if jobs.is_empty() {
            return Ok(());
        }
        let revoked = Tokens::of(&store.location)?.revoked().await?;
        let is_revoked = |subscriber: &Subscriber| {
            subscriber.token_hash.as_ref().is_some_and(|hash| revoked.contains(hash))
        };
        for (id, all) in jobs.extract_if(.., |_, all| all.iter().all(is_revoked)) {
            self.end(id, &all, REVOKED);
        }
        let Some(policy) = Policy::load_if_present(&*store.objects, &store.location).await? else {
            return Ok(());
        };
        if self.policy.replace(policy.clone()).as_ref() != Some(&policy) {
            self.allowed.clear();
        }
        for (id, all) in jobs {
            match self.loss(&policy, id, &all, is_revoked).await {
                Ok(Some(deed)) => self.end(id, &all, &deed),
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "cannot tell what job {id} reads"),
            }
        }
        Ok(())
    }

    /// What the operator has taken from the last of the job's `subscribers`, if none has access any more.
    async fn loss(
        &mut self,
        policy: &Policy,
        id: JobId,
        subscribers: &[Subscriber],
        is_revoked: impl Fn(&Subscriber) -> bool,
    ) -> Result<Option<String>, Error> {
        let is_known =
            |it: &Subscriber| self.allowed.contains(&(id, it.clone())) && !is_revoked(it);
        if subscribers.iter().any(is_known) {
            return Ok(None);
        }
        let mut deed = None;
        for subscriber in subscribers {
            if is_revoked(subscriber) {
                deed = Some(REVOKED.to_owned());
            } else if let Some(grant) = self.lacking_grant(policy, id, subscriber).await? {
                deed = Some(format!("withdrawn the right to {grant}"));
            } else {
                self.allowed.insert((id, subscriber.clone()));
                return Ok(None);
            }
        }
        Ok(deed)
    }

    /// Something that the job `id` does, and that `policy` does not allow its `subscriber`.
    async fn lacking_grant(
        &self,
        policy: &Policy,
        id: JobId,
        subscriber: &Subscriber,
    ) -> Result<Option<String>, Error> {
        let job = self.context.scheduler.read(|scheduler| {
            scheduler.jobs().active(id).map(|job| (job.record().clone(), job.plan().clone()))
        });
        let Some((record, plan)) = job.flatten() else { return Ok(None) };
        let (caller, submission) = (Caller::User(subscriber.user.clone()), &record.submission);
        if policy.permit_functions(&caller, &submission.request).is_err() {
            return Ok(Some("run functions".into()));
        }
        let dest = record.real_dest.as_ref().unwrap_or(&submission.dest);
        if policy.grant_for(&caller, dest).is_none()
            && self.context.temporary_of(&record).await?.is_none()
        {
            return Ok(Some(format!("write to {dest}")));
        }
        let requester = policy.requester(&subscriber.user, subscriber.uid, None);
        let input = forbidden_input(&self.context, policy, requester, &plan).await?;
        Ok(input.map(|input| format!("read {input}")))
    }

    /// Ends the job `id`, unless another than these `subscribers` has joined it since.
    fn end(&self, id: JobId, subscribers: &[Subscriber], deed: &str) {
        let message = format!(
            "the operator has {deed}\n  With that access, the same command resumes the job."
        );
        let reason = EndReason::failed(Failure::new(FailureKind::AccessDenied, message));
        self.context.scheduler.update(|scheduler, _| {
            if scheduler
                .jobs()
                .active(id)
                .is_some_and(|job| job.record().wanted_by() == subscribers)
            {
                scheduler.end_job(id, reason);
            }
        });
    }
}
