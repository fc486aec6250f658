//! When a node is to look at each partition again, because one of its snapshots may have expired by then.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_protocol::PartitionId;
use tokio::sync::Notify;

use crate::constants::EXPIRY_CHECK_INTERVAL;

#[derive(Default)]
pub(crate) struct ExpiryTimes {
    /// In milliseconds since 1970.
    due_ms: Mutex<BTreeMap<PartitionId, u64>>,
    added: Notify,
}

impl ExpiryTimes {
    /// Only the earliest time is kept. The look at that time finds the next.
    pub fn note(&self, partition: &PartitionId, at_ms: u64) {
        let mut due_ms = self.due_ms.lock();
        due_ms.entry(partition.clone()).and_modify(|it| *it = at_ms.min(*it)).or_insert(at_ms);
        self.added.notify_one();
    }

    /// Waits a little, or for as long as there are none. Then takes out those that are due.
    pub async fn take_due(&self, env: &Env) -> Vec<PartitionId> {
        while self.due_ms.lock().is_empty() {
            self.added.notified().await;
        }
        env.sleep(EXPIRY_CHECK_INTERVAL).await;
        let (now_ms, mut due_ms) = (env.wall_clock_ms(), self.due_ms.lock());
        due_ms.extract_if(.., |_, at_ms| *at_ms <= now_ms).map(|(partition, _)| partition).collect()
    }
}
