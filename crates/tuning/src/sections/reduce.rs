#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// Partial aggregates and quantiles.
    pub struct ReduceTuning {
    }
}
