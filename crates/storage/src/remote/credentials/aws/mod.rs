//! The settings of AWS's tools that `object_store` does not know: profiles, roles, single sign-on,
//! `credential_process` and containers. AWS's own library, `aws-config`, reads them (journal 4620).
//!
//! ```text
//!   keys in the options ─► the profile ─► a web identity ─► the container ─► the machine's role
//!   object_store           aws-config     object_store      aws-config       object_store
//! ```
//!
//! **Invariant.** The first source that is configured is the only one that is asked. If it fails,
//! the request fails, and is never sent as somebody else.

mod http;
mod provider;
mod shared_files;

use aws_config::profile::ProfileSet;
use aws_runtime::env_config::EnvConfigValue;
use aws_types::os_shim_internal::Env;
use object_store::{ClientConfigKey, aws::AmazonS3ConfigKey as Key};

pub(crate) use self::provider::NoCredentials;
pub(super) use self::provider::RenewingProvider;
use self::shared_files::SharedFiles;
use super::Options;

/// The keys of a profile, which are named as their options are.
const KEYS: [&str; 3] = ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"];
/// The settings by which a profile gets its credentials from elsewhere.
const INDIRECT: [&str; 6] = [
    "role_arn",
    "web_identity_token_file",
    "credential_source",
    "credential_process",
    "sso_session",
    "sso_start_url",
];
/// The settings of a profile that need a person at a prompt or a browser.
const INTERACTIVE: [&str; 2] = ["mfa_serial", "login_session"];

/// Where the credentials of a bucket come from.
#[derive(Clone, PartialEq)]
pub(super) enum Source {
    /// The options have them, or say where `object_store` finds them.
    Options,
    /// They were copied into the options from a profile.
    ProfileKeys,
    /// A profile says how to get them.
    Profile(SharedFiles),
    Container,
    /// Only the machine's role is left, and `AWS_EC2_METADATA_DISABLED` forbids asking for it.
    Nowhere,
}

impl Source {
    pub fn is_in_file(&self) -> bool {
        matches!(self, Self::ProfileKeys | Self::Profile(_))
    }
}

/// Completes the `options` that the environment has given.
pub(super) fn complete_environment(options: &mut Options) -> Result<Source, String> {
    let name = variable("AWS_PROFILE").or_else(|| variable("AWS_DEFAULT_PROFILE"));
    let source = complete(options, name.as_deref(), variable)?;
    if source != Source::Options || has_keys(options) {
        return Ok(source);
    }
    if has(options, &[Key::WebIdentityTokenFile]) {
        let problem = "AWS_WEB_IDENTITY_TOKEN_FILE is set, and AWS_ROLE_ARN is not";
        return if has(options, &[Key::RoleArn]) { Ok(source) } else { Err(problem.into()) };
    }
    if has(options, &[Key::ContainerCredentialsRelativeUri, Key::ContainerCredentialsFullUri]) {
        return Ok(Source::Container);
    }
    if is_true(variable("AWS_EC2_METADATA_DISABLED")) {
        return Ok(Source::Nowhere);
    }
    let endpoint = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
    add(options, Key::MetadataEndpoint, endpoint.map(|url| url.trim_end_matches('/').into()));
    Ok(source)
}

/// Completes the `options` of a bucket's own entry, which names this `profile`.
pub(super) fn complete_entry(options: &mut Options, profile: &str) -> Result<Source, String> {
    complete(options, Some(profile), |_| None)
}

