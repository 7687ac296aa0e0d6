//! Users' tokens. The cluster keeps only their hashes, as the names of empty files, so that one
//! listing reads them all, and making or revoking one never races with another. A revoked token
//! leaves a tombstone, so that a late write of its file cannot bring it back.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
    sync::Arc,
    time::Duration,
};

use aws_lc_rs::digest::{SHA256, digest};
use futures::TryStreamExt;
use gridshift_failure::FailureKind;
use gridshift_storage::Location;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    check_user_name,
    files::{self, FileKind},
};
use crate::Error;

const FOLDER: &str = "tokens";
/// What follows the hash in the name of a tombstone. That has no `+`, so no release takes it for a token.
const TOMBSTONE: &str = ".revoked";
/// Lets people and secret scanners tell what they have found.
const PREFIX: &str = "gst_";
/// How long a listing is cached, and so how long a revoked token may go on working.
const LISTING_LIFETIME: Duration = Duration::from_secs(1);
/// However many wrong tokens are tried, the store is listed no more often than this.
const MIN_LISTING_INTERVAL: Duration = Duration::from_millis(100);

/// A user's secret: 256 random bits. Only [`Token::reveal`] shows it.
#[derive(Clone)]
pub struct Token([u8; 32]);

impl Token {
    /// The text to hand to its user.
    pub fn reveal(&self) -> String {
        format!("{PREFIX}{}", hex::encode(self.0))
    }

