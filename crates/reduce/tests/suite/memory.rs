//! No call allocates more than it was given.

use allocation_counter::measure;
use gridshift_grid::{Dtype, Encoding, Region, Tile};
use gridshift_reduce::{
    Aggregation, BlockInputs, BlockSet, Blocks, Chunk, ExchangeOptions, Expr, MinCount, Program,
    Received, Reduction, TileOp, output_arrays,
};
use rand::prelude::*;

use crate::support::{case::Case, run::Run};

/// Random bits span the whole range of exponents, which is the worst case for sums.
fn worst_case(dtype: Dtype, op: &Reduction, shape: [u64; 3]) -> Case {
    let rng = &mut StdRng::seed_from_u64(8);
    Case::table(Encoding::plain(dtype), std::slice::from_ref(op), shape, |_, _| rng.random())
}

#[test]
fn finish_stays_within_the_least_and_the_most_room() {
    let (wide, long) = ([300, 2000, 50], [600_000, 1, 100_000]);
    for (op, shape) in [
        (Reduction::of("var"), [6, 2000, 3]),
        (Reduction::of("median"), wide),
        (Reduction::of("median"), long),
    ] {
        let case = worst_case(Dtype::F64, &op, shape);
        let mut run = Run::plain(&case);
        // The test's own result chunks are counted too.
        let chunk_bytes = 8 * shape[1] * output_arrays(&case.ops, &case.encoding).len() as u64;
        for is_streamed in [false, true] {
            run.is_streamed = is_streamed;
            let range = run.work_range();
            assert!(range.start < 5 << 20);
            for work_bytes in [range.start, range.end] {
                run.work_bytes = Some(work_bytes);
                let peak = measure(|| assert!(run.finish().is_ok())).bytes_max;
                assert!(
                    peak <= work_bytes + chunk_bytes,
                    "{op:?} of {shape:?}: {peak} > {work_bytes}"
                );
            }
        }
    }
}

#[test]
fn a_partial_aggregate_stays_within_its_bound() {
    for (dtype, op) in [
        (Dtype::F32, Reduction::of("mean")),
        (Dtype::F32, Reduction::of("std")),
        (Dtype::F64, Reduction::of("var")),
        (Dtype::I64, Reduction::of("var")),
    ] {
        let case = worst_case(dtype, &op, [4, 5000, 4]);
        let mut run = Run::new(&case);
        run.options.aggregates_at_readers = true;
        for ppm in [None, Some(0), Some(1_500_000), Some(u32::MAX)] {
            run.options.partial_memory_ppm = ppm;
            let (exchange, (region, bits)) = (run.exchange(), &case.inputs[0]);
            let chunks = [Chunk { region, bytes: bytemuck::cast_slice(bits) }];
            let round = BlockInputs { is_last: false, ..BlockInputs::whole_batch(0, &chunks) };
            let costs = run.costs().partial.unwrap();
            let (mut out, mut kept) = (vec![0; costs.block_bytes as usize], None);
            let used = measure(|| {
                let sender = kept.insert(exchange.clone().sender(&case.tile));
                for number in 0..3 {
                    sender.write(&BlockInputs { number, ..round }, &mut [], &mut out);
                }
            });
            let context = format!("{op:?} of {dtype:?}: {used:?} with {costs:?}");
            assert!(used.bytes_max <= costs.reader_bytes(1), "{context}");
            assert!(used.bytes_current as u64 <= costs.memory_bytes, "{context}");
        }
    }
}

#[test]
fn branches_tile_operations_and_a_join_stay_within_their_costs() {
    let (hours, cells) = (24 * 60, 300);
    let grouping = |len, groups: Vec<u64>| {
        let chunk_shape = vec![groups.len() as u64, cells];
        Tile::new(Region(vec![0..len, 0..cells]), vec![Some(groups), None], chunk_shape)
    };
    let further = vec![grouping(hours, vec![hours]), grouping(60, vec![30, 30])];
    let tile = Tile { further, ..grouping(hours, vec![24; 60]) };
    let aggregation = |grouping, reduction| Aggregation {
        window: None,
        grouping,
        reductions: vec![Reduction::of(reduction)],
        min_count: MinCount::All,
    };
    let sum = Expr::call("add", &[Expr::input(0), Expr::input(1)]).unwrap();
    let program = Program {
        function: None,
        branches: vec![aggregation(0, "var"), aggregation(1, "median")],
        tile_ops: vec![
            TileOp::Map { inputs: vec![0, 1], expr: sum.clone() },
            TileOp::Aggregate { inputs: vec![4], aggregation: aggregation(2, "quantile:0.9") },
        ],
        outputs: vec![2, 5],
    };
    let (encoding, rng) = (Encoding::plain(Dtype::F64), &mut StdRng::seed_from_u64(8));
    let bits: Vec<u64> = (0..hours * cells).map(|_| rng.random()).collect();
    let regions = [0, 1].map(|input| Region(vec![0..hours, 0..cells, input..input + 1]));
    let chunks =
        regions.each_ref().map(|region| Chunk { region, bytes: bytemuck::cast_slice(&bits) });
    let joining = program.joining(&[encoding.clone(), encoding.clone()], &[sum]).unwrap();
    let alone = program.exchange(&encoding, ExchangeOptions::default());
    for (exchange, chunks) in [(alone, &chunks[..1]), (joining, &chunks[..])] {
        let costs = exchange.costs(&tile);
        let mut block = vec![0; costs.values.unwrap().bytes(hours * cells, 2) as usize];
        let round = BlockInputs::whole_batch(0, chunks);
        let len = exchange.clone().sender(&tile).write(&round, &mut [], &mut block).len;
        let (mut median, mut p90) = (vec![0; 8 * cells as usize], vec![0; 16 * cells as usize]);
        for work_bytes in [costs.resident_work_bytes.start, costs.resident_work_bytes.end] {
            let peak = measure(|| {
                let received = Received {
                    blocks: Blocks::Resident(&[&block[..len]]),
                    feedback: None,
                    work_bytes,
                };
                let out: &mut [&mut [u8]] = &mut [&mut median, &mut p90];
                exchange.receiver(&tile).finish(received, &BlockSet::from_iter([0]), out).unwrap();
            });
            assert!(peak.bytes_max <= work_bytes, "{}: {peak:?} > {work_bytes}", exchange.name());
        }
    }
}
