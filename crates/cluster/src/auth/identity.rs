//! The cluster's identity: one key and its self-signed certificate, made at the first start.

use std::{
    io::{self, ErrorKind},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::Arc,
};

use aws_lc_rs::hmac;
use gridshift_storage::{Location, OsStores, StoreProvider};
use object_store::ObjectStoreExt;
use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use super::files::{self, FileKind};
use crate::Error;

const SECRET: &str = "identity.pem";
const PUBLIC: &str = "certificate.pem";

/// The key that every node holds. It has no `Debug`, so that it cannot reach a log.
#[derive(Clone)]
pub(crate) struct Identity {
    pub(crate) key: Arc<CertifiedKey>,
    pub(crate) certificate: CertificateDer<'static>,
    /// A secret from which to derive keys and proofs that grant less.
    pub(crate) hmac_key: hmac::Key,
}

impl Identity {
    /// The name in the certificate. Nodes come and go, so it names none of them.
    pub(crate) const NAME: &str = "gridshift";

    /// Loads the identity, or creates it. Any number of nodes may race here on an empty folder: the
    /// first to write wins, and all read back what it wrote.
    pub(crate) async fn load_or_create(cluster: &Location) -> Result<Self, Error> {
        let pem = if let Some(pem) = read(cluster, SECRET).await? {
            pem
        } else {
            OsStores.check_writable(cluster).await?;
            let made = generate().map_err(|error| Error::cluster_file(cluster, SECRET, &error))?;
            files::write(cluster, SECRET, FileKind::Secret, made).await?;
            require(cluster, SECRET).await?
        };
        let identity = Self::parse(cluster, &pem)?;
        // Every node writes the certificate, because the winner may have crashed before it could.
        let public = pem::encode(&pem::Pem::new("CERTIFICATE", identity.certificate.to_vec()));
        if read(cluster, PUBLIC).await?.as_deref() != Some(public.as_bytes()) {
            files::write(cluster, PUBLIC, FileKind::Public, public).await?;
        }
        Ok(identity)
    }

    pub(crate) async fn load(cluster: &Location) -> Result<Self, Error> {
        Self::parse(cluster, &require(cluster, SECRET).await?)
    }

    fn parse(cluster: &Location, pem: &[u8]) -> Result<Self, Error> {
        let parsed = || {
            let certificate = CertificateDer::from_pem_slice(pem).ok()?;
            let key = PrivateKeyDer::from_pem_slice(pem).ok()?;
            let provider = rustls::crypto::aws_lc_rs::default_provider();
            let key = CertifiedKey::from_der(vec![certificate.clone()], key, &provider).ok()?;
            let hmac_key = hmac::Key::new(hmac::HMAC_SHA256, pem);
            Some(Self { key: Arc::new(key), certificate, hmac_key })
        };
        parsed().ok_or_else(|| damaged(cluster, SECRET))
    }
}

/// The public half of the identity, which anyone may read.
pub(super) async fn certificate(cluster: &Location) -> Result<CertificateDer<'static>, Error> {
    let pem = require(cluster, PUBLIC).await?;
    CertificateDer::from_pem_slice(&pem).map_err(|_| damaged(cluster, PUBLIC))
}

/// A P-256 key is as strong as the cipher, AES-128. Each pair of nodes signs and verifies four times,
/// and with the library's default, P-384, that took most of a handshake (journal 1381).
fn generate() -> Result<String, rcgen::Error> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate =
        rcgen::CertificateParams::new([Identity::NAME.to_owned()])?.self_signed(&key)?;
    Ok(certificate.pem() + &key.serialize_pem())
}

/// The error for a damaged file. It leaves out the parser's message, which may quote the key.
pub(super) fn damaged(cluster: &Location, name: &str) -> Error {
    let advice = "it is damaged\n  Stop the nodes, remove it, and start them again.";
    Error::cluster_file(cluster, name, &advice)
}

