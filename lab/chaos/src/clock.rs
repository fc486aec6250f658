use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tidemark_checker::Micros;
use tokio::time::{sleep, timeout};

/// The time since the run began, the same in all its processes. No fault moves it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Clock {
    origin: Micros,
}

impl Clock {
    pub fn start() -> Self {
        Self { origin: Self { origin: 0 }.now() }
    }

    pub fn now(self) -> Micros {
        let now = clock_gettime(ClockId::Monotonic);
        now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1000 - self.origin
    }
}

/// Whether `condition` became true within `limit`.
pub(crate) async fn until(limit: Duration, condition: impl Fn() -> bool) -> bool {
    let holds = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(limit, holds).await.is_ok()
}

/// Retries until an attempt succeeds. After `limit`, returns the last error.
pub(crate) async fn eventually<T, F>(limit: Duration, attempt: impl Fn() -> F) -> anyhow::Result<T>
where
    F: Future<Output = anyhow::Result<T>>,
{
    let mut last = anyhow::anyhow!("there was no answer");
    let succeeds = async {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => last = error,
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    let result = timeout(limit, succeeds).await;
    result.map_err(|_| last.context(format!("after {limit:?}")))
}
