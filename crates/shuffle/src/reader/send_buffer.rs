//! A coalescing send buffer, like Nagle's algorithm or Kafka's `linger.ms`.
//!
//! ```text
//!   round      1   2   3   4   5   6   7   8   9  10  11  12  13
//!   frames     ▪   ▪   ▪───▪   ▪───▪───▪   ▪───▪───▪   ▪───▪───▪
//! ```
//!
//! A network charges for each frame, and what one round has for one of a hundred owners may not be
//! worth a message. So short frames wait here for the blocks of later rounds. All are flushed
//! together, so that no owner seems to be behind the others: when they are large enough, when their
//! timer ends, or when no batch is being read that could add to them (journal 063).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridshift_runtime::Peer;
use parking_lot::Mutex;
use tokio::{
    sync::{RwLock, mpsc},
    time::Instant,
};

use crate::{context::ReportState, wire::frame::Frame};

/// A send buffer holds frames for at most this share of the time since its first batch began, so
/// that the first samples and their feedback are not delayed (journals 063 and 117).
const LINGER_SHARE: f64 = 0.125;

/// A batch is reported to the leader as being read for as long as this guard lives. Every frame
/// that has blocks of the batch holds a reference to it.
pub(super) struct InFlightBatch {
    pub batch: u32,
    /// Shared by the batch's frames from when they are sent until they are acknowledged.
    pub sending: Arc<RwLock<()>>,
    report_state: Arc<ReportState>,
}

impl InFlightBatch {
    /// `None` if `batch` is being read already.
    pub fn begin(report_state: &Arc<ReportState>, batch: u32) -> Option<Arc<Self>> {
        let is_new = report_state.pending().reading.insert(batch);
        is_new.then(|| {
            Arc::new(Self { batch, sending: Arc::default(), report_state: report_state.clone() })
        })
    }
}

impl Drop for InFlightBatch {
    fn drop(&mut self) {
        self.report_state.update_now(|pending| {
            pending.reading.remove(&self.batch);
            pending.held_back.remove(&self.batch);
        });
    }
}

/// A frame with its destination.
pub(super) struct OutgoingFrame {
    pub frame: Frame,
    pub owner: Peer,
    /// The number of the ownership that the frame's blocks are for.
    pub ownership: u64,
    /// The batches that stay in flight until this frame is acknowledged.
    pub batches: Vec<Arc<InFlightBatch>>,
    /// Whether the frame's memory is borrowed. If not, the next frame may need it, so it cannot wait.
    pub may_wait: bool,
    /// For a frame of a replay: signalled if it is not delivered, and dropped afterwards.
    pub failures: Option<mpsc::Sender<()>>,
}

/// What the reader must do after it has written the blocks of a round.
pub(super) enum FlushDecision {
    /// Send these frames.
    Flush(Vec<OutgoingFrame>),
    /// Frames wait. Call [`SendBuffer::flush_generation`] with `generation` after `linger`.
    StartTimer { linger: Duration, generation: u64 },
    /// Frames wait, and their timer is running.
    Wait,
}

pub(super) struct SendBuffer {
    max_linger: Duration,
    state: Mutex<BufferedFrames>,
}

#[derive(Default)]
struct BufferedFrames {
    /// The frames of each ownership. There are several if threads write for one at the same time.
    frames: BTreeMap<u64, Vec<OutgoingFrame>>,
    /// The number of batches that have begun and have rounds left.
    active_batches: u32,
    first_batch_began: Option<Instant>,
    /// The number of rounds whose blocks have been written.
    rounds: u32,
    /// Whether a frame was sent before a flush, so that the next round must flush the others.
    must_flush: bool,
    has_timer: bool,
    /// The number of flushes so far. A timer only flushes the frames that it was started for.
    generation: u64,
}

impl SendBuffer {
    pub fn new(max_linger: Duration) -> Self {
        Self { max_linger, state: Mutex::default() }
    }

    /// Counts a batch that will add blocks, until [`Self::end_batch`].
    pub fn begin_batch(&self) {
        let mut state = self.state.lock();
        state.active_batches += 1;
        state.first_batch_began.get_or_insert_with(Instant::now);
    }

    pub fn end_batch(&self) {
        self.state.lock().active_batches -= 1;
    }

    /// Removes a frame for `ownership` that has room left, if there is one.
    pub fn take(&self, ownership: u64) -> Option<OutgoingFrame> {
        self.state.lock().frames.get_mut(&ownership)?.pop()
    }

    /// Buffers `outgoing`, or returns it if it must be sent now.
    pub fn put(&self, outgoing: OutgoingFrame, is_full: bool) -> Option<OutgoingFrame> {
        let mut state = self.state.lock();
        if is_full || !outgoing.may_wait {
            state.must_flush = true;
            return Some(outgoing);
        }
        state.frames.entry(outgoing.ownership).or_default().push(outgoing);
        None
    }

