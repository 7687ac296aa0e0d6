//! Opening and closing spans.

use std::{cell::RefCell, sync::Arc};

use crate::{
    Activity, Breakdown, Recorder, TraceEvent, Track,
    recorder::{JobSpans, RecorderState},
};

/// Labels are repeated in every trace event, so they are truncated to this length.
const MAX_LABEL_CHARS: usize = 48;

thread_local! {
    /// What this thread is doing, while it is inside [`Timer::run`].
    static CURRENT: RefCell<Option<ThreadSpan>> = const { RefCell::new(None) };
}

/// Records the spans of one sub-shuffle on one node.
#[derive(Clone)]
pub struct Timer(Arc<TimerState>);

struct TimerState {
    recorder: Recorder,
    job: u64,
    /// `None` unless the job is traced.
    label: Option<Arc<str>>,
    lane: u16,
    started_us: u64,
}

/// A span of waiting, which ends when this guard is dropped.
#[must_use]
pub struct Waiting {
    timer: Timer,
    activity: Activity,
}

struct ThreadSpan {
    timer: Timer,
    lane: u16,
    /// `None` while the thread waits for another thread.
    activity: Option<Activity>,
    since_us: u64,
}

impl Timer {
    pub(crate) fn new(recorder: Recorder, job: u64, label: &str, traced_for: Option<&str>) -> Self {
        let mut node = recorder.advance();
        let (lane, started_us) = (node.jobs.entry(job).or_default().timers.take(), node.now_us);
        let label = traced_for.map(|user| {
            node.traces.open(job, user, started_us);
            label.chars().take(MAX_LABEL_CHARS).collect::<String>().into()
        });
        drop(node);
        Self(Arc::new(TimerState { recorder, job, label, lane, started_us }))
    }

    /// Does `work` on this thread as `activity`, except for the parts that it marks with [`during`].
    pub fn run<T>(&self, activity: Activity, work: impl FnOnce() -> T) -> T {
        /// Ends the span, even if the work panics.
        struct SpanGuard(Option<ThreadSpan>);

        impl Drop for SpanGuard {
            fn drop(&mut self) {
                CURRENT.replace(self.0.take());
            }
        }

        let mut node = self.0.recorder.advance();
        let lane = self.0.state(&mut node).threads.take();
        let mut span = ThreadSpan { timer: self.clone(), lane, activity: None, since_us: 0 };
        span.switch(&mut node, Some(activity));
        drop(node);
        let _leave = SpanGuard(CURRENT.replace(Some(span)));
        work()
    }

    /// Awaits `future` as a wait for `activity`.
    pub async fn wait<T>(&self, activity: Activity, future: impl Future<Output = T>) -> T {
        let _waiting = self.waiting(activity);
        future.await
    }

    /// Begins a wait for `activity`.
    pub fn waiting(&self, activity: Activity) -> Waiting {
        let mut node = self.0.recorder.advance();
        let (now_us, job) = (node.now_us, self.0.state(&mut node));
        job.open.0[activity as usize] += 1;
        let (waits, since_us) = &mut job.waits[activity as usize];
        if *waits == 0 {
            *since_us = now_us;
        }
        *waits += 1;
        Waiting { timer: self.clone(), activity }
    }

    /// The core seconds that the job has spent on this node since any of its timers last collected
    /// them. Its sub-shuffles overlap on the same cores, so only their sum has a meaning.
    pub fn collect(&self) -> Breakdown {
        let mut node = self.0.recorder.advance();
        let job = self.0.state(&mut node);
        job.collected += job.spent;
        std::mem::take(&mut job.spent)
    }

    /// All that the job's timers on this node have [collected](Self::collect) so far.
    pub fn collected(&self) -> Breakdown {
        self.0.state(&mut self.0.recorder.advance()).collected
    }
}

/// Counts `work` as `activity`, instead of what the enclosing [`Timer::run`] or `during` says.
/// On a thread that is outside any `Timer::run`, it only does the work.
pub fn during<T>(activity: Activity, work: impl FnOnce() -> T) -> T {
    switched(Some(activity), work)
}

/// Charges `wait` to no activity: this thread waits for another thread, which records the reason.
pub fn blocked<T>(wait: impl FnOnce() -> T) -> T {
    switched(None, wait)
}

