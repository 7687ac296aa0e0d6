//! The query planner: from a logical plan to stages, and on to sub-shuffles. It does no I/O.
//!
//! ```text
//!   RequestFlags (command line) ─┐
//!   JSON (Python, a saved file) ─┴─► LogicalPlan    Scan ► Select ► Rechunk ► Aggregate ► Write
//!                                      │ lower: cut the graph into stages
//!                                      │ bind:  look up variables and labels in the source's metadata
//!                                      ▼
//!                                    PhysicalPlan   a Stage per variable: a scan and its Branch
//!                                      ▼
//!                                    SubShuffle     scheduled, committed and cached by itself
//! ```
//!
//! Each axis is planned alone. It is cut twice: into the input chunks that are stored, and into the
//! tiles that are wanted. Where both cuts coincide, no data crosses, and the axis is split into
//! *slices*. Dask's P2P rechunk splits in the same way, into "partial rechunks" (journal 002).
//!
//! ```text
//! input chunks  |···:--|-----|-----|-----|-----|-----|--:··|·····|
//! tiles             |----|---------|-------|---------|--|
//! slices            [              )[                )[ )
//!                   └──────────── selection ────────────┘
//! ```
//!
//! A [`SubShuffle`] is one slice of each axis. A [`PhysicalPlan`] keeps the axes and forms their
//! product on demand, so its size is the sum of their lengths.
//!
//! **Invariant.** Every selected element lies in exactly one piece (an input chunk's overlap with
//! a tile) of exactly one sub-shuffle, and the sub-shuffles depend only on the source's metadata
//! and the logical plan. They decide the result's bytes, so no constant in this crate is tunable.

mod logical;
mod physical;
mod request;
mod sub_shuffle;

pub use logical::{LogicalPlan, operator};
pub use physical::{AxisRole, Branch, Explain, OutputGroup, PhysicalPlan, ResultPeriod, Stage};
pub use request::{
    AbsentChunks, BloscCompressor, ChunkRule, ChunkSize, Codec, CountRules, Grouping, Layout,
    RequestFlags,
};
pub use sub_shuffle::{CommonCells, SubShuffle};
