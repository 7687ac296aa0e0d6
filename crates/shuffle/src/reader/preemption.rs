//! Reading a batch in rounds, and yielding to other jobs between them.
//!
//! ```text
//!   long batch   █ █ █ █ ┄┄┄┄┄┄ paused ┄┄┄┄┄┄ █ █ █ █ █ send
//!   short job            █ █ █ █ ▒ commits
//! ```
//!
//! A batch with partial results may take many minutes, because those are sent only at its end. It
//! keeps them while it is paused, so yielding sends no more. Only if the short job cannot start for
//! lack of memory does a batch in borrowed memory give that back, and start again (journal 049).

use std::{pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use gridshift_events::Event;
use gridshift_formats::Result;
use gridshift_runtime::{CpuPermit, Reservation};
use gridshift_timing::Activity;
use tokio::{sync::SemaphorePermit, time::Instant};

use super::{
    Reader,
    batch::Batch,
    cached_fetch::{CachedFetch, FetchedRound},
    context::ReaderContext,
    in_flight::InFlightBatch,
    inputs::BatchInputs,
    prefetch::Prefetcher,
    routes::Routes,
};
use crate::{Wait, context::AttemptContext, wire::ReadRequest};

/// How long a batch that has given its memory back waits for a job ahead of it to start. If that
/// job still lacks memory, the batch goes on (journal 068).
const MAX_YIELD_TIME: Duration = Duration::from_secs(5);
/// How long a job with higher priority must have lacked memory before a batch that has just begun
/// gives up its own. By then owners have spilled, which is cheaper (journal 049).
const MIN_PREEMPTION_WAIT: Duration = Duration::from_millis(250);

/// A batch's CPU permit, and its place among the batches in memory.
pub(super) type Permits<'a> = (CpuPermit, SemaphorePermit<'a>);

/// A batch's next round, if it has been fetched, and the fetches of the rounds after it.
#[derive(Default)]
struct Fetches {
    round: Option<FetchedRound>,
    later: Option<Prefetcher>,
}

/// All that a batch has been granted when it starts to read.
struct BatchStart {
    routes: Arc<Routes>,
    inputs: Arc<BatchInputs>,
    fetches: Fetches,
    permit: CpuPermit,
    reservation: Reservation,
}

