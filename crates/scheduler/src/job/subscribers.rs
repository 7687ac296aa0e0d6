//! The submissions that want one job. An identical request for the same DEST joins the job that
//! runs already, so an interrupt withdraws only its own submission (reference counting).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Caller, JobId};

/// A job that is joined more often than this can be ended only by `gridshift cancel`.
const MAX_JOINED: usize = 64;

/// Who has made a submission.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Subscriber {
    /// The user's name.
    pub user: String,
    /// The hash of the token that the submission came with. `None` for the operator's.
    pub token_hash: Option<String>,
    /// The account that a token's holder has named.
    pub uid: Option<u32>,
}

impl Subscriber {
    /// Whether the client has a token and no account, as over HTTPS.
    pub fn is_remote(&self) -> bool {
        self.token_hash.is_some() && self.uid.is_none()
    }
}

/// The submissions that want one job. By default, that is only the one which started it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Subscribers {
    first_has_withdrawn: bool,
    /// The later submissions, by the ids that their clients gave them.
    joined: BTreeMap<JobId, Subscriber>,
    /// Those that came after [`MAX_JOINED`] others, one for each token.
    overflow: Vec<Subscriber>,
}

impl Subscribers {
    /// Adds a later `submission` by `subscriber`.
    pub fn join(&mut self, submission: JobId, subscriber: Subscriber) {
        if self.joined.len() < MAX_JOINED {
            self.joined.insert(submission, subscriber);
        } else if self.overflow.iter().all(|known| known.token_hash != subscriber.token_hash) {
            self.overflow.push(subscriber);
        }
    }

    /// All who want the job that `first` has started.
    pub(super) fn all(&self, first: Subscriber) -> Vec<Subscriber> {
        let later = self.joined.values().chain(&self.overflow).cloned();
        (!self.first_has_withdrawn).then_some(first).into_iter().chain(later).collect()
    }

    /// Withdraws `submission`, if `caller` made it. The `first` submission has the job's id and
    /// user. Returns whether anything has changed.
    pub fn withdraw(&mut self, caller: &Caller, submission: JobId, first: (JobId, &str)) -> bool {
        if submission == first.0 {
            return caller.may_act_for(first.1)
                && !std::mem::replace(&mut self.first_has_withdrawn, true);
        }
        self.joined.get(&submission).is_some_and(|joined| caller.may_act_for(&joined.user))
            && self.joined.remove(&submission).is_some()
    }

    /// The ids of the later submissions.
    pub fn joined(&self) -> impl Iterator<Item = JobId> {
        self.joined.keys().copied()
    }

    /// Whether a later submission wants the job.
    pub fn has_joined(&self) -> bool {
        !self.joined.is_empty() || !self.overflow.is_empty()
    }

    /// Whether nobody wants the job any more.
    pub fn is_empty(&self) -> bool {
        self.first_has_withdrawn && !self.has_joined()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_withdraws_only_their_own_submissions() {
        let (mut subscribers, first) = (Subscribers::default(), (JobId(1), "ada"));
        let [ada, bo] = ["ada", "bo"].map(|user| Caller::User(user.into()));
        subscribers.join(JobId(2), Subscriber { user: "bo".into(), ..Subscriber::default() });
        assert!(!subscribers.withdraw(&bo, JobId(1), first));
        assert!(!subscribers.withdraw(&ada, JobId(2), first));
        assert!(subscribers.withdraw(&ada, JobId(1), first) && !subscribers.is_empty());
        assert!(subscribers.withdraw(&bo, JobId(2), first) && subscribers.is_empty());
    }
}
