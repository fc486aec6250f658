//! A write-through cache that the job keeps in front of its engine, as a careful user would.
//!
//! A worker has one for all its tasks. An entry is a card's profile and its newest events, as they
//! are committed. Ids are not cached: nearly all are read once, and the engine's filters answer them.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use async_trait::async_trait;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use tidemark_payments::{CARD_KEY_BYTES, HISTORY_ROWS, Table};

use crate::{Database, Host, Lookup, Tables, Update, Visitor};

/// The task, and the card.
type Key = (u32, [u8; CARD_KEY_BYTES]);
/// It evicts by CLOCK-Pro, so cards that are read once do not displace the popular ones.
type Cards = Arc<Mutex<Cache<Key, Arc<Card>, CardBytes>>>;

#[derive(Clone)]
struct Card {
    profile: Option<Vec<u8>>,
    /// The newest first.
    events: VecDeque<Event>,
    /// Earlier events were not read. An abort takes stream time back, and may need them again.
    oldest_ms: u64,
}

#[derive(Clone)]
struct Event {
    key_bytes: usize,
    key_and_value: Box<[u8]>,
    time_ms: u64,
}

#[derive(Clone)]
struct CardBytes;

impl Weighter<Key, Arc<Card>> for CardBytes {
    fn weight(&self, _: &Key, card: &Arc<Card>) -> u64 {
        let profile = card.profile.as_ref().map_or(0, Vec::capacity);
        let events: usize = card.events.iter().map(|event| event.key_and_value.len()).sum();
        let structs = size_of::<(Key, Card)>() + card.events.capacity() * size_of::<Event>();
        (profile + events + structs) as u64
    }
}

impl Event {
    fn new(key: &[u8], value: &[u8], time_ms: u64) -> Self {
        Self { key_bytes: key.len(), key_and_value: [key, value].concat().into(), time_ms }
    }
}

impl Card {
    /// From the engine's answers to a lookup of all of it.
    fn new(stored: &Tables, index: usize, oldest_ms: u64) -> Self {
        let history = &stored[Table::History];
        let events = history.answer(index).zip(history.times_ms(index));
        Self {
            profile: stored[Table::Profile].answer(index).next().map(|(_, value)| value.into()),
            events: events.map(|((key, value), time_ms)| Event::new(key, value, time_ms)).collect(),
            oldest_ms,
        }
    }

    fn answer(&self, lookup: &Lookup, oldest_ms: u64, found: &mut Tables) {
        found[Table::Profile].push_get(self.profile.as_deref().filter(|_| lookup.profile));
        let live = self.events.iter().take_while(|event| event.time_ms >= oldest_ms);
        for event in live.take(lookup.events) {
            let (key, value) = event.key_and_value.split_at(event.key_bytes);
            found[Table::History].push(key, value, event.time_ms);
        }
        found[Table::History].end_answer();
    }

    /// A card's events must come in the order of their keys.
    fn write(&mut self, update: &Update<'_>, oldest_ms: u64) {
        if update.table == Table::Profile {
            return update.value.clone_into(self.profile.get_or_insert_default());
        }
        let live = self.events.partition_point(|event| event.time_ms >= oldest_ms);
        self.events.truncate(live.min(HISTORY_ROWS - 1));
        self.events.push_front(Event::new(update.key, update.value, update.time_ms));
    }
}

/// An engine's host, with the cache in front of each database that it opens.
pub(crate) struct CachingHost {
    engine: Arc<dyn Host>,
    cards: Cards,
}

impl CachingHost {
    pub fn new(engine: Arc<dyn Host>, cache_bytes: u64) -> Self {
        let cards = Cache::with_weighter(cache_bytes, CardBytes);
        Self { engine, cards: Arc::new(Mutex::new(cards)) }
    }
}

#[async_trait]
impl Host for CachingHost {
    async fn open(&self, task: u32, memory_bytes: u64) -> Result<Arc<dyn Database>> {
        // Write buffers keep their sizes, since smaller ones cost more compaction.
        let engine = self.engine.open(task, memory_bytes).await?;
        Ok(Arc::new(CachingDatabase { engine, cards: self.cards.clone(), task }))
    }

    fn metrics(&self) -> Vec<(&'static str, u64)> {
        let own = |name| if name == "cache_bytes" { self.cards.lock().weight() } else { 0 };
        self.engine.metrics().into_iter().map(|(name, value)| (name, value + own(name))).collect()
    }
}

/// A task does not write while it reads, so no answer is stale by the time that it is cached.
struct CachingDatabase {
    engine: Arc<dyn Database>,
    cards: Cards,
    task: u32,
}

fn wants_card(lookup: &Lookup) -> bool {
    lookup.profile || lookup.events > 0
}

