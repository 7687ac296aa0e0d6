//! The credentials and the endpoint of one store, from `GRIDSHIFT_STORES` or the environment.
//!
//! **Invariant.** Options stay in the process that reads them. They are in no message or record, and
//! have no `Debug`.

use std::{collections::BTreeMap, path::PathBuf, str::FromStr};

use object_store::{aws::AmazonS3ConfigKey, azure::AzureConfigKey, gcp::GoogleConfigKey};
use serde_json::Value;

use super::{
    aws::{self, Source},
    files::{self, Syntax},
};
use crate::remote::{Bucket, Service, canonical_url, guard::Rules, variant};

/// Holds a JSON object, or the path of a file with one. Its keys are URLs.
const STORES_VARIABLE: &str = "GRIDSHIFT_STORES";
/// Holds such an object with the `storage_options` that Python was given. Its entries come first.
const GIVEN_VARIABLE: &str = "GRIDSHIFT_STORAGE_OPTIONS";
/// Parts of the names of the options that say which server holds a bucket.
const SERVER_OPTIONS: [&str; 4] = ["endpoint", "base_url", "account_name", "emulator"];
/// Where `gcloud` keeps its login, under the home folder.
const GCLOUD_LOGIN: &str = ".config/gcloud/application_default_credentials.json";
/// A shorter value of an option is no secret, and is not removed from messages.
const MIN_SECRET_BYTES: usize = 8;

/// The options for one URL, by name.
pub(crate) type Options = BTreeMap<String, String>;

/// All that configures the client of one bucket or web server, as it was read at one moment.
#[derive(Clone, PartialEq)]
pub(crate) struct Settings {
    /// The entry of the bucket, or those of the URLs on a web server, by URL.
    pub entries: BTreeMap<String, Options>,
    /// The options of a bucket's client.
    pub options: Options,
    /// Where a client of S3 gets its credentials.
    pub(super) aws: Source,
    /// What Google's key file holds. `object_store` reads that file by itself.
    key_file: Option<Value>,
    /// Whether the credentials come from a file, and so can be renewed while this process runs.
    pub is_in_file: bool,
    /// Names where the credentials are looked up: the bucket's URL if it has an entry, or else its scheme.
    pub origin: String,
}

impl Settings {
    /// This blocks.
    pub fn read(bucket: Bucket) -> Result<Self, String> {
        let (mut entries, has_file) = entries_in(STORES_VARIABLE, bucket)?;
        let (given, _) = entries_in(GIVEN_VARIABLE, bucket)?;
        let has_entry_in_file = has_file && entries.keys().any(|url| !given.contains_key(url));
        entries.extend(given);
        Self::of(bucket, entries, has_entry_in_file)
    }

    fn of(
        bucket: Bucket,
        entries: BTreeMap<String, Options>,
        has_entry_in_file: bool,
    ) -> Result<Self, String> {
        let (options, aws) = bucket.builder_options(entries.values().next())?;
        let origin = if entries.is_empty() { bucket.scheme.into() } else { bucket.to_string() };
        let mut settings =
            Self { entries, options, aws, key_file: None, is_in_file: false, origin };
        let has_credentials = if bucket.service == Service::Web {
            let mut names = settings.entries.values().flat_map(Options::keys);
            names.any(|name| name == "query" || name == "authorization")
        } else {
            settings.is_signed()
        };
        if has_credentials && bucket.service == Service::Gcs {
            settings.key_file = google_key_file(&settings.options);
        }
        settings.is_in_file = has_credentials
            && (has_entry_in_file || settings.aws.is_in_file() || settings.key_file.is_some());
        Ok(settings)
    }

    pub fn is_signed(&self) -> bool {
        !self.options.keys().any(|name| name.ends_with("skip_signature"))
    }

    /// Whether a client that was made with the `old` settings may go on with the credentials of these.
    pub fn renews(&self, old: &Self) -> bool {
        self.is_in_file && old.is_in_file && self.server() == old.server()
    }

    /// The settings that decide which data a location stands for.
    fn server(&self) -> Vec<(&str, String)> {
        let of_bucket = self.options.iter().filter_map(|(name, value)| {
            Some((SERVER_OPTIONS.into_iter().find(|part| name.contains(part))?, value.clone()))
        });
        let variants = self.entries.iter();
        let variants = variants.filter_map(|(url, own)| Some((&**url, variant::of_entry(own)?)));
        let of_key = self.key_file.as_ref().and_then(|key| key["gcs_base_url"].as_str());
        of_bucket.chain(variants).chain(of_key.map(|url| ("base_url", url.into()))).collect()
    }

    /// The message of an `error` that may quote these settings.
    pub fn without_secrets(&self, error: &object_store::Error) -> String {
        let secrets = self.options.values().filter(|value| value.len() >= MIN_SECRET_BYTES);
        secrets.fold(error.to_string(), |text, secret| text.replace(secret, "***"))
    }
}

