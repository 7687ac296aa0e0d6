//! Array formats: how sources are described and read, and how results are laid out and encoded.
//!
//! ```text
//!   SOURCE ──► input chunks ──► (the shuffle) ──► result files ──► DEST
//! ```
//!
//! **Invariant.** A chunk's bytes and its version always belong together, and a read allocates no
//! more than it announced, whatever the store holds.

mod cf;
mod codec;
mod error;
#[cfg(test)]
mod fuzz;
mod json;
mod source;
mod synthetic;
mod thumbnail;
mod zarr;

pub use codec::stream::{ChunkCompressor, CompressorProgress};
pub use error::{Error, Result, SourceError};
pub use source::query::CatalogQuery;
pub use source::{
    Attributes, Source, SourceArray, SourceOpener,
    buffers::{FetchMemory, FetchedChunk, ReadBuffers, ReadMemory, read_chunks},
};
pub use synthetic::{SynthOptions, Synthetic, write_synthetic};
pub use thumbnail::{Thumbnail, ThumbnailRecipe};
pub use zarr::{
    read::{
        catalog::{Archive, Coordinate},
        fingerprint::Copied,
    },
    write::{document::metadata_format, encoder::ResultEncoder, metadata::outline, request_hash},
};
