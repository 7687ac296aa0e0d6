//! A node's budgets: what was asked for, and otherwise its share of the machine.

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, time::Duration};

use bytesize::ByteSize;
use clap::Args;
use gridshift_cluster::{HttpsOptions, NodeOptions, Queueing, Sharing};
use gridshift_tuning::Tuning;

#[derive(Args, Clone, Default, PartialEq)]
#[command(next_help_heading = "Each node")]
pub struct NodeArgs {
    /// Memory, above what an idle node takes, at least 40MiB [default: its share of 70% of the
    /// machine's or the cgroup's]
    #[arg(long, value_name = "SIZE", value_parser = memory_budget)]
    pub memory: Option<ByteSize>,
    /// A local folder, in which each node keeps its spill in a folder of its own [default:
    /// $TMPDIR]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// The limit on spill, such as 100GiB [default: its share of 80% of the free space]
    #[arg(long, value_name = "SIZE")]
    pub scratch_budget: Option<ByteSize>,
    /// How many nodes share the disk under --scratch, if another program starts them
    #[arg(long, hide = true)]
    pub scratch_sharers: Option<usize>,
    /// Disk under --scratch for input chunks that are kept between jobs, apart from spill [default:
    /// 0]
    #[arg(long, value_name = "SIZE")]
    pub local_cache: Option<ByteSize>,
    /// Threads that read and compute [default: its share of the cores]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Where to listen; port 0 is any free one [default: 127.0.0.1:0, unless on Slurm or Dask]
    #[arg(long, value_name = "ADDR:PORT")]
    pub listen: Option<SocketAddr>,
    /// The name or address by which the others reach it
    #[arg(long, value_name = "HOST")]
    pub advertise: Option<String>,
    /// How long a node may be silent before its work is moved [default: 4s]
    #[arg(long, value_name = "TIME", value_parser = silence)]
    pub silence: Option<Duration>,
    /// The most that results kept for reuse may take under CLUSTER, over all nodes; 0 keeps none
    /// [default: 32GiB]
    #[arg(long, value_name = "SIZE")]
    pub cache: Option<ByteSize>,
    /// The space in CLUSTER for each remote user's results of `compute` and `to_netcdf` [default: 16GiB]
    #[arg(long, value_name = "SIZE")]
    pub temporary_space: Option<ByteSize>,
    /// How long an input file must have been unchanged before its timestamp is trusted; until then
    /// it is checked by its contents, and --local-cache does not keep it [default: 10s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub settle_time: Option<Duration>,
    /// Serve jobs in order of arrival [default: short jobs first, with a fair share for each user]
    #[arg(long)]
    pub first_come_first_served: bool,
    /// Serve the API for remote clients, and the status page, over HTTPS. Nodes on one machine
    /// share the port [default: off]
    #[arg(long, value_name = "ADDR:PORT")]
    pub https: Option<SocketAddr>,
    /// The site's certificate for --https, and then its chain, in PEM [default: the cluster's own,
    /// which clients know by its fingerprint]
    #[arg(long, value_name = "FILE", requires_all = ["https", "https_key"], value_parser = absolute)]
    pub https_certificate: Option<PathBuf>,
    /// The private key of that certificate, in PEM
    #[arg(long, value_name = "FILE", requires = "https_certificate", value_parser = absolute)]
    pub https_key: Option<PathBuf>,
}

/// A launcher may start nodes in another folder.
fn absolute(path: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(path)
}

fn memory_budget(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    NodeOptions::check_memory(size.0).map(|()| size).map_err(|error| error.to_string())
}

