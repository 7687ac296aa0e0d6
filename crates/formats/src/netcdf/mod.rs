//! NetCDF files of versions 3 and 4, also in zip files (journal 104 and 105).
//!
//! ```text
//!   files ─► header ─► index ─► open, join/ ─► segments ─► descriptor
//!            library   cached   which file     those that   sent to nodes
//!                               goes where     follow each other in time
//! ```
//!
//! All of this but the descriptor runs in the planner's subprocess. Nodes read the data through
//! [`references`](crate::references), with no NetCDF or HDF5 library.

mod attributes;
pub(crate) mod default_fill;
mod descriptor;
mod digests;
mod hdf5;
mod header;
mod index;
mod open;
mod segments;

pub use self::descriptor::NetCdfArray;
pub(crate) use self::open::open;
