//! Making the `object_store` client of a bucket or a web server.

use std::{collections::BTreeMap, str::FromStr, sync::Arc, time::Duration};

use object_store::{
    BackoffConfig, ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    azure::{AzureConfigKey, MicrosoftAzureBuilder},
    client::{HttpClient, HttpConnector},
    gcp::GoogleCloudStorageBuilder,
    http::HttpBuilder,
};
use parking_lot::Mutex;

use super::{
    Bucket, BucketTraffic, ConditionalWrites, Service, aws_profile,
    client::HedgingClient,
    conditional::{AccountKey, AzureWrites, GcsWrites, S3Writes, SubstitutingClient},
    guard::{GuardedClient, Rules},
    listings::CheckedListings,
    options::{Options, options_of},
    uploads::{UploadWindow, Windowed},
};

/// The longest pause between a client's own retries of one request.
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// How often a client retries one request by itself.
const MAX_RETRIES: usize = 10;
/// How long a client retries one request by itself.
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// A shorter value of an option is no secret, and is not removed from messages.
const MIN_SECRET_BYTES: usize = 8;

/// The clients of one bucket.
#[derive(Clone)]
pub(crate) struct Client {
    pub store: Arc<dyn ObjectStore>,
    /// `None` for a web server.
    pub writes: Option<Arc<dyn ConditionalWrites>>,
}

/// A bucket's URL, whether requests are unsigned, and whether they are a confined job's.
type ClientKey = (String, bool, bool);

