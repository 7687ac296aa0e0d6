//! The three order statistics around a quantile, from which every method's estimate follows
//! (journal 089).
//!
//! Among `n` sorted values, each of NumPy's methods puts the quantile `q` between the ranks `nq - 1`
//! and `nq`. So it uses only the rank `floor(nq)`, and the ranks on either side.
//!
//! The first layer holds the middle value. The others hold its distance from the lower and the upper
//! value, as the difference of their bits. Those are small numbers, which compress well.

use super::method::QuantilePosition;
use crate::registry::Estimator;

/// The ranks around one quantile of one cell.
#[derive(Clone, Copy)]
pub(crate) struct Neighbours {
    level: f64,
    count: u64,
    /// Counted from the least value.
    middle: u64,
}

/// One of the two neighbours of the middle rank. Its number is that of its layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Lower = 1,
    Upper = 2,
}

impl Neighbours {
    pub const LAYERS: usize = 3;

    /// `count` is at least 1.
    pub fn new(level: f64, count: u64) -> Self {
        Self { level, count, middle: ((count as f64 * level) as u64).min(count - 1) }
    }

    /// The middle rank and its neighbour on one `side`, ascending. At either end they are equal.
    pub(super) fn ranks(self, side: Side) -> [u64; 2] {
        match side {
            Side::Lower => [self.middle.saturating_sub(1), self.middle],
            Side::Upper => [self.middle, (self.middle + 1).min(self.count - 1)],
        }
    }

    /// The first layer and the layer of `side`, from the `values` at its [ranks](Self::ranks).
    pub(super) fn encode(side: Side, values: [f64; 2]) -> [(usize, u64); 2] {
        let [low, high] = values.map(f64::to_bits);
        [(0, if side == Side::Lower { high } else { low }), (side as usize, high.wrapping_sub(low))]
    }

    /// The quantile by `estimator`. `None` if that needs a rank beyond the three.
    pub fn estimate(self, estimator: Estimator, layers: [u64; Self::LAYERS]) -> Option<f64> {
        let position = QuantilePosition::by(estimator, self.level, self.count)?;
        let [low, high] = position.ranks.map(|rank| {
            let difference = match rank.checked_signed_diff(self.middle)? {
                -1 => layers[Side::Lower as usize].wrapping_neg(),
                0 => 0,
                1 => layers[Side::Upper as usize],
                _ => return None,
            };
            Some(f64::from_bits(layers[0].wrapping_add(difference)))
        });
        Some(position.value([low?, high?]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::QuantileMethod;

    #[test]
    fn three_ranks_give_every_method_at_every_level_and_count() {
        let methods = QuantileMethod::NAMES.iter().map(|name| name.parse().unwrap());
        let methods: Vec<_> = methods.map(Estimator::Method).collect();
        let levels = (0..=1000).map(|step| f64::from(step) / 1000.0);
        for level in levels.chain([1.0 / 3.0, 2.0 / 3.0, 1e-300, 1.0 - f64::EPSILON]) {
            let median = (level.to_bits() == 0.5_f64.to_bits()).then_some(&Estimator::Median);
            for count in (1..130).chain([365, 366, 1000, 8759, 8760, 8784, 1 << 40]) {
                let (neighbours, mut layers) = (Neighbours::new(level, count), [0; 3]);
                let value_at = |rank: u64| (rank as f64).sqrt() - 5.0;
                for side in [Side::Lower, Side::Upper] {
                    for (layer, bits) in
                        Neighbours::encode(side, neighbours.ranks(side).map(value_at))
                    {
                        layers[layer] = bits;
                    }
                }
                for &estimator in methods.iter().chain(median) {
                    let position = QuantilePosition::by(estimator, level, count).unwrap();
                    let expected = position.value(position.ranks.map(value_at));
                    let found = neighbours.estimate(estimator, layers).map(f64::to_bits);
                    assert_eq!(found, Some(expected.to_bits()), "{estimator:?} {level} {count}");
                }
            }
        }
    }
}
