//! Values that lie in two files: repeated time steps, and variables without dates. One copy is left
//! out, so both must be the same (journal 303 and 1143).

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{Dtype, Encoding, index::product};
use gridshift_storage::with_retries;

use super::{
    axes::Joined,
    file::{FileVariable, Part, conflict},
    format::{FileFormat, SLAB_BYTES},
    timeline::Overlap,
};
use crate::{
    Attributes, CatalogQuery, Error, Result, cf::decode::masked_value, files::MAX_REPEATED_BYTES,
};

/// How to join files whose labels do not say where each goes.
const IN_GIVEN_ORDER: &str = "gridshift.open_mfdataset(files, combine=\"nested\", concat_dim=...)";

impl Joined<'_> {
    /// The axis of time in the file of `part`, if it has one there.
    fn time_axis(&self, part: Part) -> Option<usize> {
        part.variable.axis_of(self.time()?.dim)
    }

    /// Fails unless all repeated values are those that are kept.
    pub(super) async fn check_repeats(
        &self,
        format: &dyn FileFormat,
        overlaps: &[Overlap<'_>],
        query: &CatalogQuery,
    ) -> Result<()> {
        let Some(first) = overlaps.first() else { return Ok(()) };
        let time_axis = self.time_axis(first.sides[0].0);
        let may_have_digest = |overlap: &&Overlap| {
            (time_axis.is_none() || overlap.steps == 1)
                && overlap.sides.iter().all(|&(part, _)| self.time_axis(part) == time_axis)
        };
        let sides = overlaps.iter().filter(may_have_digest).flat_map(|overlap| overlap.sides);
        let files: BTreeMap<_, _> = sides.map(|(part, _)| (part.file.number, part.file)).collect();
        let files: Vec<_> = files.into_values().collect();
        let digests = format.digests(&files, (self.name, time_axis), query).await?;
        let (mut compared, mut compared_bytes) = (BTreeSet::new(), 0_u64);
        for overlap in overlaps {
            if let [Some(ours), Some(theirs)] =
                overlap.sides.map(|(part, step)| digests.get(&(part.file.number, step)))
                && may_have_digest(&overlap)
                && (ours == theirs || !compared.insert([ours, theirs]))
            {
                continue;
            }
            let kept = overlap.sides[0].0;
            let step_bytes = match self.time_axis(kept) {
                None if self.time().is_some() => {
                    kept.variable.step_bytes(0) * kept.variable.shape[0]
                }
                axis => kept.variable.step_bytes(axis.unwrap_or(0)),
            };
            compared_bytes =
                compared_bytes.saturating_add(overlap.steps.saturating_mul(step_bytes));
            with_retries(|| self.compare(format, overlap, [step_bytes, compared_bytes])).await?;
        }
        Ok(())
    }

    /// Reads both sides of `overlap`, whose steps have `step_bytes` each, and with which
    /// `compared_bytes` have been compared in all.
    async fn compare(
        &self,
        format: &dyn FileFormat,
        overlap: &Overlap<'_>,
        [step_bytes, compared_bytes]: [u64; 2],
    ) -> Result<()> {
        let Overlap { sides, steps } = overlap;
        // A file with a scalar time is one step, and has no axis of steps.
        let step_axes =
            sides.map(|(part, _)| self.time_axis(part).or(self.time().is_none().then_some(0)));
        let chunk_len = |side: usize| {
            step_axes[side].map_or(1, |axis| sides[side].0.variable.chunk_shape[axis])
        };
        let slab = (SLAB_BYTES / step_bytes).max(chunk_len(0).min(chunk_len(1))).max(1);
        for start in (0..*steps).step_by(slab as usize) {
            let len = slab.min(steps - start);
            let later_bytes = (steps - start - len).saturating_mul(step_bytes);
            if compared_bytes.saturating_sub(later_bytes) > MAX_REPEATED_BYTES {
                let difference = "they repeat too many of the same steps to compare";
                return Err(conflict(self.name, sides[0].0.file, sides[1].0.file, difference));
            }
            let mut values = Vec::new();
            for (&(part, first), axis) in sides.iter().zip(step_axes) {
                let region = match axis {
                    Some(axis) => part.variable.steps(axis, first + start..first + start + len),
                    None => part.variable.steps(0, 0..part.variable.shape[0]),
                };
                values.push((part.variable, format.read(part, self.name, &region).await?));
            }
            if let Some(element) = first_difference(&values[0], &values[1]) {
                let inner = &values[0].0.shape[step_axes[0].map_or(0, |axis| axis + 1)..];
                let inner = product(inner.iter().copied());
                return Err(self.disagreement(overlap, start + element as u64 / inner % len));
            }
        }
        Ok(())
    }

    /// The refusal of two files that have other values at this `step` of their `overlap`.
    fn disagreement(&self, overlap: &Overlap, step: u64) -> Error {
        let [(kept, first), (other, _)] = overlap.sides;
        let difference = match self
            .time()
            .and_then(|time| kept.file.coordinate(time.coordinate)?.times())
        {
            Some(times) => format!(
                "they have different values for {}, as two ensemble members, scenarios or runs do, \
                 and no coordinate tells them apart. To keep both, use {IN_GIVEN_ORDER}. If they \
                 are one series, remove the repeated steps from one, as with cdo or ncks",
                times.label(first + step)
            ),
            None => format!(
                "they have different values, and no dates or other labels to be joined by. To join \
                 them in your own order, use {IN_GIVEN_ORDER}. To leave it out, name the other \
                 variables"
            ),
        };
        conflict(self.name, kept.file, other.file, &difference)
    }
}

