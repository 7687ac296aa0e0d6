//! What is particular to one kind of store, or to a store in trouble. Paused clocks are virtual.

use std::{env, fs, io::ErrorKind, process::Command, time::Duration};

use gridshift_storage::{
    BOOKKEEPING, Destination, Location, ManifestLimits, OsStores, ResultMetadata, Slot,
    StoreProvider,
};
use tokio::time::Instant;

use crate::{
    faulty::Fault,
    job::{self, Documents, REQUEST},
    place::Ground,
    s3_server::{ACCESS_KEY, BUCKET, S3Server, SECRET_KEY},
};

fn open(location: &str) -> Destination {
    let location: Location = location.parse().unwrap();
    OsStores.destination(&location).unwrap()
}

#[test]
fn a_location_has_one_spelling() {
    let spelt = |text: &str| Location::from_typed(text).map(|location| location.to_string()).ok();
    assert_eq!(spelt("/data//./old/../era.zarr/").unwrap(), "/data/era.zarr");
    assert_eq!(spelt("s3://bucket/era.zarr/").unwrap(), "s3://bucket/era.zarr");
    assert_eq!(spelt("era.zarr").unwrap(), env::current_dir().unwrap().join("era.zarr"));
    for text in ["", "s3://", "s3:///era.zarr", "s3://bucket/../era.zarr", "ftp://bucket"] {
        assert_eq!(spelt(text), None, "{text}");
    }
    assert!(serde_json::from_str::<Location>(r#""s3://bucket/mine/../theirs""#).is_err());
}

#[tokio::test]
async fn a_folder_is_made_by_the_first_write_and_under_its_exact_name() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("new/år 100% [#1]?.zarr");
    let dest = open(path.to_str().unwrap());
    dest.check(REQUEST).await.unwrap();
    assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);
    job::run(dest, REQUEST, 1, 10).await.unwrap();
    assert!(path.join("t2m/c/1/1").is_file());

    let file = open(path.join("zarr.json").to_str().unwrap());
    assert!(file.check(REQUEST).await.unwrap_err().is_refusal());
}

#[tokio::test]
async fn empty_folders_and_unfinished_files_are_swept() {
    let ground = Ground::file_system();
    let dest = ground.place().dest;
    let claim = job::claim(&dest, 1).await;
    let home =
        dest.location().as_path().unwrap().join(BOOKKEEPING).join(format!("{:016x}", claim.id));
    job::lead(dest.clone(), claim, 0, 10).await.unwrap();
    job::prepare(&dest, claim, 1, 10).await;
    fs::write(home.join("staging/1.0/killed-while-writing#1"), "half").unwrap();
    dest.close(claim, &Documents).await.unwrap();
    assert!(home.exists() && !home.join("staging").exists() && !home.join("outline").exists());
}

#[tokio::test]
async fn empty_folders_give_way_to_a_chunk_and_files_do_not() {
    for ground in [Ground::file_system(), Ground::confined()] {
        let dest = ground.place().dest;
        let chunks = dest.location().as_path().unwrap().join("t2m/c");
        fs::create_dir_all(chunks.join("0/0/7/7")).unwrap();
        let claim = job::claim(&dest, 1).await;
        job::lead(dest.clone(), claim, 0, 10).await.unwrap();
        assert!(chunks.join("0/0").is_file());

        fs::create_dir_all(chunks.join("1/0")).unwrap();
        fs::write(chunks.join("1/0/notes"), "mine").unwrap();
        job::lead(dest.clone(), claim, 1, 10).await.unwrap_err();
        assert!(chunks.join("1/0/notes").is_file());
    }
}

#[tokio::test]
async fn a_manifest_that_is_only_listed_is_synced_before_it_counts() {
    let ground = Ground::file_system();
    let place = ground.place();
    let claim = job::claim(&place.dest, 1).await;
    place.dest.commit(claim, job::prepare(&place.dest, claim, 1, 10).await).await.unwrap();
    let (successor, store) = place.with(Fault::Latency(Duration::ZERO));
    assert_eq!(successor.committed_sub_shuffles(claim).await.unwrap(), [1].into());
    assert_eq!(store.tally().syncs, 1);
    assert_eq!(successor.manifests_of(claim).await.unwrap().len(), 1);
    assert_eq!(store.tally().syncs, 2);
}

