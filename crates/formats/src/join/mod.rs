//! Making one dataset of many NetCDF files or Zarr stores (journals 105 and 1640 to 1642).
//!
//! ```text
//!   files ─► names ─► for each variable: axes ─► layout, timeline ─► coordinates ─► catalog
//!            one for each                what its    which file goes     joined, if they
//!            dimension                   files       where               pass `equality`
//!                                        differ in
//! ```
//!
//! This module only decides where each file goes. Files that follow each other in time become one
//! array of their [`FileFormat`], and the planner's Concat joins those arrays.
//!
//! **Invariant.** Each value of each file is used under its own labels, or equals one that is.
//! Otherwise the variable is refused.

mod attributes;
mod axes;
mod catalog;
mod coordinates;
mod durations;
mod equality;
mod file;
mod format;
mod layout;
mod names;
mod periods;
mod projections;
mod repeats;
mod series;
mod stores;
mod timeline;
mod values;

pub(crate) use self::{
    catalog::FileSetCatalog,
    file::{DataFile, FileCoordinate, FileVariable, Part, Unreadable, Values, conflict},
    format::{Digests, FileFormat, SINCE_WITH_GAPS, SLAB_BYTES, Sequence},
    stores::Stores,
};
