//! Looking up the versions of a sub-shuffle's input chunks, and checking that they have not changed.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, channel::oneshot, stream};
use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::{Result, Source};
use gridshift_grid::Input;
use gridshift_plan::{AbsentChunks, Origin};
use gridshift_runtime::{Budgets, Buffer, Peer, Priority, ReadState, Scope};
use gridshift_storage::{
    AccessCheck, Location, ManifestSummary, RecentSince, StoreWatch, Version, VersionDigest,
};
use tokio::time::{Instant, sleep};

use super::{Outcome, partly_filled::without, shared_look::Subject, source_check};
use crate::{Attempt, Task, context::WorkerContext};

/// How many inputs' versions a leader looks up at once without a reservation. Each takes about 250
/// bytes.
const UNRESERVED_VERSION_LOOKUPS: u32 = 1024;
/// How many inputs' versions a leader looks up at once if the store lists them in bulk and memory is
/// free.
const MAX_VERSION_LOOKUPS: u32 = 16_384;
/// A bulk listing of the inputs' versions takes at most the memory pool's size divided by this.
const LISTING_MEMORY_DIVISOR: u64 = 4;
/// The memory that a bulk listing takes for each input, with its share of the listing's pages.
const LISTED_INPUT_BYTES: u64 = 2 << 10;
/// The most threads that hash recent files for one leader. Their buffers are not reserved.
const MAX_HASHING_THREADS: usize = 8;
/// How many inputs are hashed under one CPU permit.
const INPUTS_PER_PERMIT: usize = 16;
/// How many inputs are opened at once, to see whether they are there.
pub(super) const CONCURRENT_PROBES: usize = 8;
/// How often the inputs' versions are looked up while a long read lasts (journal 386).
const RECHECK_INTERVAL: Duration = Duration::from_mins(1);
/// The pause after such a lookup is at least this many times as long as the lookup took.
const RECHECK_PAUSE_FACTOR: u32 = 4;

/// The input chunks of one task.
pub struct Inputs<'a> {
    pub(super) source: Arc<dyn Source>,
    pub(super) task: &'a Task,
    pub(super) worker: &'a WorkerContext,
    pub(super) scope: &'a Scope,
    pub(super) recent_since: RecentSince,
    pub(super) priority: &'a Priority,
    /// See [`Attempt::lister`].
    pub(super) lister: Option<&'a Peer>,
    uniform_archives: &'a [Location],
}

impl<'a> Inputs<'a> {
    /// The inputs of `task`, among which files count as recent from `recent_since` on.
    pub fn open(
        worker: &'a WorkerContext,
        scope: &'a Scope,
        task: &'a Task,
        recent_since: RecentSince,
        priority: &'a Priority,
    ) -> Result<Self> {
        let source = worker.open_source(task, recent_since)?;
        Ok(Self {
            source,
            task,
            worker,
            scope,
            recent_since,
            priority,
            lister: None,
            uniform_archives: &[],
        })
    }

    /// The inputs of `attempt`.
    pub fn of_attempt(
        worker: &'a WorkerContext,
        scope: &'a Scope,
        attempt: &'a Attempt,
        priority: &'a Priority,
    ) -> Result<Self> {
        let inputs = Self::open(worker, scope, &attempt.task, attempt.recent_since, priority)?;
        Ok(Self {
            lister: attempt.lister.as_ref(),
            uniform_archives: &attempt.uniform_archives,
            ..inputs
        })
    }

    /// The inputs of another `task` than the attempt's own.
    pub(super) fn of_other(&self, task: &'a Task) -> Result<Self> {
        Self::open(self.worker, self.scope, task, self.recent_since, self.priority)
    }

    /// The key of an input chunk, for messages.
    pub(super) fn name(&self, input: u32) -> String {
        self.source.name(&self.task.sub_shuffle.input(input))
    }

    /// The current version of each input, with the contents of recent files.
    pub async fn versions(&self) -> Result<Vec<Version>> {
        self.with_contents(self.listed().await?).await
    }

