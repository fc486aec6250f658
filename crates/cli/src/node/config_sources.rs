//! A node's settings: from flags, else from the environment, else from a TOML file.
//!
//! The flags are the one definition. Each has a variable and a key of the same name.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::error::{ContextKind, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, Parser, value_parser};
use toml::{Table, Value};

use crate::constants::{MIN_KEY_SIMILARITY, MIN_VARIABLE_SIMILARITY};
use crate::{flag_values, log_queue};

const SUBCOMMAND: &str = "node";
const PREFIX: &str = "TIDEMARK_";

/// As [`Parser::parse`]: exits on an error.
pub fn parse<P: Parser>() -> P {
    let (mut command, args) =
        (flag_values::apply(extend(P::command())), std::env::args_os().collect());
    let parsed = matches(&mut command, args).and_then(|matches| P::from_arg_matches(&matches));
    parsed.unwrap_or_else(|error| error.exit())
}

fn extend(command: Command) -> Command {
    let file = Arg::new("config")
        .long("config")
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help_heading(None)
        .help("A TOML file of settings, each named as its flag. Flags and variables override it");
    command.mut_subcommand(SUBCOMMAND, |node| {
        node.arg(file).mut_args(|arg| match arg.get_long().map(variable) {
            Some(name) => arg.env(name),
            None => arg,
        })
    })
}

fn variable(long: &str) -> String {
    format!("{PREFIX}{}", long.replace('-', "_").to_uppercase())
}

fn matches(command: &mut Command, mut args: Vec<OsString>) -> Result<ArgMatches, clap::Error> {
    // What is required may be in the file, so the first parse ignores errors.
    let first = command.clone().ignore_errors(true).try_get_matches_from(&args)?;
    let Some(given) = first.subcommand_matches(SUBCOMMAND) else {
        return command.try_get_matches_from_mut(args);
    };
    // Before the first warning: a node may be started on a pipe that is full already.
    log_queue::start();
    command.build();
    let node = command.find_subcommand(SUBCOMMAND).expect("it was just matched");
    warn_of_typos(node);
    let Some(path) = given.get_one::<PathBuf>("config") else {
        return command.try_get_matches_from_mut(args);
    };
    let more = flags_in(path, node, given).map_err(|why| {
        clap::Error::raw(ErrorKind::InvalidValue, format!("{}: {why}\n", path.display()))
    })?;
    args.extend(more.iter().map(OsString::from));
    command.try_get_matches_from_mut(args).map_err(|mut error| {
        let culprit =
            error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
        if more.iter().any(|flag| flag.split('=').next() == culprit.split(' ').next()) {
            let tip = vec![format!("it is set in {}", path.display()).into()];
            error.insert(ContextKind::Suggested, clap::error::ContextValue::StyledStrs(tip));
        }
        error
    })
}

/// The flags that stand for the file's settings, but for those that are `given` already.
fn flags_in(path: &Path, node: &Command, given: &ArgMatches) -> Result<Vec<String>, String> {
    let text = tidemark_input::read_text(path).map_err(|error| error.to_string())?;
    // The parser's own report quotes the line, which may be a secret in the wrong file.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        format!("line {}: {}", 1 + before.filter(|&byte| byte == b'\n').count(), error.message())
    })?;
    let mut flags = Vec::new();
    for (key, value) in &table {
        let long = key.replace('_', "-");
        let Some((_, arg)) = settings(node).find(|(known, _)| *known == long) else {
            return Err(unknown(key, value, node));
        };
        let source = given.value_source(arg.get_id().as_str());
        if source.is_some_and(|source| source != ValueSource::DefaultValue) {
            continue;
        }
        flags.extend(match (value, arg.get_action().takes_values()) {
            (Value::Boolean(on), false) => on.then(|| format!("--{long}")),
            (_, false) => return Err(format!("`{key}` is true or false")),
            (value, true) => {
                let text = text_of(value).ok_or_else(|| format!("`{key}` is text or a number"))?;
                Some(format!("--{long}={text}"))
            }
        });
    }
    Ok(flags)
}

fn settings(node: &Command) -> impl Iterator<Item = (&str, &Arg)> {
    let named = node.get_arguments().filter_map(|arg| Some((arg.get_long()?, arg)));
    named.filter(|(long, _)| !["config", "help"].contains(long))
}

fn text_of(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Some(value.to_string()),
        Value::Array(items) => {
            Some(items.iter().map(text_of).collect::<Option<Vec<_>>>()?.join(","))
        }
        Value::Datetime(_) | Value::Table(_) => None,
    }
}

fn unknown(key: &str, value: &Value, node: &Command) -> String {
    // Under [tls], `cert` is taken for `tls_cert`.
    let inner = value.as_table().and_then(|table| table.keys().next());
    let key = inner.map_or_else(|| key.to_owned(), |inner| format!("{key}.{inner}"));
    let keys = settings(node).map(|(long, _)| long.replace('-', "_"));
    match most_similar(&key.to_lowercase().replace(['-', '.'], "_"), keys, MIN_KEY_SIMILARITY) {
        Some(known) => format!("unknown key `{key}`: did you mean `{known}`?"),
        None => format!("unknown key `{key}`: `tidemark node --help` lists them"),
    }
}

fn warn_of_typos(node: &Command) {
    let known = || node.get_arguments().filter_map(Arg::get_long).map(variable);
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        let Some(rest) = name.strip_prefix(PREFIX) else { continue };
        let rests = known().map(|name| name[PREFIX.len()..].to_owned());
        if let Some(meant) =
            most_similar(rest, rests, MIN_VARIABLE_SIMILARITY).filter(|meant| meant != rest)
        {
            log_queue::write_line(&format!(
                "warning: {name} is ignored: did you mean {PREFIX}{meant}?"
            ));
        }
    }
}

fn most_similar(name: &str, known: impl Iterator<Item = String>, at_least: f64) -> Option<String> {
    let similarity = |other: &str| {
        // `storage_url` is no typo, but means `storage` all the same.
        let is_part =
            name.split('_').any(|word| word == other) || other.split('_').any(|word| word == name);
        strsim::normalized_damerau_levenshtein(name, other).max(if is_part {
            MIN_KEY_SIMILARITY
        } else {
            0.0
        })
    };
    let scored = known.map(|other| (similarity(&other), other));
    let best = scored.reduce(|best, next| if next.0 > best.0 { next } else { best });
    best.filter(|(similarity, _)| *similarity >= at_least).map(|(_, other)| other)
}
