//! Structured concurrency: tasks that are cancelled together, and panic boundaries (journal 048).

use std::sync::Arc;

use gridshift_storage::{
    StoreWatch,
    panics::{self, Panic},
};
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Host;

/// A [`Host`], and the lifetime of all tasks that are spawned on it through this handle.
#[derive(Clone)]
pub struct Scope {
    host: Arc<dyn Host>,
    ended: CancellationToken,
    /// Set if the scope is a panic boundary: see [`Self::isolated_child`].
    on_panic: Option<Arc<dyn Fn(Panic) + Send + Sync>>,
    /// Measures the requests to stores that the scope's tasks make.
    watch: Option<StoreWatch>,
}

impl Scope {
    /// A scope that lasts until `ended` is cancelled.
    pub fn new(host: Arc<dyn Host>, ended: CancellationToken) -> Self {
        Self { host, ended, on_panic: None, watch: None }
    }

    /// The same scope, in whose [isolated children](Self::isolated_child) all tasks are under `watch`.
    #[must_use]
    pub fn watched_by(&self, watch: StoreWatch) -> Self {
        Self { watch: Some(watch), ..self.clone() }
    }

    /// A scope that ends with this one, or sooner if its guard is dropped.
    pub fn child(&self) -> (Self, DropGuard) {
        let ended = self.ended.child_token();
        (Self { ended: ended.clone(), ..self.clone() }, ended.drop_guard())
    }

    /// A child scope that is a panic boundary. A panic in any of its tasks, or in their blocking
    /// work, ends all of them, since what they share may be half changed. Then `on_panic` is called.
    pub fn isolated_child(
        &self,
        on_panic: impl Fn(Panic) + Send + Sync + 'static,
    ) -> (Self, DropGuard) {
        let (child, guard) = self.child();
        let ended = child.ended.clone();
        let on_panic = Arc::new(move |panic| {
            ended.cancel();
            on_panic(panic);
        });
        (Self { on_panic: Some(on_panic), ..child }, guard)
    }

    /// Runs `work` inside the scope's panic boundary, if it is one. `None` if it panicked.
    pub fn catch<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        match &self.on_panic {
            Some(on_panic) => panics::catch(work).map_err(&**on_panic).ok(),
            None => Some(work()),
        }
    }

    /// The host, for a user that may outlive this handle.
    pub fn shared_host(&self) -> Arc<dyn Host> {
        self.host.clone()
    }

    /// Whether the scope has ended, for blocking work that can stop early.
    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    /// The host that the tasks run on.
    pub fn host(&self) -> &dyn Host {
        &*self.host
    }

    /// Starts a task, which is dropped when the scope ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let scope = self.clone();
        self.spawn_detached(async move {
            scope.within(task).await;
        });
    }

    /// Starts a task that outlives the scope, but is inside its panic boundary.
    pub fn spawn_detached(&self, task: impl Future<Output = ()> + Send + 'static) {
        let Some(on_panic) = self.on_panic.clone() else { return self.host.spawn(Box::pin(task)) };
        // Boxed first, or the wrapper would hold the task's state twice.
        let task = StoreWatch::over(self.watch.clone(), Box::pin(task));
        self.host.spawn(Box::pin(async move {
            panics::catch_async(task).await.unwrap_or_else(&*on_panic);
        }));
    }

    /// Starts `work` at once in a task that outlives the scope, and holds `guard` until its result
    /// has been sent.
    pub fn run_detached<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
        guard: impl Send + 'static,
    ) -> impl Future<Output = T> {
        let (done, outcome) = oneshot::channel();
        self.spawn_detached(async move {
            done.send(work.await).ok();
            drop(guard);
        });
        async {
            match outcome.await {
                Ok(outcome) => outcome,
                // The host is shutting down, or a panic has ended the scope.
                Err(_) => std::future::pending().await,
            }
        }
    }

    /// Awaits `work`, unless the scope ends first.
    pub async fn within<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.ended.cancelled() => None,
            done = work => Some(done),
        }
    }

    /// Runs `work` where it may compute or block. It cannot be stopped, so it must own the
    /// reservations that it uses. A panic in it goes to the scope's boundary, or else to the caller's.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        let (scope, caller_catches) = (self.clone(), panics::is_inside_boundary());
        let watch = StoreWatch::current();
        let work = move || StoreWatch::over_blocking(watch, work);
        let work = move || {
            if scope.on_panic.is_none() && caller_catches {
                done.send(panics::catch(work)).ok();
            } else if let Some(value) = scope.catch(work) {
                done.send(Ok(value)).ok();
            }
        };
        self.host.run_blocking(Box::new(work)).await;
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| panic.resume()),
            // The host is shutting down, or a panic has ended the scope, so this task will be dropped.
            Err(_) => std::future::pending().await,
        }
    }
}
