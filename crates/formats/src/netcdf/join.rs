//! Joining the files of one variable along time (journal 105).

use gridshift_grid::{Dtype, Encoding, Times, Variable, index::bisect};
use serde_json::Value;

use super::{
    attributes::{PACKING_ATTRIBUTES, doubtful_element},
    file::{FileVariable, NetCdfFile},
    repeats::Overlap,
};
use crate::{
    Attributes, Error, Result, SourceError,
    references::{ReferencedArray, Segment},
};

/// How a NetCDF result spells the units of a model's dates if one is missing (journal 669).
const SINCE_WITH_GAPS: &str = " SINCE ";

/// One file of a variable.
#[derive(Clone, Copy)]
pub(super) struct Part<'a> {
    pub file: &'a NetCdfFile,
    pub variable: &'a FileVariable,
    /// How many of the file's first time steps an earlier file has too.
    pub skipped: u64,
}

/// The files of one variable, in the order of their times.
pub(super) struct Joined<'a> {
    pub name: &'a str,
    /// The joined files. There is at least one.
    pub parts: Vec<Part<'a>>,
    /// The files that are left out because others have all their times. They must have the same grid.
    pub repeats: Vec<Part<'a>>,
    /// The repeated time steps, or copies, whose values must be those that are kept.
    pub overlaps: Vec<Overlap<'a>>,
    /// The axis of time, if the variable has dates and several files.
    pub time_axis: Option<usize>,
    pub warnings: Vec<String>,
}

impl Part<'_> {
    /// The axes whose coordinates have the units of dates.
    pub fn date_axes(&self) -> Vec<usize> {
        let has_dates = |dim: &String| match self.file.coordinates.get(dim) {
            Some(Ok(found)) => found.dates.is_some() && found.coordinate.dims == [dim.as_str()],
            _ => false,
        };
        (0..self.variable.dims.len()).filter(|&axis| has_dates(&self.variable.dims[axis])).collect()
    }
}

/// The refusal to join `name` in two files, because of this `difference`.
pub(super) fn conflict(
    name: &str,
    first: &NetCdfFile,
    second: &NetCdfFile,
    difference: &str,
) -> Error {
    let problem = format!(
        "{name} in {} cannot be joined with {name} in {}: {difference}",
        first.address, second.address
    );
    SourceError::file_set(&second.address, problem)
}

impl<'a> Joined<'a> {
    /// Orders `parts`, of which there is at least one, and skips the time steps that they repeat.
    /// A variable without dates is read from its first file.
    pub fn new(name: &'a str, parts: Vec<Part<'a>>) -> Result<Self> {
        let (repeats, overlaps, warnings) = Default::default();
        let mut joined = Self { name, parts, repeats, overlaps, time_axis: None, warnings };
        let [first, second, ..] = joined.parts[..] else { return Ok(joined) };
        if joined.parts.iter().all(|part| part.date_axes().is_empty()) {
            joined.repeats = joined.parts.split_off(1);
            for &copy in &joined.repeats {
                check_alike(name, None, first, copy)?;
                let steps = first.variable.stored.shape[0];
                joined.overlaps.push(Overlap { sides: [(first, 0), (copy, 0)], steps });
            }
            return Ok(joined);
        }
        let [axis] = first.date_axes()[..] else {
            return Err(conflict(
                name,
                first.file,
                second.file,
                "it must have exactly one dimension of dates",
            ));
        };
        let mut dated = Vec::new();
        for &part in &joined.parts {
            check_alike(name, Some(axis), first, part)?;
            let times = times_of(part, axis)?;
            if !times.has_calendar_of(times_of(first, axis)?) {
                return Err(conflict(name, first.file, part.file, "their calendars differ"));
            }
            dated.extend((times.count() > 0).then_some((part, times)));
        }
        // The sort is stable, so of two files that start together the first by name comes first.
        dated.sort_by_key(|(_, times)| times.nanos_since_1970(0));
        joined.time_axis = Some(axis);
        joined.parts =
            if dated.is_empty() { vec![first] } else { joined.without_repeats(&dated)? };
        Ok(joined)
    }

