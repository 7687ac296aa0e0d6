//! The laws that every registered reduction must satisfy. A new reduction is checked without any edit.

use gridshift_grid::{Dtype, Encoding, Labels, NumericLabels};
use gridshift_reduce::{
    EXAMPLE_REDUCTION, MinCount, OutputArray, REDUCTIONS, Reduction, ReductionSpec, ResultType,
};
use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;

use crate::support::{
    case::{Case, bits_of},
    run::{Run, at_random},
};

/// A random tile and encoding for `spec` alone, with the example of each of its parameters.
fn case_for(spec: &'static ReductionSpec, rng: &mut StdRng) -> Case {
    let mut cases = std::iter::repeat_with(|| Case::random(rng));
    let mut case = cases.find(|case| case.tile.groups.iter().any(Option::is_some)).unwrap();
    let mut reduction = Reduction::example(spec);
    if spec.uses_position {
        let axis = keep_one_reduced_axis(&mut case, rng);
        if spec.result == ResultType::Coordinate {
            let indices = &case.tile.region.0[axis];
            let values = (0..indices.end).map(|index| 0.5 * index as f64).collect();
            let labels = Labels::Floats { values, single_precision: false };
            reduction = reduction.with_labels(axis, NumericLabels::new(&labels, indices).unwrap());
        }
    }
    // Each further input has the elements of the first, in another order.
    for (_, bits) in &mut case.inputs {
        let mut other = bits.clone();
        for _ in 1..spec.inputs {
            other.shuffle(rng);
            bits.extend(&other);
        }
    }
    Case { ops: vec![reduction], ..case }
}

fn keep_one_reduced_axis(case: &mut Case, rng: &mut StdRng) -> usize {
    let tile = &mut case.tile;
    let reduced: Vec<_> = (0..tile.groups.len()).filter(|&at| tile.groups[at].is_some()).collect();
    let chosen = *reduced.choose(rng).unwrap();
    for axis in reduced.into_iter().filter(|&axis| axis != chosen) {
        (tile.groups[axis], tile.chunk_shape[axis]) = (None, tile.region.shape()[axis]);
    }
    chosen
}

/// All inputs in their order, as one batch.
fn in_one_batch(case: &Case) -> Run<'_> {
    let (mut run, all) = (Run::new(case), (0..case.inputs.len()).collect::<Vec<_>>());
    if case.ops[0].spec().is_order_statistic() {
        run.send(&all);
    } else {
        run.send_partial(&all);
    }
    run
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn any_order_and_grouping_gives_the_same_bits(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        for spec in REDUCTIONS.iter().chain([&EXAMPLE_REDUCTION]) {
            let case = case_for(spec, rng);
            let expected = in_one_batch(&case).finish().unwrap();
            assert!(at_random(&case, rng).finish().unwrap() == expected, "{}", spec.name);
        }
    }

    #[test]
    fn other_reductions_in_the_same_read_change_no_bit(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let specs = ReductionSpec::available().chain([EXAMPLE_REDUCTION]);
        for spec in specs.filter(|spec| spec.result != ResultType::ValidCount) {
            let mut case = case_for(spec, rng);
            let alone = in_one_batch(&case).finish().unwrap();
            let others = ["mean", "quantile:0.9", "quantile:0.1", "median"].sample(rng, 2);
            case.ops.extend(others.map(|text| Reduction::of(text)));
            let together = at_random(&case, rng).finish().unwrap();
            assert!(together.fields[0] == alone.fields[0], "{:?}", case.ops);
        }
    }
}

/// The result and the count of one cell, whose two variables come in chunks of one element.
fn of_pairs(reduction: &str, pairs: &[(f64, f64)]) -> (f64, u64) {
    let mut case =
        Case::cell(Encoding::plain(Dtype::F64), &[Reduction::of(reduction)], &vec![0; pairs.len()]);
    for ((_, bits), (x, y)) in case.inputs.iter_mut().zip(pairs) {
        *bits = vec![x.to_bits(), y.to_bits()];
    }
    let fields = in_one_batch(&case).finish().unwrap().fields;
    (f64::from_bits(fields[0][0]), fields[1][0])
}

#[test]
#[expect(clippy::float_cmp, reason = "the results are exact")]
fn a_covariance_takes_two_inputs_and_a_parameter_and_skips_incomplete_pairs() {
    // The means are so large that the formula would cancel to nothing in floats.
    let (big, nan) = (1e15, f64::NAN);
    let pairs =
        [(big + 1.0, big + 6.0), (nan, 7.0), (big + 2.0, big + 3.0), (9.0, nan), (big + 3.0, big)];
    assert_eq!(of_pairs("cov", &pairs), (-2.0, 3));
    assert_eq!(of_pairs("cov:ddof=1", &pairs).0, -3.0);
    assert!(of_pairs("cov:ddof=3", &pairs).0.is_nan());
    assert_eq!(of_pairs("cov", &[(2f64.powi(600), 2f64.powi(-600)), (0.0, 0.0)]).0, 0.25);
}

#[test]
fn a_correlation_takes_the_variances_of_the_complete_pairs_only() {
    assert_eq!(of_pairs("corr", &[(1.0, 8.0), (f64::NAN, 99.0), (3.0, 4.0)]), (-1.0, 2));
    assert!(of_pairs("corr", &[(1.0, 8.0), (1.0, 4.0)]).0.is_nan());
}

/// The results and the valid counts of the guide's `count_above`, for two periods of two cells. The
/// first cell has three valid values and the second has none. The second period has no time step.
fn count_above(threshold: f64, values: [f64; 4], min_count: MinCount) -> Vec<Vec<i64>> {
    let reductions = [Reduction::example(EXAMPLE_REDUCTION).with("threshold", threshold).unwrap()];
    let encoding = Encoding::plain(Dtype::F32);
    assert_eq!(OutputArray::of(&reductions[0], &encoding).dtype, Dtype::I64);
    let mut case = Case::table(encoding, &reductions, [4, 2, 1], |row, cell| {
        bits_of(if cell == 0 { values[row as usize] } else { f64::NAN }, Dtype::F32)
    });
    (case.tile.groups[0], case.tile.chunk_shape[0]) = (Some(vec![4, 0]), 2);
    let mut run = Run::plain(&case);
    run.min_count = min_count;
    let fields = run.finish().unwrap().fields.into_iter();
    fields.map(|field| field.into_iter().map(u64::cast_signed).collect()).collect()
}

#[test]
fn an_integer_result_has_its_fill_value_only_in_empty_periods_and_below_the_minimum_count() {
    let (values, fill) = ([281.0, 280.0, f64::NAN, 300.0], i64::MIN);
    for (min_count, expected) in [
        (MinCount::default(), [2, 0, fill, fill]),
        (MinCount::AtLeast(3), [2, fill, fill, fill]),
        (MinCount::AtLeast(4), [fill; 4]),
        (MinCount::All, [fill; 4]),
    ] {
        assert_eq!(count_above(280.0, values, min_count), [expected, [3, 0, 0, 0]], "{min_count}");
    }
}

#[test]
fn float32_values_meet_a_parameter_in_float64_as_the_guide_warns() {
    let values = [0.1, 0.1, f64::NAN, 0.1];
    assert_eq!(count_above(0.1, values, MinCount::default())[0][0], 3);
    assert_eq!(count_above(0.1_f32.into(), values, MinCount::default())[0][0], 0);
}
