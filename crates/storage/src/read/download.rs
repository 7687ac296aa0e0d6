//! Reading a span of an object from an object store, all of it from one version.
//!
//! A large span is fetched as several ranges at once, because one connection is far slower than a
//! node. If a body [is late](BodyPace::is_late), the rest of it is requested again.

use std::{io, ops::Range, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{BoxFuture, OptionFuture},
    stream::{self, BoxStream},
};
use object_store::{
    GetOptions, GetRange, ObjectMeta, ObjectStore, ObjectStoreExt, Result, path::Path as Key,
};
use tokio::time::{Instant, sleep};

use super::ByteSpan;
use crate::{
    FetchLimits, Location, RecentSince, Sha256, Version, WatchedRequest,
    remote::{BodyPace, BucketTraffic, RequestPermit, Trickle},
    watch,
};

/// An object of more than twice this size is fetched in concurrent ranges of this size. AWS advises
/// 8 to 16 MB.
const RANGE_BYTES: u64 = 8 << 20;

/// How many requests a span of `bytes` is fetched by.
pub fn requests_for(bytes: u64) -> u64 {
    let range_bytes = RANGE_BYTES;
    if bytes > 2 * range_bytes { bytes.div_ceil(range_bytes) } else { 1 }
}

/// An object store, and the limits on the requests to it.
#[derive(Clone)]
pub(crate) struct RemoteReader {
    pub store: Arc<dyn ObjectStore>,
    /// Where `store` is rooted, for messages.
    pub location: Location,
    pub traffic: Arc<BucketTraffic>,
    /// The limits in the request window. `None` for metadata, which does not queue behind chunks.
    pub limits: Option<FetchLimits>,
    /// The most ranges of one span that are fetched at once.
    pub max_ranges: usize,
    /// Objects on a web server, or without an `ETag`, are recent if they were modified since then.
    pub recent_since: RecentSince,
}

/// A span of one version of an object, whose bytes have yet to be received.
pub(crate) struct Download {
    pub version: Version,
    pub object_bytes: u64,
    pub span: Range<u64>,
    key: Key,
    /// The response that is already arriving. `None` if the span is to be fetched in ranges.
    reply: Option<ResponseBody>,
}

type Pieces = BoxStream<'static, Result<Bytes>>;

/// The body of a response, which keeps its permit from the request window until it is dropped.
struct ResponseBody {
    body: Pieces,
    _permit: Option<RequestPermit>,
    /// Headers are no answer yet, so the request lasts until its body has arrived.
    request: WatchedRequest,
}

/// Why a download was not completed.
pub(crate) enum DownloadError {
    /// The object was replaced or deleted between two requests.
    Changed,
    Store(object_store::Error),
}

impl From<object_store::Error> for DownloadError {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Changed,
            error => Self::Store(error),
        }
    }
}

impl RemoteReader {
    /// Learns the object's version and size, and begins to receive `span` if it is small.
    pub async fn open(&self, key: &str, span: ByteSpan) -> Result<Download> {
        let key = Key::parse(key)?;
        let (max_bytes, range) = match &span {
            ByteSpan::Whole => (0, None),
            ByteSpan::WholeUpTo(max_bytes) => (*max_bytes, None),
            ByteSpan::Range(range) => {
                (range.end - range.start, Some(GetRange::Bounded(range.clone())))
            }
            ByteSpan::Last(len) => (0, Some(GetRange::Suffix(*len))),
        };
        if requests_for(max_bytes) == 1 {
            // Azure has no ranges that count from the end, so there the size is looked up first.
            let is_suffix = matches!(span, ByteSpan::Last(_));
            match self.request(key.clone(), range).await {
                Err(object_store::Error::NotSupported { .. }) if is_suffix => {}
                // The object ends before the span begins. As with a file, the span is then empty.
                Err(error) if error.to_string().contains("status code: 416") => {}
                outcome => return outcome,
            }
        }
        let _permit = self.admit().await;
        let request = self.watched(&key);
        let object = request.end_unless_ok(self.store.head(&key).await)?.0;
        let (version, object_bytes) = (self.version_of(&object), object.size);
        Ok(Download { version, object_bytes, span: span.within(object_bytes), key, reply: None })
    }

