//! Reads one file of a result, a piece at a time.

use std::ops::Range;

use bytes::Bytes;
use gridshift_failure::FailureKind;
use gridshift_storage::{
    Destination, FoundFile, Location, Requester, ResultVersion, StoreProvider,
};

use super::{ReadError, check_privacy, is_served};
use crate::Error;

/// The most of a file that is read at once.
pub(crate) const PIECE_BYTES: u64 = 512 << 10;
const MAX_KEY_BYTES: usize = 1024;

/// A file of one version of a result.
pub(crate) struct FileReader {
    result: Destination,
    version: ResultVersion,
    key: String,
    file: FoundFile,
}

impl FileReader {
    /// Finds the file `key` in `dest`, which [`permit_reading`](super::permit_reading) has given.
    pub async fn open(
        stores: &dyn StoreProvider,
        (dest, requester): (&Location, &Requester),
        version: ResultVersion,
        key: &str,
    ) -> Result<Self, ReadError> {
        if key.len() > MAX_KEY_BYTES || !is_served(key) {
            let problem = format!("{key:.200?} is not the key of an array's or a group's file");
            return Err(Error::refused(FailureKind::InvalidRequest, problem).into());
        }
        check_privacy(requester, dest, [key]).await?;
        let result = stores.destination(dest)?;
        let found = result.find_file(key).await;
        // This also keeps a folder that is no result from telling which names it holds.
        check_is_current(&result, version).await?;
        let file = found?.ok_or_else(|| ReadError::missing(&dest.join(key)))?;
        Ok(Self { result, version, key: key.to_owned(), file })
    }

    /// The file's length.
    pub fn len_bytes(&self) -> u64 {
        self.file.len_bytes()
    }

    /// Takes the first piece off the range that is `left` to read, and reads it.
    /// The last piece is given only if the result is still current, so no client gets all of a mixture.
    pub async fn next_piece(&self, left: &mut Range<u64>) -> Result<Bytes, ReadError> {
        let piece = left.start..left.end.min(left.start + PIECE_BYTES);
        left.start = piece.end;
        let bytes = self.result.read_part(&self.file, piece).await?;
        if bytes.is_none() || left.is_empty() {
            check_is_current(&self.result, self.version).await?;
        }
        bytes.ok_or_else(|| ReadError::missing(&self.result.location().join(&self.key)))
    }
}

async fn check_is_current(result: &Destination, version: ResultVersion) -> Result<(), ReadError> {
    if result.is_current(version).await? {
        return Ok(());
    }
    Err(ReadError::replaced(result.location(), "it was opened"))
}
