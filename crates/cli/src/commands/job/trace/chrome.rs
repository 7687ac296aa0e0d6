//! Writes Chrome's trace event format, as JSON, which Perfetto opens.
//!
//! <https://perfetto.dev/docs/getting-started/other-formats#chrome-json-format>

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Read, Write},
    path::Path,
};

use gridshift_cluster::{JobId, NodeId, NodeStatus};
use gridshift_timing::{Activity, TraceEvent, Track};
use serde_json::{Value, json};

use crate::output::units::count;

/// Perfetto takes process and thread ids for the kernel's, so each process has a range of its own.
const IDS_PER_PROCESS: u32 = 1000;

const OPENING: &[u8] = br#"{"traceEvents":["#;

/// A timeline that is being written. Events are streamed to the file, so its memory grows only with
/// the number of tracks.
pub struct TraceFile {
    /// The file, or the first write error, after which nothing more is written.
    out: io::Result<BufWriter<File>>,
    is_empty: bool,
    processes: BTreeMap<NodeId, u32>,
    /// By thread id, the end of each row's last event.
    rows: BTreeMap<u32, i64>,
    dropped_events: u64,
    lost_nodes: Vec<NodeId>,
}

impl TraceFile {
    /// Replaces only an earlier timeline, so that a mistaken name costs no data.
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut start = Vec::new();
        if path.is_file() {
            File::open(path)?.take(OPENING.len() as u64).read_to_end(&mut start)?;
        }
        if !OPENING.starts_with(&start) {
            return Err(io::Error::other("it holds something other than a timeline"));
        }
        let mut out = BufWriter::new(File::create(path)?);
        out.write_all(OPENING)?;
        Ok(Self {
            out: Ok(out),
            is_empty: true,
            processes: BTreeMap::new(),
            rows: BTreeMap::new(),
            dropped_events: 0,
            lost_nodes: Vec::new(),
        })
    }

    /// Writes a node's `events`, shifted in time by `offset_us`. `dropped` is the number of events
    /// that were lost before them.
    pub fn add(&mut self, node: &NodeStatus, dropped: u64, events: &[TraceEvent], offset_us: i64) {
        if dropped > 0 {
            self.dropped_events += dropped;
            let at_us = events.first().map(|event| event.end_us as i64 + offset_us);
            self.mark(node, "events were dropped", at_us, &json!({ "count": dropped }));
        }
        for TraceEvent { track, start_us, end_us, sub_shuffle } in events {
            let name = match *track {
                Track::SubShuffle(_) => sub_shuffle,
                Track::Thread(_, activity) | Track::Wait(activity) => activity.name(),
            };
            let pid = self.process(node);
            let (tid, row_end_us) = self.row(pid, *track);
            // The offset may have changed, and Perfetto leaves out events that overlap in a row.
            let start_us = (*start_us as i64 + offset_us).max(*row_end_us);
            *row_end_us = (*end_us as i64 + offset_us).max(start_us);
            let event = json!({
                "ph": "X", "name": name, "pid": pid, "tid": tid,
                "ts": start_us, "dur": *row_end_us - start_us,
                "args": { "sub_shuffle": sub_shuffle },
            });
            self.write(&event);
        }
    }

    /// Marks that `node` stopped answering, so that its last events may be missing.
    pub fn note_lost_node(&mut self, node: &NodeStatus) {
        self.lost_nodes.push(node.id);
        self.mark(node, "the node stopped answering; later events are missing", None, &json!({}));
    }

    /// Completes the file, and returns warnings for the user.
    pub fn finish(self, job: JobId) -> Vec<String> {
        let Self { out, is_empty, dropped_events, lost_nodes, .. } = self;
        let about = json!({"job": job, "dropped_events": dropped_events, "lost_nodes": lost_nodes});
        let written = out.and_then(|mut out| {
            writeln!(out, "\n],\"metadata\":{about}}}")?;
            out.flush()
        });
        let (dropped, lost) = (count(dropped_events, "event"), lost_nodes.len() as u64);
        let warnings = [
            written.err().map(|error| format!("the trace could not be written: {error}")),
            is_empty.then(|| {
                "the trace is empty: the job never began, or was started without --trace".into()
            }),
            (dropped_events > 0)
                .then(|| format!("the trace lacks {dropped}, which came too fast to be fetched")),
            (lost > 0)
                .then(|| format!("the trace lacks the last events of {}", count(lost, "node"))),
        ];
        warnings.into_iter().flatten().collect()
    }

    /// Adds an instant event for a whole node: by default, after its last event.
    fn mark(&mut self, node: &NodeStatus, name: &str, at_us: Option<i64>, args: &Value) {
        let pid = self.process(node);
        let ends = self.rows.range(pid..pid + IDS_PER_PROCESS).map(|(_, &end_us)| end_us);
        let ts = at_us.or(ends.max()).unwrap_or(0).max(0);
        self.write(&json!({
            "ph": "i", "s": "p", "name": name, "pid": pid, "tid": pid, "ts": ts, "args": args,
        }));
    }

    fn process(&mut self, node: &NodeStatus) -> u32 {
        if !self.processes.contains_key(&node.id) {
            let pid = IDS_PER_PROCESS * (self.processes.len() as u32 + 1);
            let name = format!("node {} on {}", node.id, node.host);
            self.processes.insert(node.id, pid);
            self.write(&json!({
                "ph": "M", "name": "process_name", "pid": pid, "args": { "name": name },
            }));
        }
        self.processes[&node.id]
    }

    /// The thread id for `track`, and the end of its last event. Perfetto sorts rows by that id,
    /// and shows it after the name.
    fn row(&mut self, pid: u32, track: Track) -> (u32, &mut i64) {
        let (place, name) = match track {
            Track::SubShuffle(lane) => (1 + u32::from(lane).min(78), "sub-shuffles"),
            Track::Wait(activity) => (80 + activity as u32, wait_row(activity)),
            Track::Thread(lane, _) => (100 + u32::from(lane).min(899), "thread"),
        };
        let tid = pid + place;
        if !self.rows.contains_key(&tid) {
            self.write(&json!({
                "ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": { "name": name },
            }));
        }
        (tid, self.rows.entry(tid).or_default())
    }

    fn write(&mut self, event: &Value) {
        let separator = if std::mem::take(&mut self.is_empty) { "" } else { "," };
        if let Ok(out) = &mut self.out
            && let Err(error) = write!(out, "{separator}\n{event}")
        {
            self.out = Err(error);
        }
    }
}

fn wait_row(activity: Activity) -> &'static str {
    match activity {
        Activity::Queue => "waiting for a core",
        Activity::Memory => "waiting for memory",
        Activity::Store => "waiting for the store",
        Activity::Network => "frames in flight",
        Activity::Committing => "writing to DEST",
        other => other.name(),
    }
}
