use super::*;

#[test]
fn without_a_disk_hot_rows_give_way_to_an_overdraft_only_once_it_is_allocated() {
    let ledger = MemoryLedger::new(1000, 100);
    let memory = Arc::new(MemoryBudget::new(1000, ledger.clone(), false));
    memory.recharge(Purpose::ProtectedRows, 0, 500);
    let _buffers = memory.charge(Purpose::Buffers, 700);
    let room_bytes = |allocated_bytes| {
        let _filled = memory.filled(allocated_bytes);
        ledger.reconcile(|| 500 + allocated_bytes);
        memory.fit();
        memory.row_room_bytes()
    };
    assert!(room_bytes(100) >= 500);
    assert_eq!(room_bytes(700), 300);
}

#[test]
fn without_a_disk_row_caches_are_updated_side_by_side_in_the_last_half_of_the_reserve() {
    let ledger = MemoryLedger::new(1000, 400);
    let (memory, held) = (Arc::new(MemoryBudget::new(1000, ledger.clone(), false)), Arc::default());
    ledger.take(850);
    let grants = std::iter::from_fn(|| memory.grant(Class::CacheUpdate, false, &held, 10));
    assert_eq!(Vec::from_iter(grants).len(), 10);
}