/// The first place at which two runs of stored elements stand for different values. If they are stored
/// in different ways, each may be off by its own rounding.
#[expect(clippy::float_cmp, reason = "infinities are equal, but have no difference")]
fn first_difference(
    (ours, our_bytes): &(&FileVariable, Vec<u8>),
    (theirs, their_bytes): &(&FileVariable, Vec<u8>),
) -> Option<usize> {
    let [our_rounding, their_rounding] = Rounding::of_both([ours, theirs]);
    // A request may take a value outside the valid range for data.
    let [ours, theirs] = &[ours, theirs].map(|variable| Encoding {
        valid_min: None,
        valid_max: None,
        ..variable.encoding.clone()
    });
    if ours == theirs && our_bytes == their_bytes {
        return None;
    }
    let precision = |it: &Encoding| (it.dtype, it.decoded, it.scale, it.offset);
    let is_stored_alike = precision(ours) == precision(theirs) && our_rounding == their_rounding;
    let mut pairs = (our_bytes.chunks_exact(ours.dtype.bytes()))
        .zip(their_bytes.chunks_exact(theirs.dtype.bytes()));
    let are_same = |a: f64, b: f64| {
        a == b
            || a.is_nan() && b.is_nan()
            || !is_stored_alike
                && (a - b).is_finite()
                && (a - b).abs() <= our_rounding.at(a) + their_rounding.at(b)
    };
    pairs.position(|(a, b)| !are_same(masked_value(ours, a), masked_value(theirs, b)))
}

/// The most that storing has changed the values of a variable.
#[derive(Default, PartialEq)]
struct Rounding {
    absolute: f64,
    relative: f64,
}

impl Rounding {
    /// A quantisation that both declare sets no values apart, and may be left over from other units
    /// (journal 891).
    fn of_both(variables: [&FileVariable; 2]) -> [Self; 2] {
        let declared = variables.map(|variable| Self::declared(&variable.attributes));
        let is_shared = declared[0] == declared[1];
        let [ours, theirs] = if is_shared { Default::default() } else { declared };
        [ours.stored_as(&variables[0].encoding), theirs.stored_as(&variables[1].encoding)]
    }

    fn stored_as(self, encoding: &Encoding) -> Self {
        let is_single = [encoding.dtype, encoding.decoded].contains(&Dtype::F32);
        let relative = if is_single { f32::EPSILON.into() } else { f64::EPSILON };
        let step = encoding.scale.filter(|_| !encoding.dtype.is_float()).unwrap_or(0.0).abs();
        // Some writers cut off where they should round, which costs a whole step. But whole numbers,
        // such as flags, that differ by one are not the same.
        let packing = if (step - 1.0).abs() < f64::EPSILON { 0.5 } else { step };
        let absolute = packing + relative * encoding.offset.unwrap_or(0.0).abs();
        Self { absolute: self.absolute + absolute, relative: self.relative + relative }
    }

    fn declared(attributes: &Attributes) -> Self {
        let Self { mut absolute, mut relative } = Self::default();
        // What netCDF, its Python package, NCO and the CF conventions (section 8.4) say they have kept.
        for (key, kept) in attributes.iter().filter_map(|(key, value)| Some((key, value.as_f64()?)))
        {
            match key.as_str() {
                "least_significant_digit" => absolute += 10_f64.powf(-kept) / 2.0,
                "quantization_nsb" | "number_of_significant_bits" => relative += (-kept).exp2(),
                key if key.trim_start_matches('_').starts_with("QuantizeBitRound") => {
                    relative += (-kept).exp2();
                }
                key if key.ends_with("NumberOfSignificantDigits")
                    || ["quantization_nsd", "number_of_significant_digits"].contains(&key) =>
                {
                    relative += 10_f64.powf(1.0 - kept) / 2.0;
                }
                _ => {}
            }
        }
        Self { absolute, relative }
    }

    fn at(&self, value: f64) -> f64 {
        self.absolute + self.relative * value.abs()
    }
}
