//! The threads that serve connections.
//!
//! All that a connection starts, from its streams to the disk reads of its requests, runs on one
//! thread, so that no other has to wake. It moves as a whole when [`rebalance`] says so, and runs when it has its turn.

use std::collections::BTreeSet;
use std::io;
use std::num::NonZeroUsize;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_env::{AccountId, Class, Env, Instant, Platform, Pool, Spawned};
use tokio::runtime::Builder;

use crate::constants::{FALLING_WEIGHT, FULL_UTILIZATION, REBALANCE_INTERVAL, RISING_WEIGHT};
use crate::thread_assignment::{Assignment, rebalance, thread_loads};
use crate::turns::{NextTurn, Seat, ServingThread, note_idle};

type Job = BoxFuture<'static, ()>;

/// Dropping it ends the threads, and all that runs on them.
pub(crate) struct Threads {
    env: Env,
    runtimes: Arc<[Arc<ServingThread>]>,
    registry: Arc<Registry>,
    _rebalancer: Spawned<()>,
    _alive: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Registry {
    new_groups: Mutex<Vec<Weak<Group>>>,
    threads_in_use: AtomicU64,
    must_queue: Arc<AtomicBool>,
}

/// A connection's tasks. It is also their [`Platform`], so that any task that they start joins them.
struct Group {
    env: Env,
    new_jobs: mpsc::UnboundedSender<Job>,
    /// The thread that it is assigned to.
    thread: AtomicUsize,
    busy_ns: AtomicU64,
    seat: Arc<Seat>,
}

/// Runs a group until its last task ends, or it moves on.
struct GroupRunner {
    group: Arc<Group>,
    runtimes: Arc<[Arc<ServingThread>]>,
    thread: usize,
    /// `None` once they have moved.
    jobs: Option<(mpsc::UnboundedReceiver<Job>, FuturesUnordered<Preemptible>)>,
    next_turn: NextTurn,
}

/// One of a group's tasks. If it uses up the group's turn, it completes with what is left of it, so that
/// no other task is polled.
struct Preemptible(Arc<Group>, Option<Job>);

impl Threads {
    pub(crate) fn start(env: &Env, count: NonZeroUsize) -> io::Result<Self> {
        let (mut runtimes, mut alive) = (Vec::new(), Vec::new());
        for _ in 0..count.get() {
            let runtime =
                Builder::new_current_thread().enable_all().on_thread_park(note_idle).build()?;
            let (sender, dropped) = oneshot::channel();
            let (handle, queue) = (runtime.handle().clone(), Default::default());
            runtimes.push(Arc::new(ServingThread { runtime: handle, queue }));
            alive.push(sender);
            std::thread::Builder::new().name("serve".into()).spawn(move || {
                Class::Light.rank_thread();
                runtime.block_on(dropped)
            })?;
        }
        let registry = Arc::<Registry>::default();
        let _rebalancer = env.spawn(rebalance_loop(env.clone(), registry.clone(), count.get()));
        Ok(Self {
            env: env.clone(),
            runtimes: runtimes.into(),
            registry,
            _rebalancer,
            _alive: alive,
        })
    }

    /// How many threads have a connection.
    pub(crate) fn in_use(&self) -> u64 {
        self.registry.threads_in_use.load(Relaxed)
    }

    /// Runs the future that `make` gives, together with all tasks that it spawns through its first
    /// argument. Dropping the result ends that future alone.
    pub(crate) fn run<F>(&self, make: impl FnOnce(Env, Arc<Seat>) -> F) -> Spawned<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let seat = Arc::new(Seat::new(self.env.clone(), self.registry.must_queue.clone()));
        let ((new_jobs, inbox), env, busy_ns) = (mpsc::unbounded(), self.env.clone(), 0.into());
        let group = Arc::new(Group { env, new_jobs, thread: 0.into(), busy_ns, seat });
        let env = Env::new(group.clone());
        let first = env.spawn(make(env.clone(), group.seat.clone()));
        self.registry.new_groups.lock().push(Arc::downgrade(&group));
        self.runtimes[0].runtime.spawn(GroupRunner {
            group,
            runtimes: self.runtimes.clone(),
            thread: 0,
            jobs: Some((inbox, FuturesUnordered::new())),
            next_turn: NextTurn::default(),
        });
        first
    }
}

async fn rebalance_loop(env: Env, registry: Arc<Registry>, threads: usize) {
    let (mut groups, mut began) = (Vec::new(), env.now());
    loop {
        env.sleep(REBALANCE_INTERVAL).await;
        let period = env.now() - std::mem::replace(&mut began, env.now());
        groups.extend(registry.new_groups.lock().drain(..).map(|group| (group, 0.0)));
        let (mut live, mut assignments) = (Vec::new(), Vec::new());
        groups.retain_mut(|(group, load)| {
            let Some(group) = group.upgrade() else { return false };
            let busy = Duration::from_nanos(group.busy_ns.swap(0, Relaxed));
            let change = busy.div_duration_f64(period.max(REBALANCE_INTERVAL)).min(1.0) - *load;
            *load += change * if change > 0.0 { RISING_WEIGHT } else { FALLING_WEIGHT };
            assignments.push(Assignment { thread: group.thread.load(Relaxed), load: *load });
            live.push(group);
            true
        });
        rebalance(&mut assignments, threads);
        registry.must_queue.store(must_queue(&live, &assignments, threads), Relaxed);
        let in_use: BTreeSet<_> = assignments.iter().map(|assignment| assignment.thread).collect();
        registry.threads_in_use.store(in_use.len() as u64, Relaxed);
        live.iter()
            .zip(assignments)
            .for_each(|(group, assignment)| group.thread.store(assignment.thread, Relaxed));
    }
}

