//! What the port costs, over loopback: `cargo bench -p gridshift-cluster --bench transport`.
//!
//! Each end runs on one thread, whose own CPU time is what is reported.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use gridshift_cluster::{Caller, NodeOptions, OsHost, Service};
use gridshift_runtime::{Host, Stream};
use gridshift_storage::Location;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::{Builder, Runtime},
};

const FRAME_BYTES: usize = 1 << 20;
const FRAMES: usize = 4000;
const LINKS: usize = 200;
const NODES: u32 = 1000;
const HEARTBEATS: u32 = 10;

/// Holds each heartbeat for a second, and acknowledges each frame.
struct Sink;

#[async_trait]
impl Service for Sink {
    async fn handle_call(
        &self,
        _: Caller,
        _: gridshift_cluster::CallToken,
        request: Bytes,
    ) -> Bytes {
        tokio::time::sleep(Duration::from_secs(1)).await;
        request
    }

    async fn serve_frames(&self, mut link: Box<dyn Stream>) {
        while link.read_u8().await.is_ok() {
            // Only frames that are arriving take memory here, as in an owner.
            let mut frame = vec![0; FRAME_BYTES - 1];
            while link.read_exact(&mut frame).await.is_ok() && frame[0] == MORE {
                link.read_u8().await.ok();
            }
            link.write_u8(0).await.ok();
            link.flush().await.ok();
        }
    }

    /// The page's connection is plain TCP, which makes it the yardstick.
    async fn serve_http(&self, link: Box<dyn Stream>, _: bool) {
        self.serve_frames(link).await;
    }
}

/// The byte that fills every frame but the last. It is a capital, to pass for HTTP.
const MORE: u8 = b'M';

async fn send(link: &mut dyn Stream, frames: usize) -> Result<()> {
    let mut frame = vec![MORE; FRAME_BYTES];
    for left in (0..frames).rev() {
        frame[1] = if left == 0 { 0 } else { MORE };
        link.write_all(&frame).await?;
        link.flush().await?;
    }
    link.read_u8().await?;
    Ok(())
}

fn thread_cpu_s() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn resident_kb() -> Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("no VmRSS")?;
    Ok(line.trim_end_matches("kB").trim().parse()?)
}

struct Bench {
    node: Runtime,
    cluster: Location,
    address: String,
}

impl Bench {
    async fn node_cpu_s(&self) -> Result<f64> {
        Ok(self.node.spawn(async { thread_cpu_s() }).await?)
    }

    async fn throughput(&self, name: &str, mut link: Box<dyn Stream>) -> Result<()> {
        let (sender_s, receiver_s) = (thread_cpu_s(), self.node_cpu_s().await?);
        send(&mut link, FRAMES).await?;
        let gb = (FRAMES * FRAME_BYTES) as f64 / 1e9;
        let sent = gb / (thread_cpu_s() - sender_s);
        let received = gb / (self.node_cpu_s().await? - receiver_s);
        println!("{name}: {sent:.2} GB sent and {received:.2} GB received for a core-second");
        Ok(())
    }

    async fn quiet_links(&self, machine: &OsHost) -> Result<()> {
        let before_kb = resident_kb()?;
        let mut links = Vec::new();
        for _ in 0..LINKS {
            let mut link = machine.connect(&self.address).await?;
            send(&mut link, 2).await?;
            links.push(link);
        }
        let each_kb = (resident_kb()? - before_kb) / LINKS as f64;
        println!("a quiet link: {each_kb:.0} kB, both ends together");
        Ok(())
    }

    async fn heartbeats(&self) -> Result<()> {
        let before_kb = resident_kb()?;
        let nodes =
            try_join_all((0..NODES).map(|_| OsHost::for_client(&self.cluster, None))).await?;
        let beat = async |times| {
            let start_s = self.node_cpu_s().await?;
            try_join_all(nodes.iter().zip(0..).map(async |(node, place)| {
                tokio::time::sleep(Duration::from_secs(1) * place / NODES).await;
                for _ in 0..times {
                    node.call(&self.address, vec![0; 200].into()).await?;
                }
                anyhow::Ok(())
            }))
            .await?;
            anyhow::Ok((self.node_cpu_s().await? - start_s) / f64::from(times))
        };
        println!("{NODES} nodes connect: {:.2} core-seconds at the coordinator", beat(1).await?);
        println!(
            "a heartbeat a second from each: {:.1}% of a core",
            100.0 * beat(HEARTBEATS).await?
        );
        println!(
            "their channels: {:.0} MB, both ends together",
            (resident_kb()? - before_kb) / 1e3
        );
        Ok(())
    }

    async fn run(&self) -> Result<()> {
        println!("an idle node and this program: {:.1} MB", resident_kb()? / 1e3);
        let machine = OsHost::for_client(&self.cluster, None).await?;
        for _ in 0..3 {
            self.throughput("TCP", Box::new(TcpStream::connect(&self.address).await?)).await?;
            self.throughput("TLS", machine.connect(&self.address).await?).await?;
        }
        self.quiet_links(&machine).await?;
        self.heartbeats().await
    }
}

fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let cluster: Location = folder.path().to_string_lossy().parse()?;
    let node = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    // The heartbeats come from clients, of which a small node lets few stay connected.
    let options =
        NodeOptions { memory_bytes: 4 << 30, ..NodeOptions::defaults_in(folder.path().into(), 1) };
    let (_machine, listener) = node.block_on(OsHost::for_node(&cluster, &options))?;
    let address = listener.address();
    node.spawn(listener.serve(Arc::new(Sink)));
    let bench = Bench { node, cluster, address };
    Builder::new_current_thread().enable_all().build()?.block_on(bench.run())
}
