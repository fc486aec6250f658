//! One node, on which a job with many partitions is asked to give way.

use futures::FutureExt;
use futures::future::join_all;
use tidemark_protocol::Incarnation;
use tidemark_tree::{Forest, PartitionMeta};

use super::*;
use crate::bucket::empty_storage;
use crate::reads::allocations::expect_within;

const TASKS: u32 = 200;

/// Nothing measures the ledger, so a test fills it by hand.
struct Crowded {
    env: Env,
    node: Arc<Node>,
    ledger: MemoryLedger,
}

impl Crowded {
    /// With room for 64 new replicas of each job, beside those of "job".
    async fn start() -> Self {
        Self::start_in(MemoryLedger::new(4 << 20, 0), TASKS).await
    }

    /// The bucket also has these stores of `job`, which the node has not loaded.
    async fn with_unloaded(job: &str, stores: &[&str], tasks: u32) -> Self {
        let (env, storage) = empty_storage();
        let forest = Forest::new(env.clone(), storage.clone(), None, Default::default());
        for store in stores {
            let tree = forest.tree(PartitionId::new(job, store, 0).unwrap());
            let meta = PartitionMeta { incarnation: Incarnation(1), ..Default::default() };
            tree.claim(&|| true).await.unwrap().publish(Vec::new(), meta).await.unwrap();
        }
        drop(forest);
        Self::start_on((env, storage), MemoryLedger::new(4 << 20, 0), tasks).await
    }

    async fn start_in(ledger: MemoryLedger, tasks: u32) -> Self {
        Self::start_on(empty_storage(), ledger, tasks).await
    }

    async fn start_on((env, storage): (Env, Storage), ledger: MemoryLedger, tasks: u32) -> Self {
        let mut config = Config::new("node".into());
        (config.tree.ledger, config.tree.memory_bytes) = (ledger.clone(), 16 << 20);
        let node =
            Node::start(env.clone(), storage.clone(), None, Arc::new(NoNetwork), config).await;
        let node = Arc::new(node.unwrap());
        for task in 0..tasks {
            while open(&node, task).await.is_some() {
                env.sleep(Duration::from_secs(4)).await;
            }
        }
        env.sleep(Duration::from_secs(30)).await;
        Self { env, node, ledger }
    }

    /// As an external reader, who waits for an offset that never comes.
    fn read(&self, job: &str, task: u32) -> impl Future<Output = Option<Reason>> + use<> {
        let store = wire::StoreRead { store: "store".into(), at_least: 9, ..Default::default() };
        let (job, stores) = (job.into(), vec![store]);
        let read = wire::Read { job, task, stores, wait_ms: 60_000, ..Default::default() };
        self.node.session().answer(request::Body::Read(read)).map(reason)
    }

    async fn open(&self, job: &str, task: u32) -> Option<Reason> {
        let partition = Some(PartitionId::new(job, "store", task).unwrap().to_wire());
        let proof = Some(wire::open::Proof::LogEpoch(1));
        let open = wire::Open { partition, proof, ..Default::default() };
        reason(self.node.session().answer(request::Body::Open(open)).await)
    }

    async fn append(&self, job: &str, task: u32, start: u64, flush: bool) -> Option<Reason> {
        let partition = Some(PartitionId::new(job, "store", task).unwrap().to_wire());
        let append = wire::Append { partition, flush, ..segment(1, start, start + 1, &["a"], 1) };
        reason(self.node.session().answer(request::Body::Append(append)).await)
    }

    /// Each claim raises one.
    async fn generations(&self) -> Vec<u64> {
        let mut generations = Vec::new();
        for task in 0..TASKS {
            let partition = Some(PartitionId::new("job", "store", task).unwrap().to_wire());
            let describe = request::Body::Describe(wire::Describe {
                partition,
                refresh: false,
                from_memory: true,
            });
            let reply = self.node.session().answer(describe).await;
            let Ok(reply::Body::Description(it)) = reply else { panic!("evicted: {reply:?}") };
            generations.push(it.generation);
        }
        generations
    }

    async fn replicas(&self) -> u64 {
        self.metric("loaded_partitions").await
    }

    async fn metric(&self, name: &str) -> u64 {
        let reply = self.node.session().answer(request::Body::Status(wire::Status {})).await;
        let Ok(reply::Body::Status(status)) = reply else { panic!("{reply:?}") };
        status.metrics[name]
    }

