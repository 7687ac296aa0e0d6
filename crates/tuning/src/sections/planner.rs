#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// How a request is cut into sub-shuffles and shards.
    pub struct PlannerTuning {
    }
}
