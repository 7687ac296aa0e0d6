//! However badly a sample misleads, and however stale a reader's bounds are, an answer is right
//! or is known to be missed.

use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{Error, Feedback, QuantileMethod, Reduction};
use rand::prelude::*;

use crate::support::{
    case::{Case, element, encoding},
    oracle,
    run::Run,
};

const HOURS: u64 = 2400;

fn ops(rng: &mut StdRng) -> Vec<Reduction> {
    let q = *[0.9, 0.1, rng.random_range(0.05..0.95)].choose(rng).unwrap();
    match rng.random_range(0..4) {
        0 => vec![Reduction::quantile([q, q - 0.04]), Reduction::of("count")],
        1 => vec![Reduction::of("median"), Reduction::quantile([q])],
        _ => vec![Reduction::quantile([q])],
    }
}

/// Long enough for upper bounds. In one of its cells, some share of the hours is in order of value.
fn misleading(rng: &mut StdRng) -> Case {
    let (encoding, cells) = (encoding(rng), *[1, 5, 19, 210].choose(rng).unwrap());
    let (style, missing) = (rng.random_range(0..4), *[0.0, 0.05, 0.5].choose(rng).unwrap());
    let mut draw = || (0..HOURS).map(|_| element(rng, &encoding, style, missing)).collect();
    let mut columns: Vec<Vec<u64>> = (0..cells).map(|_| draw()).collect();
    let ordered = columns.choose_mut(rng).unwrap();
    ordered.sort_unstable();
    if rng.random() {
        ordered.reverse();
    }
    for _ in 0..rng.random_range(0..2 * HOURS) {
        let [a, b] = [HOURS as usize; 2].map(|len| rng.random_range(0..len));
        ordered.swap(a, b);
    }
    let bits = |hour, cell| columns[cell as usize][hour as usize];
    let mut case = Case::table(encoding, &ops(rng), [HOURS, cells, 2], bits);
    case.method = *[QuantileMethod::Linear, QuantileMethod::Lower, QuantileMethod::Higher]
        .choose(rng)
        .unwrap();
    if rng.random_ratio(1, 4) {
        // Two periods, whose hours arrive by turns.
        (case.tile.groups[0], case.tile.chunk_shape[0]) = (Some(vec![1101, HOURS - 1101]), 2);
        case.inputs.sort_by_key(|(region, _)| region.0[0].start % (HOURS / 2));
    }
    case
}

fn with_stale_bounds<'a>(case: &'a Case, rng: &mut StdRng) -> Run<'a> {
    let (mut run, mut made) = (Run::new(case), vec![None]);
    let inputs: Vec<usize> = (0..case.inputs.len()).collect();
    for batch in inputs.chunks(30) {
        run.move_to_random_machine(rng);
        run.feedback.clone_from(made.iter().rev().take(3).choose(rng).unwrap());
        run.send(batch);
        run.feedback.clone_from(made.last().unwrap());
        run.blocks.shuffle(rng);
        if run.can_compact() && rng.random_ratio(1, 8) {
            run.compact(rng.random_range(1..=run.blocks.len())).unwrap();
        }
        if made.len() < 5 && rng.random_ratio(1, 8) {
            run.update_feedback(HOURS).unwrap();
            made.push(run.feedback.clone());
        }
    }
    run
}

/// Each new owner is given the blocks that readers sent, and the messages that they were filtered by.
fn after_lost_owners<'a>(case: &'a Case, rng: &mut StdRng) -> Run<'a> {
    let (mut run, mut messages, mut sent) = (Run::new(case), Vec::new(), Vec::new());
    let inputs: Vec<usize> = (0..case.inputs.len()).collect();
    let lifetime = rng.random_range(3..30);
    for (index, batch) in inputs.chunks(30).enumerate() {
        run.send(batch);
        sent.extend(run.blocks.last().cloned());
        if index % 2 == 1 {
            run.update_feedback(HOURS).unwrap();
            messages.extend(run.feedback.clone().map(|feedback| feedback.message));
        }
        if index % lifetime == lifetime - 1 {
            messages.shuffle(rng);
            let mut inherited = Feedback { message: messages[0].clone(), ..Feedback::default() };
            for message in messages.iter().chain(&messages) {
                run.exchange().receiver(&case.tile).inherit(&mut inherited, message).unwrap();
            }
            (run.feedback, run.blocks) = (Some(inherited), sent.clone());
        }
    }
    run
}

#[test]
fn an_answer_is_right_or_missed() {
    assert_right_or_missed(with_stale_bounds);
}

#[test]
fn an_answer_from_inherited_bounds_is_right_or_missed() {
    assert_right_or_missed(after_lost_owners);
}

#[test]
fn inherited_bounds_prove_nothing_about_blocks_that_older_ones_filtered() {
    let bits = |hour: u64, _| f32::to_bits((hour * 7919 % HOURS) as f32).into();
    let p90 = [Reduction::quantile([0.9])];
    let case = Case::table(Encoding::plain(Dtype::F32), &p90, [HOURS, 3, 2], bits);
    let (mut run, mut messages) = (Run::new(&case), Vec::new());
    // A new owner gets the blocks as readers sent them.
    run.pruning_room = 0.0;
    for (index, batch) in (0..case.inputs.len()).collect::<Vec<_>>().chunks(240).enumerate() {
        run.send(batch);
        if index < 2 {
            run.update_feedback(HOURS).unwrap();
            messages.extend(run.feedback.clone().map(|feedback| feedback.message));
        }
    }
    let (exchange, mut inherited) = (run.exchange(), Feedback::default());
    let expected = [Err(Error::FeedbackFailed), Run::plain(&case).finish()];
    for (message, expected) in messages.iter().rev().zip(expected) {
        exchange.receiver(&case.tile).inherit(&mut inherited, message).unwrap();
        run.feedback = Some(inherited.clone());
        assert_eq!(run.finish(), expected);
    }
}

fn assert_right_or_missed(send: for<'a> fn(&'a Case, &mut StdRng) -> Run<'a>) {
    let (mut proved, mut missed) = (0, 0);
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = misleading(rng);
        let expected = Run::plain(&case).finish().unwrap();
        oracle::check(&case, &expected);
        let mut run = send(&case, rng);
        for _ in 0..3 {
            run.move_to_random_machine(rng);
            let outcome = run.finish();
            if outcome == Err(Error::FeedbackFailed) {
                missed += 1;
            } else {
                assert_eq!(outcome.as_ref(), Ok(&expected), "seed {seed}");
                proved += 1;
            }
        }
    }
    assert!(proved > 100 && missed > 10, "{proved} were proved and {missed} missed");
}