    /// The token's SHA-256. It needs no salt or key stretching: unlike a password, it cannot be
    /// guessed.
    fn hash(&self) -> String {
        hex::encode(digest(&SHA256, &self.0))
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let digits = text.trim().strip_prefix(PREFIX).ok_or(Error::MalformedToken)?;
        hex::FromHex::from_hex(digits).map(Self).map_err(|_| Error::MalformedToken)
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

/// The token that a call came with, so that it can be checked again before the call takes effect. The
/// default is the operator's, who has none.
#[derive(Clone, Default)]
pub struct CallToken {
    token: Option<(Arc<Tokens>, Token)>,
    /// Whether the node has no memory for this caller to wait in, so that no long poll may hold it.
    pub(crate) is_crowded: bool,
}

impl CallToken {
    /// The error's text for a token that does not work.
    pub(crate) const REVOKED: &str =
        "the token is unknown or revoked: ask the operator for a new one";

    pub(crate) fn new(tokens: Arc<Tokens>, token: Token) -> Self {
        Self { token: Some((tokens, token)), is_crowded: false }
    }

    /// The token's text, for relaying the call. `None` for the operator.
    pub(crate) fn reveal(&self) -> Option<String> {
        self.token.as_ref().map(|(_, token)| token.reveal())
    }

    /// The token's hash, which a job records. `None` for the operator.
    pub(crate) fn hash(&self) -> Option<String> {
        self.token.as_ref().map(|(_, token)| token.hash())
    }

    /// Refuses the call if its token has been revoked.
    pub(crate) async fn check(&self) -> Result<(), Error> {
        match &self.token {
            Some((tokens, token)) if tokens.user_of(token).await?.is_none() => {
                Err(Error::refused(FailureKind::AccessDenied, Self::REVOKED))
            }
            _ => Ok(()),
        }
    }
}

/// The tokens of one cluster.
pub struct Tokens {
    cluster: Location,
    store: Arc<dyn ObjectStore>,
    latest: Mutex<Option<Arc<TokenListing>>>,
    /// Held while the store is listed, so that all who wait share one listing.
    listing: tokio::sync::Mutex<()>,
}

struct TokenListing {
    started_at: Instant,
    users_by_hash: BTreeMap<String, String>,
}

impl Tokens {
    /// The tokens in the folder `cluster`, whether or not its nodes are running.
    pub fn of(cluster: &Location) -> Result<Self, Error> {
        Ok(Self {
            cluster: cluster.clone(),
            store: cluster.open()?,
            latest: Mutex::default(),
            listing: tokio::sync::Mutex::default(),
        })
    }

    /// Makes one more token for `user`. It cannot be shown again.
    pub async fn create(&self, user: &str) -> Result<Token, Error> {
        check_user_name(user)?;
        let token = Token(rand::random());
        let file = file_of(user, &token.hash());
        files::write(&self.cluster, &file, FileKind::Public, String::new()).await?;
        Ok(token)
    }

    /// Revokes all tokens of `user`, within a second, and says how many there were.
    pub async fn revoke(&self, user: &str) -> Result<usize, Error> {
        let mut own = self.read().await?;
        own.retain(|_, holder| holder == user);
        for hash in own.keys() {
            let tombstone = format!("{FOLDER}/{hash}{TOMBSTONE}");
            files::write(&self.cluster, &tombstone, FileKind::Public, String::new()).await?;
        }
        // The tombstones have revoked them. GCS and Azure fail a deletion that is repeated after a lost answer.
        for hash in own.keys() {
            if let Err(error) = self.store.delete(&file_of(user, hash).into()).await {
                tracing::debug!(%error, "the file of a revoked token may be left");
            }
        }
        Ok(own.len())
    }

    /// The users who have tokens, and how many each has.
    pub async fn list(&self) -> Result<BTreeMap<String, usize>, Error> {
        let mut counts = BTreeMap::new();
        for user in self.read().await?.into_values() {
            *counts.entry(user).or_default() += 1;
        }
        Ok(counts)
    }

    /// The user whose token this is. `None` always comes from a listing that began after this call,
    /// so a new token works at once.
    pub async fn user_of(&self, token: &Token) -> Result<Option<String>, Error> {
        let hash = token.hash();
        self.look_up(|listing| listing.users_by_hash.get(&hash).cloned()).await
    }

    /// The hashes of the tokens of `user`.
    pub(super) async fn hashes_of(&self, user: &str) -> Result<Vec<String>, Error> {
        let hashes = self.look_up(|listing| {
            let own = listing.users_by_hash.iter().filter(|(_, holder)| *holder == user);
            let hashes: Vec<_> = own.map(|(hash, _)| hash.clone()).collect();
            (!hashes.is_empty()).then_some(hashes)
        });
        Ok(hashes.await?.unwrap_or_default())
    }

    async fn look_up<T>(
        &self,
        find: impl Fn(&TokenListing) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let asked = Instant::now();
        let cached = self
            .latest
            .lock()
            .clone()
            .filter(|latest| asked < latest.started_at + LISTING_LIFETIME);
        if let Some(found) = cached.and_then(|latest| find(&latest)) {
            return Ok(Some(found));
        }
        Ok(find(&*self.listing_since(asked).await?))
    }

    async fn listing_since(&self, asked: Instant) -> Result<Arc<TokenListing>, Error> {
        let _lock = self.listing.lock().await;
        let latest = self.latest.lock().clone();
        match latest {
            Some(latest) if latest.started_at > asked => return Ok(latest),
            Some(latest) => {
                tokio::time::sleep_until(latest.started_at + MIN_LISTING_INTERVAL).await;
            }
            None => {}
        }
        let fresh = Arc::new(TokenListing {
            started_at: Instant::now(),
            users_by_hash: self.read().await?,
        });
        *self.latest.lock() = Some(fresh.clone());
        Ok(fresh)
    }

    /// Whether the cluster has never had a token.
    pub async fn has_issued_none(&self) -> Result<bool, Error> {
        let (valid, revoked) = self.read_with_revoked().await?;
        Ok(valid.is_empty() && revoked.is_empty())
    }

    /// The hashes of the tokens that have been revoked.
    pub(crate) async fn revoked(&self) -> Result<BTreeSet<String>, Error> {
        Ok(self.read_with_revoked().await?.1)
    }

    async fn read(&self) -> Result<BTreeMap<String, String>, Error> {
        Ok(self.read_with_revoked().await?.0)
    }

    async fn read_with_revoked(
        &self,
    ) -> Result<(BTreeMap<String, String>, BTreeSet<String>), Error> {
        let files = self.store.list(Some(&FOLDER.into())).try_collect::<Vec<_>>().await;
        let files = files.map_err(|error| self.failed(&error))?;
        let names = || files.iter().filter_map(|file| file.location.filename());
        let revoked: BTreeSet<String> =
            names().filter_map(|name| Some(name.strip_suffix(TOMBSTONE)?.into())).collect();
        let tokens = names().filter_map(|name| name.split_once('+'));
        let valid = tokens.filter(|(_, hash)| !revoked.contains(*hash));
        Ok((valid.map(|(user, hash)| (hash.into(), user.into())).collect(), revoked))
    }

    fn failed(&self, error: &object_store::Error) -> Error {
        Error::cluster_file(&self.cluster, FOLDER, error)
    }
}

fn file_of(user: &str, hash: &str) -> String {
    format!("{FOLDER}/{user}+{hash}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tokens_work_at_once_are_kept_as_hashes_and_stop_working_when_revoked() {
        let folder = tempfile::tempdir().unwrap();
        let tokens = Tokens::of(&folder.path().to_str().unwrap().parse().unwrap()).unwrap();
        let mut made = Vec::new();
        for user in ["ada", "ada", "bo.ek@example.org"] {
            let token = tokens.create(user).await.unwrap();
            assert_eq!(tokens.user_of(&token).await.unwrap().as_deref(), Some(user));
            made.push(token);
        }
        assert_eq!(tokens.list().await.unwrap().into_values().collect::<Vec<_>>(), [2, 1]);

        let secret = hex::encode(made[0].0);
        assert_eq!(format!("{:?}", made[0]), "Token(..)");
        for file in std::fs::read_dir(folder.path().join(FOLDER)).unwrap().flatten() {
            assert!(!file.file_name().to_str().unwrap().contains(&secret));
            assert_eq!(file.metadata().unwrap().len(), 0);
        }

        assert_eq!(tokens.revoke("ada").await.unwrap(), 2);
        tokio::time::sleep(LISTING_LIFETIME).await;
        for (token, works) in made.iter().zip([false, false, true]) {
            assert_eq!(tokens.user_of(token).await.unwrap().is_some(), works);
        }
        assert!(matches!(tokens.create("../ada").await, Err(Error::UserName(_))));
    }
}
