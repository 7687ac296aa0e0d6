#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// Requests to file systems and object stores.
    pub struct StoreTuning {
    }
}
