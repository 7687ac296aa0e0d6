//! Authentication and authorisation (journal 010). All their state is in CLUSTER:
//!
//! ```text
//! identity.pem      the key of every node: whoever can read it is the operator
//! certificate.pem   its public half, by which a user knows the cluster
//! https-ID.pem      the certificate of the HTTPS API, whose key is derived from the identity
//! tokens/USER+HASH  one empty file for each token, and `HASH.revoked` for each that has ended
//! policy.json       what users may read, and where each may write
//! ```
//!
//! Whoever can write into that folder is therefore the operator too.

mod edit;
mod files;
mod https_certificate;
mod identity;
mod policy;
mod tokens;
mod view_keys;

use gridshift_storage::Location;
pub(crate) use gridshift_storage::OPERATOR;
use rustls::pki_types::CertificateDer;

#[cfg(test)]
pub(crate) use self::policy::Grants;
pub(crate) use self::{
    files::{restrict_folder, restrict_folders},
    https_certificate::HttpsCertificate,
    identity::Identity,
    view_keys::ViewKeys,
};
pub use self::{
    policy::{Permitted, Policy},
    tokens::{CallToken, Token, Tokens},
};
use crate::Error;

/// What a process authenticates with, and the certificate that it expects of nodes.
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

/// The token or the view key that a request's `headers` hold.
pub(crate) fn bearer(headers: &http::HeaderMap) -> Option<&str> {
    let (scheme, secret) =
        headers.get(http::header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(secret)
}

/// Refuses a name that is not safe in file names and in logs.
fn check_user_name(user: &str) -> Result<(), Error> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte);
    let fits = (1..=64).contains(&user.len()) && user.bytes().all(plain) && user != OPERATOR;
    if fits { Ok(()) } else { Err(Error::UserName(user.to_owned())) }
}
