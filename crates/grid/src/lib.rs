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
//! A [`SubShuffle`] is one span of each axis. A [`Plan`] keeps the axes and multiplies them out on
//! demand, so it costs the sum of their lengths and not the product.
//!
//! **Invariant.** Every selected element lies in exactly one piece (an input chunk's overlap with
//! a tile) of exactly one sub-shuffle, and the sub-shuffles depend on the source's metadata and the
//! request alone.

mod codec;
mod count_rules;
mod cuts;
mod dataset;
mod encoding;
mod field;
mod geometry;
mod integers;
mod lattice;
mod op;
mod plan;
mod refusal;
mod request;
mod select;
mod span;
mod sub_shuffle;
mod time;
mod words;

pub use codec::{BloscCompressor, Codec};
pub use count_rules::{CountRules, MinCount};
pub use cuts::Cuts;
pub use dataset::{Dataset, Labels, Variable};
pub use encoding::{Dtype, Encoding};
pub use field::{Field, fields};
pub use geometry::{Input, Region, Shard, Tile};
pub use integers::Integers;
pub use op::{Method, Op};
pub use plan::{Part, Plan, Role, Sheet, VariablePlan};
pub use refusal::Refusal;
pub use request::{
    AbsentChunks, ChunkRule, ChunkSize, Grouping, Isel, Layout, Period, Request, Sel, Wanted,
};
pub use sub_shuffle::SubShuffle;
pub use time::{PERIOD_UNITS, RawTimes, Times};