#[tokio::test]
async fn closing_syncs_each_folder_of_chunks_once() {
    let ground = Ground::file_system();
    let place = ground.place();
    job::run(place.dest.clone(), REQUEST, 1, 10).await.unwrap();
    let (dest, store) = place.with(Fault::Latency(Duration::ZERO));
    dest.close(job::claim(&place.dest, 2).await, &Documents).await.unwrap();
    assert_eq!(store.tally().syncs as u64, job::SUB_SHUFFLES);
}

#[tokio::test]
async fn s3_is_reached_by_the_usual_environment_variables() {
    const IN_CHILD: &str = "GRIDSHIFT_TEST_CHILD";
    if env::var_os(IN_CHILD).is_some() {
        let dest = open(&format!("s3://{BUCKET}/a b/p90.zarr"));
        assert_eq!(job::run(dest, REQUEST, 1, 10).await.unwrap(), [10, 10]);
        let error = open("s3://no-such-bucket/p90.zarr").check(REQUEST).await.unwrap_err();
        assert!(!error.is_transient() && error.to_string().contains("bucket exists"), "{error}");
        return;
    }
    // Only a new process can safely be given an environment.
    let server = S3Server::start();
    let child = Command::new(env::current_exe().unwrap())
        .arg("s3_is_reached_by_the_usual_environment_variables")
        .envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)])
        .envs([("AWS_ENDPOINT_URL", server.endpoint.as_str()), (IN_CHILD, "1")])
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&child.stdout);
    assert!(report.contains("ok. 1 passed"), "{report}");
}

#[tokio::test]
#[ignore = "takes 6 GB of memory and 16 GB of disk"]
async fn a_file_too_large_for_one_s3_copy_is_published() {
    crate::protocol::publish_one_file(&Ground::s3(), (5 << 30) + 1).await;
}

