//! Whether an update has found as many valid input elements as the result had, among the same steps (journal 3801).
//!
//! ```text
//!   result    │ 2023 │ 2024 │ 2025 ·
//!   update    │ 2023 │ 2024 │ 2025 ·░░░░░│ 2026 ·
//!                                  └ the result's last date
//! ```
//!
//! Manifests count the valid elements of a whole sub-shuffle. If one has grown, and its count leaves a loss
//! possible, a node counts the steps on one side of the result's last date again.

use std::sync::atomic::AtomicUsize;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_failure::Failure;
use gridshift_formats::EarlierInputs;
use gridshift_grid::{Region, index::total};
use gridshift_plan::{Origin, PhysicalPlan, Reader, Stage, split_qualified_name};
use gridshift_scheduler::Job;
use gridshift_shuffle::{Question, Recount};
use gridshift_storage::{InputCounts, ManifestSummary};

use super::{FinalCheck, final_check::CONCURRENT_CHECKS};

/// One request has a node count about so many elements, in at most [`MAX_RECOUNTED_INPUTS`] inputs.
const RECOUNTED_ELEMENTS: u64 = 1 << 26;
const MAX_RECOUNTED_INPUTS: u64 = 32;

/// A sub-shuffle of the update that has steps which the result has read.
struct Overlap {
    /// The sub-shuffle's index in the plan.
    index: usize,
    label: String,
    /// The number of its elements in those steps.
    elements: u64,
    /// If it also has later steps: its elements before those, and in those.
    parts: Option<[Region; 2]>,
}

/// Sub-shuffles of the result, and those of the update that have read the same elements.
type Match = (Vec<InputCounts>, Vec<Overlap>);

/// The sub-shuffles of `stage` that have steps up to the date `end`. Those of a stage without dates all have.
fn overlaps(
    plan: &PhysicalPlan,
    stage: usize,
    manifests: &[ManifestSummary],
    end: f64,
) -> Vec<Overlap> {
    let border = plan.stages()[stage].first_step_after(end);
    let overlap = |(index, manifest): (usize, &ManifestSummary)| {
        let own = Some(plan.sub_shuffle(index as u64)).filter(|own| own.stage == stage)?;
        let (all, mut elements, mut parts) = (own.region(), manifest.counts.planned, None);
        if let Some((axis, step)) = border.filter(|&(axis, step)| step < all.0[axis].end) {
            // The tiles of a window overlap, and so their elements cannot be counted again.
            if step <= all.0[axis].start || all.elements() != elements {
                return None;
            }
            let (mut earlier, mut later) = (all.clone(), all);
            (earlier.0[axis].end, later.0[axis].start) = (step, step);
            (elements, parts) = (earlier.elements(), Some([earlier, later]));
        }
        Some(Overlap { index, label: own.label, elements, parts })
    };
    manifests.iter().enumerate().filter_map(overlap).collect()
}

/// Takes the sub-shuffles from `old` that have read the elements of the `new` ones of one stage. Two match if they
/// have the same label and size. The other new ones together match consecutive old ones of the same size.
fn take_matches(old: &mut Vec<InputCounts>, new: Vec<Overlap>) -> Vec<Match> {
    let (mut matches, mut others) = (Vec::new(), Vec::new());
    for own in new {
        match old
            .iter()
            .position(|old| old.label == own.label && old.counts.planned == own.elements)
        {
            Some(at) => matches.push((vec![old.remove(at)], vec![own])),
            None => others.push(own),
        }
    }
    let (wanted, mut start, mut sum) = (total(others.iter().map(|own| own.elements)), 0, 0_u128);
    for end in 0..old.len() {
        sum += u128::from(old[end].counts.planned);
        while sum > wanted.into() {
            (sum, start) = (sum - u128::from(old[start].counts.planned), start + 1);
        }
        if wanted > 0 && sum == wanted.into() {
            matches.push((old.drain(start..=end).collect(), others));
            break;
        }
    }
    matches
}

/// The first variable of the source that `stage` reads. A stage without one counts what earlier ones have written.
fn source_variable(stage: &Stage) -> Option<&str> {
    stage.pipeline.leaves().into_iter().find_map(|input| match &input.origin {
        Origin::Source { variable } => Some(split_qualified_name(variable).1),
        Origin::Stage { .. } | Origin::Concat(_) => None,
    })
}

/// Whether each element that `stage` reads is a cell of the result, and so has been compared.
fn is_elementwise(stage: &Stage) -> bool {
    let program = &stage.pipeline.program;
    program.branches.is_empty()
        && program.tile_ops.is_empty()
        && program.function.is_none()
        && stage.outputs.iter().all(|output| output.result.is_some())
}

