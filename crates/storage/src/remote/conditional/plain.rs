//! What any [`ObjectStore`] can do: copies that replace nothing, and deletes by name alone.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, Result, UpdateVersion, path::Path};

use super::{ConditionalWrites, Upload, UploadKind, UploadPart, unsupported};

#[derive(Debug)]
pub(crate) struct PlainWrites(pub Arc<dyn ObjectStore>);

#[async_trait]
impl ConditionalWrites for PlainWrites {
    fn may_repeat_requests(&self) -> bool {
        false
    }

    fn kind(&self) -> UploadKind {
        UploadKind::Copy
    }

    fn has_versions(&self) -> bool {
        false
    }

    async fn put_part(&self, _: &Upload, _: usize, part: UploadPart) -> Result<String> {
        let UploadPart::Copy(from, None) = part else { return Err(unsupported("parts")) };
        Ok(from.into())
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let from = Path::parse(upload.parts.concat())?;
        match mode {
            PutMode::Create => self.0.copy_if_not_exists(&from, &upload.key).await?,
            PutMode::Overwrite | PutMode::Update(_) => self.0.copy(&from, &upload.key).await?,
        }
        Ok(UpdateVersion { e_tag: None, version: None })
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        match version {
            Some(_) => Err(unsupported("condition on a delete")),
            None => self.0.delete(key).await,
        }
    }
}
