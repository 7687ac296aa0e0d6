//! Reads the files of results, and has the coordinator delete and share results.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use gridshift_failure::FailureKind;
use gridshift_storage::{Location, Reader, ResultVersion, panics};
use http::{StatusCode, header};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use parking_lot::Mutex;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::json;
use tokio::time::Instant;

use super::{
    call::{Call, location, parse},
    response::{self, Rejection, Response},
};
use crate::{
    CallToken, Caller, Error, Node,
    results::{FileReader, PIECE_BYTES, ReadError, permit_reading},
    temporary::{RENEWAL_INTERVAL, Temporary},
};

/// One piece of a file is read while the one before it is sent.
const PIECES_IN_MEMORY: u64 = 2;
/// Each name is looked up by a program of its own.
const MAX_READERS: usize = 64;
/// The longest body that names a result and its readers. Parsed, short names take many times as much.
const MAX_BODY_BYTES: u64 = 64 << 10;

/// The parameters of a call for a file.
#[derive(Debug, PartialEq)]
pub(super) struct FileRequest {
    pub dest: Location,
    pub version: ResultVersion,
    pub key: String,
}

/// When this node has last recorded a use of each temporary result, if that was just now.
#[derive(Default)]
pub(super) struct RecentUses(Mutex<BTreeMap<Temporary, Instant>>);

impl RecentUses {
    /// Keeps `result` from expiring. If that fails the read goes on, and a later piece tries again.
    async fn record(&self, node: &Node, result: &Temporary) {
        {
            let mut uses = self.0.lock();
            uses.retain(|_, recorded_at| recorded_at.elapsed() < RENEWAL_INTERVAL);
            if uses.contains_key(result) {
                return;
            }
            uses.insert(result.clone(), Instant::now());
        }
        if let Err(error) = result.record_use(node.store()).await {
            tracing::debug!(%error, "cannot record the use of a temporary result");
            self.0.lock().remove(result);
        }
    }
}

/// A file on its way to a client.
struct Download {
    file: FileReader,
    /// The bytes that have yet to be read.
    left: Range<u64>,
    token: CallToken,
    temporary: Option<Temporary>,
    node: Arc<Node>,
    uses: Arc<RecentUses>,
}

impl Download {
    async fn next_piece(&mut self) -> Result<Bytes, ReadError> {
        self.token.check().await?;
        if let Some(result) = &self.temporary {
            self.uses.record(&self.node, result).await;
        }
        self.file.next_piece(&mut self.left).await
    }

    /// The pieces that are left. An error cuts the connection, and the client's repeat is told why.
    fn into_stream(self) -> impl futures::Stream<Item = io::Result<Bytes>> {
        stream::try_unfold(self, |mut download| async move {
            if download.left.is_empty() {
                return Ok(None);
            }
            let piece = download.next_piece().await.map_err(|_| io::ErrorKind::Interrupted)?;
            Ok(Some((piece, download)))
        })
    }
}

pub(super) async fn file(
    call: &mut Call<'_>,
    uses: &Arc<RecentUses>,
    FileRequest { dest, version, key }: FileRequest,
) -> Result<Response, Rejection> {
    let (policy, (host, _)) = (call.policy().await?, call.node.host_and_sandbox());
    let (dest, requester) = permit_reading(&policy, &call.user, &dest, host.stores()).await?;
    let opening = FileReader::open(host.stores(), (&dest, &requester), version, &key);
    let file = opening.await.map_err(rejection)?;
    let (file_bytes, range) = (file.len_bytes(), call.headers.get(header::RANGE));
    let part = range.map(|range| part_of(range.as_bytes(), file_bytes)).transpose()?;
    let left = part.clone().unwrap_or(0..file_bytes);
    let length = left.end - left.start;
    call.reserve(length.min(PIECES_IN_MEMORY * PIECE_BYTES)).await?;
    let mut download = Download {
        file,
        left,
        token: call.token.clone(),
        temporary: policy.temporary(&Caller::User(call.user.clone()), &dest, host.stores()).await?,
        node: call.node.clone(),
        uses: uses.clone(),
    };
    // Most files are one piece, whose error can still be the answer.
    let first = download.next_piece().await.map_err(rejection)?;
    let pieces = stream::iter([Ok(first)]).chain(download.into_stream());
    let body = StreamBody::new(pieces.map(|piece| piece.map(Frame::data)));
    let mut response = http::Response::builder()
        .header(header::CONTENT_TYPE, "application/octet-stream")
        .header(header::CONTENT_LENGTH, length);
    if let Some(Range { start, end }) = part {
        let range = format!("bytes {start}-{}/{file_bytes}", end - 1);
        response =
            response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, range);
    }
    Ok(response.body(BodyExt::boxed_unsync(body)).expect("the headers are plain text"))
}

