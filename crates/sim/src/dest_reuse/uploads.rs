//! The uploads and conditional deletes of the simulated bucket, as each kind of store has them.

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_storage::{ConditionalWrites, Upload, UploadKind, UploadPart};
use object_store::{Attribute, Error, PutMode, Result, UpdateVersion, path::Path};

use super::{
    StoreKind,
    store::{LateStore, PLANNED_STALL, Shared, StallAnswer, precondition},
};
use crate::host::bucket::reset;

fn no_such_upload(key: &Path) -> Error {
    Error::NotFound { path: key.to_string(), source: "no such upload".into() }
}

/// The version that S3 gives the object of `upload`.
fn stated_version(upload: &Upload) -> UpdateVersion {
    UpdateVersion { e_tag: Some(upload.parts.concat()), version: None }
}

impl Shared {
    fn put_part(&self, upload: &Upload, block: &str, part: &UploadPart) -> Result<String> {
        let bytes = match part {
            UploadPart::Bytes(bytes) => bytes.clone(),
            UploadPart::Copy(from, _) => {
                let (bytes, version) = self.read(from)?;
                if self.kind.protocol() == StoreKind::Gcs {
                    return Ok(format!("{version} {from}"));
                }
                bytes
            }
        };
        let (key, mut uploads) = (upload.key.clone(), self.uploads.lock());
        if self.kind == StoreKind::Azure {
            uploads.insert((key, block.to_owned()), bytes);
            return Ok(block.to_owned());
        }
        let content = uploads.get_mut(&(key, upload.id.clone()));
        let e_tag = self.version(&bytes, "");
        *content.ok_or_else(|| no_such_upload(&upload.key))? = bytes;
        Ok(e_tag)
    }

    /// What completing `upload` would write.
    fn content(&self, upload: &Upload) -> Result<Bytes> {
        let (key, part) = (&upload.key, upload.parts.concat());
        let open = |id: &String| {
            self.uploads
                .lock()
                .get(&(key.clone(), id.clone()))
                .cloned()
                .ok_or_else(|| no_such_upload(key))
        };
        Ok(match self.kind.protocol() {
            StoreKind::Azure if part.is_empty() => Bytes::new(),
            StoreKind::Azure => open(&part)?,
            StoreKind::Gcs => {
                let (generation, from) = part.split_once(' ').expect("a part's receipt");
                let (bytes, found) = self.read(&from.into())?;
                (found == generation).then_some(bytes).ok_or_else(|| precondition(key))?
            }
            _ => {
                let bytes = open(&upload.id)?;
                (self.version(&bytes, "") == part)
                    .then_some(bytes)
                    .ok_or_else(|| precondition(key))?
            }
        })
    }

    /// Checks a completion, hides its upload, and returns what is still to be written.
    fn accept(&self, upload: &Upload, mode: &PutMode) -> Result<Bytes> {
        let bytes = self.content(upload)?;
        self.check(&upload.key, mode)?;
        self.uploads.lock().remove(&(upload.key.clone(), upload.id.clone()));
        Ok(bytes)
    }

    fn complete(&self, upload: &Upload, bytes: &Bytes, mode: &PutMode) -> Result<UpdateVersion> {
        let key = &upload.key;
        if upload.takes_source {
            self.content(upload)?;
            let (_, from) = upload.parts[0].split_once(' ').expect("a part's receipt");
            return self.rename(&from.into(), key, mode);
        }
        let batch = upload
            .batch
            .clone()
            .map(|batch| (Attribute::Metadata(Upload::BATCH_METADATA.into()), batch));
        let checksum =
            (Attribute::Metadata("gridshift".into()), format!("{:016x}", upload.checksum));
        let version =
            self.write(key, bytes, mode, batch.into_iter().chain([checksum]).collect())?;
        let has_ended = |id: &String| self.kind == StoreKind::Azure || *id == upload.id;
        self.uploads.lock().retain(|(target, id), _| !(target == key && has_ended(id)));
        Ok(version)
    }
}

#[async_trait]
impl ConditionalWrites for LateStore {
    fn may_repeat_requests(&self) -> bool {
        false
    }

