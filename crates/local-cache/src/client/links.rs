//! A node's links to the homes of chunks, with a circuit breaker for each home.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::{NodeId, Peer, Scope, Stream};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::calls::{CacheCall, CallKind};
use crate::{PREFACE, holder::Holder};

/// How many calls of each kind a node has under way at once.
const MAX_CALLS: usize = 16;
/// How many idle links to caches a node keeps.
const MAX_IDLE_LINKS: usize = 96;
/// A link that has not been used for this long is closed.
const IDLE_LINK_LIFETIME: Duration = Duration::from_secs(20);
/// The buffer of the pipe through which a node reaches its own cache.
const PIPE_BYTES: usize = 64 << 10;

struct IdleLink {
    home: NodeId,
    since: Instant,
    link: Box<dyn Stream>,
}

pub(super) struct HomeLinks {
    scope: Scope,
    me: NodeId,
    timeouts: Timeouts,
    holder: Option<Arc<Holder>>,
    /// For each kind of call, one permit for each that may be under way.
    permits: [Semaphore; 3],
    /// The links that are not in use, oldest first.
    idle: Mutex<VecDeque<IdleLink>>,
    /// The calls that are not made because one has failed, and until when.
    skipped: Mutex<BTreeMap<(NodeId, CallKind), Instant>>,
}

impl HomeLinks {
    pub fn new(scope: Scope, me: NodeId, timeouts: Timeouts, holder: Option<Arc<Holder>>) -> Self {
        let permits = [(); 3].map(|()| Semaphore::new(MAX_CALLS));
        let (idle, skipped) = Default::default();
        Self { scope, me, timeouts, holder, permits, idle, skipped }
    }

    pub fn is_skipped(&self, home: NodeId, kind: CallKind) -> bool {
        self.skipped.lock().get(&(home, kind)).is_some_and(|&until| Instant::now() < until)
    }

    /// Makes `call` to `home`, and returns whether it succeeded. If not, it skips that home for a while.
    pub async fn call<C: CacheCall>(&self, home: &Peer, call: &mut C) -> bool {
        let _permit = self.permits[C::KIND as usize].acquire().await;
        if self.is_skipped(home.id, C::KIND) {
            return false;
        }
        let Err(error) = self.try_call(home, call).await else { return true };
        if !self.is_skipped(home.id, C::KIND) {
            Event::LocalCacheSkipped { node: home.id.to_string(), error: error.to_string() }.emit();
            let until = Instant::now() + self.timeouts.local_cache_backoff();
            self.skipped.lock().insert((home.id, C::KIND), until);
        }
        false
    }

    async fn try_call(&self, home: &Peer, call: &mut impl CacheCall) -> io::Result<()> {
        let max_wait = self.timeouts.local_cache_wait();
        // An idle link may have died unnoticed, so its failure is no reason to give up.
        if let Some(mut link) = self.take_idle(home.id) {
            match call.run(&mut link, max_wait).await {
                Ok(()) => {
                    self.keep_idle(home.id, link);
                    return Ok(());
                }
                Err(error) if error.kind() == ErrorKind::TimedOut => return Err(error),
                Err(_) => {}
            }
        }
        let mut link = timeout(max_wait, self.connect(home)).await??;
        call.run(&mut link, max_wait).await?;
        self.keep_idle(home.id, link);
        Ok(())
    }

    async fn connect(&self, home: &Peer) -> io::Result<Box<dyn Stream>> {
        if let Some(holder) = self.holder.clone().filter(|_| home.id == self.me) {
            let (near, far) = tokio::io::duplex(PIPE_BYTES);
            self.scope.spawn(holder.serve(Box::new(far)));
            return Ok(Box::new(near));
        }
        let mut link = self.scope.host().connect(&home.address).await?;
        link.write_all(&PREFACE).await?;
        Ok(link)
    }

    fn take_idle(&self, home: NodeId) -> Option<Box<dyn Stream>> {
        let mut idle = self.idle.lock();
        let newest = idle.iter().rposition(|idle| idle.home == home)?;
        idle.remove(newest).map(|idle| idle.link)
    }

    fn keep_idle(&self, home: NodeId, link: Box<dyn Stream>) {
        if home != self.me {
            let mut idle = self.idle.lock();
            idle.push_back(IdleLink { home, since: Instant::now(), link });
            if idle.len() > MAX_IDLE_LINKS {
                idle.pop_front();
            }
        }
    }

    /// Closes the links that have been idle for a while, and forgets old failures.
    pub fn trim(&self) {
        let lifetime = IDLE_LINK_LIFETIME;
        self.idle.lock().retain(|idle| idle.since.elapsed() < lifetime);
        self.skipped.lock().retain(|_, until| Instant::now() < *until);
    }
}
