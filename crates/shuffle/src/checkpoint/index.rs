//! The index of a checkpoint, and what ties it to its attempt.

use bytes::Bytes;
use gridshift_reduce::ExchangeOptions;
use gridshift_runtime::Host;
use gridshift_storage::{CheckpointFolder, Cipher, Claim, RecentSince, Sha256};
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Batching, Compaction, InputOrder, Reuse, Task, config::Batches, wire::SavedShard,
};

/// Raise this with any change to an index, a tile's saved state, or an exchange's blocks or feedback.
const CHECKPOINT_FORMAT: u32 = 5;
/// The number under which an index is encrypted. Pieces count up from 0.
pub(super) const INDEX_NUMBER: u32 = u32::MAX;

/// What one member has saved at one time.
#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    pub layout: Layout,
    /// A hash of all that gives a block's number and bytes their meaning, besides the task.
    pub blocks_hash: u128,
    /// The digest of the inputs' versions, as the member's first leader listed them.
    pub versions: u128,
    /// A Lamport clock: it is higher than that of any checkpoint that the member has known of.
    pub revision: u64,
    pub shards: Vec<(u32, SavedShard)>,
}

/// What a later attempt must take over, to go on from a checkpoint.
#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    pub exchange: ExchangeOptions,
    pub batching: Batching,
    pub compaction: Compaction,
    pub order: InputOrder,
    pub recent_since: RecentSince,
    /// Whether the member mostly waited for its store, so that more cores would not have helped.
    pub is_store_bound: bool,
}

impl Layout {
    pub fn of(attempt: &Attempt, is_store_bound: bool) -> Self {
        Self {
            exchange: attempt.sizing.exchange,
            batching: attempt.sizing.batching,
            compaction: attempt.sizing.owner.compaction,
            order: attempt.input_order(),
            recent_since: attempt.recent_since,
            is_store_bound,
        }
    }
}

impl Index {
    /// The stored form of the index of the checkpoint `id`.
    pub fn encode(&self, cipher: &Cipher, id: u64) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("an index is plain data");
        bytes.extend([0; Cipher::TAG_BYTES]);
        cipher.encrypt((id, INDEX_NUMBER), &mut bytes);
        bytes.into()
    }

    /// `None` if `bytes` are damaged, or belong to another task.
    pub fn decode(cipher: &Cipher, id: u64, bytes: Bytes) -> Option<Self> {
        postcard::from_bytes(cipher.decrypt((id, INDEX_NUMBER), &mut Vec::from(bytes))?).ok()
    }
}

/// The checkpoints of an attempt's sub-shuffle, and their key.
pub(crate) struct Checkpoints {
    pub folder: CheckpointFolder,
    pub cipher: Cipher,
}

impl Checkpoints {
    /// `None` if the attempt has none.
    pub fn open(host: &dyn Host, attempt: &Attempt) -> Option<Self> {
        let (claim, task) = (checkpoint_claim(attempt)?, &attempt.task);
        let dest = host.destination(&attempt.dest).ok()?;
        let folder = dest.checkpoints(claim, task.sub_shuffle.index);
        Some(Self { folder, cipher: cipher(claim, task) })
    }
}

/// Whether neither a secret nor a private folder keeps others from writing the attempt's checkpoints. That
/// is so for the operator's job in a bucket, which any cluster must be able to resume (journal 3155).
pub(super) fn can_be_forged(attempt: &Attempt) -> bool {
    attempt.dest.as_path().is_none() && attempt.claim.is_some_and(|claim| !claim.has_secret())
}

/// The claim under which `attempt` has checkpoints. Statistics, which serve everybody, have none that
/// can be forged.
pub(super) fn checkpoint_claim(attempt: &Attempt) -> Option<Claim> {
    let is_for_all = matches!(attempt.reuse, Reuse::Precompute(_));
    attempt.claim.filter(|_| !(is_for_all && can_be_forged(attempt)))
}

/// The key of the checkpoints of `task`.
pub(super) fn cipher(claim: Claim, task: &Task) -> Cipher {
    let place = (claim.id, task.sub_shuffle.index);
    // Finished files pass to another job only as its manifests would. Without a recipe they stay with this one.
    let files = task.manifest_recipe().ok_or((claim.revision, claim.generation));
    let identity = (CHECKPOINT_FORMAT, claim.secret, place, task.recipe(), files);
    Cipher::new(&postcard::to_stdvec(&identity).expect("it is plain data"))
}

/// The [`Index::blocks_hash`] of an attempt that has these `batches`. This blocks.
pub(crate) fn blocks_hash(attempt: &Attempt, batches: &Batches) -> u128 {
    let (sizing, mut hash) = (&attempt.sizing, Sha256::default());
    let options = postcard::to_stdvec(&(sizing.exchange, sizing.batching));
    hash.update(&options.expect("they are plain data"));
    for batch in 0..sizing.batches {
        for round in batches.rounds(batch) {
            let inputs = &batches.inputs(batch)[round.positions];
            hash.update(bytemuck::cast_slice(&[
                batches.block_of(batch, round.number),
                inputs.len() as u32,
            ]));
            hash.update(bytemuck::cast_slice(inputs));
        }
    }
    hash.finish()
}

#[cfg(test)]
mod schemas {
    use gridshift_schema::{SchemaSnapshot, WireFormat};

    #[test]
    fn checkpoints() {
        SchemaSnapshot::default()
            .with::<super::Index>("index")
            .with::<crate::owner::TileHeader>("header of a tile")
            .check(
                "checkpoints",
                WireFormat::Postcard,
                "CHECKPOINT_FORMAT",
                super::CHECKPOINT_FORMAT,
            );
    }
}
