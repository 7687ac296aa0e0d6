//! An S3 server on this machine that behaves like a distant one.
//!
//! It serves the bucket `archive` from memory, and passes requests for other buckets on to a real
//! server. It delays every request, limits bytes and requests, and can stall, refuse or trickle.
//! It prints its ports. Then, for each line on stdin, it prints the requests that have ended since
//! the last line, as JSON. It listens only on loopback, and checks no signatures.

mod archive;
mod conditions;
mod http;

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};

use crate::{
    archive::Archive,
    conditions::{Conditions, Limit, Transfer},
    http::{Reply, Request, Stream},
};

#[derive(Parser)]
struct Options {
    /// A real server for all buckets but `archive`
    #[arg(long)]
    server: Option<SocketAddr>,
    /// The objects of `archive`, one to a line: a key, a tab and a file. With another tab and
    /// `near`, the object is served at once. Other buckets then get only the delays
    #[arg(long)]
    objects: Option<PathBuf>,
    /// How many more ports to listen on, each behind a slow link of its own
    #[arg(long, default_value_t = 0)]
    slow_links: usize,
    #[arg(long, default_value_t = 1.25)]
    slow_link_mb_s: f64,
    #[command(flatten)]
    conditions: Conditions,
}

/// When a request began and ended, its method and target, and then its `Outcome`.
type Record = (f64, f64, String, String, u16, usize, usize);

/// How far a reply got. The client may leave at any moment.
#[derive(Default)]
struct Outcome {
    status: u16,
    body_bytes: usize,
    sent_bytes: usize,
}

struct Store {
    options: Options,
    archive: Option<Archive>,
    /// The limits on all clients' requests and bytes together.
    requests: Limit,
    link: Limit,
    log: Mutex<Vec<Record>>,
}

struct Connection {
    store: Arc<Store>,
    client: Stream,
    /// Opened by the first request that is passed on.
    server: Option<Stream>,
    /// The link of the port that the client came to.
    own_link: Arc<Limit>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let store = Arc::new(Store {
        archive: options.objects.as_deref().map(Archive::load).transpose()?,
        requests: Limit::new(options.conditions.max_requests_per_s),
        link: Limit::new(options.conditions.total_mb_s.map(|mb_s| mb_s * 1e6)),
        log: Mutex::default(),
        options,
    });
    let mut ports = Vec::new();
    for number in 0..=store.options.slow_links {
        let socket = TcpSocket::new_v4()?;
        socket.bind(([127, 0, 0, 1], 0).into())?;
        let listener = socket.listen(4096)?;
        ports.push(listener.local_addr()?.port());
        let own_link = Limit::new((number > 0).then_some(store.options.slow_link_mb_s * 1e6));
        tokio::spawn(accept(store.clone(), listener, own_link.into()));
    }
    println!("{ports:?}");
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while lines.next_line().await?.is_some() {
        let records = std::mem::take(&mut *store.log.lock());
        println!("{}", serde_json::to_string(&records)?);
    }
    Ok(())
}

async fn accept(store: Arc<Store>, listener: TcpListener, own_link: Arc<Limit>) {
    loop {
        let client = match listener.accept().await.and_then(|(client, _)| http::buffered(client)) {
            Ok(client) => client,
            Err(error) => {
                eprintln!("distant-store cannot accept a connection: {error}");
                std::process::exit(1);
            }
        };
        let (store, own_link) = (store.clone(), own_link.clone());
        tokio::spawn(Connection { store, client, server: None, own_link }.serve());
    }
}

fn unix_time_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

impl Connection {
    /// Clients drop connections when they are killed, and when a hedged request loses. So errors
    /// of sockets are not reported.
    async fn serve(mut self) {
        while let Ok(request) = Request::read(&mut self.client).await {
            let (began, mut outcome) = (unix_time_s(), Outcome::default());
            let answered = self.answer(&request, &mut outcome).await;
            let Request { method, target, .. } = request;
            let Outcome { status, body_bytes, sent_bytes } = outcome;
            let record = (began, unix_time_s(), method, target, status, body_bytes, sent_bytes);
            self.store.log.lock().push(record);
            if let Err(error) = answered {
                if !error.is::<std::io::Error>() {
                    eprintln!("distant-store: {error:#}");
                }
                return;
            }
        }
    }

    async fn answer(&mut self, request: &Request, outcome: &mut Outcome) -> Result<()> {
        let (store, conditions) = (&*self.store, &self.store.options.conditions);
        let own_reply = store.archive.as_ref().and_then(|archive| archive.answer(request));
        let is_near = own_reply.as_ref().is_some_and(|reply| reply.is_near);
        let is_limited =
            own_reply.is_some() && !is_near || store.archive.is_none() && request.method == "GET";
        let is_refused = is_limited && (conditions.refuses() || !store.requests.admits());
        let (delay, body_stall) = conditions.draw_delays(&request.method);
        if !is_near && !delay.is_zero() {
            sleep(delay).await;
        }
        let transfer = if is_limited && !is_refused {
            conditions.draw_transfer(body_stall, [&store.link, &self.own_link])
        } else {
            Transfer::default()
        };
        let client = self.client.get_mut();
        if let Some(reply) = is_refused.then(|| Reply::error(503, "SlowDown")).or(own_reply) {
            let body = if request.method == "HEAD" { &[] } else { &*reply.body };
            (outcome.status, outcome.body_bytes) = (reply.status, body.len());
            client.write_all(reply.head().as_bytes()).await?;
            return transfer.send(body, client, &mut outcome.sent_bytes).await;
        }
        let server = if let Some(server) = &mut self.server {
            server
        } else {
            let address = store.options.server.context("other buckets need --server")?;
            self.server.insert(http::buffered(TcpStream::connect(address).await?)?)
        };
        server.write_all(&request.bytes).await?;
        let (head, status, body_bytes) = http::read_reply_head(server, request).await?;
        (outcome.status, outcome.body_bytes) = (status, body_bytes);
        client.write_all(&head).await?;
        transfer.send(server.take(body_bytes as u64), client, &mut outcome.sent_bytes).await?;
        ensure!(outcome.sent_bytes == body_bytes, "the server cut a reply short");
        Ok(())
    }
}
