//! One process's connection to the bucket. It records every request, and lets one of them meet a fault.

use std::{collections::BTreeMap, fmt, future::pending, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use gridshift_storage::{ConditionalWrites, Upload, UploadKind, UploadPart};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    UpdateVersion, path::Path,
};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Fault, judge::Judge};
use crate::{
    dest_reuse::{StoreKind, store::LateStore},
    host::bucket::{reset, resolve_now},
};

const ROUND_TRIP: Duration = Duration::from_millis(30);
/// How long a process goes on while one of its requests is held. No timeout is shorter.
const LIFE_WITHOUT_ANSWER: Duration = Duration::from_millis(900);

/// Names one request of a command in every run, whatever ids that run draws.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RequestName {
    /// The method and the key, with `*` for each id.
    pub text: String,
    /// How many earlier requests had the same text.
    pub occurrence: usize,
}

/// A request that has been sent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Request {
    /// The length of the longest chain of round trips, one after another, that ends with this one.
    pub depth: usize,
    pub name: RequestName,
    pub access: Access,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    Read,
    Write,
    /// A write that no protocol could make harmless if it came twice, so the user must rule that out.
    UnrepeatableWrite,
}

/// A write that is still on its way to the bucket.
pub(super) struct LateWrite {
    pub name: RequestName,
    pub access: Access,
    pub arrive: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
pub(super) struct Traffic {
    pub requests: Vec<Request>,
    pub late: Option<LateWrite>,
    /// The writes that have arrived.
    pub writes: Vec<RequestName>,
    /// Whether the request that is to meet a fault has been sent.
    pub is_struck: bool,
    occurrences: BTreeMap<String, usize>,
    /// The greatest depth among the requests that have been answered.
    answered_depth: usize,
}

#[derive(Clone)]
pub(super) struct Wire {
    bucket: LateStore,
    judge: Arc<Judge>,
    fault: Option<(Fault, RequestName)>,
    /// Cancelled when the process ends, or is killed.
    pub ended: CancellationToken,
    pub traffic: Arc<Mutex<Traffic>>,
}

/// `key` with `*` in the place of each id and checksum.
fn without_ids(key: &str) -> String {
    let is_separator = |character: char| !character.is_ascii_alphanumeric();
    let words = key.split_inclusive(is_separator).map(|piece| {
        let word = piece.trim_end_matches(is_separator);
        let has_digit = word.bytes().any(|byte| byte.is_ascii_digit());
        let is_id = word.len() >= if has_digit { 6 } else { 13 };
        if is_id { piece.replacen(word, "*", 1) } else { piece.to_owned() }
    });
    words.collect()
}

impl Wire {
    pub fn new(bucket: LateStore, judge: Arc<Judge>, fault: Option<(Fault, RequestName)>) -> Self {
        Self { bucket, judge, fault, ended: CancellationToken::new(), traffic: Arc::default() }
    }

    pub fn store_kind(&self) -> StoreKind {
        self.bucket.store_kind()
    }

    fn record(&self, method: &str, key: &Path, access: Access) -> Request {
        let mut traffic = self.traffic.lock();
        let text = format!("{method} {}", without_ids(key.as_ref()));
        let count = traffic.occurrences.entry(text.clone()).or_default();
        let name = RequestName { text, occurrence: *count };
        *count += 1;
        let request = Request { depth: traffic.answered_depth + 1, name, access };
        traffic.requests.push(request.clone());
        request
    }

