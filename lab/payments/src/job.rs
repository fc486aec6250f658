use foldhash::{HashMap, HashSet};

use crate::rows::{self, CARD_KEY_BYTES, Profile};
use crate::{Answers, Input, Payment, State, Table};

/// Drops repeats, and records every other payment against its card.
///
/// A batch is read before any of it is written, so the job remembers what the batch has done so far.
pub struct Job {
    input: Input,
    batch_ids: HashSet<[u8; 16]>,
    batch_payments: HashMap<[u8; CARD_KEY_BYTES], u32>,
}

impl Job {
    /// The job of the task that has `input`.
    pub fn new(input: Input) -> Self {
        Self { input, batch_ids: HashSet::default(), batch_payments: HashMap::default() }
    }

    /// Writes what follows from `payments` and what was read for them. Gives the number of updates.
    pub fn process<S: State>(
        &mut self,
        state: &mut S,
        payments: &[Payment],
        answers: &S::Answers,
    ) -> Result<u64, S::Error> {
        self.batch_ids.clear();
        self.batch_payments.clear();
        for (index, payment) in payments.iter().enumerate() {
            if answers.seen(index).is_some() || !self.batch_ids.insert(payment.id) {
                continue;
            }
            let old = answers.profile(index).and_then(Profile::parse);
            let payments = self.batch_payments.entry(payment.card);
            let payments = payments.or_insert(old.map_or(0, |old| old.payments));
            *payments = payments.wrapping_add(1);
            let profile = Profile { card_index: payment.card_index, payments: *payments };
            state.put(
                Table::Profile,
                &payment.card,
                &profile.value(&self.input),
                payment.time_ms,
            )?;
            record(&self.input, state, payment)?;
        }
        Ok((self.batch_ids.len() * Table::ALL.len()) as u64)
    }
}

/// Writes the payment's id and its event.
pub(crate) fn record<S: State>(
    input: &Input,
    state: &mut S,
    payment: &Payment,
) -> Result<(), S::Error> {
    let Payment { position, time_ms, id, card, .. } = *payment;
    state.put(Table::Seen, &id, &rows::seen_value(input, position), time_ms)?;
    let event = rows::event_value(input, position);
    state.put(Table::History, &rows::event_key(card, position), &event, time_ms)
}
