//! Bounds save bytes on any data read in a random order, and never change an answer.

use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{BlockVisitor, Blocks, Error, InstructionSet, Received, Reduction};
use rand::prelude::*;

use crate::{
    coverage::damage,
    support::{
        case::{Case, bits_of},
        run::Run,
    },
};

pub const HOURS: u64 = 8760;
const CELLS: u64 = 37;

pub fn year(
    encoding: &Encoding,
    q: f64,
    hours_per_input: u64,
    value: impl Fn(f64, f64) -> f64,
) -> Case {
    let rng = &mut StdRng::seed_from_u64(3);
    let bits = |hour, _| bits_of(value(hour as f64, rng.random()), encoding.dtype);
    let ops = [Reduction::quantile([q]), Reduction::of("count")];
    Case::table(encoding.clone(), &ops, [HOURS, CELLS, hours_per_input], bits)
}

pub fn trend(hour: f64, noise: f64) -> f64 {
    hour + 500.0 * noise
}

pub fn shuffled(case: &Case) -> Vec<usize> {
    let mut order: Vec<usize> = (0..case.inputs.len()).collect();
    order.shuffle(&mut StdRng::seed_from_u64(4));
    order
}

fn filtered<'a>(
    case: &'a Case,
    order: &[usize],
    mut before_batch: impl FnMut(&mut Run),
) -> Run<'a> {
    let mut run = Run::new(case);
    let mut schedule = run.exchange().feedback_schedule(&case.tile, order.len() as u64);
    for batch in order.chunks(order.len().div_ceil(300)) {
        before_batch(&mut run);
        run.send(batch);
        let share = run.sent.elements as f64 / case.tile.region.elements() as f64;
        if schedule.first().is_some_and(|&due| share >= due) {
            schedule.remove(0);
            run.update_feedback(order.len() as u64).unwrap();
        }
    }
    run
}

/// Checks the answer, and returns the share of the input's bytes that were sent.
fn share_sent(case: &Case) -> f64 {
    let rng = &mut StdRng::seed_from_u64(5);
    let mut run = filtered(case, &shuffled(case), |run| run.move_to_random_machine(rng));
    let expected = Run::plain(case).finish().unwrap();
    assert_eq!(run.sent.valid, expected.valid);
    for isa in InstructionSet::available() {
        run.move_to_random_machine(rng);
        run.isa = isa;
        assert_eq!(run.finish().unwrap(), expected);
        run.blocks.shuffle(rng);
        if run.can_compact() {
            run.compact(run.blocks.len() / 2).unwrap();
            assert_eq!(run.finish().unwrap(), expected);
        }
    }
    run.sent.len as f64 / (HOURS * CELLS * case.encoding.dtype.bytes() as u64) as f64
}

#[test]
fn either_tail_of_any_type_sends_a_fraction() {
    let packed = |scale| Encoding {
        scale: Some(scale),
        missing: vec![77],
        decoded: Dtype::F64,
        ..Encoding::plain(Dtype::I16)
    };
    let plain = [Dtype::F32, Dtype::F64, Dtype::U32].map(Encoding::plain);
    for encoding in plain.into_iter().chain([packed(0.01), packed(-0.01)]) {
        for q in [0.9, 0.1] {
            let (mut case, width) = (year(&encoding, q, 1, trend), encoding.dtype.bytes() as f64);
            let share = share_sent(&case);
            assert!(share < 0.12 + 0.55 / width, "{share} of {encoding:?}");
            // The extreme lies above any upper bound.
            case.ops[1] = if q > 0.5 { Reduction::of("max") } else { Reduction::of("min") };
            let share = share_sent(&case);
            assert!(share < 0.2 + 0.45 / width, "{share} of {encoding:?} with its extreme");
        }
    }
    let bytes = year(&Encoding::plain(Dtype::U8), 0.9, 1, |_, noise| 256.0 * noise);
    assert!(share_sent(&bytes) < 0.65);
}

#[test]
fn a_median_is_bounded_on_both_sides() {
    for dtype in [Dtype::F32, Dtype::F64, Dtype::I16] {
        let share = share_sent(&year(&Encoding::plain(dtype), 0.5, 1, trend));
        assert!(share < 0.3 + 0.6 / dtype.bytes() as f64, "{share} of {dtype:?}");
    }
}

#[test]
fn an_owner_that_prunes_holds_a_fraction_of_what_it_was_sent() {
    for q in [0.9, 0.5, 0.1] {
        let case = year(&Encoding::plain(Dtype::F32), q, 1, trend);
        let (mut most_held, mut longest) = (0, 0);
        let run = filtered(&case, &shuffled(&case), |run| {
            most_held = most_held.max(run.blocks.iter().map(Vec::len).sum());
            longest = longest.max(run.blocks.first().map_or(0, Vec::len) as u64);
        });
        let expected = run.costs().feedback.unwrap().expected_pruned_bytes(HOURS);
        assert!(longest.abs_diff(expected) < expected / 10, "{longest} for {expected} expected");
        assert!(2 * most_held < run.sent.len, "{most_held} of {} for {q}", run.sent.len);
        assert_eq!(run.finish(), Run::plain(&case).finish());
    }
}

