//! Finds out when a task has moved while its watch stands, at one request for each node and not for each watch.
//!
//! A primary answers a watch when it has news, but one that is frozen or has lost its lease may never do so. So
//! of the watches that stand at a node, one is its lookout and asks whether it is well. All the others
//! wait until some task has found that it has left that node. See journal/standing-watches.md.

use std::sync::Arc;

use futures::future::select;

use super::{Node, Router};
use crate::constants::{RELOCATE_AFTER, WATCH_WAIT};

impl Router {
    /// Completes once the task has left `primary`, or if that is in doubt and this is its lookout, once
    /// `in_doubt` has.
    pub(super) async fn look_out(
        self: &Arc<Self>,
        primary: &Arc<Node>,
        in_doubt: impl Future<Output = ()>,
    ) {
        let if_unwell = async {
            Box::pin(self.until_unwell(primary)).await;
            in_doubt.await;
        };
        let as_lookout = async {
            let _turn = primary.lookout.lock().await;
            select(Box::pin(self.placed_elsewhere(primary)), Box::pin(if_unwell)).await;
        };
        let behind_others = async {
            self.deserted(primary).await;
            Box::pin(self.placed_elsewhere(primary)).await;
        };
        tokio::select! {
            biased;
            () = behind_others => {}
            () = as_lookout => {}
        }
    }

    async fn until_unwell(&self, primary: &Node) {
        loop {
            self.env().sleep(WATCH_WAIT).await;
            let asking = self.env().timeout(RELOCATE_AFTER, self.nodes.ask(primary, &self.task));
            if !matches!(asking.await, Ok(Ok(route)) if !route.lapsed) {
                return;
            }
        }
    }

    async fn placed_elsewhere(self: &Arc<Self>, primary: &Arc<Node>) {
        let mut newest = self.nodes.newest_placement.subscribe();
        loop {
            let version = *newest.borrow_and_update();
            if self.is_behind(version) {
                _ = Box::pin(self.refresh()).await;
            }
            if !self.route().is_primary(primary) {
                return;
            } else if self.is_behind(version) {
                self.env().sleep(self.env().jitter(RELOCATE_AFTER)).await;
            } else {
                _ = newest.changed().await;
            }
        }
    }
}
