//! What a range allocates, if it has waited for the row cache.
#![expect(unsafe_code, reason = "an allocator that notes its largest request")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use tidemark_protocol::{Direction, KeyRange, Settings, Timestamp};
use tidemark_tree::Config;

use crate::world::{World, head, key, records};

const MEMORY_BYTES: usize = 256 << 20;
const ROW_BYTES: usize = 1 << 20;

thread_local! {
    static LARGEST_BYTES: Cell<usize> = const { Cell::new(0) };
}

struct Noting;

// SAFETY: it passes every call on.
unsafe impl GlobalAlloc for Noting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_BYTES.set(LARGEST_BYTES.get().max(layout.size()));
        // SAFETY: as for the caller.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as for the caller.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Noting = Noting;

/// The row cache has 150 rows of 1 MiB, and a spilled flush makes it catch up.
async fn a_page_of_one_row_takes_an_eighth_of_the_memory_at_most(meets_the_catch_up: bool) {
    let world = World::new(1);
    let node = world.node(&Config { memory_bytes: MEMORY_BYTES as u64, ..Config::default() }, None);
    let (writer, meta) = (node.claim().await, head(Settings::default()));
    writer.publish(Vec::new(), meta.clone()).await.unwrap();
    let row = |number: u64| {
        let mut value = vec![0; ROW_BYTES];
        fastrand::Rng::with_seed(number).fill(&mut value);
        writer.batch(records([(key(number).into(), Some(value), 0)]), Timestamp::ZERO)
    };
    for number in (0..150).rev() {
        writer.view().unwrap().get(&key(number)).await.unwrap();
        writer.publish(vec![row(number)], meta.clone()).await.unwrap();
        for _ in 0..2 {
            writer.view().unwrap().get(&key(number)).await.unwrap().unwrap();
        }
    }
    world.settle().await;
    writer.publish(vec![writer.spill(vec![row(150)]).await.unwrap()], meta).await.unwrap();
    let view = writer.view().unwrap();
    assert!(view.is_loading());
    if !meets_the_catch_up {
        view.loaded().await;
    }

    LARGEST_BYTES.set(0);
    let page = view.page(&KeyRange::all(), Direction::Forward, 16_384, ROW_BYTES).await.unwrap();
    assert_eq!(page.rows.len(), 1);
    let largest_bytes = LARGEST_BYTES.get();
    assert!(largest_bytes <= MEMORY_BYTES / 8, "it took a buffer of {} MiB", largest_bytes >> 20);
}

#[tokio::test(start_paused = true)]
async fn a_scan_after_a_catch_up_copies_only_its_page() {
    a_page_of_one_row_takes_an_eighth_of_the_memory_at_most(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_during_a_catch_up_copies_only_its_page() {
    a_page_of_one_row_takes_an_eighth_of_the_memory_at_most(true).await;
}