    /// The current version of each input, taken in the same way as those of an earlier `digest`. So
    /// files that were recent then are read, even if they are at rest by now.
    pub async fn versions_as_in(&self, digest: &VersionDigest) -> Result<Vec<Version>> {
        self.other_versions_as_in(digest, &[]).await
    }

    /// Like [`Self::versions_as_in`], with the inputs that are `left_out` as absent.
    pub(super) async fn other_versions_as_in(
        &self,
        digest: &VersionDigest,
        left_out: &[u32],
    ) -> Result<Vec<Version>> {
        let count = digest.recent.map_or(0, |recent| recent.count);
        let since = digest.checked_in(self.recent_since);
        let source = self.worker.open_source(self.task, since)?;
        let then = Self { source, recent_since: since, ..*self };
        // If more files count as recent than did then, the digest cannot match, and there may be a
        // whole archive of them. One more is read, so that a single change can still be named.
        then.hash_recent(without(then.listed().await?, left_out), count as usize + 1).await
    }

    /// Adds the contents of recent files to the inputs' `listed` versions.
    pub(super) async fn with_contents(&self, listed: Vec<Version>) -> Result<Vec<Version>> {
        self.hash_recent(listed, usize::MAX).await
    }

    /// Adds their contents to the `versions` of up to `max_inputs` recent files.
    async fn hash_recent(
        &self,
        mut versions: Vec<Version>,
        max_inputs: usize,
    ) -> Result<Vec<Version>> {
        let recent = (0..versions.len()).filter(|&input| versions[input].is_recent());
        let recent: Vec<_> = recent.take(max_inputs).collect();
        let hash = |first: usize| {
            let numbers = recent[first..].iter().take(INPUTS_PER_PERMIT);
            let inputs: Vec<_> =
                numbers.map(|&input| self.task.sub_shuffle.input(input as u32)).collect();
            async move {
                let permit = self.worker.budgets.cpu_permits.acquire(self.priority).await;
                let source = self.source.clone();
                // The thread outlives this future if the job is cancelled, and must then stop too.
                let (waiter, _is_waiting) = oneshot::channel::<()>();
                let hash = move || {
                    let _permit = permit;
                    let wanted = inputs.iter().take_while(|_| !waiter.is_canceled());
                    let each = wanted.map(|input| source.content_version(input));
                    each.collect::<Result<Vec<_>>>()
                };
                self.scope.blocking(hash).await.map(|hashed| (first, hashed))
            }
        };
        let groups = stream::iter((0..recent.len()).step_by(INPUTS_PER_PERMIT));
        let mut groups = groups.map(hash).buffer_unordered(MAX_HASHING_THREADS);
        while let Some((first, hashed)) = groups.try_next().await? {
            for (&input, version) in recent[first..].iter().zip(hashed) {
                versions[input] = version;
            }
        }
        if !recent.is_empty() {
            let label = self.task.sub_shuffle.label.clone();
            Event::RecentInputsChecked { label, inputs: recent.len() }.emit();
        }
        Ok(versions)
    }

    /// The current version of each input, as a listing shows it. Reads no data.
    pub(super) async fn listed(&self) -> Result<Vec<Version>> {
        match Box::pin(self.ask_lister(Subject::Inputs)).await {
            Some(versions) => Ok(versions),
            None => self.listed_here().await,
        }
    }

    /// Like [`Self::listed`], with this node's own requests.
    pub(super) async fn listed_here(&self) -> Result<Vec<Version>> {
        let mut versions = Vec::new();
        let reservation = self.reserve_for_listing();
        let reserved = reservation.as_ref().map_or(0, Buffer::leftover_bytes) / LISTED_INPUT_BYTES;
        let at_once = reserved as usize + UNRESERVED_VERSION_LOOKUPS as usize;
        for inputs in self.in_groups(at_once) {
            versions.extend(self.source.versions(&inputs).await?);
        }
        Ok(versions)
    }

