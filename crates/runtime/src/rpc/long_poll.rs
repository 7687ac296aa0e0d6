//! Long polling ([RFC 6202](https://www.rfc-editor.org/rfc/rfc6202#section-2)): how a leader or a
//! coordinator tells nodes to report now, without ever calling them.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{Host, NodeId, Rpc};

/// How long a leader or a coordinator keeps a long poll open.
const LONG_POLL_DURATION: Duration = Duration::from_secs(30);
/// The longest pause before a failed long poll is opened again.
const MAX_LONG_POLL_BACKOFF: Duration = Duration::from_millis(200);

/// The server's side of one long poll for each node.
///
/// A notification carries no data, so losing one costs only the wait for the next regular report.
#[derive(Default)]
pub struct LongPolls(Mutex<BTreeMap<NodeId, Arc<Notify>>>);

impl LongPolls {
    fn of(&self, node: NodeId) -> Arc<Notify> {
        self.0.lock().entry(node).or_default().clone()
    }

    /// Completes the long poll of `node`: the open one, or else its next.
    pub fn notify(&self, node: NodeId) {
        self.of(node).notify_one();
    }

    /// Serves a long poll of `node`. Returns true on a notification, and false on a timeout.
    pub async fn wait(&self, node: NodeId) -> bool {
        let notify = self.of(node);
        // An earlier poll has lost its client, and must not consume the next notification.
        notify.notify_waiters();
        timeout(LONG_POLL_DURATION, notify.notified()).await.is_ok()
    }

    /// Forgets the nodes that are gone.
    pub fn retain(&self, is_live: impl Fn(NodeId) -> bool) {
        self.0.lock().retain(|&node, _| is_live(node));
    }

    /// The client's side: keeps `request` open at `address`, and signals `report_now` on each
    /// notification. It also signals when the poll first fails, because the server may be dead.
    ///
    /// The server responds with the result of [`Self::wait`], or `None` if it has no such role.
    pub async fn poll<R: Rpc<Response = Option<bool>>>(
        host: &dyn Host,
        address: &str,
        request: R,
        report_now: &Notify,
    ) -> Infallible {
        let max_backoff = MAX_LONG_POLL_BACKOFF;
        let (mut was_failing, mut backoff) = (false, max_backoff / 64);
        loop {
            let response = request.call(host, address, LONG_POLL_DURATION * 2).await;
            // A server that responds without having the role may be about to learn of it.
            backoff = if response.is_ok() { backoff } else { max_backoff };
            let is_notified = response.ok().flatten();
            if is_notified.unwrap_or(!was_failing) {
                report_now.notify_one();
            }
            was_failing = is_notified.is_none();
            if was_failing {
                sleep(backoff).await;
                backoff = max_backoff.min(2 * backoff);
            }
        }
    }
}
