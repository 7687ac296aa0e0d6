//! Crash markers: records of what is being read, which remain if the reader crashes.
//!
//! ```text
//!   crash-markers/JOB.SUB_SHUFFLE.NUMBER    the inputs that one reader has begun to read
//! ```
//!
//! A poison input soon kills the leaders and coordinators too, and with them the count of its
//! crashes. So once a job has lost a few of those, its readers write a marker in CLUSTER before
//! each read, and remove it afterwards. The next leader reads first the inputs that remaining
//! markers name. A lost marker costs one more crash (journals 034 and 045).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, PutOptions, path::Path};
use tokio::time::timeout;

use crate::{Purpose, commit::records::envelope, fs::NoSync};

/// How long writing, removing or counting crash markers may take before it is skipped.
const CRASH_MARKER_TIMEOUT: Duration = Duration::from_secs(2);
/// How many crash markers a leader reads at once.
const CONCURRENT_MARKER_READS: usize = 32;

/// The crash markers of one cluster.
#[derive(Clone, Debug)]
pub struct CrashMarkers(Arc<dyn ObjectStore>);

/// A job's id, and the index of one of its sub-shuffles.
type SubShuffleId = (u64, u64);

impl CrashMarkers {
    /// `store` must be rooted at the markers' own folder.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self(store)
    }

    /// Writes a marker for `inputs` under the unique `number`, awaits `reading`, and removes the
    /// marker.
    pub async fn during<T>(
        &self,
        id: SubShuffleId,
        number: u64,
        inputs: &[u32],
        reading: impl Future<Output = T>,
    ) -> T {
        let key = Path::from(format!("{}{number:016x}", prefix(id)));
        let mut options = PutOptions::default();
        options.extensions.insert(NoSync);
        options.extensions.insert(Purpose::Record);
        let writing = self.0.put_opts(&key, envelope::encode(&inputs).into(), options);
        timeout(CRASH_MARKER_TIMEOUT, writing).await.ok();
        let outcome = reading.await;
        timeout(CRASH_MARKER_TIMEOUT, self.0.delete(&key)).await.ok();
        outcome
    }

    /// For each input of a sub-shuffle, the number of readers that began it and never finished.
    pub async fn left_by(&self, id: SubShuffleId) -> BTreeMap<u32, u32> {
        let (prefix, mut readers) = (prefix(id), BTreeMap::new());
        let counting = async {
            let keys = self.keys().await.filter(|key| key.as_ref().starts_with(&prefix));
            let mut markers =
                stream::iter(keys).map(|key| self.read(key)).buffered(CONCURRENT_MARKER_READS);
            while let Some(inputs) = markers.next().await {
                for input in inputs.into_iter().flatten() {
                    *readers.entry(input).or_default() += 1;
                }
            }
        };
        timeout(CRASH_MARKER_TIMEOUT, counting).await.ok();
        readers
    }

    /// Removes the markers of the jobs that have ended.
    pub async fn remove_ended(&self, is_open: impl Fn(u64) -> bool) {
        for key in self.keys().await {
            let job = key.as_ref().split('.').next().map(|job| u64::from_str_radix(job, 16));
            if matches!(job, Some(Ok(job)) if !is_open(job)) {
                self.0.delete(&key).await.ok();
            }
        }
    }

    async fn keys(&self) -> impl Iterator<Item = Path> + use<> {
        let listing = self.0.list_with_delimiter(None).await;
        listing.into_iter().flat_map(|listing| listing.objects).map(|object| object.location)
    }

    async fn read(&self, key: Path) -> Option<Vec<u32>> {
        envelope::decode(&self.0.get(&key).await.ok()?.bytes().await.ok()?).ok()
    }
}

fn prefix((job, sub_shuffle): SubShuffleId) -> String {
    format!("{job:016x}.{sub_shuffle}.")
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_reader_that_dies_leaves_a_marker_and_only_while_its_job_is_open() {
        let markers = CrashMarkers::new(Arc::new(InMemory::new()));
        markers.during((1, 1), 0, &[3, 4], ready(())).await;
        for (id, number, inputs) in [((1, 1), 1, [4, 5]), ((1, 1), 2, [5, 6]), ((1, 10), 3, [5, 7])]
        {
            assert!(markers.during(id, number, &inputs, pending::<()>()).now_or_never().is_none());
        }
        markers.remove_ended(|job| job == 1).await;
        assert_eq!(markers.left_by((1, 1)).await, [(4, 1), (5, 2), (6, 1)].into());
        markers.remove_ended(|job| job == 2).await;
        assert!(markers.left_by((1, 1)).await.is_empty());
    }
}
