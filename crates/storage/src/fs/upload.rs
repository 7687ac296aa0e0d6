//! A multipart upload to a folder.

use std::{io, sync::Arc};

use async_trait::async_trait;
use object_store::{
    Extensions, MultipartUpload, PutPayload, PutResult, Result, UploadPart, path::Path as Key,
};

use crate::fs::{handle::UnfinishedFile, store_error};

/// Each part is written at its own offset of one temporary file, so parts may end in any order.
#[derive(Debug)]
pub(super) struct FolderUpload {
    key: Key,
    file: Arc<UnfinishedFile>,
    next_offset: u64,
}

impl FolderUpload {
    pub fn new(key: Key, file: UnfinishedFile) -> Self {
        Self { key, file: file.into(), next_offset: 0 }
    }

    /// Runs `work` on the file, off the async threads.
    fn run(
        &self,
        work: impl FnOnce(&UnfinishedFile) -> io::Result<()> + Send + 'static,
    ) -> UploadPart {
        let (key, file) = (self.key.clone(), self.file.clone());
        Box::pin(async move {
            let outcome = crate::panics::spawn_blocking(move || work(&file)).await?;
            outcome.map_err(|error| store_error(&key, error))
        })
    }
}

#[async_trait]
impl MultipartUpload for FolderUpload {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        let offset = self.next_offset;
        self.next_offset += part.content_length() as u64;
        self.run(move |file| file.write_part(offset, &part))
    }

    async fn complete(&mut self) -> Result<PutResult> {
        // A sweep may have removed the temporary file. The upload can then be repeated, so this
        // must not be reported as a missing object.
        let swept = |error: io::Error| match error.kind() {
            io::ErrorKind::NotFound => io::Error::other("it was removed while it was written"),
            _ => error,
        };
        self.run(move |file| file.finish(true).map_err(swept)).await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Extensions::default() })
    }

    async fn abort(&mut self) -> Result<()> {
        self.run(UnfinishedFile::discard).await
    }
}
