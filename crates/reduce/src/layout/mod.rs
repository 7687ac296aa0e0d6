//! Where the elements of input chunks lie, and which cell of a tile each belongs to.

pub(crate) mod cells;
pub(crate) mod inputs;
pub(crate) mod strided;
