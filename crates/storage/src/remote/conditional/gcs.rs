//! Copies, renames and deletes on GCS that name generations. Its multipart uploads take no conditions, and its
//! copies have no limit of size.
//! <https://cloud.google.com/storage/docs/request-preconditions>
//!
//! A copy may read its source long before it writes. A rename is one transaction (journal 1927).
//! <https://cloud.google.com/storage/docs/json_api/v1/objects/move>

use std::sync::Arc;

use async_trait::async_trait;
use http::Method;
use object_store::{
    Error, ObjectStoreExt, PutMode, Result, UpdateVersion, client::HttpRequest,
    gcp::GoogleCloudStorage, path::Path,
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

/// The generation that `mode` needs at a key. That of a free key is 0.
fn required_generation(mode: &PutMode) -> Result<Option<String>> {
    match mode {
        PutMode::Overwrite => Ok(None),
        PutMode::Create => Ok(Some("0".into())),
        PutMode::Update(old) => generation_of(old.version.as_ref()).map(Some),
    }
}

impl GcsWrites {
    /// Copies this `generation` of `source` to the key of `upload`.
    async fn copy(
        &self,
        source: &str,
        generation: &str,
        upload: &Upload,
        mode: &PutMode,
    ) -> Result<UpdateVersion> {
        let source = format!("{}/{}", self.bucket, utf8_percent_encode(source, RESERVED));
        let mut headers = vec![
            ("x-goog-copy-source", source),
            ("x-goog-copy-source-if-generation-match", generation.into()),
            ("x-goog-metadata-directive", "REPLACE".into()),
            ("x-goog-meta-gridshift", format!("{:016x}", upload.checksum)),
        ];
        headers.extend(required_generation(mode)?.map(|required| (IF_GENERATION, required)));
        let request = Request { method: Method::PUT, headers, ..Request::default() };
        let response = request.send(&*self.store, &upload.key).await?;
        let (e_tag, version) = (header(&response, "etag"), header(&response, "x-goog-generation"));
        Ok(UpdateVersion { e_tag, version })
    }

    /// Gives this `generation` of `source` the name `key`. Only the JSON API can.
    async fn rename(
        &self,
        source: &str,
        generation: &str,
        key: &Path,
        mode: &PutMode,
    ) -> Result<UpdateVersion> {
        let [bucket, from, to] =
            [&self.bucket, source, key.as_ref()].map(|name| utf8_percent_encode(name, RESERVED));
        let path = format!("storage/v1/b/{bucket}/o/{from}/moveTo/o/{to}");
        let to_json_api = move |request: &mut HttpRequest| {
            // The XML API's address ends in `/BUCKET/KEY`, and the key's slashes are escaped.
            let url = request.uri().to_string();
            let endpoint = url.rsplitn(3, '/').last().unwrap_or_default();
            let query = request.uri().query().unwrap_or_default();
            *request.uri_mut() = format!("{endpoint}/{path}?{query}").parse().map_err(failed)?;
            Ok(())
        };
        let mut query = vec![("ifSourceGenerationMatch", generation.to_owned())];
        query.extend(required_generation(mode)?.map(|required| ("ifGenerationMatch", required)));
        let request = Request {
            method: Method::POST,
            query,
            adjust: Some(Box::new(to_json_api)),
            ..Request::default()
        };
        let response = request.send(&*self.store, key).await;
        // An endpoint that lacks the request answers as if the source were gone.
        if matches!(response, Err(Error::NotFound { .. }))
            && *mode == PutMode::Create
            && self.store.head(&Path::parse(source)?).await?.version.as_deref() == Some(generation)
        {
            return Err(unsupported("objects.move of the JSON API"));
        }
        let object: serde_json::Value = serde_json::from_slice(response?.body()).map_err(failed)?;
        Ok(UpdateVersion { e_tag: None, version: object["generation"].as_str().map(Into::into) })
    }
}

#[async_trait]
impl ConditionalWrites for GcsWrites {
    fn kind(&self) -> UploadKind {
        UploadKind::Copy
    }

    async fn put_part(&self, _: &Upload, _: usize, part: UploadPart) -> Result<String> {
        let UploadPart::Copy(from, None) = part else { return Err(unsupported("parts")) };
        let generation = generation_of(self.store.head(&from).await?.version.as_ref())?;
        Ok(format!("{generation} {from}"))
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let source = upload.parts.first().and_then(|part| part.split_once(' '));
        let (generation, source) = source.ok_or_else(|| failed("the upload has no source"))?;
        if upload.takes_source {
            return self.rename(source, generation, &upload.key, mode).await;
        }
        self.copy(source, generation, upload, mode).await
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        let generation = version.map(|version| generation_of(version.version.as_ref()));
        let headers = generation.transpose()?.map(|generation| (IF_GENERATION, generation));
        let headers = headers.into_iter().collect();
        let request = Request { method: Method::DELETE, headers, ..Request::default() };
        request.send(&*self.store, key).await.map(drop)
    }
}
