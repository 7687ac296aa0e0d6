//! The query planner: from a logical plan to stages, and on to sub-shuffles. It does no I/O.
//!
//! ```text
//!   RequestFlags (command line) ─┐
//!   JSON (Python, a saved file) ─┴─► LogicalPlan    Scan, Select, Take, Map, Aggregate, Series, Write, ...
//!                                      │ bound:    give every operator its output schema
//!                                      │ lower:    cut the graph into stages, one for each shuffle
//!                                      │ physical: cut each stage into tiles
//!                                      ▼
//!                                    PhysicalPlan   Stages, each with its Pipeline and Outputs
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
//! **Invariant.** Each tile receives each element of its *footprint* exactly once, in one piece (an
//! input chunk's overlap with that footprint). A footprint is the tile's *core* and any *halo* of
//! neighbours. The cores cover the selection exactly once, and halos may overlap (journal 1061).
//! The sub-shuffles depend only on the sources' metadata and the logical plan. They decide the
//! result's bytes, so no constant in this crate is tunable.

mod bound;
mod concatenation;
mod contraction;
mod flags;
mod fold;
mod formula;
mod logical;
mod lower;
mod options;
mod physical;
mod pipeline;
mod schema;
mod source_axes;
mod sub_shuffle;
mod view;
mod weighting;

pub use bound::{
    OutputLabels,
    graph::AxisRole,
    other_periods::PeriodSelections,
    output_labels, pinned_coordinates, pins_coordinates,
    recipe::recipes,
    scan::{SCALAR_AXIS, is_scalar},
    write::ResultArray,
};
pub use concatenation::{ChunkedRegion, ConcatenatedPart, Concatenation, Leaf, SplitAxis};
pub use contraction::{Contraction, ContractionKernel};
pub use flags::{RequestFlags, quoted};
pub use fold::Fold;
pub use formula::Formula;
pub use logical::{
    LogicalPlan,
    literal::{Attached, Literal, LiteralValues, qualified_name, split_qualified_name},
    operator,
    seams::Seams,
};
pub use options::{
    AbsentChunks, ArrayEncoding, BloscCompressor, Boundary, ChunkRule, ChunkSize, Coarsening,
    Codec, GroupKey, Grouping, KeyLabels, Layout, Shuffling, ValidRange, ZarrFormat,
};
pub use physical::{
    Explain, LARGE_CHUNK_BYTES, Output, OutputPart, PhysicalPlan, ResultPeriod, ResultStorage,
    SeriesCopy, Stage,
};
pub use pipeline::{InputAxis, Origin, Pipeline, PipelineInput, Reader};
pub use schema::{
    Schema,
    attributes::{Derivation, LabelOrigin},
    coordinate::Coordinate,
    view::{CoordinateOrigin, CoordinateView, OriginAxis},
};
pub use sub_shuffle::{Boxes, CommonCells, ShardShape, StoredPiece, SubShuffle};
pub use view::{View, ViewedAxis};
pub use weighting::{MatrixAxes, Weighting};
