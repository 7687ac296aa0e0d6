//! NetCDF files of versions 3 and 4, alone or joined along time (journal 104 and 105).
//!
//! ```text
//!   files ─► header ─► index ─► file ─► join, coordinates ─► catalog ─► descriptor
//!            library   cached   one file's  one variable in             sent to nodes
//!                               contents    all its files
//! ```
//!
//! All of this but the descriptor runs in the planner's subprocess. Nodes read the data through
//! [`references`](crate::references), with no NetCDF or HDF5 library.

mod attributes;
mod blocks;
mod catalog;
mod coordinates;
mod descriptor;
mod digests;
mod file;
mod hdf5;
mod header;
mod index;
mod join;
mod meaning;
mod repeats;
mod series;

pub(crate) use self::catalog::NetCdfCatalog;
pub use self::descriptor::NetCdfArray;
