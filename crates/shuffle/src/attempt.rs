//! What the coordinator asks of a gang: one attempt at one sub-shuffle.

use std::sync::Arc;

use gridshift_formats::{MappedSource, ResultEncoder, Source, SourceArray, open_input};
use gridshift_grid::{Input, Tile};
use gridshift_local_cache::{ArrayKey, CachePlacement, ChunkKey};
use gridshift_plan::{AbsentChunks, Pipeline, Reader, SubShuffle, View};
use gridshift_reduce::{Exchange, ExchangeOptions};
use gridshift_runtime::{AttemptId, Peer};
use gridshift_storage::{ANSWERS_VERSION, CacheKey, Claim, Location, RecentSince};
use gridshift_tuning::Tuning;
use serde::{Deserialize, Serialize};

use crate::{Sizing, Upstream};

/// Names a task's input chunks in the local cache. All selections of an array share its stored chunks.
pub(crate) struct InputKeys {
    array: ArrayKey,
    view: Option<View>,
}

impl InputKeys {
    pub fn chunk(&self, input: &Input) -> ChunkKey {
        let stored = self.view.as_ref().map(|view| view.stored_chunk(input));
        self.array.chunk(stored.as_ref().unwrap_or(input))
    }
}

/// What a sub-shuffle computes: all that decides its answer, and where the answer goes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// The input chunks and the tiles.
    pub sub_shuffle: SubShuffle,
    /// What is read, and what is made of each tile.
    pub pipeline: Pipeline,
    /// Where each [leaf](Pipeline::leaves) of the pipeline is stored.
    pub arrays: Vec<SourceArray>,
    /// How result chunks become files.
    pub encoder: ResultEncoder,
    /// Set if the inputs of some earlier sub-shuffles must be unchanged since those were committed.
    pub upstream: Option<Upstream>,
}

impl Task {
    /// What a child process opens the task's source from. Files count as recent `since` then.
    pub(crate) fn encode_for_child(&self, since: RecentSince) -> Vec<u8> {
        postcard::to_stdvec(&(self, since)).expect("a task is plain data")
    }

    /// Equal for two tasks only if, from the same inputs, they make the same files in the same
    /// order. The cache key is a hash of it. It leaves out the files' names, so a year has the same
    /// key wherever it falls in a request.
    pub fn recipe(&self) -> Vec<u8> {
        // No `..` here: whoever adds a field must decide whether it changes the answer.
        let Self { sub_shuffle, pipeline, arrays, encoder, upstream: _ } = self;
        let arrays: Vec<_> = arrays.iter().map(|array| array.identity()).collect();
        let input = (arrays, sub_shuffle.input_grid());
        let work = (sub_shuffle.geometry_hash(), pipeline, encoder.identity());
        postcard::to_stdvec(&(ANSWERS_VERSION, input, work)).expect("a task is plain data")
    }

    /// The reader of the task's input chunks. `open` opens one of its arrays.
    pub fn open(
        &self,
        open: impl Fn(&SourceArray, AbsentChunks) -> gridshift_formats::Result<Arc<dyn Source>>,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        let selected = self.pipeline.source_region(&self.sub_shuffle.region());
        let read = self.pipeline.source_region(&self.sub_shuffle.input_region());
        let (inputs, mut arrays) = (self.pipeline.inputs().iter(), self.arrays.iter());
        let sources = inputs.map(|input| open_input(input, (&selected, &read), &mut arrays, &open));
        let mut sources = sources.collect::<gridshift_formats::Result<Vec<_>>>()?;
        Ok(match self.pipeline.reader {
            Reader::Stored(_) => sources.remove(0),
            _ => Arc::new(MappedSource::new(&self.sub_shuffle, &self.pipeline, sources)?),
        })
    }

    /// The one array of the source whose chunks are the task's input chunks, if there is one.
    pub fn stored_array(&self) -> Option<&SourceArray> {
        let is_stored = self.pipeline.stored_input().is_some();
        self.arrays.first().filter(|_| is_stored && !self.pipeline.is_dependent())
    }

    /// Whether the task's source, or another stored array that it reads, is neither files nor in one of
    /// the `uniform_archives`.
    pub fn needs_check_of_each_object(&self, uniform_archives: &[Location]) -> bool {
        let others = self.arrays.iter().skip(1).filter(|array| !array.is_constant());
        let locations = self.arrays.first().into_iter().chain(others).map(|array| array.location());
        let mut remote = locations.filter(|at| at.as_path().is_none());
        remote.any(|at| !uniform_archives.iter().any(|archive| archive.overlaps(at)))
    }

