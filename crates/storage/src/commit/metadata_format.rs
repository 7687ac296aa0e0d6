//! All that the commit protocol needs to know about the format of a result.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::ResultMetadata;

/// Tells whether a result's metadata still describes the same data, after a user has edited it.
///
/// Chunks and coordinates are compared byte for byte. A *document*, such as Zarr's `zarr.json`, is
/// compared by a digest, because users add attributes to results and libraries then rewrite the file.
///
/// # Notes for implementers
///
/// - The coordinator calls this on bytes that a user controls. Do not panic, and allocate no more
///   than a small multiple of their length.
/// - Digests are stored in DEST. If they change, raise [`RESULT_FORMAT`](crate::RESULT_FORMAT).
/// - A digest must cover everything that changes how a chunk is read. Otherwise a resumed job would
///   add chunks under metadata that misdescribes them.
///
/// # Example
///
/// ```
/// use gridshift_storage::MetadataFormat;
///
/// /// Metadata is in `header.txt`, to which users may add lines that start with `#`.
/// struct Headers;
///
/// impl MetadataFormat for Headers {
///     fn digest(&self, key: &str, bytes: &[u8]) -> Option<u64> {
///         let text = std::str::from_utf8(bytes).ok().filter(|_| key == "header.txt")?;
///         let lines: Vec<_> = text.lines().filter(|line| !line.starts_with('#')).collect();
///         Some(xxhash_rust::xxh3::xxh3_64(lines.join("\n").as_bytes()))
///     }
/// }
///
/// let written = [("header.txt", Headers.digest("header.txt", b"rows 2").unwrap())].into();
/// assert!(Headers.is_intact("header.txt", b"# checked\nrows 2", &written));
/// assert!(!Headers.is_intact("header.txt", b"rows 3", &written));
/// ```
pub trait MetadataFormat: Send + Sync {
    /// A hash of what the document at `key` means. `None` if the object is not a valid document.
    fn digest(&self, key: &str, bytes: &[u8]) -> Option<u64>;

    /// Whether `bytes`, found at the document's `key`, mean what was written there. `written` has
    /// the hash of every metadata object, for formats whose documents hold copies of one another.
    fn is_intact(&self, key: &str, bytes: &[u8], written: &BTreeMap<&str, u64>) -> bool {
        self.digest(key, bytes).is_some_and(|digest| written.get(key) == Some(&digest))
    }

    /// Whether a reader with the `old` document at `key` still reads the right values from chunks that are
    /// written for the `new` one. If not, an update takes the old one away before it replaces any chunk.
    fn extends(&self, key: &str, old: &[u8], new: &[u8]) -> bool {
        self.digest(key, old) == self.digest(key, new)
    }

    /// The `new` document for `key`, with the changes by which a user has made `edited` of `base`.
    fn merge(&self, _key: &str, _base: &Bytes, _edited: &Bytes, new: &Bytes) -> Bytes {
        new.clone()
    }

    /// Whether the document at `key` can hold copies of others, by which readers find the arrays and groups.
    fn lists_nodes(&self, _key: &str) -> bool {
        false
    }

    /// Whether the `old` document at such a `key` lists an array or a group that the `new` one would hide.
    fn hides(&self, _key: &str, _old: &[u8], _new: &[u8]) -> bool {
        false
    }

    /// The key at which any program may add copies of the documents in the group that has the document `key`.
    /// Readers prefer the copies, so they are verified, replaced and deleted with the result.
    fn copies_beside(&self, _key: &str) -> Option<String> {
        None
    }

    /// This format as Gridshift 0.5.0 and older hashed it, if that differs. Their results are
    /// verified by it.
    fn with_first_digests(&self) -> Option<&'static dyn MetadataFormat> {
        None
    }

    /// The keys of the [withheld](ResultMetadata::withheld) groups that also hold arrays which can be
    /// read meanwhile. An empty group stands in for each, in which readers find those by listing.
    fn readable_groups<'a>(&self, _metadata: &'a ResultMetadata) -> Vec<&'a str> {
        Vec::new()
    }

    /// An object to put in the [`BOOKKEEPING`](crate::BOOKKEEPING) folder so that the format's
    /// readers ignore that folder: its name there, and its bytes. It is never verified.
    fn bookkeeping_marker(&self, _metadata: &ResultMetadata) -> Option<(&'static str, Bytes)> {
        None
    }
}
