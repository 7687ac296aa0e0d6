//! Drawing the parts of a scenario.

use rand::{Rng, RngExt};

/// One of `choices`.
pub(crate) fn pick<T, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    choices.into_iter().nth(rng.random_range(0..N)).expect("the index is in range")
}
