//! `tidemark token`.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidemark_access::{Grant, Jobs, Keyring, Right, Token};
use tidemark_input::read_text;
use tidemark_protocol::Name;

use crate::console_io::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The file that nodes are given as --keyring
    #[arg(long, global = true, env = "TIDEMARK_KEYRING", default_value = "keyring.toml")]
    #[arg(value_name = "FILE")]
    keyring: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token, and add its digest to the keyring. The token cannot be shown again
    Add {
        /// What the keyring and the logs call it
        name: Name,
        /// read, write, admin, monitor (status and metrics, but no rows) or node
        #[arg(long)]
        right: Right,
        /// The job that it is for, or '*' for all
        #[arg(long, required_if_eq_any = [("right", "read"), ("right", "write"), ("right", "admin")])]
        job: Option<Jobs>,
        /// Write the token to this new file, which only you can read [default: print it]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Take a token out of the keyring. Nodes end its streams within a second of seeing that
    Revoke {
        /// Its name in the keyring
        name: Name,
    },
    /// Show the keyring's names and rights
    List {
        #[command(flatten)]
        output: Output,
    },
}

pub fn run(Args { action, keyring: path }: Args) -> Result<ExitCode> {
    match action {
        Action::Add { name, right, job, out } => {
            let (token, grant) =
                (Token::generate()?, Grant { jobs: job.unwrap_or(Jobs::All), right });
            change(&path, |keyring| {
                keyring.add(name.clone(), grant.clone(), &token)?;
                out.as_deref().map_or(Ok(()), |out| write_secret(out, &token))
            })?;
            eprintln!("{name} has {grant} in {}", path.display());
            if out.is_none() {
                println!("{}", token.reveal());
            }
        }
        Action::Revoke { name } => {
            change(&path, |keyring| {
                ensure!(keyring.remove(&name), "{} has no token named {name}", path.display());
                ensure!(
                    keyring.grants().len() > 0,
                    "nodes reject an empty keyring: add another token first"
                );
                Ok(())
            })?;
            eprintln!("{name} is gone from {}", path.display());
        }
        Action::List { output } => {
            let keyring = parse(&path, read_text(&path))?;
            let entry =
                |(name, Grant { jobs, right })| json!({"name": name, "job": jobs, "right": right});
            let line = |(name, grant): (&Name, _)| format!("{:<24} {grant}", name.as_str());
            let text = || keyring.grants().map(line).collect::<Vec<_>>().join("\n");
            output.print(&Value::from_iter(keyring.grants().map(entry)), text)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn parse(path: &Path, text: std::io::Result<String>) -> Result<Keyring> {
    let keyring = text.map_err(anyhow::Error::from).and_then(|text| Ok(text.parse()?));
    keyring.with_context(|| format!("cannot use {}", path.display()))
}

/// Replaces the file atomically, so that no node sees half of it.
fn change(path: &Path, edit: impl FnOnce(&mut Keyring) -> Result<()>) -> Result<()> {
    let cannot = || format!("cannot write {}", path.display());
    let path =
        &fs::canonicalize(path).or_else(|_| std::path::absolute(path)).with_context(cannot)?;
    // Two at once would lose one's change, which might be a revocation.
    let folder = File::open(path.parent().unwrap_or(path)).with_context(cannot)?;
    folder.lock().with_context(cannot)?;
    let mut keyring = match read_text(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Keyring::default(),
        text => parse(path, text)?,
    };
    edit(&mut keyring)?;
    let replace = || {
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        // The nodes may run as another user, and must still be able to read it.
        if let Ok(old) = fs::metadata(path) {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
            file.set_permissions(old.permissions())?;
        }
        file.write_all(keyring.to_string().as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        folder.sync_all()
    };
    replace().with_context(cannot)
}

fn write_secret(path: &Path, token: &Token) -> Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{}", token.reveal()))
        .with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keyring_that_is_changed_keeps_its_owner() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("keyring");
        change(&path, |_| Ok(())).unwrap();
        // Only root can give a file away. For others, this shows that no right is needed to keep it.
        _ = std::os::unix::fs::chown(&path, Some(1), Some(1));
        let owner = || fs::metadata(&path).map(|it| (it.uid(), it.gid())).unwrap();
        let before = owner();
        change(&path, |_| Ok(())).unwrap();
        assert_eq!(owner(), before);
    }
}
