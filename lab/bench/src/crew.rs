//! The coordinator's side of the workers: who has which task, and what they report.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::checker::Models;
use crate::link::{self, Inbox, Outbox};
use crate::message::{Briefing, News, Order};
use crate::progress::{Narrator, Progress};
use crate::timeline::Timeline;

const NEWS_QUEUE: usize = 4096;
/// Only moves among this few tasks are told one by one.
const TASKS_TOLD: usize = 16;

pub(crate) struct Crew<'a> {
    members: Vec<Member>,
    tasks: Vec<Assignment>,
    news: mpsc::Receiver<Heard>,
    _listeners: JoinSet<()>,
    narrator: Narrator<'a>,
}

struct Member {
    orders: Outbox<Order>,
    /// From the order to pause until its stale tasks are gone. It gets no task meanwhile.
    paused: bool,
    /// It is frozen until this moment at least.
    frozen_until: Instant,
}

#[derive(Default)]
struct Assignment {
    worker: usize,
    ready: bool,
    /// When it was told to move, until its first commit.
    moving_since: Option<Instant>,
    /// When its present worker first had it open.
    opened_at: Option<Instant>,
    final_position: Option<u64>,
}

struct Heard {
    worker: usize,
    news: News,
    at: Instant,
}

impl<'a> Crew<'a> {
    /// Briefs the workers and deals the tasks out.
    pub async fn brief(
        workers: Vec<TcpStream>,
        briefing: Briefing,
        models: &Arc<Models>,
        narrator: Narrator<'a>,
    ) -> Result<Self> {
        let (sender, news) = mpsc::channel(NEWS_QUEUE);
        let (mut members, mut listeners) = (Vec::new(), JoinSet::new());
        for (worker, stream) in workers.into_iter().enumerate() {
            let (mut orders, inbox) = link::split(stream)?;
            let briefing = Briefing { worker: worker as u32, ..briefing.clone() };
            orders.send(&Order::Brief(briefing.into())).await?;
            listeners.spawn(listen(worker, inbox, models.clone(), sender.clone()));
            members.push(Member { orders, paused: false, frozen_until: Instant::now() });
        }
        let mut tasks = Vec::new();
        for task in 0..briefing.workload.tasks {
            let worker = task as usize % members.len();
            members[worker].orders.send(&Order::Take(task)).await?;
            tasks.push(Assignment { worker, ..Assignment::default() });
        }
        Ok(Self { members, tasks, news, _listeners: listeners, narrator })
    }

    pub async fn tell_all(&mut self, order: Order) -> Result<()> {
        for member in &mut self.members {
            member.orders.send(&order).await?;
        }
        Ok(())
    }

    /// Deals the tasks out again, as many to each worker, so that those of one primary are together.
    pub async fn seat_by(&mut self, primaries: &[String]) -> Result<()> {
        let mut order: Vec<_> = (0..self.tasks.len()).collect();
        order.sort_by_key(|&task| (&primaries[task], self.tasks[task].worker));
        for (place, task) in order.into_iter().enumerate() {
            let (old, new) =
                (self.tasks[task].worker, place * self.members.len() / primaries.len());
            if new != old {
                (self.tasks[task].worker, self.tasks[task].opened_at) = (new, None);
                self.members[old].orders.send(&Order::Release(task as u32)).await?;
                self.members[new].orders.send(&Order::Take(task as u32)).await?;
            }
        }
        Ok(())
    }

    pub fn all_are_open(&self) -> bool {
        self.tasks.iter().all(|task| task.opened_at.is_some())
    }

    pub fn ready_tasks(&self) -> usize {
        self.tasks.iter().filter(|task| task.ready).count()
    }

    pub fn any_paused(&self) -> bool {
        self.members.iter().any(|member| member.paused)
    }

    /// Each task's last position, once all have finished.
    pub fn final_positions(&self) -> Option<Vec<u64>> {
        self.tasks.iter().map(|task| task.final_position).collect()
    }

    /// Leaves out the tasks of workers that are pausing: they move once those have frozen.
    pub async fn move_tasks(&mut self, share: f64) -> Result<()> {
        for task in 0..portion(share, self.tasks.len()) {
            let member = &mut self.members[self.tasks[task].worker];
            if !member.paused {
                member.orders.send(&Order::Release(task as u32)).await?;
                self.reassign(task).await?;
            }
        }
        Ok(())
    }

    pub async fn pause_workers(&mut self, share: f64, duration: Duration) -> Result<()> {
        let count = portion(share, self.members.len());
        for member in self.members.iter_mut().rev().filter(|member| !member.paused).take(count) {
            (member.paused, member.frozen_until) = (true, Instant::now() + duration);
            member.orders.send(&Order::Pause(duration)).await?;
        }
        Ok(())
    }