    /// An object's version: from its `ETag`, or else from its size and modification time. That time
    /// counts whole seconds, and is 0 if the server sends none. A web server's `ETag` is no safer than
    /// that time, since nginx and others make it of the time and the size (journal 788).
    pub fn version_of(&self, object: &ObjectMeta) -> Version {
        let (tagged, second) = (version_of_tag(object), object.last_modified.timestamp());
        let end_ns = match tagged {
            Some(version) if self.location.can_list() || second == 0 => return version,
            None if second == 0 => i64::MAX,
            _ => second.saturating_add(1).saturating_mul(1_000_000_000),
        };
        let version = tagged.unwrap_or_else(|| {
            Version::of(format!("{} {}", object.size, object.last_modified).as_bytes())
        });
        if second != 0 && !self.location.can_list() {
            super::stamp_tick::note_whole_seconds(version, 1);
        }
        if self.recent_since.includes_time(end_ns) { version.recent() } else { version }
    }

    /// Fills `into`, and returns its version. That of a recent object takes in the bytes `hashed`,
    /// and for such an object `into` may be empty.
    pub async fn read(
        &self,
        download: Download,
        hashed: Range<u64>,
        into: &mut [u8],
    ) -> Result<Version, DownloadError> {
        let version = download.version;
        if !version.is_recent() {
            return self.receive(download, into).await.map(|()| version);
        }
        let (key, object_bytes) = (download.key.clone(), download.object_bytes);
        let start = if into.is_empty() { hashed.start } else { download.span.start };
        if into.is_empty() {
            drop(download);
        } else {
            self.receive(download, into).await?;
        }
        let (mut hash, end) = (Sha256::default(), start + into.len() as u64);
        for (others, read) in [(hashed.start..start, &*into), (end..hashed.end, &[])] {
            if !others.is_empty() {
                // A server without range requests still sends a whole object.
                let range = (others != (0..object_bytes)).then_some(GetRange::Bounded(others));
                let download = self.request(key.clone(), range).await?;
                let reply = download.reply.filter(|_| download.version == version);
                let mut reply = reply.ok_or(DownloadError::Changed)?;
                let mut trickle = Trickle::default();
                while let Some(piece) = reply.body.try_next().await? {
                    note_piece(&mut trickle, &piece)?;
                    hash.update(&piece);
                }
                reply.request.end(true);
            }
            hash.update(read);
        }
        Ok(version.with_content(hash.finish() as u64))
    }

    /// Fills `into`, which is as long as the span.
    async fn receive(&self, download: Download, into: &mut [u8]) -> Result<(), DownloadError> {
        let Download { version, span, key, reply, .. } = download;
        let read_bytes = into.len();
        if reply.is_some() {
            return self.receive_range(&key, version, (span.end, read_bytes), reply, into).await;
        }
        let (mut ranges, range_bytes) = (Vec::new(), RANGE_BYTES);
        for (number, into) in (0..).zip(into.chunks_mut(range_bytes as usize)) {
            let end = span.start + number * range_bytes + into.len() as u64;
            ranges.push((end, into));
        }
        let receive =
            |(end, into)| self.receive_range(&key, version, (end, read_bytes), None, into);
        stream::iter(ranges).map(Ok).try_for_each_concurrent(self.max_ranges, receive).await
    }

    /// Fills `into` with the bytes before `end`, from `reply` if they have been asked for already.
    /// They are a part of a read of `read_bytes`.
    async fn receive_range(
        &self,
        key: &Key,
        version: Version,
        (end, read_bytes): (u64, usize),
        reply: Option<ResponseBody>,
        into: &mut [u8],
    ) -> Result<(), DownloadError> {
        if into.is_empty() {
            return Ok(());
        }
        let mut reply = if let Some(reply) = reply {
            reply
        } else {
            let range = GetRange::Bounded(end - into.len() as u64..end);
            let download = self.request(key.clone(), Some(range)).await?;
            download.reply.filter(|_| download.version == version).ok_or(DownloadError::Changed)?
        };
        // A repeat goes under the permit of the body that it replaces, and so waits in no queue.
        let ask_for_rest = |len: usize| {
            let rest = GetOptions::new().with_range(Some(end - len as u64..end));
            async move {
                let rest = self.store.get_opts(key, rest).await.ok()?;
                (self.version_of(&rest.meta) == version).then(|| (rest.into_stream(), len))
            }
            .boxed()
        };
        let outcome = self.fill(into, read_bytes, &mut reply.body, ask_for_rest).await;
        reply.request.end(outcome.is_ok());
        outcome
    }

