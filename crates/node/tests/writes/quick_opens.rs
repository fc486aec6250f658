//! What the open of a task that has moved waits for. Its task stands still meanwhile.

use std::time::Duration;

use tidemark_node::Config;
use tidemark_protocol::wire;

use crate::bucket::empty_storage;
use crate::{Rig, keys, segment, small_config};

const UPLOAD: Duration = Duration::from_secs(1);

/// Leaves `a` in a flush that has just begun, and `b` waiting behind it.
async fn amid_a_flush() -> Rig {
    let rig = Rig::with_faulty_files(|files| files.upload_delay = UPLOAD).await;
    rig.open(1, 0).await;
    rig.append(wire::Append { flush: true, ..segment(1, 0, 2, &["a"], 1) }).await;
    rig.env.sleep(UPLOAD / 10).await;
    assert_eq!(rig.append(segment(1, 2, 4, &["b"], 1)).await, None);
    rig
}

#[tokio::test(start_paused = true)]
async fn an_open_uploads_its_run_beside_that_of_a_running_flush() {
    let rig = amid_a_flush().await;
    let began = rig.env.now();
    let opened = rig.open(2, 6).await;
    let took = rig.env.now() - began;
    assert!(took < UPLOAD.mul_f64(1.2), "{took:?}");

    let rig = rig.crash().await;
    let found = rig.describe().await.unwrap();
    assert_eq!((found.epoch, found.durable, opened.durable), (opened.epoch, 4, 4));
    assert_eq!(keys(&rig.read_at(4).await.unwrap()), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_drop_that_overtakes_such_an_open_leaves_none_of_its_rows() {
    let rig = amid_a_flush().await;
    let proof = Some(wire::open::Proof::LogEpoch(2));
    let open = wire::Open { partition: crate::partition(), proof, ..Default::default() };
    let drop_and_open = async {
        rig.env.sleep(UPLOAD / 10).await;
        rig.drop_store(1).await;
        rig.open(3, 0).await
    };
    let (overtaken, opened) =
        tokio::join!(rig.description(wire::request::Body::Open(open)), drop_and_open);
    assert!(overtaken.is_err());
    assert!(opened.incarnation > 1 && opened.durable == 0, "{opened:?}");
    assert!(keys(&rig.read_at(0).await.unwrap()).is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_open_does_not_wait_out_the_pause_between_a_busy_nodes_bundles() {
    const STEP: Duration = Duration::from_millis(70);
    let (env, storage) = empty_storage();
    let config = Config { flush_age: STEP, ..small_config(4 << 20) };
    let (rig, mut offset) = (Rig::start_as(config, env, storage, None).await, 0);
    let mut epoch = rig.open(1, 0).await.epoch;
    // Each open comes at another moment of the pause.
    for steps in 100..108 {
        for _ in 0..steps {
            assert_eq!(rig.append(segment(epoch, offset, offset + 1, &["a"], 1)).await, None);
            offset += 1;
            rig.env.sleep(STEP).await;
        }
        let began = rig.env.now();
        epoch = rig.open(steps, offset).await.epoch;
        let took = rig.env.now() - began;
        assert!(took < Duration::from_millis(250), "{took:?}");
    }
}
