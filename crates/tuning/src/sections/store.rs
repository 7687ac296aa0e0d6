#[allow(unused_imports)]
use crate::value::units::*;

section! {
    /// Requests to file systems and object stores.
    pub struct StoreTuning {
        /// The largest object that S3 is asked to copy by itself, which is S3's own limit. A larger
        /// one is read and written again in parts (journal 056).
        max_server_copy_bytes: u64 = 5 * GIB, 8 * MIB..=5 * GIB;
    }
}