fn switched<T>(activity: Option<Activity>, work: impl FnOnce() -> T) -> T {
    let switch = |to: Option<Activity>| {
        CURRENT.with_borrow_mut(|span| {
            let span = span.as_mut()?;
            let from = span.activity;
            if from != to {
                let recorder = span.timer.0.recorder.clone();
                span.switch(&mut recorder.advance(), to);
            }
            from
        })
    };
    let outer = switch(activity);
    let done = work();
    switch(outer);
    done
}

impl TimerState {
    fn state<'a>(&self, node: &'a mut RecorderState) -> &'a mut JobSpans {
        node.jobs.entry(self.job).or_default()
    }

    /// Adds a span that ends now to the timeline, if the job is traced.
    fn trace(&self, node: &mut RecorderState, track: Track, start_us: u64) {
        if let Some(label) = &self.label
            && node.now_us > start_us
        {
            let (end_us, sub_shuffle) = (node.now_us, label.clone());
            node.traces.push(self.job, TraceEvent { track, start_us, end_us, sub_shuffle });
        }
    }
}

impl ThreadSpan {
    fn switch(&mut self, node: &mut RecorderState, to: Option<Activity>) {
        let timer = &self.timer.0;
        if let Some(activity) = self.activity {
            timer.state(node).open.0[activity as usize] -= 1;
            timer.trace(node, Track::Thread(self.lane, activity), self.since_us);
        }
        if let Some(activity) = to {
            timer.state(node).open.0[activity as usize] += 1;
        }
        (self.activity, self.since_us) = (to, node.now_us);
    }
}

impl Drop for ThreadSpan {
    fn drop(&mut self) {
        let recorder = self.timer.0.recorder.clone();
        let mut node = recorder.advance();
        self.switch(&mut node, None);
        self.timer.0.state(&mut node).threads.release(self.lane);
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let timer = &self.timer.0;
        let mut node = timer.recorder.advance();
        let job = timer.state(&mut node);
        job.open.0[self.activity as usize] -= 1;
        job.waits[self.activity as usize].0 -= 1;
        // Overlapping waits are one event, so that sixty frames in flight are not sixty tracks.
        if let (0, since_us) = job.waits[self.activity as usize] {
            timer.trace(&mut node, Track::Wait(self.activity), since_us);
        }
    }
}

impl Drop for TimerState {
    fn drop(&mut self) {
        let mut node = self.recorder.advance();
        self.trace(&mut node, Track::SubShuffle(self.lane), self.started_us);
        let timers = &mut self.state(&mut node).timers;
        timers.release(self.lane);
        if timers.are_all_free() {
            node.jobs.remove(&self.job);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;
    use crate::Activity::{Decoding, Network, Queue, Store};

    #[tokio::test(start_paused = true)]
    async fn overlapping_waits_count_once_and_make_one_event() {
        let recorder = Recorder::new(2);
        let timer = recorder.timer(7, "1980", Some("ada"));
        let frames: Vec<_> = (0..50).map(|_| timer.waiting(Network)).collect();
        advance(Duration::from_secs(3)).await;
        drop(frames);
        advance(Duration::from_secs(3)).await;

        assert_eq!(timer.collect().ranked(), [(Network, 6.0)]);
        assert_eq!(timer.collect().ranked(), []);
        let events = recorder.trace(7, 0, |_| true).events;
        let events: Vec<_> =
            events.iter().map(|event| (event.track, event.start_us, event.end_us)).collect();
        assert_eq!(events, [(Track::Wait(Network), 0, 3_000_000)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_is_charged_for_its_wait_behind_another() {
        let recorder = Recorder::new(2);
        let (first, second) = (recorder.timer(1, "", None), recorder.timer(2, "", None));
        let _spans = (first.waiting(Store), first.waiting(Queue), second.waiting(Queue));
        advance(Duration::from_secs(1)).await;
        assert_eq!(first.collect().ranked(), [(Store, 2.0)]);
        assert_eq!(second.collect().ranked(), [(Queue, 2.0)]);
    }

    #[test]
    fn an_inner_span_interrupts_the_outer_one() {
        let recorder = Recorder::new(1);
        let timer = recorder.timer(7, "1980", Some("ada"));
        let pause = || std::thread::sleep(Duration::from_millis(1));
        timer.run(Store, || {
            pause();
            during(Decoding, pause);
            pause();
        });
        during(Network, pause);
        let tracks: Vec<_> =
            recorder.trace(7, 0, |_| true).events.iter().map(|e| e.track).collect();
        assert_eq!(tracks, [Store, Decoding, Store].map(|activity| Track::Thread(0, activity)));
    }
}
