//! Gridded arrays as the other crates see them: regions, chunk grids, data types, calendars and
//! selections. It does no I/O, and knows nothing of plans or shuffles.
//!
//! ```text
//!   schema: Dataset ─► Variable ─► Encoding (what the stored bits mean), AxisChunks for each axis
//!              └─────► Labels ───► time: Times (a CF calendar)
//!                        │ select: Sel, Isel
//!                        ▼
//!   geometry:          Region (a box of indices) ─► Input (a stored chunk), Tile, Shard
//! ```
//!
//! **Invariant.** Labels and dates resolve to the indices that xarray's `.sel` gives, or the
//! request is refused with an [`InvalidRequest`] (journal 041; `docs/reference.md` lists the few
//! deliberate differences). Sizes saturate, so hostile metadata meets a limit and never overflows.

mod error;
mod geometry;
pub mod index;
mod keyword_enum;
mod schema;
pub mod select;
mod shared;
mod time;

pub use error::{InvalidRequest, list};
pub use geometry::{AxisChunks, GroupKeys, IndexMap, IndexRun, Input, Region, Shard, Tile};
pub use schema::{
    Blocks, ChunkParts, Concatenated, Dataset, Dtype, Encoding, Integers, Labels, NumericLabels,
    RangeRule, SourceCoordinate, Variable,
};
pub use select::{Isel, LabelQuery, Sel};
pub use shared::Shared;
pub use time::{
    Anchor, DateComponent, FileGap, Frequency, NumericLabel, Period, PeriodLabels, RawTimes,
    Resampling, Seconds, Side, TimeOrigin, Times,
};
