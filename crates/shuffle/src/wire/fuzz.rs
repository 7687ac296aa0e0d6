//! Frames, acknowledgements, spill and control messages from a hostile source.

use gridshift_fuzz::{for_each_input, hold};
use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{Computation, ExchangeOptions};
use gridshift_runtime::{AttemptId, BufferPool, MemoryPool, NodeId, Peer, ReadState, Rpc};

use crate::{
    health::RelativeThroughput,
    owner::records,
    wire::{
        Backing, Ownership, PollLeader, ReadRequest, Report, ReportResponse, RoutingTable,
        frame::{BlockHeader, Frame, FrameHeader, checksum},
        link::{FeedbackMessage, decode_ack, encode_ack},
    },
};

const MIB: u64 = 1 << 20;
/// Serde believes a declared length up to a megabyte, at each level of nesting.
const MESSAGE_BYTES: u64 = 4 * MIB;

fn buffer(len: usize) -> gridshift_runtime::Buffer {
    let reservation = MemoryPool::new(MIB).try_reserve(MIB, 0).unwrap();
    std::sync::Arc::new(BufferPool::new(MIB)).buffer(reservation, len)
}

#[test]
fn frames() {
    let mut intact = Frame::new(buffer(1024), FrameHeader::default());
    for len in [5, 0, 64] {
        intact.push(|_| BlockHeader { len, ..BlockHeader::default() });
    }
    let intact = intact.bytes().to_vec();
    let exchange =
        Computation::new(&Encoding::plain(Dtype::F32), &[]).exchange(ExchangeOptions::default());
    for_each_input!(|input: &[u8]| {
        hold(input, &intact, 1024, |bytes| {
            // A checksum stops accidents. This is about what lies behind it.
            if bytes.len() >= 16 {
                let sum = checksum(&bytes[8..]);
                bytes[..8].copy_from_slice(&sum.to_ne_bytes());
            }
            let mut main = buffer(bytes.len());
            main.copy_from_slice(bytes);
            if let Ok(frame) = Frame::check(main, bytes.len(), exchange.codec()) {
                assert!(frame.blocks().all(|(header, block)| header.len == block.len() as u64));
            }
        });
    });
}

#[test]
fn acknowledgements() {
    let intact = encode_ack(&[FeedbackMessage {
        tile: 1,
        ownership: 2,
        step: 1,
        bytes: vec![3; 20].into(),
    }]);
    for_each_input!(|input: &[u8]| {
        hold(input, &intact[9..intact.len() - 8], MESSAGE_BYTES, |bytes| {
            decode_ack(bytes).ok();
            decode_ack(&[bytes, &checksum(bytes).to_le_bytes()[..]].concat()).ok();
        });
    });
}

#[test]
fn control_messages() {
    let owner = Peer { id: NodeId(1), address: "host:1".into() };
    let ownership = Ownership {
        number: 2,
        owner,
        backing: Backing::Scratch,
        uses_feedback: true,
        shards: vec![3],
    };
    let routes =
        Some(RoutingTable { version: 4, ownerships: vec![ownership], waiting: vec![8, 9] }.into());
    let reads = vec![ReadRequest {
        batch: 5,
        first_round: 0,
        cuts: [2].into(),
        complete: [3].into(),
        repair: true,
        is_suspect: false,
    }];
    let (read_state, throughput) = (ReadState::Reading, Some(RelativeThroughput::AVERAGE));
    let response = Report::encode_response(&Some(ReportResponse {
        checkpoints: super::CheckpointStatus::default(),
        owned: Some(RoutingTable::default()),
        mostly_waits_for_store: Some(true),
        routes,
        reads,
        read_state,
        throughput,
        term: 6,
    }));
    // Any message starts with its names, and zeros then stand for an empty rest.
    let names =
        postcard::to_stdvec(&PollLeader { attempt: AttemptId(7), node: NodeId(1) }).unwrap();
    let report = [&[Report::METHOD], &names[..], &[0; 256]].concat();
    assert!(Report::decode_request(&report).is_some());
    for_each_input!(|input: &[u8]| {
        hold(input, &report, MESSAGE_BYTES, |bytes| drop(Report::decode_request(bytes)));
        hold(input, &response, MESSAGE_BYTES, |bytes| {
            postcard::from_bytes::<Option<ReportResponse>>(bytes).ok();
        });
    });
}

#[test]
fn spill() {
    let record =
        |len: u64| [&len.to_le_bytes()[..], &vec![7; len.next_multiple_of(8) as usize]].concat();
    let intact = [5, 0, 64].map(record).concat();
    for_each_input!(|input: &[u8]| {
        hold(input, &intact, 0, |run| {
            assert!(records(run).map(<[u8]>::len).sum::<usize>() <= run.len());
        });
    });
}