#[async_trait]
impl Database for CachingDatabase {
    async fn read(self: Arc<Self>, lookups: Vec<Lookup>, oldest_ms: u64) -> Result<Tables> {
        let plan = |lookup: &Lookup| {
            let key = wants_card(lookup).then_some((self.task, lookup.card));
            let hit = key.and_then(|key| self.cards.lock().get(&key).cloned());
            let hit = hit.filter(|card| card.oldest_ms <= oldest_ms);
            let missed = key.is_some() && hit.is_none();
            let events = if missed { HISTORY_ROWS } else { 0 };
            (hit, Lookup { profile: missed, events, ..*lookup })
        };
        let (hits, rest): (Vec<_>, _) = lookups.iter().map(plan).unzip();
        let stored = self.engine.clone().read(rest, oldest_ms).await?;
        let mut found = Tables::for_payments(lookups.len());
        for (index, (lookup, hit)) in lookups.iter().zip(hits).enumerate() {
            found[Table::Seen].push_get(stored[Table::Seen].answer(index).next().map(|row| row.1));
            if let Some(card) = hit {
                card.answer(lookup, oldest_ms, &mut found);
                continue;
            }
            let card = Card::new(&stored, index, oldest_ms);
            card.answer(lookup, oldest_ms, &mut found);
            if wants_card(lookup) {
                self.cards.lock().insert((self.task, lookup.card), Arc::new(card));
            }
        }
        Ok(found)
    }

    async fn write(&self, updates: &[Update<'_>], oldest_ms: u64) -> Result<()> {
        self.engine.write(updates, oldest_ms).await?;
        let mut cards = self.cards.lock();
        for update in updates.iter().filter(|update| update.table != Table::Seen) {
            let card = *update.key.first_chunk().expect("the key begins with the card");
            if let Some(mut card) = cards.peek_mut(&(self.task, card)) {
                Arc::make_mut(&mut card).write(update, oldest_ms);
            }
        }
        Ok(())
    }

    async fn flush(&self) -> Result<()> {
        self.engine.flush().await
    }

    async fn scan(&self, table: Table, oldest_ms: u64, visit: Visitor<'_>) -> Result<()> {
        self.engine.scan(table, oldest_ms, visit).await
    }

    async fn close(&self) -> Result<()> {
        self.engine.close().await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    const CARD: [u8; 8] = *b"cardcard";

    /// Has a profile and one event for every card, and counts the cards that it is asked for.
    #[derive(Default)]
    struct Engine(Mutex<usize>);

    #[async_trait]
    impl Database for Engine {
        async fn read(self: Arc<Self>, lookups: Vec<Lookup>, oldest_ms: u64) -> Result<Tables> {
            let mut found = Tables::default();
            for lookup in lookups {
                *self.0.lock() += usize::from(wants_card(&lookup));
                found[Table::Seen].push_get(None);
                found[Table::Profile].push_get(lookup.profile.then_some(&[0]));
                if lookup.events > 0 && oldest_ms <= 1 {
                    found[Table::History].push(&CARD, &[1], 1);
                }
                found[Table::History].end_answer();
            }
            Ok(found)
        }

        async fn write(&self, _: &[Update<'_>], _: u64) -> Result<()> {
            Ok(())
        }

        async fn flush(&self) -> Result<()> {
            unreachable!()
        }

        async fn scan(&self, _: Table, _: u64, _: Visitor<'_>) -> Result<()> {
            unreachable!()
        }

        async fn close(&self) -> Result<()> {
            unreachable!()
        }
    }

    struct Fixture(Arc<Engine>, Arc<CachingDatabase>);

    impl Fixture {
        fn new() -> Self {
            let (engine, cards) =
                (Arc::new(Engine::default()), Cache::with_weighter(1 << 20, CardBytes));
            let cards = Arc::new(Mutex::new(cards));
            Self(engine.clone(), Arc::new(CachingDatabase { engine, cards, task: 0 }))
        }

        /// The first bytes of the profile, and of the events.
        fn read(&self, profile: bool, events: usize, oldest_ms: u64) -> [Vec<u8>; 2] {
            let lookup = Lookup { id: [0; 16], card: CARD, profile, events };
            let found = block_on(self.1.clone().read(vec![lookup], oldest_ms)).unwrap();
            let values = |table| found[table].answer(0).map(|row| row.1[0]).collect();
            [Table::Profile, Table::History].map(values)
        }

        fn write(&self, table: Table, time: u8) {
            let update = Update { table, key: &CARD, value: &[time], time_ms: time.into() };
            block_on(self.1.write(&[update], 0)).unwrap();
        }
    }

    #[test]
    fn a_card_is_read_from_the_engine_once_and_then_follows_writes_and_expiry() {
        let cache = Fixture::new();
        assert_eq!(cache.read(false, 3, 0), [vec![], vec![1]]);
        assert_eq!(cache.read(true, 10, 2), [vec![0], vec![]]);
        (2..=12).for_each(|time| cache.write(Table::History, time));
        cache.write(Table::Profile, 12);
        assert_eq!(cache.read(true, 10, 0), [vec![12], (3..=12).rev().collect()]);
        assert_eq!(cache.read(true, 10, 11), [vec![12], vec![12, 11]]);
        assert_eq!(*cache.0.0.lock(), 1);
    }

    #[test]
    fn an_event_that_had_expired_in_an_aborted_transaction_comes_back() {
        let cache = Fixture::new();
        assert_eq!(cache.read(true, 10, 2), [vec![0], vec![]]);
        assert_eq!(cache.read(true, 10, 1), [vec![0], vec![1]]);
    }
}
