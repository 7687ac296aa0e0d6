//! Counting the valid and the absent input elements of a sub-shuffle, for an update to compare (journal 3801).

use std::ops::{Add, Sub};

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::{Dtype, Region};
use gridshift_plan::AbsentChunks;
use gridshift_reduce::unpack;
use gridshift_storage::{Manifest, ManifestSummary, MissingValues};
use serde::{Deserialize, Serialize};

use super::{Inputs, Outcome, inputs::CONCURRENT_PROBES};
use crate::Task;

/// How many elements are decoded at once.
const STEP: usize = 1024;

/// The numbers of some input elements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recount {
    /// The elements that are not missing or NaN.
    pub valid: u64,
    /// The elements of absent chunks.
    pub absent: u64,
    /// The missing [stored values](gridshift_storage::StoredCounts) behind the elements.
    pub stored_missing: MissingValues,
}

impl Recount {
    /// What `manifest` has recorded. Missing values that it has not located lie at position 0.
    pub fn of(manifest: &ManifestSummary) -> Self {
        let stored_missing = manifest.stored.map_or_else(MissingValues::default, |own| {
            own.located.map_or([own.missing.into(), 0, 0].into(), |(_, found)| found)
        });
        Self { valid: manifest.counts.valid, absent: manifest.absent_elements, stored_missing }
    }

    fn combine(
        self,
        other: Self,
        operation: fn(u64, u64) -> u64,
        stored_missing: MissingValues,
    ) -> Self {
        Self {
            valid: operation(self.valid, other.valid),
            absent: operation(self.absent, other.absent),
            stored_missing,
        }
    }
}

/// Saturates, since a forged manifest can hold any number.
impl Add for Recount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add, self.stored_missing + other.stored_missing)
    }
}

impl Sub for Recount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub, self.stored_missing - other.stored_missing)
    }
}

impl Inputs<'_> {
    /// Records the task's absent elements in its `manifest`, unless the count of valid ones shows them.
    pub(super) async fn with_absences(&self, manifest: Manifest) -> Result<Manifest, Outcome> {
        let Task { sub_shuffle, .. } = self.task;
        let absent_elements =
            self.absent_elements(&sub_shuffle.region(), 0..sub_shuffle.inputs()).await?;
        Ok(Manifest { absent_elements, ..manifest })
    }

    /// The elements of `region` in those `inputs` that lack a chunk. `None` if all those count as missing.
    async fn absent_elements(
        &self,
        region: &Region,
        inputs: impl Iterator<Item = u32>,
    ) -> Result<Option<u64>, Outcome> {
        if !self.task.pipeline.may_hide_absent_chunks() {
            return Ok(None);
        }
        let sources = &self.worker.sources;
        let strict = &self
            .task
            .open(|array, _| sources.source(array, AbsentChunks::Error, self.recent_since))?;
        let absent_in = |number| async move {
            let elements = self
                .task
                .sub_shuffle
                .input(number)
                .region
                .intersect(region)
                .map_or(0, |own| own.elements());
            match self.probe(strict.clone(), number).await {
                Err(error) if Failure::from(&error).kind == FailureKind::MissingInput => {
                    Ok(elements)
                }
                probed => probed.map(|()| 0),
            }
        };
        let each = stream::iter(inputs).map(absent_in).buffered(CONCURRENT_PROBES);
        Ok(Some(each.try_fold(0, |sum, more| async move { Ok(sum + more) }).await?))
    }

    /// Reads `inputs`, and counts their elements in `region`, and the missing values in the map's region `counted`.
    /// Readers have decoded each of them before, so
    /// those of an input that `is_trusted` get no child process, which costs more than a small chunk.
    pub(super) async fn recount(
        &self,
        (region, counted): (&Region, &Region),
        inputs: &[u32],
        is_trusted: bool,
    ) -> Result<Recount, Outcome> {
        let absent = self.absent_elements(region, inputs.iter().copied()).await?.unwrap_or(0);
        let mut sum = Recount { absent, ..Recount::default() };
        for &number in inputs {
            let (stored, counted) = (self.task.sub_shuffle.input(number).region, counted.clone());
            // In a join, the input's region has one more axis, and it holds one operand.
            let (is_joined, region) = (stored.0.len() > region.0.len(), region.clone());
            let count = move |task: &Task, read, decoded: &[u8]| {
                let used = stored.intersect(&region).filter(|_| !is_joined);
                let valid = used.map_or(0, |used| count_valid(task, decoded, (&stored, &used)));
                let is_counted = task.sub_shuffle.tiles_of(number).next().is_some();
                let stored_missing = if is_counted {
                    task.missing_values((&stored, read, decoded), &region)
                } else {
                    MissingValues::default()
                };
                Recount { valid, stored_missing, ..Recount::default() }
            };
            sum = sum + self.read_again(number, Some(counted), is_trusted, count).await?.0;
        }
        Ok(sum)
    }
}

/// Counts the elements in the `used` part of a `decoded` input at which all arguments of the task's program are valid.
fn count_valid(task: &Task, decoded: &[u8], (stored, used): (&Region, &Region)) -> u64 {
    let (encoding, arguments) = (task.pipeline.encoding(), task.pipeline.program.arguments());
    let (width, mut valid, mut values) = (encoding.dtype.bytes(), 0, [0.0_f64; STEP]);
    for run in stored.runs_of(used) {
        for start in run.clone().step_by(STEP) {
            let len = STEP.min(run.end - start);
            let (values, are_valid) = (&mut values[..len], &mut [true; STEP][..len]);
            for argument in decoded.chunks(stored.elements() as usize * width).take(arguments) {
                let step = &argument[start * width..][..len * width];
                unpack(&encoding, step, Dtype::F64, bytemuck::cast_slice_mut(values));
                are_valid
                    .iter_mut()
                    .zip(&*values)
                    .for_each(|(is_valid, value)| *is_valid &= !value.is_nan());
            }
            valid += are_valid.iter().filter(|is_valid| **is_valid).count() as u64;
        }
    }
    valid
}
