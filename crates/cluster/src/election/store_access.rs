//! Tells a store that fails only this node from one that fails every node (journals 026 and 411).
//!
//! A wrong key, a lost route or a clock that S3 rejects is one machine's problem, and another node
//! should coordinate. A bucket that is closed to all is the job's problem, and no failover would help.
//! A check at start-up cannot replace this, since each job names its own stores (journal 065).

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::join_all, stream::FuturesUnordered};
use gridshift_failure::Failure;
use gridshift_formats::ACCESS_PROBE_KEY;
use gridshift_runtime::{Host, NodeId, Peer, Rpc};
use gridshift_storage::{BOOKKEEPING, Error as StoreError, Location, panics, read_start};
use gridshift_tuning::Timeouts;
use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt, PutPayload, path::Path as Key};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Error, Submission, protocol::CheckStoreAccess};

/// How many other nodes a coordinator asks whether they can use a store (journal 026).
pub(crate) const STORE_ACCESS_SAMPLE_NODES: usize = 32;
/// A node is sick if it has no answer in this time, while another has.
pub(crate) const NODE_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// How often in a row a coordinator must fail to use a store before it asks other nodes.
const FAILED_PROBES: usize = 2;
/// How much of an object is read or written to test its store: more than fits in a jumbo frame, and
/// little enough for a slow link.
const PROBED_BYTES: usize = 16 << 10;

/// What a coordinator needs of a store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StoreAccess {
    Read(Location),
    /// Only a bucket is tested with a write. A file system is asked, since a write would make DEST as
    /// a folder, without the rights that its claim gives it.
    Write(Location),
    /// The first bytes of this object. A store may answer for metadata and not for chunks, and a path
    /// may lose only large packets.
    Fetch(Location),
    /// The first page of this folder's listing, which may be large too.
    List(Location),
}

impl StoreAccess {
    /// Whether this node has all of `needs`.
    pub async fn has_all(host: &dyn Host, needs: &[Self]) -> bool {
        let probes = needs.iter().map(|need| panics::catch_async(need.is_lacking(host)));
        join_all(probes).await.iter().all(|is_lacking| matches!(is_lacking, Ok(false)))
    }

    pub fn location(&self) -> &Location {
        let (Self::Read(location)
        | Self::Write(location)
        | Self::Fetch(location)
        | Self::List(location)) = self;
        location
    }

    /// What to test after `error` of work in `dest`. That includes what could not be read there.
    pub fn in_dest(dest: &Location, error: &Failure) -> Vec<Self> {
        let objects =
            error.objects.iter().filter_map(|name| object_named(name, dest.is_confined()));
        let unread = objects.filter(|object| object.is_within(dest)).take(1);
        let reads = unread.flat_map(|object| [Self::Fetch(object.clone()), Self::List(object)]);
        [Self::Write(dest.clone())].into_iter().chain(reads).collect()
    }

    /// Whether this repeats a request that has failed. The others test a store as a whole.
    fn is_repeat(&self) -> bool {
        matches!(self, Self::Fetch(_) | Self::List(_))
    }

    /// Makes the read that tests this need. An absent object is an answer too.
    pub async fn try_read(&self, host: &dyn Host) -> Result<(), StoreError> {
        let (folder, name) = match self {
            Self::Fetch(object) if let Some(in_folder) = object.split_name() => in_folder,
            _ => (self.location().clone(), ACCESS_PROBE_KEY),
        };
        // A computed source has no store.
        let Ok(store) = host.store(&folder) else { return Ok(()) };
        let read = async {
            let key = Key::parse(name)?;
            match self {
                Self::Fetch(_) => read_start(&*store, &key, PROBED_BYTES).await,
                // A file system would walk all the folders below.
                Self::List(folder) if folder.as_path().is_some() => {
                    store.list_with_delimiter(None).await.map(drop)
                }
                Self::List(_) => store.list(None).try_next().await.map(drop),
                _ => store.head(&key).await.map(drop),
            }
        };
        match read.await {
            Ok(()) | Err(NotFound { .. }) => Ok(()),
            Err(cause) => Err(StoreError::store("read", self.location(), cause)),
        }
    }

    /// Whether the store answers this node at all. A denial is an answer too.
    pub async fn is_answered(&self, host: &dyn Host) -> bool {
        let asking = || format!("asking {}", self.location());
        !panics::as_error(self.try_read(host), asking)
            .await
            .is_err_and(|error| error.is_transient())
    }

    async fn is_lacking(&self, host: &dyn Host) -> bool {
        match self {
            // An error does not tell whether it names a file or a folder, and no node can read one as the other.
            Self::Fetch(_) | Self::List(_) => self
                .try_read(host)
                .await
                .is_err_and(|error| error.is_transient() || error.is_denial()),
            _ if self.try_read(host).await.is_err() => true,
            Self::Read(_) => false,
            Self::Write(location) if location.as_path().is_some() => {
                host.stores().is_read_only(location).await
            }
            Self::Write(location) => match host.store(location) {
                Ok(store) => write_and_delete(&*store, host.random()).await.is_err(),
                Err(_) => false,
            },
        }
    }
}

/// The stores that a coordinator uses to accept a submission.
pub(crate) struct StoreNeeds {
    sources: Vec<Location>,
    dest: Option<Location>,
}

impl StoreNeeds {
    pub fn of(submission: &Submission) -> Self {
        let Submission { source, dest, request, sink, .. } = submission;
        let others = request.other_sources().into_iter().filter_map(|other| other.parse().ok());
        let as_own = |other: Location| if source.is_confined() { other.confined() } else { other };
        let sources = others.map(as_own).chain([source.clone()]).collect();
        Self { sources, dest: (!sink).then(|| dest.clone()) }
    }

