//! The thread pool for CPU-bound and blocking work, which runs at a low OS priority.
//!
//! These threads keep every core busy for as long as there is a job. A submission, a commit and a
//! copy from the cache are each dozens of short steps, and at equal priority every step would wait
//! for a time slice (journal 013).

use std::{panic, sync::LazyLock, time::Duration};

use tokio::runtime::{Builder, Handle, Runtime};

/// The niceness of the compute threads. Under Linux, 10 leaves them a tenth of the weight of the
/// threads that serve requests and commit (journal 013).
const COMPUTE_NICENESS: i32 = 10;
/// How long an idle compute thread is kept.
const IDLE_THREAD_LIFETIME: Duration = Duration::from_secs(3);

/// Only this runtime's blocking threads are used. A thread cannot raise its priority again, so they
/// are kept apart from those of the main runtime, which write manifests and leases.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = Builder::new_current_thread();
    pool.thread_name("compute").thread_stack_size(1 << 20);
    pool.thread_keep_alive(IDLE_THREAD_LIFETIME).on_thread_start(lower_priority);
    pool.build().expect("a runtime without drivers asks nothing of the system")
});

/// Only Linux has a niceness for each thread. Elsewhere it belongs to the whole process.
fn lower_priority() {
    if cfg!(target_os = "linux") {
        rustix::process::nice(COMPUTE_NICENESS).ok();
    }
}

/// Runs `work` on a compute thread, where it may block on the caller's Tokio runtime.
pub async fn run(work: Box<dyn FnOnce() + Send>) {
    let runtime = Handle::current();
    let working = POOL.spawn_blocking(move || {
        let _inside = runtime.enter();
        work();
    });
    if let Err(error) = working.await {
        panic::resume_unwind(error.into_panic());
    }
}
