//! All that one node does for sub-shuffles: the members and leaders that it runs.

mod attempt_context;
mod context;
mod member;
mod report;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use gridshift_formats::SourceOpener;
use gridshift_runtime::{AttemptId, Capacity, NodeId, Peer, Rpc, Sandbox, Scope, Stream};
use gridshift_storage::{Cache, CrashMarkers};
use gridshift_timing::Recorder;
use gridshift_tuning::{Timeouts, tuning};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::timeout};
use tokio_util::sync::DropGuard;

use self::member::Member;
pub(crate) use self::{
    attempt_context::AttemptContext, context::WorkerContext, report::ReportState,
};
use crate::{
    Assignment, Attempt, Leadership,
    leader::LeaderDriver,
    wire::{
        Leaving, PollLeader, Report,
        link::{self, Body, Feedback, Receiver},
    },
};

/// A node's members and leaders.
pub struct Worker {
    worker: Arc<WorkerContext>,
    scope: Scope,
    posts: Mutex<BTreeMap<AttemptId, AttemptHandle>>,
}

/// This node's roles in one attempt. Dropping a guard ends that role's tasks.
struct AttemptHandle {
    attempt: Arc<Attempt>,
    /// `None` if the attempt is a copy from the cache.
    member: Option<(Arc<Member>, DropGuard)>,
    term: Option<(Arc<LeaderDriver>, DropGuard)>,
    /// The panic boundary round both roles.
    scope: (Scope, DropGuard),
    /// The error for the user, once a panic has ended them.
    panic: Arc<OnceLock<String>>,
}

/// How things stand on a node. From these alone a new coordinator learns what is running.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Its size, without a scratch disk that has failed.
    pub capacity: Capacity,
    /// Reserved now.
    pub memory_used_bytes: u64,
    /// Reserved now.
    pub scratch_used_bytes: u64,
    /// Why its scratch disk is out of use, if it is.
    pub scratch_fault: Option<String>,
    /// The attempts that it is a member of.
    pub attempts: Vec<AttemptStatus>,
    /// Nodes whose ports refused it.
    pub refusing: BTreeSet<NodeId>,
}

/// A node's part in one attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptStatus {
    /// Which.
    pub attempt: AttemptId,
    /// `None` unless it leads.
    pub leading: Option<Leadership>,
    /// The error for the user, if the attempt has panicked on this node. That fails its job.
    pub panic: Option<String>,
}

impl Worker {
    /// An idle crew for the node `me`.
    pub fn new(
        scope: Scope,
        sources: Arc<dyn SourceOpener>,
        me: Peer,
        capacity: Capacity,
        timeouts: Timeouts,
        cache: Cache,
        crash_markers: CrashMarkers,
    ) -> Self {
        let worker =
            Arc::new(WorkerContext::new(sources, me, capacity, timeouts, cache, crash_markers));
        let idle = worker.clone();
        scope.spawn(async move {
            loop {
                tokio::time::sleep(tuning().memory.trim_interval).await;
                idle.budgets.buffer_pool.trim();
                idle.links.trim();
                idle.recorder.trim();
            }
        });
        Self { worker, scope, posts: Mutex::default() }
    }

    /// Signalled when [`Self::status`] has something that should not wait.
    pub fn status_changed(&self) -> &Notify {
        &self.worker.news
    }

    /// Takes part in exactly these `assignments`, and drops all else. `attempts` are those that
    /// the node does not know yet.
    pub fn apply_assignments(&self, assignments: &[Assignment], attempts: &[Arc<Attempt>]) {
        let mut posts = self.posts.lock();
        posts.retain(|id, _| assignments.iter().any(|assignment| assignment.attempt == *id));
        for assignment in assignments {
            if let Some(attempt) = attempts.iter().find(|attempt| attempt.id == assignment.attempt)
            {
                posts.entry(attempt.id).or_insert_with(|| self.enlist(attempt, assignment));
            }
            let Some(post) = posts.get_mut(&assignment.attempt) else { continue };
            if let Some((member, _)) = &post.member {
                member.reassign(assignment);
            }

            let leads = assignment.leader.id == self.worker.me.id;
            post.term.take_if(|(term, _)| !leads || term.epoch() != assignment.epoch);
            match &post.term {
                Some((term, _)) => term.reassign(assignment),
                None if leads => {
                    let (scope, guard) = post.scope.0.child();
                    let term = LeaderDriver::start(
                        self.worker.clone(),
                        scope,
                        post.attempt.clone(),
                        assignment,
                    );
                    post.term = Some((term, guard));
                }
                None => {}
            }
        }
    }

