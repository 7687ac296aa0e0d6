//! A whole plan on the threads of one process, with its result in memory (journal 1520).
//!
//! ```text
//!   stage ─► batches ─► read ─► blocks ─► finish ─► tiles ─┬─► a later stage
//!            └──────── one work-stealing pool ────────┘    └─► check the source ─► answer
//! ```
//!
//! The plan, the readers and the exchanges are those of a job, so the answer has a job's bits. There
//! is no node, no DEST and no commit, and so nothing to recover from.
//!
//! **Invariant.** A question is either answered or [`Declined`]. An answer has counted each element
//! once, from inputs and metadata that were unchanged after the last read. Whatever stands in the way of
//! that, from a lack of memory to a missing chunk, is left to a job, which copes with it or explains it.

mod buffers;
mod context;
mod function;
mod sizing;
mod stores;
mod sub_shuffle;
mod tiled;
mod versions;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridshift_failure::Failure;
use gridshift_formats::{CatalogQuery, open_catalog, preview};
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use gridshift_scheduler::{CommitTally, JobPlan};
use gridshift_storage::{Counts, Location, RecentSince};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{context::Context, sizing::Wave, stores::Stores};
pub use crate::{function::start_server_early, tiled::TiledArray};

/// How often progress is reported.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A question is declined after this much silence of a store: one timeout of a request, and its retry.
const MAX_SILENCE: Duration = Duration::from_secs(35);

/// What one question may use.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The memory for the work and for the result.
    pub memory_bytes: u64,
    /// How many threads read and compute.
    pub threads: usize,
    /// The most decoded input.
    pub input_bytes: u64,
    /// How long a file must have been unchanged before its timestamp is trusted.
    pub settle_time: Duration,
    /// Whether a user's function may run here. It may take long on few bytes, so a cluster is better.
    pub calls_functions: bool,
}