    /// Sends one request. Without a fault it takes effect at once, and is answered a round trip later.
    async fn send<T>(
        &self,
        (method, key, access): (&str, Path, Access),
        effect: impl Fn(&LateStore) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        if self.ended.is_cancelled() {
            return pending().await;
        }
        let Request { depth, name, .. } = self.record(method, &key, access);
        let fault = self.fault.as_ref().filter(|(_, target)| *target == name);
        let fault = fault.map(|(fault, _)| *fault);
        let (bucket, judge) = (self.bucket.clone(), self.judge.clone());
        let description = format!("{method} {key}");
        let serve = move || {
            let outcome = effect(&bucket);
            judge.observe(&description, access != Access::Read, outcome.is_ok());
            outcome
        };
        let mut outcome = (!matches!(fault, Some(Fault::KillBefore | Fault::Delay))).then(&serve);
        if outcome.is_some() && access != Access::Read {
            self.traffic.lock().writes.push(name.clone());
        }
        if let Some(fault) = fault {
            self.judge.note(format_args!("{fault:?} strikes {method} {key}"));
            let mut traffic = self.traffic.lock();
            traffic.is_struck = true;
            if fault == Fault::Delay || fault == Fault::Repeat && access == Access::Write {
                let arrive = Box::new(move || drop(serve()));
                traffic.late = Some(LateWrite { name, access, arrive });
            }
            match fault {
                Fault::KillAfter => self.ended.cancel(),
                Fault::Repeat => outcome = Some(Err(reset())),
                Fault::KillBefore | Fault::Delay => {}
            }
        }
        let Some(outcome) = outcome else {
            sleep(LIFE_WITHOUT_ANSWER).await;
            self.ended.cancel();
            return pending().await;
        };
        sleep(ROUND_TRIP).await;
        let mut traffic = self.traffic.lock();
        traffic.answered_depth = traffic.answered_depth.max(depth);
        outcome
    }
}

/// Gives listed objects the versions and the times that a read of them reports.
fn as_read(bucket: &LateStore, listed: &[ObjectMeta]) -> Result<Vec<ObjectMeta>> {
    listed.iter().map(|object| resolve_now(bucket.head(&object.location))).collect()
}

#[async_trait]
impl ObjectStore for Wire {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        // Copy the bytes, because the caller's buffer holds a reservation of the node's memory.
        let data = PutPayload::from(bytes::Bytes::from(data).to_vec());
        let (request, key) = (("PUT", key.clone(), Access::Write), key.clone());
        let put = move |to: &LateStore| resolve_now(to.put_opts(&key, data.clone(), how.clone()));
        self.send(request, put).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, _: CopyOptions) -> Result<()> {
        let (request, from, to) = (("COPY", to.clone(), Access::Write), from.clone(), to.clone());
        let copy = move |bucket: &LateStore| {
            resolve_now(bucket.put(&to, bucket.shared().read(&from)?.0.into())).map(drop)
        };
        self.send(request, copy).await
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        let request = (if how.head { "HEAD" } else { "GET" }, key.clone(), Access::Read);
        let key = key.clone();
        self.send(request, move |bucket| resolve_now(bucket.get_opts(&key, how.clone()))).await
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let folder = folder.cloned().unwrap_or_default();
        self.send(("LIST", folder.clone(), Access::Read), move |bucket| {
            let mut listing = resolve_now(bucket.list_with_delimiter(Some(&folder)))?;
            listing.objects = as_read(bucket, &listing.objects)?;
            Ok(listing)
        })
        .await
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, folder) = (self.clone(), folder.cloned().unwrap_or_default());
        let request = ("LIST", folder.clone(), Access::Read);
        let list = move |bucket: &LateStore| {
            let listed: Vec<_> = resolve_now(bucket.list(Some(&folder)).try_collect())?;
            Ok(stream::iter(as_read(bucket, &listed)?).map(Ok))
        };
        async move { this.send(request, list).await }.into_stream().try_flatten().boxed()
    }

    /// One request deletes all the keys.
    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let deleted = async move {
            let keys: Vec<Path> = keys.try_collect().await?;
            let Some(first) = keys.iter().map(|key| without_ids(key.as_ref())).min() else {
                return Ok(stream::iter(keys).map(Ok::<_, object_store::Error>));
            };
            let (request, removed) = (("DELETE-ALL", first.into(), Access::Write), keys.clone());
            this.send(request, move |bucket| {
                for key in &removed {
                    bucket.shared().remove(key);
                }
                Ok(())
            })
            .await
            .map(|()| stream::iter(keys).map(Ok))
        };
        deleted.into_stream().try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.bucket.put_multipart_opts(key, how).await
    }
}

#[async_trait]
impl ConditionalWrites for Wire {
    fn may_repeat_requests(&self) -> bool {
        self.bucket.may_repeat_requests()
    }

    fn kind(&self) -> UploadKind {
        self.bucket.kind()
    }

    async fn begin(&self, upload: &Upload) -> Result<String> {
        if self.kind() != UploadKind::Multipart {
            return Ok(String::new());
        }
        let (request, upload) = (("BEGIN", upload.key.clone(), Access::Write), upload.clone());
        self.send(request, move |bucket| resolve_now(bucket.begin(&upload))).await
    }

    async fn put_part(&self, upload: &Upload, index: usize, part: UploadPart) -> Result<String> {
        let access = match (self.kind(), &part) {
            // GCS only looks up the version of the source.
            (UploadKind::Copy, _) => Access::Read,
            (UploadKind::Blocks, UploadPart::Bytes(_)) => Access::UnrepeatableWrite,
            // Azure looks it up first, and then copies that version.
            (UploadKind::Blocks, UploadPart::Copy(from, _)) => {
                self.head(from).await?;
                Access::Write
            }
            (UploadKind::Multipart, _) => Access::Write,
        };
        let (request, upload) = (("PART", upload.key.clone(), access), upload.clone());
        let put = move |to: &LateStore| resolve_now(to.put_part(&upload, index, part.clone()));
        self.send(request, put).await
    }

    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let request = ("COMPLETE", upload.key.clone(), Access::Write);
        let (upload, mode) = (upload.clone(), mode.clone());
        self.send(request, move |bucket| resolve_now(bucket.complete(&upload, &mode))).await
    }

    async fn open_uploads(&self, key: &Path) -> Result<Vec<String>> {
        if self.kind() == UploadKind::Copy {
            return Ok(Vec::new());
        }
        let (request, key) = (("UPLOADS", key.clone(), Access::Read), key.clone());
        self.send(request, move |bucket| resolve_now(bucket.open_uploads(&key))).await
    }

    async fn abort(&self, key: &Path, id: &str) -> Result<()> {
        if self.kind() != UploadKind::Multipart {
            return Ok(());
        }
        let (request, key, id) =
            (("ABORT", key.clone(), Access::Write), key.clone(), id.to_owned());
        self.send(request, move |bucket| resolve_now(bucket.abort(&key, &id))).await
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        let is_by_name = self.bucket.store_kind() == StoreKind::S3DeletingByName;
        let access = if is_by_name { Access::UnrepeatableWrite } else { Access::Write };
        let (request, key, version) =
            (("DELETE", key.clone(), access), key.clone(), version.cloned());
        self.send(request, move |bucket| {
            resolve_now(ConditionalWrites::delete(bucket, &key, version.as_ref()))
        })
        .await
    }
}

impl fmt::Display for Wire {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a connection to the swept bucket")
    }
}

impl fmt::Debug for Wire {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
