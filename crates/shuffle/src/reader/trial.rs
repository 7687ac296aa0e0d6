//! Trial reads, which tell a poison input from bad luck (journal 075).
//!
//! ```text
//!   inputs of a suspect batch   ✓ │ ✓ ✓ │ ✓ ✓ ✓ ✓ │ ✓ ✓ ✓ ✓ ✗ · · · │ · · ·     the reader crashes
//!   the next reader                                 ✓│✓│✓│✓│✗                   and crashes again
//! ```
//!
//! A batch can take minutes, so any crash may fall into it. Before a suspect batch is read again, its
//! inputs are therefore decoded and discarded in short steps, each under a crash marker. An input
//! that has passed once is never blamed or tried again, so crashes for other reasons do not add up. The
//! step that a crash fell into is tried first, in smaller steps. Only a poison input fails them all.

use std::{sync::Arc, time::Duration};

use gridshift_storage::{InputHistory, MarkerKind};
use tokio::time::Instant;

use super::{Reader, crash_marker, in_flight::InFlightBatch, inputs::BatchInputs};
use crate::{
    health::{SUSPECT_CRASHES, Work, poison_error},
    wire::{MemberError, ReadRequest},
};

/// An input is a poison input once this many readers have crashed in its trial.
const POISON_TRIAL_CRASHES: u32 = 4;
/// Steps double in length until one takes this long, and also [`MIN_STEP_LATENCIES`] times as long as
/// the first. So a distant store's latency does not keep them at one input.
const STEP_TIME: Duration = Duration::from_millis(250);
const MIN_STEP_LATENCIES: u32 = 4;
/// The inputs of a step that a reader crashed in are tried again in this many steps.
const STEPS_AFTER_CRASH: usize = 16;

impl Reader {
    /// Tries the inputs of a suspect batch that may be to blame. Fails if one is a poison input.
    pub(super) async fn try_inputs(
        self: &Arc<Self>,
        read: &ReadRequest,
        in_flight: &Arc<InFlightBatch>,
    ) -> Result<(), MemberError> {
        let context = &self.context;
        let _busy = context.report_state.busy.begin(Work::Task);
        let id = (context.attempt.job, context.sub_shuffle().index);
        // The inputs that readers have crashed in are tried before all else, and alone. Otherwise a
        // node that dies on a timer could reach the same one each time.
        let alone = self.reading.write().await;
        let histories = context.worker.crash_markers.left_by(id).await;
        let history = |input: &u32| histories.get(input).copied().unwrap_or(InputHistory::NONE);
        let crashes = |input: &u32| history(input).trial_crashes;
        let mut suspects = context.batches.inputs(read.batch).to_vec();
        // Each attempt cuts its own batches, so the markers of earlier ones may narrow the search.
        let is_marked = |input: &u32| history(input).crashes >= SUSPECT_CRASHES;
        if suspects.iter().any(is_marked) {
            suspects.retain(|input| is_marked(input) || crashes(input) > 0);
        }
        suspects.retain(|input| !history(input).has_passed);
        let (mut crashed_in, untried): (Vec<_>, Vec<_>) =
            suspects.into_iter().partition(|input| crashes(input) > 0);
        crashed_in.sort_by_key(|input| std::cmp::Reverse(crashes(input)));

        for inputs in crashed_in.chunk_by(|a, b| crashes(a) == crashes(b)) {
            if crashes(&inputs[0]) >= POISON_TRIAL_CRASHES {
                let name = |&input| context.source.name(&context.sub_shuffle().input(input));
                let failure = poison_error(&inputs.iter().map(name).collect::<Vec<_>>());
                return Err(MemberError { failure, local: false });
            }
            for step in inputs.chunks(inputs.len().div_ceil(STEPS_AFTER_CRASH)) {
                self.try_step(read, in_flight, step).await?;
            }
        }
        drop((alone, histories));
        Ok(self.try_in_growing_steps(read, in_flight, &untried).await?)
    }

    async fn try_in_growing_steps(
        self: &Arc<Self>,
        read: &ReadRequest,
        in_flight: &Arc<InFlightBatch>,
        mut inputs: &[u32],
    ) -> gridshift_formats::Result<()> {
        let (mut len, mut latency) = (1, None);
        while let Some(step) =
            inputs.split_off(..len.min(inputs.len())).filter(|step| !step.is_empty())
        {
            let _with_others = self.reading.read().await;
            let began = Instant::now();
            self.try_step(read, in_flight, step).await?;
            let took = began.elapsed();
            if took < STEP_TIME.max(MIN_STEP_LATENCIES * *latency.get_or_insert(took)) {
                len *= 2;
            }
        }
        Ok(())
    }

    /// Reads and decodes `inputs` under a crash marker, and sends nothing.
    async fn try_step(
        self: &Arc<Self>,
        read: &ReadRequest,
        in_flight: &Arc<InFlightBatch>,
        inputs: &[u32],
    ) -> gridshift_formats::Result<()> {
        let context = &self.context;
        context.wait_for_priority().await;
        let step = Arc::new(BatchInputs::for_trial(context, inputs));
        let reading = async { self.read_batch(read, in_flight, Some(step)).await.map(drop) };
        crash_marker::during(context, MarkerKind::Trial, inputs, Box::pin(reading)).await
    }
}
