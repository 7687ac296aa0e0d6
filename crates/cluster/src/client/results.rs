//! Having the cluster change a result, whose files are the nodes'.

use gridshift_storage::{Deletion, Location, Reader, ResultVersion};

use super::Client;
use crate::{
    Error, JobId,
    protocol::{ClientRequest, ClientResponse, ResultChange},
};

impl Client {
    /// Has the cluster delete the result at `dest`, unless one of its jobs is using it.
    pub async fn delete(&self, dest: &Location) -> Result<Deletion, Error> {
        self.delete_version(dest, self.identify(dest).await?).await
    }

    /// Like [`Self::delete`], but refuses a result that is newer than `version`.
    pub(crate) async fn delete_version(
        &self,
        dest: &Location,
        version: Option<ResultVersion>,
    ) -> Result<Deletion, Error> {
        let unlists = self.has_token && self.account().is_none();
        match self.change(dest, ResultChange::Delete { version, unlists }).await? {
            ClientResponse::Deleted(deletion) => Ok(deletion),
            _ => Err(Error::UnexpectedResponse),
        }
    }

    /// Makes `readers` the only other accounts that may read the result at `dest`.
    pub async fn share(&self, dest: &Location, readers: Vec<Reader>) -> Result<(), Error> {
        self.share_version(dest, self.identify(dest).await?, readers).await
    }

    /// Like [`Self::share`], but refuses a result that is newer than `version`.
    pub(crate) async fn share_version(
        &self,
        dest: &Location,
        version: Option<ResultVersion>,
        readers: Vec<Reader>,
    ) -> Result<(), Error> {
        self.change(dest, ResultChange::Share(version, readers, self.account())).await.map(drop)
    }

    /// Has the cluster give the result at `dest` the name `to`, which an overwrite uses for it. With
    /// `exchanges`, a result of that name gets the name of `dest`. False if that cannot be done.
    pub async fn rename(&self, dest: &Location, to: &str, exchanges: bool) -> Result<bool, Error> {
        let Some(ResultVersion { claim, .. }) = self.identify(dest).await? else {
            return Ok(false);
        };
        match self.change(dest, ResultChange::Rename { claim, to: to.into(), exchanges }).await? {
            ClientResponse::Renamed(is_done) => Ok(is_done),
            _ => Err(Error::UnexpectedResponse),
        }
    }

    /// The newest version in `dest`, by which a change that is late spares the next one.
    pub(crate) async fn identify(&self, dest: &Location) -> Result<Option<ResultVersion>, Error> {
        match self.change(dest, ResultChange::Identify).await? {
            ClientResponse::Identified(version) => Ok(version),
            _ => Err(Error::UnexpectedResponse),
        }
    }

    async fn change(&self, dest: &Location, change: ResultChange) -> Result<ClientResponse, Error> {
        self.call(ClientRequest::Change(JobId(self.host.random()), dest.clone(), change)).await
    }
}
