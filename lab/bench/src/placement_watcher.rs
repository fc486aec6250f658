//! Counts the moves of tasks between nodes, by asking where each task lives.

use futures::future::join_all;
use tidemark_client::{Client, TaskId};
use tidemark_protocol::wire::Route;
use tokio::time::timeout;

use crate::constants::LOCATE_TIMEOUT;

pub(crate) struct PlacementWatcher {
    client: Client,
    /// Each task, with the newest route seen.
    routes: Vec<(TaskId, Route)>,
}

impl PlacementWatcher {
    pub fn new(client: Client, tasks: &[TaskId]) -> Self {
        Self { client, routes: tasks.iter().map(|task| (task.clone(), Route::default())).collect() }
    }

    /// How many tasks have another primary or standby than when they were last seen.
    pub async fn count_moves(&mut self) -> u64 {
        let client = &self.client;
        let has_moved = async |(task, known): &mut (TaskId, Route)| {
            let route =
                timeout(LOCATE_TIMEOUT, client.locate(task)).await.ok().and_then(Result::ok);
            let Some(route) = route.filter(|route| route.version > known.version) else { return 0 };
            let old = std::mem::replace(known, route);
            let differs = old.primary != known.primary || old.standby != known.standby;
            u64::from(old.version > 0 && differs)
        };
        join_all(self.routes.iter_mut().map(has_moved)).await.into_iter().sum()
    }
}
