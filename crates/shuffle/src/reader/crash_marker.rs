//! Keeping a crash marker in CLUSTER while a batch is read, so that a poison input can be found even if
//! the leader crashes too (journal 045).

use tokio::sync::oneshot;

use super::context::ReaderContext;

/// Awaits the `reading` of `batch`, with a crash marker meanwhile.
///
/// A task of its own writes and removes the marker. So the marker is also removed if the read is
/// cancelled, as on a clean exit, and only a crash leaves it behind.
pub(super) async fn during<T>(
    context: &ReaderContext,
    batch: u32,
    reading: impl Future<Output = T>,
) -> T {
    let (worker, host) = (&context.worker, context.scope.host());
    let (markers, inputs) = (worker.crash_markers.clone(), context.batches.inputs(batch).to_vec());
    let (id, number) = ((context.attempt.job, context.sub_shuffle().index), host.random());
    // Each channel signals by dropping its sender.
    let [(writing, written), (unread, read), (removing, removed)] =
        [(); 3].map(|()| oneshot::channel::<()>());
    host.spawn(Box::pin(worker.open_markers.track_future(async move {
        let until_read = async move {
            drop(writing);
            read.await.ok();
        };
        markers.during(id, number, &inputs, until_read).await;
        drop(removing);
    })));
    written.await.ok();
    let outcome = reading.await;
    drop(unread);
    removed.await.ok();
    outcome
}
