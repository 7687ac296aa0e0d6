//! The values that flags and operators share.

mod chunks;
mod coarsening;
mod codec;
mod encoding;
mod grouping;
mod key_labels;

use gridshift_grid::keyword_enum;

pub use self::{
    chunks::{ChunkRule, ChunkSize},
    coarsening::{Boundary, Coarsening},
    codec::{BloscCompressor, Codec, Shuffling},
    encoding::ArrayEncoding,
    grouping::{GroupKey, Grouping},
    key_labels::KeyLabels,
};

keyword_enum! {
    /// How a rechunk into periods of unequal length is stored: as one Zarr group for each, or as
    /// one array on a rectilinear chunk grid.
    #[derive(Default)]
    Layout as "layout" {
        #[default]
        Groups = "groups",
        Rectilinear = "rectilinear",
    }
}

keyword_enum! {
    /// The version of the Zarr specification that a result follows.
    #[derive(Default)]
    ZarrFormat as "Zarr format" {
        V2 = "2",
        #[default]
        V3 = "3",
    }
}

keyword_enum! {
    /// Whether a missing input chunk fails the job, or is read as the array's fill value.
    #[derive(Default)]
    AbsentChunks as "way to treat absent chunks" {
        #[default]
        Error = "error",
        Fill = "fill",
    }
}

keyword_enum! {
    /// What a value outside its variable's `valid_range`, `valid_min` or `valid_max` means. netCDF4
    /// masks it and xarray does not, so by default it fails the job (journal 1120).
    #[derive(Default)]
    ValidRange as "way to treat a valid range" {
        #[default]
        Error = "error",
        Apply = "apply",
        Ignore = "ignore",
    }
}
