//! The recent faults that `status` and the status page show.

use std::collections::VecDeque;

use tokio::time::Instant;

use crate::Caller;

/// How many faults `status` shows.
const RECENT_FAULTS: usize = 50;

/// Who may see a fault. The operator sees all of them.
#[derive(Clone, Debug)]
pub(crate) enum Audience {
    /// The fault concerns a node, and explains delays to every user.
    Everyone,
    /// The fault concerns a job of this user, and may quote their paths or data.
    User(String),
    /// The fault concerns the cluster's own files.
    Operator,
}

/// One thing that went wrong.
#[derive(Clone, Debug)]
pub struct FaultEntry {
    /// When the fault happened.
    pub at: Instant,
    /// What happened, in one line.
    pub message: String,
    audience: Audience,
}

/// A ring buffer of the latest faults.
#[derive(Clone, Debug, Default)]
pub struct FaultLog {
    recent: VecDeque<FaultEntry>,
    total: u64,
}

impl FaultLog {
    /// Logs a fault, and keeps it for `status`.
    pub(crate) fn add(&mut self, at: Instant, audience: Audience, message: String) {
        tracing::warn!("{message}");
        if self.recent.len() == RECENT_FAULTS {
            self.recent.pop_front();
        }
        self.recent.push_back(FaultEntry { at, message, audience });
        self.total += 1;
    }

    /// The number of faults since this coordinator started, including those no longer kept.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// The faults that `caller` may see, oldest first.
    pub fn visible_to<'a>(&'a self, caller: &'a Caller) -> impl Iterator<Item = &'a FaultEntry> {
        self.recent.iter().filter(move |fault| match &fault.audience {
            Audience::Everyone => true,
            Audience::User(user) => caller.may_act_for(user),
            Audience::Operator => *caller == Caller::Operator,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_audience_decides_who_sees_a_fault_whatever_its_text_says() {
        let mut log = FaultLog::default();
        log.add(Instant::now(), Audience::Everyone, "job 1".into());
        log.add(Instant::now(), Audience::User("ada".into()), "node 2".into());
        log.add(Instant::now(), Audience::Operator, "node 3".into());
        let seen_by = |caller: Caller| log.visible_to(&caller).count();
        let [ada, bo] = ["ada", "bo"].map(|user| Caller::User(user.into()));
        assert_eq!([Caller::Operator, ada, bo].map(seen_by), [3, 2, 1]);
    }

    #[test]
    fn faults_that_are_no_longer_kept_still_count() {
        let mut log = FaultLog::default();
        (0..60).for_each(|number| log.add(Instant::now(), Audience::Everyone, number.to_string()));
        let oldest = log.visible_to(&Caller::Operator).next().unwrap();
        assert_eq!((log.total(), oldest.message.as_str()), (60, "10"));
    }
}
