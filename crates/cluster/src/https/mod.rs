//! The HTTPS API, which `docs/https-api.md` describes (journal 4500).
//!
//! ```text
//!   listener ─► token ─► limits ─► route ─┬─ jobs, status ─► the coordinator, with the caller's token
//!       │                                 ├─ results' files ► read here, under the caller's grants
//!       │                                 └─ queries ──────► a subprocess, under the caller's grants
//!       └─────► view key ─► limits ─► the status page
//! ```
//!
//! **Invariant.** A call has the rights of its token and no others, although this node has the
//! operator's. The node keeps no session, so any node answers any call. Without a token or a view key
//! there are only the status page's static files. Nothing of a request is logged.
//! The simulation runs without this module.

mod call;
#[cfg(test)]
mod fuzz;
mod jobs;
mod libraries;
mod limits;
mod listener;
mod pacing;
mod port;
mod query;
mod query_runner;
mod response;
mod results;
mod route;

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use gridshift_reduce::REDUCTIONS;
use gridshift_storage::panics;
use http::{HeaderValue, Request, StatusCode, header};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::json;

pub use self::port::SharedPort;
use self::{
    call::{COPIES_OF_A_BODY, Call},
    libraries::Libraries,
    limits::{Admission, Connection, Limits},
    query_runner::QueryRunner,
    response::{Rejection, Response},
    results::RecentUses,
    route::Route,
};
pub(crate) use self::{listener::HttpsListener, query::AnswerQuery};
use crate::{
    CallToken, Caller, Client, Error, Node, Token, Tokens, auth::bearer, dashboard::Dashboard,
    protocol::versions::RELEASE,
};

/// The header by which a client tells the API's answers from a proxy's.
const API_HEADER: &str = "gridshift-api";
const API_VERSION: u16 = 1;
/// How long a call waits for a coordinator, which is enough for a usual failover.
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(10);

/// Where a node serves the HTTPS API, and with which certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HttpsOptions {
    /// The address to listen on. Port 0 takes any that is free.
    pub address: SocketAddr,
    /// The PEM files of the site's certificate chain and of its key. Otherwise the cluster's own serves.
    pub site_certificate: Option<(PathBuf, PathBuf)>,
}

/// What all connections of one node share.
pub(crate) struct Api {
    node: Arc<Node>,
    dashboard: Arc<Dashboard>,
    tokens: Arc<Tokens>,
    limits: Arc<Limits>,
    queries: QueryRunner,
    uses: Arc<RecentUses>,
    libraries: Libraries,
}

impl Api {
    pub fn new(node: Arc<Node>, dashboard: Arc<Dashboard>) -> Result<Arc<Self>, Error> {
        let tokens = Tokens::of(&node.store().location)?.into();
        let limits = Limits::new(node.budgets());
        let queries = QueryRunner::new(node.budgets().capacity, limits.user_memory_bytes);
        let (uses, libraries) = Default::default();
        Ok(Arc::new(Self { node, dashboard, tokens, limits, queries, uses, libraries }))
    }

    async fn respond(&self, connection: &Arc<Connection>, request: Request<Incoming>) -> Response {
        let is_for_api = request.uri().path().split('/').nth(1) == Some("v1");
        let mut admission = None;
        let outcome = if is_for_api {
            self.serve_call(connection, request, &mut admission).await
        } else {
            self.serve_page(connection, request, &mut admission).await
        };
        let mut response = outcome.unwrap_or_else(Rejection::into_response);
        let headers = response.headers_mut();
        headers.insert(API_HEADER, API_VERSION.into());
        headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
        headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        let Some(admission) = admission else {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
            return response;
        };
        holding(response, admission)
    }

