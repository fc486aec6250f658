//! Counts the bytes that a client exchanges with nodes, and those of them that cross zones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use prost::Message;
use tidemark_protocol::wire::{Replies, Requests, Route, reply};
use tidemark_rpc::{Broken, Network};

use crate::constants::MAX_ROUTES;
use crate::metrics::Metric;

/// A [`Network`] that counts its messages' bytes. It learns the nodes' zones from the routes that it carries.
pub(crate) struct ZoneTraffic {
    network: Arc<dyn Network>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    own_zone: String,
    /// For each node's address, whether it is known to be in another zone.
    is_elsewhere: Mutex<BTreeMap<String, Arc<AtomicBool>>>,
    node_bytes: Metric,
    cross_zone_bytes: Metric,
}

impl ZoneTraffic {
    /// `None` if `zone` is blank.
    pub(crate) fn new(network: &Arc<dyn Network>, zone: &str) -> Option<Arc<Self>> {
        let own_zone = Some(zone.trim().to_ascii_lowercase()).filter(|zone| !zone.is_empty())?;
        let counts = Arc::new(Counts { own_zone, ..Counts::default() });
        Some(Arc::new(Self { network: network.clone(), counts }))
    }

    pub(crate) fn metrics(&self) -> [(&'static str, u64); 2] {
        let Counts { node_bytes, cross_zone_bytes, .. } = &*self.counts;
        [("node_bytes", node_bytes.get()), ("cross_zone_bytes", cross_zone_bytes.get())]
    }
}

impl Network for ZoneTraffic {
    fn connect(
        &self,
        address: &str,
        requests: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        let (counts, is_elsewhere) = (self.counts.clone(), self.counts.node(address));
        let count = move |bytes: usize| {
            counts.node_bytes.add(bytes as u64);
            if is_elsewhere.load(Relaxed) {
                counts.cross_zone_bytes.add(bytes as u64);
            }
        };
        let (count_sent, counts) = (count.clone(), self.counts.clone());
        let requests = requests.inspect(move |batch| count_sent(batch.encoded_len()));
        let on_replies = move |batch: &Replies| {
            for reply in &batch.replies {
                match &reply.body {
                    Some(reply::Body::Route(route)) => counts.learn(route),
                    Some(reply::Body::Refusal(it)) => {
                        it.route.iter().for_each(|it| counts.learn(it))
                    }
                    _ => {}
                }
            }
            count(batch.encoded_len());
        };
        self.network.connect(address, requests.boxed()).inspect_ok(on_replies).boxed()
    }
}

impl Counts {
    fn node(&self, address: &str) -> Arc<AtomicBool> {
        let mut nodes = self.is_elsewhere.lock();
        if nodes.len() >= MAX_ROUTES {
            nodes.retain(|_, node| Arc::strong_count(node) > 1);
        }
        nodes.entry(address.into()).or_default().clone()
    }

    fn learn(&self, route: &Route) {
        for (address, zone) in
            [(&route.primary, &route.primary_zone), (&route.standby, &route.standby_zone)]
        {
            self.node(address).store(!zone.is_empty() && *zone != self.own_zone, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, stream};
    use tidemark_protocol::wire::Reply;

    use super::*;

    /// Answers each batch with a route.
    struct Routes(Replies);

    impl Network for Routes {
        fn connect(
            &self,
            _: &str,
            requests: BoxStream<'static, Requests>,
        ) -> BoxStream<'static, Result<Replies, Broken>> {
            let replies = self.0.clone();
            requests.map(move |_| Ok(replies.clone())).boxed()
        }
    }

    #[test]
    fn bytes_in_both_directions_cross_zones_only_for_a_node_of_another_zone() {
        let [primary, primary_zone, standby, standby_zone] =
            ["near", "a", "far", "b"].map(String::from);
        let route = Route { primary, primary_zone, standby, standby_zone, ..Route::default() };
        let reply = Reply { id: 1, body: Some(reply::Body::Route(route)) };
        let replies = Replies { replies: vec![reply], ..Replies::default() };
        let requests = Requests { packed: vec![0; 100].into(), ..Requests::default() };
        let each = (requests.encoded_len() + replies.encoded_len()) as u64;
        let network: Arc<dyn Network> = Arc::new(Routes(replies));
        let traffic = ZoneTraffic::new(&network, " A").unwrap();
        for address in ["near", "near", "far"] {
            let mut replies = traffic.connect(address, stream::iter([requests.clone()]).boxed());
            replies.next().now_or_never().unwrap().unwrap().unwrap();
        }
        assert_eq!(traffic.metrics(), [("node_bytes", 3 * each), ("cross_zone_bytes", each)]);
    }
}
