//! Planning a job in a process of its own, where that can do the coordinator no harm.
//!
//! ```text
//!   coordinator ── source, request ──► child: reads metadata and coordinates, and plans
//!        ▲                               │     or is killed by the kernel, and the job is refused
//!        └──── plan and outline ─────────┘     if they are small enough to keep
//! ```
//!
//! The hours of 45 years take 10 MB to read, for a plan of a few kilobytes.

use bytes::Bytes;
use gridshift_formats::{Archive, Error as StoreError, SourceError, outline, request_hash};
use gridshift_plan::LogicalPlan;
use gridshift_runtime::{Host, Rpc, Sandbox, SandboxCall, SandboxError};
use gridshift_storage::{Location, ResultMetadata};
use serde::{Deserialize, Serialize};

use crate::{Error, NodeOptions, blueprint::Blueprint, quota::Quota};

/// One wait can pass while a fault holds up the work that has the memory, and a fault must cost a
/// user only time. Between waits, others who need memory get their turn.
const WAITS_FOR_ROOM: u32 = 6;

/// What is to be planned.
#[derive(Serialize, Deserialize)]
pub(crate) struct Commission {
    pub source: Location,
    pub request: LogicalPlan,
    pub quota: Quota,
}

/// All that the coordinator needs of a source.
#[derive(Serialize, Deserialize)]
pub(crate) struct Draft {
    /// For [`Blueprint::decode`].
    pub blueprint: Bytes,
    pub outline: ResultMetadata,
    pub request_hash: u128,
}

/// What kind of error it was that the child has put into words.
#[derive(Serialize, Deserialize)]
pub(crate) enum Failing {
    Refused,
    Corrupt,
    Failed,
}

impl Failing {
    fn of(error: &Error) -> Self {
        match error {
            Error::Store(StoreError::Source(SourceError::Corrupt { .. })) => Self::Corrupt,
            error if error.is_refusal() => Self::Refused,
            _ => Self::Failed,
        }
    }
}

impl Rpc for Commission {
    const METHOD: u8 = 20;
    type Response = Result<Draft, (Failing, String)>;
}

impl SandboxCall for Commission {
    fn is_confined(&self) -> bool {
        self.source.is_confined()
    }

    async fn execute(&self) -> Self::Response {
        self.draft().await.map_err(|error| (Failing::of(&error), error.to_string()))
    }

    fn may_be_out_of_memory(answer: &Self::Response) -> bool {
        matches!(answer, Err((Failing::Corrupt, _)))
    }
}

impl Commission {
    /// Has a child plan it.
    pub async fn place(&self, sandbox: &Sandbox, host: &dyn Host) -> Result<Draft, Error> {
        let source = &self.source;
        let mut outcome = sandbox.run(host, self).await;
        for _ in 1..WAITS_FOR_ROOM {
            if matches!(outcome, Err(SandboxError::NoFreeMemory)) {
                outcome = sandbox.run(host, self).await;
            }
        }
        match outcome {
            Ok(Ok(draft)) => Ok(draft),
            Ok(Err((Failing::Refused, refusal))) => Err(Error::Refused(refusal)),
            Ok(Err((_, failure))) => Err(Error::Failed(failure)),
            Err(SandboxError::NoFreeMemory) => Err(Error::Overloaded),
            Err(SandboxError::Process(error)) => {
                Err(Error::Failed(format!("cannot plan {source}: {error}")))
            }
            Err(too_large @ SandboxError::TooLarge(_)) => {
                let remedy = if self.is_confined() {
                    "have the operator run it"
                } else {
                    "give the nodes more --memory"
                };
                Err(Error::Refused(format!(
                    "{source} cannot be planned: {too_large}\n  \
                     Check its metadata, ask for fewer and larger chunks, or {remedy}."
                )))
            }
        }
    }

    async fn draft(&self) -> Result<Draft, Error> {
        let Self { source, request, quota } = self;
        let archive = Archive::open(source, &request.into()).await?;
        let blueprint = Blueprint::new(&archive, request)?;
        quota.allow(blueprint.held_bytes)?;
        if source.is_confined() {
            // The coordinator will size this plan too, so if that can kill a process, let it be
            // this one. The answer is dropped: only the coordinator knows the nodes.
            blueprint.estimate(1, NodeOptions::defaults(1).capacity()).ok();
        }
        let (outline, copied) = outline(&archive, &blueprint.plan, source).await?;
        let blueprint = blueprint.beside(&copied)?;
        let outline_bytes = outline.objects.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        quota.allow(blueprint.held_bytes.max(outline_bytes))?;
        if source.is_confined() {
            // The coordinator reads manifests when the job ends, and a user can forge the largest.
            quota.allow(outline.limits.max_manifest_bytes())?;
        }
        let request_hash = request_hash(&archive, &blueprint.plan, source);
        Ok(Draft { blueprint: blueprint.encode().into(), outline, request_hash })
    }
}
