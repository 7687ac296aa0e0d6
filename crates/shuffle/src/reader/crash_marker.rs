//! Keeping a crash marker in CLUSTER while inputs are read, so that a poison input can be found even if
//! the leader crashes too (journal 045).

use gridshift_formats::Result;
use gridshift_storage::MarkerKind;
use tokio::sync::oneshot;

use super::context::ReaderContext;

/// Awaits the `reading` of `inputs`, with a crash marker of this `kind` meanwhile.
///
/// A task of its own writes and removes the marker. So the marker is also removed if the read is
/// cancelled, as on a clean exit, and only a crash leaves it behind.
pub(super) async fn during<T>(
    context: &ReaderContext,
    kind: MarkerKind,
    inputs: &[u32],
    reading: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (worker, host) = (&context.worker, context.scope.host());
    let (markers, inputs) = (worker.crash_markers.clone(), inputs.to_vec());
    let (id, number) = ((context.attempt.job, context.sub_shuffle().index), host.random());
    // These two channels signal by dropping their senders.
    let [(writing, written), (removing, removed)] = [(); 2].map(|()| oneshot::channel::<()>());
    let (report, has_succeeded) = oneshot::channel();
    host.spawn(Box::pin(worker.open_markers.track_future(async move {
        let until_read = async move {
            drop(writing);
            has_succeeded.await.unwrap_or(false)
        };
        markers.during(id, number, kind, &inputs, until_read).await;
        drop(removing);
    })));
    written.await.ok();
    let outcome = reading.await;
    report.send(outcome.is_ok()).ok();
    removed.await.ok();
    outcome
}
