//! A *pass* is a number that only a reader of a result can know (journals 3152 and 3560). A token is tied
//! to no account, so its holder shows the pass to have the nodes read a shared result.
//!
//! `share` draws a new one. Nothing tells the nodes when an account leaves a group, so the pass of a result
//! that a group may read also expires.

use std::{
    io,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use super::{Destination, audience::read_record, records::layout};
use crate::{
    acl,
    fs::{Links, OpenRoot},
};

/// How long after it was drawn a group's pass may be shown.
const LIFETIME: Duration = Duration::from_mins(5);
/// The most names of one folder that are searched for passes. Theirs take 200 kB of a request.
const MAX_SIBLINGS: usize = 20_000;

/// The record of a result's pass. Most results have none.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Pass {
    /// Added to the claim's id, this is the pass.
    salt: u64,
    drawn_unix_s: u64,
}

fn unix_s(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Pass {
    fn read(root: &OpenRoot, id: u64) -> io::Result<Self> {
        read_record(root, layout::pass(id).as_ref())
    }

    /// The pass of the result with the claim `id`, in the open DEST `root`.
    pub fn of(root: &OpenRoot, id: u64) -> io::Result<u64> {
        Ok(id.wrapping_add(Self::read(root, id)?.salt))
    }

    /// Gives the result a new pass.
    pub fn draw(root: &OpenRoot, id: u64) -> io::Result<()> {
        let pass = Self { salt: rand::random(), drawn_unix_s: unix_s(SystemTime::now()) };
        root.replace_readable(layout::pass(id).as_ref(), serde_json::to_vec(&pass)?)
    }

    /// Draws a new pass if the result's had expired by the time `shown`, and returns whether it did.
    pub fn renew_if_expired(root: &OpenRoot, id: u64, shown: SystemTime) -> io::Result<bool> {
        let folder = root.open_folder()?;
        let valid = unix_s(shown - LIFETIME)..=unix_s(SystemTime::now() + LIFETIME);
        if acl::is_open_to_all(&folder)?
            || acl::reading_groups(&folder)?.is_empty()
            || valid.contains(&Self::read(root, id)?.drawn_unix_s)
        {
            return Ok(false);
        }
        Self::draw(root, id).map(|()| true)
    }
}

impl Destination {
    /// The pass of the result in this folder, if this process may read it.
    pub async fn pass(&self) -> Option<u64> {
        self.in_result("look at", Pass::of).await.ok()?
    }

    /// The passes of the results directly in this folder that this process may read.
    pub async fn passes_inside(&self) -> Vec<u64> {
        let parent = self.clone();
        let passes = move |root: io::Result<OpenRoot>| parent.for_results_inside(&root?, Pass::of);
        self.client.in_folder("look at", passes).await.ok().flatten().unwrap_or_default()
    }

    /// Renews the expired passes of the results directly in this folder. This blocks.
    pub(super) fn renew_passes_inside(&self, shown: SystemTime) -> io::Result<()> {
        let Some(path) = self.location().as_path() else { return Ok(()) };
        let renew = |result: &OpenRoot, id| Pass::renew_if_expired(result, id, shown);
        self.for_results_inside(&OpenRoot::open(path, Links::Refuse)?, renew).map(drop)
    }

    /// Does `work` on each result in this folder, which is open as `root`, and the id of its claim.
    /// Those on which it fails are left out.
    fn for_results_inside<T>(
        &self,
        root: &OpenRoot,
        work: impl Fn(&OpenRoot, u64) -> io::Result<T>,
    ) -> io::Result<Vec<T>> {
        let outcome = |entry: std::fs::DirEntry| {
            crate::watch::pulse();
            let result = root.enter(entry.file_name().to_str()?).ok()?;
            work(&result, self.claim_record_in(&result).ok()??.id).ok()
        };
        let entries = self.location().as_path().map(std::fs::read_dir).transpose()?;
        Ok(entries.into_iter().flatten().flatten().take(MAX_SIBLINGS).filter_map(outcome).collect())
    }
}