    /// Fills `into` from `body`, as a part of a read of `read_bytes`. A late body is read on until
    /// `ask_for_rest` brings a new one with the last so many bytes, which a server without ranges never does.
    async fn fill<'a>(
        &self,
        mut into: &mut [u8],
        read_bytes: usize,
        body: &mut Pieces,
        ask_for_rest: impl Fn(usize) -> BoxFuture<'a, Option<(Pieces, usize)>>,
    ) -> Result<(), DownloadError> {
        let mut pace = self.traffic.hedging.body(into.len() as u64);
        let (mut trickle, mut look) = (Trickle::default(), pin!(sleep(BodyPace::LOOK_INTERVAL)));
        // The first bytes of a new body have meanwhile come from the old one.
        let (mut repeat, mut may_repeat, mut known_bytes) = (None, true, 0);
        loop {
            tokio::select! {
                biased;
                Some(rest) = OptionFuture::from(repeat.as_mut()) => {
                    let rest: Option<(Pieces, usize)> = rest;
                    (repeat, may_repeat) = (None, rest.is_some());
                    if let Some((rest, len)) = rest {
                        (*body, known_bytes) = (rest, len - into.len());
                        pace.switch();
                    }
                }
                piece = body.try_next() => {
                    let piece = piece?.ok_or_else(|| io_failure(io::ErrorKind::UnexpectedEof.into()))?;
                    let new = &piece[known_bytes.min(piece.len())..];
                    known_bytes = known_bytes.saturating_sub(piece.len());
                    io::Write::write_all(&mut into, new).map_err(io_failure)?;
                    pace.add(new.len() as u64);
                    watch::StoreWatch::count_read(new.len() as f64 / read_bytes as f64);
                    if into.is_empty() {
                        watch::pulse();
                        return Ok(());
                    }
                    note_piece(&mut trickle, &piece)?;
                }
                () = &mut look, if may_repeat => {
                    look.as_mut().reset(Instant::now() + BodyPace::LOOK_INTERVAL);
                    if pace.is_late() {
                        (repeat, may_repeat) = (Some(ask_for_rest(into.len())), false);
                    }
                }
            }
        }
    }

    async fn request(&self, key: Key, range: Option<GetRange>) -> Result<Download> {
        let (mut permit, sent) = (self.admit().await, Instant::now());
        let request = self.watched(&key);
        let reply = self.store.get_opts(&key, GetOptions::new().with_range(range)).await;
        let (reply, request) = request.end_unless_ok(reply)?;
        if let Some(permit) = &mut permit {
            permit.reply_began(sent.elapsed());
        }
        let (version, object_bytes) = (self.version_of(&reply.meta), reply.meta.size);
        let span = reply.range.clone();
        let reply = Some(ResponseBody { body: reply.into_stream(), _permit: permit, request });
        Ok(Download { version, object_bytes, span, key, reply })
    }

    fn watched(&self, key: &Key) -> WatchedRequest {
        WatchedRequest::begin(format_args!("{}/{key}", self.location))
    }

    async fn admit(&self) -> Option<RequestPermit> {
        Some(self.traffic.admit(self.limits.clone()?).await)
    }
}

/// Counts a `piece` of a body as progress once enough has come.
fn note_piece(trickle: &mut Trickle, piece: &[u8]) -> Result<(), DownloadError> {
    if trickle.add(piece).map_err(io_failure)? {
        watch::pulse();
    }
    Ok(())
}

fn io_failure(error: io::Error) -> DownloadError {
    DownloadError::Store(object_store::Error::Generic { store: "I/O", source: error.into() })
}

