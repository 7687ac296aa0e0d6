//! Precomputed statistics: what a database calls a materialised view (journal 089).
//!
//! ```text
//!   p90 of 2020 over Europe ─ widen ─► the usual statistics of 2020, in every cell of the same chunks or bands
//!                                        └► the cache ─┬─ derive ─► this request's result
//!                                                      └─ derive ─► those of all later requests
//! ```

use gridshift_formats::ResultEncoder;
use gridshift_grid::{InvalidRequest, Period, Region};
use gridshift_plan::{Origin, PhysicalPlan, Pipeline};
use gridshift_reduce::{MinCount, Program, Reduction, output_arrays};
use gridshift_shuffle::Task;
use gridshift_storage::{DeclarationId, Location};
use serde::{Deserialize, Serialize};

use crate::description::MAX_STATISTICS;

/// The percentiles that are kept by default.
const USUAL_LEVELS: [f64; 23] = [
    0.001, 0.005, 0.01, 0.02, 0.025, 0.05, 0.1, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.7, 0.75, 0.8, 0.9,
    0.95, 0.975, 0.98, 0.99, 0.995, 0.999,
];
/// The other statistics that are kept by default.
const USUAL_REDUCTIONS: [&str; 8] = ["median", "mean", "sum", "var", "std", "min", "max", "count"];
/// A declaration leaves room for this many statistics of the request that precomputes.
const REQUESTED_STATISTICS: usize = 8;

/// The operator's wish that statistics of one variable be kept, whenever a period of it is read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// Names the statistics' space in the cache. The coordinator chooses it.
    pub id: DeclarationId,
    /// The archive, as the operator named it.
    pub source: Location,
    /// The archive with its links resolved, as the jobs of token holders name it.
    pub real_source: Location,
    /// The variable's name.
    pub variable: String,
    /// The periods that the statistics are of.
    pub period: Period,
    /// The statistics. Each quantile also serves every other method, and a variance every `ddof`.
    pub reductions: Vec<Reduction>,
    /// The most space that the statistics may take.
    pub space_bytes: u64,
}

impl Declaration {
    /// The default statistics.
    pub fn usual_reductions() -> Vec<Reduction> {
        let others = USUAL_REDUCTIONS.map(Reduction::of);
        [Reduction::quantile(USUAL_LEVELS)].into_iter().chain(others).collect()
    }

    /// Refuses statistics that cannot be precomputed.
    pub fn check(&self) -> Result<(), InvalidRequest> {
        let max = MAX_STATISTICS - REQUESTED_STATISTICS;
        let unsupported = (self.reductions.iter())
            .find(|reduction| reduction.spec().uses_position || reduction.inputs() > 1);
        let problem = match (unsupported, Reduction::general_forms(&self.reductions).len()) {
            (Some(reduction), _) => format!("{} cannot be precomputed", reduction.name()),
            (None, count) if count == 0 || count > max => {
                format!("from 1 to {max} statistics can be precomputed, not {count}")
            }
            _ => return Ok(()),
        };
        Err(InvalidRequest::option("--reduce", problem, "leave it out for the usual statistics"))
    }

    /// Whether `source` names the declared archive.
    pub fn is_of(&self, source: &Location) -> bool {
        [&self.source, &self.real_source].contains(&&source.clone().unconfined())
    }

    /// The task that computes the declared statistics from the input chunks of a `request`, which is
    /// part of `plan`. It may also compute the request's own reductions, and only the cells `within` a
    /// region. `None` unless the request reduces a whole period of the declared variable.
    pub fn task(
        &self,
        plan: &PhysicalPlan,
        request: &Task,
        with_requested: bool,
        within: Option<&Region>,
    ) -> Option<Task> {
        let (input, requested, _) = request.pipeline.single_aggregate()?;
        let is_declared =
            matches!(&input.origin, Origin::Source { variable } if *variable == self.variable);
        if !is_declared || !self.is_of(request.arrays[0].location()) {
            return None;
        }
        let sub_shuffle = plan.widen(&request.sub_shuffle, self.period, within)?;
        let requested = requested.iter().filter(|_| with_requested);
        let reduce = Reduction::general_forms(self.reductions.iter().chain(requested));
        let mut task = Task { sub_shuffle, ..request.clone() };
        if let Some(view) = &plan.stage_of(&task.sub_shuffle).pipeline.viewed_input()?.view {
            task.pipeline.remove_view(view, &task.sub_shuffle.region());
        }
        for_cache(task, reduce, MinCount::default())
    }
}

/// The task that computes the statistics of `request` and of the `others`, in the cells of `request`.
/// Statistics that depend on where a sub-shuffle begins are left out.
pub fn combined_task(request: Task, others: &[Task]) -> Option<Task> {
    let (_, own, min_count) = request.pipeline.single_aggregate()?;
    let mut reduce = own.to_vec();
    for (_, reductions, _) in others.iter().filter_map(|task| task.pipeline.single_aggregate()) {
        for reduction in reductions.iter().filter(|reduction| !reduction.spec().uses_position) {
            if !reduce.contains(reduction) {
                reduce.push(reduction.clone());
            }
        }
    }
    if reduce.len() == own.len() {
        return None;
    }
    for_cache(request, reduce, min_count)
}

/// Makes `task` compute `reduce`, into files that only the cache holds.
fn for_cache(task: Task, mut reduce: Vec<Reduction>, min_count: MinCount) -> Option<Task> {
    // Every result has a count, so naming it must not change the cache key.
    let count = Reduction::of("count");
    reduce.retain(|reduction| *reduction != count);
    reduce.push(count);
    let arrays = output_arrays(&reduce, &task.pipeline.stored_input()?.encoding);
    let encoder = ResultEncoder::for_cache(&task.sub_shuffle, &arrays);
    let pipeline = Pipeline { program: Program::new(reduce, min_count), ..task.pipeline };
    Some(Task { pipeline, encoder, ..task })
}
