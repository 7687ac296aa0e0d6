//! Fails if a message has changed and the protocol's version has not.

use gridshift_runtime::{PROTOCOL_VERSION, Probe, ProcessLimits, Rpc};
use gridshift_schema::{SchemaSnapshot, WireFormat, occurrences};

use crate::{
    Recheck, SourceCheck,
    wire::{
        Leaving, LookUpVersions, PollLeader, Report,
        frame::{BlockHeader, FrameHeader},
        link::FeedbackMessage,
    },
};

fn with_call<Q: Rpc>(schema: SchemaSnapshot) -> SchemaSnapshot {
    schema.with::<Q>(&format!("call {}", Q::METHOD)).with::<Q::Response>("answer")
}

#[test]
fn messages() {
    let calls = [
        with_call::<Probe>,
        with_call::<Report>,
        with_call::<PollLeader>,
        with_call::<Leaving>,
        with_call::<LookUpVersions>,
        with_call::<SourceCheck>,
        with_call::<Recheck>,
        with_call::<crate::leader::SharedLook>,
        with_call::<super::FindCheckpoints>,
    ];
    // `Probe` is declared in the runtime.
    let declared = occurrences("src".as_ref(), concat!("const METHOD", ": u8 ="));
    assert_eq!(calls.len(), declared + 1, "list every call of this crate here");
    (calls.iter().fold(SchemaSnapshot::default(), |schema, add| add(schema)))
        .with::<Vec<FeedbackMessage>>("answer to a frame")
        .with::<ProcessLimits>("limits of a child process")
        .with_fact(&format!("a frame's header has {} bytes", size_of::<FrameHeader>()))
        .with_fact(&format!("a label has {} bytes", size_of::<BlockHeader>()))
        .check("messages", WireFormat::Postcard, "PROTOCOL_VERSION", PROTOCOL_VERSION);
}