/// Why a question has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Declined {
    /// The question exceeds its [`Budget`].
    #[error("it needs too much {0}")]
    TooLarge(&'static str),
    /// The [`Budget`] does not allow a user's function.
    #[error("it calls a function")]
    CallsFunction,
    /// A user's function has failed, after the tries that it gets on a node. A job would fail too.
    #[error("its function has failed")]
    FunctionFailed(Box<Failure>),
    /// An input is not as it was read.
    #[error("the source has changed")]
    SourceChanged,
    /// No byte has moved for a long time.
    #[error("the store does not answer")]
    SilentStore,
    /// The source cannot be read.
    #[error(transparent)]
    Source(#[from] gridshift_formats::Error),
    /// A tile cannot be finished.
    #[error(transparent)]
    Tile(#[from] gridshift_reduce::Error),
    /// A thread could not start or has panicked, or a count is wrong.
    #[error("{0}")]
    Internal(String),
}

/// A planned request that fits its budget.
pub struct Question {
    context: Arc<Context>,
    waves: Vec<Wave>,
    metadata: Vec<(String, Bytes)>,
    threads: usize,
}

/// A result in memory.
pub struct Answer {
    /// The Zarr documents and coordinates that a job would have written, by key.
    pub metadata: Vec<(String, Bytes)>,
    /// The arrays that a job would have computed.
    pub arrays: Vec<AnswerArray>,
    /// What a job would have warned of.
    pub warnings: Vec<String>,
}

/// One computed array of an [`Answer`].
pub struct AnswerArray {
    /// The array's Zarr group, which is empty for the root.
    pub group: String,
    /// The array's name in its group.
    pub name: String,
    /// The dimension of each axis of `values`. `None` for an axis of one element that the result lacks.
    pub dims: Vec<Option<String>>,
    /// The array's stored values.
    pub values: Arc<TiledArray>,
}

impl Question {
    /// Reads the metadata of `source`, and plans `request`, whose large literals have the chunks in
    /// `attachments`. The outer error is one that a job would have too.
    ///
    /// Metadata can ask for any amount of memory, so the caller must limit that.
    pub async fn plan(
        source: &Location,
        request: &LogicalPlan,
        attachments: Vec<Bytes>,
        budget: Budget,
    ) -> gridshift_formats::Result<Result<Self, Declined>> {
        let (stores, recent_since) = (Stores::default(), RecentSince::ago(budget.settle_time));
        let query = CatalogQuery { settle_time: budget.settle_time, ..request.into() };
        let catalog = open_catalog(&stores, source, &query).await?;
        let physical = PhysicalPlan::new(catalog.dataset(), request)?;
        if let Err(declined) = sizing::check_totals(&physical, budget) {
            return Ok(Err(declined));
        }
        let metadata = preview(&*catalog, &physical).await?;
        // The descriptors now also cover the coordinates that were copied into the result.
        let mut plan = JobPlan::bind(&*catalog, physical, &stores)?;
        if plan.has_tables() {
            let folder = match thread_pool(budget.threads) {
                Ok(pool) => stores.folder_with(attachments, &pool).await,
                Err(declined) => return Ok(Err(declined)),
            };
            plan = plan.with_attachments(&folder).with_tables(&stores, &folder).await?;
        }
        Ok(sizing::waves(&plan, &stores, budget).map(|waves| {
            let context = Arc::new(Context::new(plan, stores, recent_since, budget));
            Self { context, waves, metadata, threads: budget.threads }
        }))
    }

    /// Computes the result. Now and then it tells `progress` how many bytes of the input are done,
    /// and how many there are. After an error, threads may still wait for a store.
    pub async fn answer(self, progress: impl Fn(u64, u64)) -> Result<Answer, Declined> {
        let context = self.context.clone();
        let planned_bytes = context.plan.physical.bytes_read();
        let stages = self.waves.iter().flat_map(|wave| &wave.stages);
        let sub_shuffles = stages.flat_map(|(sub_shuffles, _)| sub_shuffles);
        let inputs: f64 = sub_shuffles.map(|sub_shuffle| f64::from(sub_shuffle.inputs())).sum();
        let mut computing = tokio::task::spawn_blocking(move || self.compute());
        loop {
            if let Ok(ended) = tokio::time::timeout(PROGRESS_INTERVAL, &mut computing).await {
                return ended.map_err(|panic| Declined::Internal(panic.to_string()))?;
            }
            if context.watches.iter().any(|watch| watch.silence().duration > MAX_SILENCE) {
                context.fail(Declined::SilentStore);
                return Err(Declined::SilentStore);
            }
            let share = *context.inputs_done.lock() / inputs;
            progress((share * planned_bytes as f64) as u64, planned_bytes);
        }
    }

    /// Blocks.
    fn compute(self) -> Result<Answer, Declined> {
        let (context, pool) = (&*self.context, thread_pool(self.threads)?);
        let mut records = Vec::new();
        function::start_servers(&context.plan);
        for Wave { stages, last_read } in self.waves {
            pool.in_place_scope(|scope| {
                for (sub_shuffles, batching) in stages {
                    let start = |own| sub_shuffle::start(context, scope, own, batching);
                    records.extend(sub_shuffles.into_iter().map_while(start));
                }
            });
            context.idle_children.lock().clear();
            context.check()?;
            last_read.into_iter().try_for_each(|stage| context.release(stage))?;
        }
        versions::check_unchanged(context, &pool, &records)?;

        let (plan, mut tally) = (&context.plan.physical, CommitTally::default());
        for record in &records {
            tally.add(plan, record.index, Counts::default(), &record.valid_by_period.lock(), None);
        }
        let of_source = context.plan.source_warnings().into_iter().cloned();
        let warnings = of_source.chain(tally.warnings(plan)).collect();
        Ok(Answer { metadata: self.metadata, arrays: answer_arrays(context), warnings })
    }
}

/// The outputs of all stages that users see.
fn answer_arrays(context: &Context) -> Vec<AnswerArray> {
    let mut arrays = Vec::new();
    for (stage, outputs) in context.plan.physical.stages().iter().zip(&context.outputs) {
        for (output, values) in stage.outputs.iter().zip(outputs) {
            let Some(result) = &output.result else { continue };
            let layers = output.layer_axes.iter().map(|(axis, _)| axis);
            let axes = layers.chain(output.axes.iter().map(|&axis| &stage.output_dims[axis]));
            let dim_of = |wanted| result.dims.iter().find(|(_, axis)| axis == wanted);
            arrays.push(AnswerArray {
                group: result.group.clone(),
                name: result.name.clone(),
                dims: axes.map(|axis| dim_of(axis).map(|(dim, _)| dim.clone())).collect(),
                values: values.clone(),
            });
        }
    }
    arrays
}

/// A pool of so many `threads`. It is kept for the next question.
fn thread_pool(threads: usize) -> Result<Arc<ThreadPool>, Declined> {
    static KEPT: Mutex<Option<Arc<ThreadPool>>> = Mutex::new(None);
    let mut kept = KEPT.lock();
    if let Some(pool) = kept.as_ref().filter(|pool| pool.current_num_threads() == threads) {
        return Ok(pool.clone());
    }
    let pool = ThreadPoolBuilder::new().num_threads(threads).build();
    let pool = pool.map_err(|error| Declined::Internal(error.to_string()))?;
    Ok(kept.insert(Arc::new(pool)).clone())
}
