//! Loads the images that were evicted and that reads now wait for, in the order in which they were missed.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;

use crate::manifest::VersionSets;
use crate::resources::Priority;
use crate::row_cache::{MIN_TURN, RowCaches};

/// Those loads take at most this part of the GET budget.
const TURN_GETS_PART: u32 = 4;

/// `get_interval` is the time between two GETs at the budget's full rate.
pub async fn turn_loop(
    env: Env,
    caches: Arc<RowCaches>,
    replicas: Arc<VersionSets>,
    get_interval: Duration,
) {
    loop {
        let (mut waiting, mut saved) = (Vec::new(), 0);
        for replica in replicas.all() {
            let rows = replica.rows();
            saved += u32::from(rows.is_saved());
            waiting.extend(rows.wanted_since().map(|since| (since, Arc::downgrade(&replica))));
        }
        if waiting.is_empty() {
            caches.turns.wanted.notified().await;
            continue;
        }
        // At that pace half of the images in memory have had their turn, and can make way.
        let gap = (get_interval * TURN_GETS_PART).max(2 * MIN_TURN / (saved + 1));
        waiting.sort_by_key(|(since, _)| *since);
        waiting.retain(|(_, it)| it.upgrade().is_some_and(|it| !it.rows().warm_up.is_filling()));
        // Those that are on their way are looked at again, since it may only be a flush that has the table.
        if waiting.is_empty() {
            env.sleep(gap).await;
        }
        for (_, replica) in waiting {
            replica.upgrade().inspect(|it| it.start_row_catch_up(Priority::Warming));
            env.sleep(gap).await;
        }
    }
}
