//! Records one run: its typed events, its log as text, and a digest of every step.
//!
//! A run stays on one thread, so the record is thread-local and runs may go on in parallel.

use std::{cell::RefCell, fmt, fmt::Write, io, sync::Once, time::Duration};

use gridshift_events::Event;
use serde_json::{Map, Value};
use tracing::{
    Level, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{Layer, layer::Context, prelude::*};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{EventPattern, SimEvent, world::condition::Pid};

thread_local!(static LOG: RefCell<RunLog> = RefCell::default());

/// The record of one run.
#[derive(Default)]
pub(crate) struct RunLog {
    pub text: String,
    /// The run's events, each with the simulated time at which it happened.
    pub events: Vec<(Duration, SimEvent)>,
    pub digest: Xxh3Default,
    /// The simulated time, and the process whose task is running.
    current: (Duration, Pid),
    /// The process that last began to lead a gang.
    gang_leader: Pid,
}

/// Clears this thread's record, for a new run.
pub(crate) fn begin() {
    static SUBSCRIBE: Once = Once::new();
    SUBSCRIBE.call_once(|| {
        let text = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        let text = text.with_max_level(Level::DEBUG).with_writer(|| TextWriter);
        text.finish().with(EventCollector).init();
    });
    LOG.take();
}

/// Notes that `task` of the process `pid` is about to run.
pub(crate) fn enter(now: Duration, pid: Pid, task: u64) {
    LOG.with_borrow_mut(|log| log.current = (now, pid));
    digest([now.as_millis() as u64, task].map(u64::to_le_bytes).as_flattened());
}

/// The process that last began to lead a gang.
pub(crate) fn gang_leader() -> Pid {
    LOG.with_borrow(|log| log.gang_leader)
}

/// The simulated time of the latest event that matches `pattern`.
pub(crate) fn last_time(pattern: &EventPattern) -> Option<Duration> {
    times(pattern).pop()
}

/// The times of all events so far that match `pattern`.
pub(crate) fn times(pattern: &EventPattern) -> Vec<Duration> {
    LOG.with_borrow(|log| {
        let matching = log.events.iter().filter(|(_, event)| pattern.matches(event));
        matching.map(|(time, _)| *time).collect()
    })
}

/// Records an event of the simulation's own, and writes it to the text log too.
pub(crate) fn record(event: SimEvent) {
    tracing::info!("{event:?}");
    push(event);
}

fn push(event: SimEvent) {
    LOG.with_borrow_mut(|log| log.events.push((log.current.0, event)));
}

/// Adds `bytes` to the digest, and not to the text.
pub(crate) fn digest(bytes: &[u8]) {
    LOG.with_borrow_mut(|log| log.digest.update(bytes));
}

/// Takes this thread's record. Its digest then covers its text too.
pub(crate) fn end() -> RunLog {
    let mut log = LOG.take();
    log.digest.update(log.text.as_bytes());
    log
}

/// Appends lines to the text log, each after the simulated time and the process's id.
struct TextWriter;

impl io::Write for TextWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        LOG.with_borrow_mut(|RunLog { text, current: (now, pid), .. }| {
            let (now_s, line) = (now.as_secs_f64(), String::from_utf8_lossy(line));
            // A job's age comes from the wall clock, so it would differ between replays.
            let words: Vec<_> =
                line.split(' ').filter(|word| !word.starts_with("wall_s=")).collect();
            write!(text, "{now_s:8.3} p{pid:<2} {}", words.join(" ")).map_err(io::Error::other)
        })?;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Rebuilds each [`Event`] from the fields that it logged, so the engine needs no hook for tests.
struct EventCollector;

impl<S: Subscriber> Layer<S> for EventCollector {
    fn on_event(&self, logged: &tracing::Event<'_>, _: Context<'_, S>) {
        if !logged.metadata().target().starts_with("gridshift_events::") {
            return;
        }
        let mut fields = JsonFields::default();
        logged.record(&mut fields);
        let mut event = serde_json::from_value(Value::Object(fields.0))
            .expect("an event can be rebuilt from its logged fields");
        if let Event::JobEnded { wall_s, .. } = &mut event {
            // It comes from the wall clock, so it would differ between replays.
            *wall_s = 0.0;
        }
        if let Event::LeaderStarted { .. } = event {
            LOG.with_borrow_mut(|log| log.gang_leader = log.current.1);
        }
        push(SimEvent::Engine(event));
    }
}

/// The fields of one log line, as a JSON log would hold them.
#[derive(Default)]
struct JsonFields(Map<String, Value>);

impl JsonFields {
    fn insert(&mut self, field: &Field, value: impl Into<Value>) {
        self.0.insert(field.name().to_owned(), value.into());
    }
}

impl Visit for JsonFields {
    fn record_bool(&mut self, field: &Field, value: bool) {
        self.insert(field, value);
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.insert(field, value);
    }

    fn record_f64(&mut self, field: &Field, value: f64) {
        self.insert(field, value);
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.insert(field, value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.insert(field, format!("{value:?}"));
    }
}