impl Reader {
    /// Reads all rounds of a batch, starting again if it is preempted. The blocks of its last round
    /// are still to be written. With the inputs of a `trial`, it reads only those.
    pub(super) async fn read_batch<'a>(
        self: &'a Arc<Self>,
        read: &ReadRequest,
        in_flight: &Arc<InFlightBatch>,
        trial: Option<Arc<BatchInputs>>,
    ) -> Result<(Batch, Permits<'a>)> {
        let context = &self.context;
        loop {
            let (routes, inputs) = match &trial {
                Some(inputs) => (Arc::default(), inputs.clone()),
                None => self.routes_and_inputs(read).await,
            };
            let admission = self.admit(&inputs);
            let (fetches, in_memory, permit, reservation) = tokio::select! {
                biased;
                () = self.starvation(), if context.sizing().reader.fetching_bytes > 0 => {
                    self.yield_memory(read).await;
                    continue;
                }
                admitted = admission => admitted?,
            };
            let start = BatchStart { routes, inputs, fetches, permit, reservation };
            let outcome = self.read_rounds(read, in_flight, start).await;
            let distrust =
                |cached: &CachedFetch| cached.distrust(context.batches.inputs(read.batch));
            if outcome.as_ref().is_err_and(|error| !error.is_transient())
                && context.cached_fetch.as_ref().is_some_and(distrust)
            {
                continue;
            }
            if let Some((batch, permit)) = outcome? {
                return Ok((batch, (permit, in_memory)));
            }
            drop(in_memory);
            self.yield_memory(read).await;
        }
    }

    async fn routes_and_inputs(&self, read: &ReadRequest) -> (Arc<Routes>, Arc<BatchInputs>) {
        let routes = self.routes.borrow().clone();
        let (context, request, table) = (self.context.clone(), read.clone(), routes.clone());
        let keeps = self.log.keeps();
        let inputs = move || Arc::new(BatchInputs::new(&context, &request, &table, keeps));
        (routes, if read.repair { self.context.scope.blocking(inputs).await } else { inputs() })
    }

    /// Returns once a job with higher priority has lacked memory for so long that fetched chunks
    /// must be dropped.
    async fn starvation(&self) {
        let AttemptContext { worker, priority, .. } = &**self.context;
        worker.budgets.memory_queue.starvation_ahead_of(priority, 2 * min_wait()).await;
    }

    /// After a batch has given its memory back, waits until the jobs with higher priority have
    /// theirs. If that was not enough it goes on, or both would wait for ever (journal 068).
    async fn yield_memory(&self, read: &ReadRequest) {
        let AttemptContext { worker, priority, .. } = &**self.context;
        Event::BatchPreempted { batch: read.batch }.emit();
        let (queue, began) = (&worker.budgets.memory_queue, Instant::now());
        while queue.is_starving_ahead_of(priority, min_wait()) {
            if began.elapsed() > MAX_YIELD_TIME {
                queue.stop_yielding(priority);
            }
            self.context.report_state.wait(Wait::OtherJobs, tokio::time::sleep(min_wait())).await;
        }
        self.context.wait_for_priority().await;
    }

    /// Waits for all that reading needs. A batch of one round is fetched first, so that it holds no
    /// CPU permit meanwhile. A long batch is not: it would hold memory that earlier batches need.
    async fn admit(
        &self,
        inputs: &Arc<BatchInputs>,
    ) -> Result<(Fetches, SemaphorePermit<'_>, CpuPermit, Reservation)> {
        let (context, mut fetches) = (&self.context, Fetches::default());
        if !context.sizing().batching.has_long_batches() {
            fetches.wait(context, inputs, 0).await?;
        }
        let in_memory = context.timer.wait(Activity::Queue, self.in_memory.acquire()).await;
        let (permit, reservation) = self.permit_and_reservation().await;
        Ok((fetches, in_memory.expect("the semaphore is never closed"), permit, reservation))
    }

    /// Waits for a CPU permit and for memory. It holds no permit while it waits for memory: a
    /// paused batch may have that memory, and need the permit.
    async fn permit_and_reservation(&self) -> (CpuPermit, Reservation) {
        let (context, bytes) = (&self.context, self.context.sizing().reader.reading_bytes);
        let permit = context.read_permit().await;
        if let Some(reservation) = context.memory.reading.try_reserve(bytes) {
            return (permit, reservation);
        }
        drop(permit);
        // This is not reported as a wait: an earlier batch has the memory, and reports what holds
        // it up.
        let reservation =
            context.timer.wait(Activity::Memory, context.memory.reading.reserve(bytes)).await;
        (context.read_permit().await, reservation)
    }

    /// Reads the rounds of a batch, and sends the blocks of all but the last. `None` if the batch
    /// had to give its memory back.
    async fn read_rounds(
        self: &Arc<Self>,
        read: &ReadRequest,
        in_flight: &Arc<InFlightBatch>,
        start: BatchStart,
    ) -> Result<Option<(Batch, CpuPermit)>> {
        let (context, memory_queue) = (&self.context, &self.context.budgets.memory_queue);
        let BatchStart { routes, inputs, fetches, mut permit, reservation } = start;
        let is_borrowed = context.memory.reading.is_borrowed(&reservation);
        let (mut began, mut cut_before) = (Instant::now(), self.cut_before.subscribe());
        let (mut batch, mut fetches) = {
            let (read, inputs) = (read.clone(), inputs.clone());
            let new = move |context: &ReaderContext| {
                Batch::new(context, &read, routes, inputs, reservation)
            };
            self.read_until_preempted(new, fetches, &mut permit, is_borrowed, began).await?
        };
        while !batch.is_read() {
            if batch.next_destination(context).is_some() {
                batch = self.write_frames(batch, in_flight).await;
            }
            if permit.is_claimed() || context.gate.is_behind_another_job() {
                Event::BatchPaused { batch: read.batch }.emit();
            }
            drop(permit);
            permit = loop {
                let starvation =
                    memory_queue.starvation_ahead_of(&context.priority, memory_wait(&batch));
                let (round, holds_fetches) =
                    (batch.rounds_read(), context.sizing().reader.fetching_bytes > 0);
                let resume = async {
                    context.wait_for_priority().await;
                    fetches.wait(context, &inputs, round).await?;
                    Result::<_>::Ok(context.read_permit().await)
                };
                let is_cut_due = batch.is_cut_due();
                tokio::select! {
                    biased;
                    () = cut_before.wait_for(|&before| is_cut_due || began < before).map(drop) => {
                        self.await_delivery(in_flight).await;
                        batch.cut();
                        if context.report_state.pending().is_leaving {
                            return Ok(Some((batch, CpuPermit::unmetered())));
                        }
                        batch = self.write_frames(batch, in_flight).await;
                        self.await_delivery(in_flight).await;
                        batch.read_on(context);
                        began = Instant::now();
                        continue;
                    }
                    () = starvation, if is_borrowed || holds_fetches => {}
                    permit = resume => break permit?,
                }
                if is_borrowed {
                    return Ok(None);
                }
                fetches = Fetches::default();
                self.yield_memory(read).await;
            };
            (batch, fetches) = self
                .read_until_preempted(|_| batch, fetches, &mut permit, is_borrowed, began)
                .await?;
        }
        Ok(Some((batch, permit)))
    }

    /// Reads rounds of `batch` while they have been fetched, no blocks are due, and no other job
    /// needs its CPU permit or its memory. The compute thread checks that itself: on a busy
    /// machine, changing threads for each round made a mean a third slower (journal 049).
    async fn read_until_preempted(
        &self,
        batch: impl FnOnce(&ReaderContext) -> Batch + Send + 'static,
        mut fetches: Fetches,
        permit: &mut CpuPermit,
        is_borrowed: bool,
        began: Instant,
    ) -> Result<(Batch, Fetches)> {
        let (context, permit_number) = (self.context.clone(), permit.number());
        let cut_before = self.cut_before.subscribe();
        let reading = self.context.compute(Activity::Filtering, move || {
            let (mut batch, budgets, priority) =
                (batch(&context), &context.budgets, &context.priority);
            while fetches.has_round(&context)? {
                let _waiting = context.report_state.waiting(Wait::Store);
                batch.read_round(&context, fetches.round.take())?;
                // An attempt that has ended has lost its permit too, so this also stops its work.
                if batch.is_read()
                    || batch.is_cut_due()
                    || began < *cut_before.borrow()
                    || batch.next_destination(&context).is_some()
                    || budgets.cpu_permits.is_preempted(permit_number)
                    || context.gate.is_behind_another_job()
                    || is_borrowed
                        && budgets.memory_queue.is_starving_ahead_of(priority, memory_wait(&batch))
                {
                    break;
                }
            }
            Ok((batch, fetches))
        });
        // A thread that waits for a slow file system needs no core, and cannot be asked to stop.
        let (mut reading, reads_files) =
            (pin!(reading), self.context.sizing().reader.read_memory.fetch.is_none());
        tokio::select! {
            biased;
            read = &mut reading => return read,
            () = self.context.gate.until_store_bound(), if reads_files => *permit = CpuPermit::unmetered(),
        }
        reading.await
    }
}

impl Fetches {
    /// Waits until `round`, which is the next to be read, has been fetched if it needs to be.
    async fn wait(
        &mut self,
        context: &Arc<ReaderContext>,
        inputs: &Arc<BatchInputs>,
        round: usize,
    ) -> Result<()> {
        self.later = self.later.take().or_else(|| Prefetcher::new(context, inputs, round));
        if let (None, Some(later)) = (&self.round, &mut self.later) {
            self.round = Some(later.next().await?);
        }
        Ok(())
    }

    /// Whether the next round can be read now.
    fn has_round(&mut self, context: &ReaderContext) -> Result<bool> {
        if self.round.is_none() {
            self.round = self.later.as_mut().and_then(Prefetcher::try_next).transpose()?;
        }
        Ok(self.round.is_some() || context.sizing().reader.read_memory.fetch.is_none())
    }
}

fn min_wait() -> Duration {
    MIN_PREEMPTION_WAIT
}

/// How long a job with higher priority must lack memory before `batch` gives up its own. A batch
/// that is nearly read waits twice as long, so those with the least to lose go first.
fn memory_wait(batch: &Batch) -> Duration {
    min_wait().mul_f64(1.0 + batch.share_read())
}
