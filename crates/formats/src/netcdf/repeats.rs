//! Values that lie in two files: repeated time steps, and variables without dates. One copy is left
//! out, so both must be the same (journal 303 and 1143).

use std::collections::BTreeSet;

use gridshift_grid::{Dtype, Encoding, index::product};
use gridshift_storage::{ObjectReader, with_retries};

use super::{
    digests::{Digests, SLAB_BYTES},
    file::FileVariable,
    join::{Joined, Part, conflict},
};
use crate::{
    Attributes, CatalogQuery, Error, Result, cf::decode::masked_value, files::MAX_REPEATED_BYTES,
    references::read_region,
};

/// Consecutive time steps that two files have. Without dates, all of a variable's first axis.
pub(super) struct Overlap<'a> {
    /// The file whose steps are kept and the other, each with the index of the first such step.
    pub sides: [(Part<'a>, u64); 2],
    pub steps: u64,
}

impl Joined<'_> {
    /// Fails unless all repeated values are those that are kept.
    pub(super) async fn check_repeats(
        &self,
        objects: &ObjectReader,
        query: &CatalogQuery,
    ) -> Result<()> {
        if self.overlaps.is_empty() {
            return Ok(());
        }
        let may_have_digest = |overlap: &&Overlap| self.time_axis.is_none() || overlap.steps == 1;
        let sides = self.overlaps.iter().filter(may_have_digest).flat_map(|overlap| overlap.sides);
        let keys: BTreeSet<_> = sides.map(|(part, _)| part.file.key.clone()).collect();
        let (keys, variable) = (keys.into_iter().collect(), (self.name, self.time_axis));
        let digests = Digests::read(objects, keys, variable, query).await?;
        let (mut compared, mut compared_bytes) = (BTreeSet::new(), 0_u64);
        for overlap in &self.overlaps {
            if let [Some(ours), Some(theirs)] =
                overlap.sides.map(|(part, step)| digests.get(part.file, step))
                && may_have_digest(&overlap)
                && (ours == theirs || !compared.insert([ours, theirs]))
            {
                continue;
            }
            let step_bytes = overlap.sides[0].0.variable.step_bytes(self.time_axis.unwrap_or(0));
            compared_bytes =
                compared_bytes.saturating_add(overlap.steps.saturating_mul(step_bytes));
            with_retries(|| self.compare(objects, overlap, compared_bytes)).await?;
        }
        Ok(())
    }

    /// Reads both sides of `overlap`, with which `compared_bytes` have been compared in all.
    async fn compare(
        &self,
        objects: &ObjectReader,
        overlap: &Overlap<'_>,
        compared_bytes: u64,
    ) -> Result<()> {
        let (Overlap { sides, steps }, axis) = (overlap, self.time_axis.unwrap_or(0));
        let [ours, theirs] = sides.map(|(part, _)| part.variable);
        let step_bytes = ours.step_bytes(axis);
        let slab = (SLAB_BYTES / step_bytes)
            .max(ours.stored.chunk_shape[axis].min(theirs.stored.chunk_shape[axis]));
        for start in (0..*steps).step_by(slab as usize) {
            let len = slab.min(steps - start);
            let later_bytes = (steps - start - len).saturating_mul(step_bytes);
            if compared_bytes.saturating_sub(later_bytes) > MAX_REPEATED_BYTES {
                let difference = "they repeat too many of the same steps to compare";
                return Err(conflict(self.name, sides[0].0.file, sides[1].0.file, difference));
            }
            let mut values = Vec::new();
            for (Part { file, variable, .. }, first) in sides {
                let region = variable.steps(axis, first + start..first + start + len);
                let read = read_region(objects, &file.key, self.name, &variable.stored, &region);
                values.push((*variable, read.await?.values));
            }
            if let Some(element) = first_difference(&values[0], &values[1]) {
                let inner = product(ours.stored.shape[axis + 1..].iter().copied());
                return Err(self.disagreement(overlap, start + element as u64 / inner % len));
            }
        }
        Ok(())
    }

    /// The refusal of two files that have other values at this `step` of their `overlap`.
    fn disagreement(&self, overlap: &Overlap, step: u64) -> Error {
        let [(kept, first), (other, _)] = overlap.sides;
        let dates =
            self.time_axis.and_then(|axis| kept.file.dates_along(&kept.variable.dims[axis]));
        let difference = match dates {
            Some((_, times)) => format!(
                "they have different values for {}, as two ensemble members, scenarios or runs do. \
                 If they belong together, remove the repeated steps from one, as with cdo or ncks",
                times.label(first + step)
            ),
            None => "they have different values, and no dimension of dates to be joined along. To \
                     leave it out, name the other variables"
                .into(),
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
    let (ours, theirs) = (&ours.encoding, &theirs.encoding);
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
        for (key, kept) in attributes.iter().filter_map(|(key, it)| Some((key, it.as_f64()?))) {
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
