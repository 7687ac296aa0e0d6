#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// Membership, election, connections and the status page.
    pub struct ClusterTuning {
    }
}
