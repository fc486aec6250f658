use std::time::Duration;

use crate::constants::TRANSACTION_ROWS;
use crate::job::record;
use crate::rows::Profile;
use crate::{Input, State, Table};

/// Brings empty stores to where the job would be after a full retention window, without reading.
pub struct Preload<'a, S> {
    input: &'a Input,
    state: &'a mut S,
    /// For each card, how many payments it has made.
    payments: Vec<u32>,
}

impl<'a, S: State> Preload<'a, S> {
    /// Writes every card, then the payments before [`Input::window`]. It flushes after each
    /// `flush_age` of stream time, so that the trees are built from the same flushes as under load.
    pub async fn run(
        input: &'a Input,
        state: &'a mut S,
        flush_age: Duration,
    ) -> Result<(), S::Error> {
        Self::resume(input, state, flush_age, 0, async |_| ()).await
    }

    /// Goes on with a preload that has committed `position`. At 0 it writes all cards again.
    /// Before each transaction it waits for `pace`, which is given the number of new cards or payments.
    pub async fn resume(
        input: &'a Input,
        state: &'a mut S,
        flush_age: Duration,
        position: u64,
        pace: impl AsyncFn(usize),
    ) -> Result<(), S::Error> {
        let mut preload = Self { input, state, payments: input.payments_by_card(position) };
        if position == 0 {
            for first in (0..input.cards()).step_by(TRANSACTION_ROWS) {
                let cards = (first..input.cards()).take(TRANSACTION_ROWS);
                pace(cards.len()).await;
                preload.commit_cards(cards, input.time_ms(0), 0).await?;
            }
        }
        let slice = (flush_age.as_secs_f64() * input.payments_per_s() as f64).max(1.0) as usize;
        for start in (position..input.window()).step_by(slice) {
            let end = input.window().min(start + slice as u64);
            for first in (start..end).step_by(TRANSACTION_ROWS) {
                let payments = TRANSACTION_ROWS.min((end - first) as usize);
                pace(payments).await;
                preload.commit_payments(first, first + payments as u64).await?;
            }
            preload.state.flush().await?;
        }
        Ok(())
    }

    /// Writes each card once, since a flush would drop its earlier values anyway.
    async fn commit_payments(&mut self, start: u64, end: u64) -> Result<(), S::Error> {
        // A card is dated by the last event, or it would move the stream time that a family shares.
        let (mut cards, mut time_ms) = (Vec::new(), 0);
        for payment in (start..end).map(|position| self.input.payment(position)) {
            if !payment.is_repeat() {
                record(self.input, self.state, &payment)?;
                self.payments[payment.card_index as usize] += 1;
                cards.push(payment.card_index);
                time_ms = payment.time_ms;
            }
        }
        cards.sort_unstable();
        cards.dedup();
        self.commit_cards(cards, time_ms, end).await
    }

    async fn commit_cards(
        &mut self,
        cards: impl IntoIterator<Item = u32>,
        time_ms: u64,
        position: u64,
    ) -> Result<(), S::Error> {
        for card_index in cards {
            let profile = Profile { card_index, payments: self.payments[card_index as usize] };
            let key = self.input.card_key(card_index);
            self.state.put(Table::Profile, &key, &profile.value(self.input), time_ms)?;
        }
        self.state.commit(position).await?.await
    }
}
