//! Axes, calendars and selections: from a request to a plan. No I/O happens here.
//!
//! Each axis is planned alone. It is cut twice, into the input chunks that are stored and the
//! tiles that are wanted, and where both cuts fall together no piece crosses:
//!
//! ```text
//! input chunks  |···:--|-----|-----|-----|-----|-----|--:··|·····|
//! tiles             |----|---------|-------|---------|--|
//! spans             [              )[                )[ )
//!                   └──────────── selection ────────────┘
//! ```
//!
//! A [`SubShuffle`] is one span of each axis. A [`PhysicalPlan`] keeps the axes and multiplies them out on
//! demand, so it costs the sum of their lengths and not the product.
//!
//! **Invariant.** Every selected element lies in exactly one piece (an input chunk's overlap with
//! a tile) of exactly one sub-shuffle, and the sub-shuffles depend on the source's metadata and the
//! request alone.

mod physical;
mod request;
mod sub_shuffle;

pub use physical::{AxisRole, OutputGroup, PhysicalPlan, ResultMap, Stage};
pub use request::{
    AbsentChunks, BloscCompressor, ChunkRule, ChunkSize, Codec, Grouping, Layout, Request,
};
pub use sub_shuffle::SubShuffle;
