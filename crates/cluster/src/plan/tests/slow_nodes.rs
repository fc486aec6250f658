//! Nodes that are slow for a while. Among many, some node nearly always is.

use tidemark_protocol::wire::Trouble;

use super::*;

#[test]
fn a_node_that_is_slow_now_and_then_does_not_make_bursts_move_the_slots_of_others() {
    let (mut model, mut history) =
        (Model::with_disks(84, &["a", "b", "c"], 60), History::default());
    let (steady, before) = (model.loads.clone(), model.routes());
    for step in 0..120 {
        if step > 0 {
            let burst = |load: &u64| load * if model.random.u8(..10) == 0 { 4 } else { 1 };
            model.loads = steady.iter().map(burst).collect();
        }
        let trouble = if step % 12 >= 9 { Trouble::SlowAnswers } else { Trouble::None };
        model.lease(7).set_trouble(trouble);
        for _ in 0..5 {
            model.report();
            model.plan_at(&mut history, Instant::at(HISTORY_INTERVAL * step));
        }
    }
    let copies = model.copies_since(&before);
    assert!(copies < 120, "{copies} of 1,200 replicas were copied");
}
