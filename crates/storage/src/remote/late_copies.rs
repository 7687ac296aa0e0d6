//! The names in DEST at which a second copy of a request does no harm, however late it arrives. Requests to
//! these are hedged (journal 4202).
//!
//! At worst a copy leaves a file in the folder of one claim, as a request does that has timed out. No reader
//! of the result looks there, no other claim has that folder, and a deletion removes it.

use object_store::path::Path;

use crate::BOOKKEEPING;

/// The rest of `key` after the folder of a claim, `DEST/__gridshift/ID/`, if it lies in one.
fn within_claim(key: &Path) -> Option<&str> {
    let (dest, inner) = key.as_ref().rsplit_once(BOOKKEEPING)?;
    let (id, rest) = inner.strip_prefix('/')?.split_once('/')?;
    let is_id = id.len() == 16 && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    (is_id && (dest.is_empty() || dest.ends_with('/'))).then_some(rest)
}

/// Whether `key` lies in the folder of one claim. A put-if-absent there can be repeated.
pub(super) fn is_of_claim(key: &Path) -> bool {
    within_claim(key).is_some()
}

/// The folder of `key` within that of its claim, or of its revision.
fn folder_of(key: &Path) -> Option<&str> {
    let is_revision = |name: &&str| *name == "revisions" || name.parse::<u32>().is_ok();
    within_claim(key)?.split('/').find(|name| !is_revision(name))
}

/// Whether `key` is a staged file or an intent. It always gets the same bytes, and means nothing once its step
/// is over, so a plain write of it can be repeated.
pub(super) fn is_staged(key: &Path) -> bool {
    matches!(folder_of(key), Some("staging" | "outline"))
}

/// Whether `key` is deleted only for good, so that its delete can be repeated. A record of uploads is such a key,
/// but its write is never repeated: a record that came back would make its uploads look stalled (journal 4320).
pub(super) fn is_deleted_for_good(key: &Path) -> bool {
    is_staged(key) || folder_of(key) == Some("upload")
}

#[test]
fn no_name_that_others_use_or_that_is_used_again_is_repeated() {
    let home = "results/out.zarr/__gridshift/00000000000000ab";
    for (key, expected) in [
        (format!("{home}/staging/7.1/intent"), [true, true, true]),
        (format!("{home}/revisions/2/outline/1.2.3"), [true, true, true]),
        (format!("{home}/upload/1-2.0"), [true, false, true]),
        (format!("{home}/slots/7.1"), [true, false, false]),
        (format!("{home}/intermediate/0.1/staging/c/0"), [true, false, false]),
        (format!("{home}/readers.json"), [true, false, false]),
        ("__gridshift/claim.json".into(), [false; 3]),
        ("t2m/00000000000000ab/staging/0".into(), [false; 3]),
    ] {
        let key = &Path::from(key);
        assert_eq!([is_of_claim(key), is_staged(key), is_deleted_for_good(key)], expected, "{key}");
    }
}
