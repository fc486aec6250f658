use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tidemark_env::Env;

type Outcome<T> = Shared<oneshot::Receiver<T>>;

/// Lets concurrent callers share one run of some work, and its result. Nothing is cached: a caller
/// who comes after a run has ended starts another.
pub struct SingleFlight<T>(Arc<Mutex<Option<Outcome<T>>>>);

/// The caller whose work runs. Dropping it ends the flight.
struct Leader<T> {
    flight: SingleFlight<T>,
    result: Option<oneshot::Sender<T>>,
}

impl<T> Default for SingleFlight<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + Sync + 'static> SingleFlight<T> {
    /// Whether some caller's work is running.
    pub fn is_in_flight(&self) -> bool {
        self.0.lock().is_some()
    }

    /// The result of the run in flight, or else of `work`, which runs as a task of its own and so
    /// outlives callers who give up. `None` if the runtime drops that task.
    pub async fn spawn(
        &self,
        env: &Env,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (outcome, leader) = self.join();
        if let Some(leader) = leader {
            env.detach(async move { leader.finish(work.await) });
        }
        outcome.await.ok()
    }

    /// The result of the run in flight, or else of `work`, which runs within this call. If its caller
    /// gives up, another that was waiting runs its own.
    pub async fn run(&self, work: impl Future<Output = T>) -> T {
        loop {
            let (outcome, leader) = self.join();
            if let Some(leader) = leader {
                let result = work.await;
                leader.finish(result.clone());
                return result;
            }
            if let Ok(result) = outcome.await {
                return result;
            }
        }
    }

    /// As [`SingleFlight::run`], but the result is never that of a run that started before this call.
    pub async fn run_fresh(&self, work: impl Future<Output = T>) -> T {
        let earlier = self.0.lock().clone();
        if let Some(earlier) = earlier {
            let _ = earlier.await;
        }
        self.run(work).await
    }

    /// The run in flight. If it is new, the caller leads it.
    fn join(&self) -> (Outcome<T>, Option<Leader<T>>) {
        let (mut in_flight, mut leader) = (self.0.lock(), None);
        let outcome = in_flight.get_or_insert_with(|| {
            let (result, outcome) = oneshot::channel();
            leader = Some(Leader { flight: Self(self.0.clone()), result: Some(result) });
            outcome.shared()
        });
        (outcome.clone(), leader)
    }
}

impl<T> Leader<T> {
    /// Ends the flight first, so that a caller who has the result cannot join it again.
    fn finish(mut self, value: T) {
        let result = self.result.take().expect("a leader finishes once");
        drop(self);
        let _ = result.send(value);
    }
}

impl<T> Drop for Leader<T> {
    fn drop(&mut self) {
        *self.flight.0.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn work(env: &Env, number: u32) -> impl Future<Output = u32> + use<> {
        let env = env.clone();
        async move { env.sleep(2 * SECOND).map(|()| number).await }
    }

    #[tokio::test(start_paused = true)]
    async fn spawned_work_outlives_its_caller_and_is_shared_only_while_it_runs() {
        let (env, flight) = (Env::seeded(1), SingleFlight::default());
        assert!(env.timeout(SECOND, flight.spawn(&env, work(&env, 1))).await.is_err());
        assert!(flight.is_in_flight());
        assert_eq!(flight.spawn(&env, work(&env, 2)).await, Some(1));
        assert_eq!(flight.spawn(&env, work(&env, 3)).await, Some(3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_caller_takes_over_from_one_that_gives_up() {
        let (env, flight) = (Env::seeded(1), SingleFlight::default());
        let [first, second, third] = [1, 2, 3].map(|number| flight.run(work(&env, number)));
        let (first, second, third) =
            tokio::join!(biased; env.timeout(SECOND, first), second, third);
        assert!(first.is_err());
        assert_eq!((second, third), (2, 2));
    }

    #[tokio::test(start_paused = true)]
    async fn fresh_callers_share_the_next_run_and_not_the_one_in_flight() {
        let (env, flight) = (Env::seeded(1), SingleFlight::default());
        let [first, second, third] = [1, 2, 3].map(|number| flight.run_fresh(work(&env, number)));
        assert_eq!(tokio::join!(biased; first, second, third), (1, 2, 2));
    }
}
