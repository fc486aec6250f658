//! Cuts in the network.

use anyhow::{Result, ensure};

use super::Strike;
use crate::claims::Thing;
use crate::crew::WORKERS;
use crate::link::Link;
use crate::site::NODES;

impl Strike<'_> {
    async fn cut_for_a_while(&mut self, links: &[Link], one_way: bool, what: String) -> Result<()> {
        let cut = self.cut(one_way);
        self.remark(format_args!("{what}, {cut:?}")).await;
        links.iter().for_each(|link| link.cut(cut));
        self.linger(8).await;
        let break_connections = self.rng.bool();
        let bites = links.iter().filter(|link| link.heal(break_connections)).count();
        ensure!(bites > 0, "nothing tried to pass");
        Ok(())
    }
}

pub(super) async fn worker_node(mut strike: Strike<'_>, one_way: bool) -> Result<()> {
    let (node, _claim) = strike.pick(NODES, Thing::NodeLinks)?;
    let first = strike.rng.usize(..WORKERS);
    let workers = if strike.rng.bool() { first..first + 1 } else { 0..WORKERS };
    let links = &strike.stage.site()?.nodes[node].from_workers[workers.clone()];
    strike.cut_for_a_while(links, one_way, format!("workers {workers:?} to node-{node}")).await
}

pub(super) async fn node_storage(mut strike: Strike<'_>, one_way: bool) -> Result<()> {
    let (node, _claim) = strike.pick(NODES, Thing::NodeLinks)?;
    let link = std::slice::from_ref(&strike.stage.site()?.nodes[node].to_storage);
    strike.cut_for_a_while(link, one_way, format!("node-{node}")).await
}

pub(super) async fn node_peers(mut strike: Strike<'_>) -> Result<()> {
    let (node, _claim) = strike.pick(NODES, Thing::NodeLinks)?;
    let link = std::slice::from_ref(&strike.stage.site()?.nodes[node].from_peers);
    let one_way = strike.rng.bool();
    strike.cut_for_a_while(link, one_way, format!("node-{node}")).await
}

pub(super) async fn worker_log(mut strike: Strike<'_>, one_way: bool) -> Result<()> {
    let (worker, _claim) = strike.pick(WORKERS, Thing::LogLink)?;
    let link = &strike.stage.site()?.log_links[worker..=worker];
    strike.cut_for_a_while(link, one_way, format!("worker-{worker}")).await
}
