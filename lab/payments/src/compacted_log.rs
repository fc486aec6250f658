use crate::rows::{self, Profile};
use crate::{Input, Table};

/// A record of the log.
pub struct Logged {
    /// Its store.
    pub table: Table,
    /// Its key.
    pub key: Vec<u8>,
    /// Its value.
    pub value: Vec<u8>,
    /// Its timestamp.
    pub time_ms: u64,
}

/// The shortest log from which a state of this size can be restored: one record for each card, and
/// those of one retention window of payments.
pub fn compacted_log(input: &Input) -> impl Iterator<Item = Logged> {
    let logged = |table, key: &[u8], value: &[u8], time_ms| Logged {
        table,
        key: key.into(),
        value: value.into(),
        time_ms,
    };
    let profiles = (0..input.cards()).map(move |card_index| {
        let value = Profile { card_index, payments: 0 }.value(input);
        logged(Table::Profile, &input.card_key(card_index), &value, 0)
    });
    let payments = (0..input.window()).map(|position| input.payment(position));
    profiles.chain(payments.filter(|payment| !payment.is_repeat()).flat_map(move |payment| {
        let (position, time_ms) = (payment.position, payment.time_ms);
        let event_key = rows::event_key(payment.card, position);
        [
            logged(Table::Seen, &payment.id, &rows::seen_value(input, position), time_ms),
            logged(Table::History, &event_key, &rows::event_value(input, position), time_ms),
        ]
    }))
}
