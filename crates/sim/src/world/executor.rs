//! Holds every task of every process, to be run one at a time in an order that the seed decides.
//!
//! Tokio only keeps the clock, which jumps ahead whenever no task is ready. Its own scheduler
//! would not do: it cannot stop one process, and a `watch` wakes its receivers in a random order.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    task::{Context, Wake, Waker},
};

use futures::{future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;

use crate::world::condition::Pid;

#[derive(Default)]
pub(crate) struct Executor {
    tasks: Mutex<Tasks>,
    ready: Arc<Ready>,
}

#[derive(Default)]
struct Tasks {
    made: u64,
    waiting: BTreeMap<u64, Task>,
}

pub(crate) struct Task {
    pub id: u64,
    pub owner: Pid,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

impl Task {
    /// Runs it until it waits. Returns whether it has ended.
    pub fn step(&mut self) -> bool {
        self.future.as_mut().poll(&mut Context::from_waker(&self.waker)).is_ready()
    }
}

#[derive(Default)]
struct Ready {
    tasks: Mutex<BTreeSet<u64>>,
    executor: AtomicWaker,
}

struct TaskWaker(Arc<Ready>, u64);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.0.tasks.lock().insert(self.1);
        self.0.executor.wake();
    }
}

impl Executor {
    pub fn spawn(&self, owner: Pid, future: BoxFuture<'static, ()>) {
        let mut tasks = self.tasks.lock();
        tasks.made += 1;
        let id = tasks.made;
        let waker = Waker::from(Arc::new(TaskWaker(self.ready.clone(), id)));
        waker.wake_by_ref();
        tasks.waiting.insert(id, Task { id, owner, future, waker });
    }

    /// Looks at all tasks of a process again, since it has died or woken.
    pub fn wake_all(&self, owner: Pid) {
        let tasks = self.tasks.lock();
        tasks.waiting.values().filter(|t| t.owner == owner).for_each(|t| t.waker.wake_by_ref());
    }

    /// Has `waker` woken when a task becomes ready.
    pub fn notify(&self, waker: &Waker) {
        self.ready.executor.register(waker);
    }

    /// One of the tasks that were woken. `choose` is told how many there are.
    pub fn pick(&self, choose: impl FnOnce(usize) -> usize) -> Option<u64> {
        let mut ready = self.ready.tasks.lock();
        let id = *ready.iter().nth(choose(ready.len()))?;
        ready.take(&id)
    }

    /// Takes a task out to run it, unless it has ended since it was woken.
    pub fn take(&self, id: u64) -> Option<Task> {
        self.tasks.lock().waiting.remove(&id)
    }

    pub fn put_back(&self, task: Task) {
        self.tasks.lock().waiting.insert(task.id, task);
    }

    /// Drops every task, and those that they start as they go.
    pub fn clear(&self) {
        loop {
            let Some(task) = self.tasks.lock().waiting.pop_first() else { return };
            drop(task);
        }
    }
}
