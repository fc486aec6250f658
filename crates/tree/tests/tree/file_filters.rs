//! The filters that a view gives to an owner.

use tidemark_protocol::{FilterLayout, Prefix, Settings, Timestamp, key_hash};
use tidemark_tree::Config;

use crate::world::{World, head, records};

#[tokio::test(start_paused = true)]
async fn an_owner_gets_a_filter_of_prefixes_only_if_they_are_escaped() {
    let prefix_of = |number: u32| format!("{number:04}\0\x01").into_bytes();
    for prefix in [Prefix::Escaped, Prefix::Bytes(4)] {
        let node = World::new(1).node(&Config::default(), None);
        let writer = node.claim().await;
        let row = |number| ([prefix_of(number), vec![7; 8]].concat(), Some(vec![1]), 0);
        let batches = vec![writer.batch(records((0..1000).map(row)), Timestamp::ZERO)];
        writer.publish(batches, head(Settings { prefix, ..Settings::default() })).await.unwrap();
        let view = writer.view().unwrap();
        let id = &view.list_filters(u64::MAX).await.unwrap().runs[0].files[0].id;
        let page = view.read_filter(id, 0, true).await.unwrap().unwrap();
        let passed =
            FilterLayout::new(page.seed, page.segment_length, page.size_bytes).map(|layout| {
                let passes =
                    |&it: &u32| layout.may_hold(&page.fingerprints, key_hash(&prefix_of(it)));
                ((0..1000).filter(passes).count(), (1000..2000).filter(passes).count() < 20)
            });
        assert!(page.of_prefixes);
        assert_eq!(passed, (prefix == Prefix::Escaped).then_some((1000, true)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_gets_a_filter_of_keys_even_if_each_escaped_prefix_has_one_row() {
    let key = |map: u32, entry: u32| format!("{map:04}\0\x01{entry}").into_bytes();
    let node = World::new(1).node(&Config::default(), None);
    let writer = node.claim().await;
    let rows = records((0..1000).map(|map| (key(map, 0), Some(vec![1]), 0)));
    let meta = head(Settings { prefix: Prefix::Escaped, ..Settings::default() });
    writer.publish(vec![writer.batch(rows, Timestamp::ZERO)], meta).await.unwrap();
    let view = writer.view().unwrap();
    let id = &view.list_filters(u64::MAX).await.unwrap().runs[0].files[0].id;
    let page = view.read_filter(id, 0, false).await.unwrap().unwrap();
    let layout = FilterLayout::new(page.seed, page.segment_length, page.size_bytes).unwrap();
    let passed = |entry| {
        (0..1000)
            .filter(|&map| layout.may_hold(&page.fingerprints, key_hash(&key(map, entry))))
            .count()
    };
    assert_eq!(passed(0), 1000);
    assert!(passed(1) < 20);
}