    /// What the local cache keeps the task's input chunks under. The stored bytes of a box depend on
    /// the inputs and on the boxes, but not on the expressions.
    pub(crate) fn array_key(&self) -> InputKeys {
        let Self { sub_shuffle, pipeline, arrays, .. } = self;
        if let Some(input) = pipeline.viewed_input() {
            let array = ArrayKey::new(arrays[0].fetched_identity(input.absent_chunks).as_bytes());
            return InputKeys { array, view: input.view.clone().filter(|_| !input.is_held) };
        }
        let arrays: Vec<_> = arrays.iter().map(|array| array.identity()).collect();
        let all = ("boxes", arrays, pipeline.stored_bytes_identity(), sub_shuffle.input_grid());
        let array = ArrayKey::new(&postcard::to_stdvec(&all).expect("a task is plain data"));
        InputKeys { array, view: None }
    }

    /// The local cache's keys of up to `count` of the task's input chunks, evenly spread.
    pub fn sample_of_chunk_keys(&self, count: u32) -> Vec<ChunkKey> {
        let (keys, inputs) = (self.array_key(), u64::from(self.sub_shuffle.inputs()));
        let count = inputs.min(count.into());
        let numbers = (0..count).map(|at| ((2 * at + 1) * inputs / (2 * count)) as u32);
        numbers.map(|number| keys.chunk(&self.sub_shuffle.input(number))).collect()
    }

    /// The most that the task's result files can take, with a line of a manifest for each.
    pub fn max_result_bytes(&self) -> u64 {
        let (sub_shuffle, encoder) = (&self.sub_shuffle, &self.encoder);
        let largest = sub_shuffle.largest_tile();
        let arrays = self.pipeline.outputs().into_iter().map(|(field, grouping)| {
            let chunk_bytes = encoder.encoded_bound(field.chunk_bytes(largest.grouping(grouping)));
            u64::from(sub_shuffle.tiles()) * chunk_bytes
                + u64::from(sub_shuffle.shards()) * (encoder.index_bytes() + 512)
        });
        arrays.sum()
    }

    /// Whether the result is at least half as large as the input, so that writing it takes about as
    /// long as reading. One sub-shuffle should then write while the next reads (journal 4241).
    pub fn writes_much(&self) -> bool {
        2 * self.max_result_bytes() >= self.sub_shuffle.elements() * self.pipeline.element_bytes()
    }

    /// The number of the task's result files.
    pub fn result_files(&self) -> u64 {
        let arrays = self.pipeline.program.outputs.len() as u64;
        u64::from(self.sub_shuffle.shards()) * arrays
    }

    /// The number of the input chunks of `tile`, which has this `index`, along the reduced axes.
    /// An exchange that samples the input counts each chunk as one independent draw.
    pub(crate) fn draws(&self, tile: &Tile, index: u32) -> u64 {
        let inputs = self.sub_shuffle.input_boxes(index)[0].shape();
        let reduced = inputs.iter().zip(&tile.groups).filter(|(_, groups)| groups.is_some());
        reduced.map(|(n, _)| n).product()
    }

    /// The exchange that computes this task under `options`.
    pub(crate) fn exchange(&self, options: ExchangeOptions) -> Arc<dyn Exchange> {
        self.pipeline.exchange(options)
    }
}

/// How an attempt uses the result cache, or an earlier job's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reuse {
    /// The gang computes the result, and does not cache it.
    Never,
    /// The gang computes the result, and also writes it to the cache under this key.
    Keep(CacheKey),
    /// The gang copies the result from the cache. Its nodes are no members, and the sizing is unused.
    Copy(CacheKey),
    /// DEST is expected to have a manifest already, and the leader only checks and publishes it.
    Found,
    /// Like `Copy`, from cached results that differ from this one, but together contain it.
    Derive(Vec<CacheKey>),
    /// The task is not the job's own, but statistics that contain it. The gang writes them only to the
    /// cache, under this key, and a later attempt derives the job's result.
    Precompute(CacheKey),
    /// Another job is computing the result. Meanwhile the gang only checks that the inputs may be read,
    /// so that the copy need not (journal 1983).
    CheckAccess,
}

impl Reuse {
    /// The key under which the attempt writes its result to the cache.
    pub fn kept_under(&self) -> Option<CacheKey> {
        match self {
            Self::Keep(key) | Self::Precompute(key) => Some(*key),
            _ => None,
        }
    }

    /// Whether the attempt shuffles nothing, and so needs no readers and owners.
    pub fn needs_no_gang(&self) -> bool {
        matches!(self, Self::Copy(_) | Self::Derive(_) | Self::Found | Self::CheckAccess)
    }

