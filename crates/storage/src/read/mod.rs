//! Reading an object, or a byte range of one, together with its version.
//!
//! Files are read with plain system calls on the calling thread. That saves a copy and a thread
//! switch for each chunk, and gives the change time (`ctime`), which `object_store` hides.

pub(crate) mod bulk_stat;
pub(crate) mod download;
pub(crate) mod list;
pub(crate) mod lookup;
pub(crate) mod permissions;
pub(crate) mod ranges;
pub(crate) mod recent;
mod revalidate;
pub(crate) mod server_clock;
pub(crate) mod shared_lookups;
mod stamp;
pub(crate) mod stamp_tick;
pub(crate) mod start;
pub(crate) mod version;

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use object_store::{ObjectStore, ObjectStoreExt, path::Path as Key};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use self::{
    download::{Download, DownloadError, RemoteReader},
    recent::UnsettledDevices,
    stamp::Stamp,
};
use crate::{
    Error, FetchLimits, Location, RecentSince, Result, Version, WatchedRequest,
    fs::{PathHandle, open_with_metadata},
    remote::BucketTraffic,
    watch, with_retries,
};

/// On how many threads one lookup of versions calls `stat`, which on Lustre or NFS is a round trip.
const CONCURRENT_STATS: usize = 16;
/// A thread is not worth waking for fewer files (journal 1646).
const MIN_STATS_PER_THREAD: usize = 64;
/// A file is read in steps of this size, so that a slow read is not taken for a silent one. Reads
/// that share a link end their steps together, so the link must carry a step of each in half a minute.
const FILE_STEP_BYTES: usize = 256 << 10;

/// Reads the objects under one location. [`StoreProvider::reader`](crate::StoreProvider::reader)
/// makes one.
#[derive(Clone)]
pub struct ObjectReader {
    location: Location,
    backend: ReadBackend,
    can_list: bool,
}

#[derive(Clone)]
enum ReadBackend {
    FileReader(FileReader),
    Store(RemoteReader),
}

#[derive(Clone)]
struct FileReader {
    root: PathBuf,
    confined: bool,
    recent_since: RecentSince,
    unsettled: UnsettledDevices,
    /// Whether the names that lead to `root` have been looked up afresh.
    is_revalidated: Arc<AtomicBool>,
}

impl FileReader {
    fn open(&self, key: &str) -> io::Result<(File, Stamp)> {
        let (file, metadata) = if self.confined {
            let file = PathHandle::find(&self.root, key)?.open()?;
            file.metadata().map(|metadata| (file, metadata))?
        } else {
            open_with_metadata(&self.root.join(key))?
        };
        Ok((file, metadata.into()))
    }

    /// The attributes that a file has now. A network file system answers a plain `stat` from a cache,
    /// NFS for up to a minute, and asks its server only at `open` or when told to (journal 1162).
    fn stamp(&self, key: &str) -> io::Result<Stamp> {
        let path = self.root.join(key);
        let refresh = || statx(CWD, &path, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
        // Opening gives the error of a file that is absent, and serves where there is no `statx`.
        match (!self.confined).then(refresh) {
            Some(Ok(file)) => Ok(file.into()),
            _ => Ok(self.open(key)?.1),
        }
    }

    /// A file's version, without its contents. The device number is left out, because a shared file
    /// system has a different one on each machine.
    fn version(&self, key: &str, file: &Stamp) -> io::Result<Version> {
        let pairs = [[file.len as i64, file.inode as i64], file.modified, file.changed];
        let version =
            Version::of(pairs.map(|pair| pair.map(i64::to_le_bytes)).as_flattened().as_flattened());
        stamp_tick::note_stamp(file, version);
        let is_recent = self.recent_since.includes(file)
            || self.recent_since.includes_time(i64::MAX)
                && self.unsettled.hold(file, || Ok(self.open(key)?.0))?;
        Ok(if is_recent { version.recent() } else { version })
    }
}

/// A part of an object. A span that passes the object's end is cut short.
pub enum ByteSpan {
    /// The whole object.
    Whole,
    /// The whole of an object that should be at most this long, and so may be worth splitting.
    WholeUpTo(u64),
    /// These bytes.
    Range(Range<u64>),
    /// The last so many bytes.
    Last(u64),
}

impl ByteSpan {
    /// The byte range that this span is in an object of `size`.
    pub(crate) fn within(self, size: u64) -> Range<u64> {
        match self {
            Self::Whole | Self::WholeUpTo(_) => 0..size,
            Self::Range(range) => range.start.min(size)..range.end.min(size),
            Self::Last(len) => size.saturating_sub(len)..size,
        }
    }
}

/// A span of one version of an object, ready to be read.
pub struct ObjectBody<'a> {
    /// The object's version as a listing shows it, which is without a recent file's contents.
    pub version: Version,
    /// The length of the span.
    pub len: u64,
    /// The length of the whole object.
    pub object_bytes: u64,
    objects: &'a ObjectReader,
    key: &'a str,
    /// The bytes that go into the version, if the object is recent. They include the span.
    hashed: Range<u64>,
    content: BodyReader<'a>,
}

