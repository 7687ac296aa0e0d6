//! Sends the requests of `aws-config` through this crate's own client, which has the bucket's proxy
//! and certificates, and keeps a server's error pages out of messages.

use aws_smithy_runtime_api::client::{
    http::{
        HttpConnector, HttpConnectorFuture, SharedHttpClient, SharedHttpConnector, http_client_fn,
    },
    orchestrator::{HttpRequest, HttpResponse},
    result::ConnectorError,
};
use aws_smithy_types::body::SdkBody;
use http::StatusCode;
use object_store::client::HttpClient;

use super::NoCredentials;
use crate::remote::error_page::error_code;

pub(super) fn for_library(client: HttpClient) -> SharedHttpClient {
    let connector = SharedHttpConnector::new(Connector(client));
    http_client_fn(move |_, _| connector.clone())
}

#[derive(Debug)]
struct Connector(HttpClient);

impl HttpConnector for Connector {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        let client = self.0.clone();
        HttpConnectorFuture::new(async move {
            // The library tries again after an error of I/O.
            send(&client, request).await.map_err(|error| {
                if error.is_transient {
                    ConnectorError::io(error.into())
                } else {
                    ConnectorError::other(error.into(), None)
                }
            })
        })
    }
}

async fn send(client: &HttpClient, request: HttpRequest) -> Result<HttpResponse, NoCredentials> {
    let request = request.try_into_http1x().map_err(NoCredentials::lasting)?;
    let host = request.uri().host().unwrap_or_default().to_owned();
    let request = request.map(|body| body.bytes().unwrap_or_default().to_vec().into());
    let unreachable = |error| NoCredentials::transient(format!("{host} does not answer ({error})"));
    let response = client.execute(request).await.map_err(unreachable)?;
    let (status, code) = (response.status(), error_code(&response));
    if !status.is_success() {
        let is_transient = status.is_server_error()
            || status == StatusCode::TOO_MANY_REQUESTS
            || code == "Throttling";
        let problem = format!("{host} answers {status} {code}").trim_end().into();
        return Err(NoCredentials { problem, is_transient });
    }
    let (head, body) = response.into_parts();
    let body = SdkBody::from(body.bytes().await.map_err(unreachable)?);
    http::Response::from_parts(head, body).try_into().map_err(NoCredentials::lasting)
}