    /// The cached results that the attempt reads.
    pub fn cached_sources(&self) -> &[CacheKey] {
        match self {
            Self::Copy(key) => std::slice::from_ref(key),
            Self::Derive(keys) => keys,
            _ => &[],
        }
    }
}

/// What decides the order of an attempt's inputs, if its exchange needs a random one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputOrder {
    pub(crate) seed: u64,
    /// The caches by whose homes the inputs are grouped into batches.
    pub(crate) grouped_by: Option<Arc<CachePlacement>>,
}

/// The fixed part of an attempt at a sub-shuffle. [`Assignment`] is the part that changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt<T = Task> {
    /// Identifies the attempt in all messages.
    pub id: AttemptId,
    /// The id of the job that the attempt belongs to.
    pub job: u64,
    /// What to compute.
    pub task: T,
    /// The DEST that the result is committed to.
    pub dest: Location,
    /// The job's fencing token for DEST. A `--sink` job has none, so it cannot write there: its
    /// files are checksummed and discarded.
    pub claim: Option<Claim>,
    /// The user who may fetch the attempt's timeline, if one is to be recorded.
    pub traced_for: Option<String>,
    /// Whether the store has let nodes read every input since the job was submitted, so that cached
    /// data need no check.
    pub is_access_confirmed: bool,
    /// The archives in which a check of one object holds for all, as the operator has declared.
    pub uniform_archives: Vec<Location>,
    /// The node that looks at the source for the leaders of all attempts with these inputs, so that they
    /// share its requests. `None` if the leader looks by itself.
    pub lister: Option<Peer>,
    /// Whether all input is decoded in child processes, since a token's holder may have written it
    /// (journal 2756).
    pub has_untrusted_input: bool,
    /// Whether the job was submitted as an update, so that further ones are to be expected.
    pub may_be_updated: bool,
    /// Whether the attempt fills the cache, or copies from it.
    pub reuse: Reuse,
    /// How the work is cut to fit the gang.
    pub sizing: Sizing,
    /// Input files that have changed since then are checked by their contents.
    pub recent_since: RecentSince,
    /// The nodes that cache input chunks, in the gang or outside it. `None` if there are none.
    pub local_cache: Option<Arc<CachePlacement>>,
    /// Set if an earlier attempt has left checkpoints. This one then reads in the same order.
    pub resumed_order: Option<InputOrder>,
    /// The coordinator's settings, which hold for the whole gang.
    pub tuning: Tuning,
}

impl<T> Attempt<T> {
    /// The same attempt, with another form of its task.
    pub fn with_task<U>(&self, task: U) -> Attempt<U> {
        Attempt {
            id: self.id,
            job: self.job,
            task,
            dest: self.dest.clone(),
            claim: self.claim,
            traced_for: self.traced_for.clone(),
            reuse: self.reuse.clone(),
            is_access_confirmed: self.is_access_confirmed,
            uniform_archives: self.uniform_archives.clone(),
            lister: self.lister.clone(),
            has_untrusted_input: self.has_untrusted_input,
            may_be_updated: self.may_be_updated,
            sizing: self.sizing.clone(),
            recent_since: self.recent_since,
            local_cache: self.local_cache.clone(),
            resumed_order: self.resumed_order.clone(),
            tuning: self.tuning,
        }
    }
}

impl Attempt {
    /// What decides the order of the attempt's inputs.
    pub(crate) fn input_order(&self) -> InputOrder {
        let fresh = || InputOrder { seed: self.id.0, grouped_by: self.local_cache.clone() };
        self.resumed_order.clone().unwrap_or_else(fresh)
    }

    /// Whether the leader alone checks that the inputs may be read, since one object answers for all.
    pub fn leader_checks_access(&self) -> bool {
        self.task.needs_check_of_each_object(&[])
            && !self.task.needs_check_of_each_object(&self.uniform_archives)
    }

    /// The size of the attempt in a message.
    pub fn encoded_bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("an attempt is plain data")
    }
}

/// The part of an attempt that the coordinator may change while it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The attempt that this is about.
    pub attempt: AttemptId,
    /// The node that leads the attempt now.
    pub leader: Peer,
    /// How many leaders the attempt had before this one.
    pub epoch: u32,
    /// How many leaders and coordinators have crashed under the job since it last committed.
    pub crashes: u32,
    /// The attempt's priority for each node's cores and memory. A lower value goes first.
    pub priority: u32,
    /// The attempt's members. Only the leader is told, and for others it is empty.
    pub gang: Vec<Peer>,
}
