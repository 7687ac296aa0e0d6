//! Azure's block lists, and its deletes by `ETag`, with a key, a SAS token or a bearer token.
//! <https://learn.microsoft.com/rest/api/storageservices/put-block-list>
//!
//! A copy inside the store would not do: Azure may acknowledge one that it has only begun, and shows an
//! empty blob meanwhile.

use std::{fmt::Write, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::OptionFuture;
use http::{Method, Response, header::AUTHORIZATION};
use object_store::{
    Error, PutMode, Result, UpdateVersion,
    azure::{AzureAuthorizer, MicrosoftAzure},
    client::HttpRequest,
    path::Path,
};
use serde::Deserialize;

use super::{
    ConditionalWrites, Upload, UploadKind, UploadPart, condition_header, match_header,
    request::{Request, header, parse},
    unsupported,
};
use crate::remote::uploads::UploadWindow;

#[derive(Debug)]
pub(crate) struct AzureWrites {
    pub store: Arc<MicrosoftAzure>,
    pub window: Arc<UploadWindow>,
    /// Without signatures there may be no credentials to be had.
    pub is_signed: bool,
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
    async fn send(&self, key: &Path, request: Request) -> Result<Response<Bytes>> {
        let credentials = self.is_signed.then(|| self.store.credentials().get_credential());
        let credential = OptionFuture::from(credentials).await.transpose()?;
        // A token holds for any request, and only a shared key signs each.
        let sign = move |request: &mut HttpRequest| {
            let signature = request.headers().get(AUTHORIZATION);
            let account = signature
                .and_then(|value| value.to_str().ok()?.strip_prefix("SharedKey ")?.split_once(':'))
                .map(|(account, _)| account.to_owned());
            let Some((account, credential)) = account.zip(credential.as_ref()) else {
                return Ok(());
            };
            request.headers_mut().remove(AUTHORIZATION);
            AzureAuthorizer::new(credential, &account).try_authorize(request)
        };
        request.send(&*self.store, key, sign).await
    }
}

#[async_trait]
impl ConditionalWrites for AzureWrites {
    fn kind(&self) -> UploadKind {
        UploadKind::Blocks
    }

    async fn put_part(&self, upload: &Upload, _: usize, part: UploadPart) -> Result<String> {
        let UploadPart::Bytes(body) = part else { return Err(unsupported("copy of a part")) };
        // Any 32 hexadecimal digits are valid Base64, as a block's id must be.
        let (id, len) = (format!("{:032x}", rand::random::<u128>()), body.len());
        let query = vec![("comp", "block".into()), ("blockid", id.clone())];
        let request = Request { method: Method::PUT, query, headers: Vec::new(), body };
        self.window.send(len, self.send(&upload.key, request)).await.map(|_| id)
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let mut list = r#"<?xml version="1.0" encoding="utf-8"?><BlockList>"#.to_owned();
        for id in &upload.parts {
            write!(list, "<Uncommitted>{id}</Uncommitted>").ok();
        }
        let mut headers = vec![("x-ms-meta-gridshift", format!("{:016x}", upload.checksum))];
        headers.extend(condition_header(mode));
        let (query, body) = (vec![("comp", "blocklist".into())], (list + "</BlockList>").into());
        let response =
            self.send(&upload.key, Request { method: Method::PUT, query, headers, body }).await?;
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
