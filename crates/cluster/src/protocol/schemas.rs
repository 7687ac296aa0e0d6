//! Fails if a message or a stored record has changed and its version has not.

use gridshift_runtime::Rpc;
use gridshift_scheduler::{EndReason, Heartbeat, JobRecord, PLAN_FORMAT, StoredPlan};
use gridshift_schema::{
    SchemaSnapshot,
    WireFormat::{Json, Postcard},
    occurrences,
};

use crate::{
    JobStatus,
    auth::Grants,
    coordinator::{
        declarations::DeclarationList,
        jobs::{ChangeListing, CompareUpdate, FindExtensions, PlanRequest},
    },
    election::Lease,
    protocol::{
        CheckStoreAccess, ClientRequest, FetchAttempt, FetchTrace, PollCoordinator, Relay,
        versions::{
            CLOSING_FORMAT, DECLARATIONS_FORMAT, ENDING_FORMAT, JOB_FORMAT, LEASE_FORMAT,
            POLICY_FORMAT, PROTOCOL_VERSION,
        },
    },
};

fn with_call<Q: Rpc>(schema: SchemaSnapshot) -> SchemaSnapshot {
    schema.with::<Q>(&format!("call {}", Q::METHOD)).with::<Q::Response>("answer")
}

#[test]
fn messages() {
    let calls = [
        with_call::<Heartbeat>,
        with_call::<PollCoordinator>,
        with_call::<CheckStoreAccess>,
        with_call::<ClientRequest>,
        with_call::<Relay>,
        with_call::<FetchAttempt>,
        with_call::<FetchTrace>,
        with_call::<super::HandOver>,
        with_call::<super::WatchStore>,
        with_call::<PlanRequest>,
        with_call::<FindExtensions>,
        with_call::<CompareUpdate>,
        with_call::<crate::https::AnswerQuery>,
        with_call::<crate::dashboard::FetchPageData>,
        with_call::<ChangeListing>,
        with_call::<crate::dashboard::thumbnails::layout::ThumbnailLayout>,
    ];
    let declared_in =
        |folder: &str| occurrences(folder.as_ref(), concat!("const METHOD", ": u8 ="));
    let declared = declared_in("src") + declared_in("../scheduler/src");
    assert_eq!(calls.len(), declared, "list every call of this crate and of the scheduler here");
    let schema = calls.iter().fold(SchemaSnapshot::default(), |schema, add| add(schema));
    schema.check("messages", Postcard, "PROTOCOL_VERSION", PROTOCOL_VERSION);
}

#[test]
fn plan() {
    SchemaSnapshot::default().with::<StoredPlan>("plan").check(
        "plan",
        Postcard,
        "PLAN_FORMAT",
        PLAN_FORMAT,
    );
}

#[test]
fn job() {
    SchemaSnapshot::default().with::<JobRecord>("job").check("job", Json, "JOB_FORMAT", JOB_FORMAT);
}

#[test]
fn lease() {
    SchemaSnapshot::default().with::<Lease>("lease").check(
        "lease",
        Json,
        "LEASE_FORMAT",
        LEASE_FORMAT,
    );
}

#[test]
fn closing() {
    let schema = SchemaSnapshot::default().with::<EndReason>("closing");
    schema.check("closing", Json, "CLOSING_FORMAT", CLOSING_FORMAT);
}

#[test]
fn ending() {
    let schema = SchemaSnapshot::default().with::<JobStatus>("ending");
    schema.check("ending", Json, "ENDING_FORMAT", ENDING_FORMAT);
}

#[test]
fn declarations() {
    let schema = SchemaSnapshot::default().with::<DeclarationList>("declarations");
    schema.check("declarations", Json, "DECLARATIONS_FORMAT", DECLARATIONS_FORMAT);
}

#[test]
fn policy() {
    let schema = SchemaSnapshot::default().with::<Grants>("policy");
    schema.check("policy", Json, "POLICY_FORMAT", POLICY_FORMAT);
}