    fn kind(&self) -> UploadKind {
        match self.store_kind().protocol() {
            StoreKind::Azure => UploadKind::Blocks,
            StoreKind::Gcs => UploadKind::Copy,
            _ => UploadKind::Multipart,
        }
    }

    async fn begin(&self, upload: &Upload) -> Result<String> {
        if self.kind() != UploadKind::Multipart {
            return Ok(String::new());
        }
        let key = upload.key.clone();
        self.request(move |bucket| {
            let id = bucket.draw(u64::MAX).to_string();
            bucket.uploads.lock().insert((key.clone(), id.clone()), Bytes::new());
            Ok(id)
        })
        .await
    }

    async fn put_part(&self, upload: &Upload, _: usize, part: UploadPart) -> Result<String> {
        let (upload, block) = (upload.clone(), self.draw(u64::MAX).to_string());
        let is_block = self.kind() == UploadKind::Blocks;
        let (true, UploadPart::Copy(from, _)) = (is_block, part.clone()) else {
            // Azure cannot refuse a block list that is repeated together with a block of bytes.
            return self
                .send(!is_block, move |bucket| bucket.put_part(&upload, &block, &part))
                .await;
        };
        let source = from.clone();
        let (_, version) = self.request(move |bucket| bucket.read(&source)).await?;
        self.request(move |bucket| {
            if bucket.read(&from)?.1 != version {
                return Err(precondition(&from));
            }
            bucket.put_part(&upload, &block, &part)
        })
        .await
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let (upload, mode) = (upload.clone(), mode.clone());
        let planned = self.shared().planned_stall.lock().take_if(|(key, _)| *key == upload.key);
        if let Some((_, answer)) = planned {
            let stated = stated_version(&upload);
            let (this, upload, mode) = (self.clone(), upload.clone(), mode.clone());
            let bytes = self.shared().accept(&upload, &mode)?;
            tokio::spawn(async move {
                tokio::time::sleep(PLANNED_STALL).await;
                this.shared().complete(&upload, &bytes, &mode)
            });
            match answer {
                StallAnswer::Reset => return Err(reset()),
                StallAnswer::Success => return Ok(stated),
                StallAnswer::OfRepeat => {}
            }
        }
        if self.store_kind() == self.store_kind().protocol() || upload.batch.is_none() {
            return self
                .request(move |bucket| bucket.complete(&upload, &bucket.content(&upload)?, &mode))
                .await;
        }
        let (this, stated) = (self.clone(), stated_version(&upload));
        let begin = move |bucket: &Shared| {
            let (this, upload, mode) = (this.clone(), upload.clone(), mode.clone());
            let bytes = bucket.accept(&upload, &mode)?;
            Ok(tokio::spawn(async move { this.stall().await.complete(&upload, &bytes, &mode) }))
        };
        match self.request(begin).await {
            // versitygw can report success for an upload that is being completed, or was aborted.
            Err(Error::NotFound { .. })
                if self.kind() == UploadKind::Multipart && self.draw(2) == 0 =>
            {
                Ok(stated)
            }
            writing => writing?.await?,
        }
    }

    async fn open_uploads(&self, key: &Path) -> Result<Vec<String>> {
        let key = key.clone();
        self.request(move |bucket| {
            let uploads = bucket.uploads.lock();
            let to_key = uploads.keys().filter(|(target, _)| *target == key);
            Ok(to_key.map(|(_, id)| id.clone()).collect())
        })
        .await
    }

    async fn abort(&self, key: &Path, id: &str) -> Result<()> {
        if self.kind() != UploadKind::Multipart {
            return Ok(());
        }
        let name = (key.clone(), id.to_owned());
        self.request(move |bucket| {
            bucket.uploads.lock().remove(&name).map(drop).ok_or_else(|| no_such_upload(&name.0))
        })
        .await
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        let is_by_name = self.store_kind() == StoreKind::S3DeletingByName;
        let mode =
            version.filter(|_| !is_by_name).cloned().map_or(PutMode::Overwrite, PutMode::Update);
        let key = key.clone();
        let delete = move |bucket: &Shared| bucket.check(&key, &mode).map(|()| bucket.remove(&key));
        // Nothing can make a repeated delete by name harmless.
        self.send(!is_by_name, delete).await
    }
}
