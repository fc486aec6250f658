//! How every command reads times, sizes, paths and switches, from flags and from variables.

use std::any::TypeId;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::builder::Resettable;
use clap::{Arg, Command};
use tidemark_input::{parse_path, parse_switch, variable};

use crate::constants::{MAX_DURATION, MIN_LEASE, MIN_SIZE_WITHOUT_UNIT};

/// Gives each flag of each command the parser for its type, so that a new flag cannot forget it.
/// A blank variable counts as unset.
pub fn apply(command: Command) -> Command {
    command.mut_args(apply_to_flag).mut_subcommands(apply)
}

fn apply_to_flag(mut flag: Arg) -> Arg {
    if flag.get_env().is_some_and(|name| is_blank(&name.to_string_lossy())) {
        flag = flag.env(Resettable::Reset);
    }
    // Help would print a secret that was given in place of its path.
    if flag.get_env().is_some() && flag.get_action().takes_values() {
        flag = flag.hide_env_values(true);
    }
    match flag.get_value_parser().type_id() {
        it if it == TypeId::of::<PathBuf>() => flag.value_parser(parse_path),
        it if it == TypeId::of::<ByteSize>() => flag.value_parser(parse_size),
        it if it == TypeId::of::<bool>() => flag.value_parser(parse_switch),
        _ => flag,
    }
}

fn is_blank(name: &str) -> bool {
    std::env::var_os(name).is_some() && variable(name).is_none()
}

fn parse_size(text: &str) -> Result<ByteSize> {
    let text = text.trim();
    let size: ByteSize = text.parse().map_err(|why| anyhow!("{why}"))?;
    ensure!(
        text.ends_with(char::is_alphabetic) || size.as_u64() == 0 || size >= MIN_SIZE_WITHOUT_UNIT,
        "it needs a unit, such as {text}MiB, or {text}B for bytes"
    );
    Ok(size)
}

/// A time to wait. One of over a century is taken as a century.
pub fn parse_duration(text: &str) -> Result<Duration> {
    Ok(parse_stream_duration(text)?.min(MAX_DURATION))
}

pub fn parse_lease(text: &str) -> Result<Duration> {
    let lease = parse_duration(text)?;
    ensure!(lease >= MIN_LEASE, "a lease is at least {MIN_LEASE:?}");
    Ok(lease)
}

/// A span of stream time, which may be of any length.
///
/// Takes `1h 30m` term by term, since the library can panic when their sum overflows.
pub fn parse_stream_duration(text: &str) -> Result<Duration> {
    let (mut text, mut sum) = (text.trim(), Duration::ZERO);
    loop {
        let unit = text.find(char::is_alphabetic).unwrap_or(text.len());
        let digit = text[unit..].find(|it: char| it.is_ascii_digit());
        let (term, rest) = text.split_at(digit.map_or(text.len(), |at| unit + at));
        ensure!(term[unit..].trim() != "M", "`M` could mean minutes or months: write m or months");
        (sum, text) = (sum.saturating_add(humantime::parse_duration(term)?), rest);
        if text.is_empty() {
            return Ok(sum);
        }
    }
}