enum BodyReader<'a> {
    File { files: &'a FileReader, file: File, offset: u64 },
    Download(&'a RemoteReader, Download),
}

impl ObjectReader {
    /// A reader of the files or the bucket at `location`.
    pub fn at(location: &Location) -> Result<Self> {
        match location.as_path() {
            Some(root) => {
                let files = FileReader {
                    root: root.to_owned(),
                    confined: location.is_confined(),
                    recent_since: RecentSince::NEVER,
                    unsettled: UnsettledDevices::default(),
                    is_revalidated: Arc::default(),
                };
                Ok(Self {
                    location: location.clone(),
                    backend: ReadBackend::FileReader(files),
                    can_list: true,
                })
            }
            None => Ok(Self::remote(location, location.open()?, location.traffic())),
        }
    }

    /// A reader of `store`, which errors call `location`.
    pub fn in_store(location: &Location, store: Arc<dyn ObjectStore>) -> Self {
        Self { can_list: true, ..Self::remote(location, store, Arc::default()) }
    }

    fn remote(
        location: &Location,
        store: Arc<dyn ObjectStore>,
        traffic: Arc<BucketTraffic>,
    ) -> Self {
        let remote = RemoteReader {
            store,
            location: location.clone(),
            traffic,
            limits: None,
            max_ranges: 1,
            recent_since: RecentSince::NEVER,
        };
        Self {
            location: location.clone(),
            backend: ReadBackend::Store(remote),
            can_list: location.can_list(),
        }
    }

    /// The full address of `key`, for messages.
    pub fn address(&self, key: &str) -> Location {
        self.location.join(key)
    }

    /// Whether folders can be listed. On a web server they cannot, but in a copy of its objects they can.
    pub fn can_list(&self) -> bool {
        self.can_list
    }

    /// Whether reads go to an object store, and not to files.
    pub fn are_remote(&self) -> bool {
        matches!(self.backend, ReadBackend::Store(_))
    }

    /// The same reader, with its requests going through the store's request window under `limits`.
    /// A large span is fetched in up to `max_ranges` ranges at once.
    #[must_use]
    pub fn limited(&self, limits: FetchLimits, max_ranges: usize) -> Self {
        let mut objects = self.clone();
        if let ReadBackend::Store(remote) = &mut objects.backend {
            (remote.limits, remote.max_ranges) = (Some(limits), max_ranges);
        }
        objects
    }

    /// The same reader, with the limits that `other` was [given](Self::limited).
    #[must_use]
    pub fn limited_as(&self, other: &Self) -> Self {
        match &other.backend {
            ReadBackend::Store(RemoteReader { limits: Some(limits), max_ranges, .. }) => {
                self.limited(limits.clone(), *max_ranges)
            }
            _ => self.clone(),
        }
    }

    /// The same reader, for which files count as recent `since` then. A bucket replaces an object and
    /// its `ETag` together, so there only an object without one can be recent.
    #[must_use]
    pub fn with_recent_files(mut self, since: RecentSince) -> Self {
        match &mut self.backend {
            ReadBackend::FileReader(files) => files.recent_since = since,
            ReadBackend::Store(remote) => remote.recent_since = since,
        }
        self
    }

    /// How many requests the store's window allows now.
    pub fn request_window(&self) -> u32 {
        match &self.backend {
            ReadBackend::FileReader(_) => 0,
            ReadBackend::Store(remote) => remote.traffic.window_size(),
        }
    }

    /// Opens `span` of the object `key`, if that exists.
    pub async fn get<'a>(&'a self, key: &'a str, span: ByteSpan) -> Result<Option<ObjectBody<'a>>> {
        let opened = match &self.backend {
            ReadBackend::FileReader(files) => {
                let request = WatchedRequest::begin(self.address(key));
                request.end_with(open_file(files, key, span).map_err(from_io))
            }
            ReadBackend::Store(remote) => open_object(remote, key, span).await,
        };
        Ok(self.if_present(key, opened)?.map(|(version, object_bytes, span, content)| ObjectBody {
            version,
            len: span.end - span.start,
            hashed: span,
            object_bytes,
            objects: self,
            key,
            content,
        }))
    }

    /// The version that the object `key` has now.
    pub async fn version(&self, key: &str) -> Result<Version> {
        let request = WatchedRequest::begin(self.address(key));
        let version = match &self.backend {
            ReadBackend::FileReader(files) => {
                files.stamp(key).and_then(|file| files.version(key, &file)).map_err(from_io)
            }
            ReadBackend::Store(remote) => {
                async { Ok(remote.version_of(&remote.store.head(&Key::parse(key)?).await?)) }.await
            }
        };
        Ok(self.if_present(key, request.end_with(version))?.unwrap_or(Version::ABSENT))
    }

    /// The version of each of `keys`, without blocking the runtime.
    pub async fn versions(&self, keys: Vec<String>) -> Result<Vec<Version>> {
        if let ReadBackend::Store(remote) = &self.backend {
            return self.look_up(remote, keys).await;
        }
        let share = keys.len().div_ceil(CONCURRENT_STATS).max(MIN_STATS_PER_THREAD);
        let each = keys.chunks(share).map(|keys| {
            let (files, keys) = (self.clone(), keys.to_vec());
            crate::panics::spawn_blocking(move || {
                if let ReadBackend::FileReader(reader) = &files.backend {
                    revalidate::folders_of(&reader.root, &keys, reader.confined);
                }
                let each = stream::iter(&keys).then(|key| with_retries(|| files.version(key)));
                futures::executor::block_on(each.try_collect::<Vec<_>>())
            })
        });
        let each = try_join_all(each).await.map_err(|error| self.failed("", error.into()))?;
        Ok(each.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    fn if_present<T>(&self, key: &str, outcome: object_store::Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            outcome => outcome.map(Some).map_err(|error| self.failed(key, error)),
        }
    }

    fn failed(&self, key: &str, error: object_store::Error) -> Error {
        Error::store("read", self.address(key), error)
    }
}

/// An object's version and size, and the range and content of a span of it.
type OpenedSpan<'a> = (Version, u64, Range<u64>, BodyReader<'a>);

fn open_file<'a>(files: &'a FileReader, key: &str, span: ByteSpan) -> io::Result<OpenedSpan<'a>> {
    if !files.is_revalidated.load(Ordering::Relaxed) {
        revalidate::folders_of(&files.root, &[key], files.confined);
        files.is_revalidated.store(true, Ordering::Relaxed);
    }
    let (file, stamp) = files.open(key)?;
    if files.recent_since.has_just_settled(&stamp) {
        recent::write_back(&file);
    }
    let size = stamp.len;
    let span = span.within(size);
    let content = BodyReader::File { files, file, offset: span.start };
    Ok((files.version(key, &stamp)?, size, span, content))
}

