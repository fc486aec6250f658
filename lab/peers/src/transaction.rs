use foldhash::HashMap;
use tidemark_payments::{CARD_KEY_BYTES, Table};
use tidemark_protocol::{Invalid, Record, Records, RecordsBuilder, Timestamp};

use crate::{Lookup, Tables, Update};

/// Writes that the engine has not seen, packed for the log. A hash map beside the engine costs less
/// than either engine's own transactions, which keep a sorted index.
#[derive(Default)]
pub(crate) struct Transaction {
    records: [RecordsBuilder; 3],
    ids: HashMap<[u8; 16], usize>,
    cards: HashMap<[u8; CARD_KEY_BYTES], Card>,
    /// Each event's position, and the index of its card's event before it.
    events: Vec<(usize, Option<usize>)>,
}

#[derive(Clone, Copy, Default)]
struct Card {
    profile: Option<usize>,
    newest_event: Option<usize>,
}

impl Transaction {
    /// A card's events must come in the order of their keys.
    pub fn put(&mut self, Update { table, key, value, time_ms }: Update) -> Result<(), Invalid> {
        let record = Record { key, value: Some(value), timestamp: Timestamp(time_ms) };
        let position = self.records[table as usize].push(record)?;
        match table {
            Table::Seen => drop(self.ids.insert(prefix(key), position)),
            Table::Profile => self.cards.entry(prefix(key)).or_default().profile = Some(position),
            Table::History => {
                let newest = &mut self.cards.entry(prefix(key)).or_default().newest_event;
                self.events.push((position, newest.replace(self.events.len())));
            }
        }
        Ok(())
    }

    /// Adds what it has for `lookup` to `found`, and leaves the rest in `lookup`.
    pub fn read(&self, lookup: &mut Lookup, oldest_ms: u64, found: &mut Tables) {
        let id = self.ids.get(&lookup.id).map(|&position| self.at(Table::Seen, position));
        found[Table::Seen].push_get(id.filter(|id| id.time_ms >= oldest_ms).map(|id| id.value));

        let card = self.cards.get(&lookup.card).copied().unwrap_or_default();
        let profile = card.profile.filter(|_| lookup.profile);
        found[Table::Profile].push_get(profile.map(|at| self.at(Table::Profile, at).value));
        lookup.profile &= profile.is_none();

        let indexes = std::iter::successors(card.newest_event, |&index| self.events[index].1);
        let events = indexes.map(|index| self.at(Table::History, self.events[index].0));
        for event in events.take(lookup.events).take_while(|event| event.time_ms >= oldest_ms) {
            found[Table::History].push(event.key, event.value, event.time_ms);
            lookup.events -= 1;
        }
        found[Table::History].end_answer();
    }

    /// What the engine must be given: of a card's profiles, only the last.
    pub fn updates(&self) -> Vec<Update<'_>> {
        let ids = self.ids.values().map(|&position| (Table::Seen, position));
        let profiles = self.cards.values().filter_map(|card| Some((Table::Profile, card.profile?)));
        let events = self.events.iter().map(|&(position, _)| (Table::History, position));
        ids.chain(profiles).chain(events).map(|(table, at)| self.at(table, at)).collect()
    }

    /// Empties it, and gives every record of each table. Buffers keep their size for the next.
    pub fn take(&mut self) -> [Records; 3] {
        self.ids.clear();
        self.cards.clear();
        self.events.clear();
        self.records.each_mut().map(|records| {
            std::mem::replace(records, RecordsBuilder::with_capacity(records.len_bytes())).finish()
        })
    }

    fn at(&self, table: Table, position: usize) -> Update<'_> {
        let Record { key, value, timestamp } =
            Record::first(&self.records[table as usize].bytes()[position..]);
        Update { table, key, value: value.expect("the job deletes nothing"), time_ms: timestamp.0 }
    }
}

fn prefix<const BYTES: usize>(key: &[u8]) -> [u8; BYTES] {
    *key.first_chunk().expect("the job's keys have fixed lengths")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CARD: [u8; 8] = *b"cardcard";

    fn two_payments() -> Transaction {
        let mut transaction = Transaction::default();
        for (time_ms, event) in [(1, b"cardcard1"), (2, b"cardcard2")] {
            for (table, key) in [(Table::Profile, &CARD[..]), (Table::History, event)] {
                transaction.put(Update { table, key, value: &event[8..], time_ms }).unwrap();
            }
        }
        transaction
    }

    #[test]
    fn the_engine_is_asked_only_for_what_the_transaction_lacks() {
        let mut lookup = Lookup { id: [0; 16], card: CARD, profile: true, events: 10 };
        let mut found = Tables::default();
        two_payments().read(&mut lookup, 0, &mut found);
        let values = |table| found[table].answer(0).map(|row| row.1[0]).collect::<Vec<_>>();
        assert_eq!(Table::ALL.map(values), [&b""[..], b"2", b"21"]);
        assert_eq!((lookup.profile, lookup.events), (false, 8));
    }

    #[test]
    fn the_log_gets_every_profile_and_the_engine_only_the_last() {
        let mut transaction = two_payments();
        let values: Vec<_> = transaction.updates().iter().map(|update| update.value[0]).collect();
        assert_eq!(values, b"212");
        assert_eq!(transaction.take().map(|records| records.len()), [0, 2, 2]);
        assert_eq!(transaction.updates(), []);
    }
}
