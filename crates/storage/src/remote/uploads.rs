//! A congestion window for uploads to a bucket, shared by all of a node's jobs (journal 384).
//!
//! Uploads that share a slow link all end late together, and sockets' buffers hide their progress, so
//! they would all time out together. Here only as many bytes are under way as the link carries in a
//! few seconds. The window doubles while uploads are quick, as in TCP's slow start.

use std::{collections::VecDeque, fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart,
    path::Path,
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::{
    BucketTraffic, client::hedging_writes, conditional::failed, hedging::Step, late_copies,
};
use crate::{StoreWatch, watch};

/// A smaller upload, such as a lease or a manifest, never waits for the window.
pub(super) const MIN_WINDOWED_BYTES: usize = 64 << 10;
/// The window of a new process. A link of 1 Mbit/s carries it before a request times out.
const FIRST_WINDOW_BYTES: usize = 3 << 20;
/// The window grows with each upload that takes less than this.
const QUICK_UPLOAD: Duration = Duration::from_secs(3);
/// The window shrinks with each upload that takes longer than this.
const SLOW_UPLOAD: Duration = Duration::from_secs(10);
/// How often an upload that waits for its turn looks whether those ahead of it are moving.
const TURN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// How many keys S3 deletes in one request, and how many such requests `object_store` would send at once.
const DELETE_BATCH_KEYS: usize = 1000;
const CONCURRENT_DELETE_BATCHES: usize = 20;

/// Limits the bytes that are being uploaded, and serves those that wait in order of arrival.
#[derive(Debug)]
pub(crate) struct UploadWindow {
    state: Mutex<WindowState>,
}

#[derive(Debug)]
struct WindowState {
    /// How many bytes may be under way. One upload always may.
    size_bytes: usize,
    in_flight_bytes: usize,
    waiting: VecDeque<(usize, oneshot::Sender<UploadPermit>)>,
    /// How often any upload has been seen to move.
    movements: u64,
}

/// The right to upload so many bytes. Dropping it lets the next uploads start.
#[derive(Debug)]
struct UploadPermit {
    /// `None` if its waiter was gone, so that it was never counted.
    window: Option<Arc<UploadWindow>>,
    bytes: usize,
    granted_at: Instant,
}

impl UploadWindow {
    pub fn new() -> Arc<Self> {
        let (in_flight_bytes, waiting, movements) = Default::default();
        let size_bytes = FIRST_WINDOW_BYTES;
        Arc::new(Self {
            state: WindowState { size_bytes, in_flight_bytes, waiting, movements }.into(),
        })
    }

    /// Awaits `upload`, which sends so many `bytes`, once the window has room for it.
    pub async fn send<T>(
        self: &Arc<Self>,
        bytes: usize,
        upload: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if bytes < MIN_WINDOWED_BYTES {
            return upload.await;
        }
        let permit = self.acquire(bytes).await;
        let watch = StoreWatch::nested();
        let mut upload = Box::pin(StoreWatch::over(Some(watch.clone()), upload));
        let outcome = loop {
            let pulses = watch.pulses();
            let outcome = timeout(TURN_POLL_INTERVAL, &mut upload).await;
            let has_moved = watch.pulses() > pulses || matches!(outcome, Ok(Ok(_)));
            self.state.lock().movements += u64::from(has_moved);
            if let Ok(outcome) = outcome {
                break outcome;
            }
        };
        let mut state = self.state.lock();
        if outcome.is_ok()
            && permit.granted_at.elapsed() < QUICK_UPLOAD
            && !state.waiting.is_empty()
        {
            state.size_bytes += bytes;
        }
        drop(state);
        outcome
    }

    /// Waits for room. That is no silence for as long as the uploads ahead are moving.
    async fn acquire(self: &Arc<Self>, bytes: usize) -> UploadPermit {
        let (grant, mut granted) = oneshot::channel();
        self.state.lock().waiting.push_back((bytes, grant));
        self.grant();
        loop {
            let movements = self.state.lock().movements;
            let permit = timeout(TURN_POLL_INTERVAL, &mut granted).await;
            if self.state.lock().movements > movements {
                watch::pulse();
            }
            if let Ok(permit) = permit {
                return permit.expect("an upload leaves the queue only with a permit");
            }
        }
    }

    fn grant(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        while let Some((bytes, waiter)) = state.waiting.pop_front_if(|(bytes, _)| {
            state.in_flight_bytes == 0 || state.in_flight_bytes + *bytes <= state.size_bytes
        }) {
            let permit =
                UploadPermit { window: Some(self.clone()), bytes, granted_at: Instant::now() };
            match waiter.send(permit) {
                Ok(()) => state.in_flight_bytes += bytes,
                Err(mut unclaimed) => unclaimed.window = None,
            }
        }
    }
}

impl Drop for UploadPermit {
    fn drop(&mut self) {
        let Some(window) = self.window.take() else { return };
        let mut state = window.state.lock();
        if self.granted_at.elapsed() > SLOW_UPLOAD {
            let used_bytes = state.size_bytes.min(state.in_flight_bytes);
            state.size_bytes = used_bytes.saturating_sub(self.bytes / 2);
        }
        state.in_flight_bytes -= self.bytes;
        drop(state);
        window.grant();
    }
}

/// Opens an upload by `begin`, and a second one if that is late. Whichever is opened in vain goes to `abort`.
/// If this process ends first, that upload stays open, without any part.
pub(super) async fn begin_upload<T, B, A>(
    traffic: &BucketTraffic,
    begin: impl Fn() -> B,
    abort: impl Fn(T) -> A + Copy + Send + 'static,
) -> Result<T>
where
    T: Send + 'static,
    B: Future<Output = Result<T>> + Send + 'static,
    A: Future<Output = Result<()>> + Send,
{
    let copy = || {
        let (beginning, (answer, answered)) = (begin(), oneshot::channel());
        tokio::spawn(async move {
            // The caller may leave after the answer has been sent, so this waits to see whether it is taken.
            let outcome = Arc::new(Mutex::new(Some(beginning.await)));
            let (offer, offer_ended) = oneshot::channel::<()>();
            answer.send((outcome.clone(), offer)).ok();
            offer_ended.await.ok();
            let untaken = outcome.lock().take();
            if let Some(Ok(unwanted)) = untaken {
                abort(unwanted).await.ok();
            }
        });
        async {
            let (outcome, _offer) = answered.await.map_err(failed)?;
            outcome.lock().take().expect("it stays until the offer has ended")
        }
    };
    traffic.hedging.race(Step::BeginUpload, 0, copy, Result::is_ok).await
}

/// A store whose large writes go through an [`UploadWindow`], and whose writes are hedged where [`late_copies`]
/// do no harm.
#[derive(Debug)]
pub(super) struct WindowedStore {
    pub inner: Arc<dyn ObjectStore>,
    pub window: Arc<UploadWindow>,
    pub traffic: Arc<BucketTraffic>,
}

/// One multipart upload to a [`WindowedStore`].
#[derive(Debug)]
struct WindowedUpload {
    inner: Box<dyn MultipartUpload>,
    window: Arc<UploadWindow>,
}

impl fmt::Display for WindowedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait]
impl ObjectStore for WindowedStore {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        let may_repeat = match how.mode {
            PutMode::Create => late_copies::is_of_claim(key),
            PutMode::Overwrite => late_copies::is_staged(key),
            PutMode::Update(_) => false,
        };
        let (bytes, put) = (data.content_length(), self.inner.put_opts(key, data, how));
        self.window.send(bytes, hedging_writes(may_repeat, put)).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let begin = || {
            let (store, key, how) = (self.inner.clone(), key.clone(), how.clone());
            async move { store.put_multipart_opts(&key, how).await }
        };
        let abort = |mut upload: Box<dyn MultipartUpload>| async move { upload.abort().await };
        let inner = begin_upload(&self.traffic, begin, abort).await?;
        Ok(Box::new(WindowedUpload { inner, window: self.window.clone() }))
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        self.inner.get_opts(key, how).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.inner.clone();
        let delete = move |batch: Vec<Result<Path>>| {
            let may_repeat = batch.iter().flatten().all(late_copies::is_deleted_for_good);
            let outcomes = store.delete_stream(stream::iter(batch).boxed());
            hedging_writes(may_repeat, outcomes.collect::<Vec<_>>())
        };
        let batches = keys.chunks(DELETE_BATCH_KEYS).map(delete);
        batches.buffered(CONCURRENT_DELETE_BATCHES).flat_map(stream::iter).boxed()
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list(folder)
    }

    fn list_with_offset(
        &self,
        folder: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.inner.list_with_offset(folder, offset)
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.inner.list_with_delimiter(folder).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.inner.copy_opts(from, to, how).await
    }
}

