//! Fails if a message has changed and the protocol's version has not.

use gridshift_schema::{Encoding, Schema, occurrences};

use crate::{
    Bounds, PROTOCOL_VERSION, Probe, Question, Rereading,
    frame::{BlockHeader, FrameHeader},
    link::Feedback,
    protocol::{Leaving, Listen, Report},
};

fn with_call<Q: Question>(schema: Schema) -> Schema {
    schema.with::<Q>(&format!("call {}", Q::TOPIC)).with::<Q::Answer>("answer")
}

#[test]
fn messages() {
    let calls = [
        with_call::<Probe>,
        with_call::<Report>,
        with_call::<Listen>,
        with_call::<Leaving>,
        with_call::<Rereading>,
    ];
    let declared = occurrences("src".as_ref(), concat!("const TOPIC", ": u8 ="));
    assert_eq!(calls.len(), declared, "list every call of this crate here");
    (calls.iter().fold(Schema::default(), |schema, add| add(schema)))
        .with::<Vec<Feedback>>("answer to a frame")
        .with::<Bounds>("limits of a child process")
        .with_fact(&format!("a frame's header has {} bytes", size_of::<FrameHeader>()))
        .with_fact(&format!("a label has {} bytes", size_of::<BlockHeader>()))
        .check("messages", Encoding::Postcard, "PROTOCOL_VERSION", PROTOCOL_VERSION);
}
