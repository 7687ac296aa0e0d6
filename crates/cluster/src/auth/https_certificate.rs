//! The certificate of the HTTPS API: the site's, or else the cluster's own (journal 4500).
//!
//! The key of the cluster's own is derived from the identity, so CLUSTER holds no further secret, and
//! the key cannot stand in for the identity. A signature is random, so the first node stores the
//! certificate for the others.

use std::{error::Error as StdError, path::Path};

use aws_lc_rs::{
    agreement::{ECDH_P256, PrivateKey},
    digest::{SHA256, digest},
    encoding::{AsDer, Pkcs8V1Der},
    hmac,
};
use gridshift_failure::FailureKind;
use gridshift_storage::Location;
use rustls::{
    crypto::aws_lc_rs::default_provider,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use super::{
    Identity,
    files::{self, FileKind},
    identity,
};
use crate::Error;

/// A certificate chain with its private key.
pub(crate) struct HttpsCertificate(pub CertifiedKey);

impl HttpsCertificate {
    /// Loads the site's `chain` and `key`. Errors leave out the parser's message, which may quote the key.
    pub(crate) async fn of_site(chain: &Path, key: &Path) -> Result<Self, Error> {
        let refused = |file: &Path, problem: &dyn std::fmt::Display| {
            let problem = format!("cannot serve HTTPS with {}: {problem}", file.display());
            Error::refused(FailureKind::InvalidRequest, problem)
        };
        let read = async |file| tokio::fs::read(file).await.map_err(|error| refused(file, &error));
        let certificates: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(&read(chain).await?).collect();
        let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
        let certificates =
            certificates.ok_or_else(|| refused(chain, &"it holds no certificate in PEM"))?;
        let private = PrivateKeyDer::from_pem_slice(&read(key).await?)
            .map_err(|_| refused(key, &"it holds no unencrypted private key in PEM"))?;
        let certified = CertifiedKey::from_der(certificates, private, &default_provider());
        let problem = format!("it is not the key of the first certificate in {}", chain.display());
        certified.map(Self).map_err(|_| refused(key, &problem))
    }

    /// Loads the cluster's own certificate, or creates it. Of nodes that race here, the first wins.
    pub(crate) async fn of_cluster(cluster: &Location) -> Result<Self, Error> {
        let secret = Identity::load(cluster).await?.hmac_key;
        // A new identity gets a new file.
        let tag = hmac::sign(&secret, b"name of the HTTPS certificate");
        let name = format!("https-{}.pem", hex::encode(&tag.as_ref()[..4]));
        let failed = |error: Box<dyn StdError>| Error::cluster_file(cluster, &name, &error);
        let key = derive_key(&secret).map_err(failed)?;
        if identity::read(cluster, &name).await?.is_none() {
            let made = self_signed(&key).map_err(failed)?;
            files::write(cluster, &name, FileKind::Secret, made).await?;
        }
        let pem = identity::require(cluster, &name).await?;
        let certified = CertificateDer::from_pem_slice(&pem).ok().and_then(|certificate| {
            CertifiedKey::from_der(vec![certificate], key, &default_provider()).ok()
        });
        certified.map(Self).ok_or_else(|| identity::damaged(cluster, &name))
    }

    /// The SHA-256 of the leaf certificate, in hexadecimal digits.
    pub(crate) fn fingerprint(&self) -> String {
        hex::encode(digest(&SHA256, &self.0.cert[0]))
    }
}

/// A P-256 key, which every browser takes.
fn derive_key(secret: &hmac::Key) -> Result<PrivateKeyDer<'static>, Box<dyn StdError>> {
    let scalar = hmac::sign(secret, b"key of the HTTPS certificate");
    let der: Pkcs8V1Der = PrivateKey::from_private_key(&ECDH_P256, scalar.as_ref())?.as_der()?;
    Ok(PrivateKeyDer::Pkcs8(der.as_ref().to_vec().into()))
}

fn self_signed(key: &PrivateKeyDer<'_>) -> Result<String, Box<dyn StdError>> {
    let mut parameters = rcgen::CertificateParams::new([Identity::NAME.to_owned()])?;
    parameters.distinguished_name.push(rcgen::DnType::CommonName, "Gridshift");
    Ok(parameters.self_signed(&rcgen::KeyPair::try_from(key)?)?.pem())
}
