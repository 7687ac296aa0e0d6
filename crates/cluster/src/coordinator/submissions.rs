//! The submissions that are being checked, and the latest replies, for clients that ask again.
//!
//! Both are limited for each caller alone, so no caller can use up another's share. A caller at
//! the limit is not refused: its further submissions wait in their calls (backpressure).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::Instant,
};

use crate::{Caller, Error, JobId, protocol::Reply};

/// A user's jobs are planned one at a time, so more would only hold memory.
const MAX_PENDING_OF_A_USER: usize = 8;
const MAX_PENDING_OF_THE_OPERATOR: usize = 256;
/// A reply is kept so that a late copy of a refused submission cannot start a job after all.
const REPLY_KEPT_FOR: Duration = Duration::from_secs(20);
const MAX_REPLY_BYTES_OF_A_CALLER: usize = 128 << 10;

#[derive(Default)]
pub(super) struct Submissions(Mutex<Table>);

#[derive(Default)]
struct Table {
    pending: BTreeMap<JobId, (Caller, watch::Receiver<Reply>)>,
    callers: BTreeMap<Caller, CallerState>,
}

struct CallerState {
    permits: Arc<Semaphore>,
    /// Oldest first.
    replies: VecDeque<(Instant, JobId, Reply)>,
}

/// The duty to check one submission, and to [finish](Submissions::finish) it.
pub(super) struct Check {
    id: JobId,
    reply: watch::Sender<Reply>,
    _permit: OwnedSemaphorePermit,
}

impl Submissions {
    /// Where the reply to the submission `id` will appear. If `id` is new, the caller of this
    /// function gets the duty to check it too.
    pub async fn begin(
        &self,
        caller: &Caller,
        id: JobId,
    ) -> (watch::Receiver<Reply>, Option<Check>) {
        let permits = {
            let mut table = self.0.lock();
            if let Some(known) = table.find(caller, id) {
                return (known, None);
            }
            table.state_of(caller).permits.clone()
        };
        let permit = permits.acquire_owned().await.expect("the semaphore is never closed");
        let mut table = self.0.lock();
        if let Some(known) = table.find(caller, id) {
            return (known, None);
        }
        let (reply, receiver) = watch::channel(Reply::Pending);
        table.pending.insert(id, (caller.clone(), receiver.clone()));
        (receiver, Some(Check { id, reply, _permit: permit }))
    }

    /// Gives `reply` to those who wait for it, and keeps it for a while.
    pub fn finish(&self, check: Check, reply: Reply) {
        let mut table = self.0.lock();
        if let Some((caller, _)) = table.pending.remove(&check.id) {
            let replies = &mut table.state_of(&caller).replies;
            replies.push_back((Instant::now(), check.id, reply.clone()));
            let mut bytes: usize = replies.iter().map(|(.., reply)| held_bytes(reply)).sum();
            while bytes > MAX_REPLY_BYTES_OF_A_CALLER
                && replies.len() > 1
                && let Some((.., oldest)) = replies.pop_front()
            {
                bytes -= held_bytes(&oldest);
            }
        }
        table.expire();
        check.reply.send_replace(reply);
        drop(check);
    }
}

impl Table {
    fn find(&mut self, caller: &Caller, id: JobId) -> Option<watch::Receiver<Reply>> {
        self.expire();
        let reply = match self.pending.get(&id) {
            Some((first, reply)) if first == caller => return Some(reply.clone()),
            Some(_) => Error::Refused(format!("another user is submitting job {id}")).into(),
            None => self.callers.get(caller)?.replies.iter().find(|it| it.1 == id)?.2.clone(),
        };
        Some(watch::channel(reply).1)
    }

    fn state_of(&mut self, caller: &Caller) -> &mut CallerState {
        let permits = match caller {
            Caller::Operator => MAX_PENDING_OF_THE_OPERATOR,
            Caller::User(_) => MAX_PENDING_OF_A_USER,
        };
        self.callers.entry(caller.clone()).or_insert_with(|| CallerState {
            permits: Arc::new(Semaphore::new(permits)),
            replies: VecDeque::new(),
        })
    }

    /// Forgets old replies, and the callers that have none left and nothing pending.
    fn expire(&mut self) {
        self.callers.retain(|_, CallerState { permits, replies }| {
            replies.drain(..replies.partition_point(|(at, ..)| at.elapsed() > REPLY_KEPT_FOR));
            !replies.is_empty() || Arc::strong_count(permits) > 1
        });
    }
}

fn held_bytes(reply: &Reply) -> usize {
    let text_bytes = match reply {
        Reply::Refused(text) | Reply::Failed(text) => text.len(),
        _ => 0,
    };
    size_of::<(Instant, JobId, Reply)>() + text_bytes
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn begin(table: &Submissions, caller: &Caller, id: u64) -> Option<(Reply, Option<Check>)> {
        let (reply, check) = table.begin(caller, JobId(id)).now_or_never()?;
        Some((reply.borrow().clone(), check))
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_at_the_limit_waits_and_holds_up_nobody_else() {
        let (table, [ada, bo]) =
            (Submissions::default(), ["ada", "bo"].map(|it| Caller::User(it.into())));
        let mut checks: Vec<_> = (0..99).map_while(|id| begin(&table, &ada, id)?.1).collect();
        assert_eq!(checks.len(), MAX_PENDING_OF_A_USER);
        assert!(matches!(begin(&table, &bo, 0), Some((Reply::Refused(_), None))));
        assert!(matches!(begin(&table, &bo, 100), Some((_, Some(_)))));

        table.finish(checks.remove(0), Reply::Done);
        assert!(matches!(begin(&table, &ada, 0), Some((Reply::Done, None))), "it is checked once");
        assert!(matches!(begin(&table, &ada, 101), Some((_, Some(_)))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_long_refusals_displaces_only_its_own_replies() {
        let (table, ada) = (Submissions::default(), Caller::User("ada".into()));
        let submit =
            |caller, id, reply| table.finish(begin(&table, caller, id).unwrap().1.unwrap(), reply);
        submit(&Caller::Operator, 0, Reply::Done);
        (1..100).for_each(|id| submit(&ada, id, Reply::Refused("x".repeat(30_000))));
        assert_eq!(table.0.lock().callers[&ada].replies.len(), 4);
        assert!(matches!(begin(&table, &Caller::Operator, 0), Some((Reply::Done, None))));
    }
}
