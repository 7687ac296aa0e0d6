#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// The shuffle's data path: batches, frames, send buffers and spill.
    pub struct ShuffleTuning {
    }
}
