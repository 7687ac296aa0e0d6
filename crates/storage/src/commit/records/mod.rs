//! The records that the commit protocol keeps in DEST: their names, contents and size limits.

pub(crate) mod contents;
pub(crate) mod envelope;
pub(crate) mod expected_object;
mod first_format;
pub(crate) mod layout;
pub(crate) mod limits;
pub(crate) mod manifest;
pub(crate) mod missing_values;
pub(crate) mod versions;
