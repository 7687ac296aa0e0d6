use std::fs;

use super::*;
use crate::{CacheKey, DeclarationId};

const MIB: u64 = 1 << 20;

/// A file system of 320 MiB, so with a headroom of 32 MiB, and the files that take its space.
struct FakeDisk {
    volume: Arc<Volume>,
    free_bytes: Arc<AtomicU64>,
}

struct FakeCache {
    held_bytes: Arc<AtomicU64>,
    free_bytes: Arc<AtomicU64>,
}

impl Evict for FakeCache {
    fn evictable_bytes(&self, _: u64) -> u64 {
        self.held_bytes.load(SeqCst)
    }

    fn evict(&self, bytes: u64) -> u64 {
        let bytes = bytes.min(self.held_bytes.load(SeqCst));
        self.held_bytes.fetch_sub(bytes, SeqCst);
        self.free_bytes.fetch_add(bytes, SeqCst);
        bytes
    }
}

impl FakeDisk {
    fn with_free_mib(mib: u64) -> Self {
        let free_bytes = Arc::new(AtomicU64::new(mib * MIB));
        let free = free_bytes.clone();
        let usage = move || Usage {
            total_bytes: 320 * MIB,
            free_bytes: free.load(SeqCst),
            ..Usage::default()
        };
        Self { volume: Volume::new(Box::new(usage)), free_bytes }
    }

    fn add_cache(&self, rank: CacheRank, mib: u64) -> Arc<AtomicU64> {
        let (held_bytes, free_bytes) =
            (Arc::new(AtomicU64::new(mib * MIB)), self.free_bytes.clone());
        self.volume.add_cache(rank, FakeCache { held_bytes: held_bytes.clone(), free_bytes });
        held_bytes
    }

    fn write_mib(&self, purpose: Purpose) -> io::Result<u64> {
        self.volume.write(purpose, MIB, || {
            let taken = self.free_bytes.fetch_update(SeqCst, SeqCst, |free| free.checked_sub(MIB));
            taken.map_err(|_| ErrorKind::StorageFull.into())
        })
    }

    /// Writes until that fails, and returns the MiB that are then free.
    fn fill(&self, purpose: Purpose) -> u64 {
        while self.write_mib(purpose).is_ok() {}
        self.free_bytes.load(SeqCst) / MIB
    }
}

#[test]
fn each_purpose_leaves_room_for_those_that_matter_more() {
    use Purpose::{Job, LocalCache, Log, Record, ResultCache};
    let disk = FakeDisk::with_free_mib(100);
    let left = [LocalCache, ResultCache, Job, Log, Record].map(|purpose| disk.fill(purpose));
    assert_eq!(left, [32, 32, 2, 1, 0]);
}

#[test]
fn spill_evicts_by_rank_and_little_more_than_it_needs() {
    let disk = FakeDisk::with_free_mib(2);
    let caches =
        [CacheRank::Results, CacheRank::Own, CacheRank::Idle].map(|rank| disk.add_cache(rank, 20));
    assert!(disk.write_mib(Purpose::LocalCache).is_err());
    assert!((0..30).all(|_| disk.write_mib(Purpose::Job).is_ok()));
    assert_eq!(caches.map(|held_bytes| held_bytes.load(SeqCst) / MIB), [20, 10, 0]);
}

#[test]
fn a_record_that_meets_a_quota_evicts_until_it_fits() {
    let disk = FakeDisk::with_free_mib(200);
    let cached_bytes = disk.add_cache(CacheRank::Results, 100);
    let write_within = |quota_mib: u64| {
        let fits = || cached_bytes.load(SeqCst) < quota_mib * MIB;
        let write = || if fits() { Ok(()) } else { Err(ErrorKind::QuotaExceeded.into()) };
        disk.volume.write(Purpose::Record, 1, write)
    };
    assert!(write_within(70).is_ok() && cached_bytes.load(SeqCst) > 50 * MIB);
    assert_eq!(write_within(0).unwrap_err().kind(), ErrorKind::QuotaExceeded);
}

#[test]
fn writes_under_way_are_not_given_the_same_space() {
    let disk = FakeDisk::with_free_mib(50);
    let first = disk.volume.reserve(Purpose::ResultCache, 10 * MIB).unwrap();
    assert!(disk.volume.reserve(Purpose::ResultCache, 10 * MIB).is_err());
    drop(first);
    assert!(disk.volume.reserve(Purpose::ResultCache, 10 * MIB).is_ok());
}

#[test]
fn inodes_have_a_headroom_too_and_an_unknown_size_has_none() {
    let usage = Usage {
        total_bytes: 100 * MIB,
        free_bytes: 90 * MIB,
        total_inodes: 1000,
        free_inodes: 100,
    };
    assert!(usage.room_bytes(Purpose::LocalCache.floor()) < 0);
    assert!(usage.room_bytes(Purpose::Job.floor()) > 0);
    assert!(Usage::default().room_bytes(LOCAL_CACHE_TARGET) > 0);
}

#[test]
fn a_write_that_cannot_fit_evicts_nothing() {
    let disk = FakeDisk::with_free_mib(10);
    let caches = [CacheRank::Own, CacheRank::Results].map(|rank| disk.add_cache(rank, 10));
    assert!(disk.volume.reserve(Purpose::ResultCache, MIB).is_err());
    assert!(disk.volume.reserve(Purpose::Job, 29 * MIB).is_err());
    assert_eq!(caches.map(|held_bytes| held_bytes.load(SeqCst) / MIB), [10, 10]);
    assert!(disk.volume.reserve(Purpose::Job, 28 * MIB).is_ok());
}

#[test]
fn only_what_the_result_cache_has_written_is_evicted() {
    let cache = tempfile::tempdir().unwrap();
    let [result, statistics] = [None, Some(DeclarationId(3))].map(|id| CacheKey::new(0xabc, id));
    // A user's folder may be named by an MD5 hash, which looks like a key.
    let md5 = "d41d8cd98f00b204e9800998ecf8427e";
    let foreign = ["pip/0", "2024/entry", "abc/1"].map(String::from).into_iter().chain([
        format!("{}/0", md5.to_uppercase()),
        format!("{md5}/notes.txt"),
        format!("{md5}/007"),
        format!("{md5}/1/2"),
    ]);
    let own = ["0", "17", "3#1", "entry", "description", "size", "versions"];
    let own = own.iter().flat_map(|name| [result, statistics].map(|key| format!("{key}/{name}")));
    for file in foreign.clone().chain(own).map(|name| cache.path().join(name)) {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "data").unwrap();
    }

    assert!(ResultCacheFolder(cache.path().into()).evict(u64::MAX) >= 14 * BLOCK_BYTES);
    for name in foreign {
        assert!(cache.path().join(&name).exists(), "{name}");
    }
    assert!([result, statistics].iter().all(|key| !cache.path().join(key.to_string()).exists()));
}
