//! This machine's name, which tells local nodes from remote ones.

/// The name of this machine, as a node on it would report it.
pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
