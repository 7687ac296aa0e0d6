//! Reading the members of a zip file where they lie, which needs them to be stored uncompressed
//! (journal 1643).
//!
//! The format is in PKWARE's [application note](https://pkware.cachefly.net/webdocs/casestudies/APPNOTE.TXT).

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use gridshift_storage::Location;
use hdf5_reader::storage::DynStorage;
use rawzip::{CompressionMethod, RECOMMENDED_BUFFER_SIZE, ReaderAt, ZipArchive, ZipLocator};

use super::{blocks::FileBlocks, format::FileFormat};
use crate::{Result, SourceError};

/// How a zip file starts, and each of its members.
pub(crate) const SIGNATURE: &[u8] = b"PK\x03\x04";
/// The length of a member's own header, which ends with the lengths of its name and of its extra field.
const HEADER_BYTES: u64 = 30;
/// How the files start that a compressor has written, and its name.
const COMPRESSORS: [(&[u8], &str); 3] =
    [(b"\x1f\x8b\x08", "gzip"), (b"BZh", "bzip2"), (b"\xfd7zX", "xz")];

/// A file in a zip file.
pub(crate) struct Member {
    pub name: String,
    header: u64,
    len: u64,
    is_stored: bool,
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
            // Encryption adds to a member's length.
            let is_stored = entry.compression_method() == CompressionMethod::STORE
                && len == entry.uncompressed_size_hint();
            let header = entry.local_header_offset();
            members.extend(
                (!entry.is_dir()).then(|| (name.clone(), Member { name, header, len, is_stored })),
            );
            count += 1;
        }
        if count < archive.entries_hint() {
            return Err(damaged("its directory is incomplete"));
        }
        Ok(members.into_values().collect())
    };
    file.parse(whole, list).await.map(Some)
}

/// All of `file`, or if that is a zip file, its members of this `format`.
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
        pieces.push((member.name.clone(), member.bytes(file).await?));
    }
    Ok(pieces)
}

/// Those of the `members` of the zip file at `address` that are named as NetCDF or GRIB files are, or
/// all if none is. There is at least one.
pub(super) fn data_files<'a>(address: &Location, members: &'a [Member]) -> Result<Vec<&'a Member>> {
    // macOS adds a hidden file for each.
    let is_visible = |member: &&Member| !member.name.split('/').any(|name| name.starts_with('.'));
    let (named, others): (Vec<_>, Vec<_>) = (members.iter().filter(is_visible))
        .partition(|member| FileFormat::by_extension(&member.name).is_some());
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

    pub fn check_is_stored(&self, file: &FileBlocks) -> Result<()> {
        if self.is_stored {
            return Ok(());
        }
        let problem = format!("it is a zip file in which {} is compressed or encrypted", self.name);
        Err(SourceError::Compressed { file: file.address(), problem }.into())
    }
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
