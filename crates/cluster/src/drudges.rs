//! The threads that read, pack and reduce. They give way to the process's other threads.
//!
//! They keep every core busy for as long as there is a job. A request's way in, its commit and a
//! copy from the cache are each dozens of short steps, and every step would wait for their turns.

use std::{panic, sync::LazyLock};

use gridshift_tuning::tuning;
use tokio::runtime::{Builder, Handle, Runtime};

/// Only its pool of blocking threads is used. A thread cannot take its priority back, so they are
/// kept apart from those that write manifests and leases.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = Builder::new_current_thread();
    pool.thread_name("drudge").thread_stack_size(1 << 20);
    pool.thread_keep_alive(tuning().cpu.idle_thread_lifetime).on_thread_start(give_way);
    pool.build().expect("a runtime without drivers asks nothing of the system")
});

/// Elsewhere than on Linux, niceness belongs to the whole process.
fn give_way() {
    if cfg!(target_os = "linux") {
        rustix::process::nice(tuning().cpu.compute_niceness).ok();
    }
}

/// Does `work`, which may wait for the caller's runtime.
pub(crate) async fn run(work: Box<dyn FnOnce() + Send>) {
    let runtime = Handle::current();
    let working = POOL.spawn_blocking(move || {
        let _inside = runtime.enter();
        work();
    });
    if let Err(error) = working.await {
        panic::resume_unwind(error.into_panic());
    }
}
