//! Typed events: the lines of a node's log that programs may depend on (structured logging).
//!
//! ```text
//!                                         ┌─► text or JSON log ─► operators, Python tests
//!   Event::X { .. }.emit() ─► `tracing` ──┤
//!                                         └─► the simulation, which rebuilds the `Event`
//! ```
//!
//! An event is logged with its kind in the field `event`, and with each of its own fields by name.
//! Its target is `gridshift_events::KIND`, so a log filter can select one kind or all of them.
//!
//! **Invariant.** An [`Event`] can be deserialised from the fields that it logs. Tests depend on
//! kinds and fields alone, so any message in the log may be reworded (journal 060).
//!
//! ```
//! use gridshift_events::Event;
//!
//! // INFO gridshift_events::coordinator_elected: this node is now the coordinator
//! //   event="coordinator_elected" term=2
//! Event::CoordinatorElected { term: 2 }.emit();
//! ```

mod causes;
mod define;
mod event;

pub use causes::{DepartureCause, ExclusionCause, RetryCause, ShardLossCause};
pub use event::Event;
