//! The provider of a store's credentials, which follows their renewal under open clients (journal 3920).
//!
//! ```text
//!   GRIDSHIFT_STORES, ~/.aws, a key file ─► Settings ─► Signer ─► each request to SOURCE, DEST or CLUSTER
//!                    ▲                                                  │
//!                    └── read again every second, and after a denial ◄──┘
//! ```
//!
//! **Invariant.** Renewed credentials go only to the server that they were given with, and an
//! anonymous request never gets any.
//!
//! Credentials that a library renews by itself, such as those of a role, are only passed on. To add
//! such a library, put its provider into a [`Signer`], as [`aws`] does.

mod aws;
mod azure_key;
mod client;
mod export;
mod files;
mod known;
mod settings;
mod signer;

use std::{
    fmt,
    marker::PhantomData,
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use object_store::{
    CredentialProvider, Result, aws::AwsCredential, azure::AzureCredential, client::HttpRequest,
    gcp::GcpCredential,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use self::aws::NoCredentials;
use self::known::KNOWN;
pub(super) use self::{
    client::RenewingClient,
    settings::{Options, Settings, is_false},
    signer::{BODY_HASH, Signer},
};
pub use self::{
    export::{FoundOptions, found_options},
    known::credentials_known_to_child,
};
use super::Bucket;
use crate::panics;

/// How often the files are read while requests succeed.
const READ_INTERVAL: Duration = Duration::from_secs(1);
/// How often the files are read while requests wait for a renewal.
const WAITING_READ_INTERVAL: Duration = Duration::from_millis(200);
/// How long requests wait for new credentials once those that have worked are rejected. It is shorter
/// than the timeout of a request, so that the caller gets the store's own answer.
const RENEWAL_WAIT: Duration = Duration::from_secs(20);
/// The same for expired credentials that have never worked in this process.
const FIRST_RENEWAL_WAIT: Duration = Duration::from_secs(5);

/// What a store's denial says about the credentials of the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Denial {
    /// They are valid, and do not allow this request.
    Forbidden,
    /// The store does not know them.
    Invalid,
    Expired,
}

/// The credentials of one bucket or web server, which all of this process's clients of it share.
pub(crate) struct Credentials {
    /// The URL of the bucket, with any `anonymous@`.
    url: String,
    confined: bool,
    current: Mutex<Arc<Issue>>,
    /// When the files were last read. It is locked while they are.
    read_at: Arc<tokio::sync::Mutex<Instant>>,
    /// The first read that the store has accepted. If it still does, the credentials are good.
    accepted_read: OnceLock<HttpRequest>,
    /// Until when requests wait for a renewal, if the credentials are being rejected.
    wait_ends_at: Mutex<Option<Instant>>,
}

/// The credentials between two renewals.
pub(super) struct Issue {
    /// How many renewals came before.
    pub number: u64,
    pub signer: Signer,
    settings: Settings,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the credentials of {}", self.url)
    }
}

impl Credentials {
    pub(super) fn new(
        bucket: Bucket,
        confined: bool,
        settings: Settings,
    ) -> Result<Arc<Self>, String> {
        let signer = Signer::new(bucket, confined, &settings)?;
        Ok(Arc::new(Self {
            url: bucket.url(),
            confined,
            current: Mutex::new(Arc::new(Issue { number: 0, signer, settings })),
            read_at: Arc::new(Instant::now().into()),
            accepted_read: OnceLock::new(),
            wait_ends_at: None.into(),
        }))
    }