    /// Keeps each time step of the `dated` files once, from the file that starts first.
    fn without_repeats(&mut self, dated: &[(Part<'a>, &Times)]) -> Result<Vec<Part<'a>>> {
        let (mut kept, mut instants) = (Vec::<Part>::new(), Vec::new());
        // Where each kept file's steps start among the instants.
        let mut starts = Vec::new();
        for &(part, times) in dated {
            let (all, instant) = (0..times.count(), |index| times.nanos_since_1970(index));
            let skipped =
                instants.last().map_or(0, |&last| bisect(&all, |index| instant(index) <= last));
            if let Some(earlier) = kept.last().filter(|_| skipped > 0) {
                for index in 0..skipped {
                    let place = instants.binary_search(&instant(index)).map_err(|_| {
                        let time = times.label(index);
                        let difference =
                            format!("their times overlap, but only the second has {time}");
                        conflict(self.name, earlier.file, part.file, &difference)
                    })?;
                    let number = starts.partition_point(|&start| start <= place) - 1;
                    let step = (place - starts[number]) as u64 + kept[number].skipped;
                    self.add_overlap([(kept[number], step), (part, index)]);
                }
            }
            if skipped < all.end {
                starts.push(instants.len());
                instants.extend((skipped..all.end).map(instant));
                kept.push(Part { skipped, ..part });
            } else {
                self.repeats.push(part);
            }
        }
        Ok(kept)
    }

    /// Notes a time step that two files have, each at its own index.
    fn add_overlap(&mut self, sides: [(Part<'a>, u64); 2]) {
        let is_continued = |last: &&mut Overlap| {
            last.sides.iter().zip(&sides).all(|((known, first), (part, index))| {
                std::ptr::eq(known.file, part.file) && first + last.steps == *index
            })
        };
        match self.overlaps.last_mut().filter(is_continued) {
            Some(last) => last.steps += 1,
            None => self.overlaps.push(Overlap { sides, steps: 1 }),
        }
    }

    /// The variable, its attributes, and how it is read.
    pub fn describe(&self) -> Result<(Variable, Attributes, ReferencedArray)> {
        // As in one file, one missing date makes numbers of all.
        let has_gaps = |part: &&Part| {
            let units = part.variable.attributes.get("units").and_then(Value::as_str);
            units.is_some_and(|units| units.contains(SINCE_WITH_GAPS))
        };
        let Part { file, variable: first, .. } =
            *self.parts.iter().find(has_gaps).unwrap_or(&self.parts[0]);
        let (unpacked, axis) = (self.unpacked_type()?, self.time_axis.unwrap_or(0));
        let (mut encoding, mut attributes) = (first.encoding.clone(), (*first.attributes).clone());
        if let Some(dtype) = unpacked {
            encoding = Encoding { date_range: encoding.date_range, ..Encoding::plain(dtype) };
            attributes.retain(|key, _| !PACKING_ATTRIBUTES.contains(&key.as_str()));
            // The first file's booleans are floats now, and xarray would read a gap as True.
            attributes.retain(|key, value| key != "dtype" || value != "bool");
        }
        let (mut segments, mut start) = (Vec::new(), 0);
        for &Part { file, variable, skipped } in &self.parts {
            let segment = Segment {
                key: file.key.clone(),
                version: file.version,
                digest: file.digest(variable),
                start,
                skipped,
                stored: variable.stored.clone(),
                packing: unpacked.map(|_| variable.encoding.clone().into()),
                doubtful: doubtful_element(&variable.encoding, &variable.attributes),
            };
            start = segment.indices(axis).end;
            segments.push(segment);
        }
        let array = ReferencedArray::new(encoding.dtype, axis, segments)
            .map_err(|problem| file.unsupported(self.name, &problem))?;
        let mut chunks = array.input_chunks();
        // A scalar is stored with one axis.
        chunks.truncate(first.dims.len());
        let shape = chunks.iter().map(gridshift_grid::AxisChunks::extent).collect();
        Ok((Variable { dims: first.dims.clone(), shape, chunks, encoding }, attributes, array))
    }

    /// The type of floats to which readers must unpack the values, if they cannot pass on the stored bits.
    ///
    /// Quantiles are selected among stored bits, which is wrong once files are packed differently.
    /// And packing in single precision cannot be described in a Zarr result, whose attributes are JSON.
    fn unpacked_type(&self) -> Result<Option<Dtype>> {
        let (first, encodings) =
            (self.parts[0], || self.parts.iter().map(|part| &part.variable.encoding));
        let encoding = &first.variable.encoding;
        let is_packed_in_single =
            encoding.decoded == Dtype::F32 && encoding.scale.or(encoding.offset).is_some();
        // These two follow from the rest and from the units, which may be spelled in two ways.
        let Encoding { extreme_type, date_range, .. } = *encoding;
        let differing = self.parts.iter().find(|part| {
            Encoding { extreme_type, date_range, ..part.variable.encoding.clone() } != *encoding
        });
        if differing.is_none() && !is_packed_in_single {
            return Ok(None);
        }
        if let Some(other) =
            differing.filter(|_| encodings().any(|encoding| encoding.decoded.is_wide_integer()))
        {
            return Err(conflict(
                self.name,
                first.file,
                other.file,
                "their types or masks differ, and floats cannot hold 64-bit integers",
            ));
        }
        let fits_single =
            |encoding: &Encoding| encoding.decoded == Dtype::F32 || encoding.decoded.bytes() <= 2;
        Ok(Some(if encodings().all(fits_single) { Dtype::F32 } else { Dtype::F64 }))
    }
}

/// Fails unless both parts have the same dimensions, units, and lengths apart from `time_axis`.
fn check_alike(name: &str, time_axis: Option<usize>, first: Part, other: Part) -> Result<()> {
    let (ours, theirs) = (first.variable, other.variable);
    let differ = |difference: String| Err(conflict(name, first.file, other.file, &difference));
    if ours.dims != theirs.dims {
        return differ(format!("their dimensions are {:?} and {:?}", ours.dims, theirs.dims));
    }
    let mut lengths = ours.stored.shape.iter().zip(&theirs.stored.shape).enumerate();
    if let Some((axis, (ours, theirs))) =
        lengths.find(|(axis, (ours, theirs))| Some(*axis) != time_axis && ours != theirs)
    {
        return differ(format!(
            "their grids differ, with {ours} and {theirs} of {}",
            first.variable.dims[axis]
        ));
    }
    for key in ["units", "calendar"] {
        // An absent attribute differs from any other: the files could mean different things by it.
        let values = [ours, theirs].map(|variable| variable.attributes.get(key));
        let [ours, theirs] = values.map(|value| value.map_or("absent".into(), Value::to_string));
        if ours.replace(SINCE_WITH_GAPS, " since ") != theirs.replace(SINCE_WITH_GAPS, " since ") {
            return differ(format!("its attribute {key} is {ours} and {theirs}"));
        }
    }
    Ok(())
}

/// The dates of `part` along `axis`, which must ascend.
fn times_of(part: Part<'_>, axis: usize) -> Result<&Times> {
    let dim = &part.variable.dims[axis];
    let unusable = |problem: &str| {
        SourceError::file_set(
            &part.file.address,
            format!("{} cannot be joined along {dim}: {problem}", part.file.address),
        )
    };
    let coordinate =
        part.file.coordinates.get(dim).ok_or_else(|| unusable("it has no such coordinate"))?;
    let coordinate = coordinate.as_ref().map_err(|problem| unusable(problem))?;
    let dates = coordinate.dates.as_ref().ok_or_else(|| unusable("its labels are not dates"))?;
    let times = dates.as_ref().map_err(|problem| unusable(problem))?;
    if times.count() != part.variable.stored.shape[axis] {
        return Err(unusable("it has another number of dates than of steps"));
    }
    match (1..times.count())
        .find(|&index| times.nanos_since_1970(index - 1) >= times.nanos_since_1970(index))
    {
        Some(index) => {
            Err(unusable(&format!("its dates stop ascending at {}", times.label(index))))
        }
        None => Ok(times),
    }
}
