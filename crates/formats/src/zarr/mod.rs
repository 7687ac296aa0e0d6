//! Zarr: <https://zarr-specs.readthedocs.io/en/latest/specs.html>.

pub(crate) mod data_type;
pub(crate) mod read;
pub(crate) mod write;
