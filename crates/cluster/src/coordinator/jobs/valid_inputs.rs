//! Whether an update has found as many valid input values as the result had, among the
//! [same steps](super::shared_steps) (journals 3801, 3802).
//!
//! Manifests count the valid values of a whole sub-shuffle. If one has grown, and its count leaves a loss
//! possible, a node counts the shared steps again, or the added ones if those are fewer.

use std::{slice, sync::atomic::AtomicUsize};

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::EarlierInputs;
use gridshift_grid::{
    Region,
    index::{length, total},
};
use gridshift_plan::{Pipeline, PipelineInput, Reader, Stage};
use gridshift_reduce::MissingCounter;
use gridshift_scheduler::Job;
use gridshift_shuffle::{Question, Recount};
use gridshift_storage::{InputCounts, ManifestSummary, MissingValues};

use super::{
    FinalCheck,
    final_check::CONCURRENT_CHECKS,
    shared_steps::{Match, Overlap, all_matches, source_variables},
};

/// One request has a node count about so many elements, in at most [`MAX_RECOUNTED_INPUTS`] inputs.
const RECOUNTED_ELEMENTS: u64 = 1 << 26;
const MAX_RECOUNTED_INPUTS: u64 = 32;

/// Whether each element that `stage` reads is a cell of the result, and so has been compared.
fn is_elementwise(stage: &Stage) -> bool {
    let program = &stage.pipeline.program;
    program.branches.is_empty()
        && program.tile_ops.is_empty()
        && program.function.is_none()
        && stage.outputs.iter().all(|output| output.result.is_some())
}

/// The comparison of one [`Match`].
struct InputComparison<'a> {
    check: &'a FinalCheck,
    job: &'a Job,
    /// All of the update's manifests.
    manifests: &'a [ManifestSummary],
    stage: &'a Stage,
    found: &'a Match,
    /// The counts of the shared steps, once they have been taken.
    counted: Option<Recount>,
}

impl FinalCheck {
    /// Describes steps in which the complete `job` has found fewer valid values than the result had.
    pub(super) async fn lost_inputs(
        &self,
        job: &Job,
        manifests: &[ManifestSummary],
        earlier: EarlierInputs,
    ) -> Result<Option<String>, Failure> {
        let plan = job.plan().clone();
        let matches =
            self.context.scope.blocking(move || all_matches(&plan.physical, earlier)).await;
        for found in &matches {
            let stage = &job.plan().physical.stages()[found.stage];
            let mut comparison =
                InputComparison { check: self, job, manifests, stage, found, counted: None };
            if let Some(loss) = comparison.loss().await? {
                return Ok(Some(loss));
            }
        }
        Ok(None)
    }
}