/// The memory holds the columns of two cells, if each has room for a whole year.
#[test]
fn streamed_blocks_are_pruned_in_two_passes() {
    let case = year(&Encoding::plain(Dtype::F32), 0.9, 1, trend);
    let mut run = Run::new(&case);
    shuffled(&case)[..400].chunks(10).for_each(|batch| run.send(batch));
    let mut passes = 0;
    let mut replay = |visit: BlockVisitor| {
        passes += 1;
        run.blocks.iter().try_for_each(|block| visit(block))
    };
    let sample =
        Received { blocks: Blocks::Streamed(&mut replay), feedback: None, work_bytes: 420_000 };
    let mut out = vec![0; run.sent.len];
    let (_, len) = run.exchange().receiver(&case.tile).feedback(sample, HOURS, &mut out).unwrap();
    run.update_feedback(HOURS).unwrap();
    assert_eq!((passes, &out[..len.unwrap()]), (2, &run.blocks[0][..]));
}

/// The cells range from always wet to nearly always dry, so some answers lie at the edge of the ties.
#[test]
fn pruning_counts_the_ties_at_a_lower_bound() {
    const HOURS: u64 = 3000;
    for (q, dtype) in [(0.9, Dtype::F32), (0.5, Dtype::F64), (0.5, Dtype::I16)] {
        let rng = &mut StdRng::seed_from_u64(3);
        let last_dry = (q * (HOURS - 1) as f64) as u64;
        let dry_hours = [0, last_dry - 1, last_dry, last_dry + 1, last_dry + 2, HOURS - 9];
        let bits = |hour, cell: u64| {
            let is_dry = hour < dry_hours[(cell as usize).min(5)];
            bits_of(if is_dry { 0.0 } else { rng.random_range(1.0..999.0) }, dtype)
        };
        let ops = [Reduction::quantile([q])];
        let case = Case::table(Encoding::plain(dtype), &ops, [HOURS, CELLS, 1], bits);
        let mut run = filtered(&case, &shuffled(&case), |run| run.pruning_room = 8.0);
        let input_bytes = (HOURS * CELLS) as usize * dtype.bytes();
        assert!(run.blocks[0].len() < input_bytes / 10, "{} of {dtype}", run.blocks[0].len());
        let expected = Run::plain(&case).finish();
        // Radix selection and compaction are given the ties as keys.
        for work_bytes in [Some(0), None] {
            run.work_bytes = work_bytes;
            assert_eq!(run.finish(), expected);
        }
        if run.can_compact() {
            run.compact(run.blocks.len()).unwrap();
            assert_eq!(run.finish(), expected);
        }
    }
}

/// Pruning drops values as a reader's filter does, so it too must name its bounds.
#[test]
fn nothing_is_proved_against_older_bounds_than_a_block_was_pruned_to() {
    let case = year(&Encoding::plain(Dtype::F32), 0.9, 1, trend);
    let (mut run, order) = (Run::new(&case), shuffled(&case));
    run.send(&order[..3000]);
    run.update_feedback(HOURS).unwrap();
    let bounds = run.feedback.take();
    run.send(&order[3000..]);
    assert_eq!(run.finish(), Err(Error::FeedbackFailed));
    run.feedback = bounds;
    assert_eq!(run.finish(), Run::plain(&case).finish());
}

/// In a tile of several slabs, such hours are only counted.
#[test]
fn hours_of_which_nothing_valid_is_sent_still_count() {
    let masked = Encoding { missing: vec![0], decoded: Dtype::F32, ..Encoding::plain(Dtype::I16) };
    for (encoding, gap) in [(Encoding::plain(Dtype::F32), f64::NAN), (masked, 0.0)] {
        for q in [0.9, 0.5, 0.1] {
            let rng = &mut StdRng::seed_from_u64(3);
            let bits = |hour, cell| {
                // Some hours have a single value that matters, behind many that are missing.
                let is_odd = hour % 97 == 0;
                let is_gap = rng.random_ratio(1, 20) || is_odd && cell < 150;
                let hour = if is_odd && cell == 299 { q * 1500.0 } else { hour as f64 };
                let value = if is_gap { gap } else { 1.0 + hour + 50.0 * rng.random::<f64>() };
                bits_of(value, encoding.dtype)
            };
            let case =
                Case::table(encoding.clone(), &[Reduction::quantile([q])], [1500, 300, 1], bits);
            let mut run = filtered(&case, &shuffled(&case), |_| ());
            let expected = Run::plain(&case).finish().unwrap();
            assert!(run.feedback.is_some());
            for isa in InstructionSet::available() {
                run.isa = isa;
                assert_eq!(run.finish().unwrap(), expected, "{q} of {encoding:?}");
            }
        }
    }
}

