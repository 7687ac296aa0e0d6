//! The versions of the protocol, and of each format that is stored in CLUSTER.
//!
//! Each is checked before what it describes is parsed. Raise one with any change to the shape or
//! the meaning of what it covers.
//!
//! The tests named `schemas` notice a new shape, and say which constant to raise. A new meaning, or a
//! new layout of hand-packed bytes, they cannot notice.

pub(crate) use gridshift_runtime::PROTOCOL_VERSION;

/// This program's release. It appears in messages, and is never compared.
pub(crate) const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Covers the rest of `jobs/JOB`. A job of another version is fenced, and fails.
pub(crate) const JOB_FORMAT: u32 = 17;

/// Covers `lease/TERM`. Formats from 5 on are still read, to name the release that holds it.
pub(crate) const LEASE_FORMAT: u32 = 7;

/// Covers `claims/JOB` and `unfenced/JOB`. Older formats are still read, to fence their jobs.
pub(crate) const CLAIM_FORMAT: u32 = 2;

/// Covers `closing/JOB`.
pub(crate) const CLOSING_FORMAT: u32 = 5;

/// Covers `ended/JOB`. Older formats are still read, and the fields that they lack get defaults.
pub(crate) const ENDING_FORMAT: u32 = 8;

/// Covers `declarations/NUMBER`.
pub(crate) const DECLARATIONS_FORMAT: u32 = 1;

/// Covers `policy.json`. Older formats are still read. With a newer one, users may do nothing.
pub(crate) const POLICY_FORMAT: u32 = 5;