    fn fill_memory(&self) {
        self.ledger.take(self.ledger.free_bytes() as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_of_stores_that_do_not_exist_evict_no_other_job() {
    let crowded = Crowded::start().await;
    let before = crowded.generations().await;
    for _ in 0..30 {
        let refusals = join_all((0..100).map(|task| crowded.read("absent", task))).await;
        assert!(refusals.contains(&Some(Reason::Busy)));
        crowded.env.sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(crowded.generations().await, before);
}

#[tokio::test(start_paused = true)]
async fn asking_a_full_node_about_one_absent_store_evicts_no_other_job() {
    let crowded = Crowded::start().await;
    let before = crowded.generations().await;
    crowded.fill_memory();
    let partition = Some(PartitionId::new("absent", "store", 0).unwrap().to_wire());
    let describe =
        request::Body::Describe(wire::Describe { partition, refresh: false, from_memory: true });
    for _ in 0..30 {
        assert_eq!(crowded.read("absent", 0).await, Some(Reason::UnknownStore));
        let reply = crowded.node.session().answer(describe.clone()).await;
        assert!(matches!(&reply, Ok(reply::Body::Description(it)) if !it.exists), "{reply:?}");
        crowded.env.sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(crowded.generations().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_store_that_exists_has_a_larger_job_give_way() {
    let crowded = Crowded::with_unloaded("other", &["store"], TASKS).await;
    crowded.fill_memory();
    assert_eq!(crowded.read("other", 0).await, Some(Reason::Busy));
    crowded.env.sleep(Duration::from_secs(10)).await;
    assert!(crowded.replicas().await < TASKS.into());
}

#[tokio::test(start_paused = true)]
async fn names_of_many_jobs_that_do_not_exist_are_the_first_to_give_way() {
    let crowded = Crowded::start().await;
    let before = crowded.generations().await;
    let name_all = |jobs| join_all((0..jobs).map(|job| crowded.read(&format!("absent-{job}"), 0)));
    name_all(300).await;
    crowded.fill_memory();
    let full = crowded.replicas().await;
    while crowded.replicas().await == full {
        name_all(301).await;
        crowded.open("other", 0).await;
        crowded.env.sleep(Duration::from_secs(1)).await;
    }
    assert!(crowded.replicas().await < full);
    assert_eq!(crowded.generations().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_job_cannot_keep_its_room_by_reads_that_wait() {
    for is_owner in [false, true] {
        let crowded = Crowded::with_unloaded("other", &["store"], TASKS).await;
        let reads = (0..TASKS).map(|task| crowded.read("job", task));
        let _waiting = crowded.env.spawn(join_all(reads));
        crowded.env.sleep(Duration::from_secs(1)).await;
        crowded.fill_memory();
        let refusal = match is_owner {
            true => crowded.open("new", 0).await,
            false => crowded.read("other", 0).await,
        };
        assert_eq!(refusal, Some(Reason::Busy));
        crowded.env.sleep(Duration::from_secs(10)).await;
        assert!(crowded.replicas().await < TASKS.into());
    }
}

#[tokio::test(start_paused = true)]
async fn partitions_that_have_outgrown_the_node_get_no_segments_and_then_give_way() {
    let crowded = Crowded::start().await;
    assert_eq!(crowded.open("small", 0).await, None);
    crowded.ledger.take(5 << 20);
    assert_eq!(crowded.append("job", 0, 0, false).await, Some(Reason::Busy));
    assert_eq!(crowded.append("small", 0, 0, false).await, None);
    crowded.env.sleep(Duration::from_secs(10)).await;
    assert!(crowded.replicas().await < TASKS.into());
    assert_eq!(crowded.append("small", 0, 1, false).await, None);
    crowded.ledger.give_back(5 << 20);
    crowded.env.sleep(Duration::from_secs(15)).await;
    assert_eq!(crowded.append("job", 0, 0, false).await, None);
}

#[tokio::test(start_paused = true)]
async fn unfinished_segments_give_way_to_another_job_and_can_still_be_finished() {
    let crowded = Crowded::start_in(MemoryLedger::default(), 20).await;
    assert_eq!(crowded.open("small", 0).await, None);
    let send_part = async |task, index, key| {
        let partition = Some(PartitionId::new("job", "store", task).unwrap().to_wire());
        let part = Some(wire::Part { upload: 1, index, last: index == 1 });
        let append = wire::Append { partition, part, ..segment(1, 0, 2, &[key], 200_000) };
        reason(crowded.node.session().answer(request::Body::Append(append)).await)
    };
    for task in 0..20 {
        assert_eq!(send_part(task, 0, "a").await, None);
    }
    crowded.fill_memory();
    assert_eq!(crowded.append("small", 0, 0, false).await, Some(Reason::Busy));
    crowded.env.sleep(Duration::from_secs(1)).await;
    assert_eq!(crowded.append("small", 0, 0, false).await, None);
    crowded.ledger.give_back(16 << 20);
    for task in 0..20 {
        assert_eq!(send_part(task, 1, "b").await, None);
        let keys = vec!["a".into(), "b".into()];
        let stores = vec![wire::StoreRead { store: "store".into(), keys, ..Default::default() }];
        let read = wire::Read { job: "job".into(), task, stores, ..Default::default() };
        let reply = crowded.node.session().answer(request::Body::Read(read)).await;
        let Ok(reply::Body::Answers(answers)) = reply else { panic!("{reply:?}") };
        assert_eq!(answers.stores[0].lookups.iter().flat_map(|it| &it.value).count(), 2);
    }
}

/// Each flush that has begun takes 10 KB, and leaves an SST of 2 KB.
#[tokio::test(start_paused = true)]
async fn partitions_that_all_flush_at_once_wait_for_their_turns() {
    let crowded = Crowded::start_in(MemoryLedger::default(), 2000).await;
    let flush_all = async {
        for task in 0..2000 {
            assert_eq!(crowded.append("job", task, 0, true).await, None);
        }
        crowded.env.sleep(Duration::from_secs(20)).await;
    };
    expect_within(12, flush_all).await;
    assert_eq!(crowded.metric("unflushed_bytes").await, 0);
}

#[tokio::test(start_paused = true)]
async fn replicas_fill_the_holes_of_evicted_ones_though_no_memory_was_freed() {
    let crowded = Crowded::start_in(MemoryLedger::new(8 << 20, 4 << 20), TASKS).await;
    crowded.ledger.take(crowded.ledger.urgent_bytes() as u64);
    for task in 0..40 {
        let mut tries = 0;
        while crowded.open("other", task).await.is_some() {
            tries += 1;
            assert!(tries < 20, "task {task} gets no room");
            crowded.env.sleep(Duration::from_secs(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_reads_two_stores_from_a_node_that_has_room_to_load_one_at_a_time() {
    let crowded = Crowded::with_unloaded("job", &["first", "second"], 0).await;
    let mut stores = Vec::new();
    for store in ["first", "second"] {
        stores.push(wire::StoreRead { store: store.into(), incarnation: 1, ..Default::default() });
    }
    crowded.fill_memory();
    crowded.ledger.give_back(100 << 10);
    let read = request::Body::Read(wire::Read { job: "job".into(), stores, ..Default::default() });
    let answer = async || reason(crowded.node.session().answer(read.clone()).await);
    assert_eq!(answer().await, Some(Reason::Busy));
    for _ in 0..100 {
        crowded.env.sleep(Duration::from_millis(300)).await;
        if answer().await.is_none() {
            return;
        }
    }
    panic!("the second store is never loaded");
}

/// The ledger has no limit here. It would let them have half of its reserve for good.
#[tokio::test(start_paused = true)]
async fn a_node_keeps_only_so_many_replicas_and_another_job_gets_its_share_of_those() {
    let env = Env::seeded(1);
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let config = Config { max_replicas: 256, ..Config::new("node".into()) };
    let node = Node::start(env.clone(), storage.clone(), None, Arc::new(NoNetwork), config).await;
    let rig = Crowded { env, node: Arc::new(node.unwrap()), ledger: Default::default() };
    rig.env.sleep(Duration::from_secs(10)).await;
    for task in 0..300 {
        assert_eq!(rig.open("job", task).await, (task >= 256 + 16).then_some(Reason::Busy));
    }
    for task in 0..16 {
        assert_eq!(rig.open("other", task).await, None);
    }
    assert_eq!(rig.open("other", 16).await, Some(Reason::Busy));
    rig.env.sleep(Duration::from_secs(4)).await;
    assert_eq!(rig.open("other", 16).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_fewer_replicas_whose_names_are_long() {
    let env = Env::seeded(1);
    let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
    let config = Config { max_replicas: 256, ..Config::new("node".into()) };
    let node = Node::start(env.clone(), storage.clone(), None, Arc::new(NoNetwork), config).await;
    let rig = Crowded { env, node: Arc::new(node.unwrap()), ledger: Default::default() };
    rig.env.sleep(Duration::from_secs(10)).await;
    for task in 0..300 {
        let refusal = rig.open(&"j".repeat(249), task).await;
        assert_eq!(refusal, (task >= 243).then_some(Reason::Busy), "task {task}");
    }
    // Another job still gets its share.
    for task in 0..100 {
        while rig.open("other", task).await.is_some() {
            rig.env.sleep(Duration::from_secs(1)).await;
        }
    }
}