#[test]
fn a_median_misses_below_its_lower_and_above_its_upper_bound() {
    for sign in [1.0, -1.0] {
        let case =
            year(&Encoding::plain(Dtype::F32), 0.5, 1, |hour, noise| sign * trend(hour, noise));
        let mut run = filtered(&case, &(0..case.inputs.len()).collect::<Vec<_>>(), |_| ());
        for work_bytes in [None, Some(0)] {
            run.work_bytes = work_bytes;
            assert_eq!(run.finish(), Err(Error::FeedbackFailed));
        }
    }
}

#[test]
fn ties_and_missing_values_cost_little_more_than_no_bounds() {
    let rain = |_, noise| if noise < 0.95 { 0.0 } else { noise };
    let sea_ice = |_, noise| if noise < 0.99 { f64::NAN } else { noise };
    for value in [rain, sea_ice] {
        assert!(share_sent(&year(&Encoding::plain(Dtype::F32), 0.9, 1, value)) < 1.11);
    }
}

#[test]
fn chunks_of_many_hours_weaken_the_bound_and_do_not_break_it() {
    let share = |hours| share_sent(&year(&Encoding::plain(Dtype::F32), 0.9, hours, trend));
    assert!(share(1) < share(6) && share(6) < share(24) && share(24) < 0.75);
    // Even months can be filtered: a tenth of the year cannot fill more than a third of four of them.
    assert!(share(24) < share(730) && share(730) < 0.75);
}

#[test]
fn requests_that_need_every_value_get_no_feedback() {
    let mut case = year(&Encoding::plain(Dtype::F32), 0.9, HOURS, trend);
    let p90 = Reduction::quantile([0.9]);
    for ops in [
        vec![],
        vec![Reduction::quantile([0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9])],
        vec![p90.clone(), Reduction::of("mean")],
        vec![p90, Reduction::of("min")],
    ] {
        case.ops = ops;
        assert!(Run::new(&case).exchange().feedback_schedule(&case.tile, HOURS).is_empty());
    }
}

#[test]
fn a_sample_that_is_not_random_misses_and_says_so() {
    let case = year(&Encoding::plain(Dtype::F32), 0.9, 1, trend);
    let coldest_first: Vec<usize> = (0..case.inputs.len()).collect();
    let hottest_first = coldest_first.iter().rev().copied().collect();
    for order in [coldest_first, hottest_first] {
        let mut run = filtered(&case, &order, |_| ());
        for is_compacted in [false, true] {
            if is_compacted {
                run.compact(run.blocks.len()).unwrap();
            }
            for work_bytes in [None, Some(0)] {
                run.work_bytes = work_bytes;
                assert_eq!(run.finish(), Err(Error::FeedbackFailed));
            }
        }
    }
}

/// The first 700 hours to arrive are the hottest or the coldest of the year. The limits are the hours
/// that it takes today.
#[test]
fn a_biased_start_is_noticed_within_a_sixth_of_the_input_and_a_fair_one_never() {
    for (q, max_hours) in [(0.9, 1320), (0.5, 1050), (0.1, 1320)] {
        let case = year(&Encoding::plain(Dtype::F32), q, 1, trend);
        for fast_hours in [0..0, 0..700, 8060..8760] {
            let (mut order, mut noticed_at) = (shuffled(&case), None);
            order.sort_by_key(|hour| !fast_hours.contains(hour));
            let run = filtered(&case, &order, |run| {
                if run.feedback.as_ref().is_some_and(|feedback| feedback.has_missed) {
                    noticed_at.get_or_insert(run.sent.elements / CELLS);
                }
            });
            assert_eq!(run.finish().is_ok(), fast_hours.is_empty(), "{q} {fast_hours:?}");
            assert_eq!(noticed_at.is_none(), fast_hours.is_empty(), "{q} {fast_hours:?}");
            assert!(noticed_at <= Some(max_hours), "{q} {fast_hours:?}: {noticed_at:?}");
        }
    }
}

#[test]
fn nothing_is_proved_against_older_bounds_than_were_used() {
    let case = year(&Encoding::plain(Dtype::F32), 0.9, 1, trend);
    let mut first = None;
    let mut run =
        filtered(&case, &shuffled(&case), |run| first = first.take().or(run.feedback.clone()));
    for stale in [first, None] {
        run.feedback = stale;
        assert_eq!(run.finish(), Err(Error::FeedbackFailed));
    }
}

#[test]
fn damaged_filtered_blocks_never_panic() {
    let rng = &mut StdRng::seed_from_u64(6);
    let case = year(&Encoding::plain(Dtype::F32), 0.9, 1, trend);
    let mut run = filtered(&case, &shuffled(&case), |_| ());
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
