//! Gives `object_store` the temporary credentials that `aws-config` fetches, and fetches the next ones
//! before they expire.

use std::{
    error::Error,
    fmt,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use aws_config::{
    Region, ecs::EcsCredentialsProvider, profile::ProfileFileCredentialsProvider,
    provider_config::ProviderConfig,
};
use aws_credential_types::provider::{ProvideCredentials, error::CredentialsError};
use object_store::{
    ClientOptions, CredentialProvider,
    aws::{AmazonS3ConfigKey as Key, AwsCredential, AwsCredentialProvider},
    client::HttpConnector,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{Options, Source, get, http};
use crate::remote::conditional::failed;

/// Credentials are renewed so long before they expire, or after half of their life if that is shorter.
const RENEWAL_MARGIN: Duration = Duration::from_mins(5);
/// Credentials that state no end are renewed after this time, since their program may have new ones.
const MAX_AGE: Duration = Duration::from_mins(15);
/// The pause between two attempts to fetch credentials. All requests meanwhile share the first's outcome.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(25);

/// Why there are no credentials. It quotes no output of a program and no error page, since a token's
/// holder may get to read it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{problem}")]
pub(crate) struct NoCredentials {
    pub problem: String,
    /// Whether a later attempt may succeed though nobody changes anything.
    pub is_transient: bool,
}

impl NoCredentials {
    pub(super) fn lasting(problem: impl fmt::Display) -> Self {
        Self { problem: problem.to_string(), is_transient: false }
    }

    pub(super) fn transient(problem: String) -> Self {
        Self { problem, is_transient: true }
    }

    fn of(error: &CredentialsError) -> Self {
        let causes = || std::iter::successors(Some(error as &dyn Error), |&cause| cause.source());
        if let Some(own) = causes().find_map(|cause| cause.downcast_ref::<Self>()) {
            return own.clone();
        }
        // The library's outermost errors say only that it has failed.
        let texts = causes().filter(|cause| !cause.is::<CredentialsError>());
        let text = texts.map(ToString::to_string).collect::<Vec<_>>().join(": ");
        if text.contains("external process") {
            return Self::lasting("its credential_process has failed; run it by hand to see why");
        }
        Self::lasting(if text.is_empty() { error.to_string() } else { text })
    }
}

/// Credentials, and until when they hold.
#[derive(Clone)]
struct Fetched {
    keys: Arc<AwsCredential>,
    expires_at: Option<SystemTime>,
}

struct State {
    /// The last credentials, or why there are none. A failure does not displace any that still hold.
    outcome: Result<Fetched, NoCredentials>,
    next_fetch_at: SystemTime,
}

impl State {
    fn valid_keys(&self) -> Option<Arc<AwsCredential>> {
        let fetched = self.outcome.as_ref().ok()?;
        fetched.expires_at.is_none_or(|end| SystemTime::now() < end).then(|| fetched.keys.clone())
    }
}

/// No request waits for a renewal while the old credentials hold: a node's lease could end meanwhile.
#[derive(Clone)]
pub(crate) struct RenewingProvider {
    /// Names the source in messages.
    name: Arc<str>,
    /// It is locked while it fetches.
    library: Arc<tokio::sync::Mutex<Option<Box<dyn ProvideCredentials>>>>,
    state: Arc<Mutex<State>>,
}

impl fmt::Debug for RenewingProvider {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl RenewingProvider {
    /// The provider for `source`, unless `object_store` makes one of the `options` by itself.
    pub(in super::super) fn of(
        source: &Source,
        options: &Options,
        connector: &impl HttpConnector,
    ) -> object_store::Result<Option<AwsCredentialProvider>> {
        let provider = match source {
            Source::Options | Source::ProfileKeys => return Ok(None),
            Source::Profile(files) => {
                let library = ProfileFileCredentialsProvider::builder()
                    .configure(&library_config(options, connector)?)
                    .profile_files(files.for_library())
                    .profile_name(&files.profile);
                let name = format!("the AWS profile `{}`", files.profile);
                Self::new(&name, Some(Box::new(library.build())))
            }
            Source::Container => {
                let config = library_config(options, connector)?;
                let library = EcsCredentialsProvider::builder().configure(&config).build();
                Self::new("AWS_CONTAINER_CREDENTIALS_*_URI", Some(Box::new(library)))
            }
            Source::Nowhere => Self::new("the machine's role", None),
        };
        Ok(Some(Arc::new(provider)))
    }

    fn new(name: &str, library: Option<Box<dyn ProvideCredentials>>) -> Self {
        let outcome = Err(NoCredentials::lasting("none have been fetched"));
        let state = State { outcome, next_fetch_at: SystemTime::UNIX_EPOCH };
        Self { name: name.into(), library: Arc::new(library.into()), state: Arc::new(state.into()) }
    }

    fn is_due(&self) -> bool {
        SystemTime::now() >= self.state.lock().next_fetch_at
    }

    /// Fetches new credentials, unless another caller has just done so.
    async fn renew(self) {
        let library = self.library.lock().await;
        if !self.is_due() {
            return;
        }
        let outcome = fetch(library.as_deref()).await;
        let now = SystemTime::now();
        let pause = match &outcome {
            Ok(Fetched { expires_at: Some(end), .. }) => {
                let life = end.duration_since(now).unwrap_or_default();
                life.saturating_sub(RENEWAL_MARGIN).max(life / 2)
            }
            Ok(_) => MAX_AGE,
            Err(error) => {
                tracing::warn!(%error, "{self:?} gives no credentials");
                Duration::ZERO
            }
        };
        let mut state = self.state.lock();
        state.next_fetch_at = now + pause.max(MIN_FETCH_INTERVAL);
        if outcome.is_ok() || state.valid_keys().is_none() {
            state.outcome = outcome;
        }
    }
}

#[async_trait]
impl CredentialProvider for RenewingProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let valid_keys = self.state.lock().valid_keys();
        if let Some(keys) = valid_keys {
            if self.is_due() && self.library.try_lock().is_ok() {
                tokio::spawn(self.clone().renew());
            }
            return Ok(keys);
        }
        // In a task of its own, so that a request that is given up does not restart the fetch.
        tokio::spawn(self.clone().renew()).await.map_err(failed)?;
        // The store judges credentials that are expired by this machine's clock.
        let outcome = self.state.lock().outcome.clone();
        outcome.map(|fetched| fetched.keys).map_err(|error| {
            let problem = format!("{} gives no credentials: {error}", self.name);
            failed(NoCredentials { problem, ..error })
        })
    }
}

async fn fetch(library: Option<&dyn ProvideCredentials>) -> Result<Fetched, NoCredentials> {
    let library =
        library.ok_or_else(|| NoCredentials::lasting("AWS_EC2_METADATA_DISABLED is set"))?;
    let late = |_| NoCredentials::transient(format!("it has not answered in {FETCH_TIMEOUT:?}"));
    let given = timeout(FETCH_TIMEOUT, library.provide_credentials()).await.map_err(late)?;
    let given = given.map_err(|error| NoCredentials::of(&error))?;
    let keys = AwsCredential {
        key_id: given.access_key_id().into(),
        secret_key: given.secret_access_key().into(),
        token: given.session_token().filter(|token| !token.is_empty()).map(Into::into),
    };
    Ok(Fetched { keys: Arc::new(keys), expires_at: given.expiry() })
}

/// The library asks in the bucket's region, through a client with the bucket's `options`.
fn library_config(
    options: &Options,
    connector: &impl HttpConnector,
) -> object_store::Result<ProviderConfig> {
    let of_client = options.iter().filter_map(|(name, value)| match name.parse() {
        Ok(Key::Client(key)) => Some((key, value)),
        _ => None,
    });
    let client = of_client.fold(ClientOptions::new(), |all, (key, it)| all.with_config(key, it));
    // The library itself refuses a container's endpoint that is neither local nor HTTPS.
    let client = connector.connect(&client.with_allow_http(true))?;
    let region = get(options, &[Key::Region]).or(get(options, &[Key::DefaultRegion]));
    let region = Region::new(region.unwrap_or("us-east-1").to_owned());
    let config = ProviderConfig::without_region().with_region(Some(region));
    Ok(config.with_http_client(http::for_library(client)))
}

#[cfg(test)]
mod tests {
    use aws_credential_types::{Credentials, credential_fn::provide_credentials_fn};
    use tokio::sync::mpsc;

    use super::*;

    type Answer = Result<Credentials, CredentialsError>;

    /// A provider whose library gives the answers that are sent, and waits for each.
    fn provider() -> (RenewingProvider, mpsc::UnboundedSender<Answer>) {
        let (sender, answers) = mpsc::unbounded_channel();
        let answers = Arc::new(tokio::sync::Mutex::new(answers));
        let library = provide_credentials_fn(move || {
            let answers = answers.clone();
            async move { answers.lock().await.recv().await.unwrap() }
        });
        (RenewingProvider::new("the test", Some(Box::new(library))), sender)
    }

    fn keys(id: &str) -> Credentials {
        Credentials::new(id, "secret", None, Some(SystemTime::now() + MAX_AGE), "the test")
    }

    #[tokio::test]
    async fn keys_that_hold_are_used_while_their_renewal_is_late_or_fails() {
        let (provider, answers) = provider();
        let key_id = async || provider.get_credential().await.unwrap().key_id.clone();
        answers.send(Ok(keys("first"))).unwrap();
        assert_eq!(futures::future::join_all([key_id(), key_id()]).await, ["first"; 2]);
        let failure = Err(CredentialsError::provider_error("it is down"));
        for (answer, afterwards) in [(failure, "first"), (Ok(keys("second")), "second")] {
            provider.state.lock().next_fetch_at = SystemTime::UNIX_EPOCH;
            assert_eq!(key_id().await, "first");
            answers.send(answer).unwrap();
            provider.clone().renew().await;
            assert_eq!(key_id().await, afterwards);
        }
    }
}