    /// Drops all work before a clean exit. Within `deadline`, tells the leaders so and removes this
    /// node's crash markers, so that no input is blamed for the exit.
    pub async fn leave(&self, deadline: Duration) {
        let posts = std::mem::take(&mut *self.posts.lock());
        let leaders =
            posts.into_iter().filter_map(|(id, post)| Some((id, post.member?.0.leader())));
        let notices = join_all(leaders.map(|(attempt, leader)| async move {
            let leaving = Leaving { attempt, node: self.worker.me.id };
            leaving.call(self.scope.host(), &leader.address, deadline).await.ok();
        }));
        self.worker.open_markers.close();
        let _ = futures::join!(notices, timeout(deadline, self.worker.open_markers.wait()));
    }

    fn enlist(&self, attempt: &Arc<Attempt>, assignment: &Assignment) -> AttemptHandle {
        let panic = Arc::<OnceLock<String>>::default();
        let (worker, first_panic) = (self.worker.clone(), panic.clone());
        let doing = format!("computing {}", attempt.task.sub_shuffle.label);
        let scope = self.scope.isolated_child(move |panic| {
            first_panic.get_or_init(|| panic.into_error(&doing).to_string());
            worker.news.notify_one();
        });
        let member = (!attempt.reuse.needs_no_gang()).then(|| {
            let (scope, guard) = scope.0.child();
            (Member::start(self.worker.clone(), scope, attempt.clone(), assignment), guard)
        });
        AttemptHandle { attempt: attempt.clone(), member, term: None, scope, panic }
    }

    /// Takes from the work's memory whatever else in the process has outgrown the slack, given
    /// its `resident_bytes` above an idle node's.
    pub fn record_rss(&self, resident_bytes: u64) {
        self.worker.budgets.record_rss(resident_bytes);
    }

    /// What records the timelines of traced jobs.
    pub fn recorder(&self) -> &Recorder {
        &self.worker.recorder
    }

    /// For running child processes within the node's budget.
    pub fn sandbox(&self) -> Sandbox {
        Sandbox::new(self.worker.budgets.clone())
    }

    /// What this node opens its sources with.
    pub fn sources(&self) -> Arc<dyn SourceOpener> {
        self.worker.sources.clone()
    }

    /// The attempt with this id, if the node takes part in it.
    pub fn attempt(&self, id: AttemptId) -> Option<Arc<Attempt>> {
        Some(self.posts.lock().get(&id)?.attempt.clone())
    }

    /// How things stand.
    pub fn status(&self) -> WorkerStatus {
        let budgets = &self.worker.budgets;
        let posts = self.posts.lock();
        let attempts = posts.iter().map(|(&attempt, post)| AttemptStatus {
            attempt,
            leading: post.term.as_ref().map(|(term, _)| term.leadership()),
            panic: post.panic.get().cloned(),
        });
        let (mut capacity, scratch_fault) = (budgets.capacity, budgets.scratch_fault());
        if scratch_fault.is_some() {
            capacity.scratch_bytes = 0;
        }
        WorkerStatus {
            capacity,
            memory_used_bytes: budgets.memory.used(),
            scratch_used_bytes: budgets.scratch.used(),
            scratch_fault,
            attempts: attempts.collect(),
            refusing: self.worker.take_refusing(),
        }
    }

    /// Answers a member's call to its leader. `None` if `request` is something else.
    pub async fn handle_rpc(&self, request: &[u8]) -> Option<Bytes> {
        let term = |attempt| Some(self.posts.lock().get(&attempt)?.term.as_ref()?.0.clone());
        if let Some(report) = Report::decode_request(request) {
            return Some(Report::encode_response(
                &async { term(report.attempt)?.hear(report).await }.await,
            ));
        }
        if let Some(Leaving { attempt, node }) = Leaving::decode_request(request) {
            term(attempt).inspect(|term| term.on_leaving(node));
            return Some(Leaving::encode_response(&()));
        }
        let PollLeader { attempt, node } = PollLeader::decode_request(request)?;
        Some(PollLeader::encode_response(&async { term(attempt)?.listen(node).await }.await))
    }

    /// Takes frames from `link` until it closes.
    pub async fn serve_frames(&self, link: Box<dyn Stream>) {
        link::serve(link, self.worker.timeouts, self).await;
    }
}

impl Receiver for Worker {
    async fn receive(&self, body: Body<'_>) -> io::Result<Vec<Feedback>> {
        let attempt = AttemptId(body.header.attempt);
        let owner = self
            .posts
            .lock()
            .get(&attempt)
            .and_then(|post| post.member.as_ref()?.0.owner().cloned());
        match owner {
            Some(owner) => owner.receive(body).await,
            None => body.discard().await.map(|()| Vec::new()),
        }
    }
}
