//! A request on the command line: flags, or a file that holds a logical plan.

use std::{
    collections::BTreeMap,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::Result;
use clap::Args;
use gridshift_grid::{InvalidRequest, Isel, Sel};
use gridshift_plan::{
    AbsentChunks, ArrayEncoding, ChunkRule, Codec, Formula, Grouping, Layout, LogicalPlan,
    RequestFlags, ValidRange, ZarrFormat,
    operator::{ExtraBytes, Irregularity, OldResult, TimeGaps},
};
use gridshift_reduce::{MinCount, QuantileMethod, Reduction, ReductionSpec};
use gridshift_storage::Location;

use super::grids::GridArgs;
use crate::output::UsageError;

#[derive(Args)]
#[command(next_help_heading = "Request")]
pub struct RequestArgs {
    #[command(flatten)]
    flags: FlagArgs,
    #[command(flatten)]
    grids: GridArgs,
    /// Take the request from a logical plan, such as `gridshift plan --save` writes, in place of
    /// the options above
    #[arg(long = "plan", value_name = "FILE", conflicts_with = "FlagArgs")]
    plan_file: Option<PathBuf>,
    /// For the Python package: the text of such a plan
    #[arg(long, hide = true, conflicts_with_all = ["FlagArgs", "plan_file"])]
    plan_json: Option<String>,
}

impl RequestArgs {
    /// The logical plan that the flags build for `source`, or that the file holds.
    pub fn into_plan(self, source: &Location) -> Result<LogicalPlan> {
        let in_file = self.plan_file.as_deref().map(read_plan).transpose()?;
        if let Some(json) = in_file.or(self.plan_json) {
            let mut plan = LogicalPlan::from_saved_json(&json)?;
            // Nodes take no relative path.
            for source in plan.other_sources_mut().filter(|text| text.parse::<Location>().is_err())
            {
                *source = Location::from_typed(source)?.to_string();
            }
            return Ok(plan);
        }
        self.flags.check_parameters_are_given_once()?;
        let flags = RequestFlags::from(self.flags);
        self.grids.add_to(flags.to_plan()?, source, flags.absent_chunks)
    }
}

/// Reads one byte more than a plan may have, so that an endless file is refused as too long.
fn read_plan(path: &Path) -> Result<String, UsageError> {
    let read = |file: File| {
        let mut bytes = Vec::new();
        (&file).take(LogicalPlan::MAX_JSON_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        // Some editors begin a file with a byte order mark.
        if bytes.starts_with("\u{feff}".as_bytes()) {
            bytes.drain(..3);
            (&file).take(3).read_to_end(&mut bytes)?;
        }
        if LogicalPlan::may_have_attachments(&bytes) {
            file.take(LogicalPlan::MAX_FILE_BYTES as u64).read_to_end(&mut bytes)?;
        }
        String::from_utf8(bytes).map_err(std::io::Error::other)
    };
    let shown = gridshift_storage::without_secrets(&path.to_string_lossy());
    File::open(path)
        .and_then(read)
        .map_err(|error| UsageError(format!("cannot read {shown}: {error}")))
}

#[derive(Args)]
struct FlagArgs {
    /// A variable; repeatable [default: all]
    #[arg(long = "var", value_name = "NAME")]
    vars: Vec<String>,
    /// Compute this in place of a variable: 'wind=hypot(u10, v10)', 't2m > 303.15'. It has Python's
    /// operators and NumPy's ufuncs, and coords.DIM is a coordinate
    #[arg(long, value_name = "[NAME=]EXPRESSION", allow_hyphen_values = true)]
    expr: Option<Formula>,
    /// The weights of a mean or a sum: a variable, or for areas 'cos(deg2rad(coords.lat))'
    #[arg(long, value_name = "EXPRESSION")]
    weights: Option<Formula>,
    /// Select by label, inclusive: time=2019..2020, lat=71..-33.3, level=850, lon=nearest:18.07.
    /// Commas join several: level=850,500, or across the meridian lon=350..,..10
    #[arg(long, value_name = "DIM=FIRST..LAST")]
    sel: Vec<Sel>,
    /// Select by index, half-open
    #[arg(long, value_name = "DIM=START:STOP")]
    isel: Vec<Isel>,
    /// The shape of a tile. N is a length, all, or for time year, month or day
    #[arg(long, value_name = "DIM=N,...", value_delimiter = ',')]
    chunks: Vec<ChunkRule>,
    #[arg(long, value_name = "OP", help = reduce_help(), value_parser = with_spelling)]
    reduce: Vec<(Reduction, String)>,
    /// Reduce each period: year, month, day, 6h, 7D, QS-DEC, D:closed=right. Or each group of a
    /// climatology: season, hour, time.month, time.month,time.hour, dayofyear:window=5. Among several
    /// dimensions of dates, name one: issued=year [default: the whole selection]
    #[arg(long, value_name = "[DIM=]GROUPS")]
    by: Option<Grouping>,
    /// The dimensions to reduce [default: time]
    #[arg(long, value_name = "DIM,...", value_delimiter = ',')]
    over: Vec<String>,
    /// A NumPy quantile method
    #[arg(long, value_name = "NAME", default_value_t)]
    method: QuantileMethod,
    /// Divide a variance by the count minus this
    #[arg(long, value_name = "N", default_value_t)]
    ddof: u64,
    /// Give NaN for a cell with fewer valid values. With all, a missing value is never skipped
    #[arg(long, value_name = "N|all", default_value_t)]
    min_count: MinCount,
    /// Whether a missing input chunk fails the job, or is read as the fill value
    #[arg(long, value_name = "error|fill", default_value_t)]
    absent_chunks: AbsentChunks,
    /// Whether a value outside its variable's valid range fails the job, is missing, or is data. A
    /// plain rechunk keeps every value
    #[arg(long, value_name = "error|apply|ignore", default_value_t)]
    valid_range: ValidRange,
    /// Whether bytes that could hold a lost GRIB message or NetCDF record are refused, or are padding
    #[arg(long, value_name = "error|padding", default_value_t)]
    extra_bytes: ExtraBytes,
    /// Whether a SOURCE that Gridshift 0.6.0 or older wrote is refused, or you have checked it against
    /// docs/wrong-answers.md
    #[arg(long, value_name = "error|checked", default_value_t)]
    old_result: OldResult,
    /// Whether a computation along time is refused if steps are missing between two files. An archive of
    /// summers has recurring gaps
    #[arg(long, value_name = "error|recurring|allow", default_value_t)]
    time_gaps: TimeGaps,
    /// Whether files are refused if their steps may cover the same periods, or are one series
    #[arg(long, value_name = "error|allow", default_value_t)]
    time_overlaps: Irregularity,
    /// For a rechunk into periods of unequal length: a Zarr group for each, which every reader
    /// opens, or one array on a rectilinear grid
    #[arg(long, value_name = "groups|rectilinear", default_value_t)]
    layout: Layout,
    /// How the result is compressed: none, zstd, gzip, zlib or blosc, optionally with a level, as in
    /// zstd:3 [default: blosc, or zstd where that is smaller and costs little; zlib for NetCDF]
    #[arg(long)]
    codec: Option<Codec>,
    /// How to store a variable, or without a name all of them; repeatable: dtype=float32,
    /// `t2m:dtype=int16,scale_factor=0.01,add_offset=273,_FillValue=-32768`,
    /// 'time:units=days since 1850-01-01'. Also `missing_value`, calendar, codec, chunks=24x90x90, shards
    #[arg(long, value_name = "[NAME:]KEY=VALUE,...", value_parser = ArrayEncoding::named)]
    encoding: Vec<(String, ArrayEncoding)>,
    /// A global attribute of the result; repeatable: 'title=Monthly means'
    #[arg(long = "attr", value_name = "NAME=TEXT", value_parser = attribute)]
    attributes: Vec<(String, String)>,
    /// The version of the Zarr format
    #[arg(long, value_name = "2|3", default_value_t)]
    zarr_format: ZarrFormat,
    /// Keep no copy of all metadata in the root of the result
    #[arg(long)]
    no_consolidated: bool,
    /// Write no counts of valid values, and keep min and max of float32 values in float32
    #[arg(long)]
    compact: bool,
}

impl FlagArgs {
    /// Refuses `std:ddof=0` beside `--ddof 1`. A [`Reduction`] does not know that a default was spelled out.
    fn check_parameters_are_given_once(&self) -> Result<(), UsageError> {
        let mut encoded = BTreeMap::new();
        if let Some((name, _)) =
            self.encoding.iter().find(|(name, own)| encoded.insert(name, own).is_some())
        {
            return Err(UsageError(format!(
                "--encoding is given twice for `{name}`; join the keys with commas"
            )));
        }
        let for_all =
            [("method", self.method != QuantileMethod::default()), ("ddof", self.ddof > 0)];
        for (name, _) in for_all.into_iter().filter(|(_, is_given)| *is_given) {
            if let Some((_, text)) =
                self.reduce.iter().find(|(_, text)| text.contains(&format!("{name}=")))
            {
                return Err(UsageError(format!(
                    "`{name}` is given both in {text} and by --{name}"
                )));
            }
        }
        Ok(())
    }
}

fn attribute(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) =
        text.split_once('=').filter(|(name, _)| !name.is_empty()).ok_or("write NAME=TEXT")?;
    Ok((name.into(), value.into()))
}

fn with_spelling(text: &str) -> Result<(Reduction, String), InvalidRequest> {
    Ok((text.parse()?, text.into()))
}

/// The help of `--reduce`, which lists the registry.
fn reduce_help() -> String {
    let usages: Vec<_> = ReductionSpec::available().map(ReductionSpec::usage).collect();
    format!(
        "One of {}; repeatable, in one read. `gridshift reductions` explains them \
         [default: a plain rechunk]",
        usages.join(", ")
    )
}

impl From<FlagArgs> for RequestFlags {
    fn from(args: FlagArgs) -> Self {
        Self {
            vars: args.vars,
            expr: args.expr,
            weights: args.weights,
            sel: args.sel,
            isel: args.isel,
            chunks: args.chunks,
            reduce: args.reduce.into_iter().map(|(reduction, _)| reduction).collect(),
            by: args.by,
            over: args.over,
            method: args.method,
            ddof: args.ddof,
            min_count: args.min_count,
            absent_chunks: args.absent_chunks,
            valid_range: args.valid_range,
            extra_bytes: args.extra_bytes,
            old_result: args.old_result,
            time_gaps: args.time_gaps,
            time_overlaps: args.time_overlaps,
            layout: args.layout,
            codec: args.codec,
            encoding: args.encoding.into_iter().collect(),
            zarr_format: args.zarr_format,
            unconsolidated: args.no_consolidated,
            attributes: args.attributes.into_iter().collect(),
            compact: args.compact,
        }
    }
}
