//! The port, tried from outside over loopback.

use std::{io::ErrorKind, sync::Arc, time::Duration};

use gridshift_runtime::Host;
use gridshift_storage::Location;
use rand::{Rng, SeedableRng};
use rustls::sign::CertifiedKey;
use socket2::{SockFilter, SockRef};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{dialer::IDLE_CONNECTION_LIFETIME, *};
use crate::{
    NodeOptions, OsHost, Tokens,
    auth::{Credentials, Identity},
};

/// A deadline that only turns a hang into a failure.
const EVENTUALLY: Duration = Duration::from_mins(1);

/// Says who called and how much they sent, and echoes frames.
#[derive(Default)]
struct Echo {
    begun: Notify,
    resume: Notify,
    finished: Notify,
}

#[async_trait]
impl Service for Echo {
    async fn handle_call(&self, caller: Caller, _: crate::CallToken, request: Bytes) -> Bytes {
        if request == "wait" {
            self.begun.notify_one();
            self.resume.notified().await;
            self.finished.notify_one();
        }
        format!("{caller:?} {}", request.len()).into()
    }

    async fn serve_frames(&self, link: Box<dyn Stream>) {
        let (mut from, mut to) = tokio::io::split(link);
        tokio::io::copy(&mut from, &mut to).await.ok();
    }

    async fn serve_http(&self, mut link: Box<dyn Stream>, _: bool) {
        let mut method = [0; 3];
        if link.read_exact(&mut method).await.is_ok() {
            link.write_all(&method).await.ok();
        }
    }
}

struct TestNode {
    folder: TempDir,
    cluster: Location,
    address: String,
    echo: Arc<Echo>,
    serving: AbortOnDropHandle<()>,
}

impl TestNode {
    async fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), "127.0.0.1:0").await
    }

    async fn start_in(folder: TempDir, listen: &str) -> Self {
        let cluster = folder.path().join("cluster").to_str().unwrap().parse().unwrap();
        let defaults = NodeOptions::defaults_in(folder.path().join("scratch"), 1);
        let options = NodeOptions { listen: listen.parse().unwrap(), ..defaults };
        let (_, listener) = OsHost::for_node(&cluster, &options).await.unwrap();
        let (address, echo) = (listener.address(), Arc::new(Echo::default()));
        let serving = AbortOnDropHandle::new(tokio::spawn(listener.serve(echo.clone())));
        Self { folder, cluster, address, echo, serving }
    }

    async fn operator(&self) -> Arc<OsHost> {
        OsHost::for_client(&self.cluster, None).await.unwrap()
    }

    async fn user(&self, name: &str) -> Arc<OsHost> {
        let token = Tokens::of(&self.cluster).unwrap().create(name).await.unwrap();
        OsHost::for_client(&self.cluster, Some(token.reveal())).await.unwrap()
    }

    async fn called_by(&self, caller: &OsHost, len: usize) -> Result<Bytes, ErrorKind> {
        caller.call(&self.address, vec![0; len].into()).await.map_err(|error| error.kind())
    }

    async fn raw(&self) -> TcpStream {
        TcpStream::connect(&self.address).await.unwrap()
    }
}

async fn closed(mut link: impl Stream) {
    timeout(EVENTUALLY, link.read_to_end(&mut Vec::new())).await.unwrap().ok();
}

async fn echoes(link: std::io::Result<Box<dyn Stream>>) -> bool {
    let echoed = async {
        let mut link = link?;
        link.write_all(b"x").await?;
        link.flush().await?;
        link.read_u8().await
    };
    echoed.await.is_ok()
}

fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

#[tokio::test]
async fn calls_name_their_caller_and_have_the_callers_size_limit() {
    let node = TestNode::start().await;
    for (caller, name, limit) in [
        (node.operator().await, "Operator", 64 << 20),
        (node.user("ada").await, "User(\"ada\")", 1 << 20),
    ] {
        assert_eq!(node.called_by(&caller, limit + 1).await, Err(ErrorKind::InvalidInput));
        for len in [0, limit] {
            assert_eq!(node.called_by(&caller, len).await.unwrap(), format!("{name} {len}"));
        }
    }
}

