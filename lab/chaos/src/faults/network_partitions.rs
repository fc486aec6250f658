//! Network partitions.

use anyhow::{Result, ensure};

use super::Injection;
use crate::constants::{NODES, WORKERS};
use crate::link::Link;
use crate::target_locks::Target;

impl Injection<'_> {
    async fn cut_for_a_while(&mut self, links: &[Link], one_way: bool, what: String) -> Result<()> {
        let cut = self.cut(one_way);
        self.note(format_args!("{what}, {cut:?}")).await;
        links.iter().for_each(|link| link.cut(cut));
        self.wait_a_while(8).await;
        let break_connections = self.rng.bool();
        let bites = links.iter().filter(|link| link.heal(break_connections)).count();
        ensure!(bites > 0, "nothing tried to pass");
        Ok(())
    }
}

pub(super) async fn worker_node(mut injection: Injection<'_>, one_way: bool) -> Result<()> {
    let (node, _lock) = injection.pick(NODES, Target::NodeLinks)?;
    let first = injection.rng.usize(..WORKERS);
    let workers = if injection.rng.bool() { first..first + 1 } else { 0..WORKERS };
    let links = &injection.context.cluster()?.nodes[node].from_workers[workers.clone()];
    injection.cut_for_a_while(links, one_way, format!("workers {workers:?} to node-{node}")).await
}

pub(super) async fn node_storage(mut injection: Injection<'_>, one_way: bool) -> Result<()> {
    let (node, _lock) = injection.pick(NODES, Target::NodeLinks)?;
    let link = std::slice::from_ref(&injection.context.cluster()?.nodes[node].to_storage);
    injection.cut_for_a_while(link, one_way, format!("node-{node}")).await
}

pub(super) async fn node_peers(mut injection: Injection<'_>) -> Result<()> {
    let (node, _lock) = injection.pick(NODES, Target::NodeLinks)?;
    let link = std::slice::from_ref(&injection.context.cluster()?.nodes[node].from_peers);
    let one_way = injection.rng.bool();
    injection.cut_for_a_while(link, one_way, format!("node-{node}")).await
}

pub(super) async fn worker_log(mut injection: Injection<'_>, one_way: bool) -> Result<()> {
    let (worker, _lock) = injection.pick(WORKERS, Target::LogLink)?;
    let link = &injection.context.cluster()?.log_links[worker..=worker];
    injection.cut_for_a_while(link, one_way, format!("worker-{worker}")).await
}
