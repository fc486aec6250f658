use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tidemark_env::Env;

use crate::Error;

type Flight<V> = Shared<oneshot::Receiver<Result<V, Error>>>;

/// Loads that are under way. Each is a task of its own, so a caller who gives up harms nobody.
pub struct Flights<K, V>(Arc<Mutex<BTreeMap<K, Flight<V>>>>);

impl<K, V> Default for Flights<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Copy + Ord + Send + 'static, V: Clone + Send + Sync + 'static> Flights<K, V> {
    /// The result of the load of `key` that is under way, or else of `load`.
    pub async fn join(
        &self,
        env: &Env,
        key: K,
        load: impl Future<Output = Result<V, Error>> + Send + 'static,
    ) -> Result<V, Error> {
        let mut ours = None;
        let start = || {
            let (sender, receiver) = oneshot::channel();
            ours = Some(sender);
            receiver.shared()
        };
        let flight = self.0.lock().entry(key).or_insert_with(start).clone();
        if let Some(sender) = ours {
            let flights = self.0.clone();
            env.detach(async move {
                let result = load.await;
                let mut flights = flights.lock();
                flights.remove(&key);
                if flights.is_empty() {
                    // An emptied map would keep its node, in each of very many files.
                    *flights = BTreeMap::new();
                }
                let _ = sender.send(result);
            });
        }
        flight.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
    }
}
