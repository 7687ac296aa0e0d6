//! All that a coordinator parses of a repository, which a token's holder can forge.

use std::{panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use gridshift_fuzz::{for_each_mutation, within};
use gridshift_storage::{Destination, Location, Result};

use super::{Repository, node::manifests_of};
use crate::fuzz::{runtime, unpack};

/// A few times the largest file that is read of a user's repository.
const MAX_HELD_BYTES: u64 = 64 << 20;

/// Returns whether `input` holds a repository.
async fn read_all(input: &[u8]) -> Result<bool> {
    let location = "s3://bucket/fuzzed.icechunk".parse::<Location>()?.confined();
    let dest = Destination::new(Arc::new(unpack(input, Bytes::copy_from_slice).await), location);
    let repository = Repository::of(&dest).expect("it is named as one");
    let Some(tip) = repository.tip().await? else { return Ok(false) };
    drop(repository.check_is_writable(&tip));
    drop(repository.foreign_work(&tip.history).await);
    drop(repository.last_run(&tip).await);
    for node in tip.tree.nodes.values() {
        for manifest in manifests_of(node) {
            repository.values_digest(&node.id, manifest).await?;
        }
    }
    Ok(true)
}

#[test]
fn records() {
    let runtime = AssertUnwindSafe(runtime());
    let seeds = [include_bytes!("../../fuzz-seeds/icechunk_repository-1").to_vec()];
    for_each_mutation!(&seeds, |input: &[u8]| {
        within(MAX_HELD_BYTES, || runtime.block_on(read_all(input)).unwrap_or(false))
    });
}
