//! What a file system adds to the protocol: folders that are swapped, and temporary files.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::executor::block_on;
use gridshift_storage::{Location, Reader};
use object_store::ObjectStoreExt;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{
    job::{self, REQUEST},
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
