//! Who is calling, and what they may do. All of it is kept in the cluster's folder:
//!
//! ```text
//! identity.pem      the key of every node: whoever can read it is the operator
//! certificate.pem   its public half, by which a user knows the cluster
//! tokens/USER+HASH  one empty file for each token
//! policy.json       what users may read, and where each may write
//! ```
//!
//! Whoever can write into that folder is therefore the operator too.

mod files;
mod identity;
mod policy;
mod privacy;
mod tokens;
mod view_keys;

use gridshift_storage::Location;
use rustls::pki_types::CertificateDer;

#[cfg(test)]
pub(crate) use self::policy::Grants;
pub(crate) use self::{files::guard_folders, identity::Identity, view_keys::ViewKeys};
pub use self::{
    policy::{Permitted, Policy},
    tokens::{Token, Tokens},
};
use crate::Error;

/// Whose jobs the operator's own are. No user may have this name.
pub(crate) const OPERATOR: &str = "operator";

/// Who sent a request, as proved by the transport.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    /// Holds the cluster's identity: a node, or whoever started it.
    Operator,
    /// Holds one of this user's tokens.
    User(String),
}

impl Caller {
    /// Whether this caller may see, and cancel, what belongs to `user`.
    pub(crate) fn may_act_for(&self, user: &str) -> bool {
        match self {
            Self::Operator => true,
            Self::User(name) => name == user,
        }
    }
}

/// What a process shows to the nodes that it calls, and what it expects of them.
pub(crate) enum Credentials {
    Operator(Identity),
    User { token: Token, cluster: CertificateDer<'static> },
}

impl Credentials {
    pub(crate) async fn load(cluster: &Location, token: Option<Token>) -> Result<Self, Error> {
        Ok(match token {
            Some(token) => Self::User { token, cluster: identity::certificate(cluster).await? },
            None => Self::Operator(Identity::load(cluster).await?),
        })
    }
}

/// Names become parts of file names and appear in logs, so they are kept plain.
fn check_user_name(user: &str) -> Result<(), Error> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte);
    let fits = (1..=64).contains(&user.len()) && user.bytes().all(plain) && user != OPERATOR;
    if fits { Ok(()) } else { Err(Error::UserName(user.to_owned())) }
}
