//! The job's tables as Tidemark's stores.

use std::time::Duration;

use tidemark_client::{PartitionId, Store, StoreSpec, TaskId};
use tidemark_payments::{CARD_KEY_BYTES, Table};
use tidemark_protocol::Name;

pub(crate) fn specs(retention: Duration) -> [StoreSpec; 3] {
    Table::ALL.map(|table| {
        let spec = StoreSpec::new(table.name());
        match table {
            Table::Seen => spec.retention(retention),
            Table::Profile => spec,
            Table::History => spec.retention(retention).prefix_bytes(CARD_KEY_BYTES as u32),
        }
    })
}

pub(crate) fn store(table: Table) -> Store {
    Store(table as usize)
}

pub(crate) fn partition(task: &TaskId, table: Table) -> PartitionId {
    task.partition(Name::new(table.name()).expect("a table's name is plain"))
}
