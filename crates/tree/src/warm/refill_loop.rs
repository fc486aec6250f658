//! Has replicas plan again while they lack files that there is room for.
//!
//! A replica plans when its role or its manifest changes. But a disk cache may lose a file, decline one,
//! or get room for one at any time.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_env::{Env, yield_now};

use super::warmer::Warmers;
use crate::resources::Resources;

/// The time between two passes, each of which may visit every open SST.
const REFILL_INTERVAL: Duration = Duration::from_secs(2);
/// Among thousands of replicas it is longer.
const REFILL_TIME_PER_REPLICA: Duration = Duration::from_millis(1);

pub async fn refill_loop(env: Env, resources: Weak<Resources>, warmers: Arc<Warmers>) {
    let has_all = || Some(resources.upgrade()?.disk.as_ref()?.index().has_all());
    while let Some(has_all) = has_all() {
        let mut visited = 0;
        if !has_all {
            // A replica that is dropped meanwhile must not be kept alive.
            for warmer in Vec::from_iter(warmers.all().into_iter().map(|it| Arc::downgrade(&it))) {
                warmer.upgrade().inspect(|warmer| warmer.refill());
                visited += 1;
                yield_now().await;
            }
        }
        env.sleep(REFILL_INTERVAL.max(REFILL_TIME_PER_REPLICA * visited)).await;
    }
}
