//! The result arrays of a request, and the writing of a tile's results into their chunks.

mod array;
mod min_count;
mod writer;

pub(crate) use self::writer::{ResultWriter, fill};
pub use self::{
    array::{OutputArray, output_arrays},
    min_count::MinCount,
};