impl Bucket<'_> {
    /// The state of this process's requests to the bucket, which all jobs share.
    pub fn traffic(&self) -> Arc<BucketTraffic> {
        static TRAFFIC: Mutex<BTreeMap<String, Arc<BucketTraffic>>> = Mutex::new(BTreeMap::new());
        TRAFFIC.lock().entry(self.to_string()).or_default().clone()
    }

    /// The bucket's client. It is kept while its options stay the same, so that its connections and
    /// tokens are reused.
    pub fn client(&self, confined: bool) -> Result<Client, String> {
        type Made = (BTreeMap<String, Options>, Options, Client);
        static CLIENTS: Mutex<BTreeMap<ClientKey, Made>> = Mutex::new(BTreeMap::new());
        let (key, options) = ((self.to_string(), self.anonymous, confined), options_of(*self)?);
        let own = self.builder_options(options.values().next())?;
        let mut clients = CLIENTS.lock();
        if let Some((.., client)) =
            clients.get(&key).filter(|made| made.0 == options && made.1 == own)
        {
            return Ok(client.clone());
        }
        let rules = Arc::new(Rules::new(self.service, &options, confined)?);
        let connector = Connector(rules, self.traffic());
        let client = self.build(&own, connector).map_err(|error| {
            let secrets = own.values().filter(|value| value.len() >= MIN_SECRET_BYTES);
            secrets.fold(error.to_string(), |text, secret| text.replace(secret, "***"))
        })?;
        clients.insert(key, (options, own, client.clone()));
        Ok(client)
    }

    /// The bucket's own options if it has any, and otherwise the environment's. The two are never
    /// mixed, so credentials go only to the endpoint that they were given with.
    fn builder_options(&self, own: Option<&Options>) -> Result<Options, String> {
        let mut options = match own {
            Some(own) => own.clone(),
            None => self.environment(),
        };
        options.remove(Rules::REDIRECTS);
        let profile =
            if own.is_some() { options.remove("profile") } else { aws_profile::of_environment() };
        if self.service == Service::S3 && !self.anonymous && (own.is_none() || profile.is_some()) {
            aws_profile::add(&mut options, profile.as_deref())?;
        }
        let is_endpoint = |name: &str| name.contains("endpoint") || name.ends_with("base_url");
        let endpoints = options.iter().filter(|(name, _)| is_endpoint(name));
        let endpoints: Vec<_> = endpoints.map(|(_, url)| url.to_lowercase()).collect();
        // Unless an endpoint is an `http://` one, nothing can take the data off TLS.
        let is_plain = endpoints.iter().any(|url| url.starts_with("http://"));
        options.retain(|name, _| !name.ends_with("allow_http"));
        options.insert("allow_http".into(), is_plain.to_string());
        if self.anonymous {
            options.retain(|name, _| !name.ends_with("skip_signature"));
            options.insert("skip_signature".into(), "true".into());
            // This host serves a public bucket whichever region it lies in.
            if self.service == Service::S3
                && own.is_none()
                && endpoints.is_empty()
                && !self.name.contains('.')
            {
                options
                    .insert("endpoint".into(), format!("https://{}.s3.amazonaws.com", self.name));
                options.insert("virtual_hosted_style_request".into(), "true".into());
            }
        }
        Ok(options)
    }

    /// The environment variables that configure this service, under the names of options.
    fn environment(&self) -> Options {
        let is_option: fn(&str) -> bool = match self.service {
            Service::S3 => |name| is_key::<AmazonS3ConfigKey>(name, "aws_"),
            Service::Gcs => |name| is_key::<object_store::gcp::GoogleConfigKey>(name, "google_"),
            Service::Azure => {
                |name| is_key::<AzureConfigKey>(name, "azure_") || name == "identity_endpoint"
            }
            Service::Web => |_| false,
        };
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            Some((name.to_str()?.to_ascii_lowercase(), value.into_string().ok()?))
        });
        variables.filter(|(name, _)| is_option(name)).collect()
    }

    fn build(&self, options: &Options, connector: Connector) -> object_store::Result<Client> {
        let retry = RetryConfig {
            backoff: BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() },
            max_retries: MAX_RETRIES,
            retry_timeout: RETRY_TIMEOUT,
        };
        // The builders have the same methods, and no trait in common.
        macro_rules! configured {
            ($builder:expr) => {{
                let mut builder = $builder.with_retry(retry).with_http_connector(connector.clone());
                for (name, value) in options {
                    builder = builder.with_config(name.parse()?, value);
                }
                builder
            }};
        }
        let (bucket, window) = (self.name.to_owned(), UploadWindow::new());
        let is_signed = options
            .iter()
            .all(|(name, value)| !name.ends_with("skip_signature") || value == "false");
        let (inner, writes): (Arc<dyn ObjectStore>, Option<Arc<dyn ConditionalWrites>>) = match self
            .service
        {
            Service::S3 => {
                let builder = configured!(AmazonS3Builder::new()).with_bucket_name(self.name);
                let store = Arc::new(builder.build()?);
                (store.clone(), Some(Arc::new(S3Writes { store, bucket, is_signed })))
            }
            Service::Gcs => {
                let builder = configured!(GoogleCloudStorageBuilder::new());
                let store = Arc::new(builder.with_bucket_name(self.name).build()?);
                (store.clone(), Some(Arc::new(GcsWrites { store, bucket })))
            }
            Service::Azure => {
                let (container, account) = self.container_and_account();
                let mut builder = configured!(MicrosoftAzureBuilder::new());
                if let Some(account) = account {
                    builder = builder.with_account(account);
                }
                let builder = builder.with_container_name(container);
                let account_key = AccountKey::of(&builder);
                let store = Arc::new(builder.build()?);
                let window = Arc::clone(&window);
                (
                    store.clone(),
                    Some(Arc::new(AzureWrites { store, window, is_signed, account_key })),
                )
            }
            Service::Web => {
                let client = ClientOptions::new().with_allow_http(self.scheme == "http");
                let builder = HttpBuilder::new().with_retry(retry).with_http_connector(connector);
                let builder = builder.with_client_options(client).with_url(self.to_string());
                (Arc::new(builder.build()?), None)
            }
        };
        Ok(Client { store: Arc::new(Windowed { inner, window }), writes })
    }
}

fn is_key<Key: FromStr>(name: &str, prefix: &str) -> bool {
    name.starts_with(prefix) && name.parse::<Key>().is_ok()
}

#[derive(Clone, Debug)]
struct Connector(Arc<Rules>, Arc<BucketTraffic>);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let guarded = GuardedClient::new(options, self.0.clone()).map_err(|error| {
            object_store::Error::Generic { store: "HTTP", source: error.into() }
        })?;
        let hedging = HedgingClient::new(HttpClient::new(guarded), self.1.clone());
        let checked = CheckedListings(HttpClient::new(hedging));
        Ok(HttpClient::new(SubstitutingClient(HttpClient::new(checked))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_needs_an_http_endpoint() {
        let allows_http = |endpoint: &str| {
            let own = [("endpoint", endpoint), ("aws_allow_http", "true")];
            let own = own.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
            let options = Bucket::of("s3://era").unwrap().0.builder_options(Some(&own)).unwrap();
            options.iter().any(|(name, value)| name.ends_with("allow_http") && value == "true")
        };
        assert!(!allows_http("https://s3.example"));
        assert!(allows_http("http://s3.example"));
    }
}
