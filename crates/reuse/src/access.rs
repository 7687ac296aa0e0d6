//! Checking that the store still lets the nodes read every input of a cached result, which a listing
//! does not show (journals 1163 and 1443).
//!
//! That takes one request for each object, so the nodes of the copy's gang share them.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Weak},
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridshift_runtime::{AttemptId, Peer, Rpc};
use gridshift_shuffle::{Inputs, Outcome};
use gridshift_storage::StoreId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use crate::copier::ShardCopier;

/// A node checks this many inputs in about one round trip to the store.
pub const CHECKED_INPUTS_PER_NODE: u32 = 64;
/// How many groups of one attempt's inputs a node checks at once. Each has up to 16 requests in flight.
const GROUPS_PER_ATTEMPT: usize = 4;
/// How many groups a node checks at once in one store, over all attempts.
const GROUPS_PER_STORE: usize = 16;
/// The most inputs in a group. Those that lie in one object share a request.
const MAX_GROUP_INPUTS: usize = 256;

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

/// One node's checks. Each store has its own limit, so a silent one holds up no other.
#[derive(Default)]
pub(crate) struct AccessChecks(Mutex<BTreeMap<Option<StoreId>, Weak<Semaphore>>>);

impl AccessChecks {
    /// Fails if any input of the attempt cannot be read. The leader repeats the part of a node that
    /// fails, so the error is always its own.
    pub async fn check_on_gang(
        &self,
        copier: &ShardCopier,
        gang: &watch::Sender<Vec<Peer>>,
    ) -> Result<(), Outcome> {
        let (peers, attempt) = (gang.borrow().clone(), &copier.attempt);
        if attempt.is_access_confirmed {
            return Ok(());
        }
        let count = attempt.task.sub_shuffle.inputs();
        let parts = split(0..count, (count as usize).div_ceil(peers.len().max(1)));
        let checks = parts.enumerate().map(|(number, inputs)| {
            let peer = peers.get(number).filter(|peer| peer.id != copier.worker.me.id);
            async move {
                let request = CheckInputs { attempt: attempt.id, inputs };
                match peer {
                    Some(peer) if copier.call(gang, peer, &request).await == Some(true) => Ok(()),
                    _ => self.check_here(copier, request.inputs).await,
                }
            }
        });
        try_join_all(checks.collect::<Vec<_>>()).await.map(drop)
    }

    /// Fails if this node cannot read one of the attempt's inputs with these `numbers`.
    pub async fn check_here(
        &self,
        copier: &ShardCopier,
        numbers: Range<u32>,
    ) -> Result<(), Outcome> {
        let ShardCopier { worker, scope, attempt, priority, .. } = copier;
        let inputs = &Inputs::open(worker, scope, &attempt.task, attempt.recent_since, priority)?;
        let store = scope.host().stores().store_id(attempt.task.arrays[0].location());
        let permits = &self.permits_of(store);
        let check = |group| async move {
            let _permit = permits.acquire().await;
            inputs.check_readable(group).await
        };
        let group_len = numbers.len().div_ceil(GROUPS_PER_ATTEMPT).min(MAX_GROUP_INPUTS);
        let groups = stream::iter(split(numbers, group_len)).map(Ok);
        Ok(groups.try_for_each_concurrent(GROUPS_PER_ATTEMPT, check).await?)
    }

    fn permits_of(&self, store: Option<StoreId>) -> Arc<Semaphore> {
        let mut stores = self.0.lock();
        stores.retain(|_, permits| permits.strong_count() > 0);
        let permits = stores.get(&store).and_then(Weak::upgrade);
        let permits = permits.unwrap_or_else(|| Arc::new(Semaphore::new(GROUPS_PER_STORE)));
        stores.insert(store, Arc::downgrade(&permits));
        permits
    }
}

/// `all`, in parts of `len`.
fn split(all: Range<u32>, len: usize) -> impl Iterator<Item = Range<u32>> {
    let end = all.end;
    all.step_by(len.max(1)).map(move |first| first..end.min(first.saturating_add(len as u32)))
}
