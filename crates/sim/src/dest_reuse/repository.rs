//! Jobs, overwrites, edits and deletions that all use one Icechunk repository (journal 1580).
//!
//! The bucket is copied whenever the head or the claim changes. Afterwards each copy is read as a reader
//! would have read it then.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridshift_formats::{Repository, RunSnapshot, metadata_format};
use gridshift_storage::{
    Destination, Error, Manifest, ManifestLimits, Patch, Result, ResultFile, ResultMetadata, Slot,
};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, prefix::PrefixStore};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{
    StoreKind,
    store::{LateStore, MAX_DELAY_MS},
};

const NAME: &str = "out.icechunk";
const ACTORS: u64 = 14;
/// Actors start within this time, which is short enough for their commits to race.
const START_PERIOD_MS: u64 = 8000;
const SUB_SHUFFLES: u64 = 2;
const GROUP: &str = r#"{"zarr_format":3,"node_type":"group"}"#;

/// What an actor was told that it had committed.
enum Success {
    Run { snapshot: String, request: u64 },
    Edit { snapshot: String, group: String },
}

/// What a reader found in one state of the bucket.
struct Seen {
    claim: Option<u64>,
    is_being_deleted: bool,
    /// The main branch, newest first.
    history: Vec<String>,
    /// The request whose result is there.
    request: Option<u64>,
    nodes: BTreeSet<String>,
}

/// Runs the actors of `seed`, and returns how many runs and how many edits succeeded. Panics if a promise
/// is broken.
pub fn share_repository(seed: u64) -> (usize, usize) {
    let kind = [StoreKind::S3, StoreKind::Azure, StoreKind::Gcs][seed as usize % 3];
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().expect("a runtime").block_on(async {
        let store = LateStore::new(seed, kind);
        let outcomes = join_all((1..=ACTORS).map(|id| act(&store, id))).await;
        store.calm();
        sleep(Duration::from_millis(2 * MAX_DELAY_MS)).await;
        let dest = late(&store);
        if !dest.holds_result().await.expect("the store is calm") {
            dest.delete(u64::MAX, metadata_format()).await.expect("a deletion can be finished");
        }
        let last = run_job(&dest, 1, ACTORS + 1, true).await.expect("the last overwrite succeeds");

        let mut views: Vec<Seen> = Vec::new();
        for state in store.repository_states() {
            let Some(now) = read(state).await.expect("a live repository can be read") else {
                continue;
            };
            if let Some(before) = views.last().filter(|before| before.claim == now.claim) {
                // Once a deletion has removed the head, a late request can create an empty one.
                let is_emptied = now.is_being_deleted && now.history.len() == 1;
                assert!(is_emptied || now.history.ends_with(&before.history), "a commit was lost");
            }
            views.push(now);
        }
        let successes: Vec<_> = outcomes.into_iter().flatten().chain(last).collect();
        for success in &successes {
            let shows = |state: &Seen| match success {
                Success::Run { snapshot, request } => {
                    state.history[0] == *snapshot && state.request == Some(*request)
                }
                Success::Edit { snapshot, group } => {
                    state.history[0] == *snapshot && state.nodes.contains(group)
                }
            };
            assert!(views.iter().any(shows), "no reader could see what was reported as committed");
        }
        let runs = successes.iter().filter(|own| matches!(own, Success::Run { .. })).count();
        (runs, successes.len() - runs)
    })
}

fn in_bucket(bucket: impl ObjectStore) -> Destination {
    let location = format!("s3://bucket/{NAME}").parse().expect("a URL");
    Destination::new(Arc::new(PrefixStore::new(bucket, NAME)), location)
}

fn late(store: &LateStore) -> Destination {
    in_bucket(store.clone()).writing_with(Arc::new(store.clone()))
}

/// Waits for its turn, and then acts until it ends or is killed.
async fn act(store: &LateStore, id: u64) -> Option<Success> {
    sleep(Duration::from_millis(store.draw(START_PERIOD_MS))).await;
    let (dest, kind, request) = (late(store), store.draw(8), 1 + store.draw(2));
    let is_killed = store.draw(8) == 0;
    let life = if is_killed { Duration::from_millis(store.draw(600)) } else { Duration::MAX };
    let work = async {
        match kind {
            0 => dest.delete(u64::MAX, metadata_format()).await.map(|_| None),
            1..4 => run_job(&dest, request, id, kind > 1).await,
            _ => add_group(&dest, format!("g{id}")).await,
        }
    };
    timeout(life, Box::pin(work)).await.ok()?.ok()?
}

