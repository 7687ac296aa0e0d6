use crate::value::units::*;

section! {
    /// Membership, election, connections and the status page.
    pub struct ClusterTuning {
        // Heartbeats.
        /// In a larger cluster than this, idle nodes' heartbeat interval grows with its size
        /// (journal 020).
        idle_heartbeat_nodes: usize = 125, 1..=1_000_000;
        /// In a larger cluster than this, busy nodes' heartbeat interval grows with its size
        /// (journal 020).
        busy_heartbeat_nodes: usize = 500, 1..=1_000_000;
        /// Heartbeat intervals grow no further beyond this many nodes (journal 020).
        max_heartbeat_scaling_nodes: usize = 1000, 1..=10_000;
        /// This many nodes keep the short heartbeat interval, so that even an idle cluster soon
        /// replaces a lost coordinator (journal 020).
        frequent_heartbeat_nodes: usize = 4, 0..=1000;

        // Election.
        /// A lease expires after this many missed renewals if its holder's port is closed. A guess.
        missed_renewals_if_refused: u32 = 2, 2..=1000;
        /// A lease expires after this many missed renewals if its holder's machine is unreachable
        /// (journal 026).
        missed_renewals_if_unreachable: u32 = 4, 2..=1000;
        /// A lease expires after this many missed renewals if its holder only does not respond
        /// (journal 026).
        missed_renewals_if_silent: u32 = 6, 2..=1000;
        /// A lease that is damaged, or of another version, expires after this many missed renewals.
        /// It is the longest wait, so that nodes which can read it take over first. A guess.
        missed_renewals_if_unusable: u32 = 12, 2..=1000;
        /// How many old leases are kept, so that a slow candidate cannot create one again. A guess.
        kept_lease_terms: u64 = 8, 2..=1000;
        /// How many other nodes a coordinator asks whether a store that denies it admits them
        /// (journal 026).
        store_access_sample_nodes: usize = 8, 1..=1000;

        // The coordinator.
        /// How many job records a new coordinator reads at once. A guess.
        concurrent_job_recoveries: usize = 16, 1..=256;
        /// How many endings are read at once, to decide which old ones to remove. A guess.
        concurrent_ending_reads: usize = 16, 1..=256;
        /// How many of the users' submissions are planned at once, and how many of the operator's.
        /// A guess.
        concurrent_submissions: usize = 8, 1..=64;
        /// How often the planner waits for memory before a job is turned away. A fault may use up
        /// one wait, and must cost a user only time. A guess.
        planner_memory_waits: u32 = 6, 1..=100;
        /// A new coordinator refuses no job for its size for this long, since nodes that started
        /// with it may not have reported yet (journal 045).
        node_discovery_wait: Duration = secs(1), secs(0)..=secs(60);
        /// How long the coordinator holds a client's request before it tells the client to ask
        /// again. A guess.
        max_request_wait: Duration = secs(1), millis(500)..=secs(2);
        /// How often a client that watches a running job gets its status. A guess.
        watch_interval: Duration = millis(250), millis(1)..=millis(400);
        /// How many faults `status` shows. A guess.
        recent_faults: usize = 50, 1..=1000;
        /// How many ended jobs `status` shows. A guess.
        recent_endings: usize = 50, 1..=1000;

        // The client.
        /// The deadline of a client's call. It must exceed `max_request_wait`. A guess.
        client_rpc_timeout: Duration = secs(3), secs(3)..=secs(600);
        /// The first pause before a client repeats a call. It doubles each time. A guess.
        min_client_backoff: Duration = millis(2), millis(1)..=secs(10);
        /// The longest pause before a client repeats a call. A guess.
        max_client_backoff: Duration = millis(200), millis(1)..=secs(10);
        /// A client concludes that no node runs once the lease has not changed for this long.
        /// A guess.
        stale_lease_age: Duration = secs(5), secs(1)..=secs(600);
        /// How often a client reads the lease while it waits for that. A guess.
        lease_poll_interval: Duration = millis(100), millis(1)..=secs(10);
        /// The deadline for a page of a timeline, which may share a slow link with the job's
        /// frames. A guess.
        trace_timeout: Duration = secs(20), secs(1)..=secs(600);

        // Connections.
        /// The deadline of a TCP connect. TCP repeats its first packet after 1 s and 3 s, and then
        /// not until 7 s, so it is better to start afresh. A guess.
        connect_timeout: Duration = secs(4), millis(100)..=secs(600);
        /// A connection for calls is closed when it has not been used for this long. A guess.
        idle_connection_lifetime: Duration = secs(30), secs(1)..=secs(3600);
        /// How long a node waits for its own host name to be resolved. A guess.
        name_lookup_timeout: Duration = secs(2), millis(1)..=secs(600);
        /// The pause after a connection could not be accepted. A guess.
        accept_backoff: Duration = millis(100), millis(1)..=secs(10);
        /// How much is encrypted for one system call. Each write wakes the peer (journal 036).
        tls_write_bytes: usize = 256 << 10, 16 << 10..=16 << 20;
        /// How much is read from a socket at once. rustls asks for only 4 KiB (journal 009).
        socket_read_bytes: usize = 64 << 10, 4 << 10..=16 << 20;
        /// The HTTP/2 flow-control window of a call between nodes. A guess.
        rpc_window_bytes: u32 = 4 << 20, 64 << 10..=256 << 20;
        /// How long a waiting call is silent before it sends an HTTP/2 ping, by which the kernel can
        /// notice a partition. It is longer than any heartbeat interval (journal 009).
        ping_interval: Duration = secs(10), secs(1)..=secs(600);
        /// The deadline of a ping. Only a paused process takes this long (journal 009).
        ping_timeout: Duration = secs(20), secs(1)..=secs(600);
        /// `TCP_USER_TIMEOUT` for calls: how long sent data may go unacknowledged (journal 009).
        rpc_ack_timeout: Duration = secs(5), secs(1)..=secs(600);
        /// `TCP_USER_TIMEOUT` for frames: how long sent data may go unacknowledged (journal 009).
        frame_ack_timeout: Duration = secs(20), secs(1)..=secs(600);
        /// How long a connection is idle before TCP sends keepalive probes. A guess.
        tcp_keepalive_idle: Duration = secs(10), secs(1)..=secs(3600);
        /// The time between TCP keepalive probes. A guess.
        tcp_keepalive_interval: Duration = secs(2), secs(1)..=secs(600);

        // The status page.
        /// How often the status page and the metrics sample the coordinator (journal 015).
        dashboard_sample_interval: Duration = secs(1), millis(100)..=secs(60);
        /// How many samples the throughput chart shows. A guess.
        dashboard_samples: usize = 600, 2..=10_000;
        /// The memory for thumbnails that have been read. A guess.
        thumbnail_cache_bytes: usize = 4 << 20, 0..=64 << 20;
        /// After reading a thumbnail, the node pauses this many times as long (journal 015).
        thumbnail_pause_factor: u32 = 4, 0..=1000;
        /// How long either side of a connection waits for the other to authenticate. A guess.
        handshake_timeout: Duration = secs(10), millis(1)..=secs(3600);
        /// How long the status page waits for the headers of a request. A guess.
        http_header_timeout: Duration = secs(5), millis(1)..=secs(3600);
        /// A connection to the status page is closed after this long. A guess.
        max_http_connection_lifetime: Duration = secs(60), millis(1)..=secs(3600);
        /// No node votes against a coordinator until that has renewed its lease more often than
        /// this. Before then it may still be busy with the nodes' handshakes. A guess.
        renewals_before_voting: u64 = 2, 0..=100;
    }
}
