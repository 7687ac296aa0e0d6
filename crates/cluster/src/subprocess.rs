//! The entry point of a node's sandboxed subprocesses.

use std::io;

use gridshift_runtime::{Rpc, subprocess};
use gridshift_shuffle::SourceCheck;

use crate::coordinator::jobs::PlanRequest;

/// Handles the one request on stdin. It limits the whole process, which must do nothing else.
pub fn run_subprocess() -> io::Result<()> {
    let request = subprocess::receive()?;
    if let Some(planning) = PlanRequest::decode_request(&request) {
        return subprocess::respond(&planning);
    }
    subprocess::respond(&SourceCheck::decode_request(&request).ok_or(io::ErrorKind::InvalidData)?)
}
