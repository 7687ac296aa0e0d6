use crate::value::units::*;

section! {
    /// The command line: starting and stopping nodes, their logs, and fetching a trace.
    pub struct ClientTuning {
        /// How long local nodes have to join their cluster. A guess.
        local_start_timeout: Duration = secs(120), millis(1)..=secs(3600);
        /// How long the private nodes of a `run` have to exit before they are killed. A guess.
        local_stop_timeout: Duration = secs(5), millis(1)..=secs(3600);
        /// How long nodes have to join, from the start of their Slurm job. The wait in the queue
        /// has no limit. A guess.
        slurm_join_timeout: Duration = secs(30), millis(1)..=secs(3600);
        /// How long a stopping node tries to deregister. It must exit even if the network or the
        /// store is down. A guess.
        deregister_timeout: Duration = secs(3), millis(1)..=secs(3600);
        /// The timeout for looking up the status page's address, which is optional and must not add
        /// a whole `--patience` to a wait. A guess.
        page_lookup_timeout: Duration = secs(3), millis(1)..=secs(3600);
        /// How long a client that has lost its cluster reads DEST to say what is committed. A
        /// guess.
        verify_timeout: Duration = secs(10), millis(1)..=secs(3600);
        /// How long `down` tries to connect to a remote node before it takes the node for stopped.
        /// A guess.
        probe_timeout: Duration = secs(2), millis(1)..=secs(3600);
        /// How often `--trace` fetches each node's events. A guess.
        trace_fetch_interval: Duration = millis(200), millis(1)..=secs(3600);
        /// How often `--trace` looks for new nodes. A guess.
        trace_list_interval: Duration = secs(1), millis(1)..=secs(3600);
        /// How long `--trace` waits for the nodes' last events after the job has ended. A guess.
        trace_drain_timeout: Duration = secs(5), millis(1)..=secs(3600);
        /// How often a node checks whether its log is due for rotation. A guess.
        log_check_interval: Duration = secs(5), millis(1)..=secs(3600);
        /// How often a `run` checks whether all its private nodes have exited. A guess.
        local_exit_poll_interval: Duration = millis(100), millis(1)..=secs(3600);
        /// How often a starting local node is checked for having exited. A guess.
        local_start_poll_interval: Duration = millis(50), millis(1)..=secs(3600);
        /// The shortest pause between two queries to Slurm. A guess.
        min_slurm_poll_interval: Duration = millis(250), millis(1)..=secs(3600);
        /// The longest pause between two queries to Slurm. A guess.
        max_slurm_poll_interval: Duration = secs(10), millis(1)..=secs(3600);
    }
}
