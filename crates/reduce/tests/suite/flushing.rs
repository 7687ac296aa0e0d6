//! Readers that keep their partial aggregates packed, and flush what does not fit.

use gridshift_grid::{Dtype, Encoding, Tile};
use gridshift_reduce::{Error, Reduction};
use rand::prelude::*;

use crate::support::{
    case::{Case, bits_of},
    oracle,
    run::Run,
};

const HOURS: u64 = 34;
const CELLS: u64 = 5625;
const EXPECTED_SIZE_PPM: u32 = 1_000_000;

fn temperature(rng: &mut StdRng) -> f64 {
    if rng.random_ratio(1, 100) { f64::NAN } else { rng.random_range(270.0..290.0) }
}

fn rain(rng: &mut StdRng) -> f64 {
    match rng.random_range(0..1000) {
        0 => 1e-30,
        1..600 => 0.0,
        _ => 10f64.powf(rng.random_range(-9.0..-2.0)),
    }
}

fn any_bits(rng: &mut StdRng) -> f64 {
    if rng.random_ratio(1, 500) { f64::INFINITY } else { f32::from_bits(rng.random()).into() }
}

fn hourly(reduction: &str, value: fn(&mut StdRng) -> f64) -> Case {
    let rng = &mut StdRng::seed_from_u64(1);
    let bits = |_, _| bits_of(value(rng), Dtype::F32);
    Case::table(Encoding::plain(Dtype::F32), &[Reduction::of(reduction)], [HOURS, CELLS, 1], bits)
}

/// Sends all hours as one batch, with so much memory.
fn one_batch(case: &Case, memory_ppm: u32) -> Run<'_> {
    let mut run = Run::new(case);
    run.options.aggregates_at_readers = true;
    run.options.partial_memory_ppm = Some(memory_ppm);
    run.send(&(0..case.inputs.len()).collect::<Vec<_>>());
    run
}

/// Checks the result, and returns the share of the input that was sent.
fn share_sent(case: &Case, memory_ppm: u32) -> f64 {
    let run = one_batch(case, memory_ppm);
    let finished = run.finish().unwrap();
    oracle::check(case, &finished);
    assert_eq!((run.sent.elements, run.sent.valid), (HOURS * CELLS, finished.valid));
    run.sent.len as f64 / (4 * HOURS * CELLS) as f64
}

#[test]
fn less_memory_sends_more_by_degrees() {
    let case = hourly("mean", temperature);
    let [whole, half, none] =
        [2, 1, 0].map(|halves| share_sent(&case, halves * EXPECTED_SIZE_PPM / 2));
    assert!(whole < 0.035 && whole < half && half < none / 2.0, "{whole} {half} {none}");
}

#[test]
fn rain_and_variances_need_a_few_bytes_a_cell() {
    assert!(share_sent(&hourly("mean", rain), 2 * EXPECTED_SIZE_PPM) < 0.07);
    assert!(share_sent(&hourly("var", temperature), EXPECTED_SIZE_PPM) < 0.1);
}

#[test]
fn sums_that_outgrow_their_memory_stay_exact() {
    for reduction in ["sum", "var"] {
        assert!(share_sent(&hourly(reduction, any_bits), EXPECTED_SIZE_PPM) > 0.5);
    }
}

#[test]
fn a_group_that_has_ended_makes_room_for_the_next() {
    let mut case = hourly("mean", temperature);
    case.tile = Tile::new(case.tile.region, vec![Some(vec![12, 12, 10]), None], vec![3, CELLS]);
    assert!(share_sent(&case, EXPECTED_SIZE_PPM / 3) < 0.1);
}

#[test]
fn blocks_of_two_readings_are_mixed_only_if_both_flushed_the_same_pages() {
    let case = hourly("mean", temperature);
    let mixed_with = |memory_ppm| {
        let mut run = one_batch(&case, EXPECTED_SIZE_PPM / 2);
        run.blocks[5] = one_batch(&case, memory_ppm).blocks.swap_remove(5);
        run.finish()
    };
    oracle::check(&case, &mixed_with(EXPECTED_SIZE_PPM / 2).unwrap());
    assert!(matches!(mixed_with(EXPECTED_SIZE_PPM / 3), Err(Error::Miscounted { .. })));
}
