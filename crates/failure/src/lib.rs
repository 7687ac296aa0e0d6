//! The typed error that travels from a node to its user (journal 076).
//!
//! ```text
//!   a crate's own error ► Failure ► leader ► coordinator ► records, status ► --json ► Python exception
//! ```
//!
//! Each crate has its own error enum, with sources that cannot be serialised. It becomes a [`Failure`]
//! where it leaves its process. Like an error response of `PostgreSQL`, that has a kind, a few optional
//! fields and a message.
//!
//! **Invariant.** Nobody parses a message. Programs act on the kind and the fields, and a message names
//! a request's options only as [`Flag`]s, which each client spells in its own way.
//!
//! ```
//! use gridshift_failure::{Failure, FailureKind, Flag, message};
//!
//! let advice = message!["there is no t2m/c/7\n  Pass ", Flag::AbsentChunksFill, "."];
//! let failure = Failure::new(FailureKind::MissingInput, advice).about("t2m/c/7");
//! assert_eq!(failure.to_string(), "there is no t2m/c/7\n  Pass --absent-chunks fill.");
//! ```

mod message;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::message::{Flag, Message};

/// Why a request was refused, or why a job or a command failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What went wrong.
    pub kind: FailureKind,
    /// The chunks, files or folders that are at fault. Several only if one of them must be.
    pub objects: Vec<String>,
    /// The variable, dimension or keyword that is at fault.
    pub name: Option<String>,
    /// The option that is at fault.
    pub option: Option<Flag>,
    /// The smallest memory budget of a node with which the request would be accepted.
    pub min_memory_bytes: Option<u64>,
    /// A line that says what happened, and then any indented lines of advice.
    pub message: Message,
}

/// The kinds of [`Failure`] that call for different responses. Their names appear in `--json`, and
/// `docs/reference.md` lists them. Add new ones at the end: postcard numbers them by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// The request names a variable, dimension or keyword that does not exist.
    UnknownName,
    /// The request or the command is malformed, or does not suit its source.
    InvalidRequest,
    /// SOURCE is no array store, or is stored in a way that cannot be read.
    UnsupportedSource,
    /// An input chunk is not in the store.
    MissingInput,
    /// An input chunk or a metadata document cannot be decoded.
    CorruptInput,
    /// The source has changed while the job ran, or since a part of it was committed.
    SourceChanged,
    /// An input chunk crashes the nodes that read it.
    PoisonInput,
    /// A value of the result cannot be computed or stored exactly.
    Unrepresentable,
    /// DEST holds something else, or another job has taken it over.
    DestConflict,
    /// Something in DEST is no longer as it was written.
    DamagedResult,
    /// A store has failed, is full or does not answer.
    StoreFailed,
    /// The cluster's policy or a store does not allow this.
    AccessDenied,
    /// The nodes lack the memory or the scratch space.
    InsufficientResources,
    /// Nodes kept dying, or could not reach each other.
    NodesLost,
    /// The cluster has too many jobs. The same request may be accepted later.
    Overloaded,
    /// There is no such cluster, or it does not answer.
    ClusterUnavailable,
    /// The cluster, a record or a result belongs to another version of Gridshift.
    Incompatible,
    /// The job was cancelled.
    Cancelled,
    /// A bug in Gridshift or in one of its libraries.
    Internal,
    /// Anything else. Only the message says what.
    Other,
    /// A user's function raised an exception, crashed, or exceeded its memory or its time.
    FunctionFailed,
}

impl Failure {
    /// A failure without any optional field.
    pub fn new(kind: FailureKind, message: impl Into<Message>) -> Self {
        let (objects, message) = (Vec::new(), message.into());
        Self { kind, objects, name: None, option: None, min_memory_bytes: None, message }
    }

    /// The same failure, with one more `object` that is at fault.
    #[must_use]
    pub fn about(mut self, object: impl fmt::Display) -> Self {
        self.objects.push(object.to_string());
        self
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.message.fmt(f)
    }
}

impl std::error::Error for Failure {}
