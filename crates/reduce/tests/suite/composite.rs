//! The children of a composite exchange send no more than they would apart, and each proves its own result.

use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{Error, Reduction};
use rand::prelude::*;

use crate::{
    bounds::{HOURS, shuffled, trend, year},
    coverage::damage,
    support::{case::Case, oracle, run::Run},
};

fn case(reductions: &[&str], value: impl Fn(f64, f64) -> f64) -> Case {
    let ops = reductions.iter().map(|text| text.parse::<Reduction>().unwrap()).collect();
    Case { ops, ..year(&Encoding::plain(Dtype::F32), 0.9, 1, value) }
}

/// Sends the hours in this `order` and in rounds of 30, with feedback when it is due. Readers that
/// aggregate send four long batches.
fn send<'a>(case: &'a Case, order: &[usize]) -> Run<'a> {
    let mut run = Run::new(case);
    run.options.aggregates_at_readers = true;
    let mut schedule = run.exchange().feedback_schedule(&case.tile, HOURS);
    let rounds: Vec<_> = order.chunks(30).collect();
    let rounds_per_batch = if run.costs().partial.is_some() { rounds.len().div_ceil(4) } else { 1 };
    for batch in rounds.chunks(rounds_per_batch) {
        run.send_rounds(batch, |run| {
            let share = run.sent.elements as f64 / case.tile.region.elements() as f64;
            if schedule.first().is_some_and(|&due| share >= due) {
                schedule.remove(0);
                run.update_feedback(HOURS).unwrap();
            }
        });
    }
    run
}

/// Checks the result in every way of finishing, and returns the bytes that were sent.
fn bytes_sent(case: &Case) -> usize {
    let (rng, expected) = (&mut StdRng::seed_from_u64(7), Run::plain(case).finish().unwrap());
    oracle::check(case, &expected);
    let mut run = send(case, &shuffled(case));
    assert_eq!(run.sent.valid, expected.valid);
    for _ in 0..3 {
        run.move_to_random_machine(rng);
        run.blocks.shuffle(rng);
        if run.can_compact() {
            run.compact(run.blocks.len().div_ceil(2)).unwrap();
        }
        assert_eq!(run.finish().unwrap(), expected);
    }
    run.sent.len
}

#[test]
fn children_send_little_more_than_they_do_apart() {
    let requests: [(&[&str], &[&str]); 4] = [
        (&["quantile:0.9", "mean"], &["quantile:0.9", "mean"]),
        (&["quantile:0.9,0.1,0.5"], &["quantile:0.1", "quantile:0.5", "quantile:0.9"]),
        (&["quantile:0.05,0.95", "std", "max"], &["quantile:0.05", "quantile:0.95", "std", "max"]),
        (&["quantile:0.8,0.9"], &["quantile:0.8", "quantile:0.9"]),
    ];
    for (together, apart) in requests {
        let sum: usize = apart.iter().map(|alone| bytes_sent(&case(&[alone], trend))).sum();
        let sent = bytes_sent(&case(together, trend));
        assert!(sent as f64 <= 1.1 * sum as f64, "{together:?}: {sent}, and {sum} apart");
    }
}

#[test]
fn values_that_every_child_would_keep_are_sent_once() {
    let mostly_missing = |_, noise| if noise < 0.9 { f64::NAN } else { noise };
    let case = case(&["quantile:0.1,0.5,0.9"], mostly_missing);
    assert!(bytes_sent(&case) as f64 <= 1.05 * 4.0 * case.tile.region.elements() as f64);
}

#[test]
fn a_miss_in_any_one_child_is_found() {
    // One end of the year is read first, so the bound of the quantile at that end is too tight.
    // That of the other is only too loose.
    for (level, is_cold_end) in [("0.02", true), ("0.98", false)] {
        let is_early = |&hour: &usize| if is_cold_end { hour < 400 } else { hour > 8360 };
        let outcome = |reductions: &[&str]| {
            let case = case(reductions, |hour, noise| hour + noise);
            let mut order = shuffled(&case);
            order.sort_by_key(|hour| !is_early(hour));
            send(&case, &order).finish().err()
        };
        let other = if is_cold_end { "quantile:0.98" } else { "quantile:0.02" };
        assert_eq!(outcome(&[other, "mean"]), None, "only {level} misses");
        assert_eq!(outcome(&["quantile:0.02,0.98", "mean"]), Some(Error::FeedbackFailed));
    }
}

#[test]
fn accumulators_that_count_other_values_than_the_quantiles_are_not_committed() {
    let whole = case(&["quantile:0.9", "mean"], trend);
    let mut changed = whole.clone();
    changed.inputs[0].1[0] = f32::NAN.to_bits().into();
    // The first round's block comes from one reading, and the accumulators from another.
    let order: Vec<_> = (0..HOURS as usize).collect();
    let [mut first, second] = [&whole, &changed].map(|case| {
        let mut run = Run::new(case);
        run.options.aggregates_at_readers = true;
        run.send_rounds(&order.chunks(4380).collect::<Vec<_>>(), |_| ());
        run
    });
    assert_eq!(first.finish().unwrap().valid, first.sent.valid);
    first.blocks[1].clone_from(&second.blocks[1]);
    assert_ne!(first.finish().unwrap().valid, first.sent.valid);
}

#[test]
fn damaged_containers_never_panic() {
    let (rng, case) = (&mut StdRng::seed_from_u64(9), case(&["quantile:0.05,0.95", "mean"], trend));
    let mut run = send(&case, &shuffled(&case));
    let intact = run.blocks.pop().unwrap();
    run.compact(run.blocks.len()).unwrap();
    let mut refused = 0;
    for _ in 0..300 {
        run.blocks.push(intact.clone());
        damage(&mut run.blocks[1], rng);
        refused += u32::from(run.finish().is_err());
        run.blocks.pop();
    }
    assert!(refused > 100);
}
