//! The values that flags and operators share.

mod chunks;
mod codec;
mod grouping;

use gridshift_grid::keyword_enum;

pub use self::{
    chunks::{ChunkRule, ChunkSize},
    codec::{BloscCompressor, Codec},
    grouping::{GroupKey, Grouping, KeyLabels},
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
    /// Whether a missing input chunk fails the job, or is read as the array's fill value.
    #[derive(Default)]
    AbsentChunks as "way to treat absent chunks" {
        #[default]
        Error = "error",
        Fill = "fill",
    }
}