#[tokio::test]
async fn frames_arrive_whole_and_in_order() {
    let node = TestNode::start().await;
    let link = node.operator().await.connect(&node.address).await.unwrap();
    let (mut from, mut to) = tokio::io::split(link);
    let sent = noise(1, (24 << 20) + 17);
    let mut received = vec![0; sent.len()];
    let sending = async {
        to.write_all(&sent).await?;
        to.flush().await
    };
    tokio::try_join!(sending, from.read_exact(&mut received)).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn a_link_for_frames_outlasts_a_full_socket() {
    let node = TestNode::start().await;
    let link = node.operator().await.connect(&node.address).await.unwrap();
    let (mut from, mut to) = tokio::io::split(link);
    let sent = vec![7; 128 << 20];
    let mut received = vec![0; sent.len()];
    let sending = async {
        to.write_all(&sent).await?;
        to.flush().await
    };
    // Until its echo is read, the node reads no more. This is what a slow owner's first bounds take.
    let receiving = async {
        tokio::time::sleep(Duration::from_secs(25)).await;
        from.read_exact(&mut received).await
    };
    tokio::try_join!(sending, receiving).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn a_user_sends_no_frames_and_is_cut_off_by_revocation() {
    let node = TestNode::start().await;
    let ada = node.user("ada").await;
    assert!(node.called_by(&ada, 1).await.is_ok());
    assert!(!echoes(ada.connect(&node.address).await).await);
    assert!(echoes(node.operator().await.connect(&node.address).await).await);

    Tokens::of(&node.cluster).unwrap().revoke("ada").await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(node.called_by(&ada, 1).await, Err(ErrorKind::PermissionDenied));
}

#[tokio::test]
async fn every_call_needs_its_own_token() {
    let node = TestNode::start().await;
    let token = Tokens::of(&node.cluster).unwrap().create("ada").await.unwrap();
    let credentials = Credentials::load(&node.cluster, Some(token.clone())).await.unwrap();
    let name = Identity::NAME.try_into().unwrap();
    let link = tls::connector(&credentials, AlpnProtocol::Calls).connect(name, node.raw().await);
    let (channel, connection) = grpc::Channel::over(Box::new(link.await.unwrap())).await.unwrap();
    tokio::spawn(futures::FutureExt::map(connection, drop));
    let call = async |token, len| {
        channel.clone().call(token, vec![0; len].into()).await.map_err(|error| error.kind())
    };
    assert!(call(Some(&token), 1).await.is_ok());
    assert_eq!(call(None, 1).await, Err(ErrorKind::PermissionDenied));
}

#[tokio::test]
async fn neither_another_identity_nor_the_public_certificate_passes_for_ours() {
    let (node, other) = (TestNode::start().await, TestNode::start().await);
    assert_eq!(
        node.called_by(&*other.operator().await, 1).await,
        Err(ErrorKind::ConnectionRefused)
    );

    let ours = Identity::load(&node.cluster).await.unwrap();
    let theirs = Identity::load(&other.cluster).await.unwrap().key;
    let forged = Arc::new(CertifiedKey::new(vec![ours.certificate.clone()], theirs.key.clone()));
    for key in [theirs, forged.clone()] {
        let impostor = Dialer::for_node(Identity { key, ..ours.clone() });
        assert!(impostor.call(&node.address, Bytes::new()).await.is_err());
        assert!(!echoes(impostor.link(&node.address).await).await);
    }

    // Nor does a user's token go to a server that has only copied the certificate.
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = port.local_addr().unwrap().to_string();
    let acceptor = tls::acceptor(&Identity { key: forged, ..ours });
    let ada = node.user("ada").await;
    let accept = async { acceptor.accept(port.accept().await.unwrap().0).await.map(drop) };
    let (accepted, called) = tokio::join!(accept, ada.call(&address, Bytes::new()));
    assert!(accepted.is_err() && called.is_err());
}

#[tokio::test]
async fn a_certificate_is_trusted_whatever_the_clock_says() {
    for years in [1990..1991, 2990..2991] {
        let folder = tempfile::tempdir().unwrap();
        let mut dated = rcgen::CertificateParams::default();
        dated.not_before = rcgen::date_time_ymd(years.start, 1, 1);
        dated.not_after = rcgen::date_time_ymd(years.end, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let file = tempfile::NamedTempFile::new_in(&folder).unwrap();
        std::fs::write(&file, dated.self_signed(&key).unwrap().pem() + &key.serialize_pem())
            .unwrap();
        std::fs::create_dir(folder.path().join("cluster")).unwrap();
        file.persist(folder.path().join("cluster/identity.pem")).unwrap();
        let node = TestNode::start_in(folder, "127.0.0.1:0").await;
        assert!(node.called_by(&*node.operator().await, 1).await.is_ok());
    }
}

#[tokio::test]
async fn a_stopped_node_is_refused_and_its_successor_is_reached() {
    let node = TestNode::start().await;
    let operator = node.operator().await;
    assert!(node.called_by(&operator, 1).await.is_ok());
    let link = operator.connect(&node.address).await.unwrap();
    node.serving.abort();
    closed(link).await;
    let refused =
        async { while node.called_by(&operator, 1).await != Err(ErrorKind::ConnectionRefused) {} };
    timeout(EVENTUALLY, refused).await.unwrap();

    let node = TestNode::start_in(node.folder, &node.address).await;
    assert!(node.called_by(&operator, 1).await.is_ok());
}

/// The connection stays cut off for good, as one that has backed off for minutes might as well be.
#[tokio::test]
async fn a_connection_that_was_cut_off_fails_its_call_and_holds_up_no_later_one() {
    const RETURN: u16 = 0x06;
    let node = TestNode::start().await;
    let operator = node.operator().await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let relay_until_called = async || {
        let (mut near, mut far) = (relay.accept().await.unwrap().0, node.raw().await);
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the relay broke"),
            () = node.echo.begun.notified() => near,
        }
    };
    let cut_off = async {
        let near = relay_until_called().await;
        let drop_every_packet = [SockFilter::new(RETURN, 0, 0, 0)];
        SockRef::from(&near).attach_filter(&drop_every_packet).unwrap();
        near
    };
    let waiting = timeout(EVENTUALLY, operator.call(&address, "wait".into()));
    let (outcome, _still_open) = tokio::join!(waiting, cut_off);
    assert!(outcome.unwrap().is_err());

    tokio::select! {
        outcome = operator.call(&address, "wait".into()) => panic!("it failed: {outcome:?}"),
        reached = timeout(EVENTUALLY, relay_until_called()) => drop(reached.unwrap()),
    }
}

#[tokio::test]
async fn calls_share_a_connection_which_closes_when_idle() {
    let node = TestNode::start().await;
    let operator = node.operator().await;
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let relay_one = async {
        let (mut near, mut far) = (relay.accept().await.unwrap().0, node.raw().await);
        tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
    };
    let calls = async {
        let calls = (0..300).map(|_| operator.call(&address, Bytes::new()));
        futures::future::try_join_all(calls).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(IDLE_CONNECTION_LIFETIME).await;
        tokio::time::resume();
    };
    timeout(IDLE_CONNECTION_LIFETIME + EVENTUALLY, async { tokio::join!(relay_one, calls) })
        .await
        .unwrap();
}

#[tokio::test]
async fn a_waiting_call_holds_up_no_other_and_is_finished_though_abandoned() {
    let node = TestNode::start().await;
    let operator = node.operator().await;
    tokio::select! {
        _ = operator.call(&node.address, "wait".into()) => panic!("it did not wait"),
        () = node.echo.begun.notified() => {}
    }
    assert!(node.called_by(&operator, 1).await.is_ok());
    node.echo.resume.notify_one();
    timeout(EVENTUALLY, node.echo.finished.notified()).await.unwrap();
}

#[tokio::test]
async fn plain_http_reaches_the_page_with_its_first_byte() {
    let node = TestNode::start().await;
    let mut browser = node.raw().await;
    browser.write_all(b"GET").await.unwrap();
    let mut answer = String::new();
    browser.read_to_string(&mut answer).await.unwrap();
    assert_eq!(answer, "GET");
}

#[tokio::test]
async fn garbage_outside_and_inside_tls_harms_no_other_connection() {
    let node = TestNode::start().await;
    let link = node.operator().await.connect(&node.address).await;
    let unauthenticated =
        Credentials::load(&node.cluster, format!("gst_{:064}", 0).parse().ok()).await;
    let connector = tls::connector(&unauthenticated.unwrap(), AlpnProtocol::Calls);
    let http2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    for seed in 0..50 {
        let secured = connector.connect(Identity::NAME.try_into().unwrap(), node.raw().await);
        let targets: [(Box<dyn Stream>, &[u8]); 3] = [
            (Box::new(secured.await.unwrap()), http2),
            (Box::new(node.raw().await), b"\x16\x03\x01\x10\x00\x01"),
            (Box::new(node.raw().await), b""),
        ];
        for (mut target, opening) in targets {
            target.write_all(&[opening, &noise(seed, 100_000)].concat()).await.ok();
            target.shutdown().await.ok();
            closed(target).await;
        }
    }
    assert!(echoes(link).await);
    assert!(node.called_by(&*node.operator().await, 1).await.is_ok());
}

#[tokio::test]
async fn stalled_unauthenticated_connections_lock_nobody_out_and_are_closed() {
    let node = TestNode::start().await;
    let link = node.operator().await.connect(&node.address).await;
    let ada = node.user("ada").await;
    let waiting = ada.call(&node.address, "wait".into());
    let flood = async {
        node.echo.begun.notified().await;
        let mut stalled = Vec::new();
        for _ in 0..listener::MAX_UNAUTHENTICATED_CONNECTIONS + 200 {
            let mut unauthenticated = node.raw().await;
            unauthenticated.write_all(b"\x16\x03").await.unwrap();
            stalled.push(unauthenticated);
        }
        assert!(node.called_by(&*node.operator().await, 1).await.is_ok());
        assert!(node.called_by(&*node.user("bo").await, 1).await.is_ok());
        futures::future::join_all(stalled.into_iter().map(closed)).await;
        node.echo.resume.notify_one();
    };
    // Authenticated connections outlast both the flood and the handshake's deadline.
    assert!(tokio::join!(waiting, flood).0.is_ok());
    assert!(echoes(link).await);
}

/// Opens connections that stall after `opening`, until the node evicts the first of them.
async fn flood_until_closed(node: &TestNode, opening: &[u8]) -> Vec<TcpStream> {
    let mut flood = Vec::new();
    for _ in 0..listener::MAX_UNAUTHENTICATED_CONNECTIONS + 2 {
        flood.push(node.raw().await);
        flood.last_mut().unwrap().write_all(opening).await.unwrap();
    }
    closed(flood.remove(0)).await;
    flood
}

#[tokio::test]
async fn a_flood_from_its_own_address_evicts_no_node_in_the_middle_of_its_handshake() {
    let node = TestNode::start().await;
    // A blocking task keeps a paused clock from advancing, so no deadline passes on a busy machine.
    let (_until_the_end, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    tokio::time::pause();
    let identity = Identity::load(&node.cluster).await.unwrap();
    let tcp = node.raw().await;
    let proof = node_proof::NodeProof::new(&identity);
    let name = proof.server_name(tcp.local_addr().unwrap(), tcp.peer_addr().unwrap());
    let connector = tls::connector(&Credentials::Operator(identity), AlpnProtocol::Frames);
    tcp.writable().await.unwrap();
    let mut handshake = connector.connect(name.clone().try_into().unwrap(), tcp);
    assert!(futures::poll!(&mut handshake).is_pending());

    // The flood has seen the proof, and repeats it.
    let _flood =
        flood_until_closed(&node, &[b"\x16\x03\x01\x02\x00", name.as_bytes()].concat()).await;
    assert!(echoes(handshake.await.map(|link| Box::new(link) as _)).await);
}

#[tokio::test]
async fn a_long_handshake_is_cut_off_before_its_deadline() {
    let node = TestNode::start().await;
    let (mut older, mut long) = (node.raw().await, node.raw().await);
    let opening = b"\x16\x03\x01\x40\x00";
    older.write_all(opening).await.unwrap();
    long.write_all(&[&opening[..], &[1; 5000]].concat()).await.unwrap();
    closed(long).await;
    assert!(node.called_by(&*node.operator().await, 1).await.is_ok());
    assert_eq!(older.try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}