    /// All the sources, and then DEST.
    pub fn into_locations(self) -> impl Iterator<Item = Location> {
        self.sources.into_iter().chain(self.dest)
    }

    /// The object that a message calls `name`, with the job's rights. `None` if it lies in DEST.
    pub fn input_object(&self, name: &str) -> Option<Location> {
        let object = object_named(name, self.sources.iter().any(Location::is_confined))?;
        self.dest.as_ref().is_none_or(|dest| !object.is_within(dest)).then_some(object)
    }

    /// Whether the job may read `object`. An error can name any that a user's metadata refers to.
    fn permits(&self, object: &Location) -> bool {
        !object.is_confined()
            || self.sources.iter().any(|source| object.is_within(&folder_of(source)))
    }

    /// What to test after `error`. Nothing is written to a DEST that the submission has not reached.
    pub fn after(self, error: &Error) -> Vec<StoreAccess> {
        let failure = Failure::from(error);
        let named: Vec<_> =
            failure.objects.iter().filter_map(|object| self.input_object(object)).collect();
        let unread = named.iter().find(|object| self.permits(object)).cloned();
        // Other sources may need no listing, and so be closed to it.
        let unlisted = self.sources.iter().filter(|source| {
            source.can_list() && (source.split_glob().is_some() || named.contains(source))
        });
        let mut needs: Vec<_> = unlisted.map(folder_of).map(StoreAccess::List).collect();
        needs.extend(unread.map(StoreAccess::Fetch));
        needs.extend(self.sources.into_iter().map(StoreAccess::Read));
        match self.dest {
            Some(dest)
                if failure.objects.iter().any(|object| object.starts_with(&dest.to_string())) =>
            {
                needs.extend(StoreAccess::in_dest(&dest, &failure));
            }
            dest => needs.extend(dest.map(StoreAccess::Read)),
        }
        needs
    }
}

/// The object that a message calls `name`, if that is one.
fn object_named(name: &str, is_confined: bool) -> Option<Location> {
    let object: Location =
        name.parse().ok().filter(|_| name.starts_with('/') || name.contains("://"))?;
    Some(if is_confined { object.confined() } else { object })
}

/// The folder that holds all files of `source`.
fn folder_of(source: &Location) -> Location {
    source.split_glob().map_or(source.clone(), |glob| glob.0)
}

async fn write_and_delete(store: &dyn ObjectStore, random: u64) -> object_store::Result<()> {
    let key = format!("{BOOKKEEPING}/probe-{random:016x}").into();
    store.put(&key, PutPayload::from(vec![0; PROBED_BYTES])).await?;
    store.delete(&key).await
}

/// If this node lacks any of `needs`, one of the `other_nodes` that has them all. Only the first few
/// of those are asked. They are a fair sample, since ids are random.
///
/// A request is repeated only if this node passes all other tests.
pub(crate) async fn better_coordinator(
    host: &dyn Host,
    needs: Vec<StoreAccess>,
    timeouts: Timeouts,
    other_nodes: Vec<Peer>,
) -> Option<NodeId> {
    other_nodes.first()?;
    let is_lacking = async |needs: &[StoreAccess]| {
        for _ in 0..FAILED_PROBES {
            if timeout(timeouts.rpc(), StoreAccess::has_all(host, needs)).await == Ok(true) {
                return false;
            }
        }
        true
    };
    let (objects, mut needs): (Vec<_>, Vec<_>) =
        needs.into_iter().partition(StoreAccess::is_repeat);
    if !is_lacking(&needs).await {
        if !is_lacking(&objects).await {
            return None;
        }
        needs.extend(objects);
    }
    let check = &CheckStoreAccess(needs);
    let ask = |peer: Peer| async move {
        check.call(host, &peer.address, timeouts.rpc()).await.ok()?.then_some(peer.id)
    };
    let sample = other_nodes.into_iter().take(STORE_ACCESS_SAMPLE_NODES);
    sample.map(ask).collect::<FuturesUnordered<_>>().filter_map(std::future::ready).next().await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use gridshift_plan::LogicalPlan;
    use object_store::{
        chunked::ChunkedStore,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_chunk_that_comes_at_a_kilobyte_a_second_passes_its_probe() {
        let config =
            ThrottleConfig { wait_get_per_byte: Duration::from_millis(1), ..Default::default() };
        let store = ThrottledStore::new(ChunkedStore::new(Arc::new(InMemory::new()), 1024), config);
        let key = Key::from("chunk");
        store.put(&key, vec![0; 1 << 20].into()).await.unwrap();
        assert!(matches!(
            timeout(Duration::from_secs(20), read_start(&store, &key, PROBED_BYTES)).await,
            Ok(Ok(()))
        ));
    }

    #[test]
    fn a_job_needs_its_other_sources_too() {
        let request = r#"{"version": 3, "operators": [
            {"op": "scan", "variables": ["t2m"], "source": "/second"},
            {"op": "write", "outputs": [{"input": 0}]}]}"#;
        let submission = Submission {
            source: "/first".parse().unwrap(),
            dest: "/dest".parse().unwrap(),
            request: LogicalPlan::from_json(request).unwrap(),
            user: None,
            sink: false,
            trace: false,
            fill: false,
            mode: gridshift_storage::WriteMode::Resume,
            allows_loss: false,
            allows_feedback: true,
            reuse: true,
        };
        let needed = StoreNeeds::of(&submission).into_locations().map(|at| at.to_string());
        assert_eq!(needed.collect::<Vec<_>>(), ["/second", "/first", "/dest"]);
    }
}
