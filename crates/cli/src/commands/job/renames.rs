//! The renames of an overwrite. In a sticky folder only a result's owner may make them, and that is the
//! nodes' account (journal 3153).

use std::{io, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, Result};
use gridshift_cluster::Client;
use gridshift_storage::{Error, Location};
use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    io::Errno,
};

use crate::options::ClientArgs;

/// Renames results with this process's rights, or else through the cluster that wrote them.
#[derive(Clone, Copy)]
pub struct Renamer<'a> {
    pub cluster: Option<&'a Location>,
    pub client: &'a ClientArgs,
}

impl Renamer<'_> {
    /// The cluster, if a rename has met this `error` because the folder is the nodes'.
    pub async fn owner_after(self, error: &io::Error) -> Result<Option<Client>> {
        let is_anothers = Errno::from_io_error(error) == Some(Errno::PERM);
        let Some(cluster) = self.cluster.filter(|_| is_anothers) else { return Ok(None) };
        self.client.connect_for_job(cluster).await.map(Some)
    }

    /// Refuses a `dest` that only its owner may rename, if there is no cluster to ask.
    pub fn check_can_move(self, dest: &Path) -> Result<()> {
        const STICKY: u32 = 0o1000;
        let (Ok(result), Some(Ok(folder))) = (dest.metadata(), dest.parent().map(Path::metadata))
        else {
            return Ok(());
        };
        let may_move =
            [0, result.uid(), folder.uid()].contains(&rustix::process::geteuid().as_raw());
        if self.cluster.is_some() || may_move || folder.mode() & STICKY == 0 {
            return Ok(());
        }
        let problem = "is not overwritten: it is another account's, in a sticky folder\n  \
                       If a cluster wrote it for you, give --cluster.";
        Err(Error::Occupied { dest: location_of(dest)?, problem: problem.into() }.into())
    }

    /// Moves the folder `from`, if there is one, to `to`.
    pub async fn rename_any(self, from: &Path, to: &Path) -> Result<()> {
        let is_absent = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        match self.rename(from, to).await {
            Err(error) if error.downcast_ref().is_some_and(is_absent) => Ok(()),
            renamed => renamed,
        }
    }

    /// Moves the folder `from` to `to`.
    pub async fn rename(self, from: &Path, to: &Path) -> Result<()> {
        match std::fs::rename(from, to) {
            Err(error) if self.by_nodes(&error, from, to, false).await? != Some(true) => {
                Err(error.into())
            }
            _ => Ok(()),
        }
    }

    /// Swaps two folders. False if one is absent, or if their file system cannot, as NFS cannot.
    /// So it is in a sticky folder if only one of them is the nodes'.
    pub async fn exchange(self, new: &Path, old: &Path) -> Result<bool> {
        let error = match renameat_with(CWD, new, CWD, old, RenameFlags::EXCHANGE) {
            Ok(()) => return Ok(true),
            Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => return Ok(false),
            Err(Errno::PERM) if old.metadata()?.uid() != new.metadata()?.uid() => return Ok(false),
            Err(error) => error.into(),
        };
        Ok(self.by_nodes(&error, new, old, true).await?.ok_or(error)?)
    }

    /// See [`Client::rename`]. `None` if the nodes could do nothing about the `error`.
    async fn by_nodes(
        self,
        error: &io::Error,
        from: &Path,
        to: &Path,
        exchanges: bool,
    ) -> Result<Option<bool>> {
        let Some(nodes) = self.owner_after(error).await? else { return Ok(None) };
        let name = to.file_name().unwrap_or_default().to_string_lossy();
        Ok(Some(nodes.rename(&location_of(from)?, &name, exchanges).await?))
    }
}

pub fn location_of(path: &Path) -> Result<Location> {
    Ok(path.to_str().context("the path is not valid UTF-8")?.parse()?)
}
