//! The keys, region and endpoint of a profile in AWS's [shared
//! files](https://docs.aws.amazon.com/sdkref/latest/guide/file-format.html), which `object_store` does
//! not read (journal 1646). `python/gridshift/aws_profile.py` does the same for Python's own requests.

use std::{io::ErrorKind, path::PathBuf};

use super::{
    Options,
    files::{self, Syntax},
};

/// The settings of a profile that say where a bucket is, each with the name of its option.
const PLACE: [(&str, &str); 2] = [("region", "aws_region"), ("endpoint_url", "aws_endpoint_url")];
/// The keys of a profile, which are named as their options are.
const KEYS: [&str; 3] = ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"];
/// The settings by which a profile gets its credentials from elsewhere.
const UNSUPPORTED: [&str; 5] =
    ["role_arn", "sso_session", "sso_start_url", "login_session", "credential_process"];
/// Parts of the names of the options that give credentials. As in AWS's tools, those come first.
const CREDENTIALS: [&str; 3] = ["access_key_id", "web_identity_token_file", "skip_signature"];

/// The profile that the environment names. `None` stands for the default one, which need not exist.
pub(super) fn of_environment() -> Option<String> {
    std::env::var("AWS_PROFILE").ok().filter(|name| !name.is_empty())
}

/// Adds to `options` what they lack and the profile `name` has. If they have credentials, it gives
/// only the region and the endpoint. Returns whether it has given keys.
pub(super) fn add(options: &mut Options, name: Option<&str>) -> Result<bool, String> {
    let has = |options: &Options, part: &str| {
        options.keys().any(|name| name.contains(part) && !name.contains("metadata"))
    };
    let needs_keys = !CREDENTIALS.iter().any(|part| has(options, part));
    let own = name.unwrap_or("default");
    let (config, credentials) =
        (read("AWS_CONFIG_FILE", "config")?, read("AWS_SHARED_CREDENTIALS_FILE", "credentials")?);
    let sections = [
        section(&config, &["default"]).filter(|_| own == "default"),
        section(&config, &["profile", own]),
        section(&credentials, &[own]),
    ];
    if needs_keys && name.is_some() && sections.iter().all(Option::is_none) {
        return Err(format!(
            "the AWS profile `{own}` is in neither ~/.aws/config nor ~/.aws/credentials"
        ));
    }
    let mut profile: Options = sections.into_iter().flatten().flatten().collect();
    if let Some(setting) =
        UNSUPPORTED.iter().find(|setting| needs_keys && profile.contains_key(**setting))
    {
        return Err(format!(
            "the AWS profile `{own}` has {setting}, which is not supported\n  Put its credentials \
             in the environment, as `aws configure export-credentials --format env` prints them."
        ));
    }
    if profile.contains_key("services") && !has(options, "endpoint") {
        return Err(format!(
            "the AWS profile `{own}` has services, which is not supported\n  Put the endpoint of S3 \
             in AWS_ENDPOINT_URL."
        ));
    }
    let keys = KEYS.into_iter().filter(|_| needs_keys).map(|key| (key, key));
    for (setting, option) in keys.chain(PLACE) {
        if !has(options, setting.trim_end_matches("_url")) {
            options.extend(profile.remove(setting).map(|value| (option.into(), value)));
        }
    }
    Ok(needs_keys && has(options, "access_key_id"))
}

/// The file that `variable` names, or else the one with this `name` in `~/.aws`. It may be absent.
fn read(variable: &str, name: &str) -> Result<String, String> {
    let usual = || Some(std::env::home_dir()?.join(".aws").join(name));
    let Some(path) = std::env::var_os(variable).map(PathBuf::from).or_else(usual) else {
        return Ok(String::new());
    };
    match files::read(&path, Syntax::Ini) {
        // A service's home may be closed to it.
        Err(error) if error.kind() == ErrorKind::NotFound || !path.exists() => Ok(String::new()),
        text => text.map_err(|error| format!("cannot read {}: {error}", path.display())),
    }
}

/// The settings of the section of `text` whose title has these `words`, if there is one.
fn section(text: &str, words: &[&str]) -> Option<Options> {
    let (mut found, mut is_inside, mut is_nested) = (None, false, false);
    for line in text.lines().filter(|line| !line.trim_start().starts_with(['#', ';'])) {
        if let Some((title, _)) =
            line.trim().strip_prefix('[').and_then(|rest| rest.split_once(']'))
        {
            (is_inside, is_nested) = (title.split_whitespace().eq(words.iter().copied()), false);
            found = found.or(is_inside.then(Options::new));
        } else if let Some((name, value)) = line.split_once('=').filter(|_| is_inside) {
            // A setting without a value has indented ones of its own.
            if !(is_nested && line.starts_with([' ', '\t'])) {
                is_nested = value.trim().is_empty();
                found
                    .get_or_insert_default()
                    .insert(name.trim().to_lowercase(), value.trim().into());
            }
        }
    }
    found
}
