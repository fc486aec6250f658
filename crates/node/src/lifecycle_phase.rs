//! Whether the node is serving, draining or has stopped.

use tokio::sync::watch;

/// A node goes through these in order, though it may skip some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    #[default]
    Serving,
    Draining,
    Drained,
    Stopped,
}

/// A shared handle to the node's phase.
#[derive(Clone, Default)]
pub(crate) struct Lifecycle(watch::Sender<Phase>);

impl Lifecycle {
    /// Does nothing if the node is past `phase` already.
    pub fn enter(&self, phase: Phase) {
        self.0.send_modify(|present| *present = phase.max(*present));
    }

    pub async fn reached(&self, phase: Phase) {
        let _ = self.0.subscribe().wait_for(|present| *present >= phase).await;
    }

    pub fn is_serving(&self) -> bool {
        *self.0.borrow() == Phase::Serving
    }
}
