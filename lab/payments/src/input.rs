use std::sync::Arc;

use crate::Workload;
use crate::popularity::Popularity;
use crate::random::{below, draw};
use crate::rows::CARD_KEY_BYTES;

/// One record of a task's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payment {
    /// Where it stands in the input.
    pub position: u64,
    /// Its timestamp.
    pub time_ms: u64,
    /// The same in a payment and its repeats.
    pub id: [u8; 16],
    /// The card's key.
    pub card: [u8; CARD_KEY_BYTES],
    /// The card's number within the task.
    pub(crate) card_index: u32,
    /// The position at which the id first came. Only the checks may look at this.
    pub(crate) origin: u64,
}

impl Payment {
    pub(crate) fn is_repeat(&self) -> bool {
        self.origin != self.position
    }
}

/// One task's endless input: a pure function of the position.
#[derive(Clone, Debug)]
pub struct Input {
    seed: u64,
    payments_per_s: u64,
    retention_ms: u64,
    era_ms: u64,
    repeat_below: u64,
    popularity: Arc<Popularity>,
}

/// What random bits are for. Each purpose has a sequence of its own.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Repeat,
    Age,
    IdFront,
    IdBack,
    Rank,
    Drift,
    CardKey,
    Seen,
    Profile,
    Event,
}

impl Input {
    pub(crate) fn new(
        workload: &Workload,
        seed: u64,
        task: u64,
        payments_per_s: u64,
        popularity: Arc<Popularity>,
    ) -> Self {
        Self {
            seed: draw(draw(seed, 0), task),
            payments_per_s,
            retention_ms: workload.retention.as_millis() as u64,
            era_ms: workload.drift_every.as_millis() as u64,
            repeat_below: (workload.repeat_share * u64::MAX as f64) as u64,
            popularity,
        }
    }

    /// Payments in one second of stream time.
    pub fn payments_per_s(&self) -> u64 {
        self.payments_per_s
    }

    /// How many payments retention holds.
    pub fn window(&self) -> u64 {
        self.first_at(self.retention_ms)
    }

    /// How many cards the task has.
    pub fn cards(&self) -> u32 {
        self.popularity.cards()
    }

    /// The payment at `position`.
    pub fn payment(&self, position: u64) -> Payment {
        let origin = self.origin(position);
        let rank = self.popularity.rank(self.bits(Purpose::Rank, origin));
        let era = self.time_ms(origin) / self.era_ms;
        let card_index = self.popularity.card(self.bits(Purpose::Drift, 0), rank, era);
        let (front, back) =
            (self.bits(Purpose::IdFront, origin), self.bits(Purpose::IdBack, origin));
        Payment {
            position,
            time_ms: self.time_ms(position),
            id: (u128::from(front) << 64 | u128::from(back)).to_be_bytes(),
            card: self.card_key(card_index),
            card_index,
            origin,
        }
    }

    pub(crate) fn bits(&self, purpose: Purpose, index: u64) -> u64 {
        draw(draw(self.seed, purpose as u64), index)
    }

    pub(crate) fn card_key(&self, card_index: u32) -> [u8; CARD_KEY_BYTES] {
        self.bits(Purpose::CardKey, card_index.into()).to_be_bytes()
    }

    pub(crate) fn time_ms(&self, position: u64) -> u64 {
        position * 1000 / self.payments_per_s
    }

    pub(crate) fn is_repeat(&self, position: u64) -> bool {
        self.origin(position) != position
    }

    /// The first position whose rows are still kept once the payment at `newest` is written.
    pub(crate) fn oldest_kept_with(&self, newest: u64) -> u64 {
        self.first_at((self.time_ms(newest) + 1).saturating_sub(self.retention_ms))
    }

    /// The first position whose rows are still kept once all before `end` are processed. A repeat
    /// writes nothing, so it does not move stream time.
    pub(crate) fn oldest_kept_before(&self, end: u64) -> u64 {
        let newest = (0..end).rfind(|&position| !self.is_repeat(position));
        newest.map_or(0, |newest| self.oldest_kept_with(newest))
    }

    fn first_at(&self, time_ms: u64) -> u64 {
        (time_ms * self.payments_per_s).div_ceil(1000)
    }

    fn origin(&self, position: u64) -> u64 {
        let drawn = |position| self.bits(Purpose::Repeat, position) < self.repeat_below;
        if !drawn(position) {
            return position;
        }
        let oldest = self.oldest_kept_with(position);
        let pick = oldest + below(self.bits(Purpose::Age, position), position - oldest);
        (pick..position).find(|&earlier| !drawn(earlier)).unwrap_or(position)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn one_payment_in_a_hundred_repeats_one_of_any_age_within_retention() {
        let input = &Workload::peak().inputs(3)[599];
        let mut first_seen = BTreeMap::new();
        let mut ages_ms = Vec::new();
        for payment in (0..3 * input.window()).map(|position| input.payment(position)) {
            let first = *first_seen.entry(payment.id).or_insert(payment);
            assert_eq!((first.position, first.card), (payment.origin, payment.card));
            ages_ms.extend(payment.is_repeat().then_some(payment.time_ms - first.time_ms));
        }
        let share = ages_ms.len() as f64 / (3 * input.window()) as f64;
        assert!((0.009..0.011).contains(&share), "{share}");
        assert!(ages_ms.iter().min() < Some(&1000));
        assert!((199_000..200_000).contains(ages_ms.iter().max().unwrap()));
    }

    #[test]
    fn only_the_same_seed_and_task_give_the_same_input() {
        let payment = |seed, task: usize| Workload::peak().inputs(seed)[task].payment(1_000_000);
        assert_eq!(payment(1, 5), payment(1, 5));
        assert_ne!(payment(1, 5).id, payment(2, 5).id);
        assert_ne!(payment(1, 5).id, payment(1, 6).id);
    }
}
