//! The folder in DEST that holds the checkpoints of one sub-shuffle.
//!
//! Checkpoints belong to the claim and not to a generation, so a job that resumes the result finds
//! them, on any cluster. They are only a cache: anybody may remove them at any time (journal 1340).

use std::{collections::BTreeSet, io, ops::Range};

use bytes::Bytes;
use futures::try_join;
use object_store::{PutMode, path::Path};
use tokio::sync::Notify;

use super::{
    Claim, Destination, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild, place::Move},
    ownership::{Expected, Found},
    records::layout::{self, SlotId},
};
use crate::{Cipher, Error, Purpose, Result, fs::OpenRoot};

/// The most names that are listed in a user's DEST.
const MAX_LISTED_NAMES: u64 = 20_000;
/// How many later jobs are looked for, one after another.
const MAX_SUCCESSORS: u32 = 64;
/// The largest index that is read.
const MAX_INDEX_BYTES: u64 = 16 << 20;

/// The checkpoints of one sub-shuffle. Each has a random id, an index, and numbered data files.
#[derive(Clone, Debug)]
pub struct CheckpointFolder {
    dest: Destination,
    claim: Claim,
    sub_shuffle: u64,
}

/// The ids of the checkpoints in a [`CheckpointFolder`].
#[derive(Debug, Default)]
pub struct CheckpointListing {
    /// The checkpoints that have an index.
    pub indexed: BTreeSet<u64>,
    /// The checkpoints that have data files.
    pub with_data: BTreeSet<u64>,
}

impl Destination {
    /// The checkpoints of `sub_shuffle`, for the job that has `claim`.
    pub fn checkpoints(&self, claim: Claim, sub_shuffle: u64) -> CheckpointFolder {
        let mut dest = self.only_in_folder_of(claim);
        // Like a cached result, a checkpoint must not take the last space of a volume.
        dest.client.extensions.insert(Purpose::ResultCache);
        CheckpointFolder { dest, claim, sub_shuffle }
    }

    /// Whether a later job than that of `claim` has taken over, and has not ended. The checkpoints are then that job's.
    async fn has_successor(&self, claim: Claim) -> Result<bool> {
        let mut last = claim;
        while last.generation - claim.generation < MAX_SUCCESSORS
            && self.client.len(&layout::generation(claim.id, last.generation + 1)).await?.is_some()
        {
            last.generation += 1;
        }
        Ok(last != claim && self.client.len(&layout::closed(last)).await?.is_none())
    }

    /// Removes all checkpoints at the end of the job that has `claim`, unless a later job may go on from them.
    pub(super) async fn remove_checkpoints(&self, claim: Claim) -> Result<()> {
        let (client, checkpoints) = (&self.client, layout::checkpoints(claim.id));
        // Most jobs have none. Only a file system can have an empty folder to remove.
        let has_none =
            !client.is_file_system() && client.list(&checkpoints, 1, Some).await?.is_empty();
        if has_none || self.has_successor(claim).await? {
            return Ok(());
        }
        client.remove_tree(&checkpoints).await
    }

    /// Removes the checkpoints of all sub-shuffles, because the store is full.
    pub(super) async fn evict_checkpoints(&self, claim: Claim) {
        let folder = |child| match child {
            ListedChild::Folder(folder) => Some(folder),
            ListedChild::Object { .. } => None,
        };
        let all = layout::checkpoints(claim.id);
        let folders = self.client.list(&all, MAX_LISTED_NAMES, folder).await.unwrap_or_default();
        for folder in &folders {
            self.client.remove_tree(folder).await.ok();
        }
    }
}

impl Claim {
    /// Whether only nodes know the key of the job's checkpoints.
    pub fn has_secret(self) -> bool {
        self.secret != [0; 2]
    }
}

impl CheckpointFolder {
    fn folder(&self) -> Path {
        layout::checkpoints(self.claim.id).join(self.sub_shuffle.to_string())
    }

    fn index(&self, id: u64) -> Path {
        self.folder().join(format!("{id:016x}.index"))
    }

    fn data(&self, id: u64) -> Path {
        self.folder().join(format!("{id:016x}"))
    }

