//! The delays, limits and faults that requests meet.

use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufRead, AsyncBufReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep, sleep_until},
};

/// The request rate is limited as by a token bucket that holds this much time.
const BURST: Duration = Duration::from_millis(100);
/// Timers fire late, so a link may catch up by this much.
const CATCH_UP: Duration = Duration::from_millis(10);
/// Connections take turns on a link in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;
/// A body of one packet does not wait for its turn, as under fair queueing.
const PACKET_BYTES: usize = 1500;
/// The longest delay in the tail, over the usual one.
const MAX_TAIL_FACTOR: f64 = 64.0;

#[derive(clap::Args)]
pub struct Conditions {
    /// Added to every request
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    /// The share of requests that wait longer: one in N of them for over N times the delay
    #[arg(long, default_value_t = 0.0)]
    tail_share: f64,
    /// The share of requests that stall
    #[arg(long, default_value_t = 0.0)]
    stall_share: f64,
    #[arg(long, default_value_t = 2000)]
    stall_ms: u64,
    /// Stall in the middle of the reply, and not before it
    #[arg(long)]
    stall_bodies: bool,
    /// Stall only requests with these methods
    #[arg(long, value_delimiter = ',')]
    stall_methods: Vec<String>,
    /// The speed of one connection
    #[arg(long)]
    connection_mb_s: Option<f64>,
    /// The speed of all connections together
    #[arg(long)]
    pub total_mb_s: Option<f64>,
    /// Reads beyond this rate are answered with 503
    #[arg(long)]
    pub max_requests_per_s: Option<f64>,
    /// The share of reads that are answered with 503 at any rate
    #[arg(long, default_value_t = 0.0)]
    refuse_share: f64,
    /// The share of bodies that come at --trickle-mb-s
    #[arg(long, default_value_t = 0.0)]
    trickle_share: f64,
    #[arg(long, default_value_t = 0.15)]
    trickle_mb_s: f64,
}

impl Conditions {
    pub fn refuses(&self) -> bool {
        rand::random_bool(self.refuse_share)
    }

    /// The delay before a reply, and the stall in its body.
    pub fn draw_delays(&self, method: &str) -> (Duration, Option<Duration>) {
        let factor = (self.tail_share / (1.0 - rand::random::<f64>())).clamp(1.0, MAX_TAIL_FACTOR);
        let delay = Duration::from_millis(self.delay_ms).mul_f64(factor);
        let is_struck =
            self.stall_methods.is_empty() || self.stall_methods.iter().any(|own| own == method);
        let stalls = is_struck && rand::random_bool(self.stall_share);
        let stall = stalls.then_some(Duration::from_millis(self.stall_ms));
        if self.stall_bodies { (delay, stall) } else { (delay + stall.unwrap_or_default(), None) }
    }

    pub fn draw_transfer<'a>(
        &self,
        stall: Option<Duration>,
        links: [&'a Limit; 2],
    ) -> Transfer<'a> {
        let trickles = rand::random_bool(self.trickle_share);
        let mb_s = if trickles { Some(self.trickle_mb_s) } else { self.connection_mb_s };
        Transfer { stall, trickles, bytes_per_s: mb_s.map(|mb_s| mb_s * 1e6), links: links.into() }
    }
}

/// A rate of requests or of bytes that several connections share.
pub struct Limit {
    per_s: Option<f64>,
    /// When all that was admitted so far would have passed at an even rate.
    busy_until: Mutex<Instant>,
}

impl Limit {
    pub fn new(per_s: Option<f64>) -> Self {
        Self { per_s, busy_until: Instant::now().into() }
    }

    /// Counts one request, unless it is beyond the rate.
    pub fn admits(&self) -> bool {
        let Some(per_s) = self.per_s else { return true };
        let (mut busy_until, now) = (self.busy_until.lock(), Instant::now());
        let is_admitted = *busy_until < now + BURST;
        if is_admitted {
            *busy_until = now.max(*busy_until) + Duration::from_secs_f64(1.0 / per_s);
        }
        is_admitted
    }

    /// Queues `bytes`, and returns when they will have passed.
    fn reserve(&self, bytes: usize) -> Option<Instant> {
        let takes = Duration::from_secs_f64(bytes as f64 / self.per_s?);
        let mut busy_until = self.busy_until.lock();
        *busy_until = (Instant::now() - CATCH_UP).max(*busy_until) + takes;
        Some(*busy_until)
    }
}

/// How one body is sent. By default nothing holds it back.
#[derive(Default)]
pub struct Transfer<'a> {
    stall: Option<Duration>,
    /// A body that trickles comes packet by packet, and so has no gaps.
    trickles: bool,
    bytes_per_s: Option<f64>,
    links: Vec<&'a Limit>,
}

impl Transfer<'_> {
    pub async fn send(
        mut self,
        mut body: impl AsyncBufRead + Unpin,
        client: &mut TcpStream,
        sent_bytes: &mut usize,
    ) -> Result<()> {
        let began = Instant::now();
        while let rest @ [_, ..] = body.fill_buf().await? {
            let is_by_packet = self.stall.is_some() || self.trickles;
            let len = rest.len().min(if is_by_packet { PACKET_BYTES } else { PIECE_BYTES });
            let total = *sent_bytes + len;
            let on_links = self.links.iter().filter_map(|link| link.reserve(len));
            let on_connection = self.bytes_per_s.map(|rate| total as f64 / rate);
            let due =
                on_links.chain(on_connection.map(|s| began + Duration::from_secs_f64(s))).max();
            if let Some(due) = due.filter(|&due| total > PACKET_BYTES && due > Instant::now()) {
                sleep_until(due).await;
            }
            client.write_all(&rest[..len]).await?;
            body.consume(len);
            *sent_bytes = total;
            if let Some(stall) = self.stall.take() {
                sleep(stall).await;
            }
        }
        Ok(())
    }
}
