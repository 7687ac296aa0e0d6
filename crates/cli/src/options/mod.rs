//! The groups of options that several commands share.

mod client;
mod grids;
mod node;
mod request;

pub use self::{client::ClientArgs, node::NodeArgs, request::RequestArgs};