async fn open_object<'a>(
    remote: &'a RemoteReader,
    key: &str,
    span: ByteSpan,
) -> object_store::Result<OpenedSpan<'a>> {
    let download = remote.open(key, span).await?;
    let span = download.span.clone();
    Ok((download.version, download.object_bytes, span, BodyReader::Download(remote, download)))
}

impl ObjectBody<'_> {
    /// Reads the span into a buffer of its own. The caller has checked [`Self::len`].
    pub async fn read(self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.len as usize];
        self.read_into(&mut bytes).await?;
        Ok(bytes)
    }

    /// The same span, whose version will be that of a read of the whole object.
    #[must_use]
    pub fn versioned_as_whole(mut self) -> Self {
        self.hashed = 0..self.object_bytes;
        self
    }

    /// The version that [`Self::read_into`] would return. Reads the span only if the file is recent.
    pub async fn content_version(self) -> Result<Version> {
        if self.version.is_recent() { self.read_into(&mut []).await } else { Ok(self.version) }
    }

    /// Fills `into`, which is as long as the span, and returns the version that all those bytes are
    /// of. That is [`Self::version`], with the contents added if the file is recent.
    pub async fn read_into(self, into: &mut [u8]) -> Result<Version> {
        let failed = |error| self.objects.failed(self.key, error);
        let failed_io = |error| failed(from_io(error));
        let changing = || Error::Changing(self.objects.address(self.key));
        let hashed = self.hashed;
        match self.content {
            BodyReader::File { files, file, offset } => {
                let request = WatchedRequest::begin(self.objects.address(self.key));
                let outcome = read_in_steps(&file, offset, into).and_then(|()| {
                    if !self.version.is_recent() {
                        return Ok(self.version);
                    }
                    let content = recent::content_hash(&file, hashed, offset, into)?;
                    Ok(self.version.with_content(content))
                });
                let now = file.metadata().and_then(|file| files.version(self.key, &file.into()));
                request.end(outcome.is_ok());
                if now.map_err(failed_io)? != self.version {
                    return Err(changing());
                }
                outcome.map_err(failed_io)
            }
            BodyReader::Download(remote, download) => {
                match remote.read(download, hashed, into).await {
                    Ok(version) => Ok(version),
                    Err(DownloadError::Changed) => Err(changing()),
                    Err(DownloadError::Store(error)) => Err(failed(error)),
                }
            }
        }
    }
}

