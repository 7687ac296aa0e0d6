//! Checking that the store still lets the nodes read every input of a cached result, which a listing
//! does not show (journals 1163, 1443 and 4220).
//!
//! That takes one request for each object, so the nodes of the copy's gang share them. In an archive
//! with uniform access, the leader asks about one object.

use std::ops::Range;

use gridshift_runtime::{AttemptId, Peer, Rpc};
use gridshift_shuffle::{Inputs, Outcome};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::copier::ShardCopier;

/// A node checks this many inputs in about one round trip to the store.
pub const CHECKED_INPUTS_PER_NODE: u32 = 64;
/// The most inputs that a node is given at a time. Those that lie in one object share a request.
const MAX_GROUP_INPUTS: u32 = 256;

/// A leader's request that another node of its gang check some of the attempt's inputs.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckInputs {
    pub attempt: AttemptId,
    pub inputs: Range<u32>,
}

impl Rpc for CheckInputs {
    const METHOD: u8 = 9;
    /// Whether the node could read them all.
    type Response = bool;
}

impl ShardCopier {
    /// Fails if any input of the attempt cannot be read.
    pub async fn check_access(&self, gang: &watch::Sender<Vec<Peer>>) -> Result<(), Outcome> {
        let (attempt, count) = (&self.attempt, self.attempt.task.sub_shuffle.inputs());
        if attempt.is_access_confirmed {
            return Ok(());
        }
        if !attempt.task.needs_check_of_each_object(&attempt.uniform_archives) {
            return self.check_access_here(0..count).await;
        }
        let len = count.div_ceil(2 * gang.borrow().len().max(1) as u32).clamp(1, MAX_GROUP_INPUTS);
        let groups = (0..count).step_by(len as usize);
        let groups = groups.map(|first| first..count.min(first.saturating_add(len)));
        let elsewhere = |peer: Peer, inputs| async move {
            let request = CheckInputs { attempt: attempt.id, inputs };
            self.call(gang, &peer, &request).await?.then_some(())
        };
        let here = |inputs| self.check_access_here(inputs);
        self.share_out(gang, groups.collect(), here, elsewhere).await.map(drop)
    }

    /// Fails if this node cannot read one of the attempt's inputs with these `numbers`.
    pub async fn check_access_here(&self, numbers: Range<u32>) -> Result<(), Outcome> {
        let Self { worker, scope, attempt, priority, .. } = self;
        Ok(Inputs::of_attempt(worker, scope, attempt, priority)?.check_readable(numbers).await?)
    }
}
