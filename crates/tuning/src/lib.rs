//! The few settings that tests and benchmarks change, and the timeouts between nodes.
//!
//! ```text
//!   GRIDSHIFT_TUNING, or the simulation's seed ─► Tuning ─► coordinator ─► attempt ─► its gang
//! ```
//!
//! **Invariant.** A setting changes how long a job takes or what it costs, and never its result.
//!
//! Settings are passed in, and only the coordinator's count: it sends them with every attempt. A
//! number that nobody changes is no setting, but a constant beside its use (journal 100).
//!
//! To add a setting, add it to `settings.rs` and run this crate's tests, which rewrite
//! `docs/tuning.md`. The simulation should vary it too (`crates/sim/src/scenario/tuning.rs`).
//!
//! ```
//! use gridshift_tuning::Tuning;
//!
//! let tuning: Tuning = "frame_target_bytes=2MiB".parse()?;
//! assert_eq!(tuning.frame_target_bytes, 2 << 20);
//! assert!("no_such_setting=1".parse::<Tuning>().is_err());
//! # Ok::<(), gridshift_tuning::TuningError>(())
//! ```

mod overrides;
mod settings;
mod timeouts;
mod value;

pub use self::{
    overrides::TUNING_VARIABLE,
    settings::{Setting, Tuning, TuningError},
    timeouts::Timeouts,
};
