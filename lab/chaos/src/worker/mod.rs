//! A worker process: it takes orders on stdin, runs the `load` of its tasks through the real
//! client, and writes its record to stdout. Taps on its log and network record, and spring traps.

mod load;
mod log_tap;
mod network_tap;
mod session;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use tidemark_checker::{Entry, Event};
use tidemark_client::{Client, Config, Credentials};
use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_rpc::{Grpc, Peers};

use self::network_tap::{HeldAnswer, HeldRequest, NetworkTap};
use crate::message::{self, Briefing, Duty, News, Order, Trap};

pub(crate) use self::network_tap::reply_of;

/// The client's counters that show how often its rare paths ran. Nothing is checked against them.
const COUNTERS: [&str; 6] = [
    "blocked_ms",
    "discarded_answers",
    "fenced_segments",
    "replayed_records",
    "resent_segments",
    "standby_reads",
];
const FLUSH_EVERY: Duration = Duration::from_millis(20);

/// What the parts of a worker share.
struct Worker {
    briefing: Briefing,

    desks: Vec<Mutex<Desk>>,
    unsent: Mutex<Vec<News>>,
    opens: Mutex<u16>,
}

/// One task's orders and traps.
#[derive(Default)]
struct Desk {
    duty: Duty,
    idle: bool,
    armed: BTreeSet<Trap>,
    held_requests: BTreeMap<Trap, HeldRequest>,
    /// Set while answers to reads are held back.
    held_answers: Option<Vec<HeldAnswer>>,
    /// The incarnation of each store and epoch that this process opened.
    incarnations: BTreeMap<(usize, u64), u64>,
}

/// Runs a worker until its stdin ends.
pub async fn work() -> anyhow::Result<()> {
    let mut orders = tokio::io::BufReader::new(tokio::io::stdin());
    let briefing: Briefing = message::next(&mut orders).await.context("no briefing came")?;
    let config = config(&briefing);
    tracing::info!(process = briefing.process, ?config, "a worker starts");
    let log = LogClient::new(&briefing.logs).with_timeout(Duration::from_secs(5));
    let log = log.with_buffer_bytes(0);
    let worker = Arc::new(Worker {
        desks: (0..briefing.tasks).map(|_| Mutex::default()).collect(),
        briefing,
        unsent: Mutex::default(),
        opens: Mutex::default(),
    });
    let network = Arc::new(NetworkTap::new(worker.clone(), Grpc::new(Credentials::from_env()?)));
    let client = Client::on(Env::system(), network.clone(), config);

    let peers = Arc::new(Peers::new(Env::system(), network));
    for task in 0..worker.briefing.tasks {
        tokio::spawn(load::attend(worker.clone(), client.clone(), log.clone(), task));
    }
    tokio::spawn(worker.clone().flush_regularly(client));
    while let Some((task, order)) = message::next(&mut orders).await {
        let mut desk = worker.desk(task);
        match order {
            Order::Assign(duty) => desk.duty = duty,
            Order::Idle(idle) => desk.idle = idle,
            Order::Arm(trap) => drop(desk.armed.insert(trap)),
            Order::Release { trap, superseded } => {
                desk.armed.remove(&trap);
                if let Some(held) = desk.held_requests.remove(&trap).filter(|_| superseded) {
                    tokio::spawn(held.deliver(worker.clone(), peers.clone()));
                }
            }
        }
    }
    worker.flush();
    Ok(())
}

/// Each process has other sizes. A small `send_bytes` makes aborted records take offsets.
fn config(briefing: &Briefing) -> Config {
    let mut rng = Rng::with_seed(briefing.seed ^ u64::from(briefing.process) << 32);
    let mut config = Config::new(briefing.nodes.keys());
    config.cache_bytes = [16 << 10, 1 << 20, 32 << 20][rng.usize(..3)];
    config.tail_bytes = [256 << 10, 2 << 20, 16 << 20][rng.usize(..3)];
    config.send_bytes = [512, 4 << 10, 64 << 10][rng.usize(..3)];
    config.timeout = Duration::from_secs(10);
    config
}

impl Worker {
    fn desk(&self, task: u32) -> MutexGuard<'_, Desk> {
        self.desks[task as usize].lock()
    }

    fn record(&self, event: Event) {
        self.tell(News::Entry(Entry { at: self.briefing.clock.now(), event }));
    }

    fn tell(&self, news: News) {
        self.unsent.lock().push(news);
    }

    /// Once this returns, all news so far survives a kill. It blocks while the checker is behind.
    fn flush(&self) {
        let mut unsent = self.unsent.lock();
        if unsent.is_empty() {
            return;
        }
        let mut pipe = std::io::stdout().lock();
        let frame = message::frame(&*unsent);
        unsent.clear();
        if pipe.write_all(&frame).and_then(|()| pipe.flush()).is_err() {
            // The run is over, and nothing may be sent that is not recorded.
            std::process::exit(1);
        }
    }

    async fn flush_regularly(self: Arc<Self>, client: Client) {
        let mut told = BTreeMap::new();
        loop {
            tokio::time::sleep(FLUSH_EVERY).await;
            for (name, count) in client.metrics() {
                if COUNTERS.contains(&name) {
                    self.tell(News::Counted(
                        name.into(),
                        count - told.insert(name, count).unwrap_or(0),
                    ));
                }
            }
            self.flush();
        }
    }
}