/// Adds to `options` what they lack and the profile `name` has. `None` stands for the default
/// profile, which need not exist. What `variable` gives comes before the profile's own setting.
fn complete(
    options: &mut Options,
    name: Option<&str>,
    variable: fn(&str) -> Option<String>,
) -> Result<Source, String> {
    let files = SharedFiles::read(name.unwrap_or("default"))?;
    let profiles = files.parse()?;
    let setting = |name: &str| {
        variable(&format!("AWS_{}", name.to_uppercase()))
            .or_else(|| profiles.get(name).map(Into::into))
    };
    add_place(options, &profiles, setting)?;

    let own = &files.profile;
    let has_web_identity = has(options, &[Key::WebIdentityTokenFile]);
    if has_keys(options) || has_web_identity && profiles.get("role_arn").is_none() {
        return Ok(Source::Options);
    }
    if name.is_some() && profiles.get_profile(own).is_none() {
        return Err(format!(
            "the AWS profile `{own}` is in neither ~/.aws/config nor ~/.aws/credentials"
        ));
    }
    if let Some(setting) = INTERACTIVE.iter().find(|setting| profiles.get(setting).is_some()) {
        return Err(format!(
            "the AWS profile `{own}` has {setting}, which is not supported\n  Use another profile, \
             with `credential_process = aws configure export-credentials --profile {own}`."
        ));
    }
    if INDIRECT.iter().any(|setting| profiles.get(setting).is_some()) {
        return Ok(Source::Profile(files));
    }
    options.extend(KEYS.iter().filter_map(|&key| Some((key.into(), profiles.get(key)?.into()))));
    Ok(if has_keys(options) { Source::ProfileKeys } else { Source::Options })
}

/// Adds the options that say where the bucket is, and which certificates its server may have.
fn add_place(
    options: &mut Options,
    profiles: &ProfileSet,
    setting: impl Fn(&str) -> Option<String>,
) -> Result<(), String> {
    if !has(options, &[Key::DefaultRegion]) {
        add(options, Key::Region, profiles.get("region").map(Into::into));
    }
    if !has(options, &[Key::S3Endpoint]) {
        let (of_s3, no_variables) =
            (EnvConfigValue::new().profile("endpoint_url").service_id("S3"), Env::from_slice(&[]));
        let endpoint = of_s3.load(&no_variables, Some(profiles));
        add(options, Key::Endpoint, endpoint.map(|(url, _)| url.into_owned()));
    }
    let endpoint = get(options, &[Key::S3Endpoint]).or(get(options, &[Key::Endpoint]));
    let is_plain = endpoint.is_some_and(|url| url.to_lowercase().starts_with("http://"));
    let unsupported =
        if endpoint.is_some() { "ignore_configured_endpoint_urls" } else { "use_fips_endpoint" };
    if is_true(setting(unsupported)) {
        return Err(format!(
            "AWS's setting {unsupported} (AWS_{}) is not supported\n  Switch it off, and give the \
             endpoint that you want in AWS_ENDPOINT_URL_S3.",
            unsupported.to_uppercase()
        ));
    }
    if endpoint.is_none() && is_true(setting("use_dualstack_endpoint")) {
        add(options, Key::UseDualstackEndpoint, Some("true".into()));
    }
    if let Some(path) = setting("ca_bundle").filter(|_| !is_plain) {
        let certificates = std::fs::read_to_string(&path)
            .map_err(|error| format!("cannot read AWS's ca_bundle {path}: {error}"))?;
        add(options, Key::Client(ClientConfigKey::ProxyCaCertificate), Some(certificates));
    }
    Ok(())
}

/// The value of the option that is one of these `keys`, in any of its spellings.
fn get<'a>(options: &'a Options, keys: &[Key]) -> Option<&'a str> {
    let is_wanted = |name: &str| name.parse().is_ok_and(|key| keys.contains(&key));
    options.iter().find_map(|(name, value)| is_wanted(name).then_some(&**value))
}

fn has(options: &Options, keys: &[Key]) -> bool {
    get(options, keys).is_some()
}

/// True also for unsigned requests, which need none.
fn has_keys(options: &Options) -> bool {
    has(options, &[Key::AccessKeyId, Key::SecretAccessKey, Key::SkipSignature])
}

/// Sets the option `key`, unless it is set.
fn add(options: &mut Options, key: Key, value: Option<String>) {
    if !has(options, &[key]) {
        options.extend(value.map(|value| (key.as_ref().into(), value)));
    }
}

/// As in AWS's tools, an empty variable counts as unset.
fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn is_true(setting: Option<String>) -> bool {
    setting.is_some_and(|value| value.eq_ignore_ascii_case("true"))
}
