//! What identifies one layer of a result, whichever request it was computed for.

use gridshift_grid::Region;
use serde::{Deserialize, Serialize};

use super::Reduction;

/// One statistic: a reduction with at most one quantile. From the
/// same elements and the same encoding, equal keys give the same bits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatisticKey(pub(super) Reduction);

impl StatisticKey {
    /// Whether both keys give the same value for each cell within `region`. Their labels may differ
    /// elsewhere.
    pub fn agrees(&self, other: &Self, region: &Region) -> bool {
        self.0.name() == other.0.name() && self.0.within(region) == other.0.within(region)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::REDUCTIONS, *};

    fn keys(reduction: &Reduction) -> Vec<StatisticKey> {
        reduction.statistic_keys().collect()
    }

    #[test]
    fn each_level_of_a_quantile_is_a_statistic_of_its_own() {
        let several = keys(&Reduction::of("quantile:0.1,0.9:method=hazen"));
        assert_eq!(several[1..], keys(&Reduction::of("quantile:0.9:method=hazen")));
        assert_ne!(several[1..], keys(&Reduction::of("quantile:0.9")));
        assert_ne!(several[0], several[1]);
    }

    #[test]
    fn every_parameter_of_every_reduction_is_part_of_its_key() {
        for spec in REDUCTIONS {
            let example = Reduction::example(spec);
            for parameter in spec.parameters {
                let other = example.with(parameter.name, parameter.default.unwrap_or("0.25"));
                assert_ne!(keys(&example), keys(&other.unwrap()), "{}", parameter.name);
            }
        }
    }
}
