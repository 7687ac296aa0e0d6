//! The status page's routes. A node that is not the coordinator fetches their data from it.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use gridshift_runtime::{Rpc, Stream};
use http::{HeaderMap, HeaderValue, Method, StatusCode, header, request::Parts};
use http_body_util::Full;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Dashboard, metrics, view::DashboardView};
use crate::{Caller, JobId, auth::bearer};

/// How long a plain connection may take to send the headers of its request.
const HTTP_HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The deadline for the coordinator's data, which may have to read a map first.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);

/// Only the page's own files may run or load, so no user's text can become a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const JSON: &str = "application/json";
const METRICS: &str = "text/plain; version=0.0.4; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const ASSETS: [(&str, &str, &str); 8] = [
    ("", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("page.css", "text/css; charset=utf-8", include_str!("assets/page.css")),
    ("icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
    ("page.js", SCRIPT, include_str!("assets/page.js")),
    ("elements.js", SCRIPT, include_str!("assets/elements.js")),
    ("jobs.js", SCRIPT, include_str!("assets/jobs.js")),
    ("maps.js", SCRIPT, include_str!("assets/maps.js")),
    ("cluster.js", SCRIPT, include_str!("assets/cluster.js")),
];
const ONLY_LOCAL: &str = "This port has no TLS, so it serves the status page only to its own \
    machine. Nodes that are started with --https serve it to others.\n";

type Response = http::Response<Bytes>;

/// Asks the coordinator for what `viewer` may see at `path`. Only a node may ask.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchPageData {
    path: String,
    /// The viewer's name. `None` for the operator.
    user: Option<String>,
}

impl Rpc for FetchPageData {
    const METHOD: u8 = 54;
    type Response = Result<Bytes, NoPageData>;
}

/// Why [`FetchPageData`] has no data.
#[derive(Serialize, Deserialize)]
pub(crate) enum NoPageData {
    NotFound,
    NoCoordinator,
}

impl Dashboard {
    /// Serves one GET on a plain connection. The listener limits their number and lifetime. Another
    /// machine gets only the totals of the metrics, so no browser sends its key over the network.
    pub(super) async fn serve_plain(&self, link: Box<dyn Stream>, is_local: bool) {
        let service = service_fn(|request: http::Request<_>| async {
            let head = request.into_parts().0;
            let viewer = if is_local { self.viewer(&head.headers).await } else { None };
            let response = if head.method == Method::GET && head.uri.path() == "/metrics" {
                content(METRICS, self.metrics(viewer.as_ref()))
            } else if is_local {
                self.page(&head, viewer).await
            } else {
                with_status(StatusCode::FORBIDDEN, ONLY_LOCAL)
            };
            Ok::<_, Infallible>(response.map(Full::new))
        });
        let served = hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HTTP_HEADER_TIMEOUT)
            .max_buf_size(MAX_REQUEST_BYTES)
            .keep_alive(false)
            .serve_connection(TokioIo::new(link), service);
        if let Err(error) = served.await {
            tracing::debug!(%error, "a request for the status page failed");
        }
    }

    /// The caller whose view key is in `headers`.
    pub(crate) async fn viewer(&self, headers: &HeaderMap) -> Option<Caller> {
        self.keys.viewer(bearer(headers)?).await
    }

    /// Answers a `request` for the page. Without a `viewer` there are only its static files.
    pub(crate) async fn page(&self, request: &Parts, viewer: Option<Caller>) -> Response {
        let status_only = |status| with_status(status, format!("{status}\n"));
        if request.method != Method::GET {
            return status_only(StatusCode::METHOD_NOT_ALLOWED);
        }
        let path = request.uri.path().trim_start_matches('/');
        if let Some((_, kind, text)) = ASSETS.iter().find(|(name, ..)| *name == path) {
            return content(kind, *text);
        }
        let Some(viewer) = viewer else { return status_only(StatusCode::FORBIDDEN) };
        let wanted = FetchPageData { path: path.into(), user: viewer.user().map(Into::into) };
        let data = match self.node.coordinator_address() {
            Some(address) if self.node.coordinator().is_none() => {
                let fetching = wanted.call(self.node.scope().host(), &address, FETCH_TIMEOUT);
                fetching.await.unwrap_or(Err(NoPageData::NoCoordinator))
            }
            _ => self.data(wanted).await,
        };
        match data {
            Ok(bytes) => content(if path == "metrics" { METRICS } else { JSON }, bytes),
            Err(NoPageData::NotFound) => status_only(StatusCode::NOT_FOUND),
            Err(NoPageData::NoCoordinator) => status_only(StatusCode::SERVICE_UNAVAILABLE),
        }
    }

    /// The data that is `wanted`, if this node is the coordinator.
    pub(super) async fn data(&self, wanted: FetchPageData) -> Result<Bytes, NoPageData> {
        let (path, viewer) = (wanted.path, wanted.user.map_or(Caller::Operator, Caller::User));
        let (coordinator, history) =
            self.node.coordinator().zip(self.history()).ok_or(NoPageData::NoCoordinator)?;
        let job = |id: &str| id.parse::<JobId>().map_err(|_| NoPageData::NotFound);
        let thumbnails = |id| self.thumbnail_index.list(id, coordinator.output(id), &viewer);
        match path.splitn(4, '/').collect::<Vec<_>>()[..] {
            ["metrics"] => Ok(self.metrics(Some(&viewer)).into()),
            ["status"] => {
                let json = serde_json::to_vec(&DashboardView::new(&history, &viewer));
                Ok(json.expect("a view has string keys").into())
            }
            ["maps", id] => {
                let maps = thumbnails(job(id)?).into_iter().map(
                    |map| json!({ "number": map.number, "label": map.label, "name": map.layout.name() }),
                );
                Ok(maps.collect::<serde_json::Value>().to_string().into())
            }
            ["maps", id, number] => {
                let maps = thumbnails(job(id)?);
                let map = maps.into_iter().find(|map| number.parse() == Ok(map.number));
                let cells =
                    self.thumbnails.get(self.node.clone(), map.ok_or(NoPageData::NotFound)?);
                cells.await.ok_or(NoPageData::NotFound)
            }
            _ => Err(NoPageData::NotFound),
        }
    }

    fn metrics(&self, viewer: Option<&Caller>) -> String {
        metrics::text(&self.node.worker_status(), self.history().as_deref(), viewer)
    }
}

fn with_status(status: StatusCode, text: impl Into<Bytes>) -> Response {
    let mut response = content("text/plain; charset=utf-8", text);
    *response.status_mut() = status;
    response
}

fn content(kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(body.into());
    for (name, value) in [
        (header::CONTENT_TYPE, kind),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