    /// If a source is on a file server, lists the inputs, and returns their versions once any further write
    /// must change those (journal 3842). Nothing may be read before then.
    pub(super) async fn listed_a_tick_ago(&self) -> Result<Option<Vec<Version>>> {
        let inputs = self.task.pipeline.leaves().into_iter().zip(&self.task.arrays);
        let stored = inputs.filter(|(input, array)| {
            matches!(input.origin, Origin::Source { .. }) && !array.is_constant()
        });
        let sources = stored.map(|(_, array)| array.location().clone()).collect();
        if !self.scope.host().is_any_on_file_server(sources).await? {
            return Ok(None);
        }
        let versions = self.listed().await?;
        sleep(gridshift_storage::time_to_next_stamp()).await;
        Ok(Some(versions))
    }

    /// Borrows memory for a bulk listing of the inputs' versions. `None` if the store cannot list
    /// them, they are few enough to need no reservation, or no memory is free.
    fn reserve_for_listing(&self) -> Option<Buffer> {
        let listed = self.task.sub_shuffle.inputs().min(MAX_VERSION_LOOKUPS);
        let more = listed
            .checked_sub(UNRESERVED_VERSION_LOOKUPS)
            .filter(|_| self.source.lists_versions())?;
        let Budgets { memory, buffer_pool, .. } = &*self.worker.budgets;
        let max_bytes = memory.capacity() / LISTING_MEMORY_DIVISOR;
        let reservation =
            memory.try_borrow(max_bytes.min(u64::from(more) * LISTED_INPUT_BYTES), 0)?;
        // The store allocates the memory. An empty buffer holds the reservation, so that the buffer
        // pool counts it and evicts as much free memory.
        Some(buffer_pool.buffer(reservation, 0))
    }

    /// Fails unless all inputs still have the versions that their `manifest` recorded. If only one has
    /// changed, the error names it.
    pub(super) async fn check_committed(&self, manifest: &ManifestSummary) -> Result<(), Outcome> {
        let (versions, label) = (manifest.versions, &self.task.sub_shuffle.label);
        let advice = "Run it again with --update, or write to a new DEST.";
        let inputs = self.task.pipeline.leaves().into_iter().zip(&self.task.arrays);
        let mut stored = inputs.filter(|(input, array)| {
            matches!(input.origin, Origin::Source { .. }) && !array.is_constant()
        });
        let may_not_fill = stored.any(|(input, _)| input.absent_chunks == AbsentChunks::Error);
        let now = self.versions_as_in(&versions).await?;
        if !versions.matches(&now) && !Box::pin(self.were_only_appended_to(manifest)).await? {
            let since = format!("{label} was committed");
            return Err(self.changed(versions.only_change(&now), &since, advice));
        }
        if manifest.may_have_filled && may_not_fill {
            self.check_present().await?;
        }
        Ok(())
    }

    /// Fails if an input chunk is absent that the task may not fill. A version does not tell: the
    /// chunks of a shard or a NetCDF file share one.
    async fn check_present(&self) -> Result<()> {
        let inputs = stream::iter(0..self.task.sub_shuffle.inputs());
        let checks = inputs.map(|input| self.probe(self.source.clone(), input));
        checks.buffered(CONCURRENT_PROBES).try_collect().await
    }

    /// Fails if `source` lacks a chunk of this `input`, and may not fill it.
    pub(super) async fn probe(&self, source: Arc<dyn Source>, input: u32) -> Result<()> {
        let input = self.task.sub_shuffle.input(input);
        let permit = self.worker.budgets.cpu_permits.acquire(self.priority).await;
        self.scope.blocking(move || (source.check_present(&input), permit).0).await
    }

