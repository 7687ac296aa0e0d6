//! What a file system adds to the protocol: folders that are swapped, and temporary files.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::executor::block_on;
use gridshift_storage::{Claim, Destination, Error, Location, Reader};
use object_store::ObjectStoreExt;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    faulty::Fault,
    job::{self, Documents, REQUEST},
    place::Ground,
};

#[test]
fn a_file_is_published_in_the_folder_that_it_was_staged_in() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (_entered, home) = (runtime.enter(), tempfile::tempdir().unwrap());
    let [dest, other] =
        ["dest", "other"].map(|name| home.path().canonicalize().unwrap().join(name));
    let names: Vec<_> = (0..400).map(|number: u32| number.to_string()).collect();
    for (root, folder) in [(&dest, "staged"), (&dest, "c"), (&other, "c")] {
        fs::create_dir_all(root.join(folder)).unwrap();
    }
    for name in &names {
        fs::write(dest.join("staged").join(name), "").unwrap();
    }
    let location: Location = dest.to_str().unwrap().parse().unwrap();
    let stores = [location.open().unwrap(), location.confined().open().unwrap()];
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                for _ in 0..2 {
                    renameat_with(CWD, &dest, CWD, &other, RenameFlags::EXCHANGE).unwrap();
                }
            }
        });
        for (name, store) in names.iter().zip(stores.iter().cycle()) {
            let (from, to) = (format!("staged/{name}").into(), format!("c/{name}").into());
            while block_on(store.rename(&from, &to)).is_err() && block_on(store.head(&to)).is_err()
            {
            }
        }
        is_done.store(true, Relaxed);
    });
    let strays = fs::read_dir(other.join("c")).unwrap().count();
    assert_eq!(strays, 0, "a file has moved to the other result");
}

#[tokio::test]
async fn a_slow_share_opens_no_later_result() {
    let ground = Ground::confined();
    let dest = ground.place().dest;
    let folder = dest.location().as_path().unwrap();
    let is_open = || folder.metadata().unwrap().permissions().mode() & 0o007 != 0;
    let earlier = job::claim(&dest, 1).await;
    dest.delete(u64::MAX, &job::Documents).await.unwrap();
    let later = job::claim(&dest, 2).await;
    dest.share(Some(later.id), Vec::new(), None).await.unwrap();

    assert!(dest.share(Some(earlier.id), vec![Reader::Everyone], None).await.is_err());
    assert!(!is_open(), "the later result was opened");
    dest.share(Some(later.id), vec![Reader::Everyone], None).await.unwrap();
    assert!(is_open());
}

#[tokio::test]
async fn the_temporary_file_of_a_record_is_gone_when_a_job_ends() {
    let ground = Ground::file_system();
    let dest = ground.place().dest;
    let claim = job::claim(&dest, 1).await;
    dest.open(claim, 0).await.unwrap();
    let left = dest
        .location()
        .as_path()
        .unwrap()
        .join(format!("__gridshift/{:016x}/slots/0.0#1", claim.id));
    fs::create_dir_all(left.parent().unwrap()).unwrap();
    fs::write(&left, "half a manifest").unwrap();
    dest.close(claim, &job::Documents).await.unwrap();
    assert!(!left.exists(), "the temporary file is left");
}

#[tokio::test]
async fn no_manifest_names_a_file_that_was_staged_on_another_mount() {
    let ground = Ground::file_system();
    let (dest, elsewhere) = (ground.place().dest, ground.place().dest);
    let claim = job::claim(&dest, 1).await;
    dest.open(claim, 0).await.unwrap();
    let manifest = job::compute(&elsewhere, claim, 0, 1).await.unwrap();
    assert!(dest.commit(claim, manifest).await.is_err(), "the manifest was committed");
    dest.close(claim, &job::Documents).await.unwrap();
    job::run(dest, REQUEST, 2, 2).await.unwrap();
}

/// An update that has computed everything anew, and published nothing.
async fn computed_update(dest: &Destination, job: u64) -> Claim {
    let (metadata, always) = (job::metadata(REQUEST), || async { Ok::<_, Error>(()) });
    let claim = dest.claim_update(REQUEST, &metadata, job, &Documents, always).await.unwrap();
    for sub_shuffle in 0..job::SUB_SHUFFLES {
        job::lead(dest.clone(), claim, sub_shuffle, job).await.unwrap();
    }
    claim
}

#[tokio::test]
async fn a_publisher_that_sleeps_through_an_update_puts_no_old_chunk_back() {
    for step in 0.. {
        let ground = Ground::file_system();
        let place = ground.place();
        job::run(place.dest.clone(), REQUEST, 1, 1).await.unwrap();
        let old = computed_update(&place.dest, 2).await;
        let (dest, store) = place.with(Fault::Pause(step));
        let mut publisher = pin!(dest.publish_revision(old, &Documents));
        tokio::select! {
            () = store.paused() => {}
            outcome = &mut publisher => return assert!(outcome.is_ok() && step > 5),
        }
        place.dest.publish_revision(old, &Documents).await.unwrap();
        let new = computed_update(&place.dest, 3).await;
        place.dest.publish_revision(new, &Documents).await.unwrap();
        // A write that had hung stages the old files again.
        job::compute(&place.dest, old, 0, 2).await.unwrap();
        store.wake();
        publisher.await.ok();
        for file in (0..job::FILES).map(|index| job::file(0, index, 3)) {
            assert!(place.get(&file.key).await == Some(file.bytes), "{} at {step}", file.key);
        }
    }
}
