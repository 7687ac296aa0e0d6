//! The records in DEST and their names, all of which whoever owns DEST can forge.

use std::{panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use gridshift_fuzz::for_each_mutation;
use gridshift_storage::{
    Claim, Counts, Destination, Manifest, ManifestLimits, Result, ResultFile, ResultMetadata, Slot,
};
use object_store::memory::InMemory;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    fuzz::{location, pack_store, runtime, split_once, unpack},
    metadata_format,
};

const REQUEST_HASH: u128 = 7;

fn metadata() -> ResultMetadata {
    let array = json!({ "zarr_format": 3, "node_type": "array", "shape": [2], "attributes": { "units": "K" } });
    let listed = json!({ "kind": "inline", "metadata": { "v": array } });
    let group = json!({ "zarr_format": 3, "node_type": "group", "consolidated_metadata": listed });
    let objects = [("v/zarr.json", array), ("time/c/0", json!(12)), ("zarr.json", group)];
    let objects = objects.map(|(key, value)| (key.into(), value.to_string().into())).into();
    let limits = ManifestLimits {
        sub_shuffles: 2,
        max_files: 4,
        max_periods: 4,
        max_label_bytes: 8,
        max_key_bytes: 20,
    };
    ResultMetadata {
        objects,
        labels: vec!["2019".into(), "2020".into()],
        limits,
        ..ResultMetadata::default()
    }
}

/// Commits a sub-shuffle as its leader would, and publishes it if asked to.
async fn lead(dest: &Destination, claim: Claim, sub_shuffle: u64, publish: bool) -> Result<()> {
    let committed = match dest.open(claim, sub_shuffle).await? {
        Slot::Committed(committed) => committed,
        Slot::Open => {
            let file = ResultFile::new(format!("v/c/{sub_shuffle}"), "chunk".into());
            let manifest = Manifest {
                sub_shuffle,
                counts: Counts { planned: 9, read: 9, received: 9, valid: u64::MAX / 2 },
                valid_by_period: vec![8],
                files: vec![dest.stage(claim, sub_shuffle, 1, file).await?],
                ..Manifest::default()
            };
            dest.commit(claim, manifest).await?
        }
    };
    if publish { dest.publish(&committed).await } else { Ok(()) }
}

/// DEST after each step of a job that is cancelled, and of the one that resumes it.
async fn seeds() -> Result<Vec<Vec<u8>>> {
    let store = Arc::new(InMemory::new());
    let (dest, mut seeds) = (Destination::new(store.clone(), location()), Vec::new());
    for job in [1, 2] {
        let claim = dest.claim(REQUEST_HASH, &metadata(), job, metadata_format()).await?;
        seeds.push(pack_store(&*store).await);
        dest.open(claim, 1).await?;
        for publish in [false, true] {
            lead(&dest, claim, job - 1, publish).await?;
            seeds.push(pack_store(&*store).await);
        }
        dest.close(claim, crate::metadata_format()).await?;
        seeds.push(pack_store(&*store).await);
    }
    Ok(seeds)
}

/// Gives a record the checksum of what it now says, as a forger would.
fn with_true_checksum(bytes: &[u8]) -> Bytes {
    let forge = || {
        let (head, rest) = split_once(bytes, br#""checksum":"#)?;
        let record = split_once(rest, br#","record":"#)?.1.strip_suffix(b"}")?;
        let middle = format!(r#""checksum":{},"record":"#, xxh3_64(record));
        Some([head, middle.as_bytes(), record, b"}"].concat())
    };
    forge().unwrap_or_else(|| bytes.to_vec()).into()
}

/// Verifies DEST, and then resumes the job in it.
async fn verify_and_resume(input: &[u8]) -> Result<()> {
    let dest = Destination::new(Arc::new(unpack(input, with_true_checksum).await), location());
    drop(dest.verify(true, metadata_format()).await.map(|verdict| verdict.to_string()));
    let claim = dest.claim(REQUEST_HASH, &metadata(), 3, metadata_format()).await?;
    drop(dest.committed_sub_shuffles(claim).await);
    for sub_shuffle in 0..2 {
        drop(lead(&dest, claim, sub_shuffle, true).await);
    }
    drop(dest.manifests_of(claim).await);
    dest.close(claim, crate::metadata_format()).await.map(drop)
}

#[test]
fn records() {
    let runtime = AssertUnwindSafe(runtime());
    let seeds = runtime.block_on(seeds()).unwrap();
    for_each_mutation!(&seeds, |input: &[u8]| runtime.block_on(verify_and_resume(input)).is_ok());
}

/// Takes `steps` of an update by `job`: its claim, its commits, and its installation.
async fn update(dest: &Destination, job: u64, steps: u32) -> Result<()> {
    let (format, metadata) =
        (metadata_format(), ResultMetadata { recipes: vec![1, 2], ..metadata() });
    let may_take_over = || async { Result::<()>::Ok(()) };
    let claim = dest.claim_update(REQUEST_HASH, &metadata, job, format, may_take_over).await?;
    if steps > 1 {
        for sub_shuffle in 0..2 {
            lead(dest, claim, sub_shuffle, true).await?;
        }
        dest.close(claim, format).await?;
    }
    if steps > 2 && dest.record_verdict(claim, true).await? {
        dest.publish_revision(claim, format).await?;
    }
    Ok(())
}

/// The records of updates, which an edit reads too.
#[test]
fn revisions() {
    let runtime = AssertUnwindSafe(runtime());
    let seed = async |steps| {
        let store = Arc::new(InMemory::new());
        let dest = Destination::new(store.clone(), location()).with_new_claim_id(7);
        for (job, steps) in [(1, 3), (2, 3), (3, steps)] {
            Box::pin(update(&dest, job, steps)).await.unwrap();
        }
        pack_store(&*store).await
    };
    let go_on = async |input: &[u8]| {
        let store = Arc::new(unpack(input, with_true_checksum).await);
        let dest = Destination::new(store, location().confined());
        drop(Box::pin(dest.edit_base(metadata_format())).await);
        Box::pin(update(&dest, 4, 3)).await
    };
    let seeds = [1, 2, 3].map(|steps| runtime.block_on(seed(steps)));
    for_each_mutation!(&seeds, |input: &[u8]| runtime.block_on(go_on(input)).is_ok());
}
