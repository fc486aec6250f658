//! Loads the images that were evicted and that reads now wait for, in the order in which they were missed.

use std::sync::Arc;
use std::time::Duration;

use tidemark_env::Env;

use crate::manifest::VersionSets;
use crate::resources::Priority;
use crate::row_cache::{MIN_TURN, RowCaches};
use crate::version::HotSet;

/// Those loads take at most this part of the GET budget.
const TURN_GETS_PART: u32 = 4;
/// Their pace is set anew after this long, since memory may have come free.
const TURN_PACE_INTERVAL: Duration = Duration::from_millis(100);

/// `get_interval` is the time between two GETs at the budget's full rate.
pub async fn turn_loop(
    env: Env,
    caches: Arc<RowCaches>,
    replicas: Arc<VersionSets>,
    get_interval: Duration,
) {
    loop {
        let (mut waiting, mut saved, mut wanted, mut wanted_bytes) = (Vec::new(), 0, 0, 0);
        for replica in replicas.all() {
            let Some(version) = replica.current() else { continue };
            saved += u64::from(version.rows.is_saved());
            let Some(since) = version.rows.wanted_since() else { continue };
            wanted += 1;
            wanted_bytes += version.hot_set.as_ref().map_or(0, HotSet::size_bytes);
            // One that is on its way is looked at again, since it may only be a flush that has the table.
            if !version.rows.warm_up.is_filling() {
                waiting.push((since, Arc::downgrade(&replica)));
            }
        }
        if wanted == 0 {
            caches.turns.wanted.notified().await;
            continue;
        }
        // At that pace half of the images that fit in memory have had their turn, and can make way.
        let fitting = saved + caches.protected_room_bytes() / (wanted_bytes / wanted).max(1);
        let gap =
            (get_interval * TURN_GETS_PART).max(2 * MIN_TURN / (fitting.min(1 << 20) as u32 + 1));
        waiting.sort_by_key(|(since, _)| *since);
        if waiting.is_empty() {
            env.sleep(gap.clamp(TURN_PACE_INTERVAL / 10, TURN_PACE_INTERVAL)).await;
        }
        let began = env.now();
        for (_, replica) in waiting.iter().take_while(|_| env.now() - began < TURN_PACE_INTERVAL) {
            replica.upgrade().inspect(|it| it.start_row_catch_up(Priority::Warming));
            env.sleep(gap).await;
        }
    }
}
