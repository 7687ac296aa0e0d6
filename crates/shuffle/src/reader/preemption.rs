//! Reading a batch in rounds, and yielding to other jobs between them.
//!
//! ```text
//!   folded batch   █ █ █ █ ┄┄┄┄┄┄ paused ┄┄┄┄┄┄ █ █ █ █ █ pack
//!   short job              █ █ █ █ ▒ commits
//! ```
//!
//! A folded batch may take many minutes, because its accumulators are sent only at its end. It
//! pauses with them, so yielding sends no more. Only if the short job cannot start for lack of
//! memory does a batch in borrowed memory give that back, and start again (journal 049).

use std::{sync::Arc, time::Duration};

use gridshift_events::Event;
use gridshift_formats::Result;
use gridshift_runtime::{CpuPermit, Reservation};
use gridshift_timing::Activity;
use tokio::sync::SemaphorePermit;

use super::{
    Reader,
    batch::Batch,
    crash_marker,
    inputs::BatchInputs,
    prefetch::{FetchedRound, Prefetcher},
};
use crate::{
    Wait,
    wire::{ReadRequest, RoutingTable},
    worker::AttemptContext,
};

/// How long a job ahead must have lacked memory before a batch that has just begun gives its own
/// back. By then owners have spilled, which is cheaper. A batch that is nearly read waits twice
/// as long, so those with the least to lose go first.
const MIN_MEMORY_WAIT: Duration = Duration::from_millis(250);

/// A batch's turn at the cores, and its place among the batches in memory.
pub(super) type Permits<'a> = (CpuPermit, SemaphorePermit<'a>);

/// A batch's next round, if it has been fetched, and the fetches of the rounds after it.
#[derive(Default)]
struct Fetches {
    round: Option<FetchedRound>,
    later: Option<Prefetcher>,
}

impl Reader {
    /// Reads all of a batch, as often as it must start again. Also returns the routes that it was
    /// read for.
    pub(super) async fn read_batch(
        &self,
        read: &ReadRequest,
    ) -> Result<(Batch, Arc<RoutingTable>, Permits<'_>)> {
        let context = &self.context;
        loop {
            let (routes, inputs) = self.routes_and_inputs(read).await;
            let admission = self.admit(&inputs);
            let (fetches, in_memory, permit, reservation) = tokio::select! {
                biased;
                () = self.starvation(), if context.sizing().fetching_bytes > 0 => {
                    self.make_room(read).await;
                    continue;
                }
                admitted = admission => admitted?,
            };
            let reading = self.read_rounds(read, &routes, &inputs, fetches, permit, reservation);
            let outcome = if read.needs_crash_marker {
                crash_marker::during(context, read.batch, reading).await
            } else {
                reading.await
            };
            if let Some((batch, permit)) = outcome? {
                return Ok((batch, routes, (permit, in_memory)));
            }
            drop(in_memory);
            self.make_room(read).await;
        }
    }

    async fn routes_and_inputs(&self, read: &ReadRequest) -> (Arc<RoutingTable>, Arc<BatchInputs>) {
        let routes = self.routes.borrow().clone();
        let (context, order, used) = (self.context.clone(), read.clone(), routes.clone());
        let inputs = move || Arc::new(Batch::inputs(&context, &order, &used));
        (routes, if read.repair { self.context.scope.blocking(inputs).await } else { inputs() })
    }

    /// Returns once a job ahead has lacked memory for so long that fetched chunks are dropped.
    async fn starvation(&self) {
        let AttemptContext { worker, priority, .. } = &*self.context;
        worker.budgets.memory_queue.starvation_ahead_of(priority, 2 * MIN_MEMORY_WAIT).await;
    }

    /// Waits after a batch has given its memory back, until the jobs ahead have had theirs.
    async fn make_room(&self, read: &ReadRequest) {
        let AttemptContext { worker, priority, .. } = &*self.context;
        Event::BatchPreempted { batch: read.batch }.emit();
        while worker.budgets.memory_queue.is_starving_ahead_of(priority, MIN_MEMORY_WAIT) {
            self.context
                .report_state
                .wait(Wait::OtherJobs, tokio::time::sleep(MIN_MEMORY_WAIT))
                .await;
        }
        self.context.wait_for_priority().await;
    }

    /// Waits for all that reading needs. A batch of one round is fetched first, so that it holds no
    /// turn meanwhile. A folded one is not: it would hold memory that the batches before it need.
    async fn admit(
        &self,
        inputs: &Arc<BatchInputs>,
    ) -> Result<(Fetches, SemaphorePermit<'_>, CpuPermit, Reservation)> {
        let (context, mut fetches) = (&self.context, Fetches::default());
        if !context.sizing().fold {
            fetches.wait(context, inputs, 0).await?;
        }
        let in_memory = context.timer.wait(Activity::Queue, self.in_memory.acquire()).await;
        let (permit, reservation) = self.permit_and_reservation().await;
        Ok((fetches, in_memory.expect("the semaphore is never closed"), permit, reservation))
    }