fn metadata(request: u64) -> ResultMetadata {
    let array = json!({
        "zarr_format": 3, "node_type": "array", "shape": [SUB_SHUFFLES], "fill_value": request,
        "chunk_grid": { "configuration": { "chunk_shape": [1] } },
    });
    let objects = [("x/zarr.json", array.to_string()), ("zarr.json", GROUP.into())];
    ResultMetadata {
        objects: objects.map(|(key, text)| (key.into(), text.into())).into(),
        labels: vec![String::new(); SUB_SHUFFLES as usize],
        limits: ManifestLimits {
            sub_shuffles: SUB_SHUFFLES,
            max_files: 1,
            max_key_bytes: 20,
            ..ManifestLimits::default()
        },
        ..ResultMetadata::default()
    }
}

/// The steps of a job. Two coordinators commit its snapshot, as after a failover.
async fn run_job(
    dest: &Destination,
    request: u64,
    job: u64,
    overwrites: bool,
) -> Result<Option<Success>> {
    let (repository, format) = (Repository::of(dest).expect("its name says so"), metadata_format());
    repository.check_takes(&metadata(request), overwrites).await?;
    let (hash, outline) = (request.into(), &metadata(request).into_outline());
    let claim = if overwrites {
        dest.claim_update(hash, outline, job, format, || async { Ok::<_, Error>(()) }).await?
    } else {
        dest.claim(hash, outline, job, format).await?
    };
    for sub_shuffle in 0..SUB_SHUFFLES {
        if let Slot::Open = dest.open(claim, sub_shuffle).await? {
            let file = ResultFile::new(format!("x/c/{sub_shuffle}"), request.to_string().into());
            let files = vec![dest.stage(claim, sub_shuffle, job, file).await?];
            dest.commit(claim, Manifest { sub_shuffle, job, files, ..Manifest::default() }).await?;
        }
    }
    if dest.close(claim, format).await?.len() as u64 != SUB_SHUFFLES {
        return Ok(None);
    }
    dest.publish_revision(claim, format).await?;
    let commit =
        || repository.commit_run(RunSnapshot { job, claim, message: "", overwrites, plan: None });
    let (first, second) = futures::join!(commit(), commit());
    first.or(second).map(|snapshot| Some(Success::Run { snapshot, request }))
}

async fn add_group(dest: &Destination, group: String) -> Result<Option<Success>> {
    let repository = Repository::of(dest).expect("its name says so");
    let (folder, key) = (InMemory::new(), format!("{group}/zarr.json"));
    folder.put(&format!("{NAME}/{key}").into(), GROUP.into()).await.expect("memory answers");
    let mut patch = Patch::new(repository.edit_base().await?.version, 0, String::new());
    patch.documents.insert(key.clone());
    patch.add(in_bucket(folder), [(key.clone(), key)]);
    Ok(repository.apply(&patch).await?.map(|snapshot| Success::Edit { snapshot, group }))
}

/// Reads all of the main branch, and checks that it is one request's. `None` if there is no repository. One
/// that is being deleted may be in any state.
async fn read(bucket: InMemory) -> Result<Option<Seen>> {
    // An empty claim is the placeholder of Azure and GCS, which this copy is not taken for.
    let key = format!("{NAME}/__gridshift/claim.json").into();
    if bucket.head(&key).await.is_ok_and(|claim| claim.size == 0) {
        bucket.delete(&key).await.expect("memory answers");
    }
    let bucket: Arc<dyn ObjectStore> = Arc::new(bucket);
    let dest = in_bucket(Arc::clone(&bucket));
    let is_being_deleted = dest.is_claimed().await? && !dest.holds_result().await?;
    let listing = match Repository::of(&dest).expect("its name says so").list(None, None).await {
        Err(_) if is_being_deleted => return Ok(None),
        listing => listing?,
    };
    let array = listing.documents.get("x").and_then(|text| text.parse::<serde_json::Value>().ok());
    let request = array.and_then(|array| array["fill_value"].as_u64());
    let mut chunks = Vec::new();
    for place in listing.manifests.iter().flat_map(|own| &own.chunks).flat_map(|own| own.values()) {
        let key = format!("{NAME}/{}", json!(place)[0].as_str().expect("a chunk has a file"));
        let object = bucket.get(&key.into()).await.expect("a snapshot's chunks are there");
        chunks.push(serde_json::from_slice(&object.bytes().await.expect("memory answers")).ok());
    }
    assert_eq!(chunks, vec![request; request.map_or(0, |_| SUB_SHUFFLES as usize)]);
    let (claim, nodes) = (dest.claim_id().await?, listing.documents.into_keys().collect());
    Ok(listing.id.map(|_| Seen {
        claim,
        is_being_deleted,
        history: listing.history,
        request,
        nodes,
    }))
}
