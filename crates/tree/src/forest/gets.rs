use std::time::Duration;

use parking_lot::Mutex;
use tidemark_env::{Env, Instant};
use tokio::sync::Semaphore;

use crate::Error;

/// Unused turns are saved up for this long.
const BURST: Duration = Duration::from_millis(50);
/// A read is refused if its turn is further off.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// How many places in the queue background work can hold.
const BACKGROUND_PLACES: usize = 8;

/// Spaces out a node's GETs. Reads join the queue at once. Background work holds only a few places
/// in it, so it takes what reads leave, and yet never starves.
pub struct GetBudget {
    env: Env,
    interval: Duration,
    /// The next free turn, plus [`BURST`].
    next: Mutex<Instant>,
    background: Semaphore,
}

impl GetBudget {
    pub fn new(env: Env, gets_per_s: u32) -> Self {
        let interval = Duration::from_secs(1) / gets_per_s.max(1);
        Self {
            env,
            interval,
            next: Mutex::default(),
            background: Semaphore::new(BACKGROUND_PLACES),
        }
    }

    pub async fn read_turn(&self) -> Result<(), Error> {
        if *self.next.lock() - self.env.now() > LONGEST_WAIT {
            return Err(Error::Unavailable("too many reads are waiting for object storage".into()));
        }
        self.turn().await;
        Ok(())
    }

    pub async fn background_turn(&self) {
        let _place = self.background.acquire().await;
        self.turn().await;
    }

    async fn turn(&self) {
        let now = self.env.now();
        let wait = {
            let mut next = self.next.lock();
            let turn = now.max(*next);
            *next = turn + self.interval;
            turn - (now + BURST)
        };
        if !wait.is_zero() {
            self.env.sleep(wait).await;
        }
    }
}
