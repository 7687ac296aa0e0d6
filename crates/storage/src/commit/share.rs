//! Changing who may read a result, and never a later one in its DEST (journal 683).

use std::io;

use super::{Destination, audience::Audience, records::layout};
use crate::{
    Error, Reader, Result, acl,
    fs::{OpenRoot, if_found},
};

impl Destination {
    /// Makes `readers` the only other accounts that may read the result with the claim `id`, which
    /// must lie on a file system. `uid` is the account of the user who asks.
    pub async fn share(
        &self,
        id: Option<u64>,
        readers: Vec<Reader>,
        uid: Option<u32>,
    ) -> Result<()> {
        let id = id.ok_or_else(|| Error::NoResult { dest: self.location().clone() })?;
        let dest = self.clone();
        // An overwrite gives DEST's path to another folder, so this one is held open.
        let share = move |root: io::Result<OpenRoot>| {
            let Some(root) = if_found(root)? else { return Ok(false) };
            let has_claim = || {
                dest.claim_record_in(&root).map(|claim| claim.is_some_and(|claim| claim.id == id))
            };
            if !has_claim()? {
                return Ok(false);
            }
            let folder = root.open_folder()?;
            // Jobs up to 0.7.0 left the files of earlier stages open to all who may enter the result.
            if let Some(stages) = if_found(root.enter(layout::intermediates(id).as_ref()))?
                && let stages = stages.open_folder()?
                && acl::was_made_private(&stages)?
            {
                acl::keep_only_writers(&stages)?;
            }
            acl::set_readers(&folder, &readers, uid)?;
            // A deletion that cannot remove the folder leaves it to the next result.
            let is_same = has_claim()?;
            if is_same {
                Audience::renew(&root, id)?;
            } else {
                acl::set_readers(&folder, &[], uid)?;
            }
            Ok(is_same)
        };
        match self.client.in_folder("set the permissions of", share).await? {
            Some(true) => Ok(()),
            _ => Err(self.occupied("was deleted or replaced meanwhile, and is not shared".into())),
        }
    }
}
