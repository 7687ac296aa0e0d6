//! Fresh destinations on each kind of store, and what an outsider sees in them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use futures::TryStreamExt;
use gridshift_storage::{BOOKKEEPING, Destination, Location, Manifest, ResultFile};
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3Builder, S3CopyIfNotExists},
    memory::InMemory,
    prefix::PrefixStore,
};
use tempfile::TempDir;

use crate::{
    faulty::{Fault, Faulty},
    job::Documents,
    s3_server::{ACCESS_KEY, BUCKET, S3Server, SECRET_KEY},
};

pub enum Ground {
    Memory,
    FileSystem(TempDir),
    Confined(TempDir),
    S3 { bucket: Arc<dyn ObjectStore>, _server: S3Server },
}

impl Ground {
    pub fn memory() -> Self {
        Self::Memory
    }

    pub fn file_system() -> Self {
        Self::FileSystem(TempDir::new().unwrap())
    }

    pub fn confined() -> Self {
        Self::Confined(TempDir::new().unwrap())
    }

    pub fn s3() -> Self {
        let server = S3Server::start();
        let bucket = AmazonS3Builder::new()
            .with_endpoint(&server.endpoint)
            .with_allow_http(true)
            .with_copy_if_not_exists(S3CopyIfNotExists::Multipart)
            .with_bucket_name(BUCKET)
            .with_access_key_id(ACCESS_KEY)
            .with_secret_access_key(SECRET_KEY);
        Self::S3 { bucket: Arc::new(bucket.build().unwrap()), _server: server }
    }

    pub fn place(&self) -> Place {
        static PLACES: AtomicUsize = AtomicUsize::new(0);
        let name = format!("result-{}.zarr", PLACES.fetch_add(1, Ordering::Relaxed));
        let mut location = format!("s3://{BUCKET}/{name}").parse::<Location>().unwrap();
        let store: Arc<dyn ObjectStore> = match self {
            Self::Memory => Arc::new(InMemory::new()),
            Self::S3 { bucket, .. } => Arc::new(PrefixStore::new(Arc::clone(bucket), name)),
            Self::FileSystem(folder) => {
                location = folder.path().join(name).to_str().unwrap().parse().unwrap();
                location.open().unwrap()
            }
            Self::Confined(folder) => {
                let path = folder.path().canonicalize().unwrap().join(name);
                location = path.to_str().unwrap().parse::<Location>().unwrap().confined();
                location.open().unwrap()
            }
        };
        Place { dest: Destination::new(Arc::clone(&store), location), store }
    }
}

pub struct Place {
    pub dest: Destination,
    pub store: Arc<dyn ObjectStore>,
}

/// What readers can see of a result.
#[derive(Debug, Default, PartialEq)]
pub struct View {
    pub objects: BTreeMap<String, Bytes>,
    pub manifests: Vec<Manifest>,
}

impl Place {
    /// The same place, as a process sees it whose requests suffer `fault`.
    pub fn with(&self, fault: Fault) -> (Destination, Faulty) {
        let location = self.dest.location().clone();
        let store = Faulty::new(Arc::clone(&self.store), &location, fault);
        (Destination::new(Arc::new(store.clone()), location), store)
    }

    pub async fn keys(&self) -> Vec<String> {
        let keys = self.store.list(None).map_ok(|object| object.location.to_string());
        keys.try_collect().await.unwrap()
    }

    pub async fn get(&self, key: &str) -> Option<Bytes> {
        match self.store.get(&key.into()).await {
            Err(object_store::Error::NotFound { .. }) => None,
            object => Some(object.unwrap().bytes().await.unwrap()),
        }
    }

    pub async fn put(&self, key: &str, bytes: impl Into<Bytes>) {
        self.store.put(&key.into(), bytes.into().into()).await.unwrap();
    }

    pub async fn delete(&self, key: &str) {
        self.store.delete(&key.into()).await.unwrap();
    }

    pub async fn wipe(&self) {
        for key in self.keys().await {
            self.delete(&key).await;
        }
    }

    /// Looks, and checks that no sub-shuffle has two manifests and that each chunk is committed.
    pub async fn view(&self) -> View {
        let mut objects = BTreeMap::new();
        for key in self.keys().await.into_iter().filter(|key| !key.starts_with(BOOKKEEPING)) {
            let bytes = self.get(&key).await.unwrap();
            objects.insert(key, bytes);
        }
        let manifests = self.dest.manifests().await.unwrap();
        assert!(manifests.is_sorted_by(|a, b| a.sub_shuffle < b.sub_shuffle), "{manifests:?}");
        for (key, bytes) in objects.iter().filter(|(key, _)| key.contains("/c/")) {
            let checksum = ResultFile::new(key, bytes.clone()).checksum;
            let mut files = manifests.iter().flat_map(|manifest| &manifest.files);
            assert!(files.any(|f| f.key == *key && f.checksum == checksum), "{key} is uncommitted");
        }
        View { objects, manifests }
    }

    pub async fn assert_swept(&self) {
        let mut left = self.keys().await;
        left.retain(|key| key.contains("/staging/") || key.contains("/outline/"));
        assert_eq!(left, [""; 0]);
    }

    pub async fn assert_complete(&self) -> View {
        let report = self.dest.verify(true, &Documents).await.unwrap();
        assert!(report.is_complete(), "{report}");
        self.assert_swept().await;
        self.view().await
    }
}
