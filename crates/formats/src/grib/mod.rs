//! GRIB files of editions 1 and 2, also in zip files, with the names and coordinates that
//! [cfgrib](https://github.com/ecmwf/cfgrib) gives them (journal 122).
//!
//! ```text
//!   files ─► scan ─► product, grid ─► index ─► variable ─► dataset ─► VirtualStore
//!            each     what a message   cached   messages    Zarr metadata
//!            message  says of itself            on axes     and coordinates
//! ```
//!
//! All of this runs in the planner's subprocess, and reads only headers. Nodes unpack the values
//! with the codec in `codec/grib`.

mod coordinates;
mod dataset;
mod grid;
mod healpix;
mod keys;
mod parameters;
mod product;
mod rows;
mod scan;
mod series;
mod variable;

pub(crate) use self::dataset::open;
