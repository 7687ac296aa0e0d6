//! Fetching a batch's chunks from an object store ahead of the cores that decode them.
//!
//! ```text
//!   batch 7   fetch ░░░░░░ █ decode, send
//!   batch 8     fetch ░░░░░░ █
//!   batch 9       fetch ░░░░░░ █        a fetch holds memory, but no CPU permit
//! ```
//!
//! How far ahead depends on the store's request window, which grows with its latency, and on the
//! memory that can be borrowed. One round always fits in the attempt's own reservation.

use std::{collections::VecDeque, sync::Arc};

use gridshift_formats::{FetchMemory, Result};
use gridshift_runtime::{Reservation, Scope};
use gridshift_timing::Activity;
use tokio::sync::oneshot;
use tokio_util::sync::DropGuard;

use super::{cached_fetch::FetchedRound, context::ReaderContext, inputs::BatchInputs};
use crate::{Wait, health::Work};

/// Fetches the rounds of one batch in order. Dropping it ends the fetches and frees their memory.
pub(super) struct Prefetcher {
    context: Arc<ReaderContext>,
    inputs: Arc<BatchInputs>,
    memory: FetchMemory,
    /// The first round that has not been started.
    next_round: usize,
    started: VecDeque<oneshot::Receiver<Result<FetchedRound>>>,
    scope: Scope,
    _ends_scope: DropGuard,
}

impl Prefetcher {
    /// A prefetcher that begins with `first_round` once it is asked for that. `None` if the source
    /// needs no fetching, or no round is left.
    pub fn new(
        context: &Arc<ReaderContext>,
        inputs: &Arc<BatchInputs>,
        first_round: usize,
    ) -> Option<Self> {
        let memory = context
            .sizing()
            .reader
            .read_memory
            .fetch
            .filter(|_| first_round < inputs.rounds.len())?;
        let (scope, guard) = context.scope.child();
        Some(Self {
            context: context.clone(),
            inputs: inputs.clone(),
            memory,
            next_round: first_round,
            started: VecDeque::new(),
            scope,
            _ends_scope: guard,
        })
    }

    /// Waits for the next round. There must be one. If the wait is dropped, that round is still the next.
    pub async fn next(&mut self) -> Result<FetchedRound> {
        let context = self.context.clone();
        if self.started.is_empty() {
            let reservation =
                context.memory.fetching.reserve(context.sizing().reader.fetching_bytes);
            self.start(context.timer.wait(Activity::Memory, reservation).await);
        }
        self.run_ahead();
        let round = self.started.front_mut().expect("a round has been started");
        let _busy = context.report_state.busy.begin(Work::Task);
        let round = context.timer.wait(Activity::Store, round);
        let round = context.report_state.wait(Wait::Store, round).await;
        self.started.pop_front();
        match round {
            Ok(round) => round,
            // The attempt has ended, and this task is about to be cancelled.
            Err(_) => std::future::pending().await,
        }
    }

    /// The next round, if it has arrived.
    pub fn try_next(&mut self) -> Option<Result<FetchedRound>> {
        self.run_ahead();
        let round = self.started.front_mut()?.try_recv().ok()?;
        self.started.pop_front();
        Some(round)
    }

    /// Starts this batch's share of the request window, and one round more, as memory allows.
    fn run_ahead(&mut self) {
        let context = self.context.clone();
        let requests_per_round = self.memory.requests * context.budgets.capacity.cpu_permits();
        let rounds =
            1 + context.source.request_window().div_ceil(requests_per_round).max(1) as usize;
        while self.started.len() < rounds
            && self.next_round < self.inputs.rounds.len()
            && let Some(reservation) =
                context.memory.fetching.try_reserve(context.sizing().reader.fetching_bytes)
        {
            self.start(reservation);
        }
    }

    fn start(&mut self, mut reservation: Reservation) {
        let (context, (done, round)) = (self.context.clone(), oneshot::channel());
        let inputs = self.inputs.round(&context, self.next_round);
        let wanted = vec![self.inputs.wanted(&context, &inputs); inputs.len()];
        let numbers = self.inputs.numbers_in(self.next_round).to_vec();
        let stride =
            self.memory.stored_stride_bytes.unwrap_or(context.sizing().reader.stride_bytes);
        self.next_round += 1;
        self.started.push_back(round);
        self.scope.spawn(async move {
            let budgets = &context.budgets;
            let len = u64::from(context.sizing().batching.max_round_inputs()) * stride;
            let mut buffer = budgets.buffer_pool.carve(&mut reservation, len);
            let _http_client_memory = budgets.buffer_pool.buffer(reservation, 0);
            if let Some(cached) = &context.cached_fetch {
                let fetching =
                    cached.fetch(&context, &numbers, (inputs, wanted), buffer, stride as usize);
                done.send(Box::pin(fetching).await).ok();
                return;
            }
            let limits = context.fetch_limits();
            let chunks =
                context.source.fetch(&inputs, &wanted, &mut buffer, stride as usize, limits).await;
            done.send(chunks.map(|chunks| FetchedRound { buffer, chunks, copies: Vec::new() }))
                .ok();
        });
    }
}
