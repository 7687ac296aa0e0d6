//! Array formats: how sources are described and read, and how results are laid out and encoded.
//!
//! ```text
//!               source/                                        sink/
//!   SOURCE ──► Catalog ► ArrayDescriptor ► Source ─ (shuffle) ─ TileEncoder ◄ ResultSink ──► DEST
//!                 ▲                                                  ▲
//!                 └─────────────── registry.rs chooses ──────────────┘
//!      zarr/, synthetic/, netcdf/ (on references/), and grib/, kerchunk/, icechunk.rs (on virtual_zarr/),
//!      which share cf/, codec/, files/ and join/
//! ```
//!
//! Other crates use only the traits, and name no format. `docs/extending.md` shows how to add one.
//!
//! **Invariant.** A chunk's bytes and its version always belong together, and a read allocates no
//! more than it announced, whatever the store holds. Every byte of a result is a function of the
//! source and the plan.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod cf;
mod chunk_parts;
mod codec;
mod concat;
mod error;
mod files;
#[cfg(test)]
mod fuzz;
mod grib;
mod icechunk;
mod input_records;
mod inputs;
mod join;
mod json;
mod kerchunk;
mod literal;
mod lru;
mod mapped;
mod netcdf;
mod open;
mod open_input;
mod parts;
mod pieces;
mod pins;
mod preview;
mod provenance;
mod range_check;
mod references;
mod registry;
mod repository;
mod sink;
mod source;
mod step_hashes;
mod synthetic;
mod view;
mod virtual_zarr;
mod zarr;
mod zipped_zarr;

pub use cf::valid_range::has_unpacked_range;
pub use cf::{attributes::OWN_LABEL, units::spelled_alike};
pub use codec::stream::{ChunkCompressor, CompressorProgress};
pub use error::{ChildError, Error, Result, SourceError};
pub use files::local_files;
pub use input_records::{InputRecord, ValuesRead, changed_inputs, record_inputs};
pub use inputs::{AlsoRead, InputSearch};
pub use literal::{attachment_name, attachments_of, pack_literal};
pub use mapped::MappedSource;
pub use open::open_catalog;
pub use open_input::open_input;
pub use pieces::Pieces;
pub use pins::label_digests;
pub use preview::preview;
pub use provenance::{ChunkLookups, EarlierInputs, PlannedResult, UpdateComparison};
pub use registry::{ACCESS_PROBE_KEY, ResultEncoder, SourceArray, metadata_format};
pub use repository::{ListedChunk, Repository, RunSnapshot, SnapshotListing};
pub use sink::{ResultSink, TileEncoder, request_hash, result_metadata};
pub use source::{
    ArrayDescriptor, Attributes, Catalog, CatalogQuery, ChunkForm, Coordinate, CoordinateValues,
    FetchMemory, FetchedChunk, InputRead, ReadBuffers, ReadMemory, Source, SourceOpener,
    SourceSchema, Wanted, read_chunks,
};
pub use synthetic::{SynthOptions, Synthetic, write_synthetic};
pub use zarr::write::{
    groups_above::{GroupsAbove, ListingStep},
    read_back::ResultReader,
    user_attributes::UserAttributes,
};
pub use zarr::{IntermediateArray, ZarrSink, extended_files};
