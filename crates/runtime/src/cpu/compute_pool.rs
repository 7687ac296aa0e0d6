//! The thread pool for CPU-bound and blocking work, which runs at a low OS priority.
//!
//! These threads keep every core busy for as long as there is a job. A submission, a commit and a
//! copy from the cache are each dozens of short steps, and at equal priority every step would wait
//! for a time slice (journal 013). A thread cannot raise its priority again, so these are kept apart
//! from Tokio's blocking threads, which write manifests and leases.
//!
//! Work goes to the thread that became idle last (LIFO), so a few threads do nearly all of it. If
//! all took turns, each would seem light to the kernel, which then puts several on one core while
//! other cores idle (journal 151).

use std::{
    panic::{self, AssertUnwindSafe},
    sync::mpsc,
    thread::{self, ThreadId},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::oneshot};

/// The niceness of the compute threads. Under Linux, 10 leaves them a tenth of the weight of the
/// threads that serve requests and commit (journal 013).
const COMPUTE_NICENESS: i32 = 10;
/// How long an idle compute thread is kept.
const IDLE_THREAD_LIFETIME: Duration = Duration::from_secs(3);
/// How long work waits for an idle thread if the system refuses a new one.
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const STACK_BYTES: usize = 1 << 20;

/// The idle threads, with the one that became idle last at the end.
static IDLE: Mutex<Vec<(ThreadId, mpsc::Sender<Task>)>> = Mutex::new(Vec::new());

struct Task {
    work: Box<dyn FnOnce() + Send>,
    runtime: Handle,
    done: oneshot::Sender<thread::Result<()>>,
}

/// Runs `work` on a compute thread, where it may block on the caller's Tokio runtime.
pub async fn run(work: Box<dyn FnOnce() + Send>) {
    let thread = loop {
        let idle = IDLE.lock().pop();
        match idle.map(|(_, thread)| thread).or_else(spawn_thread) {
            Some(thread) => break thread,
            None => tokio::time::sleep(SPAWN_RETRY_INTERVAL).await,
        }
    };
    let (done, outcome) = oneshot::channel();
    let task = Task { work, runtime: Handle::current(), done };
    thread.send(task).expect("a thread that was taken waits for its task");
    if let Ok(Err(panic)) = outcome.await {
        panic::resume_unwind(panic);
    }
}

fn spawn_thread() -> Option<mpsc::Sender<Task>> {
    let (sender, tasks) = mpsc::channel();
    let builder = thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES);
    let own_sender = sender.clone();
    builder.spawn(move || serve(&own_sender, &tasks)).ok().map(|_| sender)
}

/// Runs `tasks` until none has come for a while.
fn serve(sender: &mpsc::Sender<Task>, tasks: &mpsc::Receiver<Task>) {
    // Only Linux has a niceness for each thread. Elsewhere it belongs to the whole process.
    if cfg!(target_os = "linux") {
        rustix::process::nice(COMPUTE_NICENESS).ok();
    }
    let me = thread::current().id();
    loop {
        if let Ok(Task { work, runtime, done }) = tasks.recv_timeout(IDLE_THREAD_LIFETIME) {
            let _inside = runtime.enter();
            let outcome = panic::catch_unwind(AssertUnwindSafe(work));
            // The caller's next step should find this thread idle.
            IDLE.lock().push((me, sender.clone()));
            done.send(outcome).ok();
        } else if IDLE.lock().extract_if(.., |(thread, _)| *thread == me).count() > 0 {
            // Otherwise a caller has just taken this thread, and its task is about to come.
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use futures::{FutureExt, future::join_all};

    use super::*;

    async fn thread_of(work: impl FnOnce() + Send + 'static) -> ThreadId {
        let (sender, thread) = oneshot::channel();
        run(Box::new(move || {
            work();
            sender.send(thread::current().id()).unwrap();
        }))
        .await;
        thread.await.unwrap()
    }

    #[tokio::test]
    async fn blocked_work_holds_up_no_other_and_a_chain_of_steps_keeps_its_thread() {
        let barrier = Arc::new(Barrier::new(20));
        let meet = |barrier: Arc<Barrier>| thread_of(move || _ = barrier.wait());
        join_all(std::iter::repeat_n(barrier, 20).map(meet)).await;

        let panicking = AssertUnwindSafe(run(Box::new(|| panic!("on purpose"))));
        assert!(panicking.catch_unwind().await.is_err());

        let mut threads = Vec::new();
        for _ in 0..100 {
            threads.push(thread_of(|| ()).await);
        }
        threads.dedup();
        // On a very busy machine an idle thread may end between two steps.
        assert!(threads.len() < 50, "the thread changed {} times", threads.len());
    }
}