    /// Fails if the store denies reading an input with one of these `numbers`. Like reads, the requests
    /// wait for the attempt's turn at the store.
    pub async fn check_readable(&self, numbers: Range<u32>) -> Result<()> {
        let budgets = &self.worker.budgets;
        let turn = budgets.priority_gate.enter(self.priority.clone());
        if self.task.needs_check_of_each_object(self.uniform_archives) {
            turn.set_store(self.scope.host().stores().store_id(self.task.arrays[0].location()));
            turn.set_state(ReadState::Reading);
        }
        let check = AccessCheck::new(budgets.capacity.fetch_limits(turn), self.uniform_archives);
        let (end, len) = (numbers.end, UNRESERVED_VERSION_LOOKUPS as usize);
        for first in numbers.step_by(len) {
            let inputs = (first..end).take(len).map(|input| self.task.sub_shuffle.input(input));
            self.source.check_readable(&inputs.collect::<Vec<_>>(), &check).await?;
        }
        Ok(())
    }

    /// All inputs in order, `len` at a time.
    fn in_groups(&self, len: usize) -> impl Iterator<Item = Vec<Input>> + Send {
        let (sub_shuffle, count) = (&self.task.sub_shuffle, self.task.sub_shuffle.inputs());
        let group = move |first| (first..count).take(len).map(|input| sub_shuffle.input(input));
        (0..count).step_by(len).map(move |first| group(first).collect())
    }

    /// Fails if the source's metadata or labels no longer match the plan.
    pub(super) async fn check_metadata(&self) -> Result<(), Outcome> {
        if Box::pin(self.ask_lister(Subject::Metadata)).await.is_some() {
            return Ok(());
        }
        for array in &self.task.arrays {
            source_check::check(self.worker, self.scope.host(), array).await?;
        }
        Ok(())
    }

    /// Fails, naming a chunk, unless all inputs are still listed with these `versions`. If the change
    /// looks like an append it returns that failure, for the case that it is more.
    pub(super) async fn check(&self, versions: &[Version]) -> Result<Option<Outcome>, Outcome> {
        let advice = "Run the same command again once the source is at rest.";
        let now = self.listed().await?;
        let input = (0..now.len()).find(|&input| versions.get(input) != Some(&now[input]));
        if input.is_none() {
            return Ok(None);
        }
        let changed = self.changed(input, "the job began", advice);
        let is_append = Box::pin(self.look_appended_to(versions, now)).await?;
        if is_append { Ok(Some(changed)) } else { Err(changed) }
    }

    /// Returns once an input is missing, or no longer as it was `listed`, so that a long read does not
    /// go on in vain. Other errors are left to the readers.
    pub(super) async fn watch(&self, listed: &OnceLock<Vec<Version>>) -> Outcome {
        let (mut pause, mut are_present) = (RECHECK_INTERVAL, false);
        loop {
            sleep(pause).await;
            let Some(versions) = listed.get() else { continue };
            let began = Instant::now();
            let look = async {
                if !are_present {
                    self.check_listed().await?;
                    are_present = true;
                }
                self.check(versions).await
            };
            // Answers to these lookups must not hide that the attempt's reads get none.
            if let Err(Outcome::Failed(why)) = StoreWatch::over(None, look).await
                && matches!(why.kind, FailureKind::MissingInput | FailureKind::SourceChanged)
            {
                return Outcome::Failed(why);
            }
            pause = RECHECK_INTERVAL.max(RECHECK_PAUSE_FACTOR * began.elapsed());
        }
    }

    /// Fails if a listing shows that an input is missing.
    async fn check_listed(&self) -> Result<()> {
        for inputs in self.in_groups(UNRESERVED_VERSION_LOOKUPS as usize) {
            self.source.check_listed(&inputs).await?;
        }
        Ok(())
    }

    /// The outcome if this `input` has changed, or else several.
    pub(super) fn changed(&self, input: Option<usize>, since: &str, advice: &str) -> Outcome {
        let name = input.map(|input| self.name(input as u32));
        let what = name
            .as_ref()
            .map_or("several input chunks have".into(), |name| format!("input chunk {name} has"));
        let message = format!("{what} changed since {since}\n  {advice}");
        Outcome::Failed(Failure {
            objects: Vec::from_iter(name),
            ..Failure::new(FailureKind::SourceChanged, message)
        })
    }
}
