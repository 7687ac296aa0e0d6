//! A proxy that makes an S3 server on this machine behave like a distant one.
//!
//! It delays every request, stalls a few, limits each connection's speed, and answers "slow down"
//! above a rate. It prints its port, and then its counts as JSON for each line on stdin.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use clap::Parser;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::Mutex as AsyncMutex,
    time::{Instant, sleep, sleep_until},
};

const SLOW_DOWN: &[u8] = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 36\r\n\r\n\
    <Error><Code>SlowDown</Code></Error>";
const METHODS: [&[u8]; 5] = [b"GET /", b"HEAD /", b"PUT /", b"POST /", b"DELETE /"];
/// The request rate is limited as by a token bucket that holds this much time.
const BURST: Duration = Duration::from_millis(100);

#[derive(Parser)]
struct Options {
    /// The real server
    server: SocketAddr,
    /// Added to every request
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    /// The share of requests that stall
    #[arg(long, default_value_t = 0.0)]
    stall_share: f64,
    #[arg(long, default_value_t = 2000)]
    stall_ms: u64,
    /// Stall in the middle of the reply, and not before it
    #[arg(long)]
    stall_bodies: bool,
    /// The speed of one connection
    #[arg(long)]
    connection_mb_s: Option<f64>,
    /// Reads beyond this rate are answered with 503
    #[arg(long)]
    max_requests_per_s: Option<f64>,
}

struct Proxy {
    options: Options,
    requests: AtomicU64,
    refused: AtomicU64,
    served_bytes: AtomicU64,
    /// When the requests admitted so far would have been admitted at an even rate.
    busy_until: Mutex<Instant>,
}

/// The two directions of one connection. Clients do not pipeline, so these take turns.
struct Connection {
    to_client: AsyncMutex<OwnedWriteHalf>,
    stalls_reply: AtomicBool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let proxy = Arc::new(Proxy {
        options: Options::parse(),
        requests: 0.into(),
        refused: 0.into(),
        served_bytes: 0.into(),
        busy_until: Instant::now().into(),
    });
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 1], 0).into())?;
    let listener = socket.listen(4096)?;
    println!("{}", listener.local_addr()?.port());
    tokio::spawn(proxy.clone().accept(listener));
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while lines.next_line().await?.is_some() {
        let counts = serde_json::json!({
            "requests": proxy.requests.load(Relaxed),
            "refused": proxy.refused.load(Relaxed),
            "served_bytes": proxy.served_bytes.load(Relaxed),
        });
        println!("{counts}");
    }
    Ok(())
}

impl Proxy {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(self.clone().relay(client));
        }
    }

    async fn relay(self: Arc<Self>, client: TcpStream) -> io::Result<()> {
        let server = TcpStream::connect(self.options.server).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let ((from_client, to_client), (from_server, to_server)) =
            (client.into_split(), server.into_split());
        let connection = Connection { to_client: to_client.into(), stalls_reply: false.into() };
        tokio::select! {
            ended = self.relay_requests(&connection, from_client, to_server) => ended,
            ended = self.relay_replies(&connection, from_server) => ended,
        }
    }

    async fn relay_requests(
        &self,
        connection: &Connection,
        mut from_client: OwnedReadHalf,
        mut to_server: OwnedWriteHalf,
    ) -> io::Result<()> {
        let (options, mut buffer) = (&self.options, vec![0; 64 << 10]);
        while let len @ 1.. = from_client.read(&mut buffer).await? {
            let method = METHODS.iter().position(|method| buffer[..len].starts_with(method));
            if let Some(method) = method {
                self.requests.fetch_add(1, Relaxed);
                let stalls = rand::random_bool(options.stall_share);
                connection.stalls_reply.store(stalls && options.stall_bodies, Relaxed);
                let stall_ms = if stalls && !options.stall_bodies { options.stall_ms } else { 0 };
                if options.delay_ms + stall_ms > 0 {
                    sleep(Duration::from_millis(options.delay_ms + stall_ms)).await;
                }
                if method == 0 && !self.admits() {
                    self.refused.fetch_add(1, Relaxed);
                    connection.to_client.lock().await.write_all(SLOW_DOWN).await?;
                    continue;
                }
            }
            to_server.write_all(&buffer[..len]).await?;
        }
        Ok(())
    }

    async fn relay_replies(
        &self,
        connection: &Connection,
        mut from_server: OwnedReadHalf,
    ) -> io::Result<()> {
        let (mut buffer, mut busy_until) = (vec![0; 256 << 10], Instant::now());
        while let len @ 1.. = from_server.read(&mut buffer).await? {
            let mut to_client = connection.to_client.lock().await;
            let mut reply = &buffer[..len];
            if connection.stalls_reply.swap(false, Relaxed) {
                to_client.write_all(reply.split_off(..len.min(2048)).unwrap_or_default()).await?;
                sleep(Duration::from_millis(self.options.stall_ms)).await;
            }
            to_client.write_all(reply).await?;
            self.served_bytes.fetch_add(len as u64, Relaxed);
            if let Some(mb_s) = self.options.connection_mb_s {
                // Timers fire late, so a connection may catch up by a few milliseconds.
                busy_until = busy_until.max(Instant::now() - Duration::from_millis(3))
                    + Duration::from_secs_f64(len as f64 / mb_s / 1e6);
                sleep_until(busy_until).await;
            }
        }
        Ok(())
    }

    fn admits(&self) -> bool {
        let Some(rate) = self.options.max_requests_per_s else { return true };
        let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
        let is_admitted = *busy_until < now + BURST;
        if is_admitted {
            *busy_until = now.max(*busy_until) + Duration::from_secs_f64(1.0 / rate);
        }
        is_admitted
    }
}
