//! From stored bits to masked and scaled values, and to integer keys that sort like them.

pub(crate) mod decode;
pub(crate) mod dtype;
pub(crate) mod exclusion;
pub(crate) mod key;
pub(crate) mod missing;
