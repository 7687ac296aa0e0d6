//! Shows a running job's progress on stderr.

use std::{
    io::{IsTerminal, stderr},
    time::{Duration, Instant},
};

use gridshift_cluster::{JobState, JobStatus};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

use crate::output::{
    ProgressMode,
    escape::escape,
    print_stderr, to_json,
    units::{count, share, size, time},
};

/// When stderr is not a terminal, the delay before the first line of progress. Later delays double,
/// up to a minute.
const FIRST_LINE_DELAY: Duration = Duration::from_secs(2);

pub struct ProgressDisplay {
    mode: ProgressMode,
    /// The bar estimates the rate and the time left, even when it is hidden.
    bar: ProgressBar,
    last_line: Instant,
    pause: Duration,
}

impl ProgressDisplay {
    pub fn new(mode: ProgressMode) -> Self {
        Self { mode, bar: bytes_bar(mode), last_line: Instant::now(), pause: FIRST_LINE_DELAY }
    }

    pub fn show(&mut self, status: &JobStatus) {
        let first = self.bar.length() != Some(status.bytes_planned);
        self.bar.set_length(status.bytes_planned);
        self.bar.set_position(status.bytes_done);
        if first {
            // What an earlier run did says nothing about the speed of this one.
            self.bar.reset_eta();
        }
        self.bar.set_message(escape(&progress_text(status)));
        match self.mode {
            ProgressMode::Json => print_stderr(to_json(status)),
            ProgressMode::Auto if !stderr().is_terminal() => self.write_line_if_due(status),
            _ => {}
        }
    }

    fn write_line_if_due(&mut self, status: &JobStatus) {
        if self.last_line.elapsed() < self.pause {
            return;
        }
        (self.last_line, self.pause) = (Instant::now(), Duration::from_mins(1).min(self.pause * 2));
        let mut parts = vec![format!(
            "{} of {}",
            share(status.bytes_done, status.bytes_planned),
            size(status.bytes_planned)
        )];
        if self.bar.per_sec() >= 1.0 {
            parts.push(format!("{}/s", size(self.bar.per_sec() as u64)));
            parts.push(format!("{} left", time(self.bar.eta().as_secs_f64())));
        }
        print_stderr(format_args!("{}; {}", parts.join(", "), progress_text(status)));
    }
}

/// A bar with rate and time left, drawn only on a terminal and cleared when it is dropped.
pub fn bytes_bar(mode: ProgressMode) -> ProgressBar {
    const TEMPLATE: &str = "{wide_bar:.cyan/blue} {percent:>3}% of {decimal_total_bytes}  \
                            {decimal_bytes_per_sec}  {eta} left\n{wide_msg}";
    let target = match mode {
        ProgressMode::Auto => ProgressDrawTarget::stderr(),
        _ => ProgressDrawTarget::hidden(),
    };
    let style = ProgressStyle::with_template(TEMPLATE).expect("the template is well formed");
    ProgressBar::with_draw_target(None, target)
        .with_style(style.progress_chars("━╸─"))
        .with_finish(ProgressFinish::AndClear)
}

/// The job's place in the queue or its committed sub-shuffles, and what it is waiting for.
pub fn progress_text(status: &JobStatus) -> String {
    let standing = if let (JobState::Queued, Some(place)) = (status.state, status.queue_place) {
        format!("number {place} in the queue")
    } else {
        let all = count(status.sub_shuffles, "sub-shuffle");
        format!("{} of {all} committed", status.sub_shuffles_committed)
    };
    match &status.waiting_for {
        Some(cause) => format!("{standing}; waiting for {cause}"),
        None => standing,
    }
}
