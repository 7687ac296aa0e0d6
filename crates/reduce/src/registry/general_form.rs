//! The general form of a statistic: what must be kept so that it can be finished later with any
//! parameters, to the bit (journal 089).
//!
//! | Statistic | Its general form |
//! |---|---|
//! | a quantile by any method, and the median | the three order statistics around it |
//! | `var` and `std` with any `ddof` | the variance of the population |
//! | all others | the statistic itself |

use super::{
    Algorithm, Estimator, Reduction, StatisticKey,
    functions::{
        quantile::NEIGHBOURS,
        variance::{self, STD, VAR},
    },
};
use crate::quantile::Neighbours;

/// Makes a statistic's value from its general form and the cell's count.
#[derive(Clone, Copy, Debug)]
pub struct Finisher(Formula);

#[derive(Clone, Copy, Debug)]
enum Formula {
    Quantile { level: f64, estimator: Estimator },
    Variance { ddof: u64, takes_root: bool },
}

impl Finisher {
    /// The most layers that a general form has.
    pub const MAX_LAYERS: usize = Neighbours::LAYERS;

    /// The number of layers of the general form.
    pub fn layers(self) -> usize {
        match self.0 {
            Formula::Quantile { .. } => Neighbours::LAYERS,
            Formula::Variance { .. } => 1,
        }
    }

    /// The bits of the result of a cell that has `count` valid values, and whose general form has
    /// these `layers`. `None` if they are not enough.
    pub fn finish(self, count: u64, layers: [u64; Self::MAX_LAYERS]) -> Option<u64> {
        let value = match self.0 {
            Formula::Quantile { .. } if count == 0 => f64::NAN,
            Formula::Quantile { level, estimator } => {
                Neighbours::new(level, count).estimate(estimator, layers)?
            }
            Formula::Variance { ddof, takes_root } => {
                variance::from_population(f64::from_bits(layers[0]), count, ddof, takes_root)
            }
        };
        Some(if value.is_nan() { f64::NAN } else { value }.to_bits())
    }
}

impl StatisticKey {
    /// The statistic's general form, and how to finish the statistic from it. `None` if they are
    /// the same.
    pub fn finished_from(&self) -> Option<(Self, Finisher)> {
        let reduction = &self.0;
        let (general, formula) = match reduction.spec().algorithm {
            Algorithm::OrderStatistics(levels_and_estimator) if !reduction.is_neighbours() => {
                let (levels, estimator) = levels_and_estimator(reduction);
                let level = levels[0];
                (
                    Reduction::of_spec(&NEIGHBOURS, [("q", level)]),
                    Formula::Quantile { level, estimator },
                )
            }
            _ if [VAR.name, STD.name].contains(&reduction.name()) => {
                let (ddof, takes_root) = (reduction.get("ddof"), reduction.name() == STD.name);
                (Reduction::of_spec(&VAR, [("ddof", 0)]), Formula::Variance { ddof, takes_root })
            }
            _ => return None,
        };
        Some((Self(general.ok()?), Finisher(formula)))
    }
}

impl Reduction {
    /// The general forms of all statistics of `reductions`, each once.
    pub fn general_forms<'a>(reductions: impl IntoIterator<Item = &'a Self>) -> Vec<Self> {
        let mut forms = Vec::new();
        for key in reductions.into_iter().flat_map(Self::statistic_keys) {
            let StatisticKey(form) = key.finished_from().map_or(key, |(general, _)| general);
            if !forms.contains(&form) {
                forms.push(form);
            }
        }
        forms
    }
}
