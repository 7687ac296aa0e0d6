//! Gridded arrays as the rest of Gridshift sees them: regions, calendars, types and selections.

mod count_rules;
mod error;
mod field;
mod geometry;
pub mod index;
mod keyword_enum;
mod op;
mod schema;
mod select;
mod time;
pub use count_rules::{CountRules, MinCount};
pub use error::{InvalidRequest, list};
pub use field::{Field, fields};
pub use geometry::{AxisChunks, Input, Region, Shard, Tile};
pub use op::{Method, Op};
pub use schema::{Dataset, Dtype, Encoding, Integers, Labels, Variable};
pub use select::{Isel, LabelQuery, Sel, select};
pub use time::{PERIOD_UNITS, Period, RawTimes, Times};
