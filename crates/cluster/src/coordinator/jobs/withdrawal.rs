//! Ends the open jobs whose token has been revoked, or that need a grant which has been withdrawn
//! (journal 2753).
//!
//! **Invariant.** Only a tombstone, or a policy that has been read, ends a job. A file that is missing
//! or unreadable ends none.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::InputSearch;
use gridshift_scheduler::{EndReason, JobPlan};
use gridshift_storage::{Location, panics};
use tokio::time::{sleep, timeout};

use crate::{Caller, Error, JobId, Policy, Tokens, coordinator::context::CoordinatorContext};

/// How often the tokens and the policy are read while a user's job is open.
const ACCESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A look that takes longer is begun again. It keeps what it has found out.
const MAX_LOOK_TIME: Duration = Duration::from_mins(1);

/// Compares the open jobs of tokens' holders with the tokens and the policy.
pub(crate) struct WithdrawalWatch {
    context: Arc<CoordinatorContext>,
    policy: Option<Policy>,
    /// The open jobs that `policy` is known to allow.
    allowed: BTreeSet<JobId>,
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
            active.filter_map(|job| Some((job.id(), job.record().token_hash.clone()?))).collect()
        });
        let jobs: Vec<_> = jobs.unwrap_or_default();
        self.allowed = &self.allowed & &jobs.iter().map(|&(id, _)| id).collect();
        if jobs.is_empty() {
            return Ok(());
        }
        let revoked = Tokens::of(&store.location)?.revoked().await?;
        for (id, _) in jobs.iter().filter(|(_, hash)| revoked.contains(hash)) {
            self.end(*id, "revoked the token with which the job was submitted");
        }
        let Some(policy) = Policy::load_if_present(&*store.objects, &store.location).await? else {
            return Ok(());
        };
        if self.policy.replace(policy.clone()).as_ref() != Some(&policy) {
            self.allowed.clear();
        }
        for (id, _) in jobs {
            if self.allowed.contains(&id) {
                continue;
            }
            match self.lacking_grant(&policy, id).await {
                Ok(Some(grant)) => self.end(id, &format!("withdrawn the right to {grant}")),
                Ok(None) => drop(self.allowed.insert(id)),
                Err(error) => tracing::debug!(%error, "cannot tell what job {id} reads"),
            }
        }
        Ok(())
    }

    /// Something that the job `id` does, and that `policy` does not allow.
    async fn lacking_grant(&self, policy: &Policy, id: JobId) -> Result<Option<String>, Error> {
        let job = self.context.scheduler.read(|scheduler| {
            scheduler.jobs().active(id).map(|job| (job.record().clone(), job.plan().clone()))
        });
        let Some((record, plan)) = job.flatten() else { return Ok(None) };
        let (caller, submission) = (Caller::User(record.user.clone()), &record.submission);
        if policy.permit_functions(&caller, &submission.request).is_err() {
            return Ok(Some("run functions".into()));
        }
        if policy.grant_for(&caller, &submission.dest).is_none() {
            return Ok(Some(format!("write to {}", submission.dest)));
        }
        let input = self.forbidden_input(policy, &record.user, &plan).await?;
        Ok(input.map(|input| format!("read {input}")))
    }

    async fn forbidden_input(
        &self,
        policy: &Policy,
        user: &str,
        plan: &JobPlan,
    ) -> Result<Option<Location>, Error> {
        let own = policy.writable().get(user).into_iter().flatten();
        let folders: Vec<_> = own.chain(policy.readable()).cloned().collect();
        let stores = self.context.scope.host().stores();
        Ok(InputSearch::find_outside(stores, &plan.arrays_read(), &folders).await?)
    }

    fn end(&self, id: JobId, deed: &str) {
        let message = format!(
            "the operator has {deed}\n  With that access, the same command resumes the job."
        );
        let reason = EndReason::failed(Failure::new(FailureKind::AccessDenied, message));
        self.context.scheduler.update(|scheduler, _| scheduler.end_job(id, reason));
    }
}