/// If there are two jobs, for fairness. If a thread is full, so that the wait for it is measured.
fn must_queue(groups: &[Arc<Group>], assignments: &[Assignment], threads: usize) -> bool {
    let accounts = groups.iter().map(|group| group.seat.account_id());
    let mut jobs = accounts.filter(|&account| account != AccountId::default());
    jobs.next().is_some_and(|first| jobs.any(|job| job != first))
        || thread_loads(assignments, threads).iter().any(|&load| load > FULL_UTILIZATION)
}

impl Future for GroupRunner {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Self { group, runtimes, thread, jobs, next_turn } = &mut *self;
        let wanted = group.thread.load(Relaxed);
        if wanted != *thread {
            runtimes[wanted].runtime.spawn(Self {
                group: group.clone(),
                runtimes: runtimes.clone(),
                thread: wanted,
                jobs: jobs.take(),
                next_turn: NextTurn::default(),
            });
            return Poll::Ready(());
        }
        let (inbox, running) = jobs.as_mut().expect("it has not moved");
        let run = |cx: &mut Context<'_>| loop {
            let polled = running.poll_next_unpin(cx);
            let len_before = running.len();
            while let Poll::Ready(Some(job)) = inbox.poll_next_unpin(cx) {
                running.push(Preemptible(group.clone(), Some(job)));
            }
            match polled {
                Poll::Ready(Some(Some(rest))) => running.push(rest),
                _ if running.len() > len_before => {}
                Poll::Ready(Some(None)) => {}
                Poll::Ready(None) => break Poll::Ready(()),
                Poll::Pending => break Poll::Pending,
            }
            if group.env.turn_is_over() {
                cx.waker().wake_by_ref();
                break Poll::Pending;
            }
        };
        let (outcome, took) =
            ready!(next_turn.poll_run(cx, (&runtimes[*thread], &group.seat), run));
        group.busy_ns.fetch_add(took.as_nanos() as u64, Relaxed);
        outcome
    }
}

impl Future for Preemptible {
    type Output = Option<Self>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self>> {
        let Self(group, job) = &mut *self;
        match job.as_mut().expect("it has not completed").as_mut().poll(cx) {
            Poll::Pending if group.env.turn_is_over() => {
                Poll::Ready(Some(Self(group.clone(), job.take())))
            }
            polled => polled.map(|()| None),
        }
    }
}

impl Platform for Group {
    fn now(&self) -> Instant {
        self.env.now()
    }

    fn wall_clock_ms(&self) -> u64 {
        self.env.wall_clock_ms()
    }

    fn sleep(&self, duration: Duration) -> Job {
        self.env.sleep(duration)
    }

    fn spawn(&self, _: Pool, task: Job) {
        if let Err(ended) = self.new_jobs.unbounded_send(task) {
            self.env.detach(ended.into_inner());
        }
    }

    fn random(&self) -> u64 {
        self.env.random()
    }
}

#[cfg(test)]
mod tests {
    use std::thread::ThreadId;

    use tidemark_access::Authenticator;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Writes back each byte, after keeping its thread for a while, and then says which thread that was.
    #[expect(clippy::disallowed_methods, reason = "it stands for work")]
    async fn echo(mut socket: tidemark_access::Socket, seen: mpsc::UnboundedSender<ThreadId>) {
        while let Ok(byte) = socket.read_u8().await {
            std::thread::sleep(Duration::from_millis(5));
            seen.unbounded_send(std::thread::current().id()).unwrap();
            socket.write_u8(byte).await.unwrap();
        }
    }

    #[tokio::test]
    async fn busy_connections_move_apart_and_lose_nothing() {
        let threads = Threads::start(&Env::system(), 2.try_into().unwrap()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut connections = Vec::new();
        for _ in 0..2 {
            let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let far =
                Authenticator::default().accept(listener.accept().await.unwrap().0).await.unwrap();
            let (tell, seen) = mpsc::unbounded();
            connections.push((near, seen, threads.run(|_, _| echo(far, tell))));
        }
        for round in 0..10_000_u32 {
            let mut thread_ids = Vec::new();
            for (near, ..) in &mut connections {
                near.write_u8(round as u8).await.unwrap();
            }
            for (near, seen, _) in &mut connections {
                assert_eq!(near.read_u8().await.unwrap(), round as u8);
                thread_ids.push(seen.next().await.unwrap());
            }
            if thread_ids[0] != thread_ids[1] {
                return;
            }
        }
        panic!("two connections that never rest share a thread");
    }
}
