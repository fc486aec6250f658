//! One call for the reads of several tasks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_client::{Client, Config, Error, ReadBatch, StoreSpec, Task, TaskId, read_all};
use tidemark_env::Env;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::request::Body;
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_rpc::{Broken, Network};

use crate::STORE;
use crate::log::Log;
use crate::nodes::{Cue, FIRST, Nodes};

/// Counts the messages that have reads.
struct Counted(Nodes, Arc<AtomicUsize>);

impl Network for Counted {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let messages = self.1.clone();
        let count = move |it: &Requests| _ = messages.fetch_add(it.packed.len().min(1), Relaxed);
        self.0.connect(address, requests.inspect(count).boxed())
    }
}

/// Each has a batch of 90 gets.
async fn tasks(
    env: &Env,
    network: impl Network,
    nodes: &Nodes,
    count: u32,
) -> Vec<(Task, ReadBatch)> {
    // No hedge adds a message on a busy machine.
    let config = Config { hedge_after: Duration::from_secs(60), ..Config::new([FIRST]) };
    let client = Client::on(env.clone(), Arc::new(network), Config { cache_bytes: 0, ..config });
    let mut tasks = Vec::new();
    for index in 0..count {
        // The nodes have one store for all tasks.
        nodes.state.lock().epoch = 0;
        let (id, log) = (TaskId::new("job", index).unwrap(), Arc::new(Log::new(env.clone())));
        let mut batch = ReadBatch::default();
        (0..90).for_each(|key| _ = batch.get(STORE, &[key]));
        tasks.push((client.open(id, log, &[StoreSpec::new("store")]).await.unwrap(), batch));
    }
    tasks
}

/// A cork only holds wakes back, so a connection that is still running would send a part early.
fn wait_until_all_workers_are_parked() {
    let metrics = tokio::runtime::Handle::current().metrics();
    let is_parked = |worker| metrics.worker_park_unpark_count(worker) % 2 == 1;
    while !(0..metrics.num_workers()).all(is_parked) {
        std::thread::yield_now();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_all_sends_one_message_though_the_connection_runs_on_another_thread() {
    let env = Env::system();
    let (nodes, messages) = (Nodes::new(env.clone()), Arc::<AtomicUsize>::default());
    let mut tasks = tasks(&env, Counted(nodes.clone(), messages.clone()), &nodes, 20).await;
    for tick in 1..=50 {
        wait_until_all_workers_are_parked();
        let outcomes: Vec<_> = read_all(&mut tasks, |(task, batch)| (task, batch)).collect().await;
        assert_eq!((outcomes.len(), messages.load(Relaxed)), (20, tick));
        assert!(outcomes.iter().all(|((_, batch), it)| it.is_ok() && batch.is_answered(89)));
    }
}

#[tokio::test(start_paused = true)]
async fn read_all_gives_each_task_back_without_waiting_for_a_slow_or_fenced_one() {
    const SLOW: Duration = Duration::from_secs(1);
    let env = Env::seeded(1);
    let nodes = Nodes::new(env.clone());
    let mut tasks = tasks(&env, nodes.clone(), &nodes, 3).await;
    nodes.script(|_, body| match body {
        Body::Read(read) if read.task == 0 => Cue::ReplyLate(SLOW),
        Body::Read(read) if read.task == 1 => Cue::Refuse(Reason::Fenced),
        _ => Cue::Serve,
    });
    let began = env.now();
    let reads = read_all(tasks.iter_mut().enumerate(), |(_, (task, batch))| (task, batch));
    let ended = reads.map(|((index, _), outcome)| (index, env.now() - began >= SLOW, outcome));
    let mut ended: Vec<_> = ended.collect().await;
    ended.sort_by_key(|(index, ..)| *index);
    assert!(
        matches!(
            ended[..],
            [(0, true, Ok(())), (1, false, Err(Error::Fenced(_))), (2, false, Ok(()))]
        ),
        "{ended:?}"
    );
}
