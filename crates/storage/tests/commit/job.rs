//! A small job, which uses a destination as the engine does.
//!
//! Unlike the engine's, its chunks differ from writer to writer, so that a test sees whose they are.

use bytes::Bytes;
use futures::future::try_join_all;
use gridshift_storage::{
    Claim, Destination, Manifest, ManifestLimits, MetadataFormat, Result, ResultFile,
    ResultMetadata, Slot, Version, VersionDigest,
};

pub const REQUEST: u128 = u128::MAX - 1;
pub const OTHER_REQUEST: u128 = 2;
/// A request whose documents wait for all its chunks.
pub const WITHHOLDING_REQUEST: u128 = 3;
/// The same, with a blank at its root meanwhile.
pub const READABLE_REQUEST: u128 = 4;
pub const SUB_SHUFFLES: u64 = 2;
pub const FILES: u64 = 2;
pub const LIMITS: ManifestLimits = ManifestLimits {
    sub_shuffles: SUB_SHUFFLES,
    max_files: 500,
    max_periods: 0,
    max_label_bytes: 8,
    max_key_bytes: 20,
};

/// The metadata at `key`, with a `note` that changes nothing about its meaning. Documents at
/// different keys differ in meaning, so one that is published at the wrong key is noticed.
pub fn document(key: &str, note: impl std::fmt::Display) -> String {
    format!(r#"{{"describes":"{key}","attributes":{{"note":"{note}"}}}}"#)
}

/// A format in which a [`document`] means the same whatever its note.
pub struct Documents;

impl MetadataFormat for Documents {
    fn digest(&self, _: &str, bytes: &[u8]) -> Option<u64> {
        let mut document: serde_json::Map<_, _> = serde_json::from_slice(bytes).ok()?;
        document.remove("attributes");
        Some(xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&document).ok()?))
    }

    fn readable_groups<'a>(&self, metadata: &'a ResultMetadata) -> Vec<&'a str> {
        let is_readable = metadata.description == format!("request {READABLE_REQUEST}");
        is_readable.then_some("zarr.json").into_iter().collect()
    }

    fn bookkeeping_marker(&self, _: &ResultMetadata) -> Option<(&'static str, Bytes)> {
        Some(("zarr.json", "{}".into()))
    }
}

pub fn metadata(request: u128) -> ResultMetadata {
    let object = |key: &str| (key.to_owned(), document(key, request).into());
    let keys = ["t2m/zarr.json", "zarr.json"];
    let withheld =
        keys.into_iter().filter(|_| [WITHHOLDING_REQUEST, READABLE_REQUEST].contains(&request));
    ResultMetadata {
        provenance: String::new(),
        recipes: Vec::new(),
        checked_base: None,
        objects: keys.map(object).into(),
        withheld: withheld.map(|key| (key.to_owned(), 0..SUB_SHUFFLES)).collect(),
        labels: (0..SUB_SHUFFLES).map(label).collect(),
        limits: LIMITS,
        description: format!("request {request}"),
    }
}

fn label(sub_shuffle: u64) -> String {
    (2019 + sub_shuffle).to_string()
}

pub fn file(sub_shuffle: u64, index: u64, writer: u64) -> ResultFile {
    let key = format!("t2m/c/{sub_shuffle}/{index}");
    ResultFile::new(&key, format!("{key} by {writer:4}").repeat(100).into())
}

pub async fn claim(dest: &Destination, job: u64) -> Claim {
    dest.claim(REQUEST, &metadata(REQUEST), job, &Documents).await.unwrap()
}

pub async fn stage(
    dest: &Destination,
    claim: Claim,
    sub_shuffle: u64,
    writer: u64,
    files: impl IntoIterator<Item = ResultFile>,
) -> Result<Manifest> {
    let files = files.into_iter().map(|file| dest.stage(claim, sub_shuffle, writer, file));
    Ok(Manifest {
        sub_shuffle,
        label: label(sub_shuffle),
        write_id: writer,
        hashed_with: Vec::new(),
        may_have_filled: false,
        absent_elements: None,
        stored: None,
        versions: VersionDigest::of(
            &[Version::ABSENT, Version(u64::MAX)],
            gridshift_storage::RecentSince::NEVER,
        ),
        files: try_join_all(files).await?,
        ..Manifest::default()
    })
}

pub async fn compute(
    dest: &Destination,
    claim: Claim,
    sub_shuffle: u64,
    writer: u64,
) -> Result<Manifest> {
    let files: Vec<_> = (0..FILES).map(|index| file(sub_shuffle, index, writer)).collect();
    stage(dest, claim, sub_shuffle, writer, files).await
}

/// Opens a slot that must be empty, and stages its files.
pub async fn prepare(dest: &Destination, claim: Claim, sub_shuffle: u64, writer: u64) -> Manifest {
    assert!(matches!(dest.open(claim, sub_shuffle).await.unwrap(), Slot::Open));
    compute(dest, claim, sub_shuffle, writer).await.unwrap()
}

/// Sees one sub-shuffle through, and returns the writer whose manifest stands.
pub async fn lead(dest: Destination, claim: Claim, sub_shuffle: u64, writer: u64) -> Result<u64> {
    let committed = match dest.open(claim, sub_shuffle).await? {
        Slot::Committed(committed) => committed,
        Slot::Open => dest.commit(claim, compute(&dest, claim, sub_shuffle, writer).await?).await?,
    };
    dest.publish(&committed).await?;
    Ok(committed.manifest().write_id)
}

/// Runs a whole job, and returns the writer of each manifest.
pub async fn run(dest: Destination, request: u128, job: u64, writer: u64) -> Result<Vec<u64>> {
    let claim = dest.claim(request, &metadata(request), job, &Documents).await?;
    for sub_shuffle in 0..SUB_SHUFFLES {
        lead(dest.clone(), claim, sub_shuffle, writer).await?;
    }
    Ok(dest.close(claim, &Documents).await?.iter().map(|manifest| manifest.write_id).collect())
}
