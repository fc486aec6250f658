//! The log through its public interface, over real sockets and files.

mod connections;
mod files;
mod model;
mod shards;
mod transactions;

use std::net::SocketAddr;
use std::path::PathBuf;

use tempfile::TempDir;
use tidemark_client::{Changelog, Ownership};
use tidemark_log::{Config, LogClient, Server};
use tidemark_protocol::{
    Name, Offset, PartitionId, Record, Records, RecordsBuilder, TaskId, Timestamp,
};

const ALL: Offset = Offset(u64::MAX);

/// One server that can be stopped and started again at the same address.
struct Log {
    config: Config,
    address: SocketAddr,
    server: Option<Server>,
    _dir: TempDir,
}

impl Log {
    async fn start(adjust: impl FnOnce(&mut Config)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut config = Config::new(dir.path());
        adjust(&mut config);
        // Tests run side by side, so on a shared host one could take the port that another has freed.
        let host = if cfg!(target_os = "linux") { fastrand::u32(2..0xff_ffff) } else { 1 };
        let address = SocketAddr::from(((0x7f00_0000 | host).to_be_bytes(), 0));
        let server = Server::start(config.clone(), address).await.unwrap();
        Self { config, address: server.address(), server: Some(server), _dir: dir }
    }

    fn client(&self) -> LogClient {
        LogClient::new([self.address.to_string()])
    }

    async fn stop(&mut self) {
        if let Some(server) = self.server.take() {
            server.stop().await.unwrap();
        }
    }

    async fn restart(&mut self) -> std::io::Result<()> {
        self.stop().await;
        self.server = Some(Server::start(self.config.clone(), self.address).await?);
        Ok(())
    }

    fn files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(&self.config.dir).unwrap();
        let mut files: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        files.sort();
        files
    }
}

fn task(index: u32) -> TaskId {
    TaskId::new("job", index).unwrap()
}

fn stores() -> [Name; 2] {
    ["a", "b"].map(|name| Name::new(name).unwrap())
}

fn partition(index: u32, store: usize) -> PartitionId {
    task(index).partition(stores()[store].clone())
}

async fn own(client: &LogClient, index: u32) -> Ownership {
    client.fence(&task(index), &stores()).await.unwrap()
}

/// Records that are told apart by their timestamps.
fn records(ids: std::ops::Range<u64>, value_bytes: usize) -> Records {
    let (mut builder, value) = (RecordsBuilder::default(), vec![7; value_bytes]);
    for id in ids {
        builder
            .push(Record { key: b"key", value: Some(&value), timestamp: Timestamp(id) })
            .unwrap();
    }
    builder.finish()
}

/// The ids of all committed records that are not trimmed.
async fn committed(client: &LogClient, partition: &PartitionId) -> Vec<u64> {
    let (mut from, mut ids) = (client.extent(partition).await.unwrap().intact_from, Vec::new());
    loop {
        let segment = client.read(partition, from, ALL, usize::MAX).await.unwrap();
        if segment.end == from {
            return ids;
        }
        ids.extend(segment.records.iter().map(|record| record.timestamp.0));
        from = segment.end;
    }
}