    /// Deals with the workers' news until `deadline`.
    pub async fn attend(&mut self, deadline: Instant, timeline: &mut Timeline) -> Result<()> {
        while let Ok(heard) = tokio::time::timeout_at(deadline, self.news.recv()).await {
            self.hear(heard.context("all workers are gone")?, timeline).await?;
        }
        Ok(())
    }

    async fn hear(&mut self, heard: Heard, timeline: &mut Timeline) -> Result<()> {
        let Heard { worker, news, at } = heard;
        let owns = |task: u32| self.tasks[task as usize].worker == worker;
        match news {
            News::Ready(task) => self.tasks[task as usize].ready = true,
            News::Opened(task) if owns(task) => {
                self.tasks[task as usize].opened_at.get_or_insert(at);
            }
            News::Running(task) if owns(task) => {
                if let Some(since) = self.tasks[task as usize].moving_since.take() {
                    timeline.moves.record(at - since);
                    if self.tasks.len() <= TASKS_TOLD {
                        let took = (at - since).as_secs_f64();
                        self.say(format!(
                            "task {task} commits on worker {worker} after {took:.2} s"
                        ));
                    }
                }
            }
            News::Dropped { task, reason } if owns(task) => {
                tracing::warn!("opening task {task} again: {reason}");
                timeline.reopens += 1;
                if !self.members[worker].paused {
                    self.members[worker].orders.send(&Order::Take(task)).await?;
                }
            }
            News::Finished { task, position } if owns(task) => {
                self.tasks[task as usize].final_position = Some(position);
            }
            News::Second { index, work } => {
                timeline.seconds.get_mut(index).into_iter().for_each(|one| one.add_worker(&work));
            }
            News::Paused => {
                for task in 0..self.tasks.len() {
                    if self.tasks[task].worker == worker {
                        self.reassign(task).await?;
                    }
                }
            }
            News::Woke { refused, applied } => {
                let member = &mut self.members[worker];
                member.paused = false;
                // An owner that wakes before its successor has opened the task is not stale.
                let was_stale = |task: &&u32| {
                    let opened_at = self.tasks[**task as usize].opened_at;
                    opened_at.is_some_and(|opened_at| opened_at < member.frozen_until)
                };
                let applied = applied.iter().filter(was_stale).count() as u64;
                let (tried, all_applied) = timeline.stale.get_or_insert_default();
                *tried += refused + applied;
                *all_applied += applied;
                self.say(format!(
                    "worker {worker} woke and sent its stale segments: {refused} refused, {applied} applied"
                ));
            }
            News::Failed(reason) => bail!("worker {worker}: {reason}"),
            // From an owner that has been replaced.
            News::Opened(_) | News::Running(_) | News::Dropped { .. } | News::Finished { .. } => {}
            News::Receipts(_) => unreachable!("the listener checks them"),
        }
        Ok(())
    }

    /// Gives the task to the awake worker with the fewest, other than the one that has it.
    async fn reassign(&mut self, task: usize) -> Result<()> {
        let mut counts = vec![0; self.members.len()];
        self.tasks.iter().for_each(|task| counts[task.worker] += 1);
        let old = self.tasks[task].worker;
        let others = (1..counts.len()).map(|step| (old + step) % counts.len());
        let new = others.filter(|&other| !self.members[other].paused).min_by_key(|&w| counts[w]);
        let assignment = &mut self.tasks[task];
        assignment.worker = new.context("no other worker is awake to take a task")?;
        assignment.opened_at = None;
        assignment.moving_since.get_or_insert_with(Instant::now);
        self.members[assignment.worker].orders.send(&Order::Take(task as u32)).await
    }

    fn say(&self, outcome: String) {
        (self.narrator)(Progress::Outcome(outcome));
    }
}

fn portion(share: f64, count: usize) -> usize {
    ((share * count as f64).round() as usize).max(1)
}

/// Checks a worker's receipts in the order of its news, so that all of a task's are checked by the
/// time it is heard to have finished.
async fn listen(
    worker: usize,
    mut inbox: Inbox<News>,
    models: Arc<Models>,
    crew: mpsc::Sender<Heard>,
) {
    let tell = |news| crew.send(Heard { worker, news, at: Instant::now() });
    loop {
        match inbox.receive().await {
            Ok(News::Receipts(receipts)) => {
                receipts.iter().for_each(|(task, receipt)| models.check(*task, receipt));
            }
            Ok(news) => drop(tell(news).await),
            Err(error) => return drop(tell(News::Failed(format!("it is gone: {error}"))).await),
        }
    }
}
