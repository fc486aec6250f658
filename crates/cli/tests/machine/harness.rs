//! The harness, with the S3 stand-in for its process.

use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use tempfile::TempDir;
use tidemark_harness::{ClusterSpec, Process, ProcessSpec};
use tidemark_s3::Control;
use tokio::net::TcpStream;

use crate::{BINARY, eventually};

fn server(dir: &TempDir) -> ProcessSpec {
    let spec = ClusterSpec::new(BINARY, dir.path()).process("s3", ["s3", "--dir", "{dir}"]);
    ProcessSpec { server: true, ..spec }
}

#[tokio::test]
async fn a_process_pauses_restarts_on_its_address_and_dies_with_its_handle() {
    let dir = TempDir::new().unwrap();
    let process = Process::start(server(&dir)).await.unwrap();
    let (address, first_pid) = (process.address(), process.pid());
    let control = Control::new([address]);
    process.pause();
    let answers = async || tokio::time::timeout(Duration::from_millis(200), control.counts()).await;
    eventually("it is paused", async || answers().await.is_err()).await;
    process.resume();
    control.counts().await.unwrap();

    process.pause();
    assert_eq!(process.terminate(Duration::from_secs(120)).await.signal(), Some(15));
    assert!(TcpStream::connect(address).await.is_err());
    process.restart().await.unwrap();
    assert_ne!(process.pid(), first_pid);
    control.counts().await.unwrap();

    drop(process);
    assert!(TcpStream::connect(address).await.is_err());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn what_a_process_used_is_kept_through_its_death_and_restart() {
    let dir = TempDir::new().unwrap();
    let process = Process::start(server(&dir)).await.unwrap();
    let control = Control::new([process.address()]);
    while process.usage().cpu_seconds < 0.05 {
        control.counts().await.unwrap();
    }
    let alive = process.usage();
    process.kill().await;
    let dead = process.usage();
    assert!(alive.rss_bytes > 0 && dead.rss_bytes == 0);
    assert!(dead.cpu_seconds >= alive.cpu_seconds && dead.peak_rss_bytes >= alive.rss_bytes);
    process.restart().await.unwrap();
    assert!(process.usage().cpu_seconds >= dead.cpu_seconds);
}

#[tokio::test]
async fn a_process_outlives_the_thread_that_started_it() {
    let dir = TempDir::new().unwrap();
    let (spec, runtime) = (server(&dir), tokio::runtime::Handle::current());
    let thread = std::thread::spawn(move || runtime.block_on(Process::start(spec)));
    let process = tokio::task::spawn_blocking(|| thread.join()).await.unwrap().unwrap().unwrap();
    Control::new([process.address()]).counts().await.unwrap();
    assert_eq!(process.exit_status(), None);
}
