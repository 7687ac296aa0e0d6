//! No call allocates more than it was given.

use allocation_counter::measure;
use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{Chunk, Reduction, output_arrays};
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
        let (exchange, (region, bits)) = (run.exchange(), &case.inputs[0]);
        let chunk = Chunk { region, bytes: bytemuck::cast_slice(bits) };
        let peak = measure(|| exchange.sender(&case.tile).add(&[chunk])).bytes_max;
        assert!(peak <= run.costs().partial.unwrap().memory_bytes, "{op:?} of {dtype:?}: {peak}");
    }
}
