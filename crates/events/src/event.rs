//! Every event, with its fields, log level, kind and message.

use crate::{DepartureCause, ExclusionCause, RetryCause, ShardLossCause, define::define_events};

define_events! {
    // The coordinator's events.

    /// This node has acquired the lease, and is now the coordinator.
    CoordinatorElected {
        /// The number of the coordinator's lease.
        term: u64,
    } => INFO, "coordinator_elected", "this node is now the coordinator";

    /// This node has lost or released the lease.
    CoordinatorSteppedDown {
        /// The number of the lease that the coordinator held.
        term: u64,
    } => INFO, "coordinator_stepped_down", "this node is no longer the coordinator";

    /// The coordinator has removed a node from the cluster.
    NodeDeparted {
        /// The node's id.
        node: String,
        /// How the coordinator knew that the node was gone.
        cause: DepartureCause,
    } => INFO, "node_departed", "a node has left the cluster";

    /// The coordinator has planned a job and saved its record.
    JobAccepted {
        /// The job's id.
        job: String,
        /// The user who submitted the job.
        user: String,
        /// The location of the job's input.
        source: String,
        /// The location of the job's result.
        dest: String,
        /// The request, in the form of command-line options.
        request: String,
        /// The number of sub-shuffles in the job's plan.
        sub_shuffles: u64,
    } => INFO, "job_accepted", "a job was accepted";

    /// A job has reached its final state.
    JobEnded {
        /// The job's id.
        job: String,
        /// The user who submitted the job.
        user: String,
        /// `Committed`, `Failed` or `Cancelled`.
        state: String,
        /// The time since the job was submitted.
        wall_s: f64,
        /// The input that the job read.
        bytes_read: u64,
        /// The error that the job's user is shown, if it failed.
        error: Option<String>,
    } => INFO, "job_ended", "a job ended";

    /// The cluster has deleted a result on request.
    ResultDeleted {
        /// The user who asked for it.
        user: String,
        /// The result's location.
        dest: String,
    } => INFO, "result_deleted", "a result was deleted";

    /// No live node has enough memory and scratch for a job, which now waits for one.
    JobAwaitsLargerNode {
        /// The job's id.
        job: String,
    } => DEBUG, "job_awaits_larger_node", "a job is waiting for a larger node";

    /// A leader has reported that it cannot finish its sub-shuffle.
    LeaderFailed {
        /// The leader's node id.
        node: String,
    } => WARN, "leader_failed", "a leader has failed";

    /// A node got no answer from a job's source or DEST, so other nodes do its part.
    NodeTakenOffJob {
        /// The node's id.
        node: String,
        /// The job's id.
        job: String,
    } => WARN, "node_taken_off_job", "a node gets no answer from a job's store";

    /// A sub-shuffle that waited for its store gave its space to another job, and will start again.
    AttemptPreempted {
        /// The id of the job that gave way.
        job: String,
        /// The sub-shuffle's index.
        sub_shuffle: u64,
        /// The id of the job that got the space.
        by: String,
    } => INFO, "attempt_preempted", "a job that waits for its store gives its space to another";

    /// A sub-shuffle starts again, because an input chunk was replaced while it ran.
    InputReplaced {
        /// The job's id.
        job: String,
        /// The index of the sub-shuffle.
        sub_shuffle: u64,
    } => INFO, "input_replaced", "a sub-shuffle starts again, since its input has changed";

    /// A job is tried again after a failure. A clean exit is none.
    RetryCharged {
        /// The job's id.
        job: String,
        /// The index of the sub-shuffle that failed, or none if the failure concerns them all.
        sub_shuffle: Option<u64>,
        /// The failure.
        cause: RetryCause,
    } => DEBUG, "retry_charged", "a job is tried again after a failure";

    /// The planner found no free memory in one wait, and waits again.
    PlanningAwaitsMemory {} => WARN, "planning_awaits_memory", "a job cannot be planned until memory is free";

    /// The file system had no room for a record, so caches were evicted for it.
    ClusterFull {} => WARN, "cluster_full", "a record found its volume full, so caches were evicted";

    /// A gang has begun to compute the statistics of a period that are declared, or that waiting jobs want.
    PrecomputeStarted {
        /// The sub-shuffle's label, such as its year.
        label: String,
    } => DEBUG, "precompute_started", "statistics are being precomputed";

    /// The precomputed statistics of a period are in the cache.
    PrecomputeFinished {
        /// The sub-shuffle's label, such as its year.
        label: String,
        /// The space that the statistics take.
        bytes: u64,
    } => INFO, "precompute_finished", "statistics have been precomputed";

    /// Statistics could not be precomputed, so the job goes on without them.
    PrecomputeFailed {
        /// The job's id.
        job: String,
        /// What went wrong.
        error: String,
    } => WARN, "precompute_failed", "statistics could not be precomputed";

    // A leader's events.

    /// This node has begun to lead an attempt at a sub-shuffle.
    LeaderStarted {
        /// The job's id.
        job: String,
        /// Whether an earlier attempt has left checkpoints.
        is_resumed: bool,
        /// The sub-shuffle's label, such as its year.
        label: String,
        /// The number of leaders that the attempt had before this one.
        epoch: u64,
        /// The number of nodes in the gang.
        members: usize,
        /// The number of batches that the input is read in.
        batches: u32,
        /// The most blocks that one batch sends to one tile.
        blocks_per_batch: u32,
        /// Whether readers send partial aggregates.
        aggregates_partially: bool,
        /// Whether readers use the owners' feedback to send less.
        uses_feedback: bool,
        /// Whether owners compact their tiles early, to save memory.
        compacts_eagerly: bool,
    } => DEBUG, "leader_started", "this node leads a sub-shuffle";

    /// The leader has checked the cached results that hold its sub-shuffle, and begins to copy.
    CopyStarted {
        /// The sub-shuffle's label, such as its year.
        label: String,
        /// Whether the results only contain the sub-shuffle, so that it is decoded and encoded again.
        is_derived: bool,
        /// The number of cached results.
        results: usize,
        /// The number of nodes that copy.
        nodes: usize,
    } => DEBUG, "copy_started", "a sub-shuffle is being copied from the cache";

    /// Some of a sub-shuffle's input files had changed less than `--settle-time` before it, or a
    /// result that it reuses, began. Its leader has read them to compare their contents.
    RecentInputsChecked {
        /// The sub-shuffle's label, such as its year.
        label: String,
        /// The number of input chunks in recently changed files.
        inputs: usize,
    } => INFO, "recent_inputs_checked", "recently changed input was checked by its contents; no local cache keeps it yet";

    /// A node has failed to copy some shards from the cache, so other nodes will.
    CopyReassigned {
        /// The id of the node that failed.
        node: String,
    } => DEBUG, "copy_reassigned", "a node's part of a copy was given to others";

    /// A cached result was gone, damaged or stale, so it is not used again until it is rewritten.
    CachedResultRejected {
        /// The name of the result's folder in the cache.
        key: String,
    } => DEBUG, "cached_result_rejected", "a cached result cannot be used";

    /// A leader has tried for 20 s to read a cached result. It is tried again, and is given up only
    /// after another minute.
    CachedResultUnavailable {
        /// The name of the result's folder in the cache.
        key: String,
    } => WARN, "cached_result_unavailable", "a cached result cannot be read at present";

    /// The leader has found owners for shards that had none.
    ShardsAssigned {
        /// The number of shards that got an owner.
        shards: usize,
        /// The number of shards that did not fit, and wait for a later pass.
        deferred: usize,
    } => DEBUG, "shards_assigned", "shards were assigned to owners";

    /// The leader has given shards to one member.
    OwnerAssigned {
        /// The member's address.
        owner: String,
        /// The number of shards.
        shards: usize,
    } => DEBUG, "owner_assigned", "a member was given shards";

    /// An owner's shards keep it busier than the others, so it is given less new work.
    OwnerBehind {
        /// The member's address.
        owner: String,
    } => DEBUG, "owner_behind", "an owner has fallen behind the others";

    /// The leader has excluded a member, and moves its work to the others.
    MemberExcluded {
        /// The member's node id.
        node: String,
        /// Why the member was excluded.
        cause: ExclusionCause,
        /// The member's own error, if it reported one.
        error: Option<String>,
    } => WARN, "member_excluded", "a member's work is being moved to other nodes";

    /// A member has not reported within the peer timeout. The leader moves its work to the others,
    /// and gives it new work once it reports again.
    MemberSilent {
        /// The member's node id.
        node: String,
        /// The member's address.
        address: String,
    } => WARN, "member_silent", "a member has stopped reporting, so its work is being moved to other nodes";

    /// A member crashed while it was reading a batch, which is now suspected of being poison input.
    ReaderCrashed {
        /// The batch's index.
        batch: u32,
    } => DEBUG, "reader_crashed", "a reader crashed while reading a batch";

    /// A reader decodes some input chunks in a child process, since one of them may have crashed a node.
    DecodingInChild {
        /// The number of input chunks.
        inputs: usize,
    } => DEBUG, "decoding_in_child", "suspect input chunks are decoded in a child process";

    // The events of readers and owners.

    /// A reader could not deliver a frame to its owner.
    FrameUndelivered {
        /// The owner's node id.
        owner: String,
        /// The link's error.
        error: String,
    } => DEBUG, "frame_undelivered", "a frame was not delivered";

    /// A reader released the memory of an unfinished batch to a job with higher priority.
    BatchPreempted {
        /// The batch's index.
        batch: u32,
    } => DEBUG, "batch_preempted", "a batch released its memory to another job";

    /// A reader has paused an unfinished batch, and left its core to a job with higher priority.
    BatchPaused {
        /// The batch's index.
        batch: u32,
    } => DEBUG, "batch_paused", "a batch left its core to another job";

    /// A reader has sent a frame of the blocks that it had kept to a new owner of their shards.
    BlocksReplayed {
        /// The size of the blocks that were due.
        bytes: u64,
        /// Whether all replayed blocks were intact, and were delivered. The others are read again.
        is_complete: bool,
    } => DEBUG, "blocks_replayed", "kept blocks were sent to a new owner";

    /// An owner is about to read back the blocks that it holds for one tile.
    TileOpened {
        /// Whether any of the blocks is still bit-packed.
        is_bit_packed: bool,
        /// Whether the blocks fit in memory together. If not, they are streamed.
        fits_in_memory: bool,
    } => DEBUG, "tile_opened", "a tile's blocks are being read back";

    /// An owner has merged the blocks that it holds for one tile into one.
    TileCompacted {
        /// The tile's index.
        tile: u64,
        /// The size of the merged block.
        bytes: usize,
    } => DEBUG, "tile_compacted", "a tile's blocks were merged";

    /// A user's function has returned the results of one tile.
    FunctionCalled {
        /// The function's name.
        function: String,
        /// The time from the node's request to the child's response, with the child's start if it is new.
        call_s: f64,
        /// The part of that time that was spent inside the function.
        function_s: f64,
        /// How often the function ran out of memory, and was given smaller blocks.
        splits: u32,
    } => DEBUG, "function_called", "a function returned a tile's results";

    /// The child process of a user's function has ended during a call.
    FunctionCrashed {
        /// The function's name.
        function: String,
        /// The child's exit status or signal.
        status: String,
    } => WARN, "function_crashed", "a function's process crashed";

    /// An owner has cut one tile's blocks down to what its new feedback leaves of them.
    TilePruned {
        /// The tile's index.
        tile: u64,
        /// The size of the one block that is left.
        bytes: usize,
    } => DEBUG, "tile_pruned", "a tile's blocks were pruned";

    /// A member has saved a checkpoint in DEST.
    CheckpointSaved {
        /// The shards in it, staged ones included.
        shards: usize,
        /// The size of its data files.
        bytes: u64,
        /// Whether the node is about to leave.
        is_leaving: bool,
    } => INFO, "checkpoint_saved", "a checkpoint was saved";

    /// A member has given up a checkpoint, and saves no more periodic ones in this attempt.
    CheckpointFailed {
        /// Why it was given up.
        reason: String,
    } => WARN, "checkpoint_failed", "a checkpoint could not be saved";

    /// A new owner has taken a shard from a checkpoint.
    ShardRestored {
        /// The shard's index.
        shard: u32,
        /// The input elements that need not be read again.
        elements: u64,
        /// Whether the shard was staged already.
        is_staged: bool,
    } => DEBUG, "shard_restored", "a shard was restored from a checkpoint";

    /// A checkpoint, or its part for one shard, is not used.
    CheckpointDiscarded {
        /// What is wrong with it.
        reason: String,
    } => WARN, "checkpoint_discarded", "a checkpoint is not used, so its input is read again";

    /// An owner has dropped a shard, whose input must be read again.
    ShardLost {
        /// The shard's index.
        shard: u32,
        /// The kind of error.
        cause: ShardLossCause,
        /// The error's message.
        error: String,
    } => WARN, "shard_lost", "a shard's input must be read again";

    // The events of any node.

    /// A volume was short of space, so the node has deleted files of the caches on it.
    CachesEvicted {
        /// The space that was freed.
        bytes: u64,
    } => INFO, "caches_evicted", "a volume is short of space, so its caches were shrunk";

    /// The node has stopped using its scratch disk for a while.
    ScratchQuarantined {
        /// The disk's error.
        error: String,
    } => WARN, "scratch_quarantined", "the scratch disk was taken out of use";

    /// The node has stopped writing to its local cache for a while, or also reading from it.
    LocalCacheDiskFailed {
        /// The disk's error.
        error: String,
    } => WARN, "local_cache_disk_failed", "the local cache's disk has failed";

    /// A local cache has failed or was too slow, and this node does without it for a while.
    LocalCacheSkipped {
        /// The node that holds the skipped cache.
        node: String,
        /// What went wrong.
        error: String,
    } => INFO, "local_cache_skipped", "a local cache is skipped";

    /// Cached chunks were lost or failed their checksums, and are read from the store.
    LocalCacheDamaged {
        /// The node whose cache the damaged chunks came from.
        node: String,
        /// The number of damaged chunks.
        chunks: u64,
    } => DEBUG, "local_cache_damaged", "cached chunks were damaged";

    /// A panic was caught. It fails one job, and the node goes on.
    PanicCaught {
        /// The file, line and column of the panic.
        at: Option<String>,
        /// The panic's message.
        panic: String,
    } => ERROR, "panic_caught", "a panic was caught";
}