    fn bucket(&self) -> Bucket<'_> {
        Bucket::of(&self.url).expect("it is a bucket's URL").0
    }

    pub(super) fn current(&self) -> Arc<Issue> {
        self.current.lock().clone()
    }

    /// Takes the credentials of `settings`, unless they are for another server. Returns whether it has.
    pub(super) fn renew(&self, settings: &Settings) -> Result<bool, String> {
        let mut current = self.current.lock();
        if *settings == current.settings {
            return Ok(true);
        }
        if !settings.renews(&current.settings) {
            return Ok(false);
        }
        let signer = Signer::new(self.bucket(), self.confined, settings)?;
        *current =
            Arc::new(Issue { number: current.number + 1, signer, settings: settings.clone() });
        tracing::debug!("{self:?} are renewed");
        Ok(true)
    }

    /// Files that cannot be used leave the credentials as they are. This blocks.
    fn read_files(&self, read_at: &mut Instant) {
        *read_at = Instant::now();
        if let Err(problem) = Settings::read(self.bucket()).and_then(|new| self.renew(&new)) {
            tracing::debug!("{self:?} are not renewed: {problem}");
        }
    }

    /// Has the files read if that is due. No request waits for it, since a home folder may hang.
    fn read_in_background(self: &Arc<Self>) {
        if self.current().settings.is_in_file
            && let Ok(mut read_at) = self.read_at.clone().try_lock_owned()
            && read_at.elapsed() > READ_INTERVAL
        {
            let this = self.clone();
            tokio::task::spawn_blocking(move || this.read_files(&mut read_at));
        }
    }

    /// The credentials that the files have held at some time after `time`.
    async fn read_after(self: &Arc<Self>, time: Instant) -> Arc<Issue> {
        let mut read_at = self.read_at.clone().lock_owned().await;
        if *read_at < time {
            let this = self.clone();
            panics::spawn_blocking(move || this.read_files(&mut read_at)).await.ok();
        }
        self.current()
    }

    /// The first credentials after those with this `number`, if there are any by the `deadline`.
    async fn successor(self: &Arc<Self>, number: u64, deadline: Instant) -> Option<Arc<Issue>> {
        let mut time = Instant::now();
        loop {
            let issue = self.read_after(time).await;
            if issue.number > number {
                return Some(issue);
            }
            time = Instant::now();
            if time >= deadline {
                return None;
            }
            sleep(WAITING_READ_INTERVAL).await;
        }
    }

    fn note_acceptance(&self, request: HttpRequest) {
        *self.wait_ends_at.lock() = None;
        if request.method().is_safe() {
            self.accepted_read.get_or_init(|| request);
        }
        if !self.have_worked() {
            let current = self.current();
            KNOWN.lock().accepted.insert(current.settings.origin.clone());
        }
    }

    /// Whether this process, or its parent, has seen credentials of the same origin work.
    fn have_worked(&self) -> bool {
        let current = self.current();
        KNOWN.lock().accepted.contains(&current.settings.origin)
    }

    /// Until when a request waits for a renewal, after the store has rejected its credentials with this
    /// `denial`. All requests share one wait, and fail at once after it.
    fn start_waiting(&self, denial: Denial) -> Instant {
        let wait = match denial {
            _ if self.have_worked() => RENEWAL_WAIT,
            Denial::Expired => FIRST_RENEWAL_WAIT,
            Denial::Invalid | Denial::Forbidden => return Instant::now(),
        };
        *self.wait_ends_at.lock().get_or_insert_with(|| {
            tracing::warn!("the store rejects {self:?}, so requests wait for their renewal");
            Instant::now() + wait
        })
    }

    /// No renewal has come, so a child process need not wait for one either.
    fn stop_waiting(&self) {
        let current = self.current();
        KNOWN.lock().accepted.remove(&current.settings.origin);
    }
}

/// Gives `object_store` the current credentials of a bucket, in the type that its service has.
#[derive(Debug)]
pub(super) struct Provider<T>(Arc<Credentials>, PhantomData<T>);

impl<T> Provider<T> {
    pub fn new(credentials: &Arc<Credentials>) -> Arc<Self> {
        Arc::new(Self(credentials.clone(), PhantomData))
    }
}

macro_rules! provide {
    ($credential:ty, $signer:ident) => {
        #[async_trait]
        impl CredentialProvider for Provider<$credential> {
            type Credential = $credential;

            async fn get_credential(&self) -> Result<Arc<$credential>> {
                self.0.read_in_background();
                match &self.0.current().signer {
                    Signer::$signer { provider, .. } => provider.get_credential().await,
                    _ => Err(super::conditional::failed("the store has no credentials")),
                }
            }
        }
    };
}

provide!(AwsCredential, S3);
provide!(AzureCredential, Azure);
provide!(GcpCredential, Gcs);
