//! A small node that is at its limits on replicas and files still has room for its largest requests.

use std::cell::Cell;
use std::time::Instant;

use super::*;

/// Each of `count` rows fills a file.
fn files_at(offset: u64, count: u64) -> Records {
    let rows =
        Vec::from_iter((offset..offset + count).map(|it| (it.to_be_bytes(), noise(it, 4200))));
    records(rows.iter().map(|(key, value)| (&key[..], &value[..])))
}

fn large_row(key: u8) -> Records {
    records([(&[key][..], &noise(key.into(), MAX_VALUE_BYTES)[..])])
}

/// Opens and writes partitions until the node has refused more for longer than it takes to count them again.
async fn fill_with_partitions(model: &Writer) {
    let (mut tasks, mut last_opened) = (10.., Instant::now());
    let one_row = records([(&b"key"[..], &b"value"[..])]);
    let add = async |task| {
        let Ok(reply::Body::Description(opened)) = model.call(open(task)).await else {
            return false;
        };
        let (partition, epoch) = (rows_of(task), opened.epoch);
        Writer { partition, epoch, applied: 0, ..model.clone() }.flush(&one_row).await;
        true
    };
    while last_opened.elapsed() < Duration::from_secs(4) {
        if join_all(tasks.by_ref().take(50).map(add)).await.contains(&true) {
            last_opened = Instant::now();
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn fill_with_files(writer: &mut Writer) {
    loop {
        match writer.call(writer.segment(&files_at(writer.applied, 250), None)).await {
            Ok(_) => writer.until_durable().await,
            Err(error) if error.to_string().contains("no memory for more files") => return,
            Err(_) => {}
        }
    }
}

/// Gives the refusals of its 80 segments.
async fn write_steadily(honest: &mut Writer) -> Vec<tidemark_rpc::CallError> {
    let (one_row, mut refusals) = (records([(&b"key"[..], &b"value"[..])]), Vec::new());
    for _ in 0..80 {
        match honest.call(honest.segment(&one_row, None)).await {
            Ok(_) => honest.applied += SEGMENT_OFFSETS,
            Err(error) => refusals.push(error),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    honest.flush(&one_row).await;
    refusals
}

async fn flood_a_full_node(memory_bytes: u64) {
    let args = "--file-size 4KiB --storage-get-rate 20000 --cache-dir none";
    let siege = Siege::start(Transport::Frames, memory_bytes, args).await;
    let (mut hostile, address) = (siege.writers(2).await, siege.world.address());
    let mut honest = siege.writer(Arc::new(peers(&siege.honest)), "honest", 0).await;
    for _ in 0..4 {
        honest.flush(&files_at(honest.applied, 225)).await;
    }
    fill_with_partitions(&hostile[0]).await;
    siege.expect_within_memory("many partitions");
    for key in 0..4 {
        hostile[0].flush(&large_row(key)).await;
    }
    siege.expect_within_memory("the largest rows");
    fill_with_files(&mut hostile[1]).await;
    siege.expect_within_memory("many files");

    let flood = async |credentials: &Credentials, bytes: &[Bytes]| {
        loop {
            let mut stream = Stream::open(Transport::Frames, &address, credentials).await;
            bytes.iter().for_each(|bytes| stream.send(bytes.clone()));
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let most = Bytes::from(vec![0; MAX_MESSAGE_BYTES - 1]);
    let unfinished = [header(MAX_MESSAGE_BYTES as u32), most];
    let waiting = [framed_requests(repeat_n(gets([0], u64::MAX), 10_000))];
    let reader = siege.world.token("reader", "hostile", "read").await;
    let (scanned, values) = (Cell::new(0), [0, 1, 2, 3].map(|key| noise(key, MAX_VALUE_BYTES)));
    let scan = async |key: u8| {
        let ranges = vec![wire::Range { start: vec![key % 4].into(), ..Default::default() }];
        let scan = read("hostile", wire::StoreRead { ranges, ..Default::default() }, 0);
        loop {
            match hostile[0].call(scan.clone()).await {
                Ok(reply::Body::Answers(answers)) => {
                    let row = &answers.stores[0].pages[0].rows[0];
                    assert!(row.key == [key % 4][..] && row.value == values[usize::from(key % 4)]);
                    scanned.set(scanned.get() + 1);
                }
                Ok(_) => panic!("a scan has no answers"),
                Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let refusals = tokio::select! {
        _ = join_all((0..3).map(|_| flood(&siege.hostile, &unfinished))) => unreachable!(),
        () = flood(&reader, &waiting) => unreachable!(),
        _ = join_all((0..8).map(scan)) => unreachable!(),
        refusals = write_steadily(&mut honest) => refusals,
    };
    let during_floods = scanned.replace(0);
    println!(
        "{during_floods} large rows were read; {} of 80 segments were refused",
        refusals.len()
    );
    // Their own job's floods may have kept them out until now.
    for key in 0..4 {
        let is_read = async || scanned.get() > usize::from(key);
        tokio::select! {
            biased;
            () = eventually("a large row is read", is_read) => scanned.set(usize::from(key) + 1),
            _ = scan(key) => unreachable!(),
        }
    }
    siege.expect_within_memory("large rows and floods together");
    assert!(refusals.len() <= 20, "the floods keep another job's segments out: {refusals:?}");
}

#[tokio::test]
async fn large_rows_and_floods_neither_take_the_smallest_node_past_its_memory_nor_stop_a_writer() {
    flood_a_full_node(LEAST_MEMORY_BYTES).await;
}

#[tokio::test]
async fn nor_a_node_with_a_thousand_partitions() {
    flood_a_full_node(THOUSAND_REPLICAS_BYTES).await;
}
