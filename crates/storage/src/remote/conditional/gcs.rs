//! Copies and deletes on GCS that name generations. Its multipart uploads take no conditions, and its
//! copies have no limit of size.
//! <https://cloud.google.com/storage/docs/request-preconditions>

use std::sync::Arc;

use async_trait::async_trait;
use http::Method;
use object_store::{
    ObjectStoreExt, PutMode, Result, UpdateVersion, gcp::GoogleCloudStorage, path::Path,
};
use percent_encoding::utf8_percent_encode;

use super::{
    ConditionalWrites, Upload, UploadKind, UploadPart,
    request::{RESERVED, Request, failed, header},
    unsupported,
};

const IF_GENERATION: &str = "x-goog-if-generation-match";

#[derive(Debug)]
pub(crate) struct GcsWrites {
    pub store: Arc<GoogleCloudStorage>,
    pub bucket: String,
}

fn generation_of(version: Option<&String>) -> Result<String> {
    version.cloned().ok_or_else(|| unsupported("generations"))
}

#[async_trait]
impl ConditionalWrites for GcsWrites {
    fn kind(&self) -> UploadKind {
        UploadKind::Copy
    }

    async fn put_part(&self, _: &Upload, _: usize, part: UploadPart) -> Result<String> {
        let UploadPart::Copy(from, None) = part else { return Err(unsupported("parts")) };
        let generation = generation_of(self.store.head(&from).await?.version.as_ref())?;
        Ok(format!("{generation} {}/{}", self.bucket, utf8_percent_encode(from.as_ref(), RESERVED)))
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let source = upload.parts.first().and_then(|part| part.split_once(' '));
        let (generation, source) = source.ok_or_else(|| failed("the upload has no source"))?;
        let mut headers = vec![
            ("x-goog-copy-source", source.into()),
            ("x-goog-copy-source-if-generation-match", generation.into()),
            ("x-goog-metadata-directive", "REPLACE".into()),
            ("x-goog-meta-gridshift", format!("{:016x}", upload.checksum)),
        ];
        match mode {
            PutMode::Overwrite => {}
            PutMode::Create => headers.push((IF_GENERATION, "0".into())),
            PutMode::Update(old) => {
                headers.push((IF_GENERATION, generation_of(old.version.as_ref())?));
            }
        }
        let request = Request { method: Method::PUT, headers, ..Request::default() };
        let response = request.send(&*self.store, &upload.key, |_| Ok(())).await?;
        let (e_tag, version) = (header(&response, "etag"), header(&response, "x-goog-generation"));
        Ok(UpdateVersion { e_tag, version })
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        let generation = version.map(|version| generation_of(version.version.as_ref()));
        let headers = generation.transpose()?.map(|generation| (IF_GENERATION, generation));
        let headers = headers.into_iter().collect();
        let request = Request { method: Method::DELETE, headers, ..Request::default() };
        request.send(&*self.store, key, |_| Ok(())).await.map(drop)
    }
}
