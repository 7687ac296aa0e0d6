//! The node's side of a query: it waits for a turn, and has a sandboxed subprocess answer (journal 4501).
//!
//! Only `plan` asks the coordinator anything, as the command does.

use std::time::Duration;

use futures::FutureExt;
use gridshift_failure::FailureKind;
use gridshift_runtime::{Capacity, SandboxError};
use http::StatusCode;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    call::Call,
    limits::Admission,
    pacing::QueryPacing,
    query::{AnswerQuery, Query, QueryKind, QueryOutcome},
    response::{self, Rejection, Response},
};
use crate::{
    Error,
    coordinator::jobs::{MAX_INDEX_ROUNDS, PlanError},
};

/// How long a query waits for its user's other queries, or for their rate, before it is refused.
const MAX_QUEUE_WAIT: Duration = Duration::from_secs(20);
/// How often a query that waits for its user's rate looks whether the node's jobs have ended.
const JOB_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The most that is charged for a subprocess which does not say what it took. It is its limit.
const MAX_UNREPORTED_CPU: Duration = Duration::from_secs(5);
/// A query that takes longer mostly waits for a store, and leaves its turn to the next.
const MAX_TURN: Duration = Duration::from_millis(500);
/// An answer is read from a pipe into a buffer that doubles, and is then decoded.
const COPIES_OF_AN_ANSWER: u64 = 3;
/// Before its answer's length is known, a query reserves its user's memory divided by this, if that is free.
const FIRST_RESERVATION_DIVISOR: u64 = 4;
const MAX_FIRST_RESERVATION_BYTES: u64 = 24 << 20;

/// Runs the queries of one node.
pub(super) struct QueryRunner {
    /// Half of the node's threads. Users take turns, since each has only a few queries in the queue.
    turns: Semaphore,
    pacing: QueryPacing,
    first_reservation_bytes: u64,
}

impl QueryRunner {
    pub fn new(node: Capacity, user_memory_bytes: u64) -> Self {
        Self {
            turns: Semaphore::new((node.threads as usize).div_ceil(2)),
            pacing: QueryPacing::new(node.threads),
            first_reservation_bytes: (user_memory_bytes / FIRST_RESERVATION_DIVISOR)
                .min(MAX_FIRST_RESERVATION_BYTES),
        }
    }

    pub async fn run(&self, call: &mut Call<'_>, kind: QueryKind) -> Result<Response, Rejection> {
        let (body, user) = (call.body().await?, call.admission.user.clone());
        let _own_turn = (timeout(MAX_QUEUE_WAIT, user.queries.acquire()).await)
            .map_err(|_| Rejection::at_limit("your other queries are still running"))?;
        self.wait_for_rate(call).await?;
        let policy = call.policy().await?;
        let mut query = AnswerQuery {
            kind,
            body,
            user: call.user.clone(),
            cluster: call.node.store().location.clone(),
            grants: policy.grants_json(),
            max_answer_bytes: 0,
            id: rand::random(),
            settle_time: call.node.settle_time(),
            precomputed: Vec::new(),
            forecast: None,
        };
        if kind == QueryKind::Plan
            && let Query::Plan(source, _) = Query::parse(kind, &query.body)?
        {
            query.precomputed = call.client.find_precomputed(source).await?.1;
        }
        let answer = self.answer(call, &mut query).await;
        // A user can make a query take as long as they like, and an error tells something too.
        call.token.check().await?;
        if call.policy().await?.withdraws_from(&call.user, &policy) {
            return Err(Rejection::busy("the policy has changed meanwhile"));
        }
        let answer = answer?;
        drop(query);
        call.admission.keep_only(answer.len() as u64);
        Ok(response::json_bytes(answer))
    }

    /// Waits while the user is ahead of their rate, and the node has a job.
    async fn wait_for_rate(&self, call: &Call<'_>) -> Result<(), Rejection> {
        loop {
            let delay = self.pacing.delay(&call.user);
            if delay.is_zero() || !has_jobs(call) {
                return Ok(());
            }
            if delay > MAX_QUEUE_WAIT {
                let problem = "your queries have had their share of a node that is running jobs";
                return Err(Rejection::at_limit(problem));
            }
            sleep(delay.min(JOB_POLL_INTERVAL)).await;
        }
    }

