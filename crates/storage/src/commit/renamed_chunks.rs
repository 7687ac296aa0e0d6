//! Giving new names to the chunks of a repository that a job takes over from a failed one (journal 2272).
//!
//! No snapshot names such a chunk, so a running garbage collection may have listed it, and delete it at any
//! time. A manifest never changes. So a record beside it says which job has renamed its
//! [references](Manifest::references), and the new names follow from that job's id.

use std::io::{self, ErrorKind};

use object_store::{PutMode, path::Path};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    Claim, Destination, Manifest, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each, place::Move},
    records::{envelope, layout, limits::MAX_GENERATIONS},
    repository::RANDOM_WRITER_BITS,
};
use crate::{Result, fs::OpenRoot};

/// A digest of the names of `files`. Those of several lists add up to that of all their files.
pub fn chunks_digest<'a>(files: impl IntoIterator<Item = &'a Staged>) -> u64 {
    files.into_iter().map(|file| xxh3_64(&file.chunk_id())).fold(0, u64::wrapping_add)
}

fn record_of(manifest: &Manifest) -> Path {
    let digest = chunks_digest(&manifest.references);
    layout::bookkeeping().join("renamed").join(format!("{digest:016x}"))
}

fn renamed(file: &Staged, job: u64) -> Staged {
    let change = xxh3_64_with_seed(&file.writer.to_le_bytes(), job);
    Staged { writer: file.writer ^ (change >> (u64::BITS - RANDOM_WRITER_BITS)), ..file.clone() }
}

impl Destination {
    /// Gives the references of `manifest` their newest names.
    pub(super) async fn follow_renames(&self, manifest: &mut Manifest) -> Result<()> {
        for _ in 0..MAX_GENERATIONS {
            let Some(job) = self.read_record(&record_of(manifest)).await? else { break };
            manifest.references.iter_mut().for_each(|file| *file = renamed(file, job));
            manifest.renamed_by = Some(job);
        }
        Ok(())
    }

    /// Renames the references of `manifest` for the `job` that has `claim`, unless another job is first.
    /// The old names stay too, since an old snapshot may use them.
    pub async fn rename_references(
        &self,
        manifest: &Manifest,
        job: u64,
        claim: Claim,
    ) -> Result<()> {
        let copies = each(&manifest.references, CONCURRENT_COMMIT_REQUESTS / 4, |file| {
            Box::pin(self.copy_chunk(file, renamed(file, job).chunk_key()))
        });
        copies.await?;
        if let Some(repository) = self.repository() {
            repository.check_is_latest(Some(claim)).await?;
        }
        self.client.put_if_absent(&record_of(manifest), &envelope::encode(&job)).await?;
        self.client.make_durable(&[record_of(manifest)], 1).await
    }

    /// Makes `to` a new copy of the chunk `file`.
    pub(super) async fn copy_chunk(&self, file: &Staged, to: Path) -> Result<()> {
        let (client, from) = (&self.client, file.chunk_key());
        let (source, target) = (from.to_string(), to.to_string());
        let copy = move |root: io::Result<OpenRoot>| match root?.copy_as_new(&source, &target) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) =>
            {
                Ok(())
            }
            copied => copied,
        };
        if client.in_folder("publish", copy).await?.is_none() {
            let (from, to, mode) = (from.clone(), to.clone(), PutMode::Create);
            let copy =
                [Move { from, to, len: file.len, checksum: file.checksum, mode, replaced: None }];
            client.place(&copy, 1, || async { Ok(()) }).await?;
        }
        if client.durable_len(&to).await? != Some(file.len) {
            return Err(client.damaged(&from, "it was written, and has been lost since"));
        }
        Ok(())
    }
}
