//! Checks that the engine reacts only to faults that were injected.

use gridshift_events::{DepartureCause, Event, ShardLossCause};

use crate::{FaultKind, Promise, RunReport, Scenario, SimEvent, ValuePattern, Violation};

/// Checks [`Promise::NoFalseAlarm`] against the events of a finished run.
pub(crate) fn check_false_alarms(scenario: &Scenario, report: &RunReport) -> Result<(), Violation> {
    let has_unfair_values = scenario.workloads.iter().any(|workload| {
        matches!(workload.pattern, ValuePattern::Adversarial | ValuePattern::LateFall)
    });
    let mut causes = Causes { has_unfair_values, ..Causes::default() };
    let alarm = report.events.iter().find(|(_, event)| {
        causes.add(event);
        matches!(event, SimEvent::Engine(event) if causes.is_false_alarm(event))
    });
    Promise::NoFalseAlarm.check(alarm.is_none(), || format!("{alarm:?}"))
}

/// What has happened so far that justifies an alarm. Nothing justifies one that came before it.
#[derive(Default)]
struct Causes {
    /// Whether some input is made to defeat a quantile's bounds.
    has_unfair_values: bool,
    had_fault: bool,
    /// Whether any fault was more than a clean exit or a new node.
    had_harmful_fault: bool,
}

impl Causes {
    fn add(&mut self, event: &SimEvent) {
        match event {
            SimEvent::FaultInjected {
                kind: FaultKind::Terminate | FaultKind::Join | FaultKind::LoseCheckpoints,
                ..
            } => {
                self.had_fault = true;
            }
            SimEvent::FaultInjected { .. } | SimEvent::PoisonChunkRead => {
                (self.had_fault, self.had_harmful_fault) = (true, true);
            }
            _ => {}
        }
    }

    fn is_false_alarm(&self, event: &Event) -> bool {
        finds_invalid_blocks(event)
            || fails_a_proof(event) && !self.has_unfair_values
            || suspects_a_node(event) && !self.had_fault
            || blames_a_job_or_input(event) && !self.had_harmful_fault
    }
}

/// An owner's last check found what checksums and deduplication should have stopped earlier.
fn finds_invalid_blocks(event: &Event) -> bool {
    matches!(event, Event::ShardLost { cause: ShardLossCause::InvalidBlocks, .. })
}

/// An owner could not prove a quantile. On fair data, only bounds that it never got can cause that.
fn fails_a_proof(event: &Event) -> bool {
    matches!(event, Event::ShardLost { cause: ShardLossCause::FeedbackFailed, .. })
}

/// The engine treated a node as failed.
fn suspects_a_node(event: &Event) -> bool {
    matches!(
        event,
        Event::NodeDeparted { cause: DepartureCause::HeartbeatTimeout, .. }
            | Event::MemberExcluded { .. }
            | Event::CoordinatorSteppedDown { .. }
            | Event::FrameUndelivered { .. }
    )
}

/// The engine counted a failure against a job or an input chunk. A clean exit must never count.
fn blames_a_job_or_input(event: &Event) -> bool {
    matches!(event, Event::RetryCharged { .. } | Event::ReaderCrashed { .. })
}