/// The bytes that the value of a `Range` header asks for, of a file of `file_bytes` (RFC 9110, 14.1.2).
pub(super) fn part_of(range: &[u8], file_bytes: u64) -> Result<Range<u64>, Rejection> {
    let parse = || {
        let (first, last) = str::from_utf8(range).ok()?.strip_prefix("bytes=")?.split_once('-')?;
        Some(match (first, last) {
            ("", suffix) => file_bytes.saturating_sub(suffix.parse().ok()?)..file_bytes,
            (first, "") => first.parse().ok()?..file_bytes,
            _ => first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1).min(file_bytes),
        })
    };
    parse().filter(|part| !part.is_empty()).ok_or_else(|| {
        let problem = format!("`Range` must name one range of the file's {file_bytes} bytes");
        Rejection::invalid(StatusCode::RANGE_NOT_SATISFIABLE, problem)
    })
}

/// The answer to a call for a result that is not read.
fn rejection(error: ReadError) -> Rejection {
    match error {
        ReadError::Replaced(failure) => Rejection::new(StatusCode::GONE, failure),
        ReadError::Missing(failure) => Rejection::new(StatusCode::NOT_FOUND, failure),
        ReadError::Other(error) => (*error).into(),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IdentifyBody {
    dest: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeleteBody {
    dest: String,
    version: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ShareBody {
    dest: String,
    version: String,
    readers: Vec<String>,
}

pub(super) async fn identify(call: &mut Call<'_>) -> Result<Response, Rejection> {
    let IdentifyBody { dest } = short_body(call).await?;
    let version = call.client.identify(&location(&dest)?).await?;
    Ok(response::json(&json!({ "version": version.map(|version| version.to_string()) })))
}

pub(super) async fn delete(call: &mut Call<'_>) -> Result<Response, Rejection> {
    let DeleteBody { dest, version } = short_body(call).await?;
    let (dest, version) = (location(&dest)?, version.as_deref().map(parse_version).transpose()?);
    let (cluster, (host, _)) = (&call.node.store().location, call.node.host_and_sandbox());
    if version.is_none()
        && Temporary::at(cluster, &call.user, &dest, host.stores()).await?.is_none()
    {
        let problem =
            "give the result's `version`, so that a repeat of this call spares the next one";
        return Err(Rejection::invalid(StatusCode::BAD_REQUEST, problem));
    }
    Ok(response::json(&call.client.delete_version(&dest, version).await?))
}

pub(super) async fn share(call: &mut Call<'_>) -> Result<Response, Rejection> {
    let ShareBody { dest, version, readers: names } = short_body(call).await?;
    let (dest, version) = (location(&dest)?, parse_version(&version)?);
    if names.len() > MAX_READERS {
        let problem = format!("name at most {MAX_READERS} readers, or a group");
        return Err(Rejection::invalid(StatusCode::BAD_REQUEST, problem));
    }
    // Only somebody with a result to share has names looked up, and they wait for their turn.
    call.client.identify(&dest).await?;
    let _turn = call.admission.user.queries.acquire().await;
    let answer = json!({ "readers": names });
    let find = move || names.iter().map(|name| Reader::named(name).ok_or(name.clone())).collect();
    let readers: Result<_, String> = (panics::spawn_blocking(find).await)
        .map_err(|error| Error::failed(FailureKind::Internal, error.to_string()))?;
    let readers = readers.map_err(|name| {
        let problem = format!("the cluster's machine has no account or group for {name:?}");
        Rejection::invalid(StatusCode::BAD_REQUEST, problem)
    })?;
    call.client.share_version(&dest, Some(version), readers).await?;
    Ok(response::json(&answer))
}

async fn short_body<T: DeserializeOwned>(call: &mut Call<'_>) -> Result<T, Rejection> {
    call.max_body_bytes = MAX_BODY_BYTES;
    Ok(parse(&call.body().await?)?)
}

fn parse_version(text: &str) -> Result<ResultVersion, Rejection> {
    text.parse().map_err(|problem| Rejection::invalid(StatusCode::BAD_REQUEST, problem))
}
