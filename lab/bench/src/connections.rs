//! Accepts the connections of the workers and the remote checkers.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Result, ensure};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::constants::{HANDSHAKE_TIMEOUT, POLL};
use crate::deployment::Deployment;
use crate::message::Role;
use crate::transport;

pub(crate) struct Connections {
    /// From each machine in turn, in the order of their addresses, so that the busiest tasks do not share one.
    pub workers: Vec<TcpStream>,
    pub checkers: Vec<TcpStream>,
}

impl Connections {
    pub async fn accept(
        deployment: &Deployment,
        worker_count: u32,
        checker_count: usize,
    ) -> Result<Self> {
        let (mut workers, mut checkers) = (Vec::new(), BTreeMap::new());
        let mut by_machine = BTreeMap::<IpAddr, u32>::new();
        while workers.len() < worker_count as usize || checkers.len() < checker_count {
            let Ok(accepted) = timeout(POLL, deployment.listener.accept()).await else {
                deployment.check_alive()?;
                continue;
            };
            let (mut stream, from) = accepted?;
            match timeout(HANDSHAKE_TIMEOUT, transport::receive(&mut stream)).await {
                Ok(Ok(Role::Worker)) if workers.len() < worker_count as usize => {
                    let turn = by_machine.entry(from.ip()).or_default();
                    *turn += 1;
                    workers.push(((*turn, from.ip()), stream));
                }
                Ok(Ok(Role::Checker(shard))) => {
                    let wanted = (shard as usize) < checker_count;
                    let is_new = checkers.insert(shard, stream).is_none();
                    ensure!(wanted && is_new, "checker {shard}, at {from}, is one too many");
                }
                _ => tracing::warn!("{from} is no part that the run still needs"),
            }
        }
        workers.sort_by_key(|(turn, _)| *turn);
        let workers = workers.into_iter().map(|(_, stream)| stream).collect();
        Ok(Self { workers, checkers: checkers.into_values().collect() })
    }
}
