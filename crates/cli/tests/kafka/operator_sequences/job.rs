//! The job's side of a sequence: its tasks write, and read all that they have.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tidemark_client::{Error, Range, Row, Store, StoreSpec, Task, TaskId, Timestamp};
use tokio::time::timeout;

use super::Sequence;
use super::model::{STORES, TASKS, stores_of, tasks};
use crate::fixture::{Rows, TIMEOUT};

const KEYS: u32 = 12;

impl Sequence<'_> {
    pub async fn start_job(&mut self) -> Result<()> {
        let job = self.job_names[0].clone();
        for store in STORES {
            self.site.world.create_with(&format!("{job}-{store}-tidemark"), TASKS, &[]).await;
        }
        for id in tasks(&job) {
            let (task, rows) = self.open(&id).await??;
            self.commit(id, task, rows).await?;
        }
        self.model.ready.push(job);
        Ok(())
    }

    pub async fn write(&mut self, job: &str) -> Result<()> {
        let id = self.pick(&tasks(job));
        if !self.owners.contains_key(&id) {
            self.read_task(&id).await?;
        }
        let Some(task) = self.owners.remove(&id) else { return Ok(()) };
        let rows = self.model.commits[&self.model.positions[&id][0]].clone();
        self.commit(id, task, rows).await
    }

    async fn commit(&mut self, id: TaskId, mut task: Task, mut rows: [Rows; 2]) -> Result<()> {
        let (position, mut outcome) = (self.model.commits.len() as u64 + 1, Ok(()));
        for _ in 0..self.random.u32(1..5) {
            // The second store stays empty for long, since an empty one takes other paths.
            let store = usize::from(self.random.u32(..8) == 0);
            let (key, value) = (format!("k{}", self.random.u32(..KEYS)), format!("v{position}"));
            outcome = outcome.and(if self.random.u32(..4) == 0 {
                rows[store].remove(&key);
                task.delete(Store(store), key.as_bytes(), Timestamp::ZERO)
            } else {
                rows[store].insert(key.clone(), value.clone());
                task.put(Store(store), key.as_bytes(), value.as_bytes(), Timestamp::ZERO)
            });
        }
        self.model.commits.insert(position, rows);
        if outcome.is_ok() {
            outcome = task.commit(position).await;
        }
        let possible = self.model.positions.entry(id.clone()).or_default();
        possible.retain(|_| outcome.is_err());
        possible.push(position);
        let crashes = self.random.u32(..8) == 0;
        self.site.events.push(format!("{id} commits {position}: {outcome:?}, crashes: {crashes}"));
        if outcome.is_ok() && !crashes {
            match timeout(TIMEOUT, task.flush()).await.context("a flush hangs")? {
                Ok(()) => _ = self.owners.insert(id, task),
                Err(error) => self.site.events.push(format!("its flush fails: {error}")),
            }
        }
        Ok(())
    }

    pub async fn read_job(&mut self, job: &str) -> Result<()> {
        for id in tasks(job) {
            self.read_task(&id).await?;
        }
        Ok(())
    }

    /// Whether it has an owner that no command has fenced.
    pub async fn is_in_step(&self, id: &TaskId) -> bool {
        let Some(task) = self.owners.get(id) else { return false };
        for (store, partition) in stores_of(id).iter().enumerate() {
            let found = self.site.client.describe_from_memory(partition).await;
            if !found.is_ok_and(|it| it.exists && it.epoch == task.epoch(Store(store)).0) {
                return false;
            }
        }
        true
    }

    /// Opens it anew, and holds its position and its rows against the model.
    pub async fn read_task(&mut self, id: &TaskId) -> Result<()> {
        self.owners.remove(id);
        let may_fail = stores_of(id).iter().any(|it| self.model.may_be_lost.contains(it));
        match self.open(id).await? {
            Ok((task, rows)) => {
                self.site.events.push(format!("{id} opens at {:?}", task.position()));
                self.model.check_task(id, task.position().unwrap_or(0), &rows)?;
                self.owners.insert(id.clone(), task);
            }
            Err(Error::Corrupt(why)) if may_fail => {
                self.site.events.push(format!("{id} stops: {why}"));
            }
            Err(error) => bail!("{id} has lost its rows: {error}"),
        }
        Ok(())
    }

    /// A clone that is not confirmed may refuse to open, but must not be wrong.
    pub async fn open_too_early(&mut self, job: &str) -> Result<()> {
        let id = self.pick(&tasks(job));
        let Ok((task, rows)) = self.try_to_open(&id).await else { return Ok(()) };
        self.site.events.push(format!("{id} opens early, at {:?}", task.position()));
        self.model.check_task(&id, task.position().unwrap_or(0), &rows)
    }

    async fn open(&self, id: &TaskId) -> Result<Result<(Task, [Rows; 2]), Error>> {
        let since = Instant::now();
        loop {
            match timeout(TIMEOUT, self.try_to_open(id)).await.context("an open hangs")? {
                // The last request of a killed command may yet fence it.
                Err(Error::Retry(_) | Error::Reopen(_) | Error::Fenced(_))
                    if since.elapsed() < TIMEOUT =>
                {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
                outcome => return Ok(outcome),
            }
        }
    }

    async fn try_to_open(&self, id: &TaskId) -> Result<(Task, [Rows; 2]), Error> {
        let (log, specs) = (Arc::new(self.site.world.log.clone()), STORES.map(StoreSpec::new));
        let mut task = self.site.client.open(id.clone(), log, &specs).await?;
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let pair = |row: &Row| (text(&row.key), text(&row.value));
        let mut rows = [Rows::new(), Rows::new()];
        for (store, rows) in rows.iter_mut().enumerate() {
            rows.extend(task.range(Store(store), Range::all()).await?.iter().map(pair));
        }
        Ok((task, rows))
    }
}
