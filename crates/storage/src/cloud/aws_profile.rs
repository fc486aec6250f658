//! AWS's shared files, `~/.aws/config` and `~/.aws/credentials`: the one step of AWS's credential
//! provider chain that `object_store` lacks.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use serde::Deserialize;
use tidemark_env::Env;
use tidemark_input::{read_text, variable};
use tokio::process::Command;

use super::credential_refresh::Refreshing;
use crate::Error;
use crate::constants::{
    CREDENTIAL_PROCESS_INTERVAL, MIN_CREDENTIAL_PROCESS_INTERVAL, PROFILE_RELOAD_INTERVAL,
};

/// One profile's settings, from both files.
struct Profile {
    name: String,
    settings: BTreeMap<String, String>,
}

/// What a `credential_process` prints.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Printed {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
    expiration: Option<String>,
}

/// Fills in from the profile what the variables have left open. Gives its keys too, if they are
/// the ones to use.
pub(crate) fn apply(
    mut builder: AmazonS3Builder,
    io: &Env,
) -> Result<(AmazonS3Builder, Option<AwsCredentialProvider>), String> {
    use AmazonS3ConfigKey::{AccessKeyId, Endpoint, Region, WebIdentityTokenFile};
    let named = variable("AWS_PROFILE");
    let profile = Profile::read(named.as_deref().unwrap_or("default"));
    if named.is_some() && profile.settings.is_empty() {
        return Err(format!("AWS_PROFILE is {}, and there is no such profile", profile.name));
    }
    for (key, setting) in [(Region, "region"), (Endpoint, "endpoint_url")] {
        if let (None, Some(value)) = (builder.get_config_value(&key), profile.get(setting)) {
            builder = builder.with_config(key, value);
        }
    }
    let is_set = |key| builder.get_config_value(&key).is_some();
    let has_others = is_set(AccessKeyId) || (named.is_none() && is_set(WebIdentityTokenFile));
    if has_others || (profile.get("aws_access_key_id").is_none() && profile.command().is_none()) {
        return Ok((builder, None));
    }
    let fetch = move || fetch(profile.name.clone()).boxed();
    Ok((builder, Some(Refreshing::provider(io, Arc::new(fetch)))))
}

async fn fetch(name: String) -> Result<(Arc<AwsCredential>, Duration), Error> {
    let no_keys = format!("the AWS profile {name} gives no keys");
    let refused = |why: String| Error::Refused(format!("{no_keys}: {why}"));
    let profile = tokio::task::spawn_blocking(move || Profile::read(&name)).await;
    let keys = profile.map_err(|error| refused(error.to_string()))?.keys().await;
    keys.map(|(keys, lasts)| (Arc::new(keys), lasts)).map_err(refused)
}

impl Profile {
    fn read(name: &str) -> Self {
        let text = |path: &str, file: &str| {
            let usual = || Some(std::env::home_dir()?.join(".aws").join(file));
            let path = variable(path).map(PathBuf::from).or_else(usual);
            path.and_then(|path| read_text(&path).ok()).unwrap_or_default()
        };
        let config = text("AWS_CONFIG_FILE", "config");
        let credentials = text("AWS_SHARED_CREDENTIALS_FILE", "credentials");
        let settings = section(&config, name).chain(section(&credentials, name)).collect();
        Self { name: name.into(), settings }
    }

    fn get(&self, key: &str) -> Option<&str> {
        self.settings.get(key).map(String::as_str)
    }

    /// What prints the keys. Roles and single sign-on are left to AWS's own command.
    fn command(&self) -> Option<Command> {
        if ["role_arn", "sso_session", "sso_start_url"].iter().any(|key| self.get(key).is_some()) {
            let mut aws = Command::new("aws");
            aws.args(["configure", "export-credentials", "--format", "process"]);
            aws.args(["--profile", &self.name]);
            return Some(aws);
        }
        let line =
            self.get("credential_process").filter(|_| self.get("aws_access_key_id").is_none())?;
        let mut shell = Command::new("sh");
        shell.args(["-c", line]);
        Some(shell)
    }

