//! No key or link leads out of a confined folder.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use proptest::prelude::*;
use rustix::fs::{CWD, Mode, RenameFlags};
use tempfile::TempDir;

use super::*;
use crate::Location;

/// `mine` is the store, and `theirs/secret` lies outside it.
fn neighbours() -> (TempDir, PathBuf, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let [mine, theirs] =
        ["mine", "theirs"].map(|name| folder.path().canonicalize().unwrap().join(name));
    fs::create_dir(&mine).unwrap();
    fs::create_dir(&theirs).unwrap();
    fs::write(theirs.join("secret"), "theirs").unwrap();
    (folder, mine, theirs)
}

fn location(path: &Path) -> Location {
    path.to_str().unwrap().parse().unwrap()
}

fn assert_untouched(theirs: &Path) {
    assert_eq!(fs::read_dir(theirs).unwrap().count(), 1);
    assert_eq!(fs::read(theirs.join("secret")).unwrap(), b"theirs");
}

const OPERATIONS: u8 = 9;

/// One operation, and all that its caller could tell of the outcome.
async fn apply(store: &dyn ObjectStore, operation: u8, key: &str, other: &str) -> String {
    let (key, other) = (Key::from(key), Key::from(other));
    let folder = key.parent().unwrap_or_default();
    let bytes = PutPayload::from(other.to_string());
    let sorted = |objects: Vec<ObjectMeta>| {
        let sizes = objects.into_iter().map(|object| (object.location, object.size));
        format!("{:?}", sizes.collect::<std::collections::BTreeMap<_, _>>())
    };
    let done = |()| String::new();
    let outcome = match operation {
        0 => store.put(&key, bytes).await.map(drop).map(done),
        1 => store.put_opts(&key, bytes, PutMode::Create.into()).await.map(drop).map(done),
        2 => store.get_range(&key, 0..99).await.map(|bytes| format!("{bytes:?}")),
        3 => store.rename(&key, &other).await.map(done),
        // The library's copy is a hard link, and to rename it onto its original would do nothing.
        4 => store.copy_if_not_exists(&key, &format!("{other}2").into()).await.map(done),
        5 => store.delete(&key).await.map(done),
        6 => store.delete(&folder).await.map(done),
        7 => store.list(None).try_collect().await.map(sorted),
        _ => store
            .list_with_delimiter(Some(&folder))
            .await
            .map(|listing| format!("{:?} {}", listing.common_prefixes, sorted(listing.objects))),
    };
    outcome.unwrap_or_else(|error| match error {
        Error::NotFound { .. } => "absent".into(),
        Error::AlreadyExists { .. } => "present".into(),
        error => error.to_string(),
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn without_links_it_is_an_ordinary_folder(
        steps in prop::collection::vec((0..OPERATIONS, "a/([bc]/)?[xy]", "a/([bc]/)?[xy]"), 1..30),
    ) {
        let (_folder, mine, _) = neighbours();
        let plain = location(&mine).join("plain").open().unwrap();
        let confined = location(&mine).confined().join("confined").open().unwrap();
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            for (operation, key, other) in steps {
                let expected = apply(&plain, operation, &key, &other).await;
                assert_eq!(apply(&confined, operation, &key, &other).await, expected);
            }
        });
    }
}

#[tokio::test]
async fn no_operation_follows_a_link_even_after_crossing_the_wire() {
    for operation in 0..OPERATIONS {
        for (root, key) in [("", "folder/secret"), ("", "a/file"), ("folder", "secret")] {
            let (_folder, mine, theirs) = neighbours();
            fs::create_dir(mine.join("a")).unwrap();
            fs::write(mine.join("a/own"), "mine").unwrap();
            symlink(&theirs, mine.join("folder")).unwrap();
            symlink(theirs.join("secret"), mine.join("a/file")).unwrap();
            let sent = postcard::to_stdvec(&location(&mine).confined()).unwrap();
            let store = postcard::from_bytes::<Location>(&sent).unwrap().join(root).open().unwrap();

            assert!(apply(&store, 2, key, "").await.contains("is a symbolic link"));
            let seen = apply(&store, operation, key, "a/copy").await;
            assert!(!seen.contains("theirs") && !seen.contains("secret\" }"), "{seen}");
            apply(&store, operation, "a/own", key).await;
            assert!(!mine.join("a/copy").exists() && !mine.join("a/copy2").exists());
            assert_untouched(&theirs);
        }
    }
}

#[test]
fn names_lead_nowhere_else_and_a_pipe_is_not_waited_for() {
    let (_folder, mine, theirs) = neighbours();
    rustix::fs::mkfifoat(CWD, mine.join("pipe"), Mode::RUSR).unwrap();
    let secret = theirs.join("secret");
    for (root, key) in [
        (mine.clone(), "../theirs/secret"),
        (mine.clone(), secret.to_str().unwrap()),
        (mine.join("../theirs"), "secret"),
        (mine, "pipe"),
    ] {
        let refusal = PathHandle::find(&root, key).and_then(|entry| entry.open()).unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::PermissionDenied, "{key}");
    }
}

#[tokio::test]
async fn a_folder_swapped_for_a_link_in_mid_operation_is_not_followed() {
    let (_folder, mine, theirs) = neighbours();
    let (real, link) = (mine.join("a"), mine.join("link"));
    fs::create_dir(&real).unwrap();
    symlink(&theirs, &link).unwrap();
    let done = Arc::new(AtomicBool::new(false));
    let swapper = std::thread::spawn({
        let done = done.clone();
        move || {
            while !done.load(Ordering::Relaxed) {
                rustix::fs::renameat_with(CWD, &real, CWD, &link, RenameFlags::EXCHANGE).unwrap();
            }
        }
    });
    let store = ConfinedFolder::new(&mine);
    let mut seen = String::new();
    for operation in [2, 0, 5].repeat(200) {
        seen += &apply(&store, operation, "a/secret", "mine").await;
    }
    done.store(true, Ordering::Relaxed);
    swapper.join().unwrap();
    assert!(!seen.contains("theirs"));
    assert_untouched(&theirs);
}

#[tokio::test]
async fn a_root_that_a_late_writer_makes_is_closed_to_others() {
    use std::os::unix::fs::PermissionsExt;

    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().canonicalize().unwrap().join("deleted");
    ConfinedFolder::new(&root).put(&"staging/file".into(), "data".into()).await.unwrap();
    assert_eq!(root.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}