impl NodeArgs {
    /// The options of each node, when this machine is shared by `nodes` of them.
    pub fn resolve(&self, nodes: usize) -> NodeOptions {
        let default = match &self.scratch {
            Some(dir) => NodeOptions::defaults_in(dir.clone(), nodes),
            None => NodeOptions::defaults(nodes),
        };
        let local_cache_bytes = self.local_cache.map_or(0, |size| size.0);
        let sharers = self.scratch_sharers.unwrap_or(nodes);
        let scratch_bytes = self.scratch_budget.map_or_else(
            || NodeOptions::default_scratch_bytes(&default.scratch_dir, sharers, local_cache_bytes),
            |size| size.0,
        );
        NodeOptions {
            memory_bytes: self.memory.map_or(default.memory_bytes, |size| size.0),
            scratch_dir: default.scratch_dir,
            scratch_bytes,
            local_cache_bytes,
            threads: self.threads.map_or(default.threads, usize::from),
            listen: self.listen.unwrap_or(default.listen),
            advertise: self.advertise.clone(),
            is_private: false,
            https: self.https.map(|address| HttpsOptions {
                address,
                site_certificate: self.https_certificate.clone().zip(self.https_key.clone()),
            }),
            peer_timeout: self.silence.unwrap_or(default.peer_timeout),
            sharing: Sharing {
                queueing: if self.first_come_first_served {
                    Queueing::Arrival
                } else {
                    Queueing::Fair
                },
                cache_bytes: self.cache.map_or(default.sharing.cache_bytes, |size| size.0),
                temporary_bytes: self
                    .temporary_space
                    .map_or(default.sharing.temporary_bytes, |size| size.0),
                tuning: Tuning::from_env().expect("main has checked the overrides"),
                settle_time: self.settle_time.unwrap_or(default.sharing.settle_time),
            },
        }
    }

    /// The options that were given, to pass on to `gridshift node`.
    pub fn to_arguments(&self) -> Vec<String> {
        let text_of = |path: &Option<PathBuf>| Some(path.as_ref()?.display().to_string());
        [
            ("memory", self.memory.map(|size| size.0.to_string())),
            ("scratch", text_of(&self.scratch)),
            ("scratch-budget", self.scratch_budget.map(|size| size.0.to_string())),
            ("local-cache", self.local_cache.map(|size| size.0.to_string())),
            ("threads", self.threads.map(|threads| threads.to_string())),
            ("listen", self.listen.map(|address| address.to_string())),
            ("advertise", self.advertise.clone()),
            ("silence", self.silence.map(|time| format!("{}ms", time.as_millis()))),
            ("settle-time", self.settle_time.map(|time| format!("{}ms", time.as_millis()))),
            ("cache", self.cache.map(|size| size.0.to_string())),
            ("https", self.https.map(|address| address.to_string())),
            ("https-certificate", text_of(&self.https_certificate)),
            ("https-key", text_of(&self.https_key)),
            ("temporary-space", self.temporary_space.map(|size| size.0.to_string())),
        ]
        .into_iter()
        .filter_map(|(name, value)| Some([format!("--{name}"), value?]))
        .flatten()
        .chain(self.first_come_first_served.then(|| "--first-come-first-served".to_owned()))
        .collect()
    }
}

/// With much less, a node would take itself for lost again and again.
fn silence(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(time) if time < Duration::from_millis(10) => Err("it must be at least 10ms".into()),
        parsed => parsed.map_err(|error| error.to_string()),
    }
}

impl From<&NodeOptions> for NodeArgs {
    fn from(options: &NodeOptions) -> Self {
        let https = options.https.as_ref();
        let (https_certificate, https_key) =
            https.and_then(|https| https.site_certificate.clone()).unzip();
        Self {
            memory: Some(ByteSize(options.memory_bytes)),
            scratch: Some(options.scratch_dir.clone()),
            scratch_budget: Some(ByteSize(options.scratch_bytes)),
            scratch_sharers: None,
            local_cache: Some(ByteSize(options.local_cache_bytes)),
            threads: NonZeroUsize::new(options.threads),
            listen: Some(options.listen),
            advertise: options.advertise.clone(),
            silence: Some(options.peer_timeout),
            cache: Some(ByteSize(options.sharing.cache_bytes)),
            temporary_space: Some(ByteSize(options.sharing.temporary_bytes)),
            settle_time: Some(options.sharing.settle_time),
            first_come_first_served: options.sharing.queueing == Queueing::Arrival,
            https: https.map(|https| https.address),
            https_certificate,
            https_key,
        }
    }
}

#[test]
fn a_node_may_not_count_as_lost_at_once() {
    assert!(silence("0s").is_err());
    assert_eq!(silence("400ms"), Ok(Duration::from_millis(400)));
}