    /// The keys, and when to get them again. An error quotes nothing that was read.
    async fn keys(&self) -> Result<(AwsCredential, Duration), String> {
        let Some(mut command) = self.command() else {
            let get =
                |key| self.get(key).map(String::from).ok_or_else(|| format!("it has no {key}"));
            let (key_id, secret_key) = (get("aws_access_key_id")?, get("aws_secret_access_key")?);
            let token = get("aws_session_token").ok();
            return Ok((AwsCredential { key_id, secret_key, token }, PROFILE_RELOAD_INTERVAL));
        };
        command.stdin(Stdio::null()).stdout(Stdio::piped()).kill_on_drop(true);
        let output = async { command.spawn()?.wait_with_output().await }.await;
        let program = command.as_std().get_program().display();
        let output = output.map_err(|error| format!("cannot run {program}: {error}"))?;
        let printed: Printed = serde_json::from_slice(&output.stdout)
            .map_err(|_| format!("its command printed no keys ({})", output.status))?;
        let Printed {
            access_key_id: key_id,
            secret_access_key: secret_key,
            session_token: token,
            expiration,
        } = printed;
        let lasts = expiration.map_or(CREDENTIAL_PROCESS_INTERVAL, |time| half_way_to(&time));
        Ok((AwsCredential { key_id, secret_key, token }, lasts))
    }
}

#[expect(clippy::disallowed_methods, reason = "AWS's keys expire by the wall clock")]
fn half_way_to(time: &str) -> Duration {
    let Ok(time) = humantime::parse_rfc3339_weak(time) else { return PROFILE_RELOAD_INTERVAL };
    (time.duration_since(SystemTime::now()).unwrap_or_default() / 2)
        .max(MIN_CREDENTIAL_PROCESS_INTERVAL)
}

/// The settings under `[name]` or `[profile name]`, as AWS's own tools read them: `key = value` or
/// `key: value`. One that is indented further than the setting before it belongs to that setting.
fn section(text: &str, name: &str) -> impl Iterator<Item = (String, String)> {
    let (mut is_inside, mut last_indent) = (false, usize::MAX);
    text.lines().filter_map(move |indented| {
        let line = indented.trim();
        let indent = indented.len() - indented.trim_start().len();
        if let Some((title, _)) = line.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
            let title = title.trim();
            let title = title.strip_prefix("profile ").unwrap_or(title);
            (is_inside, last_indent) = (title.trim().trim_matches('"') == name, usize::MAX);
        }
        let is_setting = is_inside && line.starts_with(|first: char| first.is_ascii_alphabetic());
        let (key, value) =
            line.split_once(['=', ':']).filter(|_| is_setting && indent <= last_indent)?;
        last_indent = indent;
        Some((key.trim().to_lowercase(), value.trim().to_owned()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_is_read_however_it_is_indented_or_separated() {
        let expected = [("region", "here"), ("endpoint_url", "http://a:1/?b=c")];
        for text in [
            "[p]\nregion = here\nendpoint_url=http://a:1/?b=c",
            "[profile p]\n  region = here\n\tendpoint_url = http://a:1/?b=c\n[q]\nregion = there",
            "[q]\nregion = there\n  [p]\n  Region: here\n\n# a: b\n  endpoint_url: http://a:1/?b=c",
            "[profile \"p\"]\r\nregion = here\r\nendpoint_url = http://a:1/?b=c\r\n",
        ] {
            let read = Vec::from_iter(section(text, "p"));
            assert_eq!(read, expected.map(|(key, value)| (key.into(), value.into())), "{text}");
        }
    }

    #[test]
    fn the_settings_of_one_service_are_not_the_profiles() {
        let text = "[p]\n  s3 =\n    region = nested\n  region = here";
        let regions = section(text, "p").filter(|(key, _)| key == "region");
        assert_eq!(Vec::from_iter(regions), [("region".into(), "here".into())]);
    }
}