pub(super) async fn require(cluster: &Location, name: &str) -> Result<Vec<u8>, Error> {
    read(cluster, name).await?.ok_or_else(|| Error::NoCluster(cluster.clone()))
}

pub(super) async fn read(cluster: &Location, name: &str) -> Result<Option<Vec<u8>>, Error> {
    let outcome = if let Some(folder) = cluster.as_path() {
        read_file(&folder.join(name), name == SECRET).await
    } else {
        let store = cluster.open()?;
        let object = async { store.get(&name.into()).await?.bytes().await };
        object.await.map(Vec::from).map_err(|error| match error {
            object_store::Error::PermissionDenied { .. } => {
                io::Error::new(ErrorKind::PermissionDenied, error)
            }
            error => error.into(),
        })
    };
    match outcome {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) => match error.kind() {
            ErrorKind::NotFound => Ok(None),
            ErrorKind::PermissionDenied if name == SECRET => {
                Err(Error::NotOperator(cluster.clone()))
            }
            _ => Err(Error::cluster_file(cluster, name, &error)),
        },
    }
}

async fn read_file(path: &Path, secret: bool) -> io::Result<Vec<u8>> {
    let bytes = tokio::fs::read(path).await?;
    if secret && tokio::fs::metadata(path).await?.permissions().mode() & 0o077 != 0 {
        return Err(io::Error::other(
            "others than its owner can read or change it\n  \
             Stop the nodes, remove it, and start them again to make a new one.",
        ));
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};

    use super::*;

    fn empty_cluster() -> (tempfile::TempDir, Location) {
        let folder = tempfile::tempdir().unwrap();
        let cluster = folder.path().to_str().unwrap().parse().unwrap();
        (folder, cluster)
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn racing_nodes_agree_and_the_key_is_never_readable_by_others() {
        let (folder, cluster) = empty_cluster();
        let nodes = futures::future::try_join_all((0..300).map(|_| {
            let cluster = cluster.clone();
            tokio::spawn(async move { Identity::load_or_create(&cluster).await.unwrap() })
        }));
        let nodes = tokio::spawn(nodes);
        let mut watching = true;
        while std::mem::replace(&mut watching, !nodes.is_finished()) {
            for file in fs::read_dir(folder.path()).unwrap().flatten() {
                if file.metadata().is_ok_and(|file| file.permissions().mode() & 0o077 != 0) {
                    let text = fs::read_to_string(file.path()).unwrap_or_default();
                    assert!(!text.contains("PRIVATE KEY"));
                }
            }
        }
        let public = certificate(&cluster).await.unwrap();
        assert!(nodes.await.unwrap().unwrap().iter().all(|node| node.certificate == public));
        let mode = |name| fs::metadata(folder.path().join(name)).unwrap().permissions().mode();
        assert_eq!((mode(SECRET) & 0o777, mode(PUBLIC) & 0o777), (0o600, 0o644));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    }

    #[tokio::test]
    async fn a_missing_exposed_or_damaged_identity_is_an_error_that_quotes_nothing() {
        let (folder, cluster) = empty_cluster();
        let error = async || Identity::load(&cluster).await.err().unwrap().to_string();
        assert!(error().await.contains("there is no cluster"));

        let file = folder.path().join(SECRET);
        fs::write(&file, "-----BEGIN hunter2").unwrap();
        fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
        assert!(error().await.contains("others than its owner"));
        fs::set_permissions(&file, Permissions::from_mode(0o600)).unwrap();
        assert!(error().await.contains("damaged") && !error().await.contains("hunter2"));

        // The advice works, although a certificate of the old identity is in the way.
        fs::write(folder.path().join(PUBLIC), generate().unwrap()).unwrap();
        fs::remove_file(file).unwrap();
        let renewed = Identity::load_or_create(&cluster).await.unwrap();
        assert_eq!(renewed.certificate, certificate(&cluster).await.unwrap());
    }
}
