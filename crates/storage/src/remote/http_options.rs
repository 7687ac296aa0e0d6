//! An HTTP client with `object_store`'s client options. Each option is used, or else refused.
//!
//! Those about HTTP/2 have no effect, since HTTP/1.1 is always used, as is `object_store`'s default.

use std::time::Duration;

use object_store::{ClientConfigKey as Key, ClientOptions};
use rand::seq::SliceRandom;
use reqwest::{Certificate, ClientBuilder, NoProxy, Proxy, dns, redirect};

use super::credentials::is_false;

/// A large object may take long to arrive, so only a pause in the transfer times out sooner than this.
const REQUEST_TIMEOUT: Duration = Duration::from_hours(1);

/// Why no client can be made with some options.
pub(super) type BadOption = Box<dyn std::error::Error + Send + Sync>;

/// A builder with all `options` but the [`read_timeout`]. Its client follows no redirect.
pub(super) fn builder(options: &ClientOptions) -> Result<ClientBuilder, BadOption> {
    let value = |key| options.get_config_value(&key);
    let is = |key, word: &str| value(key).is_some_and(|value| value == word);
    let is_on = |key| value(key).is_some_and(|value| !is_false(&value));
    if let Some(key) =
        [Key::Http2Only, Key::NoSystemCertificates].into_iter().find(|&key| is_on(key))
    {
        return Err(format!("the option {} is not supported. Leave it out", key.as_ref()).into());
    }
    let own_name = concat!("gridshift/", env!("CARGO_PKG_VERSION"));
    let mut builder = reqwest::Client::builder()
        .user_agent(value(Key::UserAgent).unwrap_or_else(|| own_name.into()))
        .redirect(redirect::Policy::none())
        .http1_only()
        .timeout(REQUEST_TIMEOUT.max(read_timeout(options)?))
        .https_only(!is(Key::AllowHttp, "true"))
        .danger_accept_invalid_certs(is(Key::AllowInvalidCertificates, "true"));
    if is_on(Key::RandomizeAddresses) {
        builder = builder.dns_resolver(ShuffledAddresses);
    }
    if let Some(timeout) = duration(options, Key::ConnectTimeout)? {
        builder = builder.connect_timeout(timeout);
    }
    if let Some(timeout) = duration(options, Key::PoolIdleTimeout)? {
        builder = builder.pool_idle_timeout(timeout);
    }
    if let Some(count) = value(Key::PoolMaxIdlePerHost) {
        builder = builder.pool_max_idle_per_host(count.parse()?);
    }
    if let Some(url) = value(Key::ProxyUrl) {
        let excluded = value(Key::ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
    }
    // These are trusted for any server, so AWS's `ca_bundle` is passed in this option too.
    if let Some(pem) = value(Key::ProxyCaCertificate) {
        builder = builder.tls_certs_merge(Certificate::from_pem_bundle(pem.as_bytes())?);
    }
    Ok(builder)
}

/// For how long a store may send nothing: the option `read_timeout`, or else `timeout`, which is 30 s
/// unless it is given.
pub(super) fn read_timeout(options: &ClientOptions) -> Result<Duration, BadOption> {
    let (read, whole) = (duration(options, Key::ReadTimeout)?, duration(options, Key::Timeout)?);
    Ok(read.or(whole).unwrap_or(REQUEST_TIMEOUT))
}

fn duration(options: &ClientOptions, key: Key) -> Result<Option<Duration>, BadOption> {
    let parse = |value: String| humantime::parse_duration(&value);
    let parsed = options.get_config_value(&key).map(parse).transpose();
    parsed.map_err(|_| format!("the option {} must be a time, such as 90s", key.as_ref()).into())
}

/// Resolves a host to its addresses in a random order, which spreads connections over a store's
/// servers. `object_store`'s own client does the same.
struct ShuffledAddresses;

impl dns::Resolve for ShuffledAddresses {
    fn resolve(&self, host: dns::Name) -> dns::Resolving {
        Box::pin(async move {
            let mut addresses: Vec<_> =
                tokio::net::lookup_host((host.as_str(), 0)).await?.collect();
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as dns::Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    fn with(options: &[(Key, &str)]) -> ClientOptions {
        let plain = ClientOptions::new().with_allow_http(true);
        options.iter().fold(plain, |all, &(key, value)| all.with_config(key, value))
    }

    #[test]
    fn an_option_is_used_or_refused() {
        let seconds = |options| read_timeout(&with(options)).unwrap().as_secs();
        assert_eq!(seconds(&[]), 30);
        assert_eq!(seconds(&[(Key::Timeout, "5m")]), 300);
        assert_eq!(seconds(&[(Key::Timeout, "5m"), (Key::ReadTimeout, "40s")]), 40);
        for bad in [(Key::Timeout, "soon"), (Key::ConnectTimeout, "5"), (Key::Http2Only, "True")] {
            assert!(builder(&with(&[bad])).unwrap_err().to_string().contains(bad.0.as_ref()));
        }
    }

    #[tokio::test]
    async fn a_host_that_is_excluded_is_not_reached_through_the_proxy() {
        for (excluded, is_direct) in [("127.0.0.1", true), ("example.org", false)] {
            let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (store, proxy) = (listen().await, listen().await);
            let url = |server: &TcpListener| format!("http://{}", server.local_addr().unwrap());
            let options = with(&[(Key::ProxyUrl, &url(&proxy)), (Key::ProxyExcludes, excluded)]);
            let request = builder(&options).unwrap().build().unwrap().get(url(&store)).send();
            tokio::select! {
                _ = store.accept() => assert!(is_direct),
                _ = proxy.accept() => assert!(!is_direct),
                answer = request => panic!("{answer:?}"),
            }
        }
    }
}
