//! Checks that the engine reacts only to faults that were injected.

use gridshift_events::{DepartureCause, Event, ShardLossCause};

use crate::{
    ChunkFault, FaultKind, Promise, RunReport, Scenario, SimEvent, ValuePattern, Violation, pattern,
};

/// Checks [`Promise::NoFalseAlarm`] against the events of a finished run.
pub(crate) fn check_false_alarms(scenario: &Scenario, report: &RunReport) -> Result<(), Violation> {
    let has_poison =
        scenario.workloads.iter().any(|workload| workload.chunk_fault == Some(ChunkFault::Poison));
    let is_fault_free = !has_poison && !report.has(&pattern!(SimEvent::FaultInjected { .. }));
    let mut faults = scenario.faults.iter().chain(&scenario.sequential_faults);
    let is_graceful = !has_poison
        && faults.all(|fault| matches!(fault.kind, FaultKind::Terminate | FaultKind::Join));
    // A tile's history has room for the bounds of two owners. A failed proof makes a third.
    let may_miss = report.count(&pattern!(SimEvent::Engine(Event::ShardsAssigned { .. }))) > 3
        || scenario.workloads.iter().any(|workload| {
            matches!(workload.pattern, ValuePattern::Adversarial | ValuePattern::LateFall)
        });
    let is_false_alarm = |event: &Event| {
        finds_invalid_blocks(event)
            || fails_a_proof(event) && !may_miss
            || suspects_a_node(event) && is_fault_free
            || blames_a_job_or_input(event) && (is_fault_free || is_graceful)
    };
    let mut events = report.events.iter();
    let alarm =
        events.find(|(_, event)| matches!(event, SimEvent::Engine(event) if is_false_alarm(event)));
    Promise::NoFalseAlarm.check(alarm.is_none(), || format!("{alarm:?}"))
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
