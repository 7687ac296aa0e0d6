//! The shortcuts of exact sums, at the limits of the proofs that allow them.

use gridshift_grid::{Dtype, Encoding, Tile};
use gridshift_reduce::Reduction;
use proptest::prelude::{any, proptest};
use rand::prelude::*;

use crate::support::{
    case::{Case, bits_of},
    oracle,
    run::Run,
};

/// Checks one partial aggregate of all of a case's input against big integers.
fn check_aggregated(case: &Case, rng: &mut StdRng) {
    let mut run = Run::new(case);
    run.move_to_random_machine(rng);
    run.send_partial(&(0..case.inputs.len()).collect::<Vec<_>>());
    oracle::check(case, &run.finish().unwrap());
}

proptest! {
    /// The large values cancel in the end, so a bit that was lost in a sum of 16 would show.
    #[test]
    fn floats_summed_sixteen_at_a_time_lose_no_bit(seed in any::<u64>(), spread in 22..30) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let large = f64::from(2.0 - f32::EPSILON) * 2f64.powi(spread);
        let mut value = |row, _| match row {
            7 => rng.random_range(1.0..2.0),
            ..16 => large,
            16..31 => -large,
            _ => f64::NAN,
        };
        let bits = |row, cell| bits_of(value(row, cell), Dtype::F32);
        let case = Case::table(Encoding::plain(Dtype::F32), &[Reduction::of("sum")], [32, 70, 32], bits);
        check_aggregated(&case, rng);
    }

    /// The second row cancels the large values of the first.
    #[test]
    fn floats_summed_a_row_at_a_time_lose_no_bit(seed in any::<u64>(), len in 30..1100_u64, spread in 17..27) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (large, small) = (f64::from(2.0 - f32::EPSILON) * 2f64.powi(spread), rng.random_range(0..len));
        let mut value = |row, column| match (row, column == small) {
            (0, true) => rng.random_range(1.0..2.0),
            (0, false) => large,
            (_, false) => -large,
            (_, true) => f64::NAN,
        };
        let bits = |row, column| bits_of(value(row, column), Dtype::F32);
        let ops = [Reduction::of("sum"), Reduction::of("mean")];
        let mut case = Case::table(Encoding::plain(Dtype::F32), &ops, [2, len, 1], bits);
        case.tile = Tile::new(case.tile.region, vec![Some(vec![2]), Some(vec![len])], vec![1, 1]);
        check_aggregated(&case, rng);
    }

    #[test]
    fn packed_integers_sum_exactly_at_any_scale_and_offset(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut factor = || rng.random_range(-2.0..2.0) * 2f64.powi(rng.random_range(-30..30));
        let (scale, offset) = (Some(factor()), Some(factor()));
        let decoded = *[Dtype::F32, Dtype::F64].choose(rng).unwrap();
        let plain = Encoding::plain(*[Dtype::I16, Dtype::U16].choose(rng).unwrap());
        let encoding = Encoding { scale, offset, decoded, missing: vec![0x8001], ..plain };
        let bits = |_, _| *[0x8001, 0x7fff, 0xffff, 1, rng.random_range(0..0x10000)].choose(rng).unwrap();
        let case = Case::table(encoding, &[Reduction::of("sum"), Reduction::of("mean")], [40, 70, 20], bits);
        check_aggregated(&case, rng);
    }
}