    /// Holds no turn while it waits for memory: a paused batch may have that, and need the turn.
    async fn permit_and_reservation(&self) -> (CpuPermit, Reservation) {
        let (context, bytes) = (&self.context, self.context.sizing().reading_bytes);
        let permit = context.cpu_permit().await;
        if let Some(reservation) = context.memory.reading.try_reserve(bytes) {
            return (permit, reservation);
        }
        drop(permit);
        // Not shown as a wait: an earlier batch has the room, and shows what it is held up by.
        let reservation =
            context.timer.wait(Activity::Memory, context.memory.reading.reserve(bytes)).await;
        (context.cpu_permit().await, reservation)
    }

    /// `None` if the batch had to give its memory back.
    async fn read_rounds(
        &self,
        read: &ReadRequest,
        routes: &Arc<RoutingTable>,
        inputs: &Arc<BatchInputs>,
        fetches: Fetches,
        mut permit: CpuPermit,
        reservation: Reservation,
    ) -> Result<Option<(Batch, CpuPermit)>> {
        let (context, memory_queue) = (&self.context, &self.context.budgets.memory_queue);
        let is_borrowed = context.memory.reading.is_borrowed(&reservation);
        let (mut batch, mut fetches) = {
            let (read, routes, inputs) = (read.clone(), routes.clone(), inputs.clone());
            let new = move |context: &AttemptContext| {
                Batch::new(context, &read, &routes, inputs, reservation)
            };
            self.read_until_preempted(new, fetches, permit.number(), is_borrowed).await?
        };
        while !batch.is_read() {
            drop(permit);
            permit = loop {
                let starvation =
                    memory_queue.starvation_ahead_of(&context.priority, memory_wait(&batch));
                let (round, holds_fetches) =
                    (batch.rounds_read(), context.sizing().fetching_bytes > 0);
                let resume = async {
                    context.wait_for_priority().await;
                    fetches.wait(context, inputs, round).await?;
                    Result::<_>::Ok(context.cpu_permit().await)
                };
                tokio::select! {
                    biased;
                    () = starvation, if is_borrowed || holds_fetches => {}
                    permit = resume => break permit?,
                }
                if is_borrowed {
                    return Ok(None);
                }
                fetches = Fetches::default();
                self.make_room(read).await;
            };
            (batch, fetches) =
                self.read_until_preempted(|_| batch, fetches, permit.number(), is_borrowed).await?;
        }
        Ok(Some((batch, permit)))
    }

    /// Reads rounds of `batch` for as long as they have been fetched and no other job needs its turn
    /// or its memory. The thread asks that itself: on a busy machine, a change of thread for each
    /// round made a mean a third slower.
    async fn read_until_preempted(
        &self,
        batch: impl FnOnce(&AttemptContext) -> Batch + Send + 'static,
        mut fetches: Fetches,
        permit_number: u64,
        is_borrowed: bool,
    ) -> Result<(Batch, Fetches)> {
        let context = self.context.clone();
        let reading = self.context.compute(Activity::Filtering, move || {
            let (mut batch, budgets, priority) =
                (batch(&context), &context.budgets, &context.priority);
            while fetches.has_round(&context)? {
                let _waiting = context.report_state.waiting(Wait::Store);
                batch.read_round(&context, fetches.round.take())?;
                // The turn of an attempt that has ended is gone too, so this also stops its work.
                if batch.is_read()
                    || budgets.cpu_permits.is_preempted(permit_number)
                    || budgets.priority_gate.is_behind_another_job(priority)
                    || is_borrowed
                        && budgets.memory_queue.is_starving_ahead_of(priority, memory_wait(&batch))
                {
                    break;
                }
            }
            Ok((batch, fetches))
        });
        self.context.worker.stragglers.during(reading).await
    }
}

impl Fetches {
    /// Waits until `round`, which is the next to be read, has been fetched if it needs to be.
    async fn wait(
        &mut self,
        context: &Arc<AttemptContext>,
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
    fn has_round(&mut self, context: &AttemptContext) -> Result<bool> {
        if self.round.is_none() {
            self.round = self.later.as_mut().and_then(Prefetcher::try_next).transpose()?;
        }
        Ok(self.round.is_some() || context.sizing().read_memory.fetch.is_none())
    }
}

fn memory_wait(batch: &Batch) -> Duration {
    MIN_MEMORY_WAIT.mul_f64(1.0 + batch.share_read())
}
