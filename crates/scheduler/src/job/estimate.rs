//! What the scheduler needs to know of a job's size, worked out once from its plan (journal 084).

use gridshift_storage::StoreId;

use crate::JobPlan;

/// Asking a store for an input chunk takes as long as this much input.
const INPUT_CHUNK_BYTES: f64 = 16e3;
/// At a store that limits requests, the two for a chunk's table and its parts take as long as this
/// much input (journal 4222).
const PARTIAL_READ_BYTES: f64 = 1e6;
/// A byte of the result is computed, compressed and written, which takes as long as this many bytes
/// of input.
const RESULT_BYTE_COST: f64 = 2.0;
/// Staging and publishing a result file takes as long as this much input.
const RESULT_FILE_BYTES: f64 = 128e3;

/// The mean size of a job's sub-shuffles, and where they read.
#[derive(Clone, Copy)]
pub(crate) struct JobEstimate {
    /// All that one sub-shuffle costs, in bytes of the main job's input.
    pub work_bytes: f64,
    /// What one sub-shuffle costs if its store is the limit. A region then costs all that it fetches. The
    /// cores work during the reads, and at least twice as fast, so they count only if they take longer.
    pub store_bound_bytes: f64,
    /// The decoded input of all sub-shuffles.
    pub input_bytes: u64,
    /// How many elements one sub-shuffle selects.
    pub elements: f64,
    pub store: Option<StoreId>,
}

impl JobEstimate {
    pub(crate) fn of(plan: &JobPlan) -> Self {
        let physical = &plan.physical;
        let sub_shuffles = physical.sub_shuffles().max(1) as f64;
        let store = plan.store;
        let requests = store.map_or(0, |_| physical.input_chunks()) as f64;
        let request_bytes = INPUT_CHUNK_BYTES * requests / sub_shuffles;
        let result_bytes = RESULT_BYTE_COST * physical.result_bytes() as f64
            + RESULT_FILE_BYTES * physical.result_files() as f64;
        let work_bytes = plan.mean_work_bytes() + request_bytes + result_bytes / sub_shuffles;
        let parts_bytes = physical.bytes_decoded() as f64 + PARTIAL_READ_BYTES * requests;
        let fetched_bytes = plan.mean_input_bytes().min(parts_bytes / sub_shuffles);
        Self {
            work_bytes,
            store_bound_bytes: (fetched_bytes + request_bytes).max(work_bytes / 2.0),
            input_bytes: physical.bytes_read(),
            elements: physical.elements() as f64 / sub_shuffles,
            store,
        }
    }
}
