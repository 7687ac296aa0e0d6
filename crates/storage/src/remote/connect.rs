//! Making the `object_store` client of a bucket or a web server.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use object_store::{
    BackoffConfig, ClientOptions, ObjectStore, Result, RetryConfig,
    aws::{AmazonS3Builder, AwsCredential},
    azure::{AzureCredential, MicrosoftAzureBuilder},
    client::{HttpClient, HttpConnector},
    gcp::{GcpCredential, GoogleCloudStorageBuilder},
    http::HttpBuilder,
};
use parking_lot::Mutex;

use super::{
    Bucket, BucketTraffic, ConditionalWrites, Service,
    client::HedgingClient,
    conditional::{AzureWrites, GcsWrites, HedgedUploads, S3Writes, SubstitutingClient},
    conflicts::ConflictRetries,
    credentials::{Credentials, Options, Provider, RenewingClient, Settings},
    guard::{GuardedClient, Rules},
    listings::CheckedListings,
    uploads::{UploadWindow, WindowedStore},
};

/// The longest pause between a client's own retries of one request.
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// How often a client retries one request by itself.
const MAX_RETRIES: usize = 10;
/// How long a client retries one request by itself.
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);

/// The clients of one bucket.
#[derive(Clone)]
pub(crate) struct Client {
    pub store: Arc<dyn ObjectStore>,
    /// `None` for a web server.
    pub writes: Option<Arc<dyn ConditionalWrites>>,
    pub credentials: Arc<Credentials>,
}

/// A bucket's URL with any `anonymous@`, and whether the requests are a confined job's.
type ClientKey = (String, bool);

/// A builder with these options and this connector. The builders have the same methods, and no trait in common.
macro_rules! configured {
    ($builder:expr, $options:expr, $connector:expr) => {{
        let mut builder = $builder.with_retry(retry_config()).with_http_connector($connector);
        for (name, value) in $options {
            builder = builder.with_config(name.parse()?, value);
        }
        builder
    }};
}

impl Bucket<'_> {
    /// The state of this process's requests to the bucket, which all jobs share.
    pub fn traffic(&self) -> Arc<BucketTraffic> {
        static TRAFFIC: Mutex<BTreeMap<String, Arc<BucketTraffic>>> = Mutex::new(BTreeMap::new());
        TRAFFIC.lock().entry(self.to_string()).or_default().clone()
    }

    /// The bucket's client. It is kept while its settings stay the same, so that its connections and
    /// tokens are reused. A client that is in use follows any renewal of its credentials.
    pub fn client(&self, confined: bool) -> Result<Client, String> {
        type Made = (Settings, Client);
        static CLIENTS: Mutex<BTreeMap<ClientKey, Made>> = Mutex::new(BTreeMap::new());
        let (key, settings) = ((self.url(), confined), Settings::read(*self)?);
        let mut clients = CLIENTS.lock();
        let credentials = match clients.get(&key) {
            Some((made_with, client)) if *made_with == settings => return Ok(client.clone()),
            Some((_, old)) if old.credentials.renew(&settings)? => old.credentials.clone(),
            _ => Credentials::new(*self, confined, settings.clone())?,
        };
        let rules = Arc::new(Rules::new(self.service, &settings.entries, confined)?);
        let connector = Connector { rules, traffic: self.traffic(), credentials };
        let client = self.build(&settings.options, connector);
        let client = client.map_err(|error| settings.without_secrets(&error))?;
        clients.insert(key, (settings, client.clone()));
        Ok(client)
    }

    pub(super) fn s3_builder(
        &self,
        options: &Options,
        connector: impl HttpConnector,
    ) -> Result<AmazonS3Builder> {
        Ok(configured!(AmazonS3Builder::new(), options, connector).with_bucket_name(self.name))
    }

    pub(super) fn gcs_builder(
        &self,
        options: &Options,
        connector: impl HttpConnector,
    ) -> Result<GoogleCloudStorageBuilder> {
        let builder = configured!(GoogleCloudStorageBuilder::new(), options, connector);
        Ok(builder.with_bucket_name(self.name))
    }

    pub(super) fn azure_builder(
        &self,
        options: &Options,
        connector: impl HttpConnector,
    ) -> Result<MicrosoftAzureBuilder> {
        let (container, account) = self.container_and_account();
        let mut builder = configured!(MicrosoftAzureBuilder::new(), options, connector);
        if let Some(account) = account {
            builder = builder.with_account(account);
        }
        Ok(builder.with_container_name(container))
    }

    fn build(&self, options: &Options, connector: Connector) -> Result<Client> {
        let (bucket, window) = (self.name.to_owned(), UploadWindow::new());
        let (credentials, traffic) = (connector.credentials.clone(), connector.traffic.clone());
        let (inner, writes): (Arc<dyn ObjectStore>, Option<Arc<dyn ConditionalWrites>>) = match self
            .service
        {
            Service::S3 => {
                let builder = self.s3_builder(options, connector)?;
                let store = Arc::new(
                    builder
                        .with_credentials(Provider::<AwsCredential>::new(&credentials))
                        .build()?,
                );
                let inner = Arc::new(S3Writes { store: store.clone(), bucket });
                let traffic = traffic.clone();
                (store.clone(), Some(Arc::new(HedgedUploads { inner, store, traffic })))
            }
            Service::Gcs => {
                let builder = self.gcs_builder(options, connector)?;
                let store = Arc::new(
                    builder
                        .with_credentials(Provider::<GcpCredential>::new(&credentials))
                        .build()?,
                );
                (store.clone(), Some(Arc::new(GcsWrites { store, bucket })))
            }
            Service::Azure => {
                let builder = self.azure_builder(options, connector)?;
                let store = Arc::new(
                    builder
                        .with_credentials(Provider::<AzureCredential>::new(&credentials))
                        .build()?,
                );
                let (window, credentials) = (Arc::clone(&window), credentials.clone());
                (store.clone(), Some(Arc::new(AzureWrites { store, window, credentials })))
            }
            Service::Web => {
                let client = ClientOptions::new().with_allow_http(self.scheme == "http");
                let builder =
                    HttpBuilder::new().with_retry(retry_config()).with_http_connector(connector);
                let builder = builder.with_client_options(client).with_url(self.to_string());
                (Arc::new(builder.build()?), None)
            }
        };
        Ok(Client {
            store: Arc::new(WindowedStore { inner, window, traffic }),
            writes,
            credentials,
        })
    }
}

fn retry_config() -> RetryConfig {
    RetryConfig {
        backoff: BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() },
        max_retries: MAX_RETRIES,
        retry_timeout: RETRY_TIMEOUT,
    }
}

#[derive(Debug)]
struct Connector {
    rules: Arc<Rules>,
    traffic: Arc<BucketTraffic>,
    credentials: Arc<Credentials>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient> {
        let guarded = GuardedClient::new(options, self.rules.clone())
            .map_err(|error| object_store::Error::Generic { store: "HTTP", source: error })?;
        let hedging = HedgingClient::new(HttpClient::new(guarded), self.traffic.clone());
        let checked = CheckedListings(HttpClient::new(hedging));
        let inner = HttpClient::new(ConflictRetries(HttpClient::new(checked)));
        let renewing = RenewingClient { inner, credentials: self.credentials.clone() };
        let (inner, credentials) = (HttpClient::new(renewing), self.credentials.clone());
        Ok(HttpClient::new(SubstitutingClient { inner, credentials }))
    }
}