#[tokio::test]
async fn a_full_or_read_only_store_is_named_and_can_still_be_swept() {
    let cases =
        [(ErrorKind::StorageFull, "Free some"), (ErrorKind::ReadOnlyFilesystem, "permissions")];
    for (kind, advice) in cases {
        let place = Ground::memory().place();
        let claim = job::claim(&place.dest, 1).await;
        job::prepare(&place.dest, claim, 0, 10).await;
        let (dest, _) = place.with(Fault::RefuseData(kind));
        let error = job::lead(dest.clone(), claim, 1, 10).await.unwrap_err();
        let message = error.to_string();
        assert!(message.starts_with(&format!("cannot write {}/", dest.location())), "{message}");
        assert!(message.contains(advice) && !error.is_transient(), "{message}");
        dest.close(claim, &Documents).await.unwrap();
        place.assert_swept().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_gone_or_silent_gives_an_error() {
    for fault in [Fault::Gone, Fault::Pause(0), Fault::Pause(20)] {
        let (dest, _) = Ground::memory().place().with(fault);
        let job = tokio::time::timeout(Duration::from_secs(31), job::run(dest, REQUEST, 1, 10));
        assert!(job.await.unwrap().unwrap_err().is_transient());
    }
}

#[tokio::test(start_paused = true)]
async fn an_owners_sweep_leaves_the_publishing_in_a_bucket_to_the_leader() {
    let place = Ground::memory().place();
    let (dest, claim) = (&place.dest, job::claim(&place.dest, 1).await);
    let committed = dest.commit(claim, job::prepare(dest, claim, 0, 10).await).await.unwrap();
    let before = place.keys().await;

    dest.stage(claim, 0, 20, job::file(0, 0, 20)).await.unwrap();
    dest.sweep_if_settled(claim, 0).await.unwrap();

    assert_eq!(place.keys().await, before);
    dest.publish(&committed).await.unwrap();
    assert!(!place.keys().await.iter().any(|key| key.contains("repeated")));
}

#[tokio::test(start_paused = true)]
async fn a_later_publisher_writes_nothing_in_a_dest_that_was_removed_while_it_waited() {
    let place = Ground::memory().place();
    let (dest, claim) = (&place.dest, job::claim(&place.dest, 1).await);
    dest.commit(claim, job::prepare(dest, claim, 0, 10).await).await.unwrap();
    let Ok(Slot::Committed(found)) = dest.open(claim, 0).await else { panic!("it is committed") };
    let (slow, _) = place.with(Fault::Latency(Duration::from_secs(2)));
    let wipe_after_one_round_trip = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        place.wipe().await;
    };

    let (published, ()) = tokio::join!(slow.publish(&found), wipe_after_one_round_trip);

    assert!(published.is_err());
    assert_eq!(place.keys().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_intent_that_arrives_after_the_publishing_is_swept() {
    let place = Ground::memory().place();
    let (dest, claim) = (&place.dest, job::claim(&place.dest, 1).await);
    let manifest = job::prepare(dest, claim, 0, 10).await;
    let intent = place.keys().await.into_iter().find(|key| key.ends_with("intent")).unwrap();
    dest.publish(&dest.commit(claim, manifest).await.unwrap()).await.unwrap();
    let before = place.keys().await;

    place.put(&intent, "").await;
    dest.sweep_if_settled(claim, 0).await.unwrap();

    assert_eq!(place.keys().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_tiny_job_takes_few_round_trips() {
    let (dest, _) = Ground::memory().place().with(Fault::Latency(Duration::from_secs(1)));
    let start = Instant::now();
    let claim = job::claim(&dest, 1).await;
    let claimed = start.elapsed().as_secs();
    job::lead(dest.clone(), claim, 0, 10).await.unwrap();
    let published = start.elapsed().as_secs();
    dest.close(claim, &Documents).await.unwrap();
    let round_trips = [claimed, published - claimed, start.elapsed().as_secs() - published];
    // Each of the three batches of copies checks the claim.
    assert_eq!(round_trips, [8, 8, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_file_on_s3_takes_two_requests_and_is_still_missed_when_it_is_lost() {
    let place = Ground::memory().place();
    let claim = job::claim(&place.dest, 1).await;
    let (dest, store) = place.with(Fault::Latency(Duration::from_millis(1)));
    dest.open(claim, 0).await.unwrap();
    let files = (0..500).map(|index| job::file(0, index, 10));
    let manifest = job::stage(&dest, claim, 0, 10, files).await.unwrap();
    dest.publish(&dest.commit(claim, manifest).await.unwrap()).await.unwrap();
    dest.close(claim, &Documents).await.unwrap();
    assert!(store.tally().requests < 2 * 500 + 30, "{:?}", store.tally());
    place.assert_swept().await;

    place.put("t2m/c/0/250", "cut short").await;
    let error = dest.close(claim, &Documents).await.unwrap_err().to_string();
    assert!(error.contains("t2m/c/0/250"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn many_files_and_many_sub_shuffles_keep_few_requests_in_flight() {
    for (sub_shuffles, files) in [(1, 45_000), (16_000, 1)] {
        let place = Ground::memory().place();
        let labels = (0..sub_shuffles).map(|index: u64| index.to_string()).collect();
        let limits = ManifestLimits { sub_shuffles, max_files: files, ..job::LIMITS };
        let metadata = ResultMetadata { labels, limits, ..job::metadata(REQUEST) };
        let claim = place.dest.claim(REQUEST, &metadata, 1, &Documents).await.unwrap();
        for sub_shuffle in 0..sub_shuffles {
            place.dest.open(claim, sub_shuffle).await.unwrap();
            let files = (0..files).map(|index| job::file(sub_shuffle, index, 10));
            let manifest = job::stage(&place.dest, claim, sub_shuffle, 10, files).await.unwrap();
            place.dest.commit(claim, manifest).await.unwrap();
        }
        let (dest, store) = place.with(Fault::Latency(Duration::from_millis(1)));
        assert_eq!(dest.close(claim, &Documents).await.unwrap().len() as u64, sub_shuffles);
        assert!(dest.verify(true, &Documents).await.unwrap().is_complete());
        assert!((64..=200).contains(&store.tally().max_in_flight), "{:?}", store.tally());
    }
}
