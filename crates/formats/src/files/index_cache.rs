//! The cache of file indexes, in `$XDG_CACHE_HOME/gridshift/index` of the account that plans.
//!
//! Nothing depends on it. A shard that is missing, damaged or cannot be written is only read again,
//! and a shard is replaced by a rename, so any number of processes may share the folder.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Once,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use gridshift_storage::{Location, Version};
use xxhash_rust::xxh3::xxh3_128;

use super::{FileIndex, Part};

/// Before a process adds to the cache, it removes the least recently used shards beyond this size.
const MAX_CACHE_BYTES: u64 = 256 << 20;
/// A larger shard is not saved. So one set of files adds at most twice the size of the cache.
const MAX_SHARD_BYTES: usize = 8 << 20;

/// The distinct parts with their hashes, and each file's key, version and numbers of parts.
type Stored<'a> = (Vec<(u128, &'a [u8])>, Vec<(&'a str, Version, Vec<u32>)>);

/// The indexes of some files of one folder.
pub(super) struct CachedShard {
    path: Option<PathBuf>,
    files: BTreeMap<String, FileIndex>,
    /// The parts of the files that were inserted, by their hashes.
    new_parts: BTreeMap<u128, Part>,
}

impl CachedShard {
    /// The shard with this `number` of the files of one `format` under `folder` that had been at rest
    /// for `settle_time`.
    pub fn load(format: &str, folder: &Location, settle_time: Duration, number: usize) -> Self {
        let name = format!("{} {format} {settle_time:?} {folder}", env!("CARGO_PKG_VERSION"));
        let name = format!("{:032x}-{number}", gridshift_storage::Sha256::of(name.as_bytes()));
        // Unit tests, which plan a million sources when they fuzz, leave the user's cache alone.
        let path = cache_folder().filter(|_| !cfg!(test)).map(|cache| cache.join(name));
        let files = path.as_deref().and_then(read).unwrap_or_default();
        Self { path, files, new_parts: BTreeMap::new() }
    }

    pub fn get(&self, key: &str) -> Option<&FileIndex> {
        self.files.get(key)
    }

    pub fn insert(&mut self, key: String, mut index: FileIndex) {
        for part in &mut index.parts {
            *part = self.new_parts.entry(part.hash).or_insert_with(|| part.clone()).clone();
        }
        self.files.insert(key, index);
    }

    pub fn remove(&self) {
        self.path.iter().for_each(|path| _ = fs::remove_file(path));
    }

    /// Writes the shard, if files were inserted. Returns whether the cache has gained any.
    pub fn save(&self) -> bool {
        let Some(path) = self.path.as_ref().filter(|_| !self.new_parts.is_empty()) else {
            return false;
        };
        let ((mut parts, mut files), mut numbers) = (Stored::default(), BTreeMap::new());
        for (key, index) in &self.files {
            let mut own = Vec::new();
            for Part { hash, bytes } in &index.parts {
                own.push(*numbers.entry(hash).or_insert_with(|| {
                    parts.push((*hash, bytes));
                    parts.len() as u32 - 1
                }));
            }
            files.push((key, index.version, own));
        }
        let mut bytes = postcard::to_stdvec(&(parts, files)).expect("an index is plain data");
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        bytes.len() <= MAX_SHARD_BYTES && write(path, &bytes).is_ok()
    }
}

fn cache_folder() -> Option<PathBuf> {
    let named =
        std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(named.or_else(|| Some(std::env::home_dir()?.join(".cache")))?.join("gridshift/index"))
}

fn read(path: &Path) -> Option<BTreeMap<String, FileIndex>> {
    let bytes = Bytes::from(fs::read(path).ok()?);
    let (body, checksum) = bytes.split_last_chunk()?;
    let body = (xxh3_128(body).to_le_bytes() == *checksum).then_some(body)?;
    let (parts, files): Stored = postcard::from_bytes(body).ok()?;
    // Eviction goes by this time.
    File::open(path).and_then(|file| file.set_modified(SystemTime::now())).ok();
    let part = |number: u32| {
        let &(hash, part) = parts.get(number as usize)?;
        Some(Part { hash, bytes: bytes.slice_ref(part) })
    };
    let file = |(key, version, numbers): (&str, _, Vec<u32>)| {
        let parts = numbers.into_iter().map(part).collect::<Option<_>>()?;
        Some((key.to_owned(), FileIndex { version, parts }))
    };
    files.into_iter().map(file).collect()
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    static EVICTION: Once = Once::new();
    let folder = path.parent().expect("a shard lies in the cache's folder");
    // An index holds the attributes and coordinates of files that others may not read.
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    EVICTION.call_once(|| _ = evict(folder, MAX_CACHE_BYTES));
    #[allow(clippy::disallowed_methods, reason = "the cache has a size limit of its own")]
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(bytes)?;
    Ok(_ = file.persist(path)?)
}

/// Removes the files in `folder` that were used least recently, until at most `max_bytes` are left.
fn evict(folder: &Path, max_bytes: u64) -> io::Result<()> {
    let describe = |entry: io::Result<fs::DirEntry>| {
        let (path, metadata) =
            entry.and_then(|entry| Ok((entry.path(), entry.metadata()?))).ok()?;
        Some((
            Reverse(metadata.modified().ok()?),
            gridshift_storage::disk_bytes(metadata.len()),
            path,
        ))
    };
    let (mut files, mut kept_bytes) =
        (folder.read_dir()?.filter_map(describe).collect::<Vec<_>>(), 0);
    files.sort();
    for (_, bytes, path) in files {
        kept_bytes += bytes;
        if kept_bytes > max_bytes {
            fs::remove_file(path).ok();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn eviction_keeps_the_shards_that_were_read_last() {
        let folder = tempfile::tempdir().unwrap();
        for (age_h, name) in (1..).zip(["a", "b", "c"]) {
            let path = folder.path().join(name);
            let (files, new_parts) = Default::default();
            let mut shard = CachedShard { path: Some(path.clone()), files, new_parts };
            shard.insert(name.into(), FileIndex { version: Version(1), parts: vec![Part::of(&7)] });
            shard.save();
            let written = SystemTime::now() - Duration::from_hours(age_h);
            File::open(path).unwrap().set_modified(written).unwrap();
        }
        assert_eq!(read(&folder.path().join("c")).unwrap()["c"].parts[0].decode(), Some(7));

        evict(folder.path(), 2 * gridshift_storage::BLOCK_BYTES).unwrap();

        assert_eq!(
            ["a", "b", "c"].map(|name| folder.path().join(name).exists()),
            [true, false, true]
        );
    }
}
