//! Reading Zarr v2 and v3.
//!
//! zarrs says what the metadata means, and reads coordinates. The bytes of data chunks do not pass
//! through it, because it would allocate as much as a chunk claims to hold, and use threads that a
//! node has not budgeted (journal 005).

mod absent_labels;
mod catalog;
mod chunk_grid;
mod chunk_values;
mod chunks;
mod codecs;
mod coordinate_digests;
mod descriptor;
mod extended_files;
mod fingerprint;
#[cfg(test)]
mod fuzz;
mod metadata;
mod migrated;
mod old_result;
mod placed_array;
mod region;

pub(crate) use self::{
    catalog::ZarrCatalog,
    chunk_values::{ChunkDecoder, ChunkValues},
    chunks::ZarrChunks,
    placed_array::PlacedArray,
    region::Place,
};
pub(super) use self::{chunks::numeric_type, metadata::parse_array};
pub use self::{descriptor::ZarrArray, extended_files::extended_files};