/// What `plan` and the result have both read.
fn all_matches(
    plan: &PhysicalPlan,
    manifests: &[ManifestSummary],
    earlier: EarlierInputs,
) -> Vec<(usize, Match)> {
    let EarlierInputs { sub_shuffles: mut old, ends: Some(ends) } = earlier else {
        return Vec::new();
    };
    let mut all = Vec::new();
    for stage in
        (0..plan.stages().len()).filter(|&at| source_variable(&plan.stages()[at]).is_some())
    {
        for &end in ends.iter().chain(ends.is_empty().then_some(&f64::INFINITY)) {
            let mut new = overlaps(plan, stage, manifests, end);
            new.retain(|own| {
                !all.iter()
                    .any(|(_, (_, known)): &(_, Match)| known.iter().any(|k| k.index == own.index))
            });
            all.extend(take_matches(&mut old, new).into_iter().map(|found| (stage, found)));
        }
    }
    all
}

impl FinalCheck {
    /// Describes steps in which the complete `job` has found fewer valid elements than the result had.
    pub(super) async fn lost_inputs(
        &self,
        job: &Job,
        manifests: &[ManifestSummary],
        earlier: EarlierInputs,
    ) -> Result<Option<String>, Failure> {
        let (plan, own) = (job.plan().clone(), manifests.to_vec());
        let matches =
            self.context.scope.blocking(move || all_matches(&plan.physical, &own, earlier)).await;
        for (stage, (old, new)) in matches {
            let stage = &job.plan().physical.stages()[stage];
            let pipeline = &stage.pipeline;
            let before = Recount {
                valid: total(old.iter().map(|own| own.counts.valid)),
                // The valid elements show an absent chunk, unless it may count as valid.
                absent: total(old.iter().map(|own| {
                    own.absent_elements
                        .filter(|_| pipeline.may_hide_absent_chunks())
                        .unwrap_or(u64::MAX)
                })),
            };
            let is_lost = |now: Recount| now.valid < before.valid || now.absent > before.absent;
            let [least, most] = bounds(&new, manifests);
            let can_be_counted = (pipeline.program.function.is_none()
                || pipeline.program.arguments() == 1)
                && !matches!(pipeline.reader, Reader::Joined { .. });
            let mut now = most;
            let is_in_doubt =
                least.absent > before.absent || is_lost(least) && !is_elementwise(stage);
            if is_in_doubt && can_be_counted && new.iter().any(|own| own.parts.is_some()) {
                now = Recount::default();
                for own in &new {
                    now = now + self.count_earlier_steps(job, own, &manifests[own.index]).await?;
                }
            }
            if is_lost(now) {
                let (name, label) = (source_variable(stage).unwrap_or_default(), &old[0].label);
                let steps = if old.len() > 1 {
                    format!("{label:.100} and after")
                } else {
                    format!("{label:.100}")
                };
                return Ok(Some(if now.valid < before.valid {
                    let (had, fewer) = (before.valid, before.valid - now.valid);
                    format!(
                        "`{name}` had {had} valid values for {steps}, of which {fewer} are missing now"
                    )
                } else {
                    let more = now.absent - before.absent;
                    format!("`{name}` has lost chunks with {more} values for {steps}")
                }));
            }
        }
        Ok(None)
    }

    /// Counts the elements of a sub-shuffle in the steps that the result has read. It reads the smaller part.
    async fn count_earlier_steps(
        &self,
        job: &Job,
        own: &Overlap,
        manifest: &ManifestSummary,
    ) -> Result<Recount, Failure> {
        let Some([earlier, later]) = &own.parts else { return Ok(Recount::of(manifest)) };
        let region = if earlier.elements() < later.elements() { earlier } else { later };
        let sub_shuffle = job.plan().physical.sub_shuffle(own.index as u64);
        let at_once = (RECOUNTED_ELEMENTS / sub_shuffle.largest_input_elements().max(1))
            .clamp(1, MAX_RECOUNTED_INPUTS);
        let inputs = (0..sub_shuffle.inputs())
            .filter(|&input| sub_shuffle.input(input).region.intersect(region).is_some());
        let turn = &AtomicUsize::default();
        let counts = stream::iter(inputs).chunks(at_once as usize).map(|inputs| {
            self.check(job, manifest.sub_shuffle, Question::Recount(inputs, region.clone()), turn)
        });
        let add = |sum, more| async move { Ok(sum + more) };
        let counted = counts.buffered(CONCURRENT_CHECKS).try_fold(Recount::default(), add).await?;
        Ok(if region == earlier { counted } else { Recount::of(manifest) - counted })
    }
}

/// The worst and the best that the manifests of `new` leave possible for the steps that the result has read.
fn bounds(new: &[Overlap], manifests: &[ManifestSummary]) -> [Recount; 2] {
    let mut sums = [Recount::default(); 2];
    for own in new {
        let (all, later) = (
            Recount::of(&manifests[own.index]),
            own.parts.as_ref().map_or(0, |[_, later]| later.elements()),
        );
        sums[0] = sums[0] + (all - Recount { valid: later, absent: 0 });
        sums[1] = sums[1] + (all - Recount { valid: 0, absent: later });
    }
    sums
}
