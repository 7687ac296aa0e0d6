//! The entry point of a node's sandboxed subprocesses.

mod decoder;

use std::io;

use gridshift_runtime::{Rpc, subprocess};
use gridshift_shuffle::SourceCheck;

pub(crate) use self::decoder::read_in_child;
use crate::{
    coordinator::jobs::{ChangeListing, CompareUpdate, FindExtensions, PlanRequest},
    dashboard::thumbnails::layout::ThumbnailLayout,
    https::AnswerQuery,
};

/// Does what the node asks for on stdin. It limits the whole process, which must do nothing else.
pub fn run_subprocess() -> io::Result<()> {
    if std::env::args_os().next().is_some_and(|name| name == decoder::PROCESS_NAME) {
        return decoder::serve();
    }
    let request = subprocess::receive()?;
    if let Some(planning) = PlanRequest::decode_request(&request) {
        return subprocess::respond(&planning);
    }
    if let Some(query) = AnswerQuery::decode_request(&request) {
        return subprocess::respond(&query);
    }
    if let Some(map) = ThumbnailLayout::decode_request(&request) {
        return subprocess::respond(&map);
    }
    if let Some(call) = ChangeListing::decode_request(&request) {
        return subprocess::respond(&call);
    }
    if let Some(call) = FindExtensions::decode_request(&request) {
        return subprocess::respond(&call);
    }
    if let Some(call) = CompareUpdate::decode_request(&request) {
        return subprocess::respond(&call);
    }
    subprocess::respond(&SourceCheck::decode_request(&request).ok_or(io::ErrorKind::InvalidData)?)
}