    /// Decides whether to flush after a round. Frames are large enough once they average
    /// `enough_bytes`.
    pub fn decide(&self, enough_bytes: u64) -> FlushDecision {
        let mut state = self.state.lock();
        let lens = state.frames.values().flatten().map(|outgoing| outgoing.frame.block_bytes());
        let (count, bytes) = lens.fold((0, 0), |(count, bytes), len| (count + 1, bytes + len));
        // Feedback is made from the first blocks, and comes back with acknowledgements. So the
        // timer is short at first. While it is shorter than a usual round, waiting would gain nothing.
        state.rounds += 1;
        let share = LINGER_SHARE;
        let elapsed = state.first_batch_began.map_or(Duration::ZERO, |began| began.elapsed());
        let linger = elapsed.mul_f64(share).min(self.max_linger);
        let is_too_early = f64::from(state.rounds) * share <= 1.0;
        let is_due = bytes >= count * enough_bytes || state.must_flush || is_too_early;
        if is_due || state.active_batches == 0 {
            FlushDecision::Flush(state.flush())
        } else if std::mem::replace(&mut state.has_timer, true) {
            FlushDecision::Wait
        } else {
            FlushDecision::StartTimer { linger, generation: state.generation }
        }
    }

    /// Removes all frames, however short they are.
    pub fn flush(&self) -> Vec<OutgoingFrame> {
        self.state.lock().flush()
    }

    /// Removes all frames, unless there has been a flush since the timer of `generation` started.
    pub fn flush_generation(&self, generation: u64) -> Vec<OutgoingFrame> {
        let mut state = self.state.lock();
        if state.generation == generation { state.flush() } else { Vec::new() }
    }
}

impl BufferedFrames {
    fn flush(&mut self) -> Vec<OutgoingFrame> {
        (self.must_flush, self.has_timer) = (false, false);
        self.generation += 1;
        std::mem::take(&mut self.frames).into_values().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use gridshift_runtime::{BufferPool, MemoryPool, NodeId};

    use super::{FlushDecision::*, *};
    use crate::wire::frame::{BlockHeader, FrameHeader};

    const AMPLE_BYTES: u64 = 1 << 20;
    const MAX_LINGER: Duration = Duration::from_secs(2);

    /// A buffer that has sent eight rounds of a batch that began `age` ago, and never ends.
    async fn busy_buffer(age: Duration) -> (SendBuffer, Arc<ReportState>) {
        let buffer = SendBuffer::new(MAX_LINGER);
        buffer.begin_batch();
        tokio::time::advance(age).await;
        let state = Arc::default();
        for batch in 100..108 {
            write(&buffer, &state, batch, (1, false));
            assert!(matches!(buffer.decide(AMPLE_BYTES), Flush(_)), "the first rounds do not wait");
        }
        (buffer, state)
    }

    /// Adds an empty block of `batch` to the frame for `ownership`. Returns whether it must leave.
    fn write(
        buffer: &SendBuffer,
        state: &Arc<ReportState>,
        batch: u32,
        (ownership, is_full): (u64, bool),
    ) -> bool {
        let mut outgoing = buffer.take(ownership).unwrap_or_else(|| {
            let reservation = MemoryPool::new(4096).try_reserve(4096, 0).unwrap();
            let memory = Arc::new(BufferPool::new(4096)).buffer(reservation, 4096);
            let frame = Frame::new(memory, FrameHeader::default());
            let owner = Peer { id: NodeId(1), address: "".into() };
            OutgoingFrame {
                frame,
                owner,
                ownership,
                batches: Vec::new(),
                may_wait: true,
                failures: None,
            }
        });
        outgoing.frame.push(|_| BlockHeader::default());
        outgoing.batches.extend(InFlightBatch::begin(state, batch));
        buffer.put(outgoing, is_full).is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn frames_leave_once_they_are_long_enough() {
        let (buffer, state) = busy_buffer(MAX_LINGER).await;
        let three_blocks = 3 * size_of::<BlockHeader>() as u64;
        let flushed = (0..7).filter_map(|batch| {
            write(&buffer, &state, batch, (1, false));
            let Flush(frames) = buffer.decide(three_blocks) else { return None };
            Some(frames[0].frame.blocks().count())
        });
        assert_eq!(flushed.collect::<Vec<_>>(), [3, 3]);
        assert_eq!(state.pending().reading, [6].into(), "the last is not delivered yet");
    }

    #[tokio::test(start_paused = true)]
    async fn the_timer_grows_to_its_limit_and_frees_frames_from_a_stuck_batch() {
        for (age_ms, linger_ms) in [(40, 5), (1000, 125), (60_000, 2000)] {
            let (buffer, state) = busy_buffer(Duration::from_millis(age_ms)).await;
            write(&buffer, &state, 0, (1, false));
            let StartTimer { linger, generation } = buffer.decide(AMPLE_BYTES) else { panic!() };
            assert_eq!(linger.as_millis(), linger_ms);
            assert!(matches!(buffer.decide(AMPLE_BYTES), Wait));
            assert_eq!(buffer.flush_generation(generation).len(), 1);
            assert!(state.pending().reading.is_empty());

            write(&buffer, &state, 1, (1, false));
            assert!(buffer.flush_generation(generation).is_empty(), "that timer is spent");
            assert!(matches!(buffer.decide(AMPLE_BYTES), StartTimer { .. }));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn frames_never_wait_for_a_batch_that_has_not_begun() {
        let (buffer, state) = busy_buffer(MAX_LINGER).await;
        write(&buffer, &state, 0, (1, false));
        buffer.end_batch();
        assert!(matches!(buffer.decide(AMPLE_BYTES), Flush(frames) if frames.len() == 1));
    }

    #[tokio::test(start_paused = true)]
    async fn short_frames_follow_a_full_one() {
        let (buffer, state) = busy_buffer(MAX_LINGER).await;
        assert!(!write(&buffer, &state, 0, (1, false)) && write(&buffer, &state, 1, (2, true)));
        assert!(matches!(buffer.decide(AMPLE_BYTES), Flush(frames) if frames.len() == 1));
    }
}
