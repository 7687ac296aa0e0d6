//! Any grouping and any order gives the same bits, and they are the right ones.

use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{InstructionSet, QuantileMethod, Reduction, Window, WindowTable};
use proptest::prelude::{any, proptest};
use rand::prelude::*;

use crate::support::{
    case::{Case, bits_of, element, encoding},
    oracle,
    run::{Run, at_random},
};

proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(350))]

    #[test]
    fn every_way_to_an_answer_gives_the_right_bits(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = Case::random(rng);
        let expected = Run::plain(&case).finish().unwrap();
        oracle::check(&case, &expected);
        for _ in 0..2 {
            let run = at_random(&case, rng);
            assert_eq!((run.sent.elements, run.sent.valid), (case.tile.region.elements(), expected.valid));
            assert_eq!(run.finish().unwrap(), expected);
        }
    }

    #[test]
    fn windows_in_memory_give_the_bits_of_their_blocks(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (encoding, level) = (encoding(rng), rng.random_range(0.0..0.15));
        let mut ops = match rng.random_range(0..3) {
            0 => vec![Reduction::quantile([level]), Reduction::of("min")],
            1 => vec![Reduction::quantile([1.0 - level])],
            _ => vec![Reduction::quantile([0.9, 1.0 - level]), Reduction::of("max")],
        };
        if encoding.dtype.is_wide_integer() {
            ops.truncate(1); // Their extremes need an accumulator, and so blocks.
        }
        let (rows, cells) = (rng.random_range(4..160), rng.random_range(16..300));
        let (style, missing) = (rng.random_range(0..4), *[0.0, 0.3, 0.97].choose(rng).unwrap());
        let bits: Vec<_> = (0..rows * cells).map(|_| element(rng, &encoding, style, missing)).collect();
        let window = Window { before: rng.random_range(0..4), after: rng.random_range(0..3) };
        let period = rng.random_range(3..40);
        let members: Vec<Vec<_>> = (0..3).map(|first| (first..rows).step_by(period).collect()).collect();
        let around = |own: &Vec<u64>| own.iter().flat_map(|&at| window.around(at, rows)).collect();
        let windows: Vec<Vec<u64>> = members.iter().map(around).collect();
        let all = windows.concat();
        let copied = |row, cell| bits[(all[row as usize] * cells + cell) as usize];
        let mut case = Case::table(encoding.clone(), &ops, [all.len() as u64, cells, 1], copied);
        case.tile.groups[0] = Some(windows.iter().map(|own| own.len() as u64).collect());
        case.tile.chunk_shape[0] = 3;
        case.method = QuantileMethod::NAMES.choose(rng).unwrap().parse().unwrap();
        case.tile.chunk_shape[1] += rng.random_range(0..2);
        let mut run = Run::plain(&case);
        let expected = run.finish().unwrap();
        let stored = |bits: &u64| bits.to_le_bytes().into_iter().take(encoding.dtype.bytes());
        let elements: Vec<_> = bits.iter().flat_map(stored).collect();
        let all: Vec<_> = elements.chunks(elements.len() / rows as usize).collect();
        let table = WindowTable { rows: &all, len: all.len(), window, members: &members };
        for isa in InstructionSet::available() {
            run.isa = isa;
            assert_eq!(run.finish_windows(&table).unwrap(), expected);
        }
    }
}

fn reduce(op: Reduction, dtype: Dtype, bits: &[u64]) -> f64 {
    f64::from_bits(
        Run::plain(&Case::cell(Encoding::plain(dtype), &[op], bits)).finish().unwrap().fields[0][0],
    )
}

#[test]
fn sums_are_rounded_once() {
    let half_ulp = f64::EPSILON / 2.0;
    let sums: [(&[f64], f64); 9] = [
        (&[1e308, 1.0, -1e308], 1.0),
        (&[f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
        (&[f64::MAX, 2f64.powi(970)], f64::INFINITY),
        (&[f64::MAX, 2f64.powi(970), -5e-324], f64::MAX),
        (&[1.0, half_ulp], 1.0),
        (&[1.0, half_ulp, 5e-324], 1.0 + f64::EPSILON),
        (&[-1.0 - f64::EPSILON, -half_ulp], -1.0 - 2.0 * f64::EPSILON),
        (&[5e-324, 5e-324], 1e-323),
        (&[-0.0, f64::NAN], 0.0),
    ];
    for (terms, sum) in sums {
        let bits: Vec<u64> = terms.iter().map(|term| term.to_bits()).collect();
        assert_eq!(
            reduce(Reduction::of("sum"), Dtype::F64, &bits).to_bits(),
            sum.to_bits(),
            "{terms:?}"
        );
    }
}

#[test]
fn integers_too_long_for_a_float_are_exact() {
    assert_eq!(reduce(Reduction::of("sum"), Dtype::I64, &[i64::MAX as u64, i64::MIN as u64]), -1.0);
    assert_eq!(reduce(Reduction::of("var"), Dtype::U64, &[u64::MAX, u64::MAX - 2]), 1.0);
}

#[test]
fn a_partial_mean_takes_about_as_many_bytes_as_guessed() {
    let rng = &mut StdRng::seed_from_u64(1);
    let temperature = |_, _| bits_of(rng.random_range(220.0..320.0), Dtype::F32);
    let case = Case::table(
        Encoding::plain(Dtype::F32),
        &[Reduction::of("mean")],
        [500, 300, 500],
        temperature,
    );
    let mut run = Run::new(&case);
    run.send_partial(&[0]);
    assert!(run.sent.len <= 15 * 300, "{}", run.sent.len);
    run.options.aggregates_at_readers = true;
    let expected_bytes = run.costs().partial.unwrap().expected_block_bytes;
    assert!(expected_bytes.abs_diff(run.sent.len as u64) < 3 * 300);
}

#[test]
fn a_cell_too_long_for_the_room_is_selected_in_passes() {
    let rng = &mut StdRng::seed_from_u64(2);
    let ops = [Reduction::of("median"), Reduction::quantile([0.9])];
    let mut case =
        Case::table(Encoding::plain(Dtype::F64), &ops, [300, 1000, 1], |_, _| rng.random());
    (case.tile.groups[1], case.tile.chunk_shape[1]) = (Some(vec![1000]), 1);
    let mut run = Run::plain(&case);
    let in_memory = run.finish().unwrap();
    run.is_streamed = true;
    run.work_bytes = Some(run.work_range().start);
    assert!(run.work_bytes < Some(8 * case.tile.region.elements()));
    assert_eq!(run.finish().unwrap(), in_memory);
    oracle::check(&case, &in_memory);
}
