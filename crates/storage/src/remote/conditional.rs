//! Deletes with `If-Match`, which `object_store` cannot send but as signed URLs (journal 880).

use std::{fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use http::{Method, StatusCode, header::IF_MATCH};
use object_store::{
    ClientOptions, Error, Result,
    client::{HttpClient, HttpConnector, HttpRequestBody},
    path::Path,
    signer::Signer,
};
use tokio::sync::OnceCell;

/// It allows for a slow link, and for a clock that is far behind.
const URL_LIFETIME: Duration = Duration::from_hours(1);

/// A bucket that may be able to delete an object by its `ETag`.
#[async_trait]
pub trait ConditionalDeletes: fmt::Debug + Send + Sync {
    /// The URL that deletes each of `keys`, which are from the bucket's root.
    async fn sign(&self, keys: &[Path]) -> Result<Vec<String>>;

    /// Deletes the object at `url` if it is there. Fails with [`Error::Precondition`] unless it has
    /// `e_tag`, and with [`Error::PermissionDenied`] if the store refuses the request.
    async fn delete(&self, url: &str, e_tag: &str) -> Result<()>;
}

/// The conditional deletes of Azure and S3.
#[derive(Debug)]
pub(super) struct SignedUrls {
    pub signer: Arc<dyn Signer>,
    pub connector: Box<dyn HttpConnector>,
    pub options: ClientOptions,
    /// Made at the first delete, since most buckets are only read.
    pub http: OnceCell<HttpClient>,
}

#[async_trait]
impl ConditionalDeletes for SignedUrls {
    async fn sign(&self, keys: &[Path]) -> Result<Vec<String>> {
        let urls = self.signer.signed_urls(Method::DELETE, keys, URL_LIFETIME).await?;
        Ok(urls.into_iter().map(String::from).collect())
    }

    /// No error quotes `url`, which holds a signature.
    async fn delete(&self, url: &str, e_tag: &str) -> Result<()> {
        let failed = |source| Error::Generic { store: "store", source };
        let request = http::Request::delete(url).header(IF_MATCH, e_tag);
        let request = request.body(HttpRequestBody::empty());
        let http =
            self.http.get_or_try_init(async || self.connector.connect(&self.options)).await?;
        let response = http.execute(request.map_err(|error| failed(error.into()))?).await;
        let status = response.map_err(|error| failed(error.into()))?.status();
        let (path, source) = (String::new(), format!("the store answers {status}").into());
        match status {
            _ if status.is_success() => Ok(()),
            StatusCode::NOT_FOUND => Ok(()),
            StatusCode::PRECONDITION_FAILED => Err(Error::Precondition { path, source }),
            StatusCode::REQUEST_TIMEOUT | StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS => {
                Err(failed(source))
            }
            _ if status.is_server_error() => Err(failed(source)),
            _ => Err(Error::PermissionDenied { path, source }),
        }
    }
}
