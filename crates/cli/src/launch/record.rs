//! The launch record, which `up` writes to CLUSTER for nodes that Slurm, Dask or a person will
//! start.
//!
//! Such a node starts only if it can read the record. So a node that does not share CLUSTER fails
//! at once, and does not form a cluster of its own. And once `down` has deleted the record, a
//! launcher that restarts nodes cannot bring them back.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use gridshift_storage::{Error, Location, OsStores, StoreProvider, put_record};
use object_store::{ObjectMeta, ObjectStoreExt, PutOptions, path::Path as Key};

use super::host_name::host_name;
use crate::{options::NodeArgs, output::UsageError};

const FOLDER: &str = "launches";
/// A record holds these words, and the folder in which it was written.
const HEADING: &str = "gridshift launch in ";
const MAX_RECORD_BYTES: u64 = 8 << 10;

/// The name of one run of `up`, such as `slurm-5f3a09c1`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Launch(String);

impl Launch {
    pub const SLURM: &str = "slurm";
    pub const MANUAL: &str = "manual";

    pub async fn record(cluster: &Location, kind: &str) -> Result<Self> {
        let launch = Self(format!("{kind}-{:08x}", rand::random::<u32>()));
        let text = format!("{HEADING}{}", OsStores.resolve_links(cluster).await?);
        let written =
            put_record(&*cluster.open()?, &launch.key(), text.into(), PutOptions::default()).await;
        written.map_err(|cause| Error::store("write to", cluster, cause))?;
        Ok(launch)
    }

    pub async fn all(cluster: &Location) -> Result<Vec<Self>> {
        let listed = cluster.open()?.list(Some(&FOLDER.into())).try_collect::<Vec<_>>().await;
        let records = listed.map_err(|cause| Error::store("list", cluster, cause))?;
        let launch = |record: &ObjectMeta| {
            let launch: Self = record.location.filename()?.parse().ok()?;
            let (kind, number) = launch.0.split_once('-')?;
            // The folder may also hold a user's own files.
            let is_record = [Self::SLURM, Self::MANUAL].contains(&kind)
                && u32::from_str_radix(number, 16).is_ok()
                && record.size <= MAX_RECORD_BYTES;
            is_record.then_some(launch)
        };
        Ok(records.iter().filter_map(launch).collect())
    }

    /// Withdraws one of [`Self::all`], and says whether that has ended the launch. It has not if
    /// `cluster` is a copy, and the folder of the launch still has its own record.
    pub async fn end(&self, cluster: &Location) -> Result<bool> {
        let store = cluster.open()?;
        let bytes = match async { store.get(&self.key()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => return Ok(false),
            read => read.map_err(|cause| Error::store("read", cluster, cause))?,
        };
        let origin = match String::from_utf8_lossy(&bytes).strip_prefix(HEADING) {
            Some(origin) => origin.parse()?,
            None if bytes.is_empty() => cluster.clone(),
            None => return Ok(false),
        };
        self.withdraw(cluster).await?;
        Ok(self.require(&origin).await.is_err())
    }

    /// Deletes the record, so that no more nodes of this launch can start.
    pub async fn withdraw(&self, cluster: &Location) -> Result<()> {
        match cluster.open()?.delete(&self.key()).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(cause) => bail!(Error::store("remove a record from", cluster, cause)),
        }
    }

    /// Fails unless this launch's record is in `cluster`.
    pub async fn require(&self, cluster: &Location) -> Result<()> {
        match cluster.open()?.head(&self.key()).await {
            Ok(_) => Ok(()),
            Err(object_store::Error::NotFound { .. }) => bail!(UsageError(format!(
                "{} does not see the record of launch {self} in {cluster}\n  \
                 Unless `down` has ended it, that folder is not shared with this machine: choose \
                 a CLUSTER on a file system that all nodes share, or on S3.",
                host_name()
            ))),
            Err(cause) => bail!(Error::store("read", cluster, cause)),
        }
    }

    /// Notes which of a site's Slurm clusters has taken the job. The note is not part of the record,
    /// since writing that again could bring it back after a `down`.
    pub async fn note_slurm_cluster(&self, cluster: &Location, name: &str) -> Result<()> {
        let (store, key) = (cluster.open()?, self.slurm_cluster_key());
        let written =
            put_record(&*store, &key, name.to_owned().into(), PutOptions::default()).await;
        written.map_err(|cause| Error::store("write to", cluster, cause))?;
        Ok(())
    }

    /// Removes the note of [`Self::note_slurm_cluster`], if there is one, and returns its name.
    pub async fn take_slurm_cluster(&self, cluster: &Location) -> Result<Option<String>> {
        let (store, key) = (cluster.open()?, self.slurm_cluster_key());
        let name = match async { store.get(&key).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            read => read.map_err(|cause| Error::store("read", cluster, cause))?,
        };
        // A note that stays does no harm: no other launch has this name.
        store.delete(&key).await.ok();
        Ok(Some(String::from_utf8_lossy(&name).into()))
    }

    /// The command line that starts one node of this launch.
    pub fn node_command(&self, cluster: &Location, options: &NodeArgs) -> Result<Vec<String>> {
        let program = std::env::current_exe().context("cannot find this program's own file")?;
        let head = [program.display().to_string(), "node".into(), cluster.to_string()];
        Ok([&head[..], &["--launch".into(), self.to_string()], &options.to_arguments()].concat())
    }

    pub fn is_on_slurm(&self) -> bool {
        self.0.starts_with(Self::SLURM)
    }

    fn key(&self) -> Key {
        Key::from_iter([FOLDER, &self.0])
    }

    fn slurm_cluster_key(&self) -> Key {
        Key::from_iter([FOLDER, &format!("{self}.cluster")])
    }
}

impl FromStr for Launch {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let plain = !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '-');
        plain.then(|| Self(name.to_owned())).ok_or("give the name that `up` printed")
    }
}

impl fmt::Display for Launch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
