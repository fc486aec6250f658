//! Text files, paths, addresses and switches, as people save and type them.
//!
//! Flags, variables and files all come through here, so they are read alike. White space around a
//! value never counts. A value that could mean two things is refused, and the caller names its source.

use std::net::{Ipv6Addr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Why a value is refused. It never quotes the value, which may be a secret in the wrong place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Refused(&'static str);

/// The text of a file in UTF-8, or in UTF-16 with a byte order mark. Its lines end in `\n`.
///
/// Bytes of any other encoding become U+FFFD, which does no harm in a comment: see [`is_garbled`].
pub fn read_text(path: &Path) -> io::Result<String> {
    let bytes = fs::read(path)?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Whether this part of a file had bytes that [`read_text`] could not decode.
pub fn is_garbled(text: &str) -> bool {
    text.contains(char::REPLACEMENT_CHARACTER)
}

/// Whether it has quotes around it, as a shell would have taken off.
pub fn is_quoted(text: &str) -> bool {
    ['"', '\'']
        .into_iter()
        .any(|quote| text.strip_prefix(quote).is_some_and(|it| it.ends_with(quote)))
}

/// An environment variable, unless it is unset or blank.
pub fn variable(name: &str) -> Option<String> {
    let value = std::env::var_os(name)?.to_string_lossy().trim().to_owned();
    (!value.is_empty()).then_some(value)
}

/// The names of all environment variables.
pub fn variable_names() -> impl Iterator<Item = String> {
    std::env::vars_os().filter_map(|(name, _)| name.into_string().ok())
}

/// A path as an error may name it. People give a token or a key where the path of its file belongs, so
/// one that leads nowhere is not quoted if it has a long run of letters and digits, or is long and has neither
/// a dot nor a folder that exists.
pub fn quotable_path(path: &Path) -> String {
    const SHORTEST_RUN_CHARS: usize = 32;
    const SHORTEST_SECRET_CHARS: usize = 20;
    let text = path.to_string_lossy();
    let mut runs = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '+');
    let has_folder = path.ancestors().any(|it| it.parent().is_some() && it.exists());
    let is_like_secret = text.contains("-----BEGIN")
        || runs.any(|run| run.len() >= SHORTEST_RUN_CHARS)
        || text.len() >= SHORTEST_SECRET_CHARS && !text.contains('.') && !has_folder;
    if is_like_secret && !path.exists() {
        return "a path that looks like a token or a key, and not like the name of its file".into();
    }
    text.into()
}

/// A path, in which a leading `~` is the home folder.
pub fn parse_path(text: &str) -> Result<PathBuf, Refused> {
    let text = text.trim();
    if text.is_empty() {
        return Err(Refused("the path is empty"));
    }
    if is_garbled(text) {
        return Err(Refused("the path is not UTF-8"));
    }
    if let Ok(rest) = Path::new(text).strip_prefix("~") {
        let home = variable("HOME").ok_or(Refused("HOME is not set, so ~ has no meaning"))?;
        return Ok(Path::new(&home).join(rest));
    }
    if text.starts_with(['~', '$', '"', '\'']) {
        return Err(Refused(
            "no shell has expanded or unquoted this path: write it out, or put ./ before it",
        ));
    }
    Ok(text.into())
}

/// `host:port`. The host is not looked up.
pub fn parse_address(text: &str) -> Result<String, Refused> {
    let text = text.trim();
    let is_host = |host: &str| {
        let is_name = host.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
        is_name && !host.is_empty() || host.parse::<Ipv6Addr>().is_ok()
    };
    let is_address = text.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<NonZeroU16>().is_ok() && (is_host(host) || text.parse::<SocketAddr>().is_ok())
    });
    let why = "an address is written host:port, with no scheme, and a list has commas between them";
    is_address.then(|| text.into()).ok_or(Refused(why))
}

/// An availability zone's name, in lower case so that two spellings are one zone.
pub fn parse_zone(text: &str) -> Result<String, Refused> {
    let text = text.trim();
    let is_name = text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
    let why = "a zone's name has 1 to 63 letters, digits, '-', '.' and '_', as in us-east-1a";
    (is_name && (1..=63).contains(&text.len()))
        .then(|| text.to_ascii_lowercase())
        .ok_or(Refused(why))
}

/// On or off, in any of the usual words.
pub fn parse_switch(text: &str) -> Result<bool, Refused> {
    match &text.trim().to_ascii_lowercase()[..] {
        "true" | "1" | "yes" | "on" => Ok(true),
        "false" | "0" | "no" | "off" => Ok(false),
        _ => Err(Refused("it is true or false")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_is_trimmed_and_lowercased_and_a_blank_or_an_unexpanded_variable_is_refused() {
        assert_eq!(parse_zone(" US-East-1a\r"), Ok("us-east-1a".into()));
        assert!(
            ["", " ", "$(ZONE)", "a,b", &"z".repeat(64)].iter().all(|it| parse_zone(it).is_err())
        );
    }

    #[test]
    fn an_address_is_any_kind_of_host_with_a_port() {
        for text in
            ["node_1.example.:7400", "10.0.0.5:1", "[::1]:7400", "[fe80::1%2]:1", "fd00::1:7400"]
        {
            assert_eq!(parse_address(&format!(" {text}\r")), Ok(text.into()));
        }
        for text in
            ["", "node", ":7400", "node:0", "node:74000", "node:7400/", "a:1 b:1", "\"a:1\""]
        {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_path_that_looks_unexpanded_is_taken_after_a_dot_and_a_slash() {
        for text in ["./~", "./$cache", "/a/~/b c"] {
            assert_eq!(parse_path(text), Ok(text.into()));
        }
    }
}
