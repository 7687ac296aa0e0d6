//! Random choice, for generating scenarios.

use rand::{Rng, RngExt};

/// One of `choices`, each with the same probability.
pub(crate) fn pick<T, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    choices.into_iter().nth(rng.random_range(0..N)).expect("the index is in range")
}
