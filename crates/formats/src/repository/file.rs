//! Icechunk's metadata files: a header, and a compressed flatbuffer.

mod decoded_size;
mod frames;

use bytes::Bytes;
use flatbuffers::{VerifierOptions, root_with_opts};
use gridshift_storage::{Result, panics};
use icechunk_format::{
    IcechunkResult,
    flatbuffers::generated,
    format_constants::{
        CompressionAlgorithmBin, FileTypeBin, ICECHUNK_FILE_HEADER_LEN,
        ICECHUNK_FORMAT_MAGIC_BYTES, ICECHUNK_IMPL_NAME_LEN, SpecVersionBin, parse_file_header,
    },
};

pub(super) use self::frames::decompress;
use super::Repository;

pub(super) const VERSION: SpecVersionBin = SpecVersionBin::V2;

/// The most that a metadata file in a user's repository may take in memory, since a coordinator reads it.
const MAX_USER_FILE_BYTES: u64 = 16 << 20;
/// The size limit of a flatbuffer.
const MAX_FILE_BYTES: u64 = 2 << 30;

/// The file of this `kind` that holds `flatbuffer`.
pub(super) fn encode(kind: FileTypeBin, flatbuffer: &[u8]) -> Bytes {
    let writer = concat!("gridshift-", env!("CARGO_PKG_VERSION"));
    let mut file = ICECHUNK_FORMAT_MAGIC_BYTES.to_vec();
    file.extend(format!("{writer:ICECHUNK_IMPL_NAME_LEN$.ICECHUNK_IMPL_NAME_LEN$}").bytes());
    file.extend([VERSION as u8, kind as u8, CompressionAlgorithmBin::Zstd as u8]);
    file.extend(zstd::bulk::compress(flatbuffer, 1).expect("any bytes can be compressed"));
    file.into()
}

/// The sound `file`, with a random name of its writer.
pub(super) fn in_other_bytes(file: &[u8]) -> Bytes {
    let (writer, start) = (
        format!("gridshift-{}", icechunk_format::SnapshotId::random()),
        ICECHUNK_FORMAT_MAGIC_BYTES.len(),
    );
    let writer = &writer.as_bytes()[..ICECHUNK_IMPL_NAME_LEN];
    [&file[..start], writer, &file[start + writer.len()..]].concat().into()
}

/// The flatbuffer in `file`, unless it takes more than `max_bytes` with each shared part repeated.
fn flatbuffer_of(file: &[u8], kind: FileTypeBin, max_bytes: u64) -> Result<Parsed, String> {
    let header = parse_file_header(file).map_err(|error| error.kind.to_string())?;
    let buffer = match (header.compression, &file[ICECHUNK_FILE_HEADER_LEN..]) {
        (CompressionAlgorithmBin::None, body) => body.to_vec(),
        (_, body) => decompress(body, max_bytes)?,
    };
    let limits = &VerifierOptions {
        max_tables: max_bytes as usize / 16,
        max_apparent_size: 2 * max_bytes as usize,
        ignore_missing_null_terminator: true,
        ..VerifierOptions::default()
    };
    // A commit holds the decoded history several times over.
    let (version, max_decoded_bytes) = (header.spec_version, max_bytes / 2);
    let verified = match kind {
        FileTypeBin::RepoInfo => root_with_opts::<generated::Repo>(limits, &buffer)
            .map(|head| decoded_size::check_head(head, max_decoded_bytes)),
        FileTypeBin::Snapshot => root_with_opts::<generated::Snapshot>(limits, &buffer)
            .map(|root| decoded_size::check_snapshot(root, version == VERSION, max_decoded_bytes)),
        FileTypeBin::TransactionLog => {
            root_with_opts::<generated::TransactionLog>(limits, &buffer).map(|_| Ok(()))
        }
        _ => root_with_opts::<generated::Manifest>(limits, &buffer).map(|_| Ok(())),
    };
    Ok(verified.map_err(|error| error.to_string())?.map(|()| (version, buffer)))
}

/// A sound file's format and its flatbuffer, or why its values are not decoded.
type Parsed = Result<(SpecVersionBin, Vec<u8>), &'static str>;

impl Repository<'_> {
    pub(super) fn max_file_bytes(self) -> u64 {
        if self.dest.location().is_confined() { MAX_USER_FILE_BYTES } else { MAX_FILE_BYTES }
    }

    /// Does `work` on what was read from the file `key`, which is to blame for any error or panic.
    pub(super) fn interpret<T>(
        self,
        key: &str,
        work: impl FnOnce() -> IcechunkResult<T>,
    ) -> Result<T> {
        let outcome = panics::catch(work).map_err(|panic| self.damaged(key, panic))?;
        outcome.map_err(|error| self.damaged(key, error.kind))
    }

    /// What `parse` makes of the `file` that was read from `key`.
    pub(super) fn decode<T>(
        self,
        (key, kind): (&str, FileTypeBin),
        file: &[u8],
        parse: impl FnOnce(SpecVersionBin, Vec<u8>) -> IcechunkResult<T>,
    ) -> Result<T> {
        let parsed =
            self.interpret(key, || Ok(flatbuffer_of(file, kind, self.max_file_bytes())))?;
        let sound = parsed.map_err(|problem| self.damaged(key, problem))?;
        let (version, buffer) = sound.map_err(|excess| {
            self.refusal(format!(
                "is not opened: {excess}, in {key}. Replace or expire that commit with Icechunk"
            ))
        })?;
        self.interpret(key, || parse(version, buffer))
    }

    /// What `parse` makes of the file `key`, which must exist.
    pub(super) async fn read<T>(
        self,
        (key, kind): (&str, FileTypeBin),
        parse: impl FnOnce(SpecVersionBin, Vec<u8>) -> IcechunkResult<T>,
    ) -> Result<T> {
        let file = self.files.read(key, self.max_file_bytes()).await?;
        self.decode((key, kind), &file.ok_or_else(|| self.damaged(key, "it is missing"))?, parse)
    }
}
