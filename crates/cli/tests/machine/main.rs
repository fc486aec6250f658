//! Real processes on this machine: the S3 stand-in, the harness, `dev`, and a foreign S3 server.

mod config;
mod credential_refresh;
mod credentials;
mod default_disk_cache;
mod dev;
mod foreign_answers;
mod harness;
mod job;
mod old_formats;
mod python_example;
mod s3;
mod storage;
mod storage_front;
mod storage_mistakes;
mod storage_traits;
mod typed_input;
mod unwritable_log;

use std::fs::File;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

const BINARY: &str = env!("CARGO_BIN_EXE_tidemark");

/// A command that runs one of the scripts in `tests/python`.
fn python(script: &str) -> tokio::process::Command {
    let mut command = interpreter();
    command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/python").join(script));
    command
}

/// Python. Installs what the scripts need first.
fn interpreter() -> tokio::process::Command {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let one_at_a_time = File::create(concat!(env!("CARGO_TARGET_TMPDIR"), "/venv.lock")).unwrap();
    one_at_a_time.lock().unwrap();
    let mut install = Command::new(here.join("../../scripts/venv"));
    let installed = install.stderr(Stdio::inherit()).output().unwrap();
    assert!(installed.status.success(), "scripts/venv failed");
    let python = String::from_utf8(installed.stdout).unwrap();
    let mut command = tokio::process::Command::new(python.trim());
    command.kill_on_drop(true);
    command
}

/// Waits until `holds` does. The limit only turns a hang into a failure.
async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let limit = Duration::from_secs(120);
    tokio::time::timeout(limit, waiting).await.unwrap_or_else(|_| panic!("never: {what}"));
}
