//! What a leader does about [partly filled inputs](crate::appends), which an append rewrites.

use std::{ops::Add, time::Duration};

use futures::future::OptionFuture;
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::InputRead;
use gridshift_grid::Region;
use gridshift_storage::{FetchLimits, ManifestSummary, PartlyFilled, Version};
use tokio::time::timeout;

use super::{Inputs, Outcome};
use crate::{
    Task,
    appends::{PartlyFilledHashes, element_hash, without_version},
    receipts::Receipt,
};

/// How long a node waits for the memory to read one input again, before another node is asked.
const MAX_MEMORY_WAIT: Duration = Duration::from_secs(30);

/// `versions`, with the inputs that are `left_out` as absent.
pub(super) fn without(mut versions: Vec<Version>, left_out: &[u32]) -> Vec<Version> {
    for &input in left_out {
        versions[input as usize] = Version::ABSENT;
    }
    versions
}

/// The sum of the hashes in all `receipts`.
pub(super) fn hashes_of(receipts: &[Receipt]) -> PartlyFilledHashes {
    receipts.iter().map(|own| own.read.partly_filled).fold(PartlyFilledHashes::default(), Add::add)
}

impl Inputs<'_> {
    /// What a manifest records of inputs in these `versions`, if the readers' element hashes add up to
    /// `elements`.
    pub async fn record_partly_filled(
        &self,
        versions: &[Version],
        elements: u64,
    ) -> Option<PartlyFilled> {
        if elements == 0 {
            return None;
        }
        let others = without(versions.to_vec(), &self.partly_filled().await);
        Some(PartlyFilled { other_versions: Version::digest(&others), elements })
    }

    /// Whether only partly filled inputs have changed since `manifest` was made, and none in what was
    /// used of it.
    pub(super) async fn were_only_appended_to(
        &self,
        manifest: &ManifestSummary,
    ) -> Result<bool, Outcome> {
        let digest = &manifest.versions;
        let Some(recorded) = digest.partly_filled else { return Ok(false) };
        let inputs = self.partly_filled().await;
        let others = self.other_versions_as_in(digest, &inputs).await?;
        if Version::digest(&others) != recorded.other_versions {
            return Ok(false);
        }
        if manifest.hashed_with.is_empty() {
            return Ok(self.hash_elements(&inputs).await?.0 == recorded.elements);
        }
        let mut sum = 0_u64;
        for &key in &manifest.hashed_with {
            let Some(sub_shuffle) = self.worker.cache.sub_shuffle_of(key, self.task).await else {
                return Ok(false);
            };
            let task = Task { sub_shuffle, ..self.task.clone() };
            let cached = self.of_other(&task)?;
            sum = sum.wrapping_add(cached.hash_elements(&cached.partly_filled().await).await?.0);
        }
        Ok(sum == recorded.elements)
    }

    /// If an append has come since the first read, reads the partly filled inputs again. It fails with
    /// `appended` unless their elements are those that the readers had. Otherwise `versions` gets the
    /// new ones, and the `receipts` count those inputs as absent. Returns their numbers.
    pub(super) async fn adopt_append(
        &self,
        receipts: &mut [Receipt],
        versions: &mut [Version],
        appended: Option<Outcome>,
    ) -> Result<Vec<u32>, Outcome> {
        let read = hashes_of(receipts);
        if read == PartlyFilledHashes::default() {
            return appended.map_or(Ok(Vec::new()), Err);
        }
        let inputs = self.partly_filled().await;
        // Readers may have begun before this leader first looked, and so before an append.
        if appended.is_none()
            && (read.without_versions == self.without_versions(&inputs, versions).await
                || !self.has_new_metadata().await?)
        {
            return Ok(Vec::new());
        }
        let now = self.hash_elements(&inputs).await.ok().filter(|now| now.0 == read.elements);
        let Some((_, now)) = now else { return appended.map_or(Ok(Vec::new()), Err) };
        for (&input, version) in inputs.iter().zip(now) {
            versions[input as usize] = version;
        }
        for Receipt { read, .. } in receipts {
            read.version_hashes =
                read.version_hashes.wrapping_add(read.partly_filled.without_versions);
        }
        Ok(inputs)
    }

    /// What readers add up as `without_versions`, if they read `inputs` in these `versions`.
    async fn without_versions(&self, inputs: &[u32], versions: &[Version]) -> u64 {
        let sub_shuffle = self.task.sub_shuffle.clone();
        let inputs: Vec<_> = inputs.iter().map(|&at| (at, versions[at as usize])).collect();
        let of_input = move |(number, version)| {
            let tiles = sub_shuffle.tiles_of(number).count() as u64;
            without_version(number, version).wrapping_mul(tiles)
        };
        self.scope
            .blocking(move || inputs.into_iter().map(of_input).fold(0, u64::wrapping_add))
            .await
    }

    /// Whether only partly filled inputs differ `now` from how they were `listed`, with new metadata.
    pub(super) async fn look_appended_to(
        &self,
        listed: &[Version],
        now: Vec<Version>,
    ) -> Result<bool, Outcome> {
        let inputs = self.partly_filled().await;
        Ok(without(now, &inputs) == without(listed.to_vec(), &inputs)
            && self.has_new_metadata().await?)
    }

    /// Whether the metadata has been written to. Fails if its meaning has changed.
    async fn has_new_metadata(&self) -> Result<bool, Outcome> {
        for array in &self.task.arrays {
            if !array.is_untouched(self.scope.host().stores()).await? {
                return self.check_metadata().await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// The numbers of the partly filled inputs.
    pub async fn partly_filled(&self) -> Vec<u32> {
        let (source, sub_shuffle) = (self.source.clone(), self.task.sub_shuffle.clone());
        let is_partly_filled =
            move |input: &u32| source.is_partly_filled(&sub_shuffle.input(*input));
        let all = 0..self.task.sub_shuffle.inputs();
        self.scope.blocking(move || all.filter(is_partly_filled).collect()).await
    }

    /// Reads `inputs` one by one, and adds up their element hashes as readers do: once for each tile.
    /// Also returns the versions that were read.
    async fn hash_elements(&self, inputs: &[u32]) -> Result<(u64, Vec<Version>), Outcome> {
        let (mut sum, mut versions) = (0_u64, Vec::new());
        for &number in inputs {
            let hash = move |task: &Task, _, decoded: &[u8]| {
                let tiles = task.sub_shuffle.tiles_of(number).count() as u64;
                element_hash(task, number, decoded).wrapping_mul(tiles)
            };
            let (hash, version) = self.read_again(number, None, false, hash).await?;
            sum = sum.wrapping_add(hash);
            versions.push(version);
        }
        Ok((sum, versions))
    }

    /// Returns what `measure` makes of the elements of the input `number`, and the version that was read.
    /// The source counts missing values in the map's region `counted`.
    /// A child decodes them unless the input `is_trusted`, since nothing would trace a crash here to its input.
    pub(super) async fn read_again<T: Send + 'static>(
        &self,
        number: u32,
        counted: Option<Region>,
        is_trusted: bool,
        measure: impl FnOnce(&Task, InputRead, &[u8]) -> T + Send + 'static,
    ) -> Result<(T, Version), Outcome> {
        let (task, budgets) = (self.task.clone(), &self.worker.budgets);
        let stride = task.sub_shuffle.largest_input_elements() * task.pipeline.element_bytes();
        let bytes = stride + self.source.read_memory(1, stride).total_bytes(1);
        let reserving = budgets.memory_queue.reserve(bytes, self.priority);
        let fits = bytes <= budgets.memory.capacity();
        let Some(Ok(reservation)) =
            OptionFuture::from(fits.then(|| timeout(MAX_MEMORY_WAIT, reserving))).await
        else {
            let problem = "no node has the memory to tell an append to the source from a change";
            return Err(Outcome::Resigned(Failure::new(FailureKind::SourceChanged, problem)));
        };
        // An empty buffer holds the reservation, so that the buffer pool evicts as much.
        let room = budgets.buffer_pool.buffer(reservation, 0);
        let permit = budgets.cpu_permits.acquire(self.priority).await;
        let (source, sources, since) =
            (self.source.clone(), self.worker.sources.clone(), self.recent_since);
        let read = move || {
            let (_held, mut decoded) = ((room, permit), vec![0; stride as usize]);
            let (inputs, limits) = ([task.sub_shuffle.input(number)], FetchLimits::default());
            let (into, work) = ((&mut *decoded, stride as usize), (&mut vec![], &mut vec![]));
            let buffers = source.fetch_for_read(&inputs, None, into, work, limits)?;
            let reads = if is_trusted {
                source.read_and_count(&inputs, buffers, counted.as_ref())
            } else {
                let encode_task = || task.encode_for_child(since);
                sources.read_in_child(&*source, &encode_task, &inputs, buffers, counted.as_ref())
            };
            reads.map(|reads| (measure(&task, reads[0], &decoded), reads[0].version))
        };
        Ok(self.scope.blocking(read).await?)
    }
}
