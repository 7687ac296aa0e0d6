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

use gridshift_timing::Activity;

use super::{Reader, batch::Batch, crash_marker};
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

/// A batch that is read, the routes that it was read for, and its turn at the cores.
pub(super) type ReadBatch = (Batch, Arc<Routes>, Turn);

impl Reader {
    /// Reads all of a batch, as often as it must start again.
    pub(super) async fn read_batch(
        self: &Arc<Self>,
        read: &Read,
    ) -> gridshift_store::Result<ReadBatch> {
        let desk = &self.desk;
        loop {
            let (turn, room) = self.turn_and_room().await;
            let reading = self.read_rounds(read, turn, room);
            let outcome = if read.needs_crash_marker {
                crash_marker::during(desk, read.batch, reading).await
            } else {
                reading.await
            };
            if let Some(batch) = outcome? {
                return Ok(batch);
            }
            tracing::debug!(read.batch, "a batch gives its memory to another job");
            desk.give_way().await;
        }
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
        mut turn: Turn,
        room: Room,
    ) -> gridshift_store::Result<Option<ReadBatch>> {
        let (desk, memory_queue) = (&self.desk, &self.desk.site.budgets.memory_queue);
        let (routes, is_borrowed) = (self.routes.borrow().clone(), desk.reading.is_borrowed(&room));
        let mut batch = {
            let (read, routes) = (read.clone(), routes.clone());
            let new = move |desk: &Desk| Batch::new(desk, &read, &routes, room);
            self.read_until_preempted(new, turn.number(), is_borrowed).await?
        };
        while batch.share_read() < 1.0 {
            drop(turn);
            let starvation = memory_queue.starvation_ahead_of(&desk.rank, memory_wait(&batch));
            let resume = async {
                desk.give_way().await;
                desk.turn().await
            };
            turn = tokio::select! {
                biased;
                () = starvation, if is_borrowed => return Ok(None),
                turn = resume => turn,
            };
            batch = self.read_until_preempted(|_| batch, turn.number(), is_borrowed).await?;
        }
        Ok(Some((batch, routes, turn)))
    }

    /// Reads at least one round of `batch`, and goes on for as long as no other job needs its turn
    /// or its memory. The thread asks that itself: on a busy machine, a change of thread for each
    /// round made a mean a third slower.
    async fn read_until_preempted(
        &self,
        batch: impl FnOnce(&Desk) -> Batch + Send + 'static,
        turn_number: u64,
        is_borrowed: bool,
    ) -> gridshift_store::Result<Batch> {
        let desk = self.desk.clone();
        let reading = self.desk.compute(Activity::Filtering, move || {
            let (mut batch, budgets, rank) = (batch(&desk), &desk.site.budgets, &desk.rank);
            loop {
                let _waiting = desk.outbox.waiting(Wait::Store);
                batch.read_round(&desk)?;
                // The turn of an attempt that has ended is gone too, so this also stops its work.
                if batch.share_read() >= 1.0
                    || budgets.turns.is_preempted(turn_number)
                    || budgets.precedence.is_behind_another_job(rank)
                    || is_borrowed
                        && budgets.memory_queue.is_starving_ahead_of(rank, memory_wait(&batch))
                {
                    return Ok(batch);
                }
            }
        });
        self.desk.site.drag.during(reading).await
    }
}

fn memory_wait(batch: &Batch) -> Duration {
    MIN_MEMORY_WAIT.mul_f64(1.0 + batch.share_read())
}
