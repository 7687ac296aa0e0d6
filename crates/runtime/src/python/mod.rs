//! Python child processes, which run users' functions outside the node (journal 141).
//!
//! ```text
//!   node ── socket: the code, then a line of JSON each way for each call ────► child
//!     └──── shared memory: the arguments and the results ─────────────────────┘
//! ```
//!
//! A child has the node's account, so this is no sandbox against hostile code. It keeps mistakes from
//! reaching the node: the kernel limits the child's memory, each call has a deadline, and the child's
//! process group ends with the node.

mod child;
mod footprint;
mod fork_server;
mod interpreter;
mod libraries;
mod pool;
mod shared_memory;

pub use self::{
    child::{ChildError, ChildSpec, PythonChild},
    fork_server::ForkServer,
    libraries::library_versions,
    pool::{PooledChild, PythonPool},
};
