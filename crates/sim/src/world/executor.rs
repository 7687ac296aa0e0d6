//! A deterministic executor: it runs the tasks of all processes one at a time, in a seeded order.
//!
//! Tokio only keeps the clock, which jumps ahead whenever no task is ready. Tokio's scheduler
//! cannot be used: it cannot pause one process, and a `watch` wakes its receivers in a random
//! order.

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
    tasks: Mutex<TaskTable>,
    ready: Arc<ReadyQueue>,
}

#[derive(Default)]
struct TaskTable {
    spawned: u64,
    waiting: BTreeMap<u64, SimTask>,
}

pub(crate) struct SimTask {
    pub id: u64,
    pub owner: Pid,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

impl SimTask {
    /// Polls the task once, and returns whether it has ended.
    pub fn step(&mut self) -> bool {
        self.future.as_mut().poll(&mut Context::from_waker(&self.waker)).is_ready()
    }
}

#[derive(Default)]
struct ReadyQueue {
    tasks: Mutex<BTreeSet<u64>>,
    executor: AtomicWaker,
}

struct TaskWaker(Arc<ReadyQueue>, u64);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.0.tasks.lock().insert(self.1);
        self.0.executor.wake();
    }
}

impl Executor {
    pub fn spawn(&self, owner: Pid, future: BoxFuture<'static, ()>) {
        let mut tasks = self.tasks.lock();
        tasks.spawned += 1;
        let id = tasks.spawned;
        let waker = Waker::from(Arc::new(TaskWaker(self.ready.clone(), id)));
        waker.wake_by_ref();
        tasks.waiting.insert(id, SimTask { id, owner, future, waker });
    }

    /// Wakes every task of a process, because the process has died or resumed.
    pub fn wake_all(&self, owner: Pid) {
        let tasks = self.tasks.lock();
        tasks.waiting.values().filter(|t| t.owner == owner).for_each(|t| t.waker.wake_by_ref());
    }

    /// Registers `waker`, to be woken when any task becomes ready.
    pub fn notify(&self, waker: &Waker) {
        self.ready.executor.register(waker);
    }

    /// Takes the id of one ready task. `choose` gets their number, and returns an index.
    pub fn pick(&self, choose: impl FnOnce(usize) -> usize) -> Option<u64> {
        let mut ready = self.ready.tasks.lock();
        let id = *ready.iter().nth(choose(ready.len()))?;
        ready.take(&id)
    }

    /// Takes a task out to run it, unless it has ended since it was woken.
    pub fn take(&self, id: u64) -> Option<SimTask> {
        self.tasks.lock().waiting.remove(&id)
    }

    pub fn put_back(&self, task: SimTask) {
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
