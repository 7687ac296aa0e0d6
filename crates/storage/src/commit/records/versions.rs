//! The versions of a result: that of its records, and that of its values (journal 2200).

/// The version of a result's records. No job or edit changes a DEST that has another, so raising it needs a
/// migration. A new field that reads as absent in earlier records needs neither.
pub const RESULT_FORMAT: u32 = 7;

/// The version of the values that the engine computes. Raise it in any release that alters the bytes of a
/// result. It is part of every cache key, recipe and request hash, so no job reuses what another version
/// computed. Results of earlier versions can still be read, edited and updated.
pub const ANSWERS_VERSION: u32 = 9;

/// A result of an earlier [format](RESULT_FORMAT) is a source only once its user has checked it against
/// `docs/wrong-answers.md`.
pub(crate) const MIN_TRUSTED_FORMAT: u32 = 7;
