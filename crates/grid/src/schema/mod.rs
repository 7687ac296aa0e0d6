//! The metadata of a source: its variables, their types, and the labels of their dimensions.

mod blocks;
mod dataset;
mod encoding;
mod integers;
mod numeric_labels;

pub(crate) use self::integers::FixedPointLabel;
pub use self::{
    blocks::Blocks,
    dataset::{ChunkParts, Concatenated, Dataset, Labels, SourceCoordinate, Variable},
    encoding::{Dtype, Encoding, RangeRule},
    integers::Integers,
    numeric_labels::NumericLabels,
};
