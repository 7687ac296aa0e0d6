//! A congestion window for uploads to a bucket, shared by all of a node's jobs (journal 384).
//!
//! Uploads that share a slow link all end late together, and sockets' buffers hide their progress, so
//! they would all time out together. Here only as many bytes are under way as the link carries in a
//! few seconds. The window doubles while uploads are quick, as in TCP's slow start.

use std::{collections::VecDeque, fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UploadPart, path::Path,
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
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

/// A store, or one multipart upload to it, whose large writes go through an [`UploadWindow`].
pub(super) struct Windowed<T> {
    pub inner: T,
    pub window: Arc<UploadWindow>,
}

impl<T: fmt::Debug> fmt::Debug for Windowed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

impl<T: fmt::Display> fmt::Display for Windowed<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}

#[async_trait]
impl<S: ObjectStore> ObjectStore for Windowed<S> {
    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.window.send(data.content_length(), self.inner.put_opts(key, data, how)).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let inner = self.inner.put_multipart_opts(key, how).await?;
        Ok(Box::new(Windowed { inner, window: self.window.clone() }))
    }

    async fn get_opts(&self, key: &Path, how: GetOptions) -> Result<GetResult> {
        self.inner.get_opts(key, how).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.inner.delete_stream(keys)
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
impl MultipartUpload for Windowed<Box<dyn MultipartUpload>> {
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
    use std::future::pending;

    use futures::future::join_all;
    use tokio::time::sleep;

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
    async fn the_window_of_a_distant_store_soon_opens() {
        let (arrived, took) = upload_all(async || sleep(Duration::from_millis(100)).await).await;
        assert!(arrived == 100 && took <= Duration::from_millis(700), "{took:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_wait_for_a_silent_store_time_out_together() {
        assert_eq!(upload_all(async || pending().await).await, (0, Duration::from_secs(30)));
    }
}
