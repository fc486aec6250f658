//! Two nodes, of which one has little memory for partitions.

mod giving_way;

use super::*;

/// Nothing measures this ledger, so it is what the replicas that are still new have between them.
struct Pair {
    env: Env,
    small: Node,
    large: Node,
}

impl Pair {
    async fn start(small_bytes: u64) -> Self {
        let env = Env::seeded(1);
        let storage = Storage::new(env.clone(), Arc::new(Cloud::in_memory(env.clone())));
        let start = async |address: &str, ledger| {
            let mut config = Config::new(address.into());
            config.tree.ledger = ledger;
            let network = Arc::new(NoNetwork);
            Node::start(env.clone(), storage.clone(), None, network, config).await.unwrap()
        };
        let small = start("small", MemoryLedger::new(small_bytes, 0)).await;
        let large = start("large", MemoryLedger::default()).await;
        env.sleep(Duration::from_secs(30)).await;
        Self { env, small, large }
    }

    async fn primary(&self, task: u32) -> String {
        let locate = request::Body::Locate(wire::Locate { job: "job".into(), task });
        let reply = self.large.session().answer(locate).await;
        let Ok(reply::Body::Route(route)) = reply else { panic!("{reply:?}") };
        route.primary
    }

    async fn first_task_of(&self, address: &str) -> u32 {
        for task in 0..100 {
            if self.primary(task).await == address {
                return task;
            }
        }
        panic!("{address} has no slots");
    }

    async fn tasks_without_memory(&self) -> u64 {
        let reply = self.small.session().answer(request::Body::Status(wire::Status {})).await;
        let Ok(reply::Body::Status(status)) = reply else { panic!("{reply:?}") };
        status.metrics["tasks_without_memory"]
    }
}

async fn open(node: &Node, task: u32) -> Option<Reason> {
    let partition = Some(PartitionId::new("job", "store", task).unwrap().to_wire());
    let proof = Some(wire::open::Proof::LogEpoch(1));
    let open = wire::Open { partition, proof, ..Default::default() };
    reason(node.session().answer(request::Body::Open(open)).await)
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_requests_keep_naming_gives_its_room_to_a_primary() {
    let pair = Pair::start(100 << 10).await;
    let (own, other) = (pair.first_task_of("small").await, pair.first_task_of("large").await);
    for _ in 0..100 {
        assert!(open(&pair.small, other).await.is_some());
        if open(&pair.small, own).await.is_none() {
            return assert_eq!(pair.primary(own).await, "small");
        }
        pair.env.sleep(Duration::from_millis(500)).await;
    }
    panic!("the task never opens");
}

#[tokio::test(start_paused = true)]
async fn a_task_that_its_node_has_no_memory_for_moves_to_one_that_has() {
    let pair = Pair::start(10 << 10).await;
    let (task, mut was_told) = (pair.first_task_of("small").await, false);
    // An owner looks for another node only when it is told to.
    for _ in 0..100 {
        match open(&pair.small, task).await {
            Some(Reason::Busy) => was_told |= pair.tasks_without_memory().await == 1,
            refusal => {
                assert_eq!((refusal, was_told), (Some(Reason::NotPrimary), true));
                break;
            }
        }
        pair.env.sleep(Duration::from_millis(500)).await;
    }
    pair.env.sleep(Duration::from_secs(5)).await;
    assert_eq!(open(&pair.large, task).await, None);
    pair.env.sleep(Duration::from_secs(900)).await;
    assert_eq!((pair.primary(task).await, pair.tasks_without_memory().await), ("large".into(), 0));
}
