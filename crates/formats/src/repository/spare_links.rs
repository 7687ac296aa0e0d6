//! Hard links that keep the files of a [displaced](super::displaced) edit through a garbage collection
//! (journal 3004).
//!
//! No snapshot of the head names those files, so Icechunk deletes them, but it does not look among the
//! bookkeeping. A run has no links: its command computes it again.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{BOOKKEEPING, Result};
use icechunk_format::{ChunkId, SnapshotId};

use super::{Repository, record_key};

/// The folder of the bookkeeping that holds the links.
const LINKS: &str = "copy";
/// How long after a commit another program may still displace it, if that has stalled.
const MAX_STALL: Duration = Duration::from_mins(15);
const CONCURRENT_LINKS: usize = 16;

/// The folder of a file of a repository. A link's name has its number.
#[derive(Clone, Copy)]
pub(super) enum Folder {
    Snapshots,
    Transactions,
    Manifests,
    Chunks,
}

const FOLDER_NAMES: [&str; 4] = ["snapshots", "transactions", "manifests", "chunks"];

/// The key of the file that a link stands for, by what follows the snapshot's id in the link's `name`.
fn file_of(name: &str) -> Option<String> {
    let (folder, id) = name.split_once('-')?;
    let id = *u128::from_str_radix(&id.replace('.', ""), 16).ok()?.to_be_bytes().last_chunk()?;
    Some(format!("{}/{}", FOLDER_NAMES.get(folder.parse::<usize>().ok()?)?, ChunkId::new(id)))
}

fn prefix_of(snapshot: &SnapshotId) -> String {
    record_key(LINKS, snapshot.0) + "-"
}

impl Repository<'_> {
    /// In a folder, links the new `snapshot`, and the `files` that its parent does not name.
    pub(super) async fn make_spare_links(
        self,
        snapshot: &SnapshotId,
        files: Vec<(Folder, [u8; 12])>,
    ) -> Result<()> {
        let own = [Folder::Snapshots, Folder::Transactions].map(|folder| (folder, snapshot.0));
        let links = files.into_iter().chain(own).map(|(folder, id)| {
            let key = record_key(LINKS, id);
            let (number, id_in_hex) = (folder as usize, key.rsplit('/').next().unwrap_or_default());
            let file = format!("{}/{}", FOLDER_NAMES[number], ChunkId::new(id));
            (file, format!("{}{number}-{id_in_hex}", prefix_of(snapshot)))
        });
        self.link_all(links.collect()).await
    }

    /// Brings back the files of `snapshot` that have been collected.
    pub(super) async fn restore_from_spare_links(self, snapshot: &SnapshotId) -> Result<()> {
        let (folder, prefix) = (format!("{BOOKKEEPING}/{LINKS}"), prefix_of(snapshot));
        let links = self.files.keys_in(&folder, |key| key.starts_with(&prefix)).await?;
        let with_file = |link: String| file_of(&link[prefix.len()..]).map(|file| (link, file));
        self.link_all(links.into_iter().filter_map(with_file).collect()).await
    }

    /// Removes the links of old commits, so that a garbage collection frees their space.
    pub(super) async fn remove_old_spare_links(self) -> Result<()> {
        if self.dest.location().as_path().is_none() {
            return Ok(());
        }
        let folder = format!("{BOOKKEEPING}/{LINKS}");
        let old = self.files.keys_older_than(folder.clone(), MAX_STALL).await?;
        if old.is_empty() || !self.displaced().await?.is_empty() {
            return Ok(());
        }
        self.files.remove(&folder, old).await
    }

    async fn link_all(self, links: Vec<(String, String)>) -> Result<()> {
        let links = stream::iter(links).map(|(from, to)| self.files.link(from, to));
        links.buffer_unordered(CONCURRENT_LINKS).try_collect().await
    }
}