    /// Whether checkpoints are still of use: the job may commit, and the sub-shuffle has not.
    pub async fn is_wanted(&self) -> Result<bool> {
        let record = SlotId::new(self.claim, self.sub_shuffle).record();
        let (is_open, record) =
            try_join!(self.dest.is_open_to(self.claim), self.dest.client.len(&record))?;
        Ok(is_open && record.is_none())
    }

    /// On a file system, makes the folder. Fails if another account has made it.
    ///
    /// Only this account can enter that of the operator's job. A user's checkpoints are protected by
    /// their [key](Claim::secret) instead, so that the user can remove them (journal 2752).
    pub async fn make_private(&self) -> Result<()> {
        let key = layout::checkpoints(self.claim.id);
        let make = if self.claim.has_secret() {
            OpenRoot::make_own_folder
        } else {
            OpenRoot::make_private_folder
        };
        let make = move |root: io::Result<OpenRoot>| make(&root?, key.as_ref());
        self.dest.client.in_folder("make a folder in", make).await.map(drop)
    }

    /// Lists the checkpoints.
    pub async fn list(&self) -> Result<CheckpointListing> {
        let id = |name: &str| u64::from_str_radix(name, 16).ok();
        let parse = |child| match child {
            ListedChild::Object { key, .. } => {
                Some((id(key.filename()?.strip_suffix(".index")?)?, true))
            }
            ListedChild::Folder(key) => Some((id(key.filename()?)?, false)),
        };
        let (folder, mut listing) = (self.folder(), CheckpointListing::default());
        for (id, is_index) in self.dest.client.list(&folder, MAX_LISTED_NAMES, parse).await? {
            if is_index { &mut listing.indexed } else { &mut listing.with_data }.insert(id);
        }
        Ok(listing)
    }

    /// Writes a file. If the store is full, all checkpoints are removed at once, since the cluster's
    /// records may need the space, and the write fails.
    async fn write(&self, key: &Path, bytes: Bytes) -> Result<()> {
        let (client, is_full) = (&self.dest.client, Notify::new());
        let give_up = || {
            is_full.notify_one();
            std::future::pending()
        };
        tokio::select! {
            biased;
            written = client.write_making_room(key, bytes, give_up) => return written,
            () = is_full.notified() => {}
        }
        self.dest.evict_checkpoints(self.claim).await;
        let source = io::Error::from(io::ErrorKind::StorageFull).into();
        Err(Error::store(
            "write",
            client.name(key),
            object_store::Error::Generic { store: "store", source },
        ))
    }

    /// Writes the index of the checkpoint `id`, which completes it.
    pub async fn write_index(&self, id: u64, bytes: Bytes) -> Result<()> {
        let tag = self.length_tag(id, bytes.len() as u64);
        let stored = tag.map_or(bytes.clone(), |tag| [&tag[..], &bytes].concat().into());
        self.write(&self.index(id), stored).await
    }

    /// What precedes an index of `len` bytes in a user's DEST. It shows that a node has written an index
    /// of that length, so that no node takes memory for a file that the user has made or lengthened.
    fn length_tag(&self, id: u64, len: u64) -> Option<[u8; Cipher::TAG_BYTES]> {
        let identity = [self.claim.secret, [self.sub_shuffle, len]].concat();
        let identity: Vec<u8> = identity.into_iter().flat_map(u64::to_le_bytes).collect();
        let mut tag = [0; Cipher::TAG_BYTES];
        Cipher::new(&identity).encrypt((id, 0), &mut tag);
        self.claim.has_secret().then_some(tag)
    }

    /// The index of the checkpoint `id`, if it exists.
    pub async fn read_index(&self, id: u64) -> Result<Option<Bytes>> {
        let (client, key, tag_len) = (&self.dest.client, self.index(id), Cipher::TAG_BYTES as u64);
        if !self.claim.has_secret() {
            return client.read(&key, MAX_INDEX_BYTES).await;
        }
        let Some(len) = client.len(&key).await? else { return Ok(None) };
        let tag = len.checked_sub(tag_len).and_then(|rest| self.length_tag(id, rest));
        let forged = || client.damaged(&key, "this job has not written it");
        let tag = tag.ok_or_else(forged)?;
        if client.read_range(&key, 0..tag_len).await?.is_none_or(|start| *start != tag) {
            return Err(forged());
        }
        let stored = client.read(&key, len.min(MAX_INDEX_BYTES)).await?;
        Ok(stored.map(|stored| stored.slice(tag.len().min(stored.len())..)))
    }

