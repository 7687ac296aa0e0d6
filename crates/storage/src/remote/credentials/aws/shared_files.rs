//! The texts of AWS's [shared files](https://docs.aws.amazon.com/sdkref/latest/guide/file-format.html).
//!
//! `aws-config` parses them. It is not left to read them, since it would take a file that is half
//! written, or has a comment in Latin-1, for one without keys.

use std::{error::Error, io::ErrorKind, path::PathBuf};

use aws_config::profile::{self, ProfileSet};
use aws_runtime::env_config::file::{EnvConfigFileKind, EnvConfigFiles};
use aws_types::os_shim_internal::{Env, Fs};
use futures::FutureExt;

use super::variable;
use crate::remote::credentials::files::{self, Syntax};

/// Both files as they were at one moment, and the profile to use.
#[derive(Clone, PartialEq)]
pub(crate) struct SharedFiles {
    pub profile: String,
    config: String,
    credentials: String,
}

impl SharedFiles {
    pub(super) fn read(profile: &str) -> Result<Self, String> {
        Ok(Self {
            profile: profile.into(),
            config: read("AWS_CONFIG_FILE", "config")?,
            credentials: read("AWS_SHARED_CREDENTIALS_FILE", "credentials")?,
        })
    }

    pub(super) fn for_library(&self) -> EnvConfigFiles {
        EnvConfigFiles::builder()
            .with_contents(EnvConfigFileKind::Config, &self.config)
            .with_contents(EnvConfigFileKind::Credentials, &self.credentials)
            .build()
    }

    pub(super) fn parse(&self) -> Result<ProfileSet, String> {
        let (disk, variables, files) =
            (Fs::from_slice(&[]), Env::from_slice(&[]), self.for_library());
        let parsing = profile::load(&disk, &variables, &files, Some(self.profile.clone().into()));
        // The library's message has the number of the line, and none of its text.
        parsing.now_or_never().expect("the texts are in memory").map_err(|error| {
            let cause = error.source().map(ToString::to_string).unwrap_or_default();
            let cause = cause.trim_start_matches("error parsing ").trim_start();
            format!("~/.aws/config or ~/.aws/credentials is malformed {cause}")
        })
    }
}

/// The file that `path_variable` names, or else the one with this `name` in `~/.aws`. It may be absent.
fn read(path_variable: &str, name: &str) -> Result<String, String> {
    let path = variable(path_variable).unwrap_or_else(|| format!("~/.aws/{name}"));
    let in_home = path.strip_prefix("~/").and_then(|rest| Some(std::env::home_dir()?.join(rest)));
    let path = in_home.unwrap_or_else(|| PathBuf::from(path));
    match files::read(&path, Syntax::Ini) {
        Ok(text) => Ok(in_strict_syntax(&text)),
        // A service's home may be closed to it.
        Err(error) if error.kind() == ErrorKind::NotFound || !path.exists() => Ok(String::new()),
        Err(error) => Err(format!("cannot read {}: {error}", path.display())),
    }
}

/// Rewrites what the `aws` command and botocore accept and `aws-config` does not: a quoted name of a
/// profile, `name: value`, and indented comments and sections. Each line keeps its number.
fn in_strict_syntax(text: &str) -> String {
    // That of the last setting. A line that is indented further belongs to that setting.
    let mut outer_indent = None;
    let rewrite = |line: &str| {
        let (body, indent) = (line.trim(), line.len() - line.trim_start().len());
        if body.is_empty() || body.starts_with(['#', ';']) {
            return "\n".into();
        }
        if body.starts_with('[') {
            outer_indent = None;
            return format!("{}\n", body.replace(['"', '\''], ""));
        }
        let is_nested = outer_indent.is_some_and(|outer| indent > outer);
        if !is_nested {
            outer_indent = Some(indent);
        }
        let setting = body.split_once(['=', ':']).map(|(name, value)| format!("{name}={value}"));
        format!("{}{}\n", if is_nested { " " } else { "" }, setting.as_deref().unwrap_or(body))
    };
    text.lines().map(rewrite).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(config: &str) -> Result<ProfileSet, String> {
        let config = in_strict_syntax(config);
        SharedFiles { profile: "lab".into(), config, credentials: String::new() }.parse()
    }

    #[test]
    fn the_spellings_of_botocore_are_read() {
        for config in [
            "[profile lab]\r\nendpoint_url = http://a:1\r\n",
            "[profile \"lab\"]\nendpoint_url: http://a:1",
            " [profile lab] # Ours\n  # A note\n  region = x\n  endpoint_url=http://a:1\n",
            "[profile lab]\ns3 =\n  endpoint_url = http://b\nendpoint_url = http://a:1\n",
        ] {
            assert_eq!(parse(config).unwrap().get("endpoint_url"), Some("http://a:1"), "{config}");
        }
    }

    #[test]
    fn a_malformed_line_is_named_and_not_quoted() {
        let problem = parse("# A note\n[profile lab]\nsecret\n").unwrap_err();
        assert!(
            problem.contains("malformed on line 3") && !problem.contains("secret"),
            "{problem}"
        );
    }
}
