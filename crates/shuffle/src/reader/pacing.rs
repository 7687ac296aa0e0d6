//! When a reader may turn its next round into blocks (journal 1302).
//!
//! A reader waits for most owners, and never for the slowest, whose blocks wait in the log.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::{StreamExt, stream};
use gridshift_timing::Activity;
use tokio::time::timeout;

use super::{Reader, context::ReaderContext, in_flight::InFlightBatch};
use crate::Wait;

/// The share of the owners that a reader does not wait for.
const SLOW_OWNER_SHARE: f64 = 0.25;
/// Delivery may lag by the rounds so far divided by this. Feedback is then late by no larger a share.
const LAG_DIVISOR: u32 = 8;
/// The most rounds that delivery may lag by on that account.
const MAX_LAG_ROUNDS: u32 = 4;
/// A reader asks for the first feedback if its share of the owners' sample is at most so many inputs.
/// With a larger share, it soon comes with an acknowledgement anyway.
const MAX_SAMPLE_INPUTS: u32 = 4;
/// Readers together send this much more than the sample, so that it need not wait for the slowest.
const SAMPLE_MARGIN: f64 = 1.15;
/// Asking is worth its message if an input has a frame's target length divided by this for each owner.
const ASKING_DIVISOR: u64 = 5;
/// How many owners a reader asks at one time.
const CONCURRENT_ASKS: usize = 24;
/// A reader waits for the first feedback for at most so many peer timeouts.
const FIRST_FEEDBACK_PATIENCE: u32 = 4;

/// How many rounds this reader sends before it waits for the first feedback. `None` if it does not wait.
/// Inputs that are large enough for waiting come one to a round at first.
pub(super) fn sample_rounds(context: &ReaderContext) -> Option<u32> {
    let (sub_shuffle, sizing) = (context.sub_shuffle(), context.sizing());
    let (tile, readers) = (sub_shuffle.tile(0), sizing.exchange.readers.max(1));
    if !sizing.exchange.uses_feedback
        || sizing.reader.stride_bytes / u64::from(readers)
            < sizing.frames.target_bytes / ASKING_DIVISOR
    {
        return None;
    }
    let shares = context.exchange.feedback_schedule(&tile, context.attempt.task.draws(&tile, 0));
    let inputs = (SAMPLE_MARGIN * shares.first()? * f64::from(sub_shuffle.inputs())
        / f64::from(readers)) as u32
        + 1;
    (inputs <= MAX_SAMPLE_INPUTS).then_some(inputs)
}

impl Reader {
    /// Waits until the next round of a batch may be written.
    pub(super) async fn pace(self: &Arc<Self>, in_flight: &InFlightBatch) {
        let context = &self.context;
        let waiting = async {
            if self.feedback.is_some() {
                // Acknowledgements bring feedback. If the rounds of a long batch ran ahead of them, a
                // busy owner would be sent more than an idle one (journal 117).
                drop(in_flight.sending.write().await);
            }
            let begun = self.rounds_begun.fetch_add(1, Relaxed);
            if let Some(sample) = self.sample_rounds.filter(|&sample| begun >= sample) {
                self.first_feedback.get_or_init(|| self.clone().await_first_feedback(sample)).await;
            }
            let rounds = self.log.rounds();
            let others = 2 * context.budgets.capacity.threads.saturating_sub(1);
            let lag = others + (rounds / LAG_DIVISOR).min(MAX_LAG_ROUNDS) + if rounds > 1 { gridshift_runtime::knob("LAG", 0.0) as u32 } else { 0 };
            self.log
                .until(|log| log.share_behind(rounds.saturating_sub(lag)) <= SLOW_OWNER_SHARE)
                .await;
        };
        context
            .report_state
            .wait(Wait::Network, context.timer.wait(Activity::Network, waiting))
            .await;
        // Let this node's owner make the feedback that is due first: until it has, all readers send
        // it more than it needs.
        self.owner.wait_for_feedback().await;
    }

    /// Asks every owner for its first feedback with an empty frame, and waits until most have answered.
    /// In a wide gang, one more input from each reader would double what travels unfiltered.
    async fn await_first_feedback(self: Arc<Self>, sample: u32) {
        self.log
            .until(|log| log.rounds() >= sample && log.share_behind(sample) <= SLOW_OWNER_SHARE)
            .await;
        let (context, reader) = (&self.context, self.clone());
        let mut ownerships = self.routes.borrow().table.ownerships.clone();
        let owners = ownerships.len();
        ownerships.rotate_left((context.worker.me.id.0 as usize).checked_rem(owners).unwrap_or(0));
        let (answered, mut answers) = tokio::sync::watch::channel(0);
        context.scope.spawn(async move {
            let (reader, answered) = (&reader, &answered);
            stream::iter(ownerships)
                .for_each_concurrent(CONCURRENT_ASKS, |ownership| async move {
                    // The question would hold up any blocks behind it on the link.
                    reader.log.until(|log| !log.is_sending_to(ownership.number)).await;
                    if let Some(frame) = reader.empty_frame() {
                        reader.send(&ownership.owner, ownership.number, frame).await;
                    }
                    answered.send_modify(|count| *count += 1);
                })
                .await;
        });
        let most = owners - ((owners as f64 * SLOW_OWNER_SHARE) as usize).min(CONCURRENT_ASKS);
        let patience = FIRST_FEEDBACK_PATIENCE * context.worker.timeouts.peer();
        let has_come = timeout(patience, answers.wait_for(|&count| count >= most)).await.is_ok();
        tracing::debug!(has_come, "waited for the first feedback");
    }
}
