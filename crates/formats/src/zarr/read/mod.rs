//! Reading Zarr v2 and v3.

pub(crate) mod catalog;
pub(crate) mod chunk_grid;
pub(crate) mod chunks;
pub(crate) mod coordinate_digests;
pub(crate) mod fingerprint;
#[cfg(test)]
mod fuzz;
pub(crate) mod metadata;
pub(crate) mod numcodecs;