    /// Writes one data `file` of the checkpoint `id`.
    pub async fn write_data(&self, id: u64, file: u32, bytes: Bytes) -> Result<()> {
        self.write(&self.data(id).join(file.to_string()), bytes).await
    }

    /// A `range` of one data `file` of the checkpoint `id`, if that exists.
    pub async fn read_data(&self, id: u64, file: u32, range: Range<u64>) -> Result<Option<Bytes>> {
        self.dest.client.read_range(&self.data(id).join(file.to_string()), range).await
    }

    /// Removes the index of the checkpoint `id`.
    pub async fn remove_index(&self, id: u64) -> Result<()> {
        self.dest.client.remove(&self.folder(), vec![self.index(id)]).await
    }

    /// Removes the data files of the checkpoint `id`.
    pub async fn remove_data(&self, id: u64) -> Result<()> {
        self.dest.client.remove_tree(&self.data(id)).await
    }

    /// Removes all checkpoints of the sub-shuffle, unless a later job may go on from them.
    pub async fn remove_all(&self) -> Result<()> {
        if self.dest.has_successor(self.claim).await? {
            return Ok(());
        }
        self.dest.client.remove_tree(&self.folder()).await?;
        // While the job is open, another sub-shuffle may rely on the private folder around this one.
        if self.dest.is_open_to(self.claim).await? {
            return Ok(());
        }
        self.dest.client.remove(&layout::checkpoints(self.claim.id), Vec::new()).await
    }

    /// Returns whether `files`, which the job of `generation` has staged, are all intact and staged for this job.
    /// Those of an earlier job are moved here. The slot must be open, so that theirs is aborted.
    pub async fn adopt_staged(&self, generation: u32, files: &mut Vec<Staged>) -> Result<bool> {
        let (client, slot) = (&self.dest.client, SlotId::new(self.claim, self.sub_shuffle));
        let (theirs, ours) = (SlotId { generation, ..slot }.staging(), slot.staging());
        let move_of = |file: &Staged| Move {
            from: layout::staged(&theirs, file),
            to: layout::staged(&ours, file),
            len: file.len,
            checksum: file.checksum,
            mode: PutMode::Create,
            replaced: None,
        };
        // A chunk of a repository is not staged, but written under a name that no other write has.
        let is_chunk = |file: &Staged| self.dest.new_chunk(slot, &file.key).is_some();
        let moves: Vec<_> = files.iter().filter(|file| !is_chunk(file)).map(move_of).collect();
        if generation < slot.generation {
            client.place(&moves, CONCURRENT_COMMIT_REQUESTS, || async { Ok(()) }).await?;
        }
        let are_intact = each(&files[..], CONCURRENT_COMMIT_REQUESTS, |file| async {
            let name = if is_chunk(file) { file.chunk_key() } else { layout::staged(&ours, file) };
            match self.dest.look(&name, Expected::of(file, None)).await? {
                Found::Own(_) => Ok(client.durable_len(&name).await?.is_some()),
                Found::Nothing => Ok(false),
                // The file that is computed in its place may get the same name.
                _ => client.remove(&name, vec![name.clone()]).await.map(|()| false),
            }
        });
        if are_intact.await?.contains(&false) {
            return Ok(false);
        }
        // A running garbage collection may have listed a chunk's old name (journal 2272).
        let renamed = each(&files[..], CONCURRENT_COMMIT_REQUESTS, |file| async move {
            let Some((writer, name)) = self.dest.new_chunk(slot, &file.key) else {
                return Ok(file.clone());
            };
            Box::pin(self.dest.copy_chunk(file, name)).await?;
            Ok(Staged { writer, ..file.clone() })
        });
        *files = renamed.await?;
        Ok(true)
    }
}
