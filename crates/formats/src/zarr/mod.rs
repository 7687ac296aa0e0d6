//! Zarr. Versions 2 and 3 are read, and version 3 is written.
//!
//! The specifications are at <https://zarr-specs.readthedocs.io/en/latest/specs.html>, and the
//! extensions, such as rectilinear grids, at <https://github.com/zarr-developers/zarr-extensions>.

pub(crate) mod data_type;
mod intermediate;
pub(crate) mod read;
pub(crate) mod write;

pub use self::{
    intermediate::IntermediateArray,
    read::{ZarrArray, extended_files},
    write::{ZarrSink, encoder::ZarrEncoder},
};
pub(crate) use self::{
    read::{ChunkDecoder, ChunkValues, ZarrCatalog, ZarrChunks},
    write::format::ZarrDocuments,
};
