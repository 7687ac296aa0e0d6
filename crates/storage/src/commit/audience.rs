//! What a result's list of permissions does not tell about its readers (journal 3150).
//!
//! A *repeater* is an account that was let in only because its user has repeated the result's request.
//! That shows that they could compute these values, so they stay only until the values change.

use std::{
    collections::BTreeSet,
    io::{self, Read},
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Destination, pass::Pass, records::layout};
use crate::{
    Result, acl,
    fs::{OpenRoot, if_found},
};

/// Has room for all accounts of the longest list of permissions.
const MAX_RECORD_BYTES: u64 = 128 << 10;

/// The record of one result's readers. Most results have none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Audience {
    repeaters: BTreeSet<u32>,
}

impl Audience {
    /// The record of the claim `id` in the open DEST `root`.
    fn read(root: &OpenRoot, id: u64) -> io::Result<Self> {
        read_record(root, layout::readers(id).as_ref())
    }

    fn write(&self, root: &OpenRoot, id: u64) -> io::Result<()> {
        root.replace(layout::readers(id).as_ref(), serde_json::to_vec(self)?)
    }

    /// Records that the result has no repeaters, and voids its pass.
    pub fn renew(root: &OpenRoot, id: u64) -> io::Result<()> {
        Pass::draw(root, id)?;
        Self::default().write(root, id)
    }
}

/// The record `key` of a result, or the default if it has none that can be decoded.
pub(super) fn read_record<T: Default + DeserializeOwned>(
    root: &OpenRoot,
    key: &str,
) -> io::Result<T> {
    let mut bytes = Vec::new();
    if let Some(file) = if_found(root.find(key).and_then(|record| record.open()))? {
        file.take(MAX_RECORD_BYTES).read_to_end(&mut bytes)?;
    }
    Ok(serde_json::from_slice(&bytes).unwrap_or_default())
}

impl Destination {
    /// Lets the account `uid` read these values of the result, unless it has shown by one of its
    /// `passes` that it can. The id of a group that may read counts too: a false one only forfeits access.
    pub async fn admit_repeater(&self, uid: u32, passes: Vec<u64>) -> Result<()> {
        let admit = move |root: &OpenRoot, id| {
            let (folder, mut audience) = (root.open_folder()?, Audience::read(root, id)?);
            let is_member =
                acl::reading_groups(&folder)?.into_iter().any(|gid| passes.contains(&gid.into()));
            if is_member || passes.contains(&Pass::of(root, id)?) {
                return Ok(());
            }
            acl::add_guest(&folder, uid, |named| {
                audience.repeaters = &audience.repeaters & named;
                audience.repeaters.insert(uid);
                audience.write(root, id)
            })
        };
        self.in_result("set the permissions of", admit).await.map(drop)
    }

    /// Shuts out the repeaters of a result that is about to change. Only the nodes' account can do that,
    /// so any other is refused if there are some.
    pub async fn shut_out_repeaters(&self) -> Result<()> {
        let shut_out = |root: &OpenRoot, id| {
            let Audience { repeaters, .. } = Audience::read(root, id)?;
            if repeaters.is_empty() {
                return Ok(repeaters);
            }
            let left = acl::remove_readers(&root.open_folder()?, &repeaters)?;
            if left.is_empty() {
                Audience::renew(root, id)?;
            }
            Ok(left)
        };
        let left = self.in_result("set the permissions of", shut_out).await?.unwrap_or_default();
        if left.is_empty() {
            return Ok(());
        }
        Err(self.occupied(format!(
            "is not changed: the accounts {left:?} may read it only because they have repeated its \
             request\n  Say who is to read it from now on, with `gridshift share`."
        )))
    }

    /// Does `work` on the open folder of the result and the id of its claim. `None` if there is no such
    /// result on a file system.
    pub(super) async fn in_result<T: Send + 'static>(
        &self,
        action: &'static str,
        work: impl FnOnce(&OpenRoot, u64) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let dest = self.clone();
        let work = move |root: io::Result<OpenRoot>| {
            let Some(root) = if_found(root)? else { return Ok(None) };
            dest.claim_record_in(&root)?.map(|claim| work(&root, claim.id)).transpose()
        };
        Ok(self.client.in_folder(action, work).await?.flatten())
    }
}
