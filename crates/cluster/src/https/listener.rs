//! Accepts the connections of the HTTPS API, and speaks TLS and HTTP/1.1 on them.

use std::{convert::Infallible, io, os::unix::net::UnixListener, sync::Arc, time::Duration};

use futures::FutureExt;
use gridshift_scheduler::HttpsEndpoint;
use gridshift_storage::Location;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::{ServerConfig, crypto::aws_lc_rs::default_provider, sign::SingleCertAndKey};
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{
    Api, HttpsOptions,
    limits::Connection,
    port::{self, SharedPort},
};
use crate::{
    Error,
    auth::HttpsCertificate,
    transport::{self, HANDSHAKE_TIMEOUT, Socket},
};

/// A connection is closed if no request's headers have come for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// `TCP_USER_TIMEOUT`: a connection is closed if its peer takes nothing of an answer for this long.
const STALLED_READER_TIMEOUT: Duration = Duration::from_mins(1);
/// The most bytes of a request's line and headers, which may name a location and carry a proxy's cookies.
const MAX_HEAD_BYTES: usize = 32 << 10;
/// How long the rest of a refused body is read and dropped. A close before its end would reset the
/// connection, and the client might not see the refusal (a *lingering close*).
const LINGER: Duration = Duration::from_secs(5);

/// The API's port, which is bound but not yet served.
pub(crate) struct HttpsListener {
    tcp: TcpListener,
    tls: TlsAcceptor,
    pub endpoint: HttpsEndpoint,
    _claim: UnixListener,
}

impl HttpsListener {
    /// `advertise` is the node's own option, whose host also names a wildcard address.
    pub async fn bind(
        cluster: &Location,
        options: &HttpsOptions,
        advertise: Option<&str>,
    ) -> Result<Self, Error> {
        let certificate = match &options.site_certificate {
            Some((chain, key)) => HttpsCertificate::of_site(chain, key).await?,
            None => HttpsCertificate::of_cluster(cluster).await?,
        };
        let shared = SharedPort::bind(options.address)?;
        let (claim, bound) = (shared.claim(cluster).await?, shared.address);
        let tcp =
            transport::listen_on(shared.socket).map_err(|cause| port::failed(bound, cause))?;
        let host = advertise.filter(|_| bound.ip().is_unspecified()).map(transport::without_port);
        let url = format!("https://{}", transport::advertised(host, bound).await);
        let endpoint = HttpsEndpoint { url, fingerprint: certificate.fingerprint() };
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(certificate.0)));
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self { tcp, tls: Arc::new(config).into(), endpoint, _claim: claim })
    }

    /// Serves until the future is dropped, which closes the port and all its connections.
    pub async fn serve(self, api: Arc<Api>) {
        transport::accept_all(&self.tcp, |tcp, peer, disconnect| {
            let connection = api.limits.connect(peer.ip(), disconnect);
            run(api.clone(), connection, self.tls.clone(), tcp)
        })
        .await;
    }
}

async fn run(api: Arc<Api>, connection: Arc<Connection>, tls: TlsAcceptor, tcp: TcpStream) {
    let stayed_a_stranger = async {
        sleep(HANDSHAKE_TIMEOUT).await;
        if !connection.is_stranger() {
            std::future::pending::<()>().await;
        }
    };
    tokio::select! {
        () = connection.disconnect.cancelled() => {}
        () = stayed_a_stranger => {}
        served = Box::pin(serve(&api, &connection, tls, tcp)) => if let Err(error) = served {
            // Anyone can cause this, so it must not be able to fill a log.
            tracing::debug!(%error, "an HTTPS connection ended with an error");
        },
    }
}

async fn serve(
    api: &Api,
    connection: &Arc<Connection>,
    tls: TlsAcceptor,
    tcp: TcpStream,
) -> io::Result<()> {
    SockRef::from(&tcp).set_tcp_user_timeout(Some(STALLED_READER_TIMEOUT))?;
    let mut socket = Socket::new(tcp)?;
    socket.limit_handshake(true);
    let mut link = tls.accept(socket).await?;
    link.get_mut().0.limit_handshake(false);
    let service = service_fn(|request| async {
        Ok::<_, Infallible>(api.respond(connection, request).boxed().await)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        // The limit on the buffer alone lets a longer head through if one read brings all of it.
        .max_header_size(MAX_HEAD_BYTES)
        .max_buf_size(MAX_HEAD_BYTES)
        // An answer is queued and not copied, so it keeps its reservation until it is sent.
        .writev(true)
        .serve_connection(TokioIo::new(&mut link), service)
        .await
        .map_err(io::Error::other)?;
    let (mut socket, _) = link.into_inner();
    timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await.ok();
    Ok(())
}