    /// Sets `admitted` once the call is within the limits, so that an error's answer holds that too.
    async fn serve_call(
        &self,
        connection: &Arc<Connection>,
        request: Request<Incoming>,
        admitted: &mut Option<Arc<Admission>>,
    ) -> Result<Response, Rejection> {
        let (head, unread_body) = request.into_parts();
        let missing = || Rejection::unauthorized("the call has no `Authorization: Bearer TOKEN`");
        let token: Token = bearer(&head.headers).ok_or_else(missing)?.parse()?;
        let user = self.tokens.user_of(&token).await.map_err(|error| {
            tracing::debug!(%error, "cannot check a token");
            Rejection::busy("the cluster cannot read its tokens just now")
        })?;
        let user = user.ok_or_else(|| Rejection::unauthorized(CallToken::REVOKED))?;
        let admission = admitted.insert(connection.admit(&Caller::User(user.clone()))?).clone();
        let route = Route::parse(&head.method, &head.uri)?;
        let mut call = Call {
            node: &self.node,
            user,
            client: Client::relaying(&self.node, token.clone(), COORDINATOR_PATIENCE),
            token: CallToken::new(self.tokens.clone(), token),
            headers: head.headers,
            admission,
            max_body_bytes: self.limits.user_memory_bytes / (COPIES_OF_A_BODY + 1),
            unread_body,
        };
        let handling = self.dispatch(&mut call, route).boxed();
        panics::as_error(handling, || "answering the call".into()).await
    }

    async fn dispatch(&self, call: &mut Call<'_>, route: Route) -> Result<Response, Rejection> {
        match route {
            Route::Greeting => Ok(response::json(&json!({
                "api": API_VERSION, "version": RELEASE, "user": call.user,
                "reductions": REDUCTIONS, "max_body_bytes": call.max_body_bytes,
            }))),
            Route::Status => status(call).await,
            Route::Libraries => self.libraries.answer().await,
            Route::Query(kind) => self.queries.run(call, kind).await,
            Route::Submit { id, wait } => jobs::submit(call, id, wait).await,
            Route::File(request) => results::file(call, &self.uses, request).await,
            Route::Identify => results::identify(call).await,
            Route::Delete => results::delete(call).await,
            Route::Share => results::share(call).await,
            Route::Attach(id) => jobs::attach(call, id).await,
            Route::Watch { job, wait } => jobs::watch(call, job, wait).await,
            Route::Cancel { job, submission } => jobs::cancel(call, job, submission).await,
        }
    }

    /// Like [`Self::serve_call`], for the status page, whose requests have a view key.
    async fn serve_page(
        &self,
        connection: &Arc<Connection>,
        request: Request<Incoming>,
        admitted: &mut Option<Arc<Admission>>,
    ) -> Result<Response, Rejection> {
        let head = request.into_parts().0;
        let viewer = self.dashboard.viewer(&head.headers).await;
        *admitted = viewer.as_ref().map(|viewer| connection.admit(viewer)).transpose()?;
        let page = self.dashboard.page(&head, viewer).await;
        if let Some(admission) = admitted {
            admission.reserve(page.body().len() as u64).await?;
        }
        Ok(response::whole(page))
    }
}

/// The cluster's status. Its length is not known beforehand, so a user's calls for it take turns.
async fn status(call: &mut Call<'_>) -> Result<Response, Rejection> {
    let _turn = call.admission.user.status.acquire().await;
    let mut status = call.client.status().await?;
    // A client may have come through a proxy, so the page's address is relative to the API's.
    status.page = status.page.and_then(|link| Some(link[link.find('#')?..].to_owned()));
    let text = serde_json::to_vec(&status).expect("a status has string keys");
    call.reserve(text.len() as u64).await?;
    Ok(response::json_bytes(text.into()))
}

/// Has the body of `response` keep `admission` until its last byte is sent, since a client need
/// never read it.
fn holding(response: Response, admission: Arc<Admission>) -> Response {
    struct Unsent(Bytes, #[expect(dead_code, reason = "it is only held")] Arc<Admission>);

    impl AsRef<[u8]> for Unsent {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    // A mapped body does not know its length.
    let length = hyper::body::Body::size_hint(response.body()).exact();
    let unsent = move |bytes| Bytes::from_owner(Unsent(bytes, admission.clone()));
    let mut response =
        response.map(|body| body.map_frame(move |frame| frame.map_data(&unsent)).boxed_unsync());
    if let Some(length) = length.filter(|_| response.status() != StatusCode::NO_CONTENT) {
        response.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    }
    response
}