    /// Runs `query` until it has indexed all files, and has had what else it asks for.
    async fn answer(
        &self,
        call: &Call<'_>,
        query: &mut AnswerQuery,
    ) -> Result<bytes::Bytes, Rejection> {
        for _ in 0..MAX_INDEX_ROUNDS {
            match self.run_once(call, query).await? {
                Ok(QueryOutcome::Answer(json)) => return Ok(json),
                Ok(QueryOutcome::TooLong(bytes)) => {
                    // A date or a prediction in the answer may get a digit longer.
                    let bytes = bytes + 1024;
                    call.reserve(COPIES_OF_AN_ANSWER * (bytes - query.max_answer_bytes)).await?;
                    query.max_answer_bytes = bytes;
                }
                Ok(QueryOutcome::NeedsForecast(question)) => {
                    query.forecast = Some(call.client.forecast(question).await?);
                }
                Ok(QueryOutcome::Replaced(failure)) => {
                    return Err(Rejection::new(StatusCode::GONE, failure));
                }
                Err(PlanError::Unfinished(_)) => {}
                Err(PlanError::Refused(refusal)) => return Err(Error::Refused(refusal).into()),
                Err(PlanError::Failed(failure)) => return Err(Error::Failed(failure).into()),
            }
        }
        Err(Rejection::busy("the source's files are still being indexed"))
    }

    async fn run_once(
        &self,
        call: &Call<'_>,
        query: &mut AnswerQuery,
    ) -> Result<Result<QueryOutcome, PlanError>, Rejection> {
        let turn = self.turns.acquire().await;
        if query.max_answer_bytes == 0 {
            let has_more = call.admission.try_reserve(self.first_reservation_bytes);
            let bytes = if has_more { self.first_reservation_bytes } else { Admission::FREE_BYTES };
            query.max_answer_bytes = bytes / COPIES_OF_AN_ANSWER;
        }
        let pacing = has_jobs(call).then_some(&self.pacing);
        let mut bill = Bill { pacing, user: &call.user, began: Instant::now(), cpu: None };
        let (host, sandbox) = call.node.host_and_sandbox();
        let mut running = sandbox.run(host, &*query).boxed();
        let in_turn = timeout(MAX_TURN, &mut running).await;
        drop(turn);
        let outcome = match in_turn {
            Ok(outcome) => outcome,
            Err(_) => running.await,
        };
        bill.cpu = outcome.as_ref().ok().map(|&(_, cpu)| cpu);
        outcome.map(|(outcome, _)| outcome).map_err(|error| match error {
            SandboxError::NoFreeMemory => Rejection::busy(&error.to_string()),
            SandboxError::TooLarge(_) => {
                let problem = format!(
                    "the query cannot be answered: {error}\n  \
                     Check the source's metadata, or ask for less at a time."
                );
                Error::refused(FailureKind::InsufficientResources, problem).into()
            }
            SandboxError::Process(error) => {
                let is_late = error.kind() == std::io::ErrorKind::TimedOut;
                let kind = if is_late { FailureKind::StoreFailed } else { FailureKind::Internal };
                Error::failed(kind, format!("the query cannot be answered: {error}")).into()
            }
        })
    }
}

fn has_jobs(call: &Call<'_>) -> bool {
    !call.node.worker_status().attempts.is_empty()
}

/// Charges a user for one subprocess when it is dropped, so also if their client hangs up.
struct Bill<'a> {
    /// `None` on a node without jobs, where queries are free.
    pacing: Option<&'a QueryPacing>,
    user: &'a str,
    began: Instant,
    /// What the subprocess has reported. Otherwise the time since it `began` counts.
    cpu: Option<Duration>,
}

impl Drop for Bill<'_> {
    fn drop(&mut self) {
        if let Some(pacing) = self.pacing {
            let cpu = self.cpu.unwrap_or_else(|| self.began.elapsed().min(MAX_UNREPORTED_CPU));
            pacing.charge(self.user, cpu);
        }
    }
}
