//! Frames, spill, blocks and control messages from a hostile source.

use gridshift_fuzz::{for_each_input, hold};
use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{
    BatchSet, Blocks, Chunk, Kernel, Reduction, decompressed_len, output_arrays,
};
use gridshift_runtime::{AttemptId, BufferPool, MemoryPool, NodeId, Peer, Rpc};

use crate::{
    health::RelativeThroughput,
    owner::records,
    wire::{
        Backing, Ownership, PollLeader, ReadRequest, ReadState, Report, ReportResponse,
        RoutingTable,
        frame::{BlockHeader, Frame, FrameHeader, checksum},
        link::{Feedback, answer, open_answer},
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
    let mut sound = Frame::new(buffer(1024), FrameHeader::default());
    for len in [5, 0, 64] {
        sound.push(|_| BlockHeader { len, ..BlockHeader::default() });
    }
    let sound = sound.bytes().to_vec();
    for_each_input!(|input: &[u8]| {
        hold(input, &sound, 1024, |bytes| {
            // A checksum stops accidents. This is about what lies behind it.
            if bytes.len() >= 16 {
                let sum = checksum(&bytes[8..]);
                bytes[..8].copy_from_slice(&sum.to_ne_bytes());
            }
            let mut main = buffer(bytes.len());
            main.copy_from_slice(bytes);
            if let Ok(frame) = Frame::check(main, bytes.len()) {
                assert!(frame.blocks().all(|(label, block)| label.len == block.len() as u64));
            }
        });
    });
}

#[test]
fn answers() {
    let sound = answer(&[Feedback { tile: 1, ownership: 2, values: vec![3; 20].into() }]);
    for_each_input!(|input: &[u8]| {
        hold(input, &sound[9..sound.len() - 8], MESSAGE_BYTES, |bytes| {
            open_answer(bytes).ok();
            open_answer(&[bytes, &checksum(bytes).to_le_bytes()[..]].concat()).ok();
        });
    });
}

#[test]
fn control_messages() {
    let owner = Peer { id: NodeId(1), address: "host:1".into() };
    let ownership =
        Ownership { number: 2, owner, backing: Backing::Scratch, sieve: true, shards: vec![3] };
    let routes = Some(RoutingTable { version: 4, ownerships: vec![ownership] }.into());
    let reads = vec![ReadRequest {
        batch: 5,
        shards: Some([3].into()),
        repair: true,
        needs_crash_marker: true,
    }];
    let (read_state, throughput) = (ReadState::Reading, Some(RelativeThroughput::AVERAGE));
    let response = Report::encode_response(&Some(ReportResponse {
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
fn squeezed_blocks() {
    let region = Region(vec![0..1, 0..700]);
    let tile = Tile { region: region.clone(), groups: vec![None; 2], chunk_shape: region.shape() };
    let sound = [Dtype::U8, Dtype::I16, Dtype::F32, Dtype::F64].map(|dtype| {
        // A sparse block, a dense one and a flat one.
        let is_set = |at: u64| at < 512 && (at >= 256 || at.is_multiple_of(5));
        let element = |at: u64| (u64::from(is_set(at)) * (at % 61)).to_le_bytes();
        let values: Vec<u8> =
            (0..700).flat_map(|at| element(at)[..dtype.bytes()].to_vec()).collect();
        let kernel = Kernel::new(&Encoding::plain(dtype), &[]);
        let (mut block, mut squeezed) = ([0; 8192], [0; 8192]);
        let chunks = [Chunk { region: &region, bytes: &values }];
        let len = kernel.pack(&tile, 0, &chunks, None, &mut block).len;
        let len = kernel.squeeze(&block[..len], &mut squeezed).unwrap();
        (kernel, squeezed[..len].to_vec())
    });
    for_each_input!(|input: &[u8]| {
        let Some((dtype, input)) = input.split_first() else { return };
        let (kernel, sound) = &sound[usize::from(*dtype) % sound.len()];
        hold(input, sound, 0, |bytes| {
            if let Ok(len) = kernel.expand(bytes, &mut [0; 8192]) {
                assert_eq!(decompressed_len(bytes), Some(len));
            }
        });
    });
}

const HOURS: u64 = 300;
const CELLS: u64 = 3;

/// A tile, and a run of spill that holds every kind of block that its request can have.
struct Spilled {
    kernel: Kernel,
    tile: Tile,
    chunk_lens: Vec<usize>,
    cutoffs: Option<Vec<u8>>,
    run: Vec<u8>,
}

impl Spilled {
    fn new(reduce: &[Reduction]) -> Self {
        let encoding = Encoding::plain(Dtype::F32);
        let is_reduced = !reduce.is_empty();
        let tile = Tile {
            region: Region(vec![0..HOURS, 0..CELLS]),
            groups: vec![is_reduced.then(|| vec![HOURS]), None],
            chunk_shape: vec![if is_reduced { 1 } else { HOURS }, CELLS],
        };
        let cells = tile.chunk_shape.iter().product::<u64>();
        let fields = output_arrays(reduce, &encoding).into_iter();
        let chunk_lens = fields.map(|f| (cells * f.cell_bytes()) as usize).collect();
        let kernel = Kernel::new(&encoding, reduce);
        let mut spilled = Self { kernel, tile, chunk_lens, cutoffs: None, run: Vec::new() };

        let (first, second) = (spilled.pack(0), spilled.pack(1));
        let sample = Blocks::Resident(&[&first, &second]);
        spilled.cutoffs = spilled.kernel.cutoffs(&spilled.tile, HOURS, sample, None, MIB).ok();
        let merged = spilled.merge(&[&first]).unwrap_or(first);
        for block in [spilled.pack(2), merged, second] {
            spilled.run.extend((block.len() as u64).to_le_bytes().into_iter().chain(block));
        }
        assert_eq!(spilled.read(&spilled.run), Ok(HOURS * CELLS));
        spilled
    }

    /// The block of one of three batches.
    fn pack(&self, batch: u32) -> Vec<u8> {
        let (hours, start) = (HOURS / 3, HOURS / 3 * u64::from(batch));
        let values: Vec<f32> = (0..hours * CELLS).map(|at| (at * 37 % 101) as f32).collect();
        let region = Region(vec![start..start + hours, 0..CELLS]);
        let chunks = [Chunk { region: &region, bytes: bytemuck::cast_slice(&values) }];
        let mut block = vec![0; self.kernel.block_bound(hours * CELLS, 1) as usize];
        let cutoffs = self.cutoffs.as_deref();
        let len = self.kernel.pack(&self.tile, batch, &chunks, cutoffs, &mut block).len;
        block[..len].to_vec()
    }

    fn merge(&self, blocks: &[&[u8]]) -> Option<Vec<u8>> {
        let mut merged = vec![0; self.kernel.merged_bound(&self.tile)? as usize];
        let len = self.kernel.merge(&self.tile, blocks, MIB, &mut merged).ok()?;
        Some(merged[..len].to_vec())
    }

    /// Does all that an owner does with a run.
    fn read(&self, run: &[u8]) -> Result<u64, gridshift_reduce::Error> {
        let Self { kernel, tile, .. } = self;
        let (blocks, cutoffs): (Vec<_>, _) = (records(run).collect(), self.cutoffs.as_deref());
        self.merge(&blocks);
        kernel.cutoffs(tile, HOURS, Blocks::Resident(&blocks), cutoffs, MIB).ok();
        let mut chunks: Vec<_> = self.chunk_lens.iter().map(|&len| vec![0; len]).collect();
        let mut chunks: Vec<&mut [u8]> = chunks.iter_mut().map(Vec::as_mut_slice).collect();
        let owed: BatchSet = (0..3).collect();
        let mut replay =
            |visit: gridshift_reduce::BlockVisitor<'_>| records(run).try_for_each(visit);
        kernel.finish(tile, &owed, Blocks::Streamed(&mut replay), cutoffs, MIB, &mut chunks).ok();
        kernel
            .finish(tile, &owed, Blocks::Resident(&blocks), cutoffs, MIB, &mut chunks)
            .map(|finished| finished.valid)
    }
}

#[test]
fn spill() {
    let folds = [Reduction::of("mean"), Reduction::of("var"), Reduction::of("max")];
    let requests = [&[Reduction::quantile([0.9])][..], &[Reduction::of("median")], &folds, &[]]
        .map(Spilled::new);
    for_each_input!(|input: &[u8]| {
        let Some((request, input)) = input.split_first() else { return };
        let spilled = &requests[usize::from(*request) % requests.len()];
        hold(input, &spilled.run, 2 * MIB, |run| drop(spilled.read(run)));
    });
}
