//! One array of the files of a variable that follow each other in time (journal 105).

use gridshift_grid::{Dtype, Encoding, Variable};
use serde_json::Value;

use super::attributes::{PACKING_ATTRIBUTES, doubtful_element};
use crate::{
    Attributes, Result,
    join::{FileVariable, Part, SINCE_WITH_GAPS, Sequence, conflict},
    references::{ReferencedArray, Segment, StoredArray},
};

/// Where a `variable` of a NetCDF file lies.
pub(super) fn stored(variable: &FileVariable) -> &StoredArray {
    variable.stored.as_ref().expect("the variable is one of a NetCDF file")
}

/// The variable `name` in `sequence`, its attributes, and how it is read.
pub(super) fn describe(
    name: &str,
    sequence: &Sequence,
) -> Result<(Variable, Attributes, ReferencedArray)> {
    let parts: Vec<_> = sequence.parts.iter().map(|(part, _)| *part).collect();
    // As in one file, one missing date makes numbers of all.
    let has_gaps = |part: &&Part| {
        let units = part.variable.attributes.get("units").and_then(Value::as_str);
        units.is_some_and(|units| units.contains(SINCE_WITH_GAPS))
    };
    let Part { file, variable: first } = *parts.iter().find(has_gaps).unwrap_or(&parts[0]);
    let (unpacked, axis) = (unpacked_type(name, &parts)?, sequence.axis);
    let (mut encoding, mut attributes) = (first.encoding.clone(), (*first.attributes).clone());
    if let Some(dtype) = unpacked {
        encoding = Encoding { date_range: encoding.date_range, ..Encoding::plain(dtype) };
        attributes.retain(|key, _| !PACKING_ATTRIBUTES.contains(&key.as_str()));
        // The first file's booleans are floats now, and xarray would read a gap as True.
        attributes.retain(|key, value| key != "dtype" || value != "bool");
    }
    let (mut segments, mut start) = (Vec::new(), 0);
    for &(Part { file, variable }, skipped) in &sequence.parts {
        let segment = Segment {
            key: file.key.clone(),
            version: file.version,
            digest: file.digest(variable),
            start,
            skipped,
            stored: stored(variable).with_axes(sequence.dims.len()),
            packing: unpacked.map(|_| variable.encoding.clone().into()),
            doubtful: doubtful_element(&variable.encoding, &variable.attributes),
        };
        start = segment.indices(axis).end;
        segments.push(segment);
    }
    let array = ReferencedArray::new(encoding.dtype, axis, segments)
        .map_err(|problem| file.unsupported(name, &problem))?;
    let mut chunks = array.input_chunks();
    // A scalar is stored with one axis.
    chunks.truncate(sequence.dims.len());
    let shape = chunks.iter().map(gridshift_grid::AxisChunks::extent).collect();
    let parts = array.parts(chunks.len());
    let variable =
        Variable { dims: sequence.dims.clone(), shape, chunks, encoding, parts, shard_shape: None };
    Ok((variable, attributes, array))
}

/// The type of floats to which readers must unpack the values, if they cannot pass on the stored bits.
///
/// Quantiles are selected among stored bits, which is wrong once files are packed differently.
/// And packing in single precision cannot be described in a Zarr result, whose attributes are JSON.
fn unpacked_type(name: &str, parts: &[Part]) -> Result<Option<Dtype>> {
    let (first, encodings) = (parts[0], || parts.iter().map(|part| &part.variable.encoding));
    let encoding = &first.variable.encoding;
    let is_packed_in_single =
        encoding.decoded == Dtype::F32 && encoding.scale.or(encoding.offset).is_some();
    // These two follow from the rest and from the units, which may be spelled in two ways.
    let Encoding { extreme_type, date_range, .. } = *encoding;
    let differing = parts.iter().find(|part| {
        Encoding { extreme_type, date_range, ..part.variable.encoding.clone() } != *encoding
    });
    if differing.is_none() && !is_packed_in_single {
        return Ok(None);
    }
    if let Some(other) =
        differing.filter(|_| encodings().any(|encoding| encoding.decoded.is_wide_integer()))
    {
        return Err(conflict(
            name,
            first.file,
            other.file,
            "their types or masks differ, and floats cannot hold 64-bit integers",
        ));
    }
    let fits_single =
        |encoding: &Encoding| encoding.decoded == Dtype::F32 || encoding.decoded.bytes() <= 2;
    Ok(Some(if encodings().all(fits_single) { Dtype::F32 } else { Dtype::F64 }))
}
