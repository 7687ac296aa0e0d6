//! S3's multipart uploads, and its deletes by `ETag`.
//! <https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-requests.html>
//!
//! A plain copy would not do: nothing revokes one that has begun, and some servers ignore its condition.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use http::{HeaderName, Method, Response};
use object_store::{
    Attribute, Error, ObjectStoreExt, PutMode, Result, UpdateVersion, aws::AmazonS3,
    client::HttpRequest, multipart::MultipartStore, path::Path,
};
use percent_encoding::{AsciiSet, utf8_percent_encode};
use serde::{Deserialize, Serialize};

use super::{
    ConditionalWrites, Upload, UploadKind, UploadPart, checksum_attributes, condition_header,
    match_header,
    request::{RESERVED, Request, failed, header, parse},
};
use crate::error::StoreErrorKind;

const ESCAPED_IN_KEYS: &AsciiSet = &RESERVED.remove(b'/');

#[derive(Debug)]
pub(crate) struct S3Writes {
    pub store: Arc<AmazonS3>,
    pub bucket: String,
}

/// What S3 answers to a part and to a completion, and wants to know of each part.
#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "Part", rename_all = "PascalCase")]
struct Receipt {
    #[serde(default)]
    part_number: usize,
    e_tag: String,
    #[serde(rename = "ChecksumSHA256", skip_serializing_if = "Option::is_none")]
    sha256: Option<String>,
    #[serde(rename = "ChecksumCRC64NVME", skip_serializing_if = "Option::is_none")]
    crc64: Option<String>,
}

#[derive(Deserialize)]
struct UploadListing {
    #[serde(rename = "Upload", default)]
    uploads: Vec<ListedUpload>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    key: String,
    upload_id: String,
}

/// A part as `object_store` describes it if the upload has checksums.
#[derive(Deserialize)]
struct PartWithChecksums {
    e_tag: String,
    checksum_sha256: Option<String>,
    checksum_crc64nvme: Option<String>,
}

impl S3Writes {
    async fn send(&self, key: &Path, request: Request) -> Result<Response<Bytes>> {
        request.send(&*self.store, key).await
    }

    async fn complete_if(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let parts = upload.parts.concat();
        let request = Request {
            method: Method::POST,
            query: vec![("uploadId", upload.id.clone())],
            headers: condition_header(mode).into_iter().collect(),
            body: format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>").into(),
            adjust: None,
        };
        let response = self.send(&upload.key, request).await?;
        let e_tag = Some(parse::<Receipt>(&response)?.e_tag);
        Ok(UpdateVersion { e_tag, version: header(&response, "x-amz-version-id") })
    }
}

/// A copy's source is encrypted with the same customer's key as its target, if there is one.
#[expect(clippy::unnecessary_wraps, reason = "it is a request's `adjust`")]
fn add_source_key(request: &mut HttpRequest) -> Result<()> {
    let headers = request.headers_mut();
    for field in ["algorithm", "key", "key-md5"] {
        let name = format!("server-side-encryption-customer-{field}");
        if let Some(value) = headers.get(format!("x-amz-{name}")).cloned()
            && let Ok(name) = HeaderName::try_from(format!("x-amz-copy-source-{name}"))
        {
            headers.insert(name, value);
        }
    }
    Ok(())
}

#[async_trait]
impl ConditionalWrites for S3Writes {
    fn kind(&self) -> UploadKind {
        UploadKind::Multipart
    }

    async fn begin(&self, upload: &Upload) -> Result<String> {
        let mut attributes = checksum_attributes(upload.checksum);
        if let Some(batch) = upload.batch.clone() {
            attributes.insert(Attribute::Metadata(Upload::BATCH_METADATA.into()), batch.into());
        }
        self.store.create_multipart_opts(&upload.key, attributes.into()).await
    }

    async fn put_part(&self, upload: &Upload, index: usize, part: UploadPart) -> Result<String> {
        let part_number = index + 1;
        let receipt = match part {
            UploadPart::Bytes(bytes) => {
                let part =
                    self.store.put_part(&upload.key, &upload.id, index, bytes.into()).await?;
                match quick_xml::de::from_str(&part.content_id) {
                    Ok(PartWithChecksums { e_tag, checksum_sha256, checksum_crc64nvme }) => {
                        let (sha256, crc64) = (checksum_sha256, checksum_crc64nvme);
                        Receipt { part_number, e_tag, sha256, crc64 }
                    }
                    Err(_) => Receipt { e_tag: part.content_id, ..Receipt::default() },
                }
            }
            UploadPart::Copy(from, range) => {
                let source = utf8_percent_encode(from.as_ref(), ESCAPED_IN_KEYS);
                let source = format!("{}/{source}", self.bucket);
                let range = range.map(|range| format!("bytes={}-{}", range.start, range.end - 1));
                let mut headers = vec![("x-amz-copy-source", source)];
                headers.extend(range.map(|range| ("x-amz-copy-source-range", range)));
                let query =
                    vec![("partNumber", part_number.to_string()), ("uploadId", upload.id.clone())];
                let (method, body) = (Method::PUT, Bytes::new());
                let request = Request {
                    method,
                    query,
                    headers,
                    body,
                    adjust: Some(Box::new(add_source_key)),
                };
                parse(&self.send(&upload.key, request).await?)?
            }
        };
        quick_xml::se::to_string(&Receipt { part_number, ..receipt }).map_err(failed)
    }

    /// Some servers ignore or refuse the condition of a completion, so the key is also looked at.
    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        if upload.trusts_condition {
            return self.complete_if(upload, mode).await;
        }
        let found = match self.store.head(&upload.key).await {
            Err(Error::NotFound { .. }) => None,
            found => Some(found?.e_tag),
        };
        let holds = match mode {
            PutMode::Overwrite => true,
            PutMode::Create => found.is_none(),
            PutMode::Update(version) => found.as_ref() == Some(&version.e_tag),
        };
        if !holds {
            let (path, source) = (upload.key.to_string(), "it holds another object".into());
            return Err(Error::Precondition { path, source });
        }
        match self.complete_if(upload, mode).await {
            Err(error) if StoreErrorKind::of(&error) == StoreErrorKind::Unsupported => {
                self.complete_if(upload, &PutMode::Overwrite).await
            }
            outcome => outcome,
        }
    }

    /// Each key is listed by itself, since `MinIO` takes no shorter prefix. Uploads to longer keys come
    /// last in the listing, so one page is enough.
    async fn open_uploads(&self, key: &Path) -> Result<Vec<String>> {
        let query = vec![("prefix", key.to_string()), ("uploads", String::new())];
        let request = Request { query, ..Request::default() };
        let listing: UploadListing = parse(&self.send(&Path::default(), request).await?)?;
        let uploads = listing.uploads.into_iter().filter(|upload| upload.key == key.as_ref());
        Ok(uploads.map(|upload| upload.upload_id).collect())
    }

    async fn abort(&self, key: &Path, id: &str) -> Result<()> {
        let query = vec![("uploadId", id.to_owned())];
        self.send(key, Request { method: Method::DELETE, query, ..Request::default() }).await?;
        Ok(())
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        let headers = version.map(match_header).into_iter().collect();
        self.send(key, Request { method: Method::DELETE, headers, ..Request::default() }).await?;
        Ok(())
    }
}
