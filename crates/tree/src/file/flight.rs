use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tidemark_env::Env;

use crate::Error;

type Outcome<V> = Shared<oneshot::Receiver<Result<V, Error>>>;

/// A load that may be under way. It is a task of its own, so a caller who gives up harms nobody.
pub struct Flight<V>(Arc<Mutex<Option<Outcome<V>>>>);

impl<V> Default for Flight<V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<V: Clone + Send + Sync + 'static> Flight<V> {
    pub fn is_under_way(&self) -> bool {
        self.0.lock().is_some()
    }

    /// The result of the load that is under way, or else of `load`.
    pub async fn join(
        &self,
        env: &Env,
        load: impl Future<Output = Result<V, Error>> + Send + 'static,
    ) -> Result<V, Error> {
        let mut ours = None;
        let start = || {
            let (sender, receiver) = oneshot::channel();
            ours = Some(sender);
            receiver.shared()
        };
        let outcome = self.0.lock().get_or_insert_with(start).clone();
        if let Some(sender) = ours {
            let flight = self.0.clone();
            env.detach(async move {
                let result = load.await;
                *flight.lock() = None;
                let _ = sender.send(result);
            });
        }
        outcome.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
    }
}
