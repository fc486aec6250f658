//! A node in a process that has no file descriptor left. The limit is the process's, so this is its only test.

use std::fs::File;
use std::sync::Arc;

use futures::stream::BoxStream;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidemark_env::{Env, Pool};
use tidemark_node::{Config, Node};
use tidemark_protocol::wire::{Replies, Requests};
use tidemark_rpc::{Broken, Network};
use tidemark_storage::{Cloud, Storage};

struct NoNetwork;

impl Network for NoNetwork {
    fn connect(
        &self,
        _: &str,
        _: BoxStream<'static, Requests>,
    ) -> BoxStream<'static, Result<Replies, Broken>> {
        Box::pin(futures::stream::pending())
    }
}

#[tokio::test]
async fn a_nodes_first_flush_and_compaction_need_no_new_descriptor() {
    let env = Env::system();
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let config = Config::new("node".into());
    let _node = Node::start(env.clone(), storage, None, Arc::new(NoNetwork), config).await.unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) })
        .unwrap();
    assert!(File::open("/dev/null").is_err());
    for pool in [Pool::Flush, Pool::Backlog, Pool::Compaction, Pool::Storage] {
        env.spawn_on(pool, async {}).await;
    }
}
