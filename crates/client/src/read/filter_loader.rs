//! Loads a store's key filter once it is wanted, keeps it fresh, and drops it if it saves too little.
//!
//! No read waits for this, and nothing that goes wrong here fails the task: gets then go to the node.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Spawned;
use tidemark_protocol::Reason;
use tidemark_protocol::wire::{self, reply, request};
use tidemark_rpc::{CallError, Lane};

use crate::Error;
use crate::constants::{
    FILTER_LIST_ATTEMPTS, FILTER_PAUSES, FILTER_REVIEW_PERIOD, SEND_TIMEOUT, TRIM_PAUSE,
};
use crate::error::reason;
use crate::owner_state::Owner;
use crate::partition::{LoadStep, Partition};

/// Starts a loader for each of the owner's stores.
pub(crate) fn start_filter_loaders(owner: &Arc<Owner>) -> impl Iterator<Item = Spawned<()>> {
    let loader = |store| FilterLoader {
        owner: owner.clone(),
        store,
        pause: FILTER_PAUSES[0],
        has_said_partial: false,
    };
    (0..owner.stores.len()).map(move |store| owner.client.env.spawn(loader(store).run()))
}

struct FilterLoader {
    owner: Arc<Owner>,
    store: usize,
    /// After the next failure.
    pause: Duration,
    has_said_partial: bool,
}

impl FilterLoader {
    fn with_partition<T>(&self, work: impl FnOnce(&mut Partition) -> T) -> T {
        work(&mut self.owner.state().partitions[self.store])
    }

    async fn run(mut self) {
        loop {
            self.until_wanted().await;
            let Err(why) = Box::pin(self.keep()).await;
            let partition = &self.owner.stores[self.store].id;
            tracing::debug!(%partition, %why, "the store goes on without a filter");
            self.with_partition(|it| it.filter.clear());
            self.owner.client.env.sleep(self.pause).await;
            // Only gets that come after the pause count, or an idle task would make requests.
            self.with_partition(|it| it.filter.clear());
            self.pause = FILTER_PAUSES[1].min(2 * self.pause);
        }
    }

    async fn until_wanted(&self) {
        let wanted = self.with_partition(|it| it.filter.wanted.clone());
        while !self.with_partition(|it| it.filter.is_wanted()) {
            wanted.notified().await;
        }
    }

    /// Ends with the reason to give the filter up.
    async fn keep(&mut self) -> Result<Infallible, Error> {
        // Only the time in which it is whole counts toward a review.
        let (env, mut until_review) = (self.owner.client.env.clone(), FILTER_REVIEW_PERIOD);
        loop {
            if self.with_partition(|it| it.filter.is_wanted()) {
                self.load().await?;
            }
            let began = env.now();
            env.sleep(FILTER_PAUSES[0]).await;
            _ = env.timeout(began + until_review - env.now(), self.until_wanted()).await;
            until_review = until_review.saturating_sub(env.now() - began);
            if until_review.is_zero() {
                if !self.with_partition(|it| it.filter.review()) {
                    return Err(Error::Retry("it saves too few reads".into()));
                }
                (self.pause, until_review) = (FILTER_PAUSES[0], FILTER_REVIEW_PERIOD);
            }
        }
    }

    /// A compaction may replace a file between the list and its pages. The files are then listed again.
    async fn load(&mut self) -> Result<(), Error> {
        for _ in 0..FILTER_LIST_ATTEMPTS {
            self.list().await?;
            if self.read_pages().await? {
                self.owner.client.metrics.filter_loads.add(1);
                return Ok(());
            }
        }
        Err(Error::Retry("its files keep being replaced".into()))
    }

    async fn list(&mut self) -> Result<(), Error> {
        let opened = &self.owner.stores[self.store];
        let no_room = || Error::Retry("the cache has no room for it".into());
        let (floor, max_bytes) =
            self.with_partition(|it| (it.tail.offsets().floor, it.max_file_filter_bytes()));
        let request = request::Body::ListFilters(wire::ListFilters {
            partition: Some(opened.id.to_wire()),
            incarnation: opened.incarnation.0,
            at_least: floor.0,
            max_bytes: max_bytes.ok_or_else(no_room)?,
        });
        let reply::Body::FilterList(list) = self.call(request).await? else {
            return Err(Error::malformed("it is not a list of filters"));
        };
        if list.epoch > opened.epoch.0 {
            return Err(Error::Fenced(format!("a newer owner has opened {}", opened.id)));
        }
        if list.end.is_some() && !std::mem::replace(&mut self.has_said_partial, true) {
            tracing::info!(
                partition = %opened.id,
                filter_bytes = list.total_bytes,
                room_bytes = max_bytes,
                "the store's gets mostly find nothing, but its filter does not fit in the cache: \
                 a larger cache_bytes would answer more of them without a node"
            );
        }
        let has_files = list.runs.iter().any(|run| !run.files.is_empty());
        if list.end.is_some() && !has_files || !self.with_partition(|it| it.begin_filter(&list))? {
            return Err(no_room());
        }
        Ok(())
    }

    /// Says whether the filter is whole. Otherwise a file is gone.
    async fn read_pages(&self) -> Result<bool, Error> {
        let opened = &self.owner.stores[self.store];
        loop {
            let (file, start) = match self.with_partition(|it| it.filter.load_step()) {
                LoadStep::Whole => return Ok(true),
                LoadStep::Read(file, start) => (file, start),
                LoadStep::Pause => {
                    self.owner.client.env.sleep(TRIM_PAUSE).await;
                    continue;
                }
            };
            let (partition, incarnation) = (Some(opened.id.to_wire()), opened.incarnation.0);
            let request =
                wire::ReadFilter { partition, incarnation, file, start, of_prefixes: false };
            match self.call(request::Body::ReadFilter(request)).await {
                Ok(reply::Body::FilterPage(page)) => {
                    self.with_partition(|it| it.filter.take_page(&page))?;
                }
                Ok(_) => return Err(Error::malformed("it is not a page of a filter")),
                Err(error) if reason(&error) == Some(Reason::ViewLost) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn call(&self, body: request::Body) -> Result<reply::Body, CallError> {
        let router = &self.owner.router;
        router.call(&router.primary(SEND_TIMEOUT).await?, Lane::Bulk, body, SEND_TIMEOUT).await
    }
}
