//! A `clone` that pauses, while another command finishes that clone and its job runs.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::BoxStream;
use tidemark_backup::JobSnapshot;
use tidemark_client::{Client, Config, Range, Store};
use tidemark_env::Env;
use tidemark_protocol::wire::{Replies, Requests, request};
use tidemark_rpc::{Broken, Frames, Network};

use crate::clones::{
    assert_has, first_snapshot, make_logs, make_logs_by, open, pause_after, write,
};
use crate::fixture::{TIMEOUT, World};
use crate::proxy::Proxy;

/// Takes the opens that go to the nodes through the proxy's gate too.
struct GatedOpens(Frames, Arc<Proxy>);

impl Network for GatedOpens {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let proxy = self.1.clone();
        let pass = move |batch: Requests| {
            let proxy = proxy.clone();
            async move {
                if batch.requests.iter().any(|it| matches!(it.body, Some(request::Body::Open(_)))) {
                    proxy.gate.pass().await;
                }
                batch
            }
        };
        self.0.connect(address, requests.then(pass).boxed())
    }
}

async fn overtake(world: &World, job: &str, paused: impl Future) {
    // Its last request goes on, and must not fence the next command.
    tokio::time::sleep(Duration::from_secs(3)).await;
    world.succeed(&format!("clone paused first {job}"), "is ready").await;
    let mut clone = open(world, job).await.unwrap();
    assert_has(&mut clone, 7, "good").await;
    write(&mut clone, "mended", 9).await;
    paused.await;
    drop(clone);
    let mut clone = open(world, job).await.unwrap();
    assert_has(&mut clone, 9, "good mended").await;
    assert_eq!(clone.range(Store(0), Range::all()).await.unwrap().len(), 2);
}

/// Holds the write of that number, after all the checks that come before it. Says whether there was one.
async fn pause_at_write(world: &World, snapshot: &JobSnapshot, number: usize) -> bool {
    let (job, (proxy, _)) = (format!("held{number}"), Proxy::start(world).await);
    proxy.gate.holds_from.store(number, SeqCst);
    let network = Arc::new(GatedOpens(Frames::new(Default::default()), proxy.clone()));
    let config = Config::new([world.cluster.nodes[0].address().to_string()]);
    let client = Client::on(Env::system(), network, Config { timeout: TIMEOUT, ..config });
    let log = proxy.log();
    let mut paused = pin!(make_logs_by((&client, &log), snapshot, &job));
    tokio::select! {
        made = &mut paused => return made.map(|_| false).unwrap(),
        _ = proxy.gate.reached.wait() => {}
    }
    let resumed = async {
        proxy.gate.opened.set(()).unwrap();
        paused.await
    };
    overtake(world, &job, resumed).await;
    true
}

/// At each write, and at 32 steps that are evenly spread. With `EVERY_STEP=1` it pauses at all of them: that makes
/// hundreds of clones, and takes many minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn a_clone_that_is_paused_at_any_step_changes_no_row_and_no_position() {
    let world = &World::start().await;
    for store in ["cards", "seen"] {
        world.create(&format!("paused-{store}-tidemark"), &[]).await;
    }
    let mut task = open(world, "paused").await.unwrap();
    write(&mut task, "good", 7).await;
    world.succeed("snapshot create paused first", "in 2 partitions").await;
    let snapshot = &first_snapshot(world, "paused").await;

    for first in (1..).step_by(16) {
        let pauses = (first..first + 16).map(|number| pause_at_write(world, snapshot, number));
        let were_held = join_all(pauses).await;
        assert!(first > 1 || were_held[..8] == [true; 8], "the proxy sees no write");
        if were_held.last() == Some(&false) {
            break;
        }
    }

    let pause_at = async |wakes| {
        let job = format!("woken{wakes}");
        let mut paused = pin!(make_logs(world, snapshot, &job));
        if !pause_after(wakes, paused.as_mut()).await {
            overtake(world, &job, paused).await;
        }
    };
    let (mut all_wakes, mut unpaused) = (0usize, pin!(make_logs(world, snapshot, "unpaused")));
    let count_wakes = poll_fn(|context| {
        all_wakes += 1;
        unpaused.as_mut().poll(context)
    });
    count_wakes.await.unwrap();
    let stride = if std::env::var("EVERY_STEP").is_ok() { 1 } else { all_wakes.div_ceil(32) };
    for steps in Vec::from_iter((1..all_wakes).step_by(stride)).chunks(16) {
        join_all(steps.iter().copied().map(&pause_at)).await;
    }
}
