#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// How the coordinator orders jobs and chooses gangs.
    pub struct SchedulerTuning {
    }
}
