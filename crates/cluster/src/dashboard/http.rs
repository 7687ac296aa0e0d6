//! The HTTP routes. Each connection serves one small GET. The listener limits their number and
//! lifetime.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use gridshift_runtime::Stream;
use http::{HeaderValue, Method, StatusCode, header, request::Parts};
use http_body_util::Full;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde_json::json;

use super::{Dashboard, metrics, view::DashboardView};
use crate::{Caller, JobId};

/// How long the status page waits for the headers of a request.
const HTTP_HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// Only the page's own files may run or load, so no user's text can become a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const JSON: &str = "application/json";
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

type Response = http::Response<Full<Bytes>>;

/// Without `takes_keys`, only the totals of the metrics are served.
pub(super) async fn serve(dashboard: &Dashboard, link: Box<dyn Stream>, takes_keys: bool) {
    let service = service_fn(|request: http::Request<_>| async {
        let response = respond(dashboard, &request.into_parts().0, takes_keys).await;
        Ok::<_, Infallible>(response.unwrap_or_else(status_only))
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

async fn respond(
    dashboard: &Dashboard,
    request: &Parts,
    takes_keys: bool,
) -> Result<Response, StatusCode> {
    if request.method != Method::GET {
        return Err(StatusCode::METHOD_NOT_ALLOWED);
    }
    let path = request.uri.path().trim_start_matches('/');
    let (coordinator, history) = (dashboard.node.coordinator(), dashboard.history());
    if path == "metrics" {
        let viewer = if takes_keys { viewer(dashboard, request).await } else { None };
        let text =
            metrics::text(&dashboard.node.worker_status(), history.as_deref(), viewer.as_ref());
        return Ok(content("text/plain; version=0.0.4; charset=utf-8", text));
    }
    let Some(coordinator) = coordinator else { return redirect_to_coordinator(dashboard) };
    if !takes_keys {
        return Ok(advise_tunnel(dashboard.node.address()));
    }
    if let Some((_, kind, text)) = ASSETS.iter().find(|(name, ..)| *name == path) {
        return Ok(content(kind, *text));
    }

    let viewer = viewer(dashboard, request).await.ok_or(StatusCode::FORBIDDEN)?;
    let job = |id: &str| id.parse::<JobId>().map_err(|_| StatusCode::NOT_FOUND);
    let thumbnails = |id| dashboard.thumbnail_index.list(id, coordinator.output(id), &viewer);
    match path.split('/').collect::<Vec<_>>()[..] {
        ["status"] => {
            let history = history.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
            let json = serde_json::to_vec(&DashboardView::new(&history, &viewer));
            Ok(content(JSON, json.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?))
        }
        ["maps", id] => {
            let maps = thumbnails(job(id)?).into_iter().map(
                |map| json!({ "number": map.number, "label": map.label, "name": map.layout.name() }),
            );
            Ok(content(JSON, maps.collect::<serde_json::Value>().to_string()))
        }
        ["maps", id, number] => {
            let maps = thumbnails(job(id)?);
            let map = maps.into_iter().find(|map| number.parse() == Ok(map.number));
            let cells = dashboard
                .thumbnails
                .get(dashboard.node.clone(), map.ok_or(StatusCode::NOT_FOUND)?)
                .await;
            Ok(content(JSON, cells.ok_or(StatusCode::NOT_FOUND)?))
        }
        _ => Err(StatusCode::NOT_FOUND),
    }
}

async fn viewer(dashboard: &Dashboard, request: &Parts) -> Option<Caller> {
    let bearer = request.headers.get(header::AUTHORIZATION)?.to_str().ok()?;
    dashboard.keys.viewer(bearer.strip_prefix("Bearer ")?).await
}

fn redirect_to_coordinator(dashboard: &Dashboard) -> Result<Response, StatusCode> {
    let address = dashboard
        .node
        .coordinator_address()
        .filter(|address| **address != *dashboard.node.address());
    let location = address.and_then(|address| format!("http://{address}/").parse().ok());
    let mut response = status_only(StatusCode::TEMPORARY_REDIRECT);
    let location = location.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    response.headers_mut().insert(header::LOCATION, location);
    Ok(response)
}

fn advise_tunnel(address: &str) -> Response {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let advice = format!(
        "The status page has no TLS, so it is served only to its own machine. Run\n\n    \
         ssh -L 8000:{address} {host}\n\nand put localhost:8000 in the place of {address}. On a \
         network that they trust, the operator can give the nodes --open-page.\n"
    );
    let mut response = content("text/plain; charset=utf-8", advice);
    *response.status_mut() = StatusCode::FORBIDDEN;
    response
}

fn status_only(status: StatusCode) -> Response {
    let mut response = content("text/plain", format!("{status}\n"));
    *response.status_mut() = status;
    response
}

fn content(kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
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