#[async_trait]
impl MultipartUpload for WindowedUpload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        // This gives the part its place in the file. Nothing is sent until the future is polled.
        let (window, bytes, part) =
            (self.window.clone(), data.content_length(), self.inner.put_part(data));
        Box::pin(async move { window.send(bytes, part).await })
    }

    async fn complete(&mut self) -> Result<PutResult> {
        self.inner.complete().await
    }

    async fn abort(&mut self) -> Result<()> {
        self.inner.abort().await
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, sync::atomic::Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::{sync::mpsc::UnboundedSender, time::sleep};

    use super::*;
    use crate::retry::{Patience, with_deadline};

    const FILE_BYTES: usize = 2 << 20;

    /// Uploads 100 files at once, each with its usual deadline. Returns how many arrived, and when the
    /// last had ended.
    async fn upload_all(upload: impl AsyncFn()) -> (usize, Duration) {
        let (window, began) = (UploadWindow::new(), Instant::now());
        let send = |_| {
            let sending = window.send(FILE_BYTES, async {
                upload().await;
                Ok(())
            });
            with_deadline(Patience::USUAL, "a file", Box::pin(sending))
        };
        (join_all((0..100).map(send)).await.iter().flatten().count(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_over_a_slow_link_wait_their_turn_and_none_times_out() {
        for seconds_alone in [1, 4, 20] {
            let link = tokio::sync::Mutex::new(());
            let share_link = async || {
                for _ in 0..10 {
                    let _turn = link.lock().await;
                    sleep(Duration::from_millis(100 * seconds_alone)).await;
                }
            };
            assert_eq!(
                upload_all(share_link).await,
                (100, Duration::from_secs(100 * seconds_alone))
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn of_the_uploads_that_open_at_the_same_moment_all_but_one_are_aborted() {
        let (opened_at, open) = (Instant::now() + Duration::from_secs(9), Arc::new(Mutex::new(0)));
        let copies = Mutex::new(0);
        let begin = || {
            *copies.lock() += 1;
            *open.lock() += 1;
            let open = open.clone();
            async move {
                tokio::time::sleep_until(opened_at).await;
                Ok(open)
            }
        };
        let abort = |open: Arc<Mutex<u32>>| async move {
            *open.lock() -= 1;
            Ok(())
        };
        begin_upload(&BucketTraffic::default(), begin, abort).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(*copies.lock() > 1);
        assert_eq!(*open.lock(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_of_a_distant_store_soon_opens() {
        let (arrived, took) = upload_all(async || sleep(Duration::from_millis(100)).await).await;
        assert!(arrived == 100 && took <= Duration::from_millis(700), "{took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_wait_for_a_silent_store_time_out_together() {
        assert_eq!(upload_all(async || pending().await).await, (0, Duration::from_secs(30)));
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_is_opened_after_its_repeat_is_aborted() {
        let (aborts, mut aborted) = tokio::sync::mpsc::unbounded_channel();
        let copies = std::sync::atomic::AtomicU64::new(0);
        let begin = || {
            let (number, aborts) = (copies.fetch_add(1, Relaxed), aborts.clone());
            async move {
                sleep(Duration::from_secs(if number == 0 { 9 } else { 0 })).await;
                Ok((number, aborts))
            }
        };
        let abort = |(number, aborts): (u64, UnboundedSender<u64>)| async move {
            aborts.send(number).map_err(failed)
        };
        let (opened, _) = begin_upload(&BucketTraffic::default(), begin, abort).await.unwrap();
        assert_eq!((opened, aborted.recv().await), (1, Some(0)));
    }
}
