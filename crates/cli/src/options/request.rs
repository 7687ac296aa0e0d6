//! A request, as it is spelled on the command line.

use clap::Args;
use gridshift_grid::{CountRules, Isel, Method, MinCount, Op, Sel};
use gridshift_plan::{AbsentChunks, ChunkRule, Codec, Grouping, Layout, Request};

#[derive(Args)]
#[command(next_help_heading = "Request")]
pub struct RequestArgs {
    /// A variable; repeatable [default: all that have the dimensions which the request names]
    #[arg(long = "var", value_name = "NAME")]
    vars: Vec<String>,
    /// Select by label, inclusive: time=2019..2020, lat=71..-33.3, level=850, lon=nearest:18.07
    #[arg(long, value_name = "DIM=FIRST..LAST")]
    sel: Vec<Sel>,
    /// Select by index, half-open
    #[arg(long, value_name = "DIM=START:STOP")]
    isel: Vec<Isel>,
    /// The shape of a tile. N is a length, all, or for time year, month or day
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    chunks: Vec<ChunkRule>,
    /// quantile:Q (or Q,Q...), median, mean, sum, count, min, max, var or std; repeatable, in one
    /// read [default: a plain rechunk]
    #[arg(long, value_name = "OP")]
    reduce: Vec<Op>,
    /// Reduce each year, month or day. Among several dimensions of dates, name one: issued=year
    /// [default: the whole selection]
    #[arg(long, value_name = "[DIM=]PERIOD")]
    by: Option<Grouping>,
    /// The dimensions to reduce [default: time]
    #[arg(long, value_name = "DIM,...", value_delimiter = ',')]
    over: Vec<String>,
    /// A NumPy quantile method
    #[arg(long, value_name = "NAME", default_value_t)]
    method: Method,
    /// Divide a variance by the count less this
    #[arg(long, value_name = "N", default_value_t)]
    ddof: u64,
    /// Give NaN for a cell with fewer valid values. With all, a missing value is never skipped
    #[arg(long, value_name = "N|all", default_value_t)]
    min_count: MinCount,
    /// Whether a missing input chunk fails the job, or is read as the fill value
    #[arg(long, value_name = "error|fill", default_value_t)]
    absent_chunks: AbsentChunks,
    /// For a rechunk into periods of unequal length: a Zarr group for each, which every reader
    /// opens, or one array on a rectilinear grid
    #[arg(long, value_name = "groups|rectilinear", default_value_t)]
    layout: Layout,
    /// How the result is compressed: none, zstd, gzip or blosc, perhaps with a level
    #[arg(long, default_value_t)]
    codec: Codec,
}

impl From<RequestArgs> for Request {
    fn from(args: RequestArgs) -> Self {
        Self {
            vars: args.vars,
            sel: args.sel,
            isel: args.isel,
            chunks: args.chunks,
            reduce: args.reduce,
            by: args.by,
            over: args.over,
            method: args.method,
            count_rules: CountRules { ddof: args.ddof, min_count: args.min_count },
            absent_chunks: args.absent_chunks,
            layout: args.layout,
            codec: args.codec,
        }
    }
}
