//! Deduplicates submissions by their ids, so that a client which asks again gets the same response.
//!
//! Pending submissions and kept responses are limited for each caller alone, so no caller can use
//! up another's share. A caller at the limit is not refused: its further submissions wait in their
//! calls (backpressure; journal 050).

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use gridshift_failure::FailureKind;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, watch},
    time::Instant,
};

use crate::{Caller, Error, JobId, protocol::ClientResponse};

/// A user's jobs are planned one at a time, so more pending ones would only hold memory.
const MAX_PENDING_PER_USER: usize = 8;
const MAX_PENDING_FOR_OPERATOR: usize = 256;
/// A response is kept so that a late copy of a refused submission cannot start a job after all.
const RESPONSE_LIFETIME: Duration = Duration::from_secs(20);
const MAX_RESPONSE_BYTES_PER_CALLER: usize = 128 << 10;

#[derive(Default)]
pub(super) struct SubmissionDeduplicator(Mutex<DedupTable>);

#[derive(Default)]
struct DedupTable {
    pending: BTreeMap<JobId, (Caller, watch::Receiver<ClientResponse>)>,
    callers: BTreeMap<Caller, CallerState>,
}

struct CallerState {
    permits: Arc<Semaphore>,
    /// The latest responses, oldest first.
    responses: VecDeque<(Instant, JobId, ClientResponse)>,
}

/// Obliges its holder to process one submission, and to [finish](SubmissionDeduplicator::finish)
/// it.
pub(super) struct SubmissionTicket {
    id: JobId,
    response: watch::Sender<ClientResponse>,
    _permit: OwnedSemaphorePermit,
}

impl SubmissionDeduplicator {
    /// Returns where the response to the submission `id` will appear. If `id` is new, also returns
    /// the ticket for processing it.
    pub async fn begin(
        &self,
        caller: &Caller,
        id: JobId,
    ) -> (watch::Receiver<ClientResponse>, Option<SubmissionTicket>) {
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
        let (response, receiver) = watch::channel(ClientResponse::Pending);
        table.pending.insert(id, (caller.clone(), receiver.clone()));
        (receiver, Some(SubmissionTicket { id, response, _permit: permit }))
    }

    /// Gives `response` to all who wait for it, and keeps it for a while.
    pub fn finish(&self, ticket: SubmissionTicket, response: ClientResponse) {
        let mut table = self.0.lock();
        if let Some((caller, _)) = table.pending.remove(&ticket.id) {
            let responses = &mut table.state_of(&caller).responses;
            responses.push_back((Instant::now(), ticket.id, response.clone()));
            let mut bytes: usize =
                responses.iter().map(|(.., response)| held_bytes(response)).sum();
            while bytes > MAX_RESPONSE_BYTES_PER_CALLER
                && responses.len() > 1
                && let Some((.., oldest)) = responses.pop_front()
            {
                bytes -= held_bytes(&oldest);
            }
        }
        table.expire();
        ticket.response.send_replace(response);
        drop(ticket);
    }
}

impl DedupTable {
    fn find(&mut self, caller: &Caller, id: JobId) -> Option<watch::Receiver<ClientResponse>> {
        self.expire();
        let response = match self.pending.get(&id) {
            Some((first, response)) if first == caller => return Some(response.clone()),
            Some(_) => Error::refused(
                FailureKind::AccessDenied,
                format!("another user is submitting job {id}"),
            )
            .into(),
            None => {
                self.callers.get(caller)?.responses.iter().find(|entry| entry.1 == id)?.2.clone()
            }
        };
        Some(watch::channel(response).1)
    }

    fn state_of(&mut self, caller: &Caller) -> &mut CallerState {
        let permits = match caller {
            Caller::Operator => MAX_PENDING_FOR_OPERATOR,
            Caller::User(_) => MAX_PENDING_PER_USER,
        };
        self.callers.entry(caller.clone()).or_insert_with(|| CallerState {
            permits: Arc::new(Semaphore::new(permits)),
            responses: VecDeque::new(),
        })
    }

    /// Forgets old responses, and the callers that have none left and nothing pending.
    fn expire(&mut self) {
        self.callers.retain(|_, CallerState { permits, responses }| {
            responses
                .drain(..responses.partition_point(|(at, ..)| at.elapsed() > RESPONSE_LIFETIME));
            !responses.is_empty() || Arc::strong_count(permits) > 1
        });
    }
}

fn held_bytes(response: &ClientResponse) -> usize {
    let text_bytes = match response {
        ClientResponse::Refused(failure) | ClientResponse::Failed(failure) => {
            let fields = failure.objects.iter().chain(&failure.name);
            failure.to_string().len() + fields.map(String::len).sum::<usize>()
        }
        _ => 0,
    };
    size_of::<(Instant, JobId, ClientResponse)>() + text_bytes
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn begin(
        table: &SubmissionDeduplicator,
        caller: &Caller,
        id: u64,
    ) -> Option<(ClientResponse, Option<SubmissionTicket>)> {
        let (response, ticket) = table.begin(caller, JobId(id)).now_or_never()?;
        Some((response.borrow().clone(), ticket))
    }

    #[tokio::test(start_paused = true)]
    async fn a_user_at_the_limit_waits_and_holds_up_nobody_else() {
        let (table, [ada, bo]) = (
            SubmissionDeduplicator::default(),
            ["ada", "bo"].map(|user| Caller::User(user.into())),
        );
        let mut tickets: Vec<_> = (0..99).map_while(|id| begin(&table, &ada, id)?.1).collect();
        assert_eq!(tickets.len(), MAX_PENDING_PER_USER);
        assert!(matches!(begin(&table, &bo, 0), Some((ClientResponse::Refused(_), None))));
        assert!(matches!(begin(&table, &bo, 100), Some((_, Some(_)))));

        table.finish(tickets.remove(0), ClientResponse::Done);
        assert!(
            matches!(begin(&table, &ada, 0), Some((ClientResponse::Done, None))),
            "it is checked once"
        );
        assert!(matches!(begin(&table, &ada, 101), Some((_, Some(_)))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_long_refusals_displaces_only_its_own_responses() {
        let (table, ada) = (SubmissionDeduplicator::default(), Caller::User("ada".into()));
        let submit = |caller, id, response| {
            table.finish(begin(&table, caller, id).unwrap().1.unwrap(), response);
        };
        submit(&Caller::Operator, 0, ClientResponse::Done);
        let long = || Error::refused(FailureKind::Other, "x".repeat(30_000)).into();
        (1..100).for_each(|id| submit(&ada, id, long()));
        assert_eq!(table.0.lock().callers[&ada].responses.len(), 4);
        assert!(matches!(begin(&table, &Caller::Operator, 0), Some((ClientResponse::Done, None))));
    }
}