impl InputComparison<'_> {
    async fn loss(&mut self) -> Result<Option<String>, Failure> {
        if !self.found.padded.is_empty() {
            return self.lost_beside_padding().await;
        }
        match self.lost_elements().await? {
            None => self.lost_stored_values().await,
            loss => Ok(loss),
        }
    }

    fn manifest(&self, own: &Overlap) -> &ManifestSummary {
        &self.manifests[own.sub_shuffle.index as usize]
    }

    /// The variables and the steps, as a message names them.
    fn names(&self) -> (String, String) {
        let (Match { old, new, is_exact, .. }, mut variables) =
            (self.found, source_variables(self.stage));
        variables.dedup();
        let (label, count) = if *is_exact {
            (&old[0].label, old.len())
        } else {
            (&new[0].sub_shuffle.label, new.len())
        };
        let steps = format!("{label:.100}{}", if count > 1 { " and after" } else { "" });
        (format!("`{:.200}`", variables.join("` or `")), steps)
    }

    fn describe_fall(&self, had: u64, fewer: u64) -> String {
        let (name, steps) = self.names();
        format!("{name} had {had} valid values for {steps}, of which {fewer} are missing now")
    }

    /// Compares the valid elements that the tiles have received, and those of absent chunks.
    async fn lost_elements(&mut self) -> Result<Option<String>, Failure> {
        let (Match { old, new, is_exact, .. }, pipeline) = (self.found, &self.stage.pipeline);
        let planned: Option<Vec<_>> = new.iter().map(Overlap::planned).collect();
        if !is_exact || planned.map(total) != Some(total(old.iter().map(|own| own.counts.planned)))
        {
            return Ok(None);
        }
        // The valid elements show an absent chunk, unless it may count as valid.
        let absent =
            |own: &InputCounts| own.absent_elements.filter(|_| pipeline.may_hide_absent_chunks());
        let valid = total(old.iter().map(|own| own.counts.valid));
        let absent = total(old.iter().map(|own| absent(own).unwrap_or(u64::MAX)));
        let (mut worst, mut now) = (Recount::default(), Recount::default());
        for own in new {
            let (all, added) = (Recount::of(self.manifest(own)), own.added_elements());
            worst = worst + (all - Recount { valid: added, ..Recount::default() });
            now = now + (all - Recount { absent: added, ..Recount::default() });
        }
        let is_in_doubt =
            worst.absent > absent || worst.valid < valid && !is_elementwise(self.stage);
        if is_in_doubt
            && can_recount_elements(pipeline)
            && new.iter().any(|own| !own.added.is_empty())
        {
            now = self.count_shared_steps().await?;
        }
        if now.valid < valid {
            return Ok(Some(self.describe_fall(valid, valid - now.valid)));
        }
        Ok((now.absent > absent).then(|| {
            let ((name, steps), more) = (self.names(), now.absent - absent);
            format!("{name} has lost chunks with {more} values for {steps}")
        }))
    }

    /// Compares the source's own values, whose number or places the tiles' counts do not show.
    async fn lost_stored_values(&mut self) -> Result<Option<String>, Failure> {
        let (Match { old, new, is_exact, .. }, pipeline) = (self.found, &self.stage.pipeline);
        let before: Option<Vec<_>> = old.iter().map(|own| own.stored).collect();
        let before = before.filter(|_| *is_exact).map(|all| {
            (total(all.iter().map(|own| own.valid)), total(all.iter().map(|own| own.missing)))
        });
        let located = self.located_before();
        let needs_comparison = if before.is_some() {
            located.is_some() && pipeline.program.arguments() == 1
                || new.iter().any(|own| pipeline.counts_stored_values(&own.sub_shuffle))
        } else {
            pipeline.may_hide_missing()
                || !is_exact && !pipeline.program.shows_valid_elements(&pipeline.encoding())
        };
        let (had, lacked) = before.unwrap_or_default();
        let may_be_loss = |missing: MissingValues| {
            missing.count > lacked || located.is_some_and(|then| !missing.may_be_among(then))
        };
        let manifests = new.iter().map(|own| self.manifest(own));
        let is_known = manifests.clone().all(|own| self.has_all_counts(own));
        let at_most = manifests.map(|own| Recount::of(own).stored_missing).sum();
        if !needs_comparison || is_known && !may_be_loss(at_most) || self.has_same_inputs().await? {
            return Ok(None);
        }
        let grown = self.count_growth_of_fold(had.saturating_add(lacked)).await?;
        let missing = self.count_shared_steps().await?.stored_missing - grown;
        let ((name, steps), count) = (self.names(), missing.count);
        Ok(may_be_loss(missing).then(|| match before {
            Some(_) if count > lacked => self.describe_fall(had, count - lacked),
            Some(_) => format!("{name} lacks values for {steps} that it had, though it has gained others"),
            None => format!(
                "{name} lacks {count} values for {steps}, which the request hides. The result has no count of the \
                 same values, so it may have had those"
            ),
        }))
    }

    /// Compares the steps before a request's padding. The result has counted both together, so all of the padding
    /// is taken to have been missing. That is exact for NaN, and otherwise errs towards a refusal (journal 4351).
    async fn lost_beside_padding(&mut self) -> Result<Option<String>, Failure> {
        let (Match { old, new, padded, .. }, pipeline) = (self.found, &self.stage.pipeline);
        let manifests = padded.iter().map(|own| &self.manifests[own.index as usize]);
        let with_padding = manifests.map(|own| Recount::of(own).stored_missing).sum();
        if is_elementwise(self.stage) && !pipeline.may_hide_missing()
            || self.located_before() == Some(with_padding)
        {
            return Ok(None);
        }
        let missing_in = |own: &InputCounts| {
            own.stored
                .map_or(own.counts.planned.saturating_sub(own.counts.valid), |own| own.missing)
        };
        let padding = total(padded.iter().map(|own| pipeline.stored_values(&own.region())))
            .saturating_sub(total(new.iter().map(|own| pipeline.stored_values(&own.shared))));
        let lacked = total(old.iter().map(missing_in)).saturating_sub(padding);
        let count = self.count_shared_steps().await?.stored_missing.count;
        let (name, steps) = self.names();
        Ok((count > lacked).then(|| {
            format!(
                "{name} lacks {count} values for {steps}, of which the result may have had {}. The request pads \
                 its source, and the padding was counted with it",
                count - lacked
            )
        }))
    }

    /// Where the result's input had missing values, in the positions of the update, if that was recorded.
    fn located_before(&self) -> Option<MissingValues> {
        let Match { old, new, is_exact, .. } = self.found;
        let (origin, _) = old.first()?.stored?.located.filter(|_| *is_exact)?;
        let found: MissingValues =
            old.iter().map(|own| Some(own.stored?.located?.1)).sum::<Option<_>>()?;
        let shared = self.stage.pipeline.mapped_region(&new.first()?.shared);
        Some(found.moved(origin, MissingCounter::position(&shared)))
    }

    /// Whether `manifest` tells as much of its missing values as the result does.
    fn has_all_counts(&self, manifest: &ManifestSummary) -> bool {
        manifest.stored.is_some_and(|own| own.located.is_some() || self.located_before().is_none())
    }

    /// The missing values in the steps that the last shared period of a fold has gained, such as the new hours of
    /// a daily maximum. The result has read so many `values`.
    async fn count_growth_of_fold(&self, values: u64) -> Result<MissingValues, Failure> {
        let (new, pipeline) = (&self.found.new, &self.stage.pipeline);
        let Some(last) = new.last().filter(|_| pipeline.fold().is_some()) else {
            return Ok(MissingValues::default());
        };
        let mut period = last.shared.clone();
        period.0[0].start = period.0[0].end - 1;
        let mut grown = pipeline.mapped_region(&period);
        let (steps, now) =
            (length(&grown.0[0]), total(new.iter().map(|own| pipeline.stored_values(&own.shared))));
        let more =
            now.saturating_sub(values) / (pipeline.stored_values(&period) / steps.max(1)).max(1);
        if values == 0 || !(1..steps).contains(&more) {
            return Ok(MissingValues::default());
        }
        grown.0[0].start = grown.0[0].end - more;
        Ok(self.recount(last, &period, &grown).await?.stored_missing)
    }

    /// Whether the match is of one sub-shuffle or its stripes, whose input chunks are still those that the result
    /// has read.
    async fn has_same_inputs(&self) -> Result<bool, Failure> {
        let Match { old, new, .. } = self.found;
        if old.len() > 1 && new.len() > 1 {
            return Ok(false);
        }
        for own in new {
            if !self.has_inputs_of_result(own).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the input chunks of `own` are those that one of the result's sub-shuffles in the match has read.
    async fn has_inputs_of_result(&self, own: &Overlap) -> Result<bool, Failure> {
        let (now, turn) = (self.manifest(own), AtomicUsize::default());
        for old in &self.found.old {
            let then =
                ManifestSummary { versions: old.versions, hashed_with: Vec::new(), ..now.clone() };
            if old.versions == now.versions {
                return Ok(true);
            } else if own.added.is_empty() {
                match self
                    .check
                    .check(self.job, now.sub_shuffle, Question::IsUnchanged(then.into()), &turn)
                    .await
                {
                    Err(failure) if failure.kind == FailureKind::SourceChanged => {}
                    checked => return checked.map(|_| true),
                }
            }
        }
        Ok(false)
    }

    async fn count_shared_steps(&mut self) -> Result<Recount, Failure> {
        if let Some(counted) = self.counted {
            return Ok(counted);
        }
        let mut sum = Recount::default();
        for own in &self.found.new {
            sum = sum + self.count(own).await?;
        }
        Ok(*self.counted.insert(sum))
    }

    /// Counts the shared steps of one sub-shuffle. If its manifest has all counts, the smaller part is read.
    async fn count(&self, own: &Overlap) -> Result<Recount, Failure> {
        let (manifest, pipeline) = (self.manifest(own), &self.stage.pipeline);
        // The parts of a concatenation also count what a selection leaves out between two steps of one chunk.
        let has_gaps =
            |input: &PipelineInput| input.view.is_some() && input.parts_may_hide_missing();
        let reads_added = self.has_all_counts(manifest)
            && own.added_elements() <= own.shared.elements()
            && (own.added.is_empty() || !pipeline.inputs().iter().any(has_gaps));
        let mut counted = Recount::default();
        for region in if reads_added { &own.added[..] } else { slice::from_ref(&own.shared) } {
            counted = counted + self.recount(own, region, &pipeline.mapped_region(region)).await?;
        }
        Ok(if reads_added { Recount::of(manifest) - counted } else { counted })
    }

    /// Has nodes read a `region` of one sub-shuffle again, and count the missing values in the map's region `mapped`.
    async fn recount(
        &self,
        own: &Overlap,
        region: &Region,
        mapped: &Region,
    ) -> Result<Recount, Failure> {
        let (sub_shuffle, turn) = (&own.sub_shuffle, &AtomicUsize::default());
        let at_once = (RECOUNTED_ELEMENTS / sub_shuffle.largest_input_elements().max(1))
            .clamp(1, MAX_RECOUNTED_INPUTS);
        let inputs = (0..sub_shuffle.inputs())
            .filter(|&input| sub_shuffle.input(input).region.intersect(region).is_some());
        let counts = stream::iter(inputs).chunks(at_once as usize).map(|inputs| {
            let question = Question::Recount(inputs, region.clone(), mapped.clone());
            self.check.check(self.job, sub_shuffle.index, question, turn)
        });
        let add = |sum, more| async move { Ok(sum + more) };
        counts.buffered(CONCURRENT_CHECKS).try_fold(Recount::default(), add).await
    }
}

/// Whether a node can count the valid elements of `pipeline` as its tiles' owners did.
fn can_recount_elements(pipeline: &Pipeline) -> bool {
    (pipeline.program.function.is_none() || pipeline.program.arguments() == 1)
        && !matches!(pipeline.reader, Reader::Joined { .. })
}