/// The version that an object's `ETag` gives. Quotes are dropped, because some stores put them in a
/// header and not in a listing.
pub(super) fn version_of_tag(object: &ObjectMeta) -> Option<Version> {
    let tag = object.e_tag.as_ref()?.trim_matches('"');
    (!tag.is_empty()).then(|| Version::of(tag.as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    /// Three ranges and a little more.
    const LEN: usize = (24 << 20) + 5;

    fn bytes(seed: u8) -> Vec<u8> {
        (0..LEN).map(|at| (at % 251) as u8 ^ seed).collect()
    }

    async fn remote() -> RemoteReader {
        let store = Arc::new(InMemory::new());
        store.put(&"chunk".into(), bytes(0).into()).await.unwrap();
        let limits = Some(FetchLimits { max_requests: 2, ..FetchLimits::default() });
        let location = "s3://era".parse().unwrap();
        let recent_since = RecentSince::NEVER;
        RemoteReader {
            store,
            location,
            traffic: Arc::default(),
            limits,
            max_ranges: 3,
            recent_since,
        }
    }

    #[tokio::test]
    async fn a_large_span_comes_in_ranges() {
        let remote = remote().await;
        let spans = [(ByteSpan::WholeUpTo(1 << 30), 0..LEN), (ByteSpan::Range(7..1 << 30), 7..LEN)];
        for (span, expected) in spans {
            let download = remote.open("chunk", span).await.unwrap();
            assert!(download.reply.is_none());
            let mut into = vec![0; expected.len()];
            assert!(remote.receive(download, &mut into).await.is_ok());
            assert!(into == bytes(0)[expected]);
        }
    }

    #[tokio::test]
    async fn ranges_of_two_versions_are_never_joined() {
        let remote = remote().await;
        let download = remote.open("chunk", ByteSpan::WholeUpTo(1 << 30)).await.unwrap();
        remote.store.put(&"chunk".into(), bytes(1).into()).await.unwrap();
        let outcome = remote.receive(download, &mut vec![0; LEN]).await;
        assert!(matches!(outcome, Err(DownloadError::Changed)));
    }

    #[tokio::test(start_paused = true)]
    async fn the_rest_of_a_body_that_stalls_is_asked_for_again() {
        let remote = remote().await;
        let mut download = remote.open("chunk", ByteSpan::Range(10..1000)).await.unwrap();
        let start = stream::iter([Ok(Bytes::copy_from_slice(&bytes(0)[10..300]))]);
        download.reply.as_mut().unwrap().body = start.chain(stream::pending()).boxed();
        let mut into = vec![0; 990];
        assert!(remote.receive(download, &mut into).await.is_ok());
        assert_eq!(into, bytes(0)[10..1000]);
    }

    /// Reads 4 MB whose first body comes at 150 kB/s, from a store that answers after 30 ms and then
    /// has the bytes of `seed`. Returns how long that takes.
    async fn read_beside_fast_ones(seed: u8) -> Duration {
        const PIECE: usize = 1500;
        let (remote, mut into) = (remote().await, vec![0; 4_000_000]);
        let open = async || remote.open("chunk", ByteSpan::Range(0..4_000_000)).await.unwrap();
        assert!(remote.receive(open().await, &mut into).await.is_ok());
        let (mut download, all) = (open().await, Bytes::from(bytes(0)).slice(..into.len()));
        let starts = stream::iter((0..all.len()).step_by(PIECE));
        let trickle = starts.then(move |start| {
            let piece = all.slice(start..all.len().min(start + PIECE));
            sleep(Duration::from_millis(10)).map(|()| Ok(piece))
        });
        download.reply.as_mut().unwrap().body = trickle.boxed();
        if seed != 0 {
            remote.store.put(&"chunk".into(), bytes(seed).into()).await.unwrap();
        }
        let wait_get_per_call = Duration::from_millis(30);
        let config = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
        let store = Arc::new(ThrottledStore::new(remote.store.clone(), config));
        let (remote, began) = (RemoteReader { store, ..remote }, Instant::now());
        into.fill(0);
        assert!(remote.receive(download, &mut into).await.is_ok());
        assert!(into == bytes(0)[..into.len()]);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn the_rest_of_a_slow_body_comes_from_a_new_request_of_the_same_version() {
        assert!(read_beside_fast_ones(0).await < Duration::from_secs(1));
        assert!(read_beside_fast_ones(1).await > Duration::from_secs(26));
    }

    /// Reads 100 kB, which come in pieces of `bytes`, each after `pause_ms`. No other request brings them.
    async fn read_slowly(bytes: usize, pause_ms: u64) -> Result<(), DownloadError> {
        let remote = remote().await;
        let mut download = remote.open("chunk", ByteSpan::Range(0..100_000)).await.unwrap();
        let trickle = stream::repeat(()).then(move |()| async move {
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            Ok(vec![0; bytes].into())
        });
        download.reply.as_mut().unwrap().body = trickle.boxed();
        remote.store.delete(&"chunk".into()).await.unwrap();
        remote.receive(download, &mut vec![0; 100_000]).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_comes_a_byte_at_a_time_is_given_up_and_a_slow_one_is_not() {
        let outcome = tokio::time::timeout(Duration::from_secs(20), read_slowly(1, 100)).await;
        assert!(matches!(outcome, Ok(Err(DownloadError::Store(_)))), "the read still went on");
        assert!(read_slowly(10, 100).await.is_ok());
    }
}
