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
    budget::{Room, Turn},
    desk::Desk,
    protocol::{Read, Routes},
};

/// How long a job ahead must have lacked memory before a batch that has just begun gives its own
/// back. By then owners have spilled, which is cheaper. A batch that is nearly read waits twice
/// as long, so those with the least to lose go first.
const MIN_MEMORY_WAIT: Duration = Duration::from_millis(250);

/// A batch's turn at the cores, and its place among the batches in memory.
pub(super) type Permits<'a> = (Turn, SemaphorePermit<'a>);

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
        read: &Read,
    ) -> Result<(Batch, Arc<Routes>, Permits<'_>)> {
        let desk = &self.desk;
        loop {
            let (routes, inputs) = self.routes_and_inputs(read).await;
            let admission = self.admit(&inputs);
            let (fetches, in_memory, turn, room) = tokio::select! {
                biased;
                () = self.starvation(), if desk.sizing().fetching_bytes > 0 => {
                    self.make_room(read).await;
                    continue;
                }
                admitted = admission => admitted?,
            };
            let reading = self.read_rounds(read, &routes, &inputs, fetches, turn, room);
            let outcome = if read.needs_crash_marker {
                crash_marker::during(desk, read.batch, reading).await
            } else {
                reading.await
            };
            if let Some((batch, turn)) = outcome? {
                return Ok((batch, routes, (turn, in_memory)));
            }
            drop(in_memory);
            self.make_room(read).await;
        }
    }

    async fn routes_and_inputs(&self, read: &Read) -> (Arc<Routes>, Arc<BatchInputs>) {
        let routes = self.routes.borrow().clone();
        let (desk, order, used) = (self.desk.clone(), read.clone(), routes.clone());
        let inputs = move || Arc::new(Batch::inputs(&desk, &order, &used));
        (routes, if read.repair { self.desk.scope.blocking(inputs).await } else { inputs() })
    }

    /// Returns once a job ahead has lacked memory for so long that fetched chunks are dropped.
    async fn starvation(&self) {
        let Desk { site, rank, .. } = &*self.desk;
        site.budgets.memory_queue.starvation_ahead_of(rank, 2 * MIN_MEMORY_WAIT).await;
    }

    /// Waits after a batch has given its memory back, until the jobs ahead have had theirs.
    async fn make_room(&self, read: &Read) {
        let Desk { site, rank, .. } = &*self.desk;
        Event::BatchPreempted { batch: read.batch }.emit();
        while site.budgets.memory_queue.is_starving_ahead_of(rank, MIN_MEMORY_WAIT) {
            self.desk.outbox.wait(Wait::OtherJobs, tokio::time::sleep(MIN_MEMORY_WAIT)).await;
        }
        self.desk.give_way().await;
    }

    /// Waits for all that reading needs. A batch of one round is fetched first, so that it holds no
    /// turn meanwhile. A folded one is not: it would hold memory that the batches before it need.
    async fn admit(
        &self,
        inputs: &Arc<BatchInputs>,
    ) -> Result<(Fetches, SemaphorePermit<'_>, Turn, Room)> {
        let (desk, mut fetches) = (&self.desk, Fetches::default());
        if !desk.sizing().fold {
            fetches.wait(desk, inputs, 0).await?;
        }
        let in_memory = desk.timer.wait(Activity::Queue, self.in_memory.acquire()).await;
        let (turn, room) = self.turn_and_room().await;
        Ok((fetches, in_memory.expect("the semaphore is never closed"), turn, room))
    }

    /// Holds no turn while it waits for memory: a paused batch may have that, and need the turn.
    async fn turn_and_room(&self) -> (Turn, Room) {
        let (desk, bytes) = (&self.desk, self.desk.sizing().reading_bytes);
        let turn = desk.turn().await;
        if let Some(room) = desk.reading.try_take(bytes) {
            return (turn, room);
        }
        drop(turn);
        // Not shown as a wait: an earlier batch has the room, and shows what it is held up by.
        let room = desk.timer.wait(Activity::Memory, desk.reading.take(bytes)).await;
        (desk.turn().await, room)
    }

    /// `None` if the batch had to give its memory back.
    async fn read_rounds(
        &self,
        read: &Read,
        routes: &Arc<Routes>,
        inputs: &Arc<BatchInputs>,
        fetches: Fetches,
        mut turn: Turn,
        room: Room,
    ) -> Result<Option<(Batch, Turn)>> {
        let (desk, memory_queue) = (&self.desk, &self.desk.site.budgets.memory_queue);
        let is_borrowed = desk.reading.is_borrowed(&room);
        let (mut batch, mut fetches) = {
            let (read, routes, inputs) = (read.clone(), routes.clone(), inputs.clone());
            let new = move |desk: &Desk| Batch::new(desk, &read, &routes, inputs, room);
            self.read_until_preempted(new, fetches, turn.number(), is_borrowed).await?
        };
        while !batch.is_read() {
            drop(turn);
            turn = loop {
                let starvation = memory_queue.starvation_ahead_of(&desk.rank, memory_wait(&batch));
                let (round, holds_fetches) =
                    (batch.rounds_read(), desk.sizing().fetching_bytes > 0);
                let resume = async {
                    desk.give_way().await;
                    fetches.wait(desk, inputs, round).await?;
                    Result::<_>::Ok(desk.turn().await)
                };
                tokio::select! {
                    biased;
                    () = starvation, if is_borrowed || holds_fetches => {}
                    turn = resume => break turn?,
                }
                if is_borrowed {
                    return Ok(None);
                }
                fetches = Fetches::default();
                self.make_room(read).await;
            };
            (batch, fetches) =
                self.read_until_preempted(|_| batch, fetches, turn.number(), is_borrowed).await?;
        }
        Ok(Some((batch, turn)))
    }

    /// Reads rounds of `batch` for as long as they have been fetched and no other job needs its turn
    /// or its memory. The thread asks that itself: on a busy machine, a change of thread for each
    /// round made a mean a third slower.
    async fn read_until_preempted(
        &self,
        batch: impl FnOnce(&Desk) -> Batch + Send + 'static,
        mut fetches: Fetches,
        turn_number: u64,
        is_borrowed: bool,
    ) -> Result<(Batch, Fetches)> {
        let desk = self.desk.clone();
        let reading = self.desk.compute(Activity::Filtering, move || {
            let (mut batch, budgets, rank) = (batch(&desk), &desk.site.budgets, &desk.rank);
            while fetches.has_round(&desk)? {
                let _waiting = desk.outbox.waiting(Wait::Store);
                batch.read_round(&desk, fetches.round.take())?;
                // The turn of an attempt that has ended is gone too, so this also stops its work.
                if batch.is_read()
                    || budgets.turns.is_preempted(turn_number)
                    || budgets.precedence.is_behind_another_job(rank)
                    || is_borrowed
                        && budgets.memory_queue.is_starving_ahead_of(rank, memory_wait(&batch))
                {
                    break;
                }
            }
            Ok((batch, fetches))
        });
        self.desk.site.drag.during(reading).await
    }
}

impl Fetches {
    /// Waits until `round`, which is the next to be read, has been fetched if it needs to be.
    async fn wait(
        &mut self,
        desk: &Arc<Desk>,
        inputs: &Arc<BatchInputs>,
        round: usize,
    ) -> Result<()> {
        self.later = self.later.take().or_else(|| Prefetcher::new(desk, inputs, round));
        if let (None, Some(later)) = (&self.round, &mut self.later) {
            self.round = Some(later.next().await?);
        }
        Ok(())
    }

    /// Whether the next round can be read now.
    fn has_round(&mut self, desk: &Desk) -> Result<bool> {
        if self.round.is_none() {
            self.round = self.later.as_mut().and_then(Prefetcher::try_next).transpose()?;
        }
        Ok(self.round.is_some() || desk.sizing().read_memory.fetch.is_none())
    }
}

fn memory_wait(batch: &Batch) -> Duration {
    MIN_MEMORY_WAIT.mul_f64(1.0 + batch.share_read())
}