/// Fills `into` from `offset` on, and tells the current watch of each step.
fn read_in_steps(file: &File, offset: u64, into: &mut [u8]) -> io::Result<()> {
    let len = into.len();
    for (number, step) in into.chunks_mut(FILE_STEP_BYTES).enumerate() {
        file.read_exact_at(step, offset + (number * FILE_STEP_BYTES) as u64)?;
        watch::pulse();
        watch::StoreWatch::count_read(step.len() as f64 / len as f64);
    }
    Ok(())
}

fn from_io(error: io::Error) -> object_store::Error {
    match error.kind() {
        ErrorKind::NotFound => {
            object_store::Error::NotFound { path: String::new(), source: error.into() }
        }
        _ => object_store::Error::Generic { store: "I/O", source: error.into() },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreWatch;

    #[test]
    fn a_read_of_a_few_megabytes_shows_its_progress_many_times() {
        let (file, watch) = (tempfile::tempfile().unwrap(), StoreWatch::default());
        let bytes: Vec<_> = (0..4_000_000_u32).map(|at| (at % 251) as u8).collect();
        file.write_all_at(&bytes, 3).unwrap();
        let mut read = vec![0; bytes.len()];
        let reading = || read_in_steps(&file, 3, &mut read).unwrap();
        StoreWatch::over_blocking(Some(watch.clone()), reading);
        assert!(read == bytes && watch.pulses() >= 16);
    }

    #[tokio::test]
    async fn a_confined_source_takes_a_link_for_neither_a_chunk_nor_an_absent_one() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        std::fs::write(root.join("chunk"), "1").unwrap();
        std::os::unix::fs::symlink("chunk", root.join("link")).unwrap();
        let location: Location = root.to_str().unwrap().parse().unwrap();
        let free = ObjectReader::at(&location).unwrap();
        let confined = ObjectReader::at(&location.confined()).unwrap();

        assert_eq!(confined.version("chunk").await.unwrap(), free.version("link").await.unwrap());
        assert_eq!(confined.version("absent/chunk").await.unwrap(), Version::ABSENT);
        assert!(!confined.version("link").await.unwrap_err().is_transient());
        assert!(confined.get("link", ByteSpan::Whole).await.is_err());
    }

    #[tokio::test]
    async fn a_recent_files_version_has_its_contents_however_it_is_read() {
        let folder = tempfile::tempdir().unwrap();
        let bytes: Vec<_> = (0..200_000_u32).map(|at| (at % 251) as u8).collect();
        std::fs::write(folder.path().join("chunk"), &bytes).unwrap();
        let at_rest = ObjectReader::at(&folder.path().to_str().unwrap().parse().unwrap()).unwrap();
        let since = RecentSince::ago(std::time::Duration::from_hours(1));
        let recent = at_rest.clone().with_recent_files(since);

        for (objects, is_recent) in [(&at_rest, false), (&recent, true)] {
            let open = async |span| objects.get("chunk", span).await.unwrap().unwrap();
            let whole = open(ByteSpan::Whole).await.read_into(&mut bytes.clone()).await.unwrap();
            let part = open(ByteSpan::Range(70_000..70_010)).await.versioned_as_whole();
            assert_eq!(part.read_into(&mut [0; 10]).await.unwrap(), whole);
            assert_eq!(open(ByteSpan::Whole).await.content_version().await.unwrap(), whole);
            assert_eq!(whole.is_recent(), is_recent);
            assert_eq!(objects.version("chunk").await.unwrap() != whole, is_recent);
        }
    }
}
