//! Reading the members of a zip file where they lie, which needs them to be stored uncompressed
//! (journal 1643).
//!
//! The format is in PKWARE's [application note](https://pkware.cachefly.net/webdocs/casestudies/APPNOTE.TXT).

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use crc_fast::{CrcAlgorithm::Crc32IsoHdlc, Digest};
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::Location;
use hdf5_reader::storage::DynStorage;
use rawzip::{CompressionMethod, RECOMMENDED_BUFFER_SIZE, ReaderAt, ZipArchive, ZipLocator};

use super::{
    blocks::FileBlocks,
    format::{FileFormat, is_named_as_data},
};
use crate::{Result, SourceError};

/// How a zip file starts, and each of its members.
pub(crate) const SIGNATURE: &[u8] = b"PK\x03\x04";
/// The length of a member's own header, which ends with the lengths of its name and of its extra field.
const HEADER_BYTES: u64 = 30;
/// A member is read for its checksum in ranges of this length.
const CHECKED_RANGE_BYTES: u64 = 4 << 20;
/// How many of those ranges are requested at once.
const CONCURRENT_CHECKED_RANGES: usize = 8;
/// How the files start that a compressor has written, and its name.
const COMPRESSORS: [(&[u8], &str); 3] =
    [(b"\x1f\x8b\x08", "gzip"), (b"BZh", "bzip2"), (b"\xfd7zX", "xz")];

/// A file in a zip file.
pub(crate) struct Member {
    pub name: String,
    header: u64,
    len: u64,
    unpacked_len: u64,
    is_stored: bool,
    /// The CRC-32 of the member's contents.
    pub checksum: u32,
}

/// A file, or a member of a zip file: its name there or nothing, and its bytes.
pub(crate) type Piece = (String, Range<u64>);

/// The members of `file` in the order of their names, if it is a zip file. Of two with one name the
/// later counts, as in Python.
pub(crate) async fn members(file: &Arc<FileBlocks>) -> Result<Option<Vec<Member>>> {
    let start = file.start().await?;
    if let Some((_, name)) = COMPRESSORS.iter().find(|(signature, _)| start.starts_with(signature))
    {
        let problem = format!("it is compressed with {name}");
        return Err(SourceError::Compressed { file: file.address(), problem }.into());
    }
    if !start.starts_with(SIGNATURE) {
        return Ok(None);
    }
    let whole = &(String::new(), 0..file.len());
    let directory = file.parse(whole, |file| Ok(archive(file)?.directory_offset())).await?;
    file.prefetch(directory..file.len()).await?;
    let list = |file| {
        let (archive, mut buffer) = (archive(file)?, vec![0; RECOMMENDED_BUFFER_SIZE]);
        let (mut entries, mut members) = (archive.entries(&mut buffer), BTreeMap::new());
        let mut count = 0;
        while let Some(entry) = entries.next_entry().map_err(damaged)? {
            let name = String::from_utf8_lossy(entry.file_path().as_ref()).replace('\\', "/");
            let (name, len) =
                (name.trim_start_matches("./").to_owned(), entry.compressed_size_hint());
            let unpacked_len = entry.uncompressed_size_hint();
            // Encryption adds to a member's length.
            let is_stored =
                entry.compression_method() == CompressionMethod::STORE && len == unpacked_len;
            let (header, checksum) = (entry.local_header_offset(), entry.crc32());
            members.extend((!entry.is_dir()).then(|| {
                (name.clone(), Member { name, header, len, unpacked_len, is_stored, checksum })
            }));
            count += 1;
        }
        if count < archive.entries_hint() {
            return Err(damaged("its directory is incomplete"));
        }
        Ok(members.into_values().collect())
    };
    file.parse(whole, list).await.map(Some)
}

/// All of `file`, or if that is a zip file, its members of this `format`, which are read once
/// for their checksums.
pub(crate) async fn pieces(file: &Arc<FileBlocks>, format: FileFormat) -> Result<Vec<Piece>> {
    let Some(members) = members(file).await? else {
        return Ok(vec![(String::new(), 0..file.len())]);
    };
    let mut pieces = Vec::new();
    for member in data_files(&file.address(), &members)? {
        if FileFormat::by_extension(&member.name).is_some_and(|own| own != format) {
            let (address, name) = (file.address(), &member.name);
            let problem = format!("{name} in the zip file {address} is not a {format} file");
            return Err(SourceError::file_set(&address, problem));
        }
        pieces.push((member.name.clone(), member.checked_bytes(file).await?));
    }
    Ok(pieces)
}

