//! TLS 1.3, with the cluster's one certificate pinned on both sides.
//!
//! A peer is trusted if it shows exactly that certificate and signs the handshake with its key.
//! There is no chain to build, no host name to match, and no date to compare with a wrong clock.

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, ConfigSide, DigitallySignedStruct,
    DistinguishedName, Error, PeerIncompatible, ServerConfig, SignatureScheme, WantsVerifier,
    WantsVersions,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms,
        aws_lc_rs::{cipher_suite, default_provider, kx_group},
        verify_tls13_signature,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::danger::{ClientCertVerified, ClientCertVerifier},
    sign::SingleCertAndKey,
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::AlpnProtocol;
use crate::auth::{Credentials, Identity};

pub(super) fn acceptor(identity: &Identity) -> TlsAcceptor {
    let mut config = only_tls13(ServerConfig::builder_with_provider(provider()))
        .with_client_cert_verifier(PinnedCertificate::to(&identity.certificate))
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity.key.clone())));
    config.alpn_protocols = AlpnProtocol::ALL.map(AlpnProtocol::alpn).into();
    // A ticket left unread by a peer that only writes would turn its close into a reset.
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
}

pub(super) fn connector(credentials: &Credentials, protocol: AlpnProtocol) -> TlsConnector {
    let trusting = |certificate| {
        only_tls13(ClientConfig::builder_with_provider(provider()))
            .dangerous()
            .with_custom_certificate_verifier(PinnedCertificate::to(certificate))
    };
    let mut config = match credentials {
        Credentials::Operator(identity) => trusting(&identity.certificate)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity.key.clone()))),
        Credentials::User { cluster, .. } => trusting(cluster).with_no_client_auth(),
    };
    config.alpn_protocols = vec![protocol.alpn()];
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

/// Lists the fastest cipher first, since every byte of a shuffle passes through it twice.
fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![kx_group::X25519],
        ..default_provider()
    })
}

fn only_tls13<Side: ConfigSide>(
    builder: ConfigBuilder<Side, WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    builder.with_protocol_versions(&[&TLS13]).expect("the provider's ciphers are those of TLS 1.3")
}

/// Accepts exactly one certificate, from servers and from clients (certificate pinning).
#[derive(Debug)]
struct PinnedCertificate {
    certificate: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PinnedCertificate {
    fn to(certificate: &CertificateDer<'static>) -> Arc<Self> {
        let algorithms = default_provider().signature_verification_algorithms;
        Arc::new(Self { certificate: certificate.clone(), algorithms })
    }

    fn check(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        if *shown == self.certificate {
            Ok(())
        } else {
            Err(CertificateError::UnknownIssuer.into())
        }
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature(message, certificate, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for PinnedCertificate {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(shown).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for PinnedCertificate {
    /// Users show no certificate, but a token with each call.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(shown).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}
