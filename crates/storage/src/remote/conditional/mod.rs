//! Writes and deletes in a bucket that do no harm if they arrive late, or twice (journal 1000).
//!
//! An object is written in two steps. Its content is first given to the store as an invisible *upload*,
//! which one last request completes. That request has a condition on the key, and can succeed only while
//! the upload is open.
//!
//! | Store | An open upload is | It is revoked by | A delete names |
//! |---|---|---|---|
//! | S3 | a multipart upload | aborting it | the `ETag`, which equal bytes share |
//! | Azure | uncommitted blocks | committing other blocks | the `ETag`, which is new for each write |
//! | GCS | the generation of a staged object, which is renamed | deleting that object | the generation |

mod azure;
mod gcs;
mod hedged;
mod plain;
mod request;
mod s3;

use std::{fmt, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{Attribute, Attributes, Error, PutMode, Result, UpdateVersion, path::Path};

pub(crate) use self::plain::PlainWrites;
pub(super) use self::{
    azure::AzureWrites,
    gcs::GcsWrites,
    hedged::HedgedUploads,
    request::{SubstitutingClient, failed},
    s3::S3Writes,
};

/// The name of the user metadata in which a published object has its XXH3, in hexadecimal. Another
/// program that writes the object replaces its metadata too.
pub(crate) const CHECKSUM_METADATA: &str = "gridshift";

/// The metadata that states an object's `checksum`.
pub(crate) fn checksum_attributes(checksum: u64) -> Attributes {
    Attributes::from_iter([(
        Attribute::Metadata(CHECKSUM_METADATA.into()),
        format!("{checksum:016x}"),
    )])
}

/// How a store keeps an open [`Upload`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadKind {
    /// As on S3: it takes both kinds of [`UploadPart`], and can be listed and aborted.
    Multipart,
    /// As on Azure: it takes both kinds too, and can be listed. Completing one revokes all others of its key.
    Blocks,
    /// As on GCS: it is one version of one other object, and ends with that version.
    Copy,
}

/// An object that is not at its key yet.
#[derive(Clone, Debug, Default)]
pub struct Upload {
    /// The object's key, from the bucket's root.
    pub key: Path,
    /// The XXH3 of the object.
    pub checksum: u64,
    /// What [`ConditionalWrites::begin`] has returned.
    pub id: String,
    /// What [`ConditionalWrites::put_part`] has returned for each part, in order.
    pub parts: Vec<String>,
    /// Whether the condition of its completion is left to the server alone: in a probe, or after one has passed.
    pub trusts_condition: bool,
    /// The name of the moves that began with it, which tells its object from any other at its key on S3.
    pub batch: Option<String>,
    /// Whether the completion of a [`UploadKind::Copy`] renames its source, with its metadata, in one
    /// atomic step. It then succeeds once at most, and never after the source was deleted.
    pub takes_source: bool,
}

impl Upload {
    /// The name of the user metadata in which an object has the [`batch`](Self::batch) of its upload.
    pub const BATCH_METADATA: &str = "gridshift-batch";
}

/// Where one part of an [`Upload`] comes from.
#[derive(Clone, Debug)]
pub enum UploadPart {
    /// From this process.
    Bytes(Bytes),
    /// From another object of the bucket: all of it, or a range.
    Copy(Path, Option<Range<u64>>),
}

/// The requests of a bucket that `object_store` does not offer. Keys are from the bucket's root.
///
/// # Notes for implementers
///
/// - The caller retries. [`Self::delete`] in particular must send one request at most.
/// - A condition that does not hold, or an upload that is no longer open, gives
///   [`Error::Precondition`], [`Error::AlreadyExists`] or [`Error::NotFound`].
/// - A conflict with a concurrent request is none of those. In a completion, its source is an
///   [`UploadConflict`](crate::UploadConflict).
#[async_trait]
pub trait ConditionalWrites: fmt::Debug + Send + Sync {
    /// How this store keeps an open upload.
    fn kind(&self) -> UploadKind;

    /// Whether a write can be made to replace only one version of an object.
    fn has_versions(&self) -> bool {
        true
    }

    /// Whether a gateway may repeat a request after it was answered. Only the user can rule that out.
    fn may_repeat_requests(&self) -> bool {
        !std::env::var("GRIDSHIFT_NO_REPEATED_REQUESTS").is_ok_and(|value| value == "1")
    }

    /// Opens `upload`, and returns its id.
    async fn begin(&self, _upload: &Upload) -> Result<String> {
        Ok(String::new())
    }

    /// Adds the part with this `index`, and returns what [`Self::complete`] must know of it.
    async fn put_part(&self, upload: &Upload, index: usize, part: UploadPart) -> Result<String>;

    /// Makes `upload` the object at its key, if that is as `mode` says. Returns the new version.
    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion>;

    /// The ids of the open uploads to `key`.
    async fn open_uploads(&self, _key: &Path) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// Revokes an upload of the kind [`UploadKind::Multipart`].
    async fn abort(&self, _key: &Path, _id: &str) -> Result<()> {
        Ok(())
    }

    /// Deletes the object at `key`: only this `version`, if one is given.
    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()>;
}

/// The standard header with the condition of `mode`, as S3 and Azure take it.
fn condition_header(mode: &PutMode) -> Option<(&'static str, String)> {
    match mode {
        PutMode::Overwrite => None,
        PutMode::Create => Some(("if-none-match", "*".into())),
        PutMode::Update(version) => Some(match_header(version)),
    }
}

fn match_header(version: &UpdateVersion) -> (&'static str, String) {
    ("if-match", version.e_tag.clone().unwrap_or_default())
}

fn unsupported(what: &str) -> Error {
    Error::NotSupported { source: format!("this store takes no {what}").into() }
}
