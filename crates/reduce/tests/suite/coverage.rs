//! Blocks that overlap, leave a gap or are damaged give an error, never a result or a panic.

use std::collections::BTreeSet;

use gridshift_reduce::{BlockSet, Error};
use proptest::prelude::{Strategy, any, prop, proptest};
use rand::prelude::*;

use crate::support::{
    case::Case,
    run::{Run, at_random},
};

proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(350))]

    #[test]
    fn a_block_twice_is_an_overlap(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = Case::random(rng);
        let mut run = at_random(&case, rng);
        run.blocks.push(run.blocks.choose(rng).unwrap().clone());
        assert!(matches!(run.finish(), Err(Error::Overlap { .. })));
        if run.can_compact() {
            assert!(matches!(run.compact(run.blocks.len()), Err(Error::Overlap { .. })));
        }
    }

    #[test]
    fn a_lost_block_is_a_gap(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = Case::random(rng);
        let mut run = at_random(&case, rng);
        run.blocks.pop();
        assert!(matches!(run.finish(), Err(Error::Incomplete { missing: 1.., unexpected: 0 })));
    }

    #[test]
    fn the_right_batches_with_the_wrong_inputs_are_miscounted(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = Case::random(rng);
        let mut inputs: Vec<usize> = (0..case.inputs.len()).collect();
        inputs.shuffle(rng);
        // One input is left out, and another, often as large, may come twice in its stead.
        inputs.pop();
        inputs.extend(inputs.first().copied().filter(|_| rng.random()));
        let mut run = Run::new(&case);
        inputs.chunks(3).for_each(|batch| run.send(batch));
        run.move_to_random_machine(rng);
        assert!(matches!(run.finish(), Err(Error::Miscounted { .. })));
    }

    #[test]
    fn damaged_blocks_never_panic(seed in any::<u64>()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let case = Case::random(rng);
        let mut run = at_random(&case, rng);
        let intact = run.blocks.clone();
        run.blocks[0].truncate(intact[0].len() - 8);
        assert!(matches!(run.finish(), Err(Error::Malformed(_))));
        for _ in 0..8 {
            run.blocks.clone_from(&intact);
            damage(run.blocks.choose_mut(rng).unwrap(), rng);
            // Damage to values alone cannot be seen here: checksums guard the wire and the spill.
            let _ = run.finish();
            let _ = run.update_feedback(100);
            if run.can_compact() {
                let _ = run.compact(run.blocks.len());
            }
        }
    }

    #[test]
    fn a_sparse_bit_set_is_a_set([a, b] in [batches(), batches()]) {
        let mut cover: BlockSet = a.iter().copied().collect();
        let outcome = cover.merge(&b.iter().copied().collect());
        let overlap = a.intersection(&b).next().map(|&number| Error::Overlap { number });
        assert_eq!(outcome.clone().err(), overlap);
        let expected = if outcome.is_ok() { &a | &b } else { a };
        assert!(cover.iter().eq(expected.iter().copied()) && cover.len() == expected.len());
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&cover).unwrap()), Ok(cover.clone()));
        assert_eq!(serde_json::from_str::<BlockSet>(&serde_json::to_string(&cover).unwrap()).unwrap(), cover);
    }
}

fn batches() -> impl Strategy<Value = BTreeSet<u32>> {
    prop::collection::btree_set((0..300u32).prop_map(|batch| batch.wrapping_sub(100)), 0..30)
}

pub fn damage(block: &mut [u8], rng: &mut StdRng) {
    let reach = block.len().min(*[160, 300, usize::MAX].choose(rng).unwrap());
    let start = rng.random_range(0..reach / 8) * 8;
    match rng.random_range(0..4) {
        0 => block[start] = rng.random(),
        1 => block[start + rng.random_range(0..8)] ^= 1 << rng.random_range(0..8),
        2 => block[start..start + 8].fill(0xff),
        _ => rng.fill(&mut block[start..]),
    }
}