/// Those of the `members` of the zip file at `address` that are named as data, or
/// all if none is. There is at least one.
pub(super) fn data_files<'a>(address: &Location, members: &'a [Member]) -> Result<Vec<&'a Member>> {
    let (named, others): (Vec<_>, Vec<_>) = (members.iter().filter(|member| member.is_visible()))
        .partition(|member| is_named_as_data(&member.name));
    let found = if named.is_empty() { others } else { named };
    if found.is_empty() {
        return Err(SourceError::file_set(
            address,
            format!("the zip file {address} holds no data"),
        ));
    }
    Ok(found)
}

impl Member {
    /// macOS adds a hidden file for each member.
    pub fn is_visible(&self) -> bool {
        !self.name.split('/').any(|name| name.starts_with('.'))
    }

    /// Where the member's contents lie in `file`. Only its own header tells that.
    pub async fn bytes(&self, file: &FileBlocks) -> Result<Range<u64>> {
        self.check_is_stored(file)?;
        let header = file.read(self.header..self.header.saturating_add(HEADER_BYTES)).await?;
        let is_header = header.len() as u64 == HEADER_BYTES && header.starts_with(SIGNATURE);
        let len_at = |at: usize| u64::from(u16::from_le_bytes([header[at], header[at + 1]]));
        let start = is_header.then(|| self.header + HEADER_BYTES + len_at(26) + len_at(28));
        let bytes = start.map(|start| start..start.saturating_add(self.len));
        bytes.filter(|bytes| bytes.end <= file.len()).ok_or_else(|| {
            SourceError::file(file.address(), damaged(format!("{} is not in its place", self.name)))
        })
    }

    /// Like [`Self::bytes`], but reads them, and fails unless they have the member's checksum (journal 2420).
    pub async fn checked_bytes(&self, file: &FileBlocks) -> Result<Range<u64>> {
        let bytes = self.bytes(file).await?;
        self.check(file, self.has_checksum_of(file, bytes.clone()).await?).map(|()| bytes)
    }

    /// Whether `copy` is this member, unpacked.
    pub async fn is_unpacked_as(&self, copy: &FileBlocks) -> Result<bool> {
        Ok(copy.len() == self.unpacked_len && self.has_checksum_of(copy, 0..copy.len()).await?)
    }

    async fn has_checksum_of(&self, file: &FileBlocks, bytes: Range<u64>) -> Result<bool> {
        let mut digest = Digest::new(Crc32IsoHdlc);
        let starts = stream::iter(bytes.clone().step_by(CHECKED_RANGE_BYTES as usize));
        let read = |start: u64| file.read(start..bytes.end.min(start + CHECKED_RANGE_BYTES));
        let mut ranges = starts.map(read).buffered(CONCURRENT_CHECKED_RANGES);
        while let Some(range) = ranges.try_next().await? {
            digest.update(&range);
        }
        Ok(digest.finalize() == u64::from(self.checksum))
    }

    /// The member's contents, if they have its checksum.
    pub async fn read(&self, file: &FileBlocks) -> Result<Vec<u8>> {
        let contents = file.read(self.bytes(file).await?).await?;
        self.check(file, has_checksum(&contents, self.checksum)).map(|()| contents)
    }

    fn check(&self, file: &FileBlocks, has_checksum: bool) -> Result<()> {
        let error = || damaged(format!("the checksum of {} does not match", self.name));
        has_checksum.then_some(()).ok_or_else(|| SourceError::file(file.address(), error()))
    }

    fn check_is_stored(&self, file: &FileBlocks) -> Result<()> {
        if self.is_stored {
            return Ok(());
        }
        let problem = format!("it is a zip file in which {} is compressed or encrypted", self.name);
        Err(SourceError::Compressed { file: file.address(), problem }.into())
    }
}

/// Whether a member with these `contents` has this `checksum`.
pub(crate) fn has_checksum(contents: &[u8], checksum: u32) -> bool {
    crc_fast::checksum(Crc32IsoHdlc, contents) == u64::from(checksum)
}

fn damaged(error: impl std::fmt::Display) -> String {
    format!("it is a truncated or corrupt zip file ({error})")
}

fn archive(file: DynStorage) -> Result<ZipArchive<Reader>, String> {
    let (len, mut buffer) = (file.len(), vec![0; RECOMMENDED_BUFFER_SIZE]);
    let located = ZipLocator::new().locate_in_reader(Reader(file), &mut buffer, len);
    located.map_err(|(_, error)| damaged(error))
}

struct Reader(DynStorage);

impl ReaderAt for Reader {
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let offset = offset.min(self.0.len());
        let len = into.len().min((self.0.len() - offset) as usize);
        into[..len].copy_from_slice(&self.0.read_range(offset, len).map_err(io::Error::other)?);
        Ok(len)
    }
}
