//! Renaming a result for its user, who may not do that in a sticky folder (journal 3153).

use std::io;

use super::Destination;
use crate::{
    Error, Result,
    fs::{OpenRoot, if_found},
};

impl Destination {
    /// Gives the name `to` to the result in this folder that is called `from` and has the claim `id`.
    /// If it has that name already, nothing is done.
    ///
    /// With `displaced`, the result of that claim gets the name `from` in the same step. This returns false
    /// if `to` is no such result, or if the file system cannot exchange two folders.
    pub async fn rename_result(
        &self,
        (from, id): (String, u64),
        (to, displaced): (String, Option<u64>),
    ) -> Result<bool> {
        let (parent, result) = (self.clone(), self.location().join(&from));
        let rename = move |root: io::Result<OpenRoot>| {
            let root = root?;
            let claim_of = |name: &str| -> io::Result<Option<u64>> {
                let Some(folder) = if_found(root.enter(name))? else { return Ok(None) };
                Ok(parent.claim_record_in(&folder)?.map(|claim| claim.id))
            };
            let standing = claim_of(&to)?;
            if standing == Some(id) {
                return Ok(Some(true));
            }
            if claim_of(&from)? != Some(id) {
                return Ok(None);
            }
            Ok(Some(standing == displaced && root.rename_folder(&from, &to, displaced.is_some())?))
        };
        self.client
            .in_folder("rename a result in", rename)
            .await?
            .flatten()
            .ok_or(Error::NoResult { dest: result })
    }
}
