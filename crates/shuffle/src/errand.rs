//! Work whose appetite is not known beforehand, done in a child process within the node's budget.
//!
//! A few bytes of metadata can ask a library for petabytes, where a failed allocation ends a
//! process. No list of checks would be complete, so the kernel is the judge: a child may take only
//! the memory that was set aside for it, and if it runs out, the next one gets twice as much. A
//! child that crashes for any other reason is not tried again.

use std::{io, sync::Arc};

use gridshift_tuning::tuning;
use serde::{Deserialize, Serialize};

use crate::{Host, Question, site::Site};

/// What a user's errand may take. The operator's may have all of the node's memory.
const CONFINED_BYTES: u64 = 256 << 20;
const CONFINED_PROCESSOR_S: u64 = 5;

/// A question that a child process answers.
pub trait Errand: Question<Answer: Send> {
    /// Whether it is done for the holder of a token.
    fn is_confined(&self) -> bool;

    /// Does it in this process.
    fn carry_out(&self) -> impl Future<Output = Self::Answer> + Send;

    /// Whether `answer` may come from a library that was denied memory, and blames its input.
    fn is_doubtful(answer: &Self::Answer) -> bool;
}

/// What the kernel lets a child take.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bounds {
    /// Of private memory, touched or not.
    pub memory_bytes: u64,
    /// Of a processor's time.
    pub processor_s: Option<u64>,
}

/// Why an errand has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Undone {
    /// It passed the widest bounds that it can have on this node.
    #[error("it takes more than {} MiB{}", .0.memory_bytes >> 20, or_seconds(.0.processor_s))]
    TooLarge(Bounds),
    /// It needs memory that the node's other work holds.
    #[error("the node has no memory to spare for it")]
    Crowded,
    /// No child could be started, or it crashed, or it did not answer in time.
    #[error(transparent)]
    Process(io::Error),
}

fn or_seconds(processor_s: Option<u64>) -> String {
    processor_s.map(|seconds| format!(" or {seconds} s")).unwrap_or_default()
}

/// The right to run errands on a node's budget.
#[derive(Clone)]
pub struct Errands(pub(crate) Arc<Site>);

impl Errands {
    /// Has a child answer `errand`, or answers it here on a host that has no processes.
    pub async fn run<E: Errand>(&self, host: &dyn Host, errand: &E) -> Result<E::Answer, Undone> {
        let (budgets, is_confined) = (&self.0.budgets, errand.is_confined());
        let most_bytes = tuning().memory.initial_subprocess_bytes + budgets.memory.capacity();
        let most_bytes = if is_confined { most_bytes.min(CONFINED_BYTES) } else { most_bytes };
        let processor_s = is_confined.then_some(CONFINED_PROCESSOR_S);
        let (mut memory_bytes, mut doubted) = (tuning().memory.initial_subprocess_bytes, None);
        while let Some(_lodging) =
            budgets.lodge(memory_bytes, tuning().memory.subprocess_memory_wait).await
        {
            let (bounds, is_last) =
                (Bounds { memory_bytes, processor_s }, memory_bytes == most_bytes);
            match async { E::understand(&host.ask_child(errand.encode()?, bounds).await?) }.await {
                Ok(answer) if E::is_doubtful(&answer) && doubted.is_none() && !is_last => {
                    doubted = Some(answer);
                }
                Ok(answer) => return Ok(answer),
                Err(error) => match error.kind() {
                    io::ErrorKind::Unsupported => return Ok(errand.carry_out().await),
                    io::ErrorKind::OutOfMemory if !is_last => doubted = None,
                    io::ErrorKind::OutOfMemory | io::ErrorKind::QuotaExceeded => {
                        return Err(Undone::TooLarge(Bounds {
                            memory_bytes: most_bytes,
                            ..bounds
                        }));
                    }
                    _ => return Err(Undone::Process(error)),
                },
            }
            memory_bytes = most_bytes.min(2 * memory_bytes);
        }
        doubted.ok_or(Undone::Crowded)
    }
}
