//! The job's state in a peer, inside this worker.

use std::rc::Rc;
use std::sync::Arc;

use anyhow::Result;
use futures::Stream;
use futures::stream::FuturesUnordered;
use tidemark_client::{Changelog, Error, TaskId};
use tidemark_payments::{Input, Preload, State, Table};
use tidemark_peers::{Embedded, Host, Setup};

use super::shared::Shared;
use super::task_loop::{TaskLoop, noting_waits};
use super::ticks::{Joined, Outcome, ReadAll, Ticks};
use crate::message::WorkerMessage;
use crate::stores;

pub(super) struct PeerState {
    pub host: Arc<dyn Host>,
    pub ticks: Rc<Ticks<Embedded>>,
    /// For each task. Nodes share their memory among tasks, so a peer's is divided by state size.
    memory_bytes: Vec<u64>,
}

impl PeerState {
    /// `setup` has the memory of all workers together.
    pub fn start(setup: &Setup, shared: &Rc<Shared>, inputs: &[Input]) -> Result<Self> {
        let run_config = &shared.run_config;
        let per_byte = setup.memory_bytes as f64 / inputs.iter().map(state_bytes).sum::<f64>();
        let memory_bytes: Vec<_> =
            inputs.iter().map(|input| (state_bytes(input) * per_byte) as u64).collect();
        let tasks = run_config.first_workers().into_iter().zip(&memory_bytes);
        let own = tasks.filter(|(worker, _)| *worker == run_config.worker as usize);
        let own_bytes = own.map(|(_, bytes)| bytes).sum();
        let host = Setup { memory_bytes: own_bytes, ..setup.clone() }.start()?;
        Ok(Self { host, ticks: Ticks::new(shared.clone()), memory_bytes })
    }

    /// Preloads the task and runs it. Gives the position that is committed at the end.
    pub async fn run(
        &self,
        shared: &Rc<Shared>,
        log: &dyn Changelog,
        id: &TaskId,
        input: &Input,
    ) -> Result<u64, Error> {
        let (task, retention) = (id.index, shared.run_config.workload.retention);
        let names = Table::ALL.map(|table| stores::partition(id, table).store);
        let ownership = log.fence(id, &names).await?;
        if ownership.position.is_some() {
            return Err(Error::Invalid("it failed, and a peer cannot open it again".into()));
        }
        let database = self.host.open(task, self.memory_bytes[task as usize]).await;
        let database = database.map_err(|error| Error::Invalid(format!("{error:#}")))?;
        let mut state = Embedded::new(database, ownership.producer, retention);
        // A peer flushes by size, so its trees get their usual shape with no flush but the last.
        Preload::run(input, &mut state, retention).await?;
        shared
            .send(WorkerMessage::Ready {
                task,
                position: input.window(),
                loading: Default::default(),
            })
            .await;
        shared.started().await;
        let task_loop = TaskLoop::new(shared.clone(), task, input, state, input.window());
        let (state, position) = task_loop.run(&self.ticks).await;
        let position = position?;
        state.close().await?;
        Ok(position)
    }
}

impl ReadAll for Embedded {
    fn read_all(
        tasks: Vec<Joined<Self>>,
    ) -> impl Stream<Item = (Joined<Self>, Outcome<Self>)> + Unpin + 'static {
        let read = async |mut task: Joined<Self>| {
            let (state, payments) = task.parts();
            let outcome = noting_waits(state.read(payments)).await;
            (task, outcome)
        };
        tasks.into_iter().map(read).collect::<FuturesUnordered<_>>()
    }
}

fn state_bytes(input: &Input) -> f64 {
    crate::scenario::state_bytes(input.cards().into(), input.window()) as f64
}
