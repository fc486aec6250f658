//! The workers, which task is whose, and what they have told of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use tidemark_checker::{Act, Entry, Event};
use tidemark_harness::{Pipes, Process, ProcessSpec};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::sync::mpsc;

use crate::message::{self, Briefing, Duty, News, Order, Presence, Trap};
use crate::rows::STORES;
use crate::shim::{Dials, Shim};

pub(crate) const WORKERS: usize = 4;
/// More orders than this wait only for a worker that is dead.
const MAX_ORDERS: usize = 4096;

pub(crate) struct Crew {
    pub members: Vec<Member>,
    roster: Arc<Mutex<Roster>>,
    record: mpsc::Sender<Vec<Entry>>,
}

pub(crate) struct Member {
    pub process: Process,
    pub dials: Dials,
    briefing: Briefing,
    orders: Mutex<Option<mpsc::Sender<Vec<u8>>>>,
    listener: Mutex<Option<tokio::task::JoinHandle<()>>>,
}

#[derive(Default)]
pub(crate) struct Roster {
    pub tasks: Vec<Post>,
    /// The sum over all workers' lives.
    pub counters: BTreeMap<String, u64>,
    processes: u16,
}

/// One task.
#[derive(Clone, Default)]
pub(crate) struct Post {
    pub worker: usize,
    pub idle: bool,
    /// No witness asks a node about it.
    pub unwatched: bool,
    pub commits: u64,
    /// Each store's end after the last confirmed commit.
    pub ends: [u64; STORES.len()],
    pub seats: [Seat; WORKERS],
}

/// One task at one worker.
#[derive(Clone, Default)]
pub(crate) struct Seat {
    pub presence: Presence,
    pub opens: u64,
    pub deliveries: u64,
    pub sprung: BTreeMap<Trap, u64>,
}

impl Crew {
    pub async fn start(
        workers: Vec<(ProcessSpec, Briefing)>,
        shim: &Shim,
        record: mpsc::Sender<Vec<Entry>>,
    ) -> Result<Self> {
        let post = |task| Post { worker: task as usize % WORKERS, ..Post::default() };
        let roster =
            Roster { tasks: (0..workers[0].1.tasks).map(post).collect(), ..Roster::default() };
        let mut crew = Self { members: Vec::new(), roster: Arc::new(Mutex::new(roster)), record };
        for (index, (mut spec, briefing)) in workers.into_iter().enumerate() {
            spec.piped = true;
            let dials = shim.preload(&mut spec)?;
            let process = Process::start(spec).await?;
            let (orders, listener) = Default::default();
            crew.members.push(Member { process, dials, briefing, orders, listener });
            crew.brief(index);
        }
        Ok(crew)
    }

    pub fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock()
    }

    pub fn post(&self, task: u32) -> Post {
        self.roster().tasks[task as usize].clone()
    }

    pub fn seat(&self, task: u32, worker: usize) -> Seat {
        self.roster().tasks[task as usize].seats[worker].clone()
    }

    pub fn tasks_of(&self, worker: usize) -> Vec<u32> {
        let roster = self.roster();
        (0..).zip(&roster.tasks).filter(|(_, post)| post.worker == worker).map(|it| it.0).collect()
    }

    pub fn order(&self, worker: usize, task: u32, order: Order) {
        if let Some(orders) = &*self.members[worker].orders.lock() {
            // A worker that cannot take it is dead, and is briefed anew when it restarts.
            let _ = orders.try_send(message::frame(&(task, order)));
        }
    }

    /// Gives the task to `worker`, and tells the one that had it what to do.
    pub fn assign(&self, task: u32, worker: usize, former: Duty) {
        let post = &mut self.roster().tasks[task as usize];
        self.order(std::mem::replace(&mut post.worker, worker), task, Order::Assign(former));
        self.order(worker, task, Order::Idle(post.idle));
        self.order(worker, task, Order::Assign(Duty::Own));
    }

    pub fn set_idle(&self, task: u32, idle: bool) {
        let post = &mut self.roster().tasks[task as usize];
        post.idle = idle;
        self.order(post.worker, task, Order::Idle(idle));
    }

    /// Kills a worker, and waits until all that it recorded has been passed on.
    pub async fn kill(&self, worker: usize) {
        let member = &self.members[worker];
        member.process.kill().await;
        let listener = member.listener.lock().take();
        if let Some(listener) = listener {
            listener.await.expect("a listener does not panic");
        }
    }

    pub async fn restart(&self, worker: usize) -> Result<()> {
        self.kill(worker).await;
        self.members[worker].process.restart().await?;
        self.brief(worker);
        Ok(())
    }

    fn brief(&self, worker: usize) {
        let member = &self.members[worker];
        let Pipes { mut stdin, stdout } = member.process.take_pipes().expect("it has just started");
        let (orders, mut queue) = mpsc::channel::<Vec<u8>>(MAX_ORDERS);
        tokio::spawn(async move {
            while let Some(frame) = queue.recv().await
                && stdin.write_all(&frame).await.is_ok()
            {}
        });
        let mut roster = self.roster();
        roster.processes += 1;
        let briefing = Briefing { process: roster.processes, ..member.briefing.clone() };
        orders.try_send(message::frame(&briefing)).expect("the queue is new");
        *member.orders.lock() = Some(orders);
        for (task, post) in (0..).zip(&roster.tasks).filter(|(_, post)| post.worker == worker) {
            self.order(worker, task, Order::Idle(post.idle));
            self.order(worker, task, Order::Assign(Duty::Own));
        }
        let listening = listen(stdout, worker, briefing, self.roster.clone(), self.record.clone());
        *member.listener.lock() = Some(tokio::spawn(listening));
    }
}

async fn listen(
    mut pipe: impl AsyncRead + Unpin,
    worker: usize,
    briefing: Briefing,
    roster: Arc<Mutex<Roster>>,
    record: mpsc::Sender<Vec<Entry>>,
) {
    while let Some(frame) = message::next::<Vec<News>>(&mut pipe).await {
        let entries = {
            let mut roster = roster.lock();
            frame.into_iter().filter_map(|news| roster.hear(worker, news)).collect()
        };
        drop(record.send(entries).await);
    }
    for post in &mut roster.lock().tasks {
        post.seats[worker].presence = Presence::Absent;
    }
    let event = Event::ProcessEnded(briefing.process);
    drop(record.send(vec![Entry { at: briefing.clock.now(), event }]).await);
}

impl Roster {
    fn hear(&mut self, worker: usize, news: News) -> Option<Entry> {
        match news {
            News::Presence(task, presence) => self.seat(task, worker).presence = presence,
            News::Sprung(task, trap) => {
                *self.seat(task, worker).sprung.entry(trap).or_default() += 1
            }
            News::Delivered(task) => self.seat(task, worker).deliveries += 1,
            News::Counted(name, more) => *self.counters.entry(name).or_default() += more,
            News::Entry(entry) => {
                match &entry.event {
                    &Event::Owner { task, act: Act::Opened { .. }, .. } => {
                        self.seat(task, worker).opens += 1;
                    }
                    Event::Owner { task, act: Act::Confirmed(ends), .. } => {
                        let post = &mut self.tasks[*task as usize];
                        post.commits += 1;
                        post.ends = std::array::from_fn(|store| post.ends[store].max(ends[store]));
                    }
                    _ => {}
                }
                return Some(entry);
            }
        }
        None
    }

    fn seat(&mut self, task: u32, worker: usize) -> &mut Seat {
        &mut self.tasks[task as usize].seats[worker]
    }
}
