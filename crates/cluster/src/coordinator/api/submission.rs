//! A submission on its way through the coordinator.

use gridshift_scheduler::Subscriber;
use gridshift_storage::Location;
use tokio::time::Instant;

use crate::{CallToken, Caller, JobId, Policy, Submission, auth::OPERATOR, protocol::Account};

/// A submission, with who has made it.
#[derive(Clone)]
pub(super) struct SubmitRequest {
    pub id: JobId,
    pub caller: Caller,
    pub token: CallToken,
    /// The account that the client says it has.
    pub account: Option<Account>,
    pub submission: Submission,
    /// What the client will remove or replace.
    pub replaced: Vec<Location>,
}

impl SubmitRequest {
    pub fn uid(&self) -> Option<u32> {
        self.account.as_ref().map(|account| account.uid)
    }

    pub fn passes(&self) -> Vec<u64> {
        self.account.iter().flat_map(|account| account.passes.clone()).collect()
    }

    /// Who wants the job.
    pub fn subscriber(&self) -> Subscriber {
        let user = self.caller.user().or(self.submission.user.as_deref()).unwrap_or(OPERATOR);
        Subscriber { user: user.to_owned(), token_hash: self.token.hash(), uid: self.uid() }
    }
}

/// A submission that the policy allows.
pub(super) struct AuthorizedSubmission {
    /// The request, with the locations that the policy has resolved.
    pub request: SubmitRequest,
    pub received_at: Instant,
    /// DEST with its links resolved.
    pub real_dest: Location,
    /// The policy as it was when the submission came.
    pub policy: Policy,
}

impl AuthorizedSubmission {
    /// See [`gridshift_scheduler::JobRecord::has_untrusted_input`]. Whoever may run functions is trusted.
    pub fn has_untrusted_input(&self) -> bool {
        let Submission { source, request, .. } = &self.request.submission;
        let others = request.other_sources().into_iter().flat_map(str::parse);
        self.request.caller != Caller::Operator
            && !request.has_functions()
            && others.chain([source.clone()]).any(|source| self.policy.lets_anybody_write(&source))
    }
}
