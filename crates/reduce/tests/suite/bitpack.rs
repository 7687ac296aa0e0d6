//! Bit-packing gives back any bits, and saves what the values' spread allows.

use gridshift_grid::{Dtype, Encoding};
use rand::prelude::*;

use crate::support::{
    case::{Case, bits_of},
    run::Run,
};

const CELLS: u64 = 5625;

/// The share of a block of such elements that is left, once it has come back exactly.
fn share(dtype: Dtype, cells: u64, mut bits: impl FnMut(u64) -> u64) -> f64 {
    let case = Case::table(Encoding::plain(dtype), &[], [1, cells, 1], |_, cell| bits(cell));
    let run = Run::plain(&case);
    run.compressed_len(&run.blocks[0]) as f64 / run.blocks[0].len() as f64
}

#[test]
fn every_width_shift_and_pair_of_ends_comes_back() {
    let rng = &mut StdRng::seed_from_u64(1);
    for dtype in [Dtype::U8, Dtype::I16, Dtype::U32, Dtype::F32, Dtype::I64, Dtype::F64] {
        let width = 8 * dtype.bytes() as u32;
        for (bits, shift) in (0..=width).flat_map(|b| (0..=width - b).map(move |s| (b, s))) {
            let (base, cells) = (rng.random::<u64>(), rng.random_range(2048..2400));
            let odd = [0, u64::MAX, 1 << (width - 1), rng.random()];
            let (odd, odd_share) = (&odd[rng.random_range(0..4)..], rng.random::<f64>().powi(3));
            let left = share(dtype, cells, |cell| match rng.random_bool(odd_share) {
                // Flat blocks first, so that even the widest blocks are in a block that is bit-packed.
                _ if cell < 1024 => base,
                true => *odd.choose(rng).unwrap(),
                false => base ^ rng.random::<u64>().unbounded_shr(64 - bits).unbounded_shl(shift),
            });
            assert!(left < 0.8, "{dtype}, {bits} bits from bit {shift}: {left}");
        }
    }
}

#[test]
fn what_is_missing_dry_or_rounded_off_costs_little_and_noise_is_left_alone() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut floats = |value: fn(f64) -> f64| {
        share(Dtype::F32, CELLS, |_| bits_of(value(rng.random()), Dtype::F32))
    };
    // Three kelvin are 17 bits of a float's 32.
    assert!(floats(|draw| 280.0 + 3.0 * draw) < 0.57);
    assert!(floats(|draw| if draw < 0.01 { f64::NAN } else { 280.0 + 3.0 * draw }) < 0.57);
    assert!(floats(|draw| 280.0 + (300.0 * draw).round() / 128.0) < 0.32);
    assert!(floats(|draw| (draw - 0.95).max(0.0)) < 0.15);
    assert!(floats(|draw| 20.0 * draw - 10.0) < 0.92);
    assert!(share(Dtype::I16, CELLS, |_| rng.random_range(-100..100_i64) as u64) < 0.55);
    assert_eq!(share(Dtype::F32, CELLS, |_| rng.random()), 1.0);
}

/// A container hands the codec its parts, and a part may itself be a container.
#[test]
fn bytes_that_the_preamble_does_not_describe_are_not_dropped() {
    let case = Case::table(Encoding::plain(Dtype::F32), &[], [1, CELLS, 1], |_, _| 0);
    let run = Run::plain(&case);
    for block in [[&run.blocks[0][..], &[7; 64]].concat(), vec![0; 4096]] {
        assert_eq!(run.compressed_len(&block), block.len());
    }
}
