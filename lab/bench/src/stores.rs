//! The job's tables as Tidemark's stores.

use std::time::Duration;

use tidemark_client::{Client, Error, Offset, PartitionId, Reader, Store, StoreSpec, TaskId};
use tidemark_payments::{CARD_KEY_BYTES, Table};
use tidemark_protocol::{Name, Tag};

const FAMILY: &str = "cards";
const MEMBERS: [Table; 2] = [Table::History, Table::Profile];

/// How the tables lie in partitions, each of which has its own log.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub has_family: bool,
    pub retention: Duration,
}

impl Layout {
    pub fn specs(self) -> Vec<StoreSpec> {
        let mut specs = vec![self.spec(Table::Seen)];
        match self.has_family {
            true => specs.push(self.family()),
            false => specs.extend(MEMBERS.map(|table| self.spec(table))),
        }
        specs
    }

    fn spec(self, table: Table) -> StoreSpec {
        let spec = StoreSpec::new(table.name());
        match table {
            Table::Seen => spec.retention(self.retention),
            Table::Profile => spec,
            Table::History => spec.retention(self.retention).prefix_bytes(CARD_KEY_BYTES as u32),
        }
    }

    fn family(self) -> StoreSpec {
        let members = MEMBERS.map(|table| self.spec(table));
        StoreSpec::new(FAMILY).prefix_bytes(CARD_KEY_BYTES as u32).members(members)
    }

    fn is_member(self, table: Table) -> bool {
        self.has_family && MEMBERS.contains(&table)
    }

    /// The table that stands for the partition of `table`.
    pub fn first_beside(self, table: Table) -> Table {
        if self.is_member(table) { MEMBERS[0] } else { table }
    }

    /// One table for each partition.
    pub fn firsts(self) -> impl Iterator<Item = Table> {
        Table::ALL.into_iter().filter(move |&table| self.first_beside(table) == table)
    }

    pub fn partition(self, task: &TaskId, table: Table) -> PartitionId {
        if self.is_member(table) { named(task, FAMILY) } else { partition(task, table) }
    }

    pub fn reader(
        self,
        client: &Client,
        (task, table): (&TaskId, Table),
        (at_least, wait): (Offset, Duration),
    ) -> Result<Reader, Error> {
        let reader = client.reader(self.partition(task, table), at_least, wait);
        if self.is_member(table) { reader.member(&self.family(), table.name()) } else { Ok(reader) }
    }

    /// The table of a record in the partition of `first`, and its key there, which may be put into `buffer`.
    /// A key without a member's tag stays as it is, for the checker to refuse.
    pub fn untag<'a>(
        self,
        first: Table,
        key: &'a [u8],
        buffer: &'a mut Vec<u8>,
    ) -> (Table, &'a [u8]) {
        let tag = Tag::in_key(key, CARD_KEY_BYTES).filter(|_| self.is_member(first));
        let Some(table) = MEMBERS.into_iter().find(|it| Some(Tag::of_name(it.name())) == tag)
        else {
            return (first, key);
        };
        key.clone_into(buffer);
        buffer.drain(CARD_KEY_BYTES..CARD_KEY_BYTES + Tag::BYTES);
        (table, buffer)
    }
}

/// It is the same in each [`Layout`].
pub(crate) fn store(table: Table) -> Store {
    Store(match table {
        Table::Seen => 0,
        Table::History => 1,
        Table::Profile => 2,
    })
}

/// That of a table that has its own, as all have in a peer.
pub(crate) fn partition(task: &TaskId, table: Table) -> PartitionId {
    named(task, table.name())
}

fn named(task: &TaskId, store: &str) -> PartitionId {
    task.partition(Name::new(store).expect("a table's name is plain"))
}
