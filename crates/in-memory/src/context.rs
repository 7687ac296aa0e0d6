//! What all tasks of one question share.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_plan::{Origin, Stage, SubShuffle};
use gridshift_runtime::PythonChild;
use gridshift_scheduler::JobPlan;
use gridshift_shuffle::{Task, TaskPlan};
use gridshift_storage::{FetchLimits, RecentSince, StoreWatch, WithRecentFiles};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::{Budget, Declined, TiledArray, buffers::Buffers, stores::Stores};

/// The most requests in flight to one store. Each takes a descriptor, of which a process usually has 1,024.
const MAX_REQUESTS: u32 = 512;

pub(crate) struct Context {
    pub plan: JobPlan,
    pub stores: Stores,
    /// Each output of each stage.
    pub outputs: Vec<Vec<Arc<TiledArray>>>,
    /// One for each thread. With small files, threads would queue for the lock of a shared one.
    pub watches: Vec<StoreWatch>,
    /// How many inputs are done. One that a function is still to be called on counts in part.
    pub inputs_done: Mutex<f64>,
    pub buffers: Buffers,
    pub fetch_limits: FetchLimits,
    /// The memory in which the sources of ended batches have worked.
    pub spare_work: Mutex<Vec<Vec<u8>>>,
    /// The children that have run a function of the current wave. There is at most one for each thread.
    pub idle_children: Mutex<Vec<PythonChild>>,
    /// Is cancelled at the first failure.
    pub failed: CancellationToken,
    recent_since: RecentSince,
    runtime: Handle,
    /// The first failure. No task runs after it.
    failure: Mutex<Option<Declined>>,
}

impl Context {
    /// Call it inside the runtime that is to drive the requests to stores.
    pub fn new(plan: JobPlan, stores: Stores, recent_since: RecentSince, budget: Budget) -> Self {
        let outputs_of = |stage: &Stage| {
            let outputs = stage.outputs.iter().zip(stage.pipeline.outputs());
            outputs
                .map(|(output, (array, _))| TiledArray::new(output, array.dtype).into())
                .collect()
        };
        Self {
            outputs: plan.physical.stages().iter().map(outputs_of).collect(),
            plan,
            stores,
            watches: (0..budget.threads.max(1)).map(|_| StoreWatch::default()).collect(),
            inputs_done: Mutex::default(),
            buffers: Buffers::new(budget.memory_bytes),
            fetch_limits: FetchLimits {
                turn: None,
                cores: budget.threads as u32,
                max_requests: MAX_REQUESTS,
            },
            spare_work: Mutex::default(),
            idle_children: Mutex::default(),
            failed: CancellationToken::new(),
            recent_since,
            runtime: Handle::current(),
            failure: Mutex::default(),
        }
    }

    /// Checks that the outputs of `stage` are complete, and frees those that are no results.
    pub fn release(&self, stage: usize) -> Result<(), Declined> {
        let planned = &self.plan.physical.stages()[stage].outputs;
        for (output, values) in planned.iter().zip(&self.outputs[stage]) {
            if !values.is_complete() {
                return Err(Declined::Internal("a tile is missing".into()));
            } else if output.result.is_none() {
                values.free();
            }
        }
        Ok(())
    }

    pub fn fail(&self, failure: Declined) {
        self.failure.lock().get_or_insert(failure);
        self.failed.cancel();
    }

    /// Takes the first failure, if there is one. No task may be left.
    pub fn check(&self) -> Result<(), Declined> {
        self.failure.lock().take().map_or(Ok(()), Err)
    }

    /// Runs `work`, which may wait for a store, unless the question has failed. Keeps its failure.
    pub fn run<T>(&self, work: impl FnOnce() -> Result<T, Declined>) -> Option<T> {
        if self.failed.is_cancelled() {
            return None;
        }
        let _inside = self.runtime.enter();
        let watch = &self.watches[rayon::current_thread_index().unwrap_or(0) % self.watches.len()];
        let outcome = StoreWatch::over_blocking(Some(watch.clone()), work);
        outcome.map_err(|failure| self.fail(failure)).ok()
    }

    /// The task of `sub_shuffle`, and the reader of its inputs.
    pub fn open(&self, sub_shuffle: SubShuffle) -> Result<(Task, Arc<dyn Source>), Declined> {
        let task = TaskPlan::task(&self.plan, sub_shuffle, None);
        let stores = WithRecentFiles(&self.stores, self.recent_since);
        let source = task.open(|array, absent| {
            let mut inputs = task.arrays.iter().zip(task.pipeline.leaves());
            match inputs.find(|(own, _)| std::ptr::eq(*own, array)).map(|(_, input)| &input.origin)
            {
                Some(&Origin::Stage { stage, output }) => Ok(self.outputs[stage][output].clone()),
                _ => array.open(&stores, absent),
            }
        })?;
        Ok((task, source))
    }
}
