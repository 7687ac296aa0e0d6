//! Azure's block lists, and its deletes by `ETag`, with a key, a SAS token or a bearer token.
//! <https://learn.microsoft.com/rest/api/storageservices/put-block-list>
//!
//! Azure may acknowledge a copy of a whole blob that it has only begun, and shows an empty blob meanwhile.
//! So it is asked to copy blocks, from one version of the staged blob. Once that version is deleted, no
//! repeated request can make those blocks again (journal 1760).
//! <https://learn.microsoft.com/rest/api/storageservices/put-block-from-url>

use std::{fmt::Write, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use http::{Method, Response, Uri};
use object_store::{
    Error, ObjectStore, PutMode, Result, UpdateVersion,
    azure::{AzureCredential, MicrosoftAzure},
    path::Path,
    signer::Signer as _,
};
use serde::Deserialize;

use super::{
    ConditionalWrites, Upload, UploadKind, UploadPart, condition_header, match_header,
    request::{Request, failed, header, parse},
};
use crate::{
    commit::client::if_applied,
    error::needs_new_upload,
    remote::{
        credentials::{Credentials, Signer},
        uploads::UploadWindow,
    },
};

/// How long the signature of a block's source holds. Azure lets a client's clock be 15 minutes slow.
const SOURCE_SIGNATURE_LIFETIME: Duration = Duration::from_mins(30);

/// How Azurite refuses a copy under an account's SAS token. Azure's own 500 has a code, and is retried.
const AZURITE_REFUSAL: &str = "answers 500 Internal Server Error <Code></Code>";

#[derive(Debug)]
pub(crate) struct AzureWrites {
    pub store: Arc<MicrosoftAzure>,
    pub window: Arc<UploadWindow>,
    pub credentials: Arc<Credentials>,
}

#[derive(Deserialize)]
struct BlockListing {
    #[serde(rename = "UncommittedBlocks", default)]
    uncommitted: Blocks,
}

#[derive(Default, Deserialize)]
struct Blocks {
    #[serde(rename = "Block", default)]
    blocks: Vec<Block>,
}

#[derive(Deserialize)]
struct Block {
    #[serde(rename = "Name")]
    name: String,
}

impl AzureWrites {
    /// The headers that name the present version of the blob `key` as a source, and let Azure read it.
    async fn source_headers(&self, key: &Path) -> Result<Vec<(&'static str, String)>> {
        let head = self.send(key, Request { method: Method::HEAD, ..Request::default() }).await?;
        let e_tag = header(&head, "etag").ok_or_else(|| failed("the blob has no ETag"))?;
        let mut headers = vec![("x-ms-source-if-match", e_tag)];
        // A SAS token is part of this URL already.
        let url = head.extensions().get::<Uri>();
        let mut url = url.ok_or_else(|| failed("the response has no URL"))?.to_string();
        if let Signer::Azure { provider, account_key, .. } = &self.credentials.current().signer {
            match &*provider.get_credential().await? {
                AzureCredential::AccessKey(_) => {
                    let signed = self.store.signed_url(Method::GET, key, SOURCE_SIGNATURE_LIFETIME);
                    let mut signed = signed.await?;
                    let account_key = account_key.as_ref();
                    account_key
                        .ok_or_else(|| failed("the account's key is invalid"))?
                        .sign_again(&mut signed, key);
                    url = signed.into();
                }
                AzureCredential::BearerToken(token) => {
                    headers.push(("x-ms-copy-source-authorization", format!("Bearer {token}")));
                }
                AzureCredential::SASToken(_) => {}
            }
        }
        headers.push(("x-ms-copy-source", url));
        Ok(headers)
    }

    /// Sends a `request` that writes `key`. With a hierarchical namespace, directories outlast their files,
    /// and one may be in the way. It is removed, so that the next try succeeds.
    async fn write(&self, key: &Path, request: Request) -> Result<Response<Bytes>> {
        let response = self.send(key, request).await;
        let is_refused =
            |error: &Error| matches!(error, Error::Precondition { .. }) || needs_new_upload(error);
        if response.as_ref().is_err_and(is_refused) {
            if_applied(self.remove_empty_directory(key).await)?;
        }
        response
    }

    /// Removes `key` if it is a directory with no file below it. Azure refuses to delete any other.
    async fn remove_empty_directory(&self, key: &Path) -> Result<()> {
        let head = self.send(key, Request { method: Method::HEAD, ..Request::default() }).await?;
        if header(&head, "x-ms-resource-type").as_deref() != Some("directory") {
            return Ok(());
        }
        for inner in self.store.list_with_delimiter(Some(key)).await?.common_prefixes {
            Box::pin(self.remove_empty_directory(&inner)).await?;
        }
        self.delete(key, Some(&UpdateVersion { e_tag: header(&head, "etag"), version: None })).await
    }

    /// Returns the id of the new block.
    async fn put_block(&self, upload: &Upload, part: UploadPart) -> Result<String> {
        let (headers, body) = match part {
            UploadPart::Bytes(body) => (Vec::new(), body),
            UploadPart::Copy(from, range) => {
                let mut headers = self.source_headers(&from).await?;
                let range = range.map(|range| format!("bytes={}-{}", range.start, range.end - 1));
                headers.extend(range.map(|range| ("x-ms-source-range", range)));
                (headers, Bytes::new())
            }
        };
        // Any 32 hexadecimal digits are valid Base64, as a block's id must be.
        let (id, len) = (format!("{:032x}", rand::random::<u128>()), body.len());
        let query = vec![("comp", "block".into()), ("blockid", id.clone())];
        let is_copy = !headers.is_empty();
        let request = Request { method: Method::PUT, query, headers, body, adjust: None };
        match self.window.send(len, self.write(&upload.key, request)).await {
            Err(error) if is_copy && error.to_string().contains(AZURITE_REFUSAL) => {
                Err(Error::NotSupported { source: error.into() })
            }
            outcome => outcome.map(|_| id),
        }
    }

    async fn send(&self, key: &Path, request: Request) -> Result<Response<Bytes>> {
        request.send(&*self.store, key).await
    }
}

#[async_trait]
impl ConditionalWrites for AzureWrites {
    fn kind(&self) -> UploadKind {
        UploadKind::Blocks
    }

    /// The source of a copy has credentials of its own, so the request is made anew after a renewal.
    async fn put_part(&self, upload: &Upload, _: usize, part: UploadPart) -> Result<String> {
        loop {
            let renewals = self.credentials.current().number;
            let outcome = self.put_block(upload, part.clone()).await;
            if outcome.is_ok() || self.credentials.current().number == renewals {
                return outcome;
            }
        }
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let mut list = r#"<?xml version="1.0" encoding="utf-8"?><BlockList>"#.to_owned();
        for id in &upload.parts {
            write!(list, "<Uncommitted>{id}</Uncommitted>").ok();
        }
        let mut headers = vec![("x-ms-meta-gridshift", format!("{:016x}", upload.checksum))];
        headers.extend(condition_header(mode));
        let (query, body) = (vec![("comp", "blocklist".into())], (list + "</BlockList>").into());
        let response = self
            .write(&upload.key, Request { method: Method::PUT, query, headers, body, adjust: None })
            .await?;
        Ok(UpdateVersion { e_tag: header(&response, "etag"), version: None })
    }

    async fn open_uploads(&self, key: &Path) -> Result<Vec<String>> {
        let query = vec![("comp", "blocklist".into()), ("blocklisttype", "uncommitted".into())];
        let listing: BlockListing =
            match self.send(key, Request { query, ..Request::default() }).await {
                Err(Error::NotFound { .. } | Error::Precondition { .. }) => return Ok(Vec::new()),
                response => parse(&response?)?,
            };
        Ok(listing.uncommitted.blocks.into_iter().map(|block| block.name).collect())
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        let headers = version.map(match_header).into_iter().collect();
        self.send(key, Request { method: Method::DELETE, headers, ..Request::default() }).await?;
        Ok(())
    }
}