impl Bucket<'_> {
    /// The bucket's own options if it has any, and otherwise the environment's. The two are never
    /// mixed, so credentials go only to the endpoint that they were given with.
    pub(super) fn given_options(&self, own: Option<&Options>) -> Options {
        own.cloned().unwrap_or_else(|| self.environment())
    }

    /// The [given options](Self::given_options), with what AWS's settings add to them.
    fn builder_options(&self, own: Option<&Options>) -> Result<(Options, Source), String> {
        let mut options = self.given_options(own);
        options.remove(Rules::REDIRECTS);
        options.retain(|name, value| !(name.ends_with("skip_signature") && is_false(value)));
        let source = match (own, options.remove("profile")) {
            _ if self.service != Service::S3 || self.anonymous => Source::Options,
            (None, _) => aws::complete_environment(&mut options)?,
            (Some(_), Some(profile)) => aws::complete_entry(&mut options, &profile)?,
            (Some(_), None) => Source::Options,
        };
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
        Ok((options, source))
    }

    /// The environment variables that configure this service, under the names of options. An
    /// empty one counts as unset.
    fn environment(&self) -> Options {
        let is_option: fn(&str) -> bool = match self.service {
            Service::S3 => |name| is_key::<AmazonS3ConfigKey>(name, "aws_"),
            Service::Gcs => |name| is_key::<GoogleConfigKey>(name, "google_"),
            Service::Azure => {
                |name| is_key::<AzureConfigKey>(name, "azure_") || name == "identity_endpoint"
            }
            Service::Web => |_| false,
        };
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            Some((name.to_str()?.to_ascii_lowercase(), value.into_string().ok()?))
        });
        variables.filter(|(name, value)| is_option(name) && !value.is_empty()).collect()
    }
}

fn is_key<Key: FromStr>(name: &str, prefix: &str) -> bool {
    name.starts_with(prefix) && name.parse::<Key>().is_ok()
}

/// Whether `object_store` reads this value of an option as false.
pub(crate) fn is_false(value: &str) -> bool {
    ["0", "false", "off", "no", "n"].iter().any(|word| value.eq_ignore_ascii_case(word))
}

/// What the file holds from which a client of GCS with these `options` takes its credentials, if any.
fn google_key_file(options: &Options) -> Option<Value> {
    let option = |wanted| {
        let is_wanted = |name: &String| name.parse::<GoogleConfigKey>().ok() == Some(wanted);
        options.iter().find_map(|(name, value)| is_wanted(name).then_some(value))
    };
    if option(GoogleConfigKey::BearerToken).or(option(GoogleConfigKey::ServiceAccountKey)).is_some()
    {
        return None;
    }
    let named =
        option(GoogleConfigKey::ServiceAccount).or(option(GoogleConfigKey::ApplicationCredentials));
    let path =
        named.map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(GCLOUD_LOGIN)))?;
    serde_json::from_str(&files::read(&path, Syntax::Json).ok()?).ok()
}

/// The entries that an environment `variable` has for `bucket`, and whether it names a file.
fn entries_in(variable: &str, bucket: Bucket) -> Result<(BTreeMap<String, Options>, bool), String> {
    let setting = std::env::var(variable).unwrap_or_default();
    let (json, is_file) = match setting.trim_start().chars().next() {
        None => return Ok((BTreeMap::new(), false)),
        Some('{') => (Ok(setting), false),
        Some(_) => (files::read(setting.as_ref(), Syntax::Json), true),
    };
    let entries = json.map_err(|error| error.to_string()).and_then(|json| parse(&json, bucket));
    Ok((entries.map_err(|problem| format!("{variable} cannot be used: {problem}"))?, is_file))
}

/// Parses into plain values first, since serde's errors of type quote the value.
fn parse(json: &str, wanted: Bucket) -> Result<BTreeMap<String, Options>, String> {
    let shape = "it must map URLs to objects of strings";
    let stores: Value = serde_json::from_str(json).map_err(|error| error.to_string())?;
    let mut found = BTreeMap::new();
    for (url, options) in stores.as_object().ok_or(shape)? {
        let url = canonical_url(url).map_err(|problem| format!("in one of its URLs, {problem}"))?;
        let Some((bucket, key)) = Bucket::of(&url) else { continue };
        if bucket.service != Service::Web && !key.is_empty() {
            return Err(format!("options are for a whole bucket, so write {url} as {bucket}"));
        }
        let text = |(name, value): (&String, &Value)| match value {
            Value::String(text) => Ok((name.clone(), text.clone())),
            Value::Bool(flag) => Ok((name.clone(), flag.to_string())),
            _ => Err(shape),
        };
        if bucket.to_string() == wanted.to_string() {
            let options = options.as_object().ok_or(shape)?.iter().map(text);
            found.insert(url, options.collect::<Result<_, _>>()?);
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_needs_an_http_endpoint() {
        let allows_http = |endpoint: &str| {
            let own = [("endpoint", endpoint), ("aws_allow_http", "true")];
            let own = own.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
            let options = Bucket::of("s3://era").unwrap().0.builder_options(Some(&own)).unwrap().0;
            options.iter().any(|(name, value)| name.ends_with("allow_http") && value == "true")
        };
        assert!(!allows_http("https://s3.example"));
        assert!(allows_http("http://s3.example"));
    }

    fn in_file(url: &str, entry: &[(&str, &str)]) -> Settings {
        let entry = entry.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        Settings::of(Bucket::of(url).unwrap().0, [(url.into(), entry)].into(), true).unwrap()
    }

    #[test]
    fn credentials_for_another_server_or_other_data_are_no_renewal() {
        let at = |endpoint, key| in_file("s3://era", &[("endpoint", endpoint), ("token", key)]);
        assert!(at("https://a", "new").renews(&at("https://a", "old")));
        assert!(!at("https://b", "new").renews(&at("https://a", "old")));
        let web = |query| in_file("https://example.org/era", &[("query", query)]);
        assert!(web("run=1&sig=new").renews(&web("run=1&sig=old")));
        assert!(!web("run=2&sig=new").renews(&web("run=1&sig=old")));
    }

    #[test]
    fn requests_are_signed_unless_that_is_switched_off() {
        for (value, is_signed) in [("False", true), ("0", true), ("no", true), ("True", false)] {
            assert_eq!(in_file("s3://era", &[("skip_signature", value)]).is_signed(), is_signed);
        }
        assert!(!in_file("s3://anonymous@era", &[("token", "secret")]).is_in_file);
    }
}
