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

/// Whether `key` is written for one step, and deleted for good after it: a staged file, an intent, or a record
/// of uploads. Its writes and its delete can be repeated.
pub(super) fn is_single_use(key: &Path) -> bool {
    let is_revision = |name: &&str| *name == "revisions" || name.parse::<u32>().is_ok();
    let folder = within_claim(key).and_then(|rest| rest.split('/').find(|name| !is_revision(name)));
    matches!(folder, Some("staging" | "outline" | "upload"))
}

#[test]
fn no_name_that_others_use_or_that_is_used_again_is_repeated() {
    let home = "results/out.zarr/__gridshift/00000000000000ab";
    for (key, of_claim, single_use) in [
        (format!("{home}/staging/7.1/intent"), true, true),
        (format!("{home}/revisions/2/outline/1.2.3"), true, true),
        (format!("{home}/slots/7.1"), true, false),
        (format!("{home}/intermediate/0.1/staging/c/0"), true, false),
        (format!("{home}/readers.json"), true, false),
        ("__gridshift/claim.json".into(), false, false),
        ("t2m/00000000000000ab/staging/0".into(), false, false),
    ] {
        let key = Path::from(key);
        assert_eq!((is_of_claim(&key), is_single_use(&key)), (of_claim, single_use), "{key}");
    }
}
